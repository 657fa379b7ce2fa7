package secrets

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"io"
	"mime/quotedprintable"
	"net/url"
	"strconv"
	"strings"
)

const (
	// minRunLength encodes 24 bytes in base64, about the length of the shortest credentials.
	minRunLength = 32
	// minTextLength is the number of consecutive printable bytes that random data seldom has.
	minTextLength      = 20
	maxLinePrefixBytes = 256

	digits           = "0123456789"
	upperCaseLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	alphanumerics    = upperCaseLetters + "abcdefghijklmnopqrstuvwxyz" + digits
	lowerCaseBase32  = "abcdefghijklmnopqrstuvwxyz234567"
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
	base64Alphabet, base64URLAlphabet  = newAlphabet(alphanumerics + "+/"), newAlphabet(alphanumerics + "-_")
	hexAlphabet, paddingAlphabet       = newAlphabet(digits + "abcdefABCDEF"), newAlphabet("=")
	closingAlphabet, lineBreakAlphabet = newAlphabet(" \t\"'\\,;)]}"), newAlphabet("\r\n")
	base32Alphabet                     = newAlphabet(upperCaseLetters + "234567")
	lowerCaseBase32Alphabet            = newAlphabet(lowerCaseBase32)
	decimalListAlphabet                = newAlphabet(digits + ", \r\n")
	octalAlphabet                      = newAlphabet("01234567")
	printableAlphabet                  = newAlphabet(alphanumerics + " !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~\t\r\n")
	formValueAlphabet                  = newAlphabet(alphanumerics + "%+*-._~:=&@$")
)

// decoder yields the offset and the content of each encoded part of text. It may also yield parts that only look encoded.
// The next part may overwrite the content.
type decoder func(text *indexedText, yield func(offset int, decoded []byte) bool)

var (
	base64Encoding          = runEncoding{base64Alphabet, "", 4, base64.RawStdEncoding.AppendDecode}
	base64URLEncoding       = runEncoding{base64URLAlphabet, "-_", 4, base64.RawURLEncoding.AppendDecode}
	base32Encoding          = runEncoding{base32Alphabet, upperCaseLetters, 8, base32.StdEncoding.WithPadding(base32.NoPadding).AppendDecode}
	lowerCaseBase32Encoding = runEncoding{lowerCaseBase32Alphabet, lowerCaseBase32[:len(upperCaseLetters)], 8, base32.NewEncoding(lowerCaseBase32).WithPadding(base32.NoPadding).AppendDecode}
	hexEncoding             = runEncoding{hexAlphabet, "", 2, hex.AppendDecode}
	ascii85Encoding         = runEncoding{ascii85GroupAlphabet, rareAscii85Symbols, ascii85GroupLength, appendAscii85}
)

