package ledger

import "github.com/pilgrim-cloud/declog/validatorset"

// findExcluded returns the validators whose votes on the proposal do not count. Those that fail the domain's
// drift.ExclusionTest still judge canaries, so that they can recover, and so that a wider drift suspends the domain.
func (l *Ledger) findExcluded(p *proposal) validatorset.Set {
	if p.isObservation() {
		return p.configuration.Quarantined
	}
	if m := l.findMonitor(p.domain.Rule.Digest[:]); m != nil && !p.isCanary {
		return p.configuration.Quarantined.Union(m.excluded)
	}
	return p.configuration.Quarantined
}

// updateExclusions adds a harmful case to the exclusion test.
func (l *Ledger) updateExclusions(m *monitor, endorsers, dissenters validatorset.Set) {
	m.exclusion.ObserveCase(endorsers, dissenters)
	l.applyExclusions(m)
}

// anticipateExclusions lets no validator delay another's exclusion by withholding its votes on canaries.
// It changes vote tables without an entry, so it must follow applyStatements.
func (l *Ledger) anticipateExclusions(stepMs int64) {
	if !l.isLookaheadDue(stepMs) {
		return
	}
	for _, m := range l.monitors {
		m.excludedByPending = l.findExcludedByPending(m)
		l.applyExclusions(m)
	}
}

// findExcludedByPending continues each validator's score over the undecided canaries, in order of admission. It stops at the
// first that the validator has not answered, because a judge may endorse faster than it rejects.
func (l *Ledger) findExcludedByPending(m *monitor) validatorset.Set {
	trial, answered := m.exclusion.CloneScores(), validatorset.NewRange(len(l.validators))
	for _, d := range l.domains {
		if d.Rule == nil || d.Rule.Digest != m.domain.Rule.Digest {
			continue
		}
		for p, isIndependent := range l.listAvailableCanaries(d) {
			if isIndependent {
				answered = answered.Intersect(p.votes.getAnswered())
				trial.ObserveCase(p.votes.endorsedBy.Intersect(answered), p.votes.getDissenters().Intersect(answered))
			}
		}
	}
	return trial.FindExcluded().Subtract(m.exclusion.FindExcluded())
}

// applyExclusions updates m.excluded. A new exclusion also applies to the undecided proposals.
func (l *Ledger) applyExclusions(m *monitor) {
	previous := m.excluded
	if m.excluded = m.exclusion.FindExcluded().Union(m.excludedByPending); m.excluded.Subtract(previous).IsEmpty() {
		return
	}
	for _, p := range l.listProposalsToChange() {
		if p.needsVotes() {
			p.votes.excludeValidators(l.findExcluded(p))
			l.markChanged(p)
		}
	}
}

func (l *Ledger) listExcludedNames(m *monitor) (names []string) {
	for validator := range m.excluded.All() {
		names = append(names, l.log.Validators[validator].GetName())
	}
	return names
}
