package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ErrLineageUnavailable is retryable. Only CheckAdmission returns it.
var ErrLineageUnavailable = errors.New("a lineage is in an outage")

// outageState holds the lineage outages and the waivers. journal/decisions/lineage-outages.md#detection-in-detail has the rules.
type outageState struct {
	// reports holds, by validator, the unusable_validators of its ordered ballot with the highest sequence.
	reports []validatorset.Set
	// unusable holds the validators that the reports of an ordering quorum name. stale is the subset that rests on stale reports.
	unusable, stale validatorset.Set
	// logged holds the latest entry of each outage that has not ended, in the order in which they began.
	logged []*pb.Outage
	// lastUnusableHeights is nil, or holds by validator the height of the latest block in which it was unusable during a logged outage.
	lastUnusableHeights []uint64
	// waiver is that of the operators, or nil.
	waiver *pb.Waiver
	// expiredWaiver holds it from its expiry by ledger time, which a correction may undo, until waiverEndMs by the steady clock.
	expiredWaiver *pb.Waiver
	waiverEndMs   int64
	waiverProof   waiverProof

	// budget is empty from version 4 on.
	budget   waiverBudget
	blocking drift.Scores
}

// findWaivedLineage returns the lineage whose minimum the domain's proposals need not meet, or "".
func (l *Ledger) findWaivedLineage(d *domain) string {
	if l.isCoveredByOperators(d) {
		return l.outage.waiver.GetLineage()
	}
	return l.findAutomaticWaiver(d)
}

// hasOperatorsWaiver is false, since version 3, for the waiver of a lineage that has left the committee.
func (l *Ledger) hasOperatorsWaiver() bool {
	return l.outage.waiver != nil && (!l.getRules().ValidatesWaivers ||
		slices.ContainsFunc(l.log.Validators, func(v *pb.Validator) bool { return v.GetLineage() == l.outage.waiver.GetLineage() }))
}

// isNamedByWaiver reports whether the operators' waiver is for the domain, whichever configuration has that.
func (l *Ledger) isNamedByWaiver(d *domain) bool {
	domains := l.outage.waiver.GetDomains()
	return l.hasOperatorsWaiver() && (len(domains) == 0 || slices.Contains(domains, d.Name)) && (!l.provesWaivers() || l.outage.waiver.GetExpiresAtMs() > l.timeMs)
}

func (l *Ledger) isCoveredByOperators(d *domain) bool {
	return l.isNamedByWaiver(d) && (!l.provesWaivers() || l.outage.waiverProof.isSignedUnder(d.log))
}

// listAwaitedLineages returns the lineages whose minimum in the domain, which may be nil, is out of reach and not waived.
func (l *Ledger) listAwaitedLineages(d *domain) []string {
	if len(l.outage.logged) == 0 || !l.isCalibrated(d) {
		return nil
	}
	waivedLineage := l.findWaivedLineage(d)
	// No receipt of an earlier configuration can prove a waiver of later operators. Its proposals then escalate instead of waiting without a deadline.
	if d.log != l.log && l.isNamedByWaiver(d) {
		waivedLineage = l.outage.waiver.GetLineage()
	}
	return d.Rule.ListMissedMinimums(l.getUsable(), waivedLineage)
}

func (l *Ledger) getUsable() validatorset.Set {
	return validatorset.NewRange(len(l.validators)).Subtract(l.outage.unusable)
}

// updateOutages logs each change of an outage. It runs before the block's votes count. Every ballot carries a report, so the
// ballots that make a proposal available also end any outage that their authors no longer observe.
func (l *Ledger) updateOutages(elapsedMs int64) {
	o := &l.outage
	l.chargeAutomaticWaiver(elapsedMs)
	l.updateWaiver()
	confirmed, stale := l.findUnusable()
	o.stale = stale
	if unusable := confirmed.Union(stale); unusable != o.unusable {
		o.unusable = unusable
		l.markVotingChanged()
	}
	if o.unusable.IsEmpty() && len(o.logged) == 0 {
		return
	}
	observed := l.observeOutages()
	l.grantAutomaticWaiver(observed)
	// An automatic waiver ends at a lower index than the next one begins.
	for _, isWaived := range []bool{false, true} {
		for index, outage := range observed {
			switch {
			case outage.GetWaived() != isWaived:
			case index < len(o.logged) && o.logged[index].GetWaived() == isWaived && slices.Equal(o.logged[index].GetDomains(), outage.GetDomains()):
				observed[index] = o.logged[index]
			default:
				l.appendOutage(outage)
			}
		}
	}
	o.logged = slices.DeleteFunc(observed, func(outage *pb.Outage) bool { return len(outage.GetDomains()) == 0 })
	if len(o.logged) > 0 && l.getRules().TracksStaleReports && !l.getRules().RequiresFailureNotices {
		o.recordUnusableHeight(l.header.GetHeight())
	}
}

// setWaiver takes the content of a waiver's entry, or nil.
func (l *Ledger) setWaiver(record *pb.Governance) {
	l.outage.waiver, l.outage.expiredWaiver, l.outage.waiverEndMs, l.outage.waiverProof = record.GetAction().GetWaiver(), nil, 0, waiverProof{}
	if l.provesWaivers() {
		l.outage.waiverProof = newWaiverProof(record)
	}
	l.markVotingChanged()
}

