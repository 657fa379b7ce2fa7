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
	maxDecompressedBytes = 256 << 20
	// A larger member is scanned in overlapping segments, which bounds memory.
	segmentBytes, segmentOverlapBytes = 16 << 20, maxObjectBytes
	// maxFalseMagicCount bounds, for each format, the work on a file that has its magic number many times by chance.
	maxFalseMagicCount = 4096
	// maxOpenStreamCount bounds the memory of nested streams that exceed a segment.
	maxOpenStreamCount = 2
	// maxLookaheadBytes bounds what a decoder reads after the end of a stream, as the header of the next one.
	maxLookaheadBytes = 16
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
	if isTar(content) {
		if isComplete, err := s.scanTar(bytes.NewReader(content), depth); isComplete || err != nil {
			return err
		}
	}
	if bytes.Contains(content, []byte(zipMagic)) {
		if archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content))); err == nil {
			return s.scanZip(archive, depth)
		}
	}
	if err := s.checkXZBlocks(content); err != nil {
		return err
	}
	for _, format := range compressionFormats {
		if err := s.scanStreams(content, format, depth); err != nil {
			return err
		}
	}
	if depth == 0 {
		return s.scanRawDeflate(content)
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

// scanStreams reports a stream that it cannot decode only at the start of content. Elsewhere a magic number occurs by chance.
func (s *Scanner) scanStreams(content []byte, format compressionFormat, depth int) error {
	for rest, falseCount := content, 0; falseCount < maxFalseMagicCount; rest = rest[1:] {
		offset := bytes.Index(rest, []byte(format.magic))
		if offset < 0 {
			break
		}
		if err := s.addWork(format.decoderBytes); err != nil {
			return err
		}
		rest = rest[offset:]
		input := s.newMeteredReader(bytes.NewReader(rest))
		source, output := bufio.NewReader(input), s.newMeteredReader(nil)
		if output.source, output.err = format.openReader(rest, source); output.err == nil {
			releaseMemory := s.holdMemory(format.decoderBytes)
			err := s.scanMember(output, depth)
			if releaseMemory(); err != nil {
				return err
			}
		} else if finding, isFinding := errors.AsType[*Finding](output.err); isFinding {
			return finding
		}
		if len(rest) == len(content) {
			if err := convertDecoderError(output.err); err != nil {
				return err
			}
		}
		// Below depth 0, the scan itself can have truncated the stream.
		if depth == 0 && errors.Is(output.err, io.ErrUnexpectedEOF) && s.hasDroppedOutput(content, len(content)-len(rest), format) {
			return fmt.Errorf("%w: it is truncated", errUnscannable)
		}
		isCompleteGzip := output.byteCount > 0 && errors.Is(output.err, gzip.ErrHeader)
		if readCount := input.byteCount - source.Buffered(); output.byteCount <= readCount/2 && !isCompleteGzip {
			falseCount++
		} else {
			rest = rest[max(readCount-maxLookaheadBytes, 0):]
		}
	}
	return nil
}

// hasDroppedOutput reports whether the stream at offset, whose decoder has reached the end of content, has output that was not scanned.
// The short magic numbers of LZMA and zstd count only at the start of a line.
func (s *Scanner) hasDroppedOutput(content []byte, offset int, format compressionFormat) bool {
	const xzFooterMagic = "YZ"
	stream := content[offset:]
	if hasAnyPrefix(stream, xzMagic) {
		return !bytes.Contains(stream[max(len(stream)-maxLookaheadBytes, 0):], []byte(xzFooterMagic))
	}
	if offset > 0 && content[offset-1] != '\n' || !hasAnyPrefix(stream, lzmaMagic, zstdMagic) {
		return false
	}
	// zstd takes a line break after a complete frame for a truncated magic number.
	for end := len(stream) - 1; end > len(stream)-len(zstdMagic) && lineBreakAlphabet[stream[end]]; end-- {
		if reader, err := format.openReader(stream[:end], bytes.NewReader(stream[:end])); err == nil {
			if _, err := io.Copy(io.Discard, s.newMeteredReader(reader)); err == nil {
				return false
			}
		}
	}
	return true
}

// scanMember leaves a read error in member, because the readable part of a damaged stream can still hold a secret.
func (s *Scanner) scanMember(member *meteredReader, depth int) error {
	var segment bytes.Buffer
	for lineCount, isFirst := 0, true; ; isFirst = false {
		readCount := fillSegment(&segment, member)
		content, isLast := segment.Bytes(), segment.Len() < segmentBytes
		switch {
		case depth >= maxEncodingDepth && len(content) >= minTextLength:
			return fmt.Errorf("%w: it is nested more than %d levels deep", errUnscannable, maxEncodingDepth)
		case depth >= maxEncodingDepth:
			return nil
		case isFirst && !isLast && (isTar(content) || hasArchivePrefix(content)):
			return s.scanLargeArchive(content, member, depth+1)
		case s.decompressedBytes.Add(readCount) > maxDecompressedBytes:
			return errLargeExpansion
		}
		err := s.scanSegment(content, depth+1)
		if finding, isFinding := errors.AsType[*Finding](err); isFinding {
			finding.Line += lineCount
		}
		if err != nil || isLast {
			return err
		}
		lineCount += bytes.Count(content[:segmentBytes-segmentOverlapBytes], []byte("\n"))
		segment.Truncate(copy(content, content[segmentBytes-segmentOverlapBytes:]))
	}
}

// fillSegment reads until segment has segmentBytes, or member fails. Growth by doubling would end at twice that capacity.
func fillSegment(segment *bytes.Buffer, member *meteredReader) (readCount int64) {
	const maxDoublingBytes = 1 << 20
	initialLength := segment.Len()
	if _, err := io.CopyN(segment, member, maxDoublingBytes); err == nil {
		segment.Grow(segmentBytes + bytes.MinRead - segment.Len())
		_, _ = io.CopyN(segment, member, int64(segmentBytes-segment.Len())) // member keeps the error.
	}
	return int64(segment.Len() - initialLength)
}

func (s *Scanner) scanSegment(content []byte, depth int) error {
	if len(content) == segmentBytes {
		if s.openStreamCount == maxOpenStreamCount {
			return fmt.Errorf("%w: it nests more than %d streams of %d bytes or more", errUnscannable, maxOpenStreamCount, segmentBytes)
		}
		s.openStreamCount++
		defer func() { s.openStreamCount-- }()
	}
	defer s.holdMemory(cap(content))()
	return s.scanFile(content, depth)
}

// scanLargeArchive scans an archive that consists of prefix and rest. Only tar can be read without holding it whole.
func (s *Scanner) scanLargeArchive(prefix []byte, rest io.Reader, depth int) error {
	source := &io.LimitedReader{R: io.MultiReader(bytes.NewReader(prefix), rest), N: maxDecompressedBytes}
	switch isComplete, err := s.scanTar(source, depth); {
	case err != nil:
		return err
	case source.N == 0:
		return errLargeExpansion
	case !isComplete:
		return fmt.Errorf("%w: it holds an archive of %d bytes or more that is not a valid tar", errUnscannable, segmentBytes)
	}
	return s.scanMember(s.newMeteredReader(source), depth)
}
