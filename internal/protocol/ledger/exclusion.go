package ledger

import "github.com/pilgrim-cloud/declog/validatorset"

// findExcluded returns the validators whose votes on the proposal do not count. Those that fail the domain's
// drift.ExclusionTest still judge canaries, so that they can recover, and so that a wider drift suspends the domain.
func (l *Ledger) findExcluded(p *proposal) validatorset.Set {
	if m := l.findMonitor(p.domain.Rule.Digest[:]); m != nil && !p.isCanary {
		return p.configuration.Quarantined.Union(m.excluded)
	}
	return p.configuration.Quarantined
}

// updateExclusions adds a harmful case to the exclusion test. A new exclusion also applies to the undecided proposals.
func (l *Ledger) updateExclusions(m *monitor, endorsers, dissenters validatorset.Set) {
	previous := m.excluded
	if l.hasVersion3Rules() {
		m.exclusion.ObserveCase(endorsers, dissenters)
	} else {
		m.exclusion.ObserveVersion2Case(endorsers, dissenters)
	}
	if m.excluded = m.exclusion.FindExcluded(); m.excluded.Subtract(previous).IsEmpty() {
		return
	}
	for _, p := range l.listProposals() {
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
