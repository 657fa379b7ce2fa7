package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxClockStepMs is how far an outage advances the clocks of timeouts, so that it consumes none.
const maxClockStepMs = 500

// maxOverduePerBlock proposals of a domain that wait beyond their deadline are evaluated in each block. The rest of a
// backlog is evaluated at each of its votes, and every driftLookaheadIntervalMs.
const maxOverduePerBlock = 256

// clocks holds ledger time and the clocks derived from it.
type clocks struct {
	validators []validatorClock
	timeMs     int64
	history    timeHistory
	// steadyMs advances with timeMs, as far as takeSteadyStep allows.
	steadyMs int64
	// countedTimestampMs is the value up to which steadyMs has counted or skipped the progress of the trailing timestamp.
	countedTimestampMs int64
	// evidenceMs advances with steadyMs while an ordering quorum is responsive.
	evidenceMs int64
	// responsive is judged by timeMs and awaited by steadyMs. They differ after an outage: awaited then keeps the
	// validators whose next ballot is not ordered yet, so that a commit still waits for a lineage without a minimum.
	responsive, awaited validatorset.Set
	// recentAuthors is awaited for the window zoneSilenceMs.
	recentAuthors validatorset.Set
	// isDegraded is set if hasResponsiveSupport is false for any domain.
	isDegraded bool
}

// validatorClock describes a validator's ordered ballot with the highest sequence.
type validatorClock struct {
	sequence                       uint64
	timestampMs                    int64
	isBehind                       bool
	maxVersion                     uint32
	orderedAtMs, orderedAtSteadyMs int64
	wideningState
	rationales rationaleAccount
	// actionPrefix is nil unless the validator is ordering an action in parts. The message is immutable.
	actionPrefix *pb.SnapshotActionPrefix
}

// domain holds the clock and the timers of one domain's available proposals.
type domain struct {
	*genesis.Domain
	// log is the configuration that has the domain.
	log *genesis.Log
	// maxWeight is that of the heaviest validator.
	maxWeight uint64
	// These are the results of Policy.FindAttestedFields.
	isResourceAttested, isContentAttested bool
	// voteMs advances with steadyMs while enough weight is responsive to reach the domain's threshold.
	voteMs int64
	// judgeTimers holds each proposal before its judge timeout and deadlineTimers the others, in order of timeout.
	judgeTimers, deadlineTimers linkedList[proposal]
	// canaries holds each canary proposal that takes votes, in order of admission.
	canaries linkedList[proposal]
	// lineageTimeouts caches listLineageTimeouts for the block at timeoutsHeight.
	lineageTimeouts []lineageTimeout
	timeoutsHeight  uint64
}

func newDomain(log *genesis.Log, source *genesis.Domain) *domain {
	d := &domain{Domain: source, log: log}
	d.isResourceAttested, d.isContentAttested = source.Policy.FindAttestedFields()
	if source.Rule != nil {
		d.maxWeight = source.Rule.GetMaxValidatorWeight()
	}
	return d
}

// isCalibrated reports whether the domain, which may be nil, has a profile in force.
func (l *Ledger) isCalibrated(d *domain) bool {
	return d != nil && d.Rule != nil && d.Rule.IsInForce(l.timeMs)
}

// hasResponsiveSupport reports whether the responsive validators can decide a new proposal of the domain, which may be nil.
func (l *Ledger) hasResponsiveSupport(d *domain) bool {
	return l.hasResponsiveQuorum() && (!l.isCalibrated(d) || d.Rule.SumWeight(l.responsive) >= d.Rule.Threshold || d.Rule.GetMargin(l.responsive) >= 0)
}

func (l *Ledger) hasResponsiveQuorum() bool {
	return l.responsive.Count() >= l.log.Committee.GetQuorumSize()
}

// advanceTime applies the timestamps of a block's ballots.
func (l *Ledger) advanceTime(batch *Batch) {
	l.history.recordVersion2Corrections(l.getMinTimeMs())
	afterIdle, idleMs := l.listAttemptsAfterIdle()
	var heard validatorset.Set
	for _, record := range batch.Ballots {
		if validator := int(record.Ballot.GetValidator()); record.IsValid && record.Ballot.GetSequence() > l.validators[validator].sequence {
			l.validators[validator].sequence = record.Ballot.GetSequence()
			l.validators[validator].timestampMs = record.Ballot.GetTimestampMs()
			l.validators[validator].isBehind = record.Ballot.GetClockBehind()
			l.validators[validator].maxVersion = record.Ballot.GetMaxVersion()
			heard.Add(validator)
			l.outage.recordReport(record.Ballot)
			if record.Ballot.GetRequestsSeal() { // Only a new ballot counts, because any leader can order an old one again.
				l.archive.sealRequests.Add(validator)
			}
		}
	}
	if heard.IsEmpty() {
		return
	}
	previousTimeMs, previousAwaited := l.timeMs, l.awaited
	stepMs := l.moveTime()
	l.steadyMs += stepMs
	for validator := range heard.All() {
		l.validators[validator].orderedAtMs, l.validators[validator].orderedAtSteadyMs = l.timeMs, l.steadyMs
	}
	for index := range l.validators {
		l.validators[index].subtractUsage(stepMs)
	}
	l.updateResponsive()
	l.pruneKeys()
	l.cooldown.prune(l.getMonotonicTimeMs())
	l.resolutions.prune(l.getMinTimeMs())
	if l.throttle.isDecayDue(l.steadyMs) {
		l.throttle.decayCounts(l.steadyMs)
	}

	if l.hasResponsiveQuorum() {
		l.evidenceMs += stepMs
		l.postponeAdmissions(afterIdle, min(idleMs, stepMs))
	}
	for _, d := range l.domains {
		rule := d.Rule
		if rule == nil && !d.IsObserved {
			continue
		}
		if l.isVoteClockRunning(d) {
			d.voteMs += stepMs
		}
		l.advanceCanaries(d, stepMs)
		hasExpired := rule != nil && rule.IsInForce(previousTimeMs) && !rule.IsInForce(l.timeMs)
		if hasExpired || l.awaited != previousAwaited {
			l.markAllChanged(&d.judgeTimers)
			l.markAllChanged(&d.deadlineTimers)
		}
	}
}

