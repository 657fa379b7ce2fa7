package governcmd

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestPrepareOnAReinstalledHostMarksNoFirstStart(t *testing.T) {
	key := signing.GenerateKey()
	prepareOnEmptyHost := func() (markerErr error) {
		directory := t.TempDir()
		keyPath := filepath.Join(directory, "validator.key")
		require.NoError(t, signing.WriteKeyFile(keyPath, key))
		command := newPrepareMemberCommand(&console.Application{})
		command.SetArgs([]string{"v0", "--key", keyPath, "--output", filepath.Join(directory, "v0.json"), "--lineage", "a", "--weight", "1"})
		require.NoError(t, command.Execute())
		_, markerErr = os.Stat(filepath.Join(directory, "watermarks", "first-start"))
		return markerErr
	}
	require.NoError(t, prepareOnEmptyHost())
	var violation error
	if prepareOnEmptyHost() == nil {
		violation = errors.New("member prepare marked a second first start for the same key")
	}
	knownbug.ExpectFailure(t, "N3", violation)
}
