package secrets

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strconv"
	"sync/atomic"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	maxDecompressedBytes = 256 << 20
	// minBase64Length encodes 24 bytes, about the length of the shortest credentials.
	minBase64Length = 32
)

var gzipMagic, zipMagic = []byte("\x1f\x8b\x08"), []byte("PK\x03\x04")

// scanner holds the state of one ScanContent call.
type scanner struct {
	decompressedBytes atomic.Int64
}

func (s *scanner) scanFile(content []byte, depth int) error {
	if depth < maxEncodingDepth && bytes.HasPrefix(content, gzipMagic) {
		if reader, err := gzip.NewReader(bytes.NewReader(content)); err == nil {
			return s.scanCompressed(reader, depth)
		}
	}
	if depth < maxEncodingDepth && bytes.HasPrefix(content, zipMagic) {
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
		if err := s.scanCompressed(reader, depth); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanCompressed(reader io.ReadCloser, depth int) error {
	defer reader.Close()
	// The readable part of a damaged stream can still hold a secret.
	content, _ := io.ReadAll(io.LimitReader(reader, maxDecompressedBytes-s.decompressedBytes.Load()+1))
	if s.decompressedBytes.Add(int64(len(content))) > maxDecompressedBytes {
		return fmt.Errorf("archive cannot be scanned for secrets: it expands to more than %d bytes", maxDecompressedBytes)
	}
	return s.scanFile(content, depth+1)
}

var colorSequence = regexp.MustCompile("\x1b\\[[0-9;]*m")

// unescapeText removes terminal colors and one level of JSON escapes. An escaped line feed becomes a carriage return,
// which keeps the line numbers.
func unescapeText(text []byte) []byte {
	if !bytes.ContainsAny(text, "\\\x1b") {
		return text
	}
	text = colorSequence.ReplaceAll(text, nil)
	unescaped := make([]byte, 0, len(text))
	for index := 0; index < len(text); index++ {
		character := text[index]
		if character == '\\' && index+1 < len(text) {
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
			if character == '\n' {
				character = '\r'
			}
		}
		unescaped = append(unescaped, character)
	}
	return unescaped
}

// decodeBase64Runs yields the offset and content of each run of base64 that encodes text or an archive.
// A run continues on the next line, as in the output of the base64 command.
func decodeBase64Runs(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for start, end := 0, 0; start < len(text); start = end + 1 {
			for end = start; end < len(text); end++ {
				isWrapped := end-start >= minBase64Length && (text[end] == '\n' || text[end] == '\r')
				if !isBase64Character(text[end]) && !isWrapped {
					break
				}
			}
			if end-start < minBase64Length {
				continue
			}
			decoded, _ := base64.RawStdEncoding.AppendDecode(nil, text[start:end]) // A truncated run gives its prefix.
			isReadable := utf8.Valid(decoded[:min(len(decoded), minBase64Length/2)]) || bytes.HasPrefix(decoded, gzipMagic) || bytes.HasPrefix(decoded, zipMagic)
			if isReadable && !yield(start, decoded) {
				return
			}
		}
	}
}

func isBase64Character(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || '0' <= character && character <= '9' || character == '+' || character == '/'
}
