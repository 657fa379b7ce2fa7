package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ErrEpochEnding is retryable: the next committee admits proposals and configuration changes again.
var ErrEpochEnding = errors.New("a change of the membership, the parameters or the protocol version is in progress")

// EpochError means that a snapshot is not a state of the epoch for which it was restored.
type EpochError struct {
	// The fields are those of the snapshot.
	Epoch, LogSize uint64
}

func (e *EpochError) Error() string { return fmt.Sprintf("snapshot belongs to epoch %d", e.Epoch) }

// IsEpochEnding reports whether a membership change is ordered.
func (l *Ledger) IsEpochEnding() bool { return l.drain != nil || l.successor != nil }

// IsDraining reports whether a membership change has closed admission for all proposals.
func (l *Ledger) IsDraining() bool {
	return l.successor != nil || l.drain != nil && !l.allowsResubmission(0, 1) && !l.isDrainPostponed()
}

// allowsResubmission reports whether a change with these counts would take votes again on all its undecided proposals, while each holds an interrupted draw.
func (l *Ledger) allowsResubmission(cooldownCount, undecidedCount uint32) bool {
	return cooldownCount+2*undecidedCount <= l.getResubmissionLimit()
}

// getResubmissionLimit returns the lowest max_attempts_per_change of this epoch and of the ordered change.
func (l *Ledger) getResubmissionLimit() uint32 {
	limit := l.log.Parameters.GetMaxAttemptsPerChange()
	for _, operation := range l.drain.GetSignedAction().GetAction().GetChange().GetOperations() {
		if nextLimit := operation.GetSetParameters().GetMaxAttemptsPerChange(); nextLimit != 0 {
			limit = min(limit, nextLimit)
		}
	}
	return limit
}

// isLeftToNextEpoch reports whether the end of the epoch drops the proposal instead of waiting for it. Its ingress then submits it
// again, and the continuing validators resume their judge calls. See journal/decisions/epoch-changes.md.
func (l *Ledger) isLeftToNextEpoch(p *proposal) bool {
	return !p.isCanary && !p.isObservation() && l.isProvisional(p) && l.allowsResubmission(l.cooldown.getCount(p.changeID), l.drawsByChange[p.changeID])
}

// isProvisional reports whether the proposal was admitted after the change that ends the epoch. All earlier ones get a decision once they are available.
func (l *Ledger) isProvisional(p *proposal) bool {
	height := l.drain.GetOrderedAtHeight()
	return height != 0 && p.firstPosition.Height >= height
}

// MayDropProposal reports whether the end of the epoch can drop, or may have dropped, a proposal that was available.
// During a change that includes one that is no longer pending, because the block with its decision may not be finalized.
func (l *Ledger) MayDropProposal(proposalID signing.Digest) bool {
	p := l.pending[proposalID]
	return l.successor != nil || l.drain != nil && (p == nil || l.isProvisional(p))
}

// startDrain takes the change that ends the epoch.
func (l *Ledger) startDrain(signed *pb.SignedAction) {
	l.drain = &pb.SnapshotDrain{SignedAction: signed, OrderedAtLedgerTimeMs: l.timeMs, OrderedAtSteadyClockMs: l.steadyMs}
	l.drain.OrderedAtHeight = l.header.GetHeight()
}

// checkResubmittable refuses a new proposal of the change if the end of the epoch would have to wait for it.
func (l *Ledger) checkResubmittable(change *pb.Change) error {
	if l.drain == nil || !l.allowsResubmission(0, 1) { // Otherwise IsDraining applies.
		return nil
	}
	if changeID := signing.HashEncodedChange(signing.Marshal(change)); !l.allowsResubmission(l.cooldown.getCount(changeID), l.drawsByChange[changeID]+1) {
		return ErrEpochEnding
	}
	return nil
}

