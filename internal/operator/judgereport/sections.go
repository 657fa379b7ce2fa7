package judgereport

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Section is one table of the report, formatted for the terminal and the page. Its text is not escaped.
type Section struct {
	Title string `json:"title"`
	// IsVerified is false if the figures rest on the validators' statements.
	IsVerified bool     `json:"verified"`
	Headings   []string `json:"headings"`
	Rows       [][]Cell `json:"rows"`
	Notes      []string `json:"notes"`
	// State and Summary are set for a candidate.
	State   State  `json:"state,omitempty"`
	Summary string `json:"summary,omitempty"`
}

// Cell is a text, followed by the indexes of example entries.
type Cell struct {
	Text    string   `json:"text"`
	Indexes []uint64 `json:"indexes,omitempty"`
}

func (s *Section) addRow(values ...any) {
	row := make([]Cell, len(values))
	for column, value := range values {
		switch value := value.(type) {
		case Rate:
			row[column] = Cell{Text: fmt.Sprintf("%s (%d of %d)", formatPercent(value.Value), value.Count, value.TotalCount), Indexes: value.ExampleIndexes}
			if value.TotalCount == 0 {
				row[column].Text = unknownText
			}
		case *float64:
			row[column].Text = formatNumber(value)
		default:
			row[column].Text = fmt.Sprint(value)
		}
	}
	s.Rows = append(s.Rows, row)
}

func (s *Section) addNote(format string, arguments ...any) {
	s.Notes = append(s.Notes, fmt.Sprintf(format, arguments...))
}

const unknownText = "-"