// isVoteClockRunning allows for F of the responsive weight to send heartbeats without voting, or to be silent to stop the clock.
// It counts only on the stages that every proposal has, so that none escalates because its panel is cut off.
func (l *Ledger) isVoteClockRunning(d *domain) bool {
	if d.IsObserved {
		return l.hasResponsiveQuorum()
	}
	return len(l.listAwaitedLineages(d)) == 0 && slices.ContainsFunc(d.Rule.ListStages(nil), func(stage *policy.Stage) bool {
		requiredWeight := max(stage.Threshold, min(stage.Threshold+stage.ByzantineWeight, stage.Weight-stage.ByzantineWeight))
		return d.Rule.SumWeight(stage.Members.Intersect(l.getWorkingJudges())) >= requiredWeight
	})
}

// selectTimestamps returns the (t+1)-th largest latest timestamp, which t validators can neither raise nor stop,
// and the one that trails it by f ranks.
func (l *Ledger) selectTimestamps() (selectedMs, trailingMs int64) {
	timestamps := make([]int64, 0, validatorset.MaxValidators)
	for index := range l.validators {
		timestamps = append(timestamps, l.validators[index].timestampMs)
	}
	slices.Sort(timestamps)
	index := len(timestamps) - 1 - l.log.Committee.GetFaultTolerance()
	return timestamps[index], timestamps[index-l.log.ByzantineCount]
}

// takeSteadyStep returns the part of distanceMs by which the trailing timestamp has also advanced. An advance by
// more than maxGapMs, which the heartbeats of an idle log do not reach, is an outage and counts as maxClockStepMs.
// After an outage, f validators and a leader can move one timestamp through it in many small steps, but not both.
func (c *clocks) takeSteadyStep(distanceMs, trailingMs, maxGapMs int64) int64 {
	if trailingMs <= c.countedTimestampMs {
		return 0
	}
	if trailingMs-c.countedTimestampMs > max(maxGapMs, maxClockStepMs) {
		c.countedTimestampMs = trailingMs - maxClockStepMs
	}
	stepMs := min(distanceMs, trailingMs-c.countedTimestampMs)
	c.countedTimestampMs += stepMs
	return stepMs
}

func (l *Ledger) updateResponsive() {
	windowMs := l.log.Parameters.GetResponsiveWindowMs()
	l.responsive, l.awaited, l.recentAuthors = validatorset.Set{}, validatorset.Set{}, validatorset.Set{}
	for index, validator := range l.validators {
		if validator.sequence > 0 && l.timeMs-validator.orderedAtMs <= windowMs {
			l.responsive.Add(index)
		}
		// At genesis every validator is awaited, so that the first decisions also hear a lineage that starts late.
		if l.steadyMs-validator.orderedAtSteadyMs <= windowMs {
			l.awaited.Add(index)
		}
		if l.steadyMs-validator.orderedAtSteadyMs <= zoneSilenceMs {
			l.recentAuthors.Add(index)
		}
	}
	l.isDegraded = !l.hasResponsiveQuorum() || slices.ContainsFunc(l.current.domains, func(d *domain) bool { return !l.hasResponsiveSupport(d) })
}

// fireTimers drops what has timed out, and marks the proposals that a timer makes due for evaluation.
func (l *Ledger) fireTimers(stepMs int64) {
	l.authenticateOverdue()
	l.dropUnavailable()
	l.expireDormant()
	l.wideningTimers.visitDue(0, l.steadyMs, l.markChanged)
	l.confirmationTimers.visitDue(0, l.steadyMs, l.markChanged)
	for _, d := range l.domains {
		for p := range d.judgeTimers.listValues() {
			if !l.isPastJudgeTimeout(p) {
				break
			}
			p.voteTimer.moveTo(&d.deadlineTimers, p)
			l.markChanged(p)
		}
		overdueCount := 0
		for p := range d.deadlineTimers.listValues() {
			if overdueCount++; !l.isPastDeadline(p) || overdueCount > maxOverduePerBlock && !l.isLookaheadDue(stepMs) {
				break
			}
			l.markChanged(p)
		}
	}
}

func (l *Ledger) isPastJudgeTimeout(p *proposal) bool {
	return p.domain.voteMs-p.availableAtMs >= l.log.Parameters.GetJudgeTimeoutMs()
}

func (l *Ledger) isPastDeadline(p *proposal) bool {
	return p.domain.voteMs-p.availableAtMs >= l.log.Parameters.GetDecisionDeadlineMs()
}
