package evidence

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// minCompressedSize is the content size below which zstd's fixed cost per frame outweighs the saved bytes.
	minCompressedSize = 1024
	// decompressionSlack is spare capacity after the output, without which the decoder uses slower exact-length copies.
	decompressionSlack = 32
	compressionWindow  = 1 << 20
)

// The pools hold single-threaded instances, so a process has only as many as it uses at one time.
var (
	compressors = sync.Pool{New: func() any {
		return mustCreate(zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(compressionWindow), zstd.WithLowerEncoderMem(true)))
	}}
	decompressors = sync.Pool{New: func() any {
		return mustCreate(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

// mustCreate unwraps the result of a constructor that fails only on arguments that this package never passes.
func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// packContent returns a zstd frame of content, appended to buffer, if that saves at least an eighth, and otherwise content itself.
func packContent(content, buffer []byte) []byte {
	if len(content) < minCompressedSize {
		return content
	}
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	frame := compressor.EncodeAll(content, buffer)
	if len(frame) > len(content)-len(content)/8 {
		return content
	}
	return frame
}

// isCompressible reports whether packContent may save space, without a buffer of the size of content.
func isCompressible(content []byte) bool {
	buffer, savedSize := acquireBuffer(maxPooledSize), 0
	defer recycleBuffer(buffer)
	for chunk := range slices.Chunk(content, compressionWindow) {
		if savedSize += len(chunk) - len(packContent(chunk, (*buffer)[:0])); savedSize >= len(content)/16 {
			return true
		}
	}
	return false
}

// unpackContent returns the size bytes that section holds. If they are compressed, it takes them from the start of *buffer,
// and may overwrite decompressionSlack more.
func unpackContent(section []byte, size int, buffer *[]byte) ([]byte, error) {
	content := section
	if len(section) < size {
		decompressor := decompressors.Get().(*zstd.Decoder)
		defer decompressors.Put(decompressor)
		var err error
		if content, err = decompressor.DecodeAll(section, (*buffer)[:0:size+decompressionSlack]); err != nil {
			return nil, fmt.Errorf("decompress %d bytes to %d: %w", len(section), size, err)
		}
		*buffer = (*buffer)[size:]
	}
	if len(content) != size {
		return nil, fmt.Errorf("section has %d bytes of content, expected %d", len(content), size)
	}
	return content[:size:size], nil
}
