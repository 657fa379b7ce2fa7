package secrets

import (
	"bytes"
	"encoding/hex"
	"iter"
	"slices"
	"strconv"
)

// decodeHexDumps reads the output of xxd, hexdump and od, with any prefix on each line. It tries both byte orders.
func decodeHexDumps(text []byte) iter.Seq2[int, []byte] {
	return decodeDumps(text, findHexGroups)
}

// decodeCharacterDumps reads the output of od -c and hexdump -c.
func decodeCharacterDumps(text []byte) iter.Seq2[int, []byte] {
	return decodeDumps(text, findCharacterCells)
}

// decodeDumps joins the data of consecutive lines. decodeLine gets the group size of the previous line, or 0.
func decodeDumps(text []byte, decodeLine func(line []byte, previousGroupBytes int) (data []byte, groupBytes int)) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var decoded []byte
		var dumpOffset, lineStart, dumpGroupBytes int
		finishDump := func() bool {
			if len(decoded) < minTextLength {
				return true
			}
			return yield(dumpOffset, decoded) && (dumpGroupBytes == 1 || yield(dumpOffset, reverseGroups(decoded, dumpGroupBytes)))
		}
		for line := range splitLines(text) {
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
}

// splitLines also ends a line at a carriage return, which is what unescapeInPlace makes of a line feed.
func splitLines(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := range bytes.Lines(text) {
			for len(rest) > 0 {
				end := len(rest)
				if offset := bytes.IndexByte(rest, '\r'); offset >= 0 {
					end = lineBreakAlphabet.findEnd(rest, offset)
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
	if previousGroupBytes == 0 && !mayHaveHexGroups(line) {
		return nil, 0
	}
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

// mayHaveHexGroups reports whether white space in line may follow two hexadecimal digits, or those and a comma.
func mayHaveHexGroups(line []byte) bool {
	const spaceFirstBytes = " \t\v\f\xc2\xe1\xe2\xe3" // In UTF-8.
	for index := range len(spaceFirstBytes) {
		separator := []byte{spaceFirstBytes[index]}
		for field, rest, isFound := bytes.Cut(line, separator); isFound; field, rest, isFound = bytes.Cut(rest, separator) {
			if field = bytes.TrimSuffix(field, []byte(",")); len(field)-hexAlphabet.findStart(field, len(field)) >= 2 {
				return true
			}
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
