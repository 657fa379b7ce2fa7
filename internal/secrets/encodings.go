package secrets

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"html"
	"io"
	"iter"
	"regexp"
	"strconv"
	"sync/atomic"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	maxDecompressedBytes = 256 << 20
	// minBase64Length encodes 24 bytes, about the length of the shortest credentials.
	minBase64Length = 32
)

const (
	zipMagic                 = "PK\x03\x04"
	tarMagic, tarMagicOffset = "ustar", 257
)

type decompressor func(io.Reader) (io.Reader, error)

var decompressorsByMagic = map[string]decompressor{
	"\x1f\x8b\x08": func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) },
	"BZh":          func(source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil },
	"\xfd7z":       func(source io.Reader) (io.Reader, error) { return xz.NewReader(source) },
	"\x28\xb5\x2f": func(source io.Reader) (io.Reader, error) {
		return zstd.NewReader(source, zstd.WithDecoderConcurrency(1)) // Starts no goroutine, so it needs no Close.
	},
}

// findDecompressor returns nil unless content starts like a compressed stream.
func findDecompressor(content []byte) decompressor {
	return decompressorsByMagic[string(content[:min(len(content), 3)])]
}

// scanner holds the state of one ScanContent call.
type scanner struct {
	decompressedBytes atomic.Int64
}

func (s *scanner) scanFile(content []byte, depth int) error {
	if decompress := findDecompressor(content); depth < maxEncodingDepth && decompress != nil {
		if reader, err := decompress(bytes.NewReader(content)); err == nil {
			if err := s.scanCompressed(reader, depth); err != nil {
				return err
			}
		}
	}
	if depth < maxEncodingDepth && bytes.HasPrefix(content[min(len(content), tarMagicOffset):], []byte(tarMagic)) {
		archive := tar.NewReader(bytes.NewReader(content))
		for _, err := archive.Next(); err == nil; _, err = archive.Next() {
			if err := s.scanCompressed(archive, depth); err != nil {
				return err
			}
		}
	}
	if depth < maxEncodingDepth && bytes.HasPrefix(content, []byte(zipMagic)) {
		if archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content))); err == nil {
			return s.scanArchive(archive, depth)
		}
	}
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(content)))
	if err != nil {
		return err
	}
	// Without zero bytes, ASCII is also readable in UTF-16 that has no byte order mark, and in a tar archive.
	return s.scanText(bytes.ReplaceAll(bytes.ReplaceAll(text, make([]byte, 4), []byte(" ")), []byte{0}, nil), depth)
}

func (s *scanner) scanArchive(archive *zip.Reader, depth int) error {
	for _, file := range archive.File {
		if file.Name == "tfplan" {
			return &Finding{Line: 1, Description: planDescription}
		}
		reader, err := file.Open()
		if err != nil {
			return fmt.Errorf("archive cannot be scanned for secrets: %w", err)
		}
		err = s.scanCompressed(reader, depth)
		if reader.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanCompressed(reader io.Reader, depth int) error {
	// The readable part of a damaged stream can still hold a secret.
	content, _ := io.ReadAll(io.LimitReader(reader, maxDecompressedBytes-s.decompressedBytes.Load()+1))
	if s.decompressedBytes.Add(int64(len(content))) > maxDecompressedBytes {
		return fmt.Errorf("archive cannot be scanned for secrets: it expands to more than %d bytes", maxDecompressedBytes)
	}
	return s.scanFile(content, depth+1)
}

var colorSequence = regexp.MustCompile("\x1b\\[[0-9;]*m")

// unescapeText removes terminal colors and one level of JSON, URL and HTML escapes. An escaped line feed becomes
// a carriage return, which keeps the line numbers.
func unescapeText(text []byte) []byte {
	if !bytes.ContainsAny(text, "\\%&\x1b") {
		return text
	}
	text = colorSequence.ReplaceAll(text, nil)
	unescaped := make([]byte, 0, len(text))
	for index := 0; index < len(text); index++ {
		character := text[index]
		switch {
		case character == '\\' && index+1 < len(text):
			switch next := text[index+1]; next {
			case '"', '\\', '/':
				character, index = next, index+1
			case 'n', 'r':
				character, index = '\r', index+1
			case 't':
				character, index = '\t', index+1
			case 'u':
				if code, err := strconv.ParseUint(string(text[index+2:min(index+6, len(text))]), 16, 7); err == nil {
					character, index = byte(code), index+5
				}
			}
		case character == '%':
			if code, err := strconv.ParseUint(string(text[index+1:min(index+3, len(text))]), 16, 7); err == nil {
				character, index = byte(code), index+2
			}
		case character == '&':
			length := bytes.IndexByte(text[index:min(index+len("&#x0022;"), len(text))], ';') + 1
			if entity := html.UnescapeString(string(text[index : index+length])); len(entity) == 1 {
				character, index = entity[0], index+length-1
			}
		}
		if character == '\n' && text[index] != '\n' {
			character = '\r'
		}
		unescaped = append(unescaped, character)
	}
	return unescaped
}

// decodeBase64Runs yields the offset and content of each run of base64 that encodes text or an archive.
// A run continues on the next line, after any indentation, as in the output of the base64 command and in YAML.
func decodeBase64Runs(text []byte, isURLSafe bool) iter.Seq2[int, []byte] {
	encoding, lastSymbols := base64.RawStdEncoding, "+/"
	if isURLSafe {
		encoding, lastSymbols = base64.RawURLEncoding, "-_"
	}
	return func(yield func(int, []byte) bool) {
		for start, end := 0, 0; start < len(text); start = end + 1 {
			isWrapped := false
			for end = start; end < len(text); end++ {
				isWrapped = end-start >= minBase64Length && (text[end] == '\n' || text[end] == '\r' || isWrapped && text[end] == ' ')
				if !isAlphanumericByte(text[end]) && text[end] != lastSymbols[0] && text[end] != lastSymbols[1] && !isWrapped {
					break
				}
			}
			if end-start < minBase64Length || isURLSafe && !bytes.ContainsAny(text[start:end], lastSymbols) { // Or it is also standard base64.
				continue
			}
			decoded, _ := encoding.AppendDecode(nil, bytes.ReplaceAll(text[start:end], []byte(" "), nil)) // A truncated run gives its prefix.
			isReadable := utf8.Valid(decoded[:min(len(decoded), minBase64Length/2)]) || findDecompressor(decoded) != nil || bytes.HasPrefix(decoded, []byte(zipMagic))
			if isReadable && !yield(start, decoded) {
				return
			}
		}
	}
}

func isAlphanumericByte(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || '0' <= character && character <= '9'
}
