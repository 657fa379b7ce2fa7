package secrets

import (
	"bytes"
	"html"
	"regexp"
	"strconv"
)

var colorSequence = regexp.MustCompile("\x1b\\[[0-9;]*m")

// unescapeText removes terminal colors and one level of JSON, URL and HTML escapes. An escaped line feed becomes
// a carriage return, which keeps the line numbers.
func unescapeText(text []byte) []byte {
	if !containsAnyByte(text, "\\%&\x1b") {
		return text
	}
	if bytes.IndexByte(text, '\x1b') >= 0 { // ReplaceAll always copies.
		text = colorSequence.ReplaceAll(text, nil)
	}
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
