package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestFirstProofOfAForkOutlastsARestartUntilItsFileIsDeleted(t *testing.T) {
	files, config := vfs.NewMem(), Config{DataDirectory: "/data"}
	loadRecord := func() *forkRecord { return loadForkRecord(config, files, slog.New(slog.DiscardHandler)) }
	n := &node{forks: loadRecord()}
	n.handleEpochFork(genesis.ErrConflictingEpochEnds)
	n.forks.addProof(errors.New("a later proof"))
	n.forks.writes.Wait()
	expected := consensus.ErrForked.Error() + ": " + genesis.ErrConflictingEpochEnds.Error()
	if current, restored := n.forks.getDescription(), loadRecord().getDescription(); current != expected || restored != expected {
		t.Errorf("the description is %q, and %q after a restart; expected %q", current, restored, expected)
	}
	require.NoError(t, files.Remove("/data/"+forkFileName))
	if description := loadRecord().getDescription(); description != "" {
		t.Errorf("the description is %q without the file", description)
	}
}
