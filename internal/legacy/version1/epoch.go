package version1

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// isEpochEnding reports whether a membership change is ordered.
func (l *Ledger) isEpochEnding() bool { return l.drain != nil || l.successor != nil }

// advanceDrain ends the epoch once no pending proposal is worth waiting for. The wait is bounded by the steady clock, because the
// clocks of proposals stop while too few validators respond, and the change may be what replaces those.
func (l *Ledger) advanceDrain() {
	drain := l.drain
	if drain == nil || l.delaysEpochEnd(l.steadyMs-drain.GetOrderedAtSteadyClockMs()) {
		return
	}
	l.closeProposals()
	signed := drain.GetSignedAction()
	next, record, err := l.GetGovernance().Apply(signed, l.frontier.End(), drain.GetOrderedAtLedgerTimeMs())
	if err != nil { // The action applied when it was ordered, and no configuration change was admitted since.
		panic(fmt.Sprintf("apply the membership change at height %d: %v", l.header.GetHeight(), err))
	}
	l.appendEntry(&pb.Entry{Governance: record}, signing.HashAction(signed.GetAction()), signing.HashActionKey(signed.GetAction()))
	l.drain, l.successor, l.suspensions = nil, next.Log.Version, next.Suspensions
}

// delaysEpochEnd reports whether a pending proposal may still be decided by its votes. Admission is closed meanwhile.
// At peak load some proposal is always waiting for its deadline with all votes in, and would close it for that long.
func (l *Ledger) delaysEpochEnd(drainMs int64) bool {
	if drainMs >= l.log.Parameters.GetDecisionDeadlineMs() {
		return false
	}
	for _, p := range l.pending {
		switch {
		case p.isCanary:
			// A canary authorizes nothing, and would wait half the judge timeout for the last f votes.
		case p.available == nil:
			// Dropping the attempt leaves no entry, so its client can retry with the next committee.
			if drainMs < l.log.Parameters.GetLeaderTimeoutMs() {
				return true
			}
		case !l.isVoteClockRunning(p.domain):
			return true
		case !l.isPastJudgeTimeout(p) && (p.confirmAtMs != 0 || !l.awaited.Subtract(p.votes.getAnswered()).IsEmpty()):
			return true
		}
	}
	return false
}

// closeProposals escalates the available proposals and forgets the others, so that no vote outlives its committee.
func (l *Ledger) closeProposals() {
	l.authenticateOlderThan(0)
	for _, p := range l.listProposals() {
		if p.available == nil {
			l.removeProposal(p, p.votes.hasDissent())
			continue
		}
		p.abortReason = pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED
		l.evaluateProposal(p)
	}
}
