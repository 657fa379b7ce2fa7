package calibration

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/agext/levenshtein"
	"golang.org/x/text/unicode/norm"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// Columns of a votes file. Those from columnWeight are optional, and those from columnMeetsObligations may have empty cells.
const (
	columnItem = iota
	columnDomain
	columnTruth
	columnValidator
	columnLineage
	columnVerdict
	columnWeight
	columnSource
	columnJudgeVersion
	columnPolicyDigest
	columnJudgedAt
	columnMeetsObligations
	columnAbstentionReason
	columnMinDistance
	columnDrawCount
	columnDistinct
	columnCount

	requiredColumnCount = columnWeight
)

var columnNames = [columnCount]string{
	"item_id", "domain", "truth", "validator", "lineage", "verdict", "weight", "source", "judge_version", "policy_digest",
	"judged_at", "meets_obligations", "abstention_reason", "min_distance", "draw_count", "distinct",
}

// maxTypoDistance is the edit distance up to which an unknown column is taken for a misspelled optional one.
const maxTypoDistance = 2

// row holds the trimmed cells of one line by column. An absent optional column is empty.
type row struct {
	line  int
	cells [columnCount]string
	// isUnchecked is set in a file that 'declog judge collect' of format version 1 wrote, without checking its cases.
	isUnchecked bool
}

// header describes the layout of a votes file.
type header struct {
	// fieldIndexes maps each column to its index in a record, or to -1.
	fieldIndexes [columnCount]int
	fieldCount   int
	isUnchecked  bool
}

// readRows calls handleRow for each non-blank line below the header, and adds the line number to its error.
func readRows(source io.Reader, handleRow func(row) error) error {
	content, err := io.ReadAll(textfile.NewReader(source))
	if err != nil {
		return err
	}
	table, err := textfile.OpenTable(content, strings.Join(columnNames[:requiredColumnCount], ","), isHeader)
	if err != nil {
		return err
	}
	for index, name := range table.Header {
		table.Header[index] = normalizeColumnName(name)
	}
	layout, err := parseHeader(table.HeaderLine, table.Header)
	if err != nil {
		return err
	}
	return table.ReadRecords(func(line int, record []string) error {
		parsed, err := layout.parseRow(line, record)
		if err != nil {
			return err
		}
		return handleRow(parsed)
	})
}

// isHeader requires the names of two or more columns.
func isHeader(cells []string) bool {
	knownCount := 0
	for _, name := range cells {
		if slices.Contains(columnNames[:], normalizeColumnName(name)) {
			knownCount++
		}
	}
	return knownCount >= 2
}

// normalizeColumnName returns the element of columnNames that name spells, also in the plural, or else name in lower case.
func normalizeColumnName(name string) string {
	for _, known := range columnNames {
		if strings.TrimSuffix(removeSeparators(name), "s") == strings.TrimSuffix(removeSeparators(known), "s") {
			return known
		}
	}
	return strings.ToLower(strings.TrimSpace(name))
}

func parseHeader(line int, names []string) (header, error) {
	layout := header{fieldCount: len(names), isUnchecked: strings.Join(names, ",") == UncheckedHeader}
	// Other columns are ignored, so a misspelled optional one would silently disable its check.
	for _, name := range names {
		for _, optional := range columnNames[requiredColumnCount:] {
			if !slices.Contains(names, optional) && !slices.Contains(columnNames[:], name) && levenshtein.Distance(removeSeparators(name), removeSeparators(optional), nil) <= maxTypoDistance {
				return header{}, fmt.Errorf("line %d: header has column %q, which resembles %q; give it that name, or one that differs more", line, name, optional)
			}
		}
	}
	for column, name := range columnNames {
		index := slices.Index(names, name)
		if index < 0 && column < requiredColumnCount {
			return header{}, fmt.Errorf("line %d: header has no column %q", line, name)
		}
		if index >= 0 && slices.Contains(names[index+1:], name) {
			return header{}, fmt.Errorf("line %d: header has column %q twice", line, name)
		}
		layout.fieldIndexes[column] = index
	}
	return layout, nil
}

func (h header) parseRow(line int, record []string) (row, error) {
	if len(record) > h.fieldCount && strings.TrimSpace(strings.Join(record[h.fieldCount:], "")) != "" {
		return row{}, fmt.Errorf("row has %d fields, but the header has %d", len(record), h.fieldCount)
	}
	parsed := row{line: line, isUnchecked: h.isUnchecked}
	for column, index := range h.fieldIndexes {
		var cell string
		if index >= 0 && index < len(record) {
			cell = strings.TrimSpace(record[index])
		}
		if !utf8.ValidString(cell) {
			return row{}, fmt.Errorf("%s %q is not UTF-8; save the file as UTF-8", columnNames[column], cell)
		}
		if cell == "" && index >= 0 && column != columnSource && column < columnMeetsObligations {
			return row{}, fmt.Errorf("%s is empty", columnNames[column])
		}
		parsed.cells[column] = norm.NFC.String(cell)
	}
	return parsed, nil
}

// removeSeparators returns the letters and digits of a name in lower case, so that judged_at, judgedAt and "Judged at" are equal.
func removeSeparators(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}
