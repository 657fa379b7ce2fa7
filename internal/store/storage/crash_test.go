package storage

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// interceptWrites calls intercept before each write, sync, rename, creation and removal.
func interceptWrites(fs vfs.FS, intercept func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return intercept()
	}))
}

type crashState struct {
	fs           *vfs.MemFS
	acknowledged progress
}

// crashRecorder captures the result of a power loss before each write.
type crashRecorder struct {
	mutex   sync.Mutex
	current crashState
	random  *rand.Rand
	states  []crashState
}

// serializedFS holds mutex in the methods of MemFS that take its read lock twice, and so deadlock with a concurrent CrashClone.
type serializedFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (s serializedFS) Link(oldName, newName string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.FS.Link(oldName, newName)
}

func (s serializedFS) Lock(name string) (io.Closer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.FS.Lock(name)
}

func (r *crashRecorder) getFS() vfs.FS {
	return interceptWrites(serializedFS{r.current.fs, &r.mutex}, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random}
		r.states = append(r.states, crashState{r.current.fs.CrashClone(config), r.current.acknowledged})
		return nil
	})
}

func (r *crashRecorder) setProgress(acknowledged progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.acknowledged = acknowledged
}

func TestCrashAtEveryWriteAndDuringRecovery(t *testing.T) {
	require.SkipIfShort(t)
	for name, openIndex := range indexImplementations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model, random := newHistory(testHeight), newRandom()
			first := &crashRecorder{current: crashState{fs: vfs.NewCrashableMem()}, random: random}
			store, _ := openStore(t, makeOptions(first.getFS(), openIndex))
			require.NoError(t, model.runRounds(store, 1, first.setProgress))
			require.NoError(t, store.Close())
			for _, state := range first.states {
				second := &crashRecorder{current: state, random: random}
				store, _ := openStore(t, makeOptions(second.getFS(), openIndex))
				require.NoError(t, store.Close())
				model.checkRecovery(t, makeOptions(state.fs, openIndex), state.acknowledged)
				for range 2 {
					nested := second.states[random.IntN(len(second.states))]
					clone := nested.fs.CrashClone(vfs.CrashCloneCfg{})
					model.checkRecovery(t, makeOptions(clone, openIndex), nested.acknowledged)
				}
			}
		})
	}
}

func TestWriteErrorAtEveryOperation(t *testing.T) {
	require.SkipIfShort(t)
	// A transient error fails one operation; a full disk fails all later ones too.
	for name, openIndex := range indexImplementations {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
			t.Run(name+"/"+errno.Error(), func(t *testing.T) {
				t.Parallel()
				model := newHistory(testHeight)
				for failingIndex := int64(1); checkWriteError(t, model, openIndex, errno, failingIndex); failingIndex++ {
					if failingIndex > 10000 {
						t.Fatal("the run has more than 10000 write operations")
					}
				}
			})
		}
	}
}

// checkWriteError reports whether the run reached the write operation with number failingIndex.
func checkWriteError(t *testing.T, model *history, openIndex OpenIndexFunc, errno syscall.Errno, failingIndex int64) bool {
	fs := vfs.NewCrashableMem()
	var operationCount atomic.Int64
	options := makeOptions(interceptWrites(fs, func() error {
		if index := operationCount.Add(1); index == failingIndex || index > failingIndex && errno == syscall.ENOSPC {
			return errno
		}
		return nil
	}), openIndex)
	var acknowledged progress
	store, _, err := Open(options)
	if err == nil {
		if err = model.runRounds(store, 1, func(reported progress) { acknowledged = reported }); err != nil {
			require.ErrorIs(t, store.Sync(), errno)
			require.ErrorIs(t, store.Flush(), errno)
			require.ErrorIs(t, model.saveSnapshot(store, 0), errno)
		}
		_ = store.Close()
	}
	if err != nil {
		require.ErrorIs(t, err, errno)
	}
	if operationCount.Load() < failingIndex {
		return false
	}
	if errno == syscall.ENOSPC {
		_, _, err = Open(options)
		require.ErrorIs(t, err, errno)
	}
	model.checkRecovery(t, makeOptions(fs.CrashClone(vfs.CrashCloneCfg{}), openIndex), acknowledged)
	model.checkRecovery(t, makeOptions(fs, openIndex), acknowledged)
	return true
}

func TestRecordsOfFailedSyncAreNotRecovered(t *testing.T) {
	fs, model := vfs.NewMem(), newHistory(2)
	var isFailing atomic.Bool
	store, _ := openStore(t, makeOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})), OpenMemoryIndex))
	model.appendRound(store, 1)
	require.NoError(t, store.Sync())
	isFailing.Store(true)
	model.appendRound(store, 2)
	require.ErrorIs(t, store.Sync(), syscall.EIO)
	require.NoError(t, store.Close())
	if _, recovered := openStore(t, makeOptions(fs, OpenMemoryIndex)); len(recovered.BlockIDs) != 1 {
		t.Fatalf("recovered %d blocks, expected 1", len(recovered.BlockIDs))
	}
}

func TestOpenSyncsRecoveredRecords(t *testing.T) {
	fs, model := vfs.NewCrashableMem(), newHistory(1)
	store, _ := openStore(t, makeOptions(fs, OpenMemoryIndex))
	model.appendRound(store, 1)
	_, err := store.log.file.WriteAt(store.log.current.data, store.log.current.start.getOffset()) // The process stops between write and fdatasync.
	require.NoError(t, err)
	require.NoError(t, store.Close())
	store, _ = openStore(t, makeOptions(fs, OpenMemoryIndex))
	require.NoError(t, store.Close())
	model.checkRecovery(t, makeOptions(fs.CrashClone(vfs.CrashCloneCfg{}), OpenMemoryIndex), progress{syncedHeight: 1})
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestCrashRecorderCapturesConcurrentLinks(t *testing.T) {
	const linkCount = 2_000
	recorder := &crashRecorder{current: crashState{fs: vfs.NewCrashableMem()}, random: newRandom()}
	require.NoError(t, require.Value(recorder.current.fs.Create("source", vfs.WriteCategoryUnspecified)).Close())
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			fs, name := recorder.getFS(), fmt.Sprint("link-", writer)
			for range linkCount / 4 {
				if err := errors.Join(fs.Link("source", name), fs.Remove(name)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if len(recorder.states) != 2*linkCount {
		t.Errorf("the recorder has %d states, expected %d", len(recorder.states), 2*linkCount)
	}
}
