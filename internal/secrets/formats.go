package secrets

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
)

const (
	zipMagic, zstdMagic = "PK\x03\x04", "\x28\xb5\x2f\xfd"
	// compressMagic is so short that it counts by itself only at the start of an item.
	compressMagic     = "\x1f\x9d\x90"
	zipEncryptionFlag = 1
	maxZipVersion     = 63
	savedPlanFileName = "tfplan"
	// decoderBytes is the size of DEFLATE's window, which a pooled decoder does not allocate.
	decoderBytes, pooledDecoderBytes = 1 << 15, 1 << 10
)

var (
	errUnscannable       = errors.New("archive cannot be scanned for secrets")
	errUnsupportedFormat = fmt.Errorf("%w: its format or encryption is not supported; submit it uncompressed, or as gzip or zip", errUnscannable)
	errLargeExpansion    = fmt.Errorf("%w: it expands to more than %d bytes", errUnscannable, maxDecompressedBytes)
	errDeepNesting       = fmt.Errorf("%w: it is nested more than %d levels deep", errUnscannable, maxEncodingDepth)
	errInvalidHeader     = errors.New("invalid header")
)

// compressionFormat is a container of DEFLATE, the only algorithm that the scan decodes. The decoders of others
// allocate the dictionary that a header states, so a few bytes could cost many megabytes.
type compressionFormat struct {
	// magics has one magic number, or the two-byte headers of zlib.
	magics     []string
	openReader func(source io.Reader) (io.Reader, error)
	// openWorkBytes is the work that opening a stream counts as.
	openWorkBytes int
}

// findMagic returns the offset of the first magic number in content, or -1.
func (f compressionFormat) findMagic(content []byte) int {
	if len(f.magics) == 1 {
		return bytes.Index(content, []byte(f.magics[0]))
	}
	for offset := range len(content) - 1 {
		if isZlibHeader(binary.BigEndian.Uint16(content[offset:])) {
			return offset
		}
	}
	return -1
}

// isZlibHeader requires DEFLATE with a window of at most 32 KiB, no preset dictionary, and the header's checksum (RFC 1950).
func isZlibHeader(header uint16) bool { return header&0x8f20 == 0x0800 && header%31 == 0 }

func listZlibHeaders() (headers []string) {
	for header := range uint16(math.MaxUint16) {
		if isZlibHeader(header) {
			headers = append(headers, string(binary.BigEndian.AppendUint16(nil, header)))
		}
	}
	return headers
}

var compressionFormats = []compressionFormat{
	{[]string{"\x1f\x8b\x08"}, func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) }, decoderBytes},
	{[]string{zipMagic}, openZipMember, decoderBytes},
	{listZlibHeaders(), openZlib, pooledDecoderBytes},
}

// refusedFormat is refused anywhere in an item.
type refusedFormat struct {
	magic string
	// isHeader gets the bytes from the magic number on, and tells a stream from random data. It is nil if the magic number has 48 bits or more.
	isHeader func(stream []byte) bool
}

// The last of refusedFormats are 7z, RAR, lzop and Snappy, and the skippable frame that pzstd writes first.
var refusedFormats = []refusedFormat{
	{"\xfd7zXZ\x00", isXZHeader}, {"BZh", isBzip2Header}, {"]\x00\x00", isLZMAHeader}, {zstdMagic, isZstdHeader},
	{"\x04\x22\x4d\x18", isLZ4Header}, {"\x02\x21\x4c\x18", isLegacyLZ4Header}, {"LZIP\x01", isLzipHeader}, {compressMagic, isCompressHeader},
	{"7z\xbc\xaf\x27\x1c", nil}, {"Rar!\x1a\x07", nil}, {"\x89LZO\x00\r\n", nil}, {"\xff\x06\x00\x00sNaPpY", nil}, {"P*M\x18\x04\x00\x00\x00", nil},
}

func (f refusedFormat) isPrefixOf(content []byte) bool {
	return hasAnyPrefix(content, f.magic) && (f.isHeader == nil || f.isHeader(content))
}

// isLZ4Header requires the reserved bits of the descriptor, and a first block of at most 4 MiB.
func isLZ4Header(stream []byte) bool {
	const hasContentSize, hasDictionaryID, isUncompressed, maxBlockBytes = 8, 1, 1 << 31, 4 << 20
	if len(stream) < 7 || stream[4]&0xc2 != 0x40 || stream[5]&0x8f != 0 {
		return false
	}
	blockOffset := 7 + int(stream[4]&hasContentSize) + 4*int(stream[4]&hasDictionaryID)
	return len(stream) < blockOffset+4 || binary.LittleEndian.Uint32(stream[blockOffset:])&^isUncompressed <= maxBlockBytes
}

