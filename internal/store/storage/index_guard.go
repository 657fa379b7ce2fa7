package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flushRetryDelay slows Pebble's retries of a failed flush, which have no backoff of their own.
const flushRetryDelay = 10 * time.Millisecond

// pebbleGuard is Pebble's file system and logger. Pebble exits the process when a MANIFEST write
// fails, and panics when a directory sync fails. The guard turns both into a sticky error, and from
// then on refuses to create, write or delete files, so that the last durable state stays intact.
type pebbleGuard struct {
	vfs.FS
	logger *slog.Logger
	// recordReadFault is called when the disk has damaged a file that Pebble reads.
	recordReadFault func(error)
	once            sync.Once
	failure         error
	failed          chan struct{} // closed after failure is set
}

func newPebbleGuard(fs vfs.FS, logger *slog.Logger, recordReadFault func(error)) *pebbleGuard {
	return &pebbleGuard{FS: fs, logger: logger, recordReadFault: recordReadFault, failed: make(chan struct{})}
}

func (g *pebbleGuard) recordFailure(err error) {
	g.once.Do(func() {
		g.failure = err
		close(g.failed)
	})
}

func (g *pebbleGuard) getFailure() error {
	select {
	case <-g.failed:
		return g.failure
	default:
		return nil
	}
}

func (g *pebbleGuard) Infof(format string, arguments ...any) {
	g.logger.Debug("index event", "detail", fmt.Sprintf(format, arguments...))
}

func (g *pebbleGuard) Errorf(format string, arguments ...any) {
	g.logger.Warn("index error", "detail", fmt.Sprintf(format, arguments...))
}

func (g *pebbleGuard) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			g.recordFailure(fmt.Errorf("index failed: %w", cause))
			return
		}
	}
	g.recordFailure(errors.New("index failed: " + fmt.Sprintf(format, arguments...)))
}

func (g *pebbleGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := g.getFailure(); err != nil {
		time.Sleep(flushRetryDelay)
		return nil, err
	}
	file, err := g.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	// Pebble creates a MANIFEST and then the marker file that names it, with no directory sync in
	// between, so a power loss could keep only the marker.
	if strings.HasPrefix(g.PathBase(name), "MANIFEST-") {
		if err := (directory{g.FS, g.PathDir(name)}).sync(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return guardedFile{file, g}, nil
}

func (g *pebbleGuard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, g.observeRead(err)
	}
	return guardedFile{file, g}, nil
}

// observeRead returns err.
func (g *pebbleGuard) observeRead(err error) error {
	if IsReadFault(err) {
		g.recordReadFault(err)
	}
	return err
}

func (g *pebbleGuard) Remove(name string) error {
	if err := g.getFailure(); err != nil {
		return err
	}
	return g.FS.Remove(name)
}

func (g *pebbleGuard) OpenDir(name string) (vfs.File, error) {
	file, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDirectory{file, g}, nil
}

type guardedFile struct {
	vfs.File
	guard *pebbleGuard
}

// Write keeps the MANIFEST from naming a table whose directory sync failed.
func (f guardedFile) Write(data []byte) (int, error) {
	if err := f.guard.getFailure(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f guardedFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.guard.observeRead(err)
}

func (f guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.guard.observeRead(err)
}

type guardedDirectory struct {
	vfs.File
	guard *pebbleGuard
}

func (d guardedDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.guard.recordFailure(err)
	}
	return nil
}