// isDrainPostponed keeps admission open, for at most the decision deadline, while a pending proposal waits for the end of a lineage outage.
func (l *Ledger) isDrainPostponed() bool {
	if l.drain == nil || len(l.outage.logged) == 0 || l.timeMs-l.drain.GetOrderedAtLedgerTimeMs() >= l.log.Parameters.GetDecisionDeadlineMs() {
		return false
	}
	if l.timeMs < l.drain.GetOrderedAtLedgerTimeMs() { // A correction must not extend the postponement.
		return false
	}
	// This runs for each attempt, so it must not visit the proposals of the domains that continue.
	for _, d := range l.domains {
		if len(l.listAwaitedLineages(d)) == 0 {
			continue
		}
		for _, timers := range []*linkedList[proposal]{&d.judgeTimers, &d.deadlineTimers} {
			for p := range timers.listValues() {
				if !p.isCanary && !l.isLeftToNextEpoch(p) {
					return true
				}
			}
		}
	}
	return false
}

func (l *Ledger) waitsForLineage(p *proposal) bool {
	return p.available != nil && len(l.listAwaitedLineages(p.domain)) > 0
}

// GetNextMembership returns nil until the last block of the epoch is executed. No further block may be.
func (l *Ledger) GetNextMembership() *pb.Membership { return l.successor.GetMembership() }

// advanceDrain ends the epoch once no pending proposal is worth waiting for. The wait is bounded by the steady clock, because the
// clocks of proposals stop while too few validators respond, and the change may be what replaces those.
func (l *Ledger) advanceDrain() {
	drain := l.drain
	if l.isDrainPostponed() { // The wait starts when admission closes. A snapshot may still refer to the old message.
		l.drain = &pb.SnapshotDrain{
			SignedAction: drain.GetSignedAction(), OrderedAtLedgerTimeMs: drain.GetOrderedAtLedgerTimeMs(), OrderedAtSteadyClockMs: l.steadyMs, OrderedAtHeight: drain.GetOrderedAtHeight(),
		}
		return
	}
	if drain == nil || l.delaysEpochEnd(l.steadyMs-drain.GetOrderedAtSteadyClockMs()) {
		return
	}
	l.closeProposals()
	signed := drain.GetSignedAction()
	next, record, err := l.GetGovernance().Apply(signed, l.frontier.End(), drain.GetOrderedAtLedgerTimeMs())
	if err != nil { // The action applied when it was ordered, and no configuration change was admitted since.
		panic(fmt.Sprintf("apply the membership change at height %d: %v", l.header.GetHeight(), err))
	}
	l.appendGovernance(&pb.Entry{Governance: record}, signing.HashAction(signed.GetAction()), signing.HashActionKey(signed.GetAction()))
	l.recordAttestorLosses(next.Log)
	l.drain, l.successor, l.suspensions = nil, next.Log.Version, next.Suspensions
}

// delaysEpochEnd reports whether a pending proposal that cannot be submitted again may still be decided by its votes.
// One that waits for its deadline with all votes in would delay the change for that long.
func (l *Ledger) delaysEpochEnd(drainMs int64) bool {
	if drainMs >= l.log.Parameters.GetDecisionDeadlineMs() {
		return false
	}
	for _, p := range l.pending {
		switch {
		case p.isCanary, p.isObservation():
			// It authorizes nothing, and would wait at least half the judge timeout for the last f votes.
		case l.isLeftToNextEpoch(p):
		case p.available == nil:
			// Dropping the attempt leaves no entry, so its client can retry with the next committee.
			if drainMs < l.log.Parameters.GetLeaderTimeoutMs() {
				return true
			}
		case l.waitsForLineage(p):
			// Its wait was the postponement.
		case !l.isVoteClockRunning(p.domain), l.steadyMs < p.confirmationDeadlineMs, !l.isPastJudgeTimeout(p) && l.expectsVotes(p):
			return true
		}
	}
	return false
}

