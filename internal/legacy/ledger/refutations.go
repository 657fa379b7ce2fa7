package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// refutation holds the validators that state that the citation of one validator's rejection fails the check.
// More than f of them prove that the rejecter is faulty, because an honest validator checks its own citation.
type refutation struct {
	rejecter  int
	refutedBy validatorset.Set
}

func findRefutation(refutations []refutation, rejecter int) int {
	return slices.IndexFunc(refutations, func(r refutation) bool { return r.rejecter == rejecter })
}

// mergeRefutation keeps one element per rejecter.
func mergeRefutation(refutations []refutation, added refutation) []refutation {
	index := findRefutation(refutations, added.rejecter)
	if index < 0 {
		return append(refutations, added)
	}
	refutations[index].refutedBy.AddAll(&added.refutedBy)
	return refutations
}

// applyRefutations ignores those that name a validator without an ordered rejection.
func (l *Ledger) applyRefutations(p *proposal, refutations []refutation) {
	for _, added := range refutations {
		if l.getRules().AwaitsConfirmations && p.votes.rejectedBy.Contains(added.rejecter) {
			p.refutations = mergeRefutation(p.refutations, added)
			l.markChanged(p)
		}
	}
}

// findRefuted returns the rejecters that more than f validators have refuted. As with confirmations, excluded validators do not count.
func (p *proposal) findRefuted() (refuted validatorset.Set) {
	for _, r := range p.refutations {
		if r.refutedBy.Subtract(p.votes.excluded).Count() > p.votes.byzantineCount {
			refuted.Add(r.rejecter)
		}
	}
	return refuted
}
