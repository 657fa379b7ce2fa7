package secrets

import (
	"bytes"
	"html"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// colorSequence matches a terminal's control sequences and its selection of a character set.
var colorSequence = regexp.MustCompile(`\x1b(?:\[[0-?]*[ -/]*[@-~]|\(B)`)

// decodeBinaryEscapes yields each line in which an escape stands for a byte outside ASCII, such as a compressed body in a log.
// unescapeInPlace keeps those escapes, and changes line feeds.
func decodeBinaryEscapes(text *indexedText, yield func(int, []byte) bool) {
	if text.hasProperties(lacksBackslash | lacksPercentSign) {
		return
	}
	for _, syntax := range []escapeSyntax{{'\\', utf8.RuneSelf - 1}, {'\\', unicode.MaxLatin1}, {'%', 0}} {
		if bytes.IndexByte(text.bytes, syntax.marker) < 0 {
			continue
		}
		offset := 0
		for line := range bytes.Lines(text.bytes) {
			if syntax.hasBinaryEscape(line) || syntax.maxByteRune == unicode.MaxLatin1 && hasLatin1Bytes(line) {
				if text.decoded = syntax.appendUnescapedBytes(text.decoded[:0], line); !yield(offset, text.decoded) {
					return
				}
			}
			offset += len(line)
		}
	}
}

// escapeSyntax has the first byte of its escapes, and the last code point that stands for one byte. JSON holds bytes as Latin-1.
type escapeSyntax struct {
	marker      byte
	maxByteRune rune
}

func (s escapeSyntax) hasBinaryEscape(line []byte) bool {
	for offset := bytes.IndexByte(line, s.marker); offset >= 0; offset = bytes.IndexByte(line, s.marker) {
		value, isRune, length := parseEscape(line[offset:])
		if value >= utf8.RuneSelf && value <= unicode.MaxLatin1 && isRune == (s.maxByteRune >= utf8.RuneSelf) {
			return true
		}
		line = line[offset+length:]
	}
	return false
}

// hasLatin1Bytes reports whether line has a character of Latin-1 outside ASCII, and the escape of a control character, as binary data in JSON does.
func hasLatin1Bytes(line []byte) bool {
	return containsAnyByte(line, "\xc2\xc3") && (bytes.Contains(line, []byte(`\u000`)) || bytes.Contains(line, []byte(`\u001`)))
}

// appendLiteral appends text that has no escapes.
func (s escapeSyntax) appendLiteral(decoded, text []byte) []byte {
	for s.maxByteRune == unicode.MaxLatin1 && len(text) > 0 {
		value, length := utf8.DecodeRune(text)
		if value <= unicode.MaxLatin1 {
			decoded = append(decoded, byte(value))
		} else {
			decoded = append(decoded, text[:length]...)
		}
		text = text[length:]
	}
	return append(decoded, text...)
}

func (s escapeSyntax) appendUnescapedBytes(decoded, line []byte) []byte {
	for offset := bytes.IndexByte(line, s.marker); offset >= 0; offset = bytes.IndexByte(line, s.marker) {
		value, isRune, length := parseEscape(line[offset:])
		if decoded = s.appendLiteral(decoded, line[:offset]); isRune && value > s.maxByteRune {
			decoded = utf8.AppendRune(decoded, value)
		} else {
			decoded = append(decoded, byte(value))
		}
		line = line[offset+length:]
	}
	return s.appendLiteral(decoded, line)
}

// parseEscape reads the escape of a URL, or of a string literal of C, Go or Python, that begins text. An invalid one stands for its first byte.
func parseEscape(text []byte) (value rune, isRune bool, length int) {
	escape := string(text[:min(len(text), len(`\U0010ffff`))])
	if escape[0] == '%' && len(escape) > 2 {
		if code, err := strconv.ParseUint(escape[1:3], 16, 8); err == nil {
			return rune(code), false, 3
		}
	} else if strings.HasPrefix(escape, `\'`) || strings.HasPrefix(escape, `\/`) {
		return rune(escape[1]), false, 2
	} else if value, isRune, rest, err := strconv.UnquoteChar(escape, '"'); err == nil {
		return value, isRune, len(escape) - len(rest)
	}
	return rune(text[0]), false, 1
}

func removeColorsInPlace(text []byte) []byte {
	output := text[:0]
	for match := colorSequence.FindIndex(text); match != nil; match = colorSequence.FindIndex(text) {
		output, text = append(output, text[:match[0]]...), text[match[1]:]
	}
	return append(output, text...)
}

// removeZerosInPlace replaces four zero bytes by a space, and drops fewer.
func removeZerosInPlace(text []byte) []byte {
	output, zeroCount := text[:0], 0
	for _, character := range text {
		if character != 0 {
			output, zeroCount = append(output, character), 0
		} else if zeroCount++; zeroCount%4 == 0 {
			output = append(output, ' ')
		}
	}
	return output
}

// unescapeInPlace removes terminal colors and one level of JSON, URL and HTML escapes. An escaped line feed becomes
// a carriage return, which keeps the line numbers.
func unescapeInPlace(text []byte) []byte {
	text = removeColorsInPlace(text)
	unescaped := text[:0]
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
			case 'x':
				if code, isValid := parseASCIICode(text[index+2:], 2); isValid {
					character, index = code, index+3
				}
			case '0', '1':
				if value, _, length := parseEscape(text[index:]); length > 1 {
					character, index = byte(value), index+length-1
				}
			case 'u':
				if code, isValid := parseASCIICode(text[index+2:], 4); isValid {
					character, index = code, index+5
				}
			}
		case character == '%':
			if code, isValid := parseASCIICode(text[index+1:], 2); isValid {
				character, index = code, index+2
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

// parseASCIICode requires text to start with digitCount hexadecimal digits.
func parseASCIICode(text []byte, digitCount int) (code byte, isValid bool) {
	if len(text) < digitCount {
		return 0, false
	}
	value, err := strconv.ParseUint(string(text[:digitCount]), 16, 7)
	return byte(value), err == nil
}
