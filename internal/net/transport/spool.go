package transport

import (
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// frameSpool bounds the memory of the large, unfinished frames of all connections. A frame beyond the bound goes to a file
// until it is complete. Waiting for memory instead would let a peer that never finishes its frame block those of others.
type frameSpool struct {
	memory    *semaphore.Weighted
	directory string
	// decodeMutex lets only one spooled frame at a time enter memory.
	decodeMutex sync.Mutex
}

// newFrameSpool returns nil, which bounds nothing, if maxMemoryBytes is 0.
func newFrameSpool(maxMemoryBytes int64, directory string) *frameSpool {
	if maxMemoryBytes == 0 {
		return nil
	}
	return &frameSpool{memory: semaphore.NewWeighted(maxMemoryBytes), directory: directory}
}

// readBody decodes the next size bytes of source into message.
func (s *frameSpool) readBody(source io.Reader, size int, message *pb.PeerMessage) error {
	if s != nil {
		if !s.memory.TryAcquire(int64(size)) {
			return s.readThroughFile(source, size, message)
		}
		defer s.memory.Release(int64(size))
	}
	return wire.UnmarshalStream(source, size, message, maxFieldCount)
}

func (s *frameSpool) readThroughFile(source io.Reader, size int, message *pb.PeerMessage) error {
	file, err := os.CreateTemp(s.directory, "frame-*.tmp")
	if err != nil {
		return fmt.Errorf("spool a frame of %d bytes: %w", size, err)
	}
	defer file.Close()
	if err = os.Remove(file.Name()); err == nil { // The space is freed when the file is closed, also by a crash.
		_, err = io.CopyN(file, source, int64(size))
	}
	if err != nil {
		return fmt.Errorf("spool a frame of %d bytes: %w", size, err)
	}
	s.decodeMutex.Lock()
	defer s.decodeMutex.Unlock()
	return wire.UnmarshalStream(io.NewSectionReader(file, 0, int64(size)), size, message, maxFieldCount)
}
