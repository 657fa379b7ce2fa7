package secrets

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"slices"
	"strconv"
)

// rareSpaceFirstBytes begin, in UTF-8, the white space other than a space and the line breaks.
const rareSpaceFirstBytes = "\t\v\f\xc2\xe1\xe2\xe3"

// decodeHexDumps reads the output of xxd, hexdump and od, with any prefix on each line. It tries both byte orders.
func decodeHexDumps(text *indexedText, yield func(int, []byte) bool) {
	separators := " " + rareSpaceFirstBytes
	if text.hasProperties(lacksRareSpaces) {
		separators = " "
	}
	decodeDumps(text, yield, func(line []byte, previousGroupBytes int) ([]byte, int) {
		if previousGroupBytes == 0 && !mayHaveHexGroups(line, separators) {
			return nil, 0
		}
		return findHexGroups(line, previousGroupBytes)
	})
}

// decodeOctalDumps reads the output of od without options, od -b and hexdump -o.
func decodeOctalDumps(text *indexedText, yield func(int, []byte) bool) {
	decodeDumps(text, yield, findOctalGroups)
}

// findOctalGroups decodes the fields of 3, 6 or 11 octal digits that end line.
func findOctalGroups(line []byte, _ int) (data []byte, groupBytes int) {
	groupBytesByWidth := [...]int{3: 1, 6: 2, 11: 4}
	for line = bytes.TrimSpace(line); ; {
		start := octalAlphabet.findStart(line, len(line))
		width := len(line) - start
		if start == 0 || line[start-1] != ' ' || width >= len(groupBytesByWidth) || groupBytesByWidth[width] == 0 || groupBytes > 0 && groupBytesByWidth[width] != groupBytes {
			slices.Reverse(data)
			return data, groupBytes
		}
		value, _ := strconv.ParseUint(string(line[start:]), 8, 64)
		groupBytes, line = groupBytesByWidth[width], bytes.TrimRight(line[:start], " ")
		data = append(data, binary.BigEndian.AppendUint64(nil, value)[8-groupBytes:]...)
	}
}

// decodeCharacterDumps reads the output of od -c and hexdump -c.
func decodeCharacterDumps(text *indexedText, yield func(int, []byte) bool) {
	decodeDumps(text, yield, findCharacterCells)
}

// decodeDumps joins the data of consecutive lines. decodeLine gets the group size of the previous line, or 0.
func decodeDumps(
	text *indexedText, yield func(int, []byte) bool,
	decodeLine func(line []byte, previousGroupBytes int) (data []byte, groupBytes int),
) {
	var decoded []byte
	var dumpOffset, lineStart, dumpGroupBytes int
	finishDump := func() bool {
		if len(decoded) < minTextLength {
			return true
		}
		return yield(dumpOffset, decoded) && (dumpGroupBytes == 1 || yield(dumpOffset, reverseGroups(decoded, dumpGroupBytes)))
	}
	for line := range text.splitLines() {
		data, groupBytes := decodeLine(line, dumpGroupBytes)
		if groupBytes != dumpGroupBytes {
			if !finishDump() {
				return
			}
			decoded, dumpOffset, dumpGroupBytes = nil, lineStart, groupBytes
		}
		decoded, lineStart = append(decoded, data...), lineStart+len(line)
	}
	finishDump()
}

// splitLines also ends a line at a carriage return, which is what unescapeInPlace makes of a line feed.
func (t *indexedText) splitLines() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := range bytes.Lines(t.bytes) {
			for len(rest) > 0 {
				end := len(rest)
				if !t.hasProperties(lacksCarriageReturn) {
					if offset := bytes.IndexByte(rest, '\r'); offset >= 0 {
						end = lineBreakAlphabet.findEnd(rest, offset)
					}
				}
				if !yield(rest[:end]) {
					return
				}
				rest = rest[end:]
			}
		}
	}
}

func reverseGroups(data []byte, groupBytes int) []byte {
	reversed := slices.Clone(data)
	for group := range slices.Chunk(reversed, groupBytes) {
		slices.Reverse(group)
	}
	return reversed
}

// findHexGroups decodes the sequence that has the most groups of one size. Its last group may be shorter.
// A single group counts only if it continues a dump, because an address looks the same.
func findHexGroups(line []byte, previousGroupBytes int) (data []byte, groupBytes int) {
	var sequence []byte
	var sequenceGroupBytes, groupCount, maxGroupCount int
	for field := range bytes.FieldsSeq(line) {
		field = bytes.TrimPrefix(bytes.TrimSuffix(field, []byte(",")), []byte("0x"))
		size := len(field) / 2
		if size == 0 || size > 8 || hexAlphabet.findEnd(field, 0) != len(field) || len(field)%2 != 0 {
			groupCount = 0
			continue
		}
		if isLastGroup := size < sequenceGroupBytes && (groupCount > 1 || sequenceGroupBytes == previousGroupBytes); groupCount == 0 || size != sequenceGroupBytes && !isLastGroup {
			sequence, sequenceGroupBytes, groupCount = nil, size, 0
		}
		sequence, _ = hex.AppendDecode(sequence, field)
		switch groupCount++; {
		case groupCount < maxGroupCount:
		case groupCount > 1:
			data, groupBytes, maxGroupCount = sequence, sequenceGroupBytes, groupCount
		case size <= previousGroupBytes:
			data, groupBytes = sequence, previousGroupBytes
		}
	}
	return data, groupBytes
}

// mayHaveHexGroups reports whether one of separators in line may follow a field of at least two hexadecimal digits, or that and a comma.
func mayHaveHexGroups(line []byte, separators string) bool {
	for index := range len(separators) {
		for rest := line; ; {
			end := bytes.IndexByte(rest, separators[index])
			if end < 0 {
				break
			}
			field := bytes.TrimSuffix(rest[:end], []byte(","))
			start := hexAlphabet.findStart(field, len(field))
			if len(field)-start >= 2 && (start == 0 || field[start-1] == 'x' || field[start-1] <= ' ' || field[start-1] > '~') {
				return true
			}
			rest = rest[end+1:]
		}
	}
	return false
}

// findCharacterCells decodes the cells of four columns that end line, if an address precedes them.
func findCharacterCells(line []byte, _ int) (data []byte, groupBytes int) {
	const cellWidth, minAddressLength = 4, 6
	for line = bytes.TrimRight(line, "\r\n"); len(line) > cellWidth && line[len(line)-cellWidth] == ' '; line = line[:len(line)-cellWidth] {
		character := line[len(line)-1]
		if cell := bytes.TrimLeft(line[len(line)-cellWidth:], " "); len(cell) > 1 {
			code, _, _, _ := strconv.UnquoteChar(`\`+string(bytes.TrimPrefix(cell, []byte(`\`))), 0)
			character = byte(code)
		}
		data = append(data, character)
	}
	if len(data) == 0 || len(line)-hexAlphabet.findStart(line, len(line)) < minAddressLength {
		return nil, 0
	}
	slices.Reverse(data)
	return data, 1
}
