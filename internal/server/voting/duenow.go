package voting

import "slices"

// HasVerdictsDue reports whether a ballot that left now would carry a verdict.
func (v *Voter) HasVerdictsDue() bool {
	hasNewVerdict := func(t *task) bool { return t.vote != t.sent.Vote }
	if len(v.uncut) == 0 && !slices.ContainsFunc(v.unsent, hasNewVerdict) {
		return false
	}
	selection := v.config.Author.StartSelection(v.hasUrgentText)
	return selection.TakesTexts()
}
