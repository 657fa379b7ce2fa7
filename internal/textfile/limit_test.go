package textfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestLimitAppliesToAFileThatGrows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("\xff\xfea\x00"), 0o600))
	if text := string(require.Value(ReadFile(path, 4))); text != "a" {
		t.Errorf("text is %q, expected %q", text, "a")
	}
	file := require.Value(OpenFile(path, 4))
	defer file.Close()
	require.NoError(t, os.Truncate(path, 5))
	_, err := io.ReadAll(file)
	require.ErrorContains(t, err, "exceeds the limit of 4 bytes")
}
