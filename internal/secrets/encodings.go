package secrets

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"io"
	"iter"
	"mime/quotedprintable"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

const (
	// minRunLength encodes 24 bytes in base64, about the length of the shortest credentials.
	minRunLength = 32
	// minTextLength is the number of consecutive printable bytes that random data seldom has.
	minTextLength = 20

	digits           = "0123456789"
	upperCaseLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	alphanumerics    = upperCaseLetters + "abcdefghijklmnopqrstuvwxyz" + digits
)

// alphabet is a set of bytes.
type alphabet [256]bool

func newAlphabet(symbols string) *alphabet {
	var a alphabet
	for _, symbol := range []byte(symbols) {
		a[symbol] = true
	}
	return &a
}

// findEnd returns the offset after the symbols that begin at start.
func (a *alphabet) findEnd(text []byte, start int) int {
	for start < len(text) && a[text[start]] {
		start++
	}
	return start
}

// findStart returns the offset of the first of the symbols that precede end.
func (a *alphabet) findStart(text []byte, end int) int {
	for end > 0 && a[text[end-1]] {
		end--
	}
	return end
}

var (
	base64Alphabet, base64URLAlphabet = newAlphabet(alphanumerics + "+/"), newAlphabet(alphanumerics + "-_")
	hexAlphabet, paddingAlphabet      = newAlphabet(digits + "abcdefABCDEF"), newAlphabet("=")
)

// decoder yields the offset and the content of each encoded part of text. It may also yield parts that only look encoded.
type decoder func(text []byte) iter.Seq2[int, []byte]

var decoders = []decoder{
	runEncoding{base64Alphabet, "", 4, base64.RawStdEncoding.AppendDecode}.decodeRuns,
	runEncoding{base64URLAlphabet, "-_", 4, base64.RawURLEncoding.AppendDecode}.decodeRuns,
	runEncoding{newAlphabet(upperCaseLetters + "234567"), "", 1, base32.StdEncoding.WithPadding(base32.NoPadding).AppendDecode}.decodeRuns,
	runEncoding{hexAlphabet, "", 2, hex.AppendDecode}.decodeRuns,
	runEncoding{newAlphabet(digits + ", \r\n"), digits, 1, appendDecimalBytes}.decodeRuns,
	runEncoding{newAlphabet(alphanumerics + "%+*-._~:=&@$"), "%", 1, appendFormValue}.decodeRuns,
	decodeHexDumps,
	decodeQuotedPrintable,
}

// runEncoding is an encoding whose output is a run of the symbols of one alphabet.
type runEncoding struct {
	alphabet *alphabet
	// A run needs one of requiredSymbols, unless that is empty.
	requiredSymbols string
	// alignmentCount is the number of offsets to try, because other symbols, such as a URL's path, can precede the data.
	alignmentCount int
	appendDecoded  func(decoded, run []byte) ([]byte, error)
}

func (e runEncoding) decodeRuns(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for offset, run := range e.alphabet.findRuns(text) {
			if e.requiredSymbols != "" && !bytes.ContainsAny(run, e.requiredSymbols) {
				continue
			}
			for alignment := range e.alignmentCount {
				if decoded, _ := e.appendDecoded(nil, run[alignment:]); !yield(offset, decoded) { // A truncated run gives its prefix.
					return
				}
			}
		}
	}
}

