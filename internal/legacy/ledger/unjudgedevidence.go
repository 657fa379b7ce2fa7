package ledger

import (
	"bytes"
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// No judge sees a proposal beyond the attempt limit while no authorization has older evidence, but its items may be objections.
// The history records those like objections, under keys of their own. A later authorization on older evidence then passes no gate.
//
// Favorable items must not have that effect, so the escalation awaits an objection check: each validator evaluates the obligations,
// and rejects with the citations of the contrary items, or else abstains. These votes are no draw, and the entry omits them.

func (p *proposal) hasObjectionCheck() bool { return p.isBeyondAttemptLimit && !p.needsVotes() }

// recordsVotes reports whether p.votes and p.voteTimer are in use.
func (p *proposal) recordsVotes() bool { return p.needsVotes() || p.isBeyondAttemptLimit }

// hasCheckableItems reports whether an objection check can exclude an item of summary from the history.
func (p *proposal) hasCheckableItems(summary []byte) bool {
	return !p.configuration.FindClient(p.signed.GetProposal().GetClient()).HasRole(pb.Role_ROLE_CANARY) &&
		slices.ContainsFunc(slices.Collect(listItemSummaries(summary, maxKeyValue)), p.isCheckableItem)
}

func (p *proposal) isCheckableItem(item itemSummary) bool {
	return item.isBound && slices.ContainsFunc(p.domain.Policy.Source.GetObligations(), item.isAttestedFor)
}

// isObjectionCheckComplete reports whether more than f validators have cited each contrary item. All honest ones cite the same.
func (l *Ledger) isObjectionCheckComplete(p *proposal) bool {
	answered := p.votes.getAnswered().Subtract(p.votes.excluded)
	return answered.Count() > 2*l.log.ByzantineCount || answered.Subtract(p.votes.rejectedBy).Count() > l.log.ByzantineCount
}

// isCitedByRejecters reports whether more than f rejections cite the item with itemNumber.
func (l *Ledger) isCitedByRejecters(p *proposal, itemNumber uint32) bool {
	var citers validatorset.Set
	for _, row := range p.votes.listRows() {
		if key := row.getKey(); key.getVerdict() == pb.Verdict_VERDICT_REJECT && key.getItem() == itemNumber {
			var support policy.CitationSupport
			row.decodeSupport(&support)
			citers.AddAll(&support.CitedBy)
		}
	}
	return citers.Count() > l.log.ByzantineCount
}

// mayReachJudges is false only if the evidence misses an obligation, so that validators would have rejected it without their judges.
func (l *Ledger) mayReachJudges(p *proposal, items []itemSummary) bool {
	lacksItem := func(obligation *pb.Obligation) bool {
		return len(obligation.GetAttestors()) > 0 && !slices.ContainsFunc(items, func(item itemSummary) bool { return item.isAttestedFor(obligation) })
	}
	return p.votes.rejectedBy.Count() <= l.log.ByzantineCount && !slices.ContainsFunc(p.domain.Policy.Source.GetObligations(), lacksItem)
}

func getUnjudgedKey(refusalKey conflictKey) conflictKey {
	refusalKey[3] ^= 1
	return refusalKey
}

// trackUnjudgedEvidence follows the entry at entryIndex of p, which escalated for the attempt limit without a judge.
// Every item counts without a complete objection check, and if judges might have read an objection in it.
func (l *Ledger) trackUnjudgedEvidence(p *proposal, entryIndex uint64) {
	items := slices.Collect(listItemSummaries(p.available.Header.GetEvidenceSummary(), maxKeyValue))
	if p.hasObjectionCheck() && l.isObjectionCheckComplete(p) && !l.mayReachJudges(p, items) {
		items = slices.DeleteFunc(items, func(item itemSummary) bool { return p.isCheckableItem(item) && !l.isCitedByRejecters(p, item.number) })
	}
	timesMs := l.listPossibleObjections(p, slices.Values(items))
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
