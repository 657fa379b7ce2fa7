package audit

import (
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// WriteCSVHeader writes the names of the columns of WriteCSVRow.
func WriteCSVHeader(output io.Writer) error {
	return csv.NewWriter(output).WriteAll([][]string{{
		"index", "time", "outcome", "escalation_reason", "domain", "action", "resource", "client", "proposal_id",
		"endorsing_weight", "threshold", "endorsers", "rejecters", "waived_lineage", "operators", "reason", "content",
	}})
}

// WriteCSVRow writes one entry of any kind. Semicolons separate the names in a cell.
func WriteCSVRow(output io.Writer, decision *verify.Decision) error {
	joinNames := func(names []string) string { return escapeCell(strings.Join(names, ";")) }
	joinValidators := func(set validatorset.Set) string {
		var names []string
		for index := range set.All() {
			names = append(names, decision.Configuration.Validators[index].GetName())
		}
		return joinNames(names)
	}
	s := SummarizeDecision(decision)
	return csv.NewWriter(output).WriteAll([][]string{{
		strconv.FormatUint(s.Index, 10), s.Time, s.Outcome, s.EscalationReason, escapeCell(s.Domain), escapeCell(s.Change.Action),
		escapeCell(s.Change.Resource), escapeCell(s.Client), s.ProposalID, strconv.FormatUint(s.EndorsingWeight, 10), strconv.FormatUint(s.Threshold, 10),
		joinValidators(decision.Endorsers), joinValidators(decision.Rejecters), escapeCell(s.WaivedLineage), joinNames(decision.ListOperators()),
		escapeCell(s.Reason), escapeCell(string(s.Change.Content)),
	}})
}

// embeddedFormula matches the start of a formula for a spreadsheet whose locale splits cells at semicolons.
var embeddedFormula = regexp.MustCompile(`;([ "]*[=+\-@])`)

// escapeCell escapes control characters, and puts an apostrophe before text that a spreadsheet could read as a formula or a number.
func escapeCell(text string) string {
	if first, _ := utf8.DecodeRuneInString(text); text != "" && !unicode.IsLetter(first) && first != '{' && first != '/' {
		text = "'" + text
	}
	return embeddedFormula.ReplaceAllString(EscapeText(text), ";'$1")
}

// EscapeText makes untrusted text safe for a terminal: control and formatting characters become escape sequences.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
