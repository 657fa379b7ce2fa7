package secrets

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// maxDecompressedBytes bounds a member together with those that enclose it, and thus the memory of a scan.
	maxDecompressedBytes = 16 << 20
	// inputBufferBytes is small, because each magic number that occurs by chance fills the buffer.
	inputBufferBytes = 256
	// maxLookaheadBytes bounds what a decoder reads after the end of a stream, as the header of the next one.
	maxLookaheadBytes = 16
	// maxEncodedZstdBytes is the offset in decoded data without text up to which a header proves a zstd stream. It has only about 37 fixed bits, so large random data can contain one.
	maxEncodedZstdBytes = 256
)

func isTar(content []byte) bool {
	const magic, magicOffset = "ustar", 257
	return bytes.HasPrefix(content[min(len(content), magicOffset):], []byte(magic))
}

// scanMembers scans the files of an archive, or else the compressed streams anywhere in content, as in a PDF or an HTTP response.
func (s *Scanner) scanMembers(content []byte, depth int) error {
	if hasUnsupportedPrefix(content) || depth == 0 && hasAnyPrefix(content, compressMagic) {
		return errUnsupportedFormat
	}
	for isTar(content) { // Data can follow an archive.
		source := bytes.NewReader(content)
		isComplete, err := s.scanTar(source, depth)
		if err != nil {
			return err
		}
		if !isComplete {
			break
		}
		content = bytes.TrimLeft(content[len(content)-source.Len():], "\x00")
	}
	if bytes.Contains(content, []byte(zipMagic)) {
		if archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content))); err == nil {
			if err := s.scanZip(archive, depth); err != nil {
				return err
			}
			return s.scanOutsideZipMembers(content, archive, depth)
		}
	}
	if err := s.scanEmbeddedStreams(content, len(content), depth); err != nil || depth > 0 {
		return err
	}
	return s.scanRawDeflate(content)
}

func (s *Scanner) scanEmbeddedStreams(content []byte, maxZstdBytes, depth int) error {
	if !mayHaveMagic(content) {
		return nil
	}
	if hasRefusedStream(content, maxZstdBytes) {
		return errUnsupportedFormat
	}
	for _, format := range compressionFormats {
		if err := s.scanStreams(content, format, depth); err != nil {
			return err
		}
	}
	return nil
}

// scanRawDeflate scans a binary item as a DEFLATE stream without a header. Other data decodes to a few bytes, or to none.
func (s *Scanner) scanRawDeflate(content []byte) error {
	const sampleBytes = 64
	if !slices.ContainsFunc(content[:min(len(content), sampleBytes)], func(character byte) bool { return textSteps[character].increment == 0 }) {
		return nil
	}
	return s.scanMember(s.newMeteredReader(flate.NewReader(bytes.NewReader(content))), 0)
}

func (s *Scanner) scanTar(source io.Reader, depth int) (isComplete bool, _ error) {
	for archive := tar.NewReader(source); ; {
		if _, err := archive.Next(); err != nil {
			return errors.Is(err, io.EOF), nil
		}
		if err := s.scanMember(s.newMeteredReader(archive), depth); err != nil {
			return false, err
		}
	}
}

func (s *Scanner) scanZip(archive *zip.Reader, depth int) error {
	for _, file := range archive.File {
		if file.Name == savedPlanFileName {
			return &Finding{Line: 1, Description: planDescription}
		}
		if err := s.addWork(int(file.CompressedSize64 % maxDecompressedBytes)); err != nil { // Members can overlap.
			return err
		}
		if file.Flags&zipEncryptionFlag != 0 {
			return errUnsupportedFormat
		}
		reader, err := file.Open()
		if err != nil {
			return fmt.Errorf("%w: %w", errUnscannable, err)
		}
		err = s.scanMember(s.newMeteredReader(reader), depth)
		if reader.Close(); err != nil {
			return err
		}
	}
	return nil
}

// scanOutsideZipMembers scans the streams before, between and after the members of archive, such as those of another archive.
func (s *Scanner) scanOutsideZipMembers(content []byte, archive *zip.Reader, depth int) error {
	members := []byteRange{{len(content), len(content)}}
	for _, file := range archive.File {
		if offset, err := file.DataOffset(); err == nil && 0 <= offset && offset < int64(len(content)) {
			members = append(members, byteRange{int(offset), int(offset) + int(min(file.CompressedSize64, uint64(len(content))))})
		}
	}
	slices.SortFunc(members, func(a, b byteRange) int { return a.start - b.start })
	start := 0
	for _, member := range members {
		if start < member.start {
			gap := content[start:member.start]
			if headerOffset := bytes.LastIndex(gap, []byte(zipMagic)); headerOffset >= 0 && member.start < len(content) { // It is that of the member.
				gap = gap[:headerOffset]
			}
			if err := s.scanEmbeddedStreams(gap, len(gap), depth); err != nil {
				return err
			}
		}
		start = max(start, member.end)
	}
	return nil
}

// scanStreams reports a stream that it cannot decode at the start of content, or if it has a valid header. Elsewhere a magic number occurs by chance.
func (s *Scanner) scanStreams(content []byte, format compressionFormat, depth int) error {
	for rest := content; ; rest = rest[1:] {
		offset := format.findMagic(rest)
		if offset < 0 {
			return nil
		}
		if err := s.addWork(format.openWorkBytes); err != nil {
			return err
		}
		rest = rest[offset:]
		input := s.newMeteredReader(bytes.NewReader(rest))
		source, output := bufio.NewReaderSize(input, inputBufferBytes), s.newMeteredReader(nil)
		if output.source, output.err = format.openReader(source); output.err == nil {
			if err := s.scanMember(output, depth); err != nil {
				return err
			}
			releaseReader(output.source)
		} else if _, isFinding := errors.AsType[*Finding](output.err); isFinding || errors.Is(output.err, errUnsupportedFormat) ||
			len(rest) == len(content) && errors.Is(output.err, errUnscannable) {
			return output.err
		}
		isCompleteGzip := output.byteCount > 0 && errors.Is(output.err, gzip.ErrHeader)
		if readCount := input.byteCount - source.Buffered(); output.byteCount > readCount/2 || isCompleteGzip {
			rest = rest[max(readCount-maxLookaheadBytes, 0):]
		}
	}
}

// scanMember leaves a read error in member, because the readable part of a damaged stream can still hold a secret.
func (s *Scanner) scanMember(member *meteredReader, depth int) error {
	content, _ := io.ReadAll(io.LimitReader(member, int64(maxDecompressedBytes-s.decompressedBytes)+1))
	s.decompressedBytes += len(content)
	defer func() { s.decompressedBytes -= len(content) }()
	switch {
	case s.decompressedBytes > maxDecompressedBytes:
		return errLargeExpansion
	case depth < maxEncodingDepth:
		return s.scanFile(content, depth+1)
	case len(content) >= minTextLength:
		return errDeepNesting
	}
	return nil
}
