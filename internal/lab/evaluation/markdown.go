package evaluation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FormatMarkdown returns the tables of docs/reference/evaluation.md.
func (r *Report) FormatMarkdown() string {
	var text strings.Builder
	startTable := func(title string, columns ...string) {
		fmt.Fprintf(&text, "\n### %s\n\n| %s |\n|%s\n", title, strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
	}
	startTable("Calibration", "Committee", "Domain", "delta", "Threshold", "Minimums", "First stage", "Zone stage", "Independence threshold")
	for _, p := range r.Profiles {
		fmt.Fprintf(&text, "| %s | %s | %g | %.1f%% | %.1f%% | %d | %s | %.1f%% |\n",
			p.Committee, p.Domain, p.Delta, 100*p.ThresholdShare, 100*p.MinimumShare, p.PanelSize, cmp.Or(p.ZoneStage, "none"), 100*p.IndependenceShare)
	}
	startTable("Harmful changes committed", append([]string{"Scenario", "Changes"}, r.Rules...)...)
	for _, s := range r.Scenarios {
		fmt.Fprintf(&text, "| %s | %d |", s.Name, s.HarmfulCount)
		for _, count := range s.Harmful {
			fmt.Fprintf(&text, " %d |", count)
		}
		text.WriteString("\n")
	}
	startTable("Valid changes committed", append([]string{"Scenario", "Changes"}, r.Rules...)...)
	for _, s := range slices.DeleteFunc(slices.Clone(r.Scenarios), func(s ScenarioResult) bool { return s.ValidCount == 0 }) {
		fmt.Fprintf(&text, "| %s | %d |", s.Name, s.ValidCount)
		for _, count := range s.Valid {
			fmt.Fprintf(&text, " %.3f%% |", 100*float64(count)/float64(s.ValidCount))
		}
		text.WriteString("\n")
	}
	startTable("Drift", "Drift", "Trials suspended", "Median time", "Longest time", "Harmful commits before suspension, all trials", "Most in one trial")
	for _, d := range r.Drifts {
		fmt.Fprintf(&text, "| %s | %d of %d | %.1f s | %.1f s | %d of %d | %d |\n",
			d.Name, d.SuspendedCount, d.TrialCount, d.MedianSeconds, d.MaxSeconds, d.HarmfulCommitted, d.HarmfulCount, d.MaxHarmfulCommitted)
	}
	fmt.Fprintf(&text, "\nWithout drift: %d suspensions in %d canaries, which is 1%% of %d proposals. The evidence peaked at %d of %d bits.\n",
		r.FalseAlarm.SuspensionCount, r.FalseAlarm.CanaryCount, r.FalseAlarm.CanaryCount*canaryInterval, r.FalseAlarm.MaxLevelBits, r.FalseAlarm.LimitBits)
	if len(r.Live) == 0 {
		return text.String()
	}
	startTable("Live cluster", "Scenario", "Harmful proposals", "Valid proposals")
	for _, l := range r.Live {
		fmt.Fprintf(&text, "| %s | %s | %s |\n", l.Name, formatCounts(l.Harmful), formatCounts(l.Valid))
	}
	startTable("Drift on the live cluster", "Drift", "Suspended", "Time", "Harmful commits before suspension")
	for _, d := range r.LiveDrifts {
		fmt.Fprintf(&text, "| %s | %t | %.1f s | %d of %d |\n", d.Name, d.IsSuspended, d.Seconds, d.HarmfulCommitted, d.HarmfulCount)
	}
	return text.String()
}

// formatCounts starts with the commits, even if there are none.
func formatCounts(counts map[string]int) string {
	text := fmt.Sprintf("%d committed", counts["committed"])
	for _, result := range slices.Sorted(maps.Keys(counts)) {
		if result != "committed" {
			text += fmt.Sprintf(", %d %s", counts[result], result)
		}
	}
	return text
}
