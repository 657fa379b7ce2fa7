package ledger

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// This file has the rules for failures of judges before version 4. Only the replay of stored blocks uses them.

// findRepeatingInVersion3 returns the validators that may still have to repeat a call that failed with a retryable error, or during an outage.
func (l *Ledger) findRepeatingInVersion3(p *proposal) validatorset.Set {
	retrying := p.retryNotices
	if l.findWaivedLineage(p.domain) != "" { // Otherwise the first unusable members of a lineage would end the wait before its outage is logged.
		retrying = retrying.Subtract(l.outage.unusable)
	}
	if p.isInGracePeriod() {
		retrying = validatorset.NewRange(len(l.validators))
	}
	return l.outage.findRecoveredSince(p.firstPosition.Height).Union(retrying).Subtract(p.failureNotices)
}

func (o *outageState) recordUnusableHeight(height uint64) {
	if len(o.lastUnusableHeights) != len(o.reports) {
		o.lastUnusableHeights = make([]uint64, len(o.reports))
	}
	for validator := range o.unusable.All() {
		o.lastUnusableHeights[validator] = height
	}
}

// findRecoveredSince returns the usable validators that were unusable during an outage at height or later. Only they repeat their failed calls.
func (o *outageState) findRecoveredSince(height uint64) (recovered validatorset.Set) {
	for validator, lastHeight := range o.lastUnusableHeights {
		// Outages are updated after a block's admissions.
		if lastHeight != 0 && lastHeight+1 >= height && !o.unusable.Contains(validator) {
			recovered.Add(validator)
		}
	}
	return recovered
}

// hasJudgeErrors is hasDissent for judges that fail or time out on the case, which an agent can do instead of rejecting it.
// Timeouts count only beside an honest endorsement: without one, they show slow judges and no disagreement.
func (t *voteTable) hasJudgeErrors() bool {
	dissenters := t.getDissenters()
	for _, row := range t.abstentions {
		if row.isJudgeFailure() && (row.reason != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT || t.endorsedBy.Count() > t.byzantineCount) {
			dissenters = dissenters.Union(row.validators)
		}
	}
	return dissenters.Count() > t.byzantineCount
}