// expectsVotes reports whether a vote is missing or unconfirmed. While admission is closed, it ignores up to f validators
// if all are overdue. Those may be Byzantine, and must not keep it closed until the judge timeout.
func (l *Ledger) expectsVotes(p *proposal) bool {
	outstanding := l.awaited
	if p.canWiden() && p.widenAtMs == 0 { // No widening is due, so the stage waits for its members or for unresponsive validators.
		outstanding = validatorset.NewRange(len(l.validators)).Subtract(l.awaited).Union(p.listAsked())
	}
	outstanding = outstanding.Subtract(p.votes.getAnswered())
	if p.confirmAtMs != 0 {
		endorsers, rejecters := p.votes.findValidVoters()
		outstanding = outstanding.Union(p.votes.endorsedBy.Subtract(endorsers)).Union(p.votes.rejectedBy.Subtract(rejecters))
	}
	if l.allowsResubmission(0, 1) {
		return !outstanding.IsEmpty()
	}
	return outstanding.Count() > l.log.ByzantineCount || slices.ContainsFunc(p.domain.Rule.Lineages, func(lineage policy.Lineage) bool {
		return !lineage.Members.Intersect(outstanding).IsEmpty() &&
			l.getStageAgeMs(p) < l.getLineageTimeoutMs(lineage.Members)+l.log.Parameters.GetResponsiveWindowMs()
	})
}

// closeProposals escalates the available proposals that cannot be submitted again and forgets the others, so that no vote outlives its committee.
func (l *Ledger) closeProposals() {
	l.authenticateOlderThan(0)
	isDropped := map[*proposal]bool{}
	l.result.DroppedPanels = map[signing.Digest]uint32{}
	for _, p := range l.pending { // Each removal changes the counts of its change.
		isDropped[p] = l.isLeftToNextEpoch(p)
	}
	for _, p := range l.listProposalsToChange() {
		p.abortReason = pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED // It also exempts a dropped proposal from its client's variant limit.
		if p.available != nil && !isDropped[p] {
			l.evaluateProposal(p)
			continue
		}
		l.result.DroppedPanels[p.keyID] = p.panel.GetNumber()
		if p.needsVotes() && !p.isCanary && !p.isObservation() {
			l.interruptDraw(p)
		} else {
			l.removeProposal(p, l.hasUsedInterruptedDraw(p))
		}
	}
}

// retainWindows fixes the expiries of authorizations, cooldowns and decided keys in the last block of an epoch, because the next may have shorter windows.
func (l *Ledger) retainWindows() {
	if l.successor == nil {
		return
	}
	for _, page := range l.authorizations.pages {
		page.records.retainRecords(l.log.Parameters.GetExecutionWindowMs())
	}
	for _, b := range slices.Concat(l.cooldown.exact.buckets, l.cooldown.summaries, l.cooldown.citedItems.buckets) {
		b.retainRecords(l.log.Parameters.GetCooldownMs())
	}
	for _, b := range l.decidedKeys.buckets {
		b.retainRecords(l.decidedKeys.durationMs)
	}
}

func (l *Ledger) buildEpochEnd() *pb.EpochEnd {
	if l.successor == nil {
		return nil
	}
	blockID := signing.HashBlockHeader(l.header)
	return &pb.EpochEnd{BlockId: blockID[:], MembershipDigest: genesis.IdentifyMembership(l.successor.GetMembership())}
}

// adaptToEpoch turns the last state of the previous epoch into the first state of log's epoch.
func adaptToEpoch(log *genesis.Log, state *pb.SnapshotState) error {
	if state.GetHeader().GetEpoch() == log.GetEpoch() {
		return nil
	}
	successor := state.GetSuccessor()
	if successor.GetMembership().GetEpoch() != log.GetEpoch() {
		return &EpochError{Epoch: state.GetHeader().GetEpoch(), LogSize: state.GetLogSize()}
	}
	state.Successor = nil
	if state.Outage != nil {
		if err := transferReports(state, log); err != nil {
			return fmt.Errorf("outage reports: %w", err)
		}
	}
	if state.Archive != nil {
		state.Archive.Acknowledgements, state.Archive.SealRequests = nil, nil
	}
	state.Configurations = []*pb.SnapshotConfiguration{{Version: successor, VoteClocksMs: make([]int64, len(successor.GetConfiguration().GetPolicies()))}}
	// As at genesis, every validator is awaited at first and none is responsive.
	state.Validators = slices.Repeat([]*pb.SnapshotValidator{{OrderedAtSteadyClockMs: state.GetSteadyClockMs()}}, len(log.Validators))
	return nil
}
