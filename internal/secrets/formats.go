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

	"github.com/klauspost/compress/zstd"
)

const (
	zipMagic, zstdMagic = "PK\x03\x04", "\x28\xb5\x2f\xfd"
	// compressMagic is so short that it counts only at the start of an item.
	compressMagic     = "\x1f\x9d\x90"
	zipEncryptionFlag = 1
	savedPlanFileName = "tfplan"
	// decoderBytes is the work that opening a stream counts as: the size of DEFLATE's window.
	decoderBytes = 1 << 15
)

var (
	errUnscannable       = errors.New("archive cannot be scanned for secrets")
	errUnsupportedFormat = fmt.Errorf("%w: its format or encryption is not supported; submit it uncompressed, or as gzip or zip", errUnscannable)
	errLargeExpansion    = fmt.Errorf("%w: it expands to more than %d bytes", errUnscannable, maxDecompressedBytes)
	errInvalidHeader     = errors.New("invalid header")
)

// compressionFormat is a container of DEFLATE, the only algorithm that the scan decodes. The decoders of others
// allocate the dictionary that a header states, so a few bytes could cost many megabytes.
type compressionFormat struct {
	magic      string
	openReader func(source io.Reader) (io.Reader, error)
}

var compressionFormats = []compressionFormat{
	{"\x1f\x8b\x08", func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) }},
	{zipMagic, openZipMember},
	{"x\x01", openZlib}, {"x\x5e", openZlib}, {"x\x9c", openZlib}, {"x\xda", openZlib},
}

// refusedStreams are refused anywhere in an item. isHeader gets the bytes from the magic number on, and tells a stream from random data.
var refusedStreams = []struct {
	magic    string
	isHeader func(stream []byte) bool
}{
	{"\xfd7zXZ\x00", isXZHeader}, {"BZh", isBzip2Header}, {"]\x00\x00", isLZMAHeader}, {zstdMagic, isZstdHeader},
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

// hasRefusedStream searches the first maxZstdBytes of content for zstd, and all of it for the other formats.
func hasRefusedStream(content []byte, maxZstdBytes int) bool {
	for _, format := range refusedStreams {
		rest := content
		if format.magic == zstdMagic {
			rest = content[:min(len(content), maxZstdBytes)]
		}
		for ; ; rest = rest[1:] {
			offset := bytes.Index(rest, []byte(format.magic))
			if offset < 0 {
				break
			}
			if rest = rest[offset:]; format.isHeader(rest) {
				return true
			}
		}
	}
	return false
}

const lz4Magic = "\x04\x22\x4d\x18"

// unsupportedMagics are those of 7z, RAR, lzip, lzop and Snappy, and the skippable frame that pzstd writes first.
var unsupportedMagics = []string{"7z\xbc\xaf\x27\x1c", "Rar!\x1a\x07", "LZIP\x01", "\x89LZO\x00\r\n", "\xff\x06\x00\x00sNaPpY", "P*M\x18\x04\x00\x00\x00"}

func hasUnsupportedPrefix(content []byte) bool {
	if descriptor, isLZ4 := bytes.CutPrefix(content, []byte(lz4Magic)); isLZ4 {
		return len(descriptor) > 2 && descriptor[0]&0xc2 == 0x40 && descriptor[1]&0x8f == 0
	}
	for _, format := range refusedStreams {
		if hasAnyPrefix(content, format.magic) && format.isHeader(content) {
			return true
		}
	}
	return hasAnyPrefix(content, unsupportedMagics...)
}

var archiveFirstBytes = func() *alphabet {
	firstBytes := newAlphabet(lz4Magic[:1])
	for _, format := range compressionFormats {
		firstBytes[format.magic[0]] = true
	}
	for _, format := range refusedStreams {
		firstBytes[format.magic[0]] = true
	}
	for _, magic := range unsupportedMagics {
		firstBytes[magic[0]] = true
	}
	return firstBytes
}()

func hasArchivePrefix(content []byte) bool {
	return len(content) > 0 && archiveFirstBytes[content[0]] && (hasUnsupportedPrefix(content) ||
		slices.ContainsFunc(compressionFormats, func(format compressionFormat) bool { return bytes.HasPrefix(content, []byte(format.magic)) }))
}

func openZlib(source io.Reader) (io.Reader, error) { return zlib.NewReader(source) }

// openZipMember reads a local file header, because archive/zip needs the directory that a truncated archive lacks.
func openZipMember(source io.Reader) (io.Reader, error) {
	var header struct {
		_                       [6]byte
		Flags, Method           uint16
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
		return nil, errUnsupportedFormat
	case header.Method == zip.Store: // The scan of the enclosing file covers it.
		return bytes.NewReader(nil), nil
	}
	return flate.NewReader(source), nil
}
