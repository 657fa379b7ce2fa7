package transport

import (
	"bytes"
	"io"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// N84.
func TestUnfinishedFramesShareOneMemoryBoundAndBlockNoOtherFrame(t *testing.T) {
	const frameBytes, faultyCount = 4 << 20, 21
	const maxMemoryBytes = 5 * frameBytes / 2
	sent, directory := buildMessage(1, frameBytes), t.TempDir()
	encoded, spool := encodeFrame(t, sent, bufferBytes), newFrameSpool(maxMemoryBytes, directory)
	readFrame := func(source io.Reader) error {
		received, _, err := (&frameReader{source: source, maxFrameBytes: len(encoded), spool: spool}).readMessage()
		if err == nil && !proto.Equal(received, sent) {
			t.Error("the received message differs from the sent one")
		}
		return err
	}
	var readers errgroup.Group
	var writers []*io.PipeWriter
	heldBytes := measureAllocatedBytes(func() {
		for range faultyCount {
			source, writer := io.Pipe()
			readers.Go(func() error {
				defer source.Close()
				return readFrame(source)
			})
			writers = append(writers, writer)
			require.Value(writer.Write(encoded[:len(encoded)-1]))
		}
	})
	if heldBytes > maxMemoryBytes {
		t.Errorf("%d unfinished frames hold %d bytes, expected at most %d", faultyCount, heldBytes, maxMemoryBytes)
	}
	require.NoError(t, readFrame(bytes.NewReader(encoded)))
	require.ErrorIs(t, readFrame(bytes.NewReader(encoded[:len(encoded)-1])), io.EOF)
	for _, writer := range writers {
		require.Value(writer.Write(encoded[len(encoded)-1:]))
	}
	require.NoError(t, readers.Wait())
	if files := require.Value(os.ReadDir(directory)); len(files) > 0 || !spool.memory.TryAcquire(maxMemoryBytes) {
		t.Errorf("the frames left %d files, or a part of the memory reserved", len(files))
	}
}
