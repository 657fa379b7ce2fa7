package client

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestKindOfALongFileNameIsTruncated(t *testing.T) {
	directory, prefix := t.TempDir(), strings.Repeat("a", bundle.MaxKindLength-1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, prefix+"é-scan.txt"), []byte("no findings"), 0o600))
	evidence, err := ReadEvidenceDirectories(1<<20, directory)
	require.NoError(t, err)
	if item := evidence.ListItems()[0]; item.Kind != prefix || item.Name != prefix+"é-scan.txt" {
		t.Errorf("item %q has kind %q, expected the whole name and kind %q", item.Name, item.Kind, prefix)
	}
}