// findRuns yields the offset and the symbols of each run. One that ends a line continues with the symbols that end the next,
// after any indentation or prefix, as in YAML and in the log of a CI job.
func (a *alphabet) findRuns(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var wrapped []byte
		var wrappedOffset, width, lineOffset int
		flushWrapped := func() bool {
			run := wrapped
			wrapped = nil
			return run == nil || yield(wrappedOffset, run)
		}
		for lineOffset < len(text) {
			line := text[lineOffset:]
			if length := bytes.IndexAny(line, "\r\n"); length >= 0 {
				line = line[:length]
			}
			var last []byte
			var lastOffset int
			for start, end := 0, 0; start < len(line); start = end + 1 {
				if end = a.findEnd(line, start); end > start && isLineSuffix(line[end:], start == 0) {
					last, lastOffset = line[start:end], lineOffset+start
					break
				}
				if end-start >= minRunLength && !yield(lineOffset+start, line[start:end]) {
					return
				}
			}
			// A longer line starts another run, and a shorter one is the last.
			if len(last) > width && !flushWrapped() {
				return
			}
			if wrapped != nil {
				if wrapped = append(wrapped, last...); len(last) < width && len(line) > 0 && !flushWrapped() {
					return
				}
			}
			if wrapped == nil && len(last) >= minRunLength {
				wrapped, wrappedOffset, width = slices.Clip(last), lastOffset, len(last)
			}
			lineOffset += len(line) + 1
		}
		flushWrapped()
	}
}

// isLineSuffix reports whether suffix has only padding and closing punctuation, or ends an element or a multi-line string.
func isLineSuffix(suffix []byte, followsFirstRun bool) bool {
	suffix = suffix[paddingAlphabet.findEnd(suffix, 0):]
	return len(suffix) <= len(`\n"}]},`) && len(bytes.Trim(suffix, " \t\"'\\,;)]}")) == 0 || bytes.HasPrefix(suffix, []byte("</")) ||
		followsFirstRun && bytes.HasPrefix(suffix, []byte(`"`))
}

// appendDecimalBytes reads a list such as "104, 105", which is how many languages print bytes.
func appendDecimalBytes(decoded, run []byte) ([]byte, error) {
	for field := range strings.FieldsFuncSeq(string(run), func(character rune) bool { return character < '0' }) {
		value, err := strconv.ParseUint(field, 10, 8)
		if err != nil {
			return decoded, err
		}
		decoded = append(decoded, byte(value))
	}
	return decoded, nil
}

// appendFormValue leaves a run without encoded spaces to unescapeText.
func appendFormValue(decoded, run []byte) ([]byte, error) {
	if !bytes.ContainsRune(run, '+') {
		return decoded, nil
	}
	value, err := url.QueryUnescape(string(run))
	return append(decoded, value...), err
}

// decodeHexDumps reads the output of xxd, hexdump -C and od -tx1: lines of groups of one or two bytes, after an optional address.
func decodeHexDumps(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var decoded []byte
		var dumpOffset, lineEnd int
		for line := range bytes.Lines(text) {
			previousLength, isFirstField := len(decoded), true
			for field := range bytes.FieldsSeq(line) {
				if (len(field) == 2 || len(field) == 4) && hexAlphabet.findEnd(field, 0) == len(field) {
					decoded, _ = hex.AppendDecode(decoded, field)
				} else if !isFirstField {
					break
				}
				isFirstField = false
			}
			if lineEnd += len(line); len(decoded) == previousLength || lineEnd == len(text) {
				if !yield(dumpOffset, decoded) {
					return
				}
				decoded, dumpOffset = nil, lineEnd
			}
		}
	}
}

// decodeQuotedPrintable joins the lines of an email that end in a soft line break.
func decodeQuotedPrintable(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var start, end int
		for line := range bytes.Lines(text) {
			if end += len(line); bytes.HasSuffix(bytes.TrimSpace(line), []byte("=")) {
				continue
			}
			if end-start > len(line) || bytes.Contains(line, []byte("=3D")) {
				if decoded, _ := io.ReadAll(quotedprintable.NewReader(bytes.NewReader(text[start:end]))); !yield(start, decoded) {
					return
				}
			}
			start = end
		}
	}
}

// hasText reports whether content has minTextLength consecutive printable characters. It skips zero bytes, for UTF-16.
func hasText(content []byte) bool {
	length := 0
	for _, character := range content {
		if ' ' <= character && character <= '~' || character == '\n' || character == '\r' || character == '\t' {
			if length++; length == minTextLength {
				return true
			}
		} else if character != 0 {
			length = 0
		}
	}
	return false
}