// updateWaiver keeps the operators' waiver in force while it has expired neither by ledger time nor by the steady clock.
func (l *Ledger) updateWaiver() {
	o := &l.outage
	waiver := cmp.Or(o.waiver, o.expiredWaiver)
	if waiver == nil {
		return
	}
	remainingMs := waiver.GetExpiresAtMs() - l.timeMs
	hasEnded := remainingMs <= 0
	if l.getRules().ValidatesWaivers {
		o.waiverEndMs = cmp.Or(o.waiverEndMs, l.steadyMs+min(remainingMs, governance.MaxWaiverMs))
		hasEnded = l.steadyMs >= o.waiverEndMs
	}
	switch {
	case hasEnded || waiver.GetLineage() == "" || l.provesWaivers() && !o.waiverProof.isSignedUnder(l.log):
		l.setWaiver(nil)
	case remainingMs > 0 != (o.waiver != nil):
		o.waiver, o.expiredWaiver = o.expiredWaiver, o.waiver
		l.markVotingChanged()
	}
}

func (l *Ledger) appendOutage(outage *pb.Outage) {
	outage.EntryIndex = l.frontier.End()
	for index := range l.outage.unusable.All() {
		if validator := l.log.Validators[index]; validator.GetLineage() == outage.GetLineage() {
			outage.UnusableValidators = append(outage.UnusableValidators, validator.GetName())
		}
	}
	l.appendUnsignedAction(&pb.Action{Body: &pb.Action_Outage{Outage: outage}})
	l.markVotingChanged()
}

// appendUnsignedAction logs an action that the ledger takes by itself.
func (l *Ledger) appendUnsignedAction(action *pb.Action) {
	action.Version = signing.FormatVersion
	l.appendGovernance(&pb.Entry{Governance: &pb.Governance{Action: action}, Configuration: l.log.Reference}, signing.HashAction(action), signing.HashActionKey(action))
}

// observeOutages returns the current state of each logged outage, at the same index, and then the new outages.
func (l *Ledger) observeOutages() []*pb.Outage {
	var observed []*pb.Outage
	for _, outage := range l.outage.logged {
		observed = append(observed, &pb.Outage{Lineage: outage.GetLineage()})
	}
	for _, d := range l.current.domains {
		if !l.isCalibrated(d) {
			continue
		}
		for number, lineage := range d.Rule.Lineages {
			if !isMinimumAtRisk(lineage, d.Rule.SumWeight(lineage.Members.Intersect(l.outage.unusable)), d.Rule.GetMinimum(number)) {
				continue
			}
			index := slices.IndexFunc(observed, func(outage *pb.Outage) bool { return outage.GetLineage() == lineage.Name })
			if index < 0 {
				index, observed = len(observed), append(observed, &pb.Outage{Lineage: lineage.Name})
			}
			observed[index].Domains = append(observed[index].Domains, d.Name)
		}
	}
	return observed
}

// isMinimumAtRisk reports whether the usable weight is at most a positive minimum. If it equals the minimum, more than f
// members must be unusable: otherwise liars that cannot supply the minimum could have it waived.
func isMinimumAtRisk(lineage policy.Lineage, unusableWeight, minimum uint64) bool {
	usableWeight := lineage.Weight - unusableWeight
	return usableWeight < minimum || minimum > 0 && usableWeight == minimum && unusableWeight > lineage.ByzantineWeight
}

func (o *outageState) buildState() *pb.OutageState {
	state := &pb.OutageState{Outages: o.logged, Waiver: o.waiver, Usage: o.budget.buildState(), BlockingScores: o.blocking.BuildState()}
	state.ExpiredWaiver, state.WaiverEndSteadyClockMs, state.LastUnusableHeights = o.expiredWaiver, o.waiverEndMs, slices.Clone(o.lastUnusableHeights)
	state.StaleUnusableValidators, state.WaiverRecord = o.stale.Encode(), o.waiverProof.encodeRecord()
	for validator, report := range o.reports {
		if !report.IsEmpty() {
			state.Reports = append(state.Reports, &pb.OutageReport{Validator: uint32(validator), UnusableValidators: report.Encode()})
		}
	}
	return state
}

// restoreOutages requires the restored clocks.
func (l *Ledger) restoreOutages(state *pb.OutageState) error {
	o := &l.outage
	o.logged, o.waiver, o.budget, o.blocking = state.GetOutages(), state.GetWaiver(), restoreWaiverBudget(state.GetUsage()), drift.RestoreScores(state.GetBlockingScores())
	o.expiredWaiver, o.waiverEndMs, o.lastUnusableHeights = state.GetExpiredWaiver(), state.GetWaiverEndSteadyClockMs(), state.GetLastUnusableHeights()
	var err error
	if o.waiverProof, err = decodeWaiverProof(state.GetWaiverRecord()); err != nil {
		return fmt.Errorf("waiver_record: %w", err)
	}
	bitmaps := &bitmapDecoder{validatorCount: len(o.reports)}
	for _, report := range state.GetReports() {
		if int(report.GetValidator()) >= len(o.reports) {
			return fmt.Errorf("outage report names validator %d, but there are %d validators", report.GetValidator(), len(o.reports))
		}
		o.reports[report.GetValidator()] = bitmaps.decodeSet(report.GetUnusableValidators())
	}
	o.stale = bitmaps.decodeSet(state.GetStaleUnusableValidators())
	o.unusable = l.findReported(l.findFreshReporters(), l.log.Committee.GetQuorumSize()).Union(o.stale)
	return bitmaps.err
}

func (l *Ledger) markVotingChanged() {
	for _, d := range l.domains {
		l.markAllChanged(&d.judgeTimers)
		l.markAllChanged(&d.deadlineTimers)
	}
}
