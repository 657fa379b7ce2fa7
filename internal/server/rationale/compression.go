package rationale

import (
	"encoding/hex"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// A frame is either a zstd frame, or fixedCodeByte and one Huffman stream of RFC 8878 under fixedCodeTable.
// Each text is compressed alone, and for a short one zstd spends most of its time and a seventh of its bytes on a table.
const (
	fixedCodeByte = 0
	// fixedCodeTable is a tree description of RFC 8878, from the byte frequencies of the journal's English paragraphs. It is part of the format.
	fixedCodeTable = "3110c0830000c3cccccccccc1c98ffddf79d9fbe79e72439f75df3eeafd7d7a36f0625af1311f2ffff2913e98e8235263804"
	// zstd is tried for a text above maxFixedCodeBytes, whose repetitions it finds, or one that keeps over maxFixedCodePercent.
	maxFixedCodeBytes, maxFixedCodePercent = 1024, 70
)

// The constructors fail only on an invalid table or option.
var (
	fixedCoders = sync.Pool{New: func() any {
		table, _ := hex.DecodeString(fixedCodeTable)
		coder, _, _ := huff0.ReadTable(table, &huff0.Scratch{Reuse: huff0.ReusePolicyMust})
		return coder
	}}
	compressors = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(MaxTextBytes), zstd.WithLowerEncoderMem(true))
		return compressor
	}}
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxTextBytes))
)

func appendFrame(buffer, text []byte) []byte {
	if len(text) <= maxFixedCodeBytes {
		coder := fixedCoders.Get().(*huff0.Scratch)
		defer fixedCoders.Put(coder)
		if stream, _, err := huff0.Compress1X(text, coder); err == nil && 100*len(stream) <= maxFixedCodePercent*len(text) {
			return append(append(buffer, fixedCodeByte), stream...)
		}
	}
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	return compressor.EncodeAll(text, buffer)
}

func decodeFrame(frame []byte) ([]byte, error) {
	if len(frame) == 0 || frame[0] != fixedCodeByte {
		return decompressor.DecodeAll(frame, nil)
	}
	coder := fixedCoders.Get().(*huff0.Scratch)
	defer fixedCoders.Put(coder)
	return coder.Decoder().Decompress1X(make([]byte, 0, 2*maxFixedCodeBytes), frame[1:])
}
