package genesis

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rogpeppe/go-internal/lockedfile"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// pinLockTimeout keeps a paused process from stopping the others that share its pin.
const pinLockTimeout = 2 * time.Second

// Pin is the size and root of the largest checkpoint that the users of an EpochStore have accepted. It is safe for concurrent use, also by several processes.
//
// Invariant: each value extends the previous one. The caller proves that, and CompareAndSwap ensures that the previous value is still the one of the proof.
//
//	State     Value
//	empty     None: the file does not exist, and any checkpoint may become the pin.
//	stored    That of the file, which is replaced atomically under a file lock.
//	volatile  That in memory, without a file or from the first failed write on. Other processes do not see it.
type Pin struct {
	path string
	// mutex is held until a new value is durable.
	mutex    sync.Mutex
	volatile atomic.Pointer[pb.Checkpoint]
}

// OpenPin returns the store's pin. It creates no file.
func (s *EpochStore) OpenPin() *Pin { return &Pin{path: filepath.Join(s.directory, "pin.json")} }

// NewMemoryPin returns an empty pin without a file.
func NewMemoryPin() *Pin { return &Pin{} }

// GetPath returns the path of the pin's file, or "" for a result of NewMemoryPin.
func (p *Pin) GetPath() string { return p.path }

// ReadCheckpoint returns the pinned checkpoint, or nil if there is none.
func (p *Pin) ReadCheckpoint() (*pb.Checkpoint, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.PeekCheckpoint()
}

// PeekCheckpoint is ReadCheckpoint that does not wait for a write, so its result may not be durable yet.
func (p *Pin) PeekCheckpoint() (*pb.Checkpoint, error) {
	if volatile := p.volatile.Load(); volatile != nil || p.path == "" {
		return volatile, nil
	}
	pinned := &pb.Checkpoint{}
	err := textfile.ReadMessage(p.path, pinned)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read the pinned checkpoint: %w", err)
	case pinned.GetLogSize() == 0 || len(pinned.GetLogRoot()) != len(signing.Digest{}):
		return nil, fmt.Errorf("%s has log_size %d and a log_root of %d bytes, expected a positive size and 32 bytes", p.path, pinned.GetLogSize(), len(pinned.GetLogRoot()))
	}
	return pinned, nil
}

// CompareAndSwap pins next if the pin is still previous, a result of ReadCheckpoint, and reports whether it did.
func (p *Pin) CompareAndSwap(previous, next *pb.Checkpoint) (bool, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var writeErr error
	isStored := p.volatile.Load() == nil && p.path != ""
	if isStored {
		var unlock func()
		if unlock, writeErr = p.lockFile(); writeErr == nil {
			defer unlock()
		}
	}
	if current, err := p.PeekCheckpoint(); err != nil || !proto.Equal(current, previous) {
		return false, err
	}
	next = &pb.Checkpoint{LogSize: next.GetLogSize(), LogRoot: next.GetLogRoot()}
	if isStored {
		if writeErr == nil {
			writeErr = textfile.WriteMessage(p.path, next, 0o644)
		}
		if writeErr == nil {
			return true, nil
		}
		slog.Warn("checkpoint is pinned only in this process", "error", writeErr)
	}
	p.volatile.Store(next)
	return true, nil
}

func (p *Pin) lockFile() (unlock func(), err error) {
	if err := durable.CreateDirectory(filepath.Dir(p.path), 0o755); err != nil {
		return nil, err
	}
	type result struct {
		unlock func()
		err    error
	}
	results, abandoned := make(chan result), make(chan struct{})
	go func() {
		unlock, err := lockedfile.MutexAt(p.path + ".lock").Lock()
		select {
		case results <- result{unlock, err}:
		case <-abandoned:
			if err == nil {
				unlock()
			}
		}
	}()
	select {
	case locked := <-results:
		return locked.unlock, locked.err
	case <-time.After(pinLockTimeout):
		close(abandoned)
		return nil, fmt.Errorf("another process has held %s.lock for %v", p.path, pinLockTimeout)
	}
}
