package secrets

import (
	"bytes"
	"html"
	"regexp"
	"strconv"
)

var colorSequence = regexp.MustCompile("\x1b\\[[0-9;]*m")

func mayHaveEscapes(text []byte) bool { return containsAnyByte(text, "\\%&\x1b") }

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
