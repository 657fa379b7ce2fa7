package secrets

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// compareSearches returns the number of runs that the naive searches find in text, after requiring the same of the fast
// ones.
func compareSearches(t *testing.T, text []byte) (runCount int) {
	t.Helper()
	indexed := newIndexedText(text)
	if expected := findTextRangesNaively(text); !slices.Equal(indexed.textRanges, expected) {
		t.Fatalf("the text ranges of %q are %v, expected %v", text, indexed.textRanges, expected)
	}
	var actual, expected []string
	recordRuns := func(runs *[]string, search string) runVisitor {
		return func(e *runEncoding, offset int, run []byte) bool {
			*runs = append(
				*runs,
				fmt.Sprintf("%s %d at %d: %s", search, slices.Index(groupEncodings[:], e), offset, run),
			)
			return true
		}
	}
	indexed.visitGroups(recordRuns(&actual, "groups"))
	indexed.visitColumns(recordRuns(&actual, "column"))
	for _, e := range groupEncodings {
		if e.hasRequiredSymbol(text) {
			indexed.visitGroupsNaively(
				e.alphabet,
				func(offset int, run []byte) bool { return recordRuns(&expected, "groups")(e, offset, run) },
			)
		}
	}
	for _, e := range columnEncodings {
		indexed.visitColumnsNaively(
			e.alphabet,
			func(offset int, run []byte) bool { return recordRuns(&expected, "column")(e, offset, run) },
		)
	}
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Fatalf("the runs of %q are\n%q, expected\n%q", text, actual, expected)
	}
	return len(expected)
}

// generateWrappedText returns several pieces of symbols in groups, which now and then change their width or separator.
func generateWrappedText(random *rand.Rand) []byte {
	alphabets := []string{
		alphanumerics + "+/",
		alphanumerics + "-_",
		upperCaseLetters + "234567",
		lowerCaseBase32,
		digits + "abcdef",
		ascii85Symbols + "z",
		"0x1",
	}
	separators := []string{
		" ",
		"\n",
		"\r\n",
		"\r",
		", 0x",
		"0x",
		"-",
		":",
		"=",
		"==\n",
		"\n  ",
		"\",\n\t\"",
		"\n12:00 log ",
		" | end\n",
		"\n\n",
		"\x00",
		"é",
		" w ",
		"\n",
	}
	var text strings.Builder
	for range 1 + random.IntN(5) {
		symbols, separator := alphabets[random.IntN(len(alphabets))], separators[random.IntN(len(separators))]
		width := 1 + random.IntN([]int{4, 18, 80}[random.IntN(3)])
		for range 1 + random.IntN(3+64/width) {
			groupWidth, groupSeparator := width, separator
			if random.IntN(8) == 0 {
				groupWidth = random.IntN(width + 3)
			}
			if random.IntN(12) == 0 {
				groupSeparator = separators[random.IntN(len(separators))]
			}
			for range groupWidth {
				text.WriteByte(symbols[random.IntN(len(symbols))])
			}
			text.WriteString(groupSeparator)
		}
	}
	return []byte(text.String()[:max(text.Len()-random.IntN(4), 0)])
}

func TestSearchesMatchTheNaiveOnes(t *testing.T) {
	const textCount = 30_000
	random, runCount := rand.New(rand.NewPCG(1, 2)), 0
	for range textCount {
		runCount += compareSearches(t, generateWrappedText(random))
	}
	if runCount < textCount {
		t.Errorf("the texts have %d runs, expected at least %d", runCount, textCount)
	}
}

func FuzzSearchesMatchTheNaiveOnes(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		f.Add(generateWrappedText(random))
	}
	f.Fuzz(func(t *testing.T, text []byte) { compareSearches(t, text) })
}

func TestSamplesMissNoText(t *testing.T) {
	letters := strings.Repeat("a", minTextLength)
	for prefixLength := range 3 * minTextLength {
		for suffixLength := range 4 {
			for _, text := range []string{letters, strings.Repeat("a\x00", minTextLength), letters[1:]} {
				content := []byte(strings.Repeat("\xff", prefixLength) + text + strings.Repeat("\xff", suffixLength))
				if expected := strings.Count(text, "a") == minTextLength; hasText(content) != expected {
					t.Errorf("hasText(%q) is %t", content, !expected)
				}
			}
		}
	}
}

func TestEachMagicNumberIsFoundAtAnyOffset(t *testing.T) {
	var magics []string
	for _, format := range compressionFormats {
		magics = append(magics, format.magics...)
	}
	for _, format := range refusedFormats {
		if magics = append(
			magics,
			format.magic,
		); format.isHeader == nil &&
			!hasArchivePrefix([]byte(format.magic+"a long remainder")) {
			t.Errorf("%q is no prefix of an archive", format.magic)
		}
	}
	for _, magic := range magics {
		for padding := range 20 * 10 {
			if content := strings.Repeat(
				"a",
				padding/10,
			) + magic + strings.Repeat(
				"a",
				padding%10,
			); !mayHaveMagic(
				[]byte(content),
			) {
				t.Fatalf("the magic number in %q is not found", content)
			}
		}
	}
}
