package genesis

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestPinDoesNotWaitForeverForTheLockOfAPausedProcess(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "pin.json")
	paused, waiting, later := &Pin{path: path}, &Pin{path: path}, &Pin{path: path}
	unlock := require.Value(paused.lockFile())
	checkpoint := &pb.Checkpoint{LogSize: 1, LogRoot: make([]byte, 32)}
	if !require.Value(waiting.CompareAndSwap(nil, checkpoint)) || require.Value(waiting.ReadCheckpoint()).GetLogSize() != 1 {
		t.Error("the checkpoint is not pinned in memory")
	}
	waiting.path = filepath.Join(t.TempDir(), "pin.json")
	require.Value(waiting.CompareAndSwap(checkpoint, &pb.Checkpoint{LogSize: 2, LogRoot: make([]byte, 32)}))
	if _, err := os.Stat(waiting.path + ".lock"); err == nil {
		t.Error("a pin in memory takes the lock again")
	}
	unlock()
	if !require.Value(later.CompareAndSwap(nil, checkpoint)) || require.Value(paused.ReadCheckpoint()).GetLogSize() != 1 {
		t.Error("the checkpoint is not stored after the release of the lock")
	}
}