// isLegacyLZ4Header requires a first block of at most 8 MiB and the overhead of LZ4, which begins with a literal.
func isLegacyLZ4Header(stream []byte) bool {
	const maxBlockBytes = 8<<20 + 64<<10
	return len(stream) > 8 && binary.LittleEndian.Uint32(stream[4:]) <= maxBlockBytes && stream[8]>>4 != 0
}

// isLzipHeader requires the first byte of a range coder.
func isLzipHeader(stream []byte) bool { return len(stream) > 6 && stream[6] == 0 }

// isCompressHeader requires that none of the first codes of LZW refers to an entry that the table lacks.
func isCompressHeader(stream []byte) bool {
	const codeCount, codeBits, firstEntry = 32, 9, 256
	codes := stream[len(compressMagic):]
	for index := range codeCount {
		bit := index * codeBits
		if len(codes) < bit/8+2 || int(binary.LittleEndian.Uint16(codes[bit/8:]))>>(bit%8)%(1<<codeBits) > firstEntry+index {
			return false
		}
	}
	return true
}

func isXZHeader(stream []byte) bool {
	return len(stream) >= 12 && crc32.ChecksumIEEE(stream[6:8]) == binary.LittleEndian.Uint32(stream[8:])
}

func isBzip2Header(stream []byte) bool {
	const blockMagic, endMagic = "1AY&SY", "\x17rE8P\x90"
	return len(stream) > 4 && hasAnyPrefix(stream[4:], blockMagic, endMagic)
}

// isLZMAHeader requires a dictionary size of 2^n or 3*2^n, an unknown or plausible length, and the first bytes of a range coder.
func isLZMAHeader(stream []byte) bool {
	const headerBytes, maxLength = 13, 1 << 38
	if len(stream) < headerBytes+5 || stream[headerBytes] != 0 {
		return false
	}
	dictionaryBytes, length := binary.LittleEndian.Uint32(stream[1:]), binary.LittleEndian.Uint64(stream[5:])
	return dictionaryBytes != 0 && dictionaryBytes>>bits.TrailingZeros32(dictionaryBytes) <= 3 && (length == math.MaxUint64 || 0 < length && length <= maxLength)
}

func isZstdHeader(stream []byte) bool {
	const maxBlockBytes = 128 << 10
	var header zstd.Header
	return header.Decode(stream) == nil && header.FirstBlock.OK && max(header.FirstBlock.CompressedSize, header.FirstBlock.DecompressedSize) <= maxBlockBytes
}

// hasValidZstdBlocks tells a stream from random data that has a header by chance: its first block decodes, or a valid block header follows that block.
func hasValidZstdBlocks(stream []byte) bool {
	const blockHeaderBytes, isLastBlock, smallFrameHeader = 3, 1, zstdMagic + "\x00\x38" // The window is one block.
	var header zstd.Header
	blocks, _ := header.DecodeAndStrip(stream)
	end := min(blockHeaderBytes+header.FirstBlock.CompressedSize, len(blocks))
	if !header.FirstBlock.Compressed {
		return !header.FirstBlock.Last && isZstdHeader(append([]byte(smallFrameHeader), blocks[end:min(end+blockHeaderBytes, len(blocks))]...))
	}
	frame := append([]byte(smallFrameHeader), blocks[:end]...)
	frame[len(smallFrameHeader)] |= isLastBlock
	_, err := zstd.DecodeTo(nil, frame)
	return err == nil
}

// hasRefusedStream requires more than a header of a zstd stream that begins after maxZstdBytes.
func hasRefusedStream(content []byte, maxZstdBytes int) bool {
	const maxRandomZstdHeaders = 2
	for _, format := range refusedFormats {
		rareOffset := findRareOffset(format.magic)
		for start, headerCount := 0, 0; start+rareOffset < len(content); start++ {
			offset := bytes.Index(content[start+rareOffset:], []byte(format.magic[rareOffset:]))
			if offset < 0 {
				break
			}
			if start += offset; !format.isPrefixOf(content[start:]) {
				continue
			}
			if headerCount++; format.magic != zstdMagic || start < maxZstdBytes || headerCount > maxRandomZstdHeaders || hasValidZstdBlocks(content[start:]) {
				return true
			}
		}
	}
	return false
}

