package ledger

import (
	"bytes"
	"maps"
	"slices"
)

// A proposal beyond the attempt limit takes no votes while no authorization has older evidence, so any of its items may be an objection.
// The history records them like objections, under keys of their own. A later authorization on older evidence then passes no gate.

func getUnjudgedKey(refusalKey conflictKey) conflictKey {
	refusalKey[3] ^= 1
	return refusalKey
}

// trackUnjudgedEvidence follows the entry at entryIndex of p, which escalated for the attempt limit without votes.
func (l *Ledger) trackUnjudgedEvidence(p *proposal, entryIndex uint64) {
	timesMs := l.listPossibleObjections(p, p.available.Header.GetEvidenceSummary())
	for _, key := range slices.SortedFunc(maps.Keys(timesMs), func(a, b conflictKey) int { return bytes.Compare(a[:], b[:]) }) {
		if timesMs[key] > 0 {
			l.addObjection(objection{key: getUnjudgedKey(key), timeMs: timesMs[key], entryIndex: entryIndex})
		}
	}
}

// precedesUnjudgedEvidence reports whether an objection to such an item would withdraw f.
func (l *Ledger) precedesUnjudgedEvidence(f *footprint) bool {
	_, isWithdrawn := f.findWithdrawal(func(key conflictKey, firstIndex uint64) objection {
		found := l.findObjection(getUnjudgedKey(key), firstIndex)
		found.key = key
		return found
	}, l.getRules())
	return isWithdrawn
}