var decoders = []decoder{
	base64Encoding.decodeRuns, base64URLEncoding.decodeRuns, base32Encoding.decodeRuns, lowerCaseBase32Encoding.decodeRuns, hexEncoding.decodeRuns,
	runEncoding{decimalListAlphabet, digits, 1, appendDecimalBytes}.decodeRuns,
	runEncoding{formValueAlphabet, "%", 1, appendFormValue}.decodeRuns,
	decodeAscii85,
	decodeHexDumps,
	decodeCharacterDumps,
	decodeOctalDumps,
	decodeQuotedPrintable,
	decodeBinaryEscapes,
	decodeGroups,
	decodeColumns,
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

func (e runEncoding) decodeRuns(text *indexedText, yield func(int, []byte) bool) {
	if e.alphabet == formValueAlphabet && text.hasProperties(lacksPercentSign) {
		return
	}
	text.visitRuns(e.alphabet, func(offset int, run []byte) bool { return e.decodeRun(text, offset, run, yield) })
}

// runVisitor receives symbols of e, and the offset of the first. It returns false to end the search.
type runVisitor func(e *runEncoding, offset int, run []byte) bool

func decodeGroups(text *indexedText, yield func(int, []byte) bool) {
	text.visitGroups(func(e *runEncoding, offset int, run []byte) bool { return e.decodeRun(text, offset, run, yield) })
}

func decodeColumns(text *indexedText, yield func(int, []byte) bool) {
	text.visitColumns(func(e *runEncoding, offset int, run []byte) bool { return e.decodeRun(text, offset, run, yield) })
}

func (e runEncoding) hasRequiredSymbol(text []byte) bool {
	return e.requiredSymbols == "" || containsAnyByte(text, e.requiredSymbols)
}

func (e runEncoding) decodeRun(text *indexedText, offset int, run []byte, yield func(int, []byte) bool) bool {
	// Digests are frequent, and 32 symbols of base64 are all hexadecimal with a probability below 2^-49.
	if !e.hasRequiredSymbol(run) || e.alphabet == base64Alphabet && isHexadecimal(run) {
		return true
	}
	for alignment := range e.alignmentCount {
		if text.decoded, _ = e.appendDecoded(text.decoded[:0], run[alignment:]); !yield(offset, text.decoded) { // A truncated run gives its prefix.
			return false
		}
	}
	return true
}

// containsAnyByte is bytes.ContainsAny with vector instructions.
func containsAnyByte(text []byte, symbols string) bool {
	for index := range len(symbols) {
		if bytes.IndexByte(text, symbols[index]) >= 0 {
			return true
		}
	}
	return false
}

// findContinuation returns the range of at most width symbols that continues the run before runEnd, or an empty range at runEnd.
func (a *alphabet) findContinuation(text []byte, runEnd, width int) (start, end int) {
	lineEnd := closingAlphabet.findEnd(text, runEnd)
	lineStart := lineBreakAlphabet.findEnd(text, lineEnd)
	if lineStart == lineEnd {
		return runEnd, runEnd
	}
	for start = lineStart; start < min(lineStart+maxLinePrefixBytes, len(text)) && !lineBreakAlphabet[text[start]]; start = max(end, start+1) {
		end = a.findEnd(text, start)
		if end > start && end-start <= width && isEndOfData(text[end:], start == lineStart) {
			return start, end
		}
		if end-start >= minRunLength {
			break
		}
	}
	return runEnd, runEnd
}

// isEndOfData reports whether rest, after any padding, ends a line, an XML element or a string of several lines.
func isEndOfData(rest []byte, isFirstInLine bool) bool {
	rest = rest[paddingAlphabet.findEnd(rest, 0):]
	lineEnd := closingAlphabet.findEnd(rest, 0)
	return lineEnd == len(rest) || lineBreakAlphabet[rest[lineEnd]] || bytes.HasPrefix(rest, []byte("</")) || isFirstInLine && rest[0] == '"'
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

// appendFormValue leaves a run without encoded spaces to unescapeInPlace.
func appendFormValue(decoded, run []byte) ([]byte, error) {
	if !bytes.ContainsRune(run, '+') {
		return decoded, nil
	}
	value, err := url.QueryUnescape(string(run))
	return append(decoded, value...), err
}

// decodeQuotedPrintable joins the lines of an email that end in a soft line break.
func decodeQuotedPrintable(text *indexedText, yield func(int, []byte) bool) {
	if text.hasProperties(lacksEqualsSign) {
		return
	}
	var start, end int
	hasEscapedSign := bytes.Contains(text.bytes, []byte("=3D"))
	for line := range bytes.Lines(text.bytes) {
		if end += len(line); bytes.HasSuffix(bytes.TrimSpace(line), []byte("=")) {
			continue
		}
		if end-start > len(line) || hasEscapedSign && bytes.Contains(line, []byte("=3D")) {
			if decoded, _ := io.ReadAll(quotedprintable.NewReader(bytes.NewReader(text.bytes[start:end]))); !yield(start, decoded) {
				return
			}
		}
		start = end
	}
}

// textSteps holds for each byte a mask and an increment of the length of a text. Branches on random data are mispredicted.
var textSteps = func() (steps [256]struct{ mask, increment uint8 }) {
	for character := range steps {
		if printableAlphabet[character] {
			steps[character].mask, steps[character].increment = 0xff, 1
		}
	}
	steps[0].mask = 0xff
	return steps
}()

// hasText reports whether content has minTextLength consecutive printable characters. It skips zero bytes, for UTF-16.
func hasText(content []byte) bool {
	// Each text covers the bytes of a sample. Random data passes one sample in 50.
	const sampleBytes, sampleInterval = 4, minTextLength - 4 + 1
	for offset := sampleInterval - 1; offset+sampleBytes <= len(content); offset += sampleInterval {
		b := (*[sampleBytes]byte)(content[offset:])
		if textSteps[b[0]].mask&textSteps[b[1]].mask&textSteps[b[2]].mask&textSteps[b[3]].mask != 0 {
			return searchText(content[offset-(sampleInterval-1):])
		}
	}
	return false
}

// searchText is hasText without samples.
func searchText(content []byte) bool {
	var length uint8
	for _, character := range content {
		if length = length&textSteps[character].mask + textSteps[character].increment; length == minTextLength {
			return true
		}
	}
	return false
}
