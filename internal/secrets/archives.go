package secrets

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"
)

const (
	maxDecompressedBytes = 256 << 20
	// maxFalseMagicCount bounds, for each format, the work on a file that has its magic number many times by chance.
	maxFalseMagicCount = 4096
)

const (
	zipMagic                 = "PK\x03\x04"
	tarMagic, tarMagicOffset = "ustar", 257
)

func openZlib(source io.Reader) (io.Reader, error) { return zlib.NewReader(source) }

var compressionFormats = []struct {
	magic      string
	openReader func(io.Reader) (io.Reader, error)
}{
	{"\x1f\x8b\x08", func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) }},
	{"BZh", func(source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil }},
	{"\xfd7zXZ", func(source io.Reader) (io.Reader, error) { return xz.NewReader(source) }},
	{"]\x00\x00\x80\x00\xff", func(source io.Reader) (io.Reader, error) { return lzma.NewReader(source) }},
	{"\x28\xb5\x2f\xfd", func(source io.Reader) (io.Reader, error) {
		return zstd.NewReader(source, zstd.WithDecoderConcurrency(1)) // Starts no goroutine, so it needs no Close.
	}},
	{"x\x01", openZlib}, {"x\x5e", openZlib}, {"x\x9c", openZlib}, {"x\xda", openZlib},
}

func hasArchivePrefix(content []byte) bool {
	for _, format := range compressionFormats {
		if bytes.HasPrefix(content, []byte(format.magic)) {
			return true
		}
	}
	return bytes.HasPrefix(content, []byte(zipMagic))
}

// scanMembers scans the files of an archive, or else the compressed streams anywhere in content, as in a PDF or an HTTP response.
func (s *scanner) scanMembers(content []byte, depth int) error {
	if bytes.HasPrefix(content[min(len(content), tarMagicOffset):], []byte(tarMagic)) {
		archive := tar.NewReader(bytes.NewReader(content))
		for _, err := archive.Next(); err == nil; _, err = archive.Next() {
			if _, err := s.scanMember(archive, depth); err != nil {
				return err
			}
		}
		return nil
	}
	if bytes.Contains(content, []byte(zipMagic)) {
		if archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content))); err == nil {
			return s.scanZip(archive, depth)
		}
	}
	return s.scanStreams(content, depth)
}

func (s *scanner) scanZip(archive *zip.Reader, depth int) error {
	for _, file := range archive.File {
		if file.Name == "tfplan" {
			return &Finding{Line: 1, Description: planDescription}
		}
		reader, err := file.Open()
		if err != nil {
			return fmt.Errorf("archive cannot be scanned for secrets: %w", err)
		}
		_, err = s.scanMember(reader, depth)
		if reader.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanStreams(content []byte, depth int) error {
	for _, format := range compressionFormats {
		for rest, falseCount := content, 0; falseCount < maxFalseMagicCount; rest = rest[1:] {
			offset := bytes.Index(rest, []byte(format.magic))
			if offset < 0 {
				break
			}
			rest = rest[offset:]
			source, byteCount := bytes.NewReader(rest), 0
			if reader, err := format.openReader(source); err == nil {
				if byteCount, err = s.scanMember(reader, depth); err != nil {
					return err
				}
			}
			if readCount := len(rest) - source.Len(); byteCount < readCount/2 {
				falseCount++
			} else {
				rest = rest[readCount-1:]
			}
		}
	}
	return nil
}

// scanMember returns the decompressed size.
func (s *scanner) scanMember(reader io.Reader, depth int) (byteCount int, err error) {
	// The readable part of a damaged stream can still hold a secret.
	content, _ := io.ReadAll(io.LimitReader(reader, maxDecompressedBytes-s.decompressedBytes.Load()+1))
	switch {
	case s.decompressedBytes.Add(int64(len(content))) > maxDecompressedBytes:
		err = fmt.Errorf("archive cannot be scanned for secrets: it expands to more than %d bytes", maxDecompressedBytes)
	case depth < maxEncodingDepth:
		err = s.scanFile(content, depth+1)
	case len(content) >= minTextLength:
		err = fmt.Errorf("archive cannot be scanned for secrets: it is nested more than %d levels deep", maxEncodingDepth)
	}
	return len(content), err
}
