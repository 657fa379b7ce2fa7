package secrets

import (
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"
)

const (
	zipMagic, xzMagic, lzmaMagic, zstdMagic = "PK\x03\x04", "\xfd7zXZ", "]\x00\x00", "\x28\xb5\x2f\xfd"
	// compressMagic is so short that it counts only at the start of an item.
	compressMagic = "\x1f\x9d\x90"
	// maxDictionaryBytes is the dictionary size of xz -9. A decoder allocates whatever size a header states.
	maxDictionaryBytes = 64 << 20
	// defaultDictionaryBytes is the dictionary size of xz -6 and of zstd -19.
	defaultDictionaryBytes = 8 << 20
	zipEncryptionFlag      = 1
	savedPlanFileName      = "tfplan"
)

var (
	errUnscannable       = errors.New("archive cannot be scanned for secrets")
	errUnsupportedFormat = fmt.Errorf("%w: its format, filter or encryption is not supported; use gzip, bzip2, xz, zstd or zip with default settings", errUnscannable)
	errLargeDictionary   = fmt.Errorf("%w: its dictionary exceeds %d bytes", errUnscannable, maxDictionaryBytes)
	errLargeExpansion    = fmt.Errorf("%w: it expands to more than %d bytes", errUnscannable, maxDecompressedBytes)
	errInvalidHeader     = errors.New("invalid header")
)

type compressionFormat struct {
	magic string
	// decoderBytes is the work that opening a stream counts as, about the size of its dictionary.
	decoderBytes int
	// openReader decodes source, which reads stream.
	openReader func(stream []byte, source io.Reader) (io.Reader, error)
}

var compressionFormats = []compressionFormat{
	{"\x1f\x8b\x08", 1 << 15, func(_ []byte, source io.Reader) (io.Reader, error) { return gzip.NewReader(source) }},
	{"BZh", 1 << 15, func(_ []byte, source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil }},
	{xzMagic, defaultDictionaryBytes, func(_ []byte, source io.Reader) (io.Reader, error) { return xz.NewReader(source) }},
	{lzmaMagic, maxDictionaryBytes, openLZMA},
	{zstdMagic, defaultDictionaryBytes, func(_ []byte, source io.Reader) (io.Reader, error) {
		// With a concurrency of 1 it starts no goroutine, so it needs no Close.
		return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxDictionaryBytes))
	}},
	{zipMagic, 1 << 15, openZipMember},
	{"x\x01", 1 << 15, openZlib}, {"x\x5e", 1 << 15, openZlib}, {"x\x9c", 1 << 15, openZlib}, {"x\xda", 1 << 15, openZlib},
}

const lz4Magic = "\x04\x22\x4d\x18"

// unsupportedMagics are those of 7z, RAR, lzip, lzop and Snappy.
var unsupportedMagics = []string{"7z\xbc\xaf\x27\x1c", "Rar!\x1a\x07", "LZIP\x01", "\x89LZO\x00\r\n", "\xff\x06\x00\x00sNaPpY"}

func hasUnsupportedPrefix(content []byte) bool {
	if descriptor, isLZ4 := bytes.CutPrefix(content, []byte(lz4Magic)); isLZ4 {
		return len(descriptor) > 2 && descriptor[0]&0xc2 == 0x40 && descriptor[1]&0x8f == 0
	}
	return hasAnyPrefix(content, unsupportedMagics...)
}

var archiveFirstBytes = func() *alphabet {
	firstBytes := newAlphabet(lz4Magic[:1])
	for _, format := range compressionFormats {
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

func openZlib(_ []byte, source io.Reader) (io.Reader, error) { return zlib.NewReader(source) }

func openLZMA(stream []byte, source io.Reader) (io.Reader, error) {
	if len(stream) <= lzma.HeaderLen || !lzma.ValidHeader(stream[:lzma.HeaderLen]) || stream[lzma.HeaderLen] != 0 {
		return nil, errInvalidHeader
	}
	if binary.LittleEndian.Uint32(stream[1:]) > maxDictionaryBytes {
		return nil, errLargeDictionary
	}
	return lzma.NewReader(source)
}

// openZipMember reads a local file header, because archive/zip needs the directory that a truncated archive lacks.
func openZipMember(_ []byte, source io.Reader) (io.Reader, error) {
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

// checkXZBlocks refuses the blocks for which package xz lacks a filter, or would allocate too much. That package has
// no limit and no typed errors, so this finds the block headers by their checksums.
func (s *Scanner) checkXZBlocks(content []byte) error {
	const filterCountMask, reservedFlags, maxDictionaryCode = 0x03, 0x3c, 28
	_, rest, _ := bytes.Cut(content, []byte(xzMagic))
	for ; len(rest) > 2; rest = rest[1:] {
		size, flags := 4*int(rest[0]), rest[1]
		if size < 8 || size+crc32.Size > len(rest) || flags&reservedFlags != 0 {
			continue
		}
		if err := s.addWork(size); err != nil {
			return err
		}
		switch fields := bytes.TrimRight(rest[:size], "\x00"); {
		case crc32.ChecksumIEEE(rest[:size]) != binary.LittleEndian.Uint32(rest[size:]):
		case flags&filterCountMask != 0:
			return errUnsupportedFormat
		case fields[len(fields)-1] > maxDictionaryCode:
			return errLargeDictionary
		default:
			code := fields[len(fields)-1]
			if err := s.addWork(max(int(2|code&1)<<(code/2+11)-defaultDictionaryBytes, 0)); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertDecoderError returns an error if a complete decoder would read more of a file than the one that failed with err.
func convertDecoderError(err error) error {
	switch {
	case errors.Is(err, errUnscannable):
		return err
	case errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return errLargeDictionary
	case errors.Is(err, zstd.ErrUnknownDictionary):
		return errUnsupportedFormat
	}
	return nil
}