func hasUnsupportedPrefix(content []byte) bool {
	return slices.ContainsFunc(refusedFormats, func(format refusedFormat) bool { return format.isPrefixOf(content) })
}

// findRareOffset returns the offset of the first byte of magic that is rare in text, or 0.
func findRareOffset(magic string) int {
	return max(slices.IndexFunc([]byte(magic), func(character byte) bool { return textSteps[character].increment == 0 }), 0)
}

// magicPairs has two consecutive bytes of each magic number, as a little-endian index.
var archiveFirstBytes, magicPairs = func() (*alphabet, *[1 << 16]uint8) {
	firstBytes, pairs := newAlphabet(""), new([1 << 16]uint8)
	addMagic := func(magic string) {
		firstBytes[magic[0]] = true
		pairs[binary.LittleEndian.Uint16([]byte(magic[min(findRareOffset(magic), len(magic)-2):]))] = 1
	}
	for _, format := range compressionFormats {
		for _, magic := range format.magics {
			addMagic(magic)
		}
	}
	for _, format := range refusedFormats {
		addMagic(format.magic)
	}
	return firstBytes, pairs
}()

// mayHaveMagic replaces a search for each format in most texts and decoded digests.
func mayHaveMagic(content []byte) bool {
	pairs := magicPairs
	for ; len(content) >= 8; content = content[7:] {
		w := binary.LittleEndian.Uint64(content)
		if pairs[uint16(w)]|pairs[uint16(w>>8)]|pairs[uint16(w>>16)]|pairs[uint16(w>>24)]|pairs[uint16(w>>32)]|pairs[uint16(w>>40)]|pairs[w>>48] != 0 {
			return true
		}
	}
	for ; len(content) >= 2; content = content[1:] {
		if pairs[binary.LittleEndian.Uint16(content)] != 0 {
			return true
		}
	}
	return false
}

func hasArchivePrefix(content []byte) bool {
	const maxMagicBytes = 16
	return len(content) > 0 && archiveFirstBytes[content[0]] && mayHaveMagic(content[:min(len(content), maxMagicBytes)]) &&
		(hasUnsupportedPrefix(content) ||
			slices.ContainsFunc(compressionFormats, func(format compressionFormat) bool { return hasAnyPrefix(content, format.magics...) }))
}

// zlibReaders holds readers of 40 KB. One digest in 70 contains a magic number of zlib.
var zlibReaders sync.Pool

// zlibReader marks a result of openZlib, because a raw DEFLATE reader implements zlib.Resetter too.
type zlibReader struct{ io.Reader }

func (r *zlibReader) resetSource(source io.Reader) error {
	return r.Reader.(zlib.Resetter).Reset(source, nil)
}

func openZlib(source io.Reader) (io.Reader, error) {
	if reader, isPooled := zlibReaders.Get().(*zlibReader); isPooled {
		return reader, reader.resetSource(source)
	}
	reader, err := zlib.NewReader(source)
	return &zlibReader{reader}, err
}

// releaseReader takes a result of openReader that is no longer used.
func releaseReader(reader io.Reader) {
	if reader, isZlib := reader.(*zlibReader); isZlib && reader.resetSource(strings.NewReader("x\x01")) == nil { // That drops its reference to the item.
		zlibReaders.Put(reader)
	}
}

// openZipMember reads a local file header, because archive/zip needs the directory that a truncated archive lacks.
func openZipMember(source io.Reader) (io.Reader, error) {
	var header struct {
		_                       [4]byte
		Version, Flags, Method  uint16
		_                       [16]byte
		NameLength, ExtraLength uint16
	}
	if err := binary.Read(source, binary.LittleEndian, &header); err != nil {
		return nil, errInvalidHeader
	}
	fields := make([]byte, int(header.NameLength)+int(header.ExtraLength))
	switch _, err := io.ReadFull(source, fields); {
	case err != nil:
		return nil, errInvalidHeader
	case string(fields[:header.NameLength]) == savedPlanFileName:
		return nil, &Finding{Line: 1, Description: planDescription}
	case header.Flags&zipEncryptionFlag != 0 || header.Method != zip.Store && header.Method != zip.Deflate:
		if header.Version > maxZipVersion || header.NameLength == 0 || !utf8.Valid(fields[:header.NameLength]) {
			return nil, errUnscannable
		}
		return nil, errUnsupportedFormat
	case header.Method == zip.Store: // The scan of the enclosing file covers it.
		return bytes.NewReader(nil), nil
	}
	return flate.NewReader(source), nil
}
