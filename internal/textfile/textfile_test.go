package textfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestTextFormatIsReadUnderItsUsualExtensions(t *testing.T) {
	readPolicy := func(name string) error {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte("# DNS\ndomain: \"dns\"\n"), 0o600))
		return ReadMessage(path, &pb.Policy{})
	}
	for _, name := range []string{"a.txtpb", "a.TXTPB", "a.textproto", "a.pbtxt", "a.textpb"} {
		require.NoError(t, readPolicy(name))
	}
	require.ErrorContains(t, readPolicy("a.txt"), "the text format needs the extension .txtpb")
}