// formatNumber keeps three significant digits of a number below 100.
func formatNumber(value *float64) string {
	switch {
	case value == nil:
		return unknownText
	case *value >= 100:
		return strconv.FormatFloat(*value, 'f', 0, 64)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(*value, 'g', 3, 64), 64) // It parses its own output.
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

func formatPercent(share *float64) string {
	if share == nil {
		return unknownText
	}
	return formatNumber(new(100**share)) + "%"
}

func appendValidator(figure, validator string) string {
	if validator == "" {
		return figure
	}
	return fmt.Sprintf("%s (%s)", figure, validator)
}

// DescribeRange returns the period as a phrase.
func (p Period) DescribeRange() string {
	if p.EntryCount == 0 {
		return "no entries"
	}
	return fmt.Sprintf("%d entries from #%d (%s UTC) to #%d (%s UTC)", p.EntryCount, p.FirstIndex, p.FirstTime.Format(time.DateTime), p.LastIndex, p.LastTime.Format(time.DateTime))
}

// ListSections returns the report's tables, with the candidates first.
func (r *Report) ListSections() (sections []*Section) {
	for _, candidate := range r.Unverified.Candidates {
		sections = append(sections, formatCandidate(candidate))
	}
	outcomes := &Section{Title: "Outcomes", IsVerified: true, Headings: []string{"Domain", "Committed", "Refused", "Observed", "Escalated"}}
	for _, domain := range r.Verified.Domains {
		outcomes.addRow(cmp.Or(domain.Name, "(no domain)"), domain.CommittedCount, domain.RefusedCount, domain.ObservedCount, domain.Escalations)
	}
	disagreement := &Section{
		Title: "Disagreement", IsVerified: true,
		Headings: []string{"Lineage", "Endorsed", "Rejected", "Abstained", "Rejects while others endorse", "Endorses while others reject"},
	}
	for _, lineage := range r.Verified.Lineages {
		disagreement.addRow(lineage.Lineage, lineage.EndorsementCount, lineage.RejectionCount, lineage.AbstentionCount, lineage.RejectsAlone, lineage.EndorsesAlone)
	}
	for _, section := range []*Section{outcomes, r.formatPredictions(), r.formatLabels(), disagreement, r.formatUsage()} {
		if len(section.Rows) > 0 {
			sections = append(sections, section)
		}
	}
	return sections
}

func formatCandidate(c *Candidate) *Section {
	section := &Section{Title: fmt.Sprintf("Candidate %s in %s", c.JudgeVersion, c.Lineage), State: c.State, Summary: c.Reason + ".", Headings: []string{"Sampled entries that", "Share"}}
	section.addRow("escalate with the judge in force", c.CurrentEscalations)
	section.addRow("would escalate with the candidate", c.PredictedEscalations)
	section.addRow("would lose their commit or refusal", c.Regressions)
	section.addRow("would commit only with the candidate", c.NewCommits)
	section.addRow("are refused, but endorsed by the candidate", c.EndorsedRefusals)
	if section.addNote("The sample has %s.", c.Sample.DescribeRange()); c.SkippedCount > 0 {
		section.addNote("%d more got no verdict. The latest cause: %s", c.SkippedCount, c.LastSkipCause)
	}
	return section
}

func (r *Report) formatPredictions() *Section {
	section := &Section{Title: "Predicted escalations of observed domains", IsVerified: true, Headings: []string{"Domain", "Threshold", "Would escalate", "Would be refused"}}
	for _, domain := range r.Verified.Domains {
		switch lowest, highest := domain.AtLowestThreshold, domain.AtHighestThreshold; {
		case domain.ObservedCount == 0:
		case lowest.Threshold == 0:
			section.addRow(domain.Name, "none is admissible", lowest.Escalations, lowest.Refusals)
		default:
			section.addRow(domain.Name, fmt.Sprint(lowest.Threshold, " (lowest)"), lowest.Escalations, lowest.Refusals)
			section.addRow(domain.Name, fmt.Sprint(highest.Threshold, " (highest)"), highest.Escalations, highest.Refusals)
		}
	}
	section.addNote("A calibration chooses a threshold in this range. It can also allow a lineage more rejections than this prediction does.")
	return section
}

func (r *Report) formatLabels() *Section {
	section := &Section{Title: "Labels for a first calibration", IsVerified: true, Headings: []string{"Domain", "Label", "Risk", "Labelled", "Still needed"}}
	section.addNote("The need is that of judges that make no error on the sample.")
	for _, domain := range r.Verified.Domains {
		if labels := domain.Labels; labels != nil {
			if labels.Gap != "" {
				section.addRow(domain.Name, "", "", unknownText, unknownText)
				section.addNote("The labels of %s are not counted: %s", domain.Name, labels.Gap)
				continue
			}
			section.addRow(domain.Name, "harmful", fmt.Sprint("delta ", labels.Delta), labels.HarmfulCount, labels.MissingHarmfulCount)
			section.addRow(domain.Name, "valid", fmt.Sprint("epsilon ", labels.Epsilon), labels.ValidCount, labels.MissingValidCount)
		}
	}
	return section
}

func (r *Report) formatUsage() *Section {
	section := &Section{
		Title:    "Latency, and tokens and cost per decision",
		Headings: []string{"Lineage", "Judge version", "Reports", "Decisions", "p50 ms", "p99 ms", "Unanswered", "Calls", "Input", "Output", "Cost"},
	}
	stated, hasWeakRow := &r.Unverified, false
	var unpriced []string
	addUsage := func(name string, u *LineageUsage) {
		reports := fmt.Sprintf("%d of %d", u.ReporterCount, u.MemberCount)
		if !u.ToleratesLiars && u.ReporterCount > 0 {
			reports, hasWeakRow = reports+"*", true
		}
		if u.InputTokens != nil && u.Cost == nil {
			unpriced = append(unpriced, name)
		}
		p99 := appendValidator(formatNumber(u.P99LatencyMs), u.P99Validator)
		unanswered := appendValidator(formatPercent(u.UnansweredShare), u.UnansweredValidator)
		section.addRow(name, u.JudgeVersion, reports, u.DecisionCount, u.MedianLatencyMs, p99, unanswered,
			u.Calls, u.InputTokens, u.OutputTokens, u.Cost)
	}
	for _, usage := range stated.Judges {
		addUsage(usage.Lineage, usage)
	}
	section.addRow("total", "", "", "", "", "", "", stated.Total.Calls, stated.Total.InputTokens, stated.Total.OutputTokens, stated.Total.Cost)
	for _, candidate := range stated.Candidates {
		addUsage(candidate.Lineage+" (candidate)", &candidate.LineageUsage)
	}
	section.addNote("The p99 and the unanswered share are the highest of a lineage's reports, " +
		"and the other figures rest on their medians.")
	section.addNote("A report covers the decisions since its validator's start, " +
		"and only agents' calls on proposals, without probes or calibration cases.")
	if hasWeakRow {
		section.addNote("* Too few validators report to outvote those that may lie.")
	}
	if len(unpriced) > 0 {
		section.addNote("No --price is set for the judge of %s.", strings.Join(unpriced, ", "))
	}
	if len(stated.SilentValidators) > 0 {
		section.addNote("No answer from %s.", strings.Join(stated.SilentValidators, ", "))
	}
	if stated.AreCandidatesWithheld {
		section.addNote("Candidates are shown only to a client with the operator role.")
	}
	return section
}
