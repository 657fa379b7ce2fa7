package version1

import (
	"container/list"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxClockStepMs limits how far one block advances the clocks of timeouts, so that an outage consumes none.
const maxClockStepMs = 500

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
	// validators whose next ballot is not ordered yet, so that rule 4 still waits for their votes.
	responsive, awaited validatorset.Set
}

// validatorClock describes a validator's ordered ballot with the highest sequence.
type validatorClock struct {
	sequence    uint64
	timestampMs int64
	isBehind    bool
	orderedAtMs int64
	// orderedAtSteadyMs is the start of the window in which the validator is awaited. It can lie ahead of steadyMs.
	orderedAtSteadyMs int64
	// renewedAtSteadyMs is the start of the window that the latest term granted, or 0.
	renewedAtSteadyMs int64
}

// domain holds the clock and the timers of one domain's available proposals.
type domain struct {
	*genesis.Domain
	// maxWeight is that of the heaviest validator.
	maxWeight uint64
	// voteMs advances with steadyMs while enough weight is responsive to reach the domain's threshold.
	voteMs int64
	// judgeTimers holds each *proposal before its judge timeout and deadlineTimers the others, in order of timeout.
	judgeTimers, deadlineTimers list.List
	// canaries holds each canary *proposal that takes votes, in order of admission.
	canaries list.List
}

func newDomain(source *genesis.Domain) *domain {
	d := &domain{Domain: source}
	if source.Rule != nil {
		d.maxWeight = source.Rule.GetMaxValidatorWeight()
	}
	return d
}

// isCalibrated reports whether the domain, which may be nil, has a profile in force.
func (l *Ledger) isCalibrated(d *domain) bool {
	return d != nil && d.Rule != nil && d.Rule.IsInForceFor(policy.Version1, l.timeMs)
}

func (l *Ledger) hasResponsiveQuorum() bool {
	return l.responsive.Count() >= l.log.Committee.GetQuorumSize()
}

// advanceTime applies the timestamps of a block's ballots.
func (l *Ledger) advanceTime(batch *decodedPayload) {
	var heard validatorset.Set
	var reports disconnectionReports
	for _, record := range batch.Ballots {
		if validator := int(record.GetValidator()); record.GetSequence() > l.validators[validator].sequence {
			l.validators[validator].sequence = record.GetSequence()
			l.validators[validator].timestampMs = record.GetTimestampMs()
			l.validators[validator].isBehind = record.GetClockBehind()
			heard.Add(validator)
			reports.addBallot(record, len(l.validators))
		}
	}
	if heard.IsEmpty() {
		return
	}
	previousTimeMs, previousAwaited := l.timeMs, l.awaited
	stepMs := l.moveTime()
	l.steadyMs += stepMs
	for validator := range heard.All() {
		l.validators[validator].orderedAtMs = l.timeMs
		l.restartWindow(&l.validators[validator])
	}
	l.cancelRenewals(reports)
	l.updateResponsive()
	l.decidedKeys.prune(l.timeMs)
	l.cooldown.prune(l.timeMs)
	l.resolutions.prune(l.getMinTimeMs())
	if l.throttle.isDecayDue(l.steadyMs) {
		l.authenticateOlderThan(0)
		l.throttle.decayCounts(l.steadyMs)
	}

	if l.hasResponsiveQuorum() {
		l.evidenceMs += stepMs
	}
	for _, d := range l.domains {
		rule := d.Rule
		if rule == nil {
			continue
		}
		if l.isVoteClockRunning(d) {
			d.voteMs += stepMs
		}
		hasExpired := rule.IsInForceFor(policy.Version1, previousTimeMs) && !rule.IsInForceFor(policy.Version1, l.timeMs)
		if hasExpired || l.awaited != previousAwaited {
			l.markAllChanged(&d.judgeTimers)
			l.markAllChanged(&d.deadlineTimers)
		}
	}
}

// isVoteClockRunning allows for F of the responsive weight to send heartbeats without voting, or to be silent to stop the clock.
func (l *Ledger) isVoteClockRunning(d *domain) bool {
	rule := d.Rule
	return rule.SumWeight(l.responsive) >= min(rule.Threshold+rule.ByzantineWeight, rule.TotalWeight-rule.ByzantineWeight)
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

// takeSteadyStep returns the part of distanceMs by which the trailing timestamp has also advanced, at most maxClockStepMs.
// After an outage, f validators and a leader can move one timestamp through it in many small steps, but not both.
func (c *clocks) takeSteadyStep(distanceMs, trailingMs int64) int64 {
	if trailingMs <= c.countedTimestampMs {
		return 0
	}
	c.countedTimestampMs = max(c.countedTimestampMs, trailingMs-maxClockStepMs)
	stepMs := min(distanceMs, trailingMs-c.countedTimestampMs)
	c.countedTimestampMs += stepMs
	return stepMs
}

func (l *Ledger) updateResponsive() {
	windowMs := l.log.Parameters.GetResponsiveWindowMs()
	l.responsive, l.awaited = validatorset.Set{}, validatorset.Set{}
	for index, validator := range l.validators {
		if validator.sequence > 0 && l.timeMs-validator.orderedAtMs <= windowMs {
			l.responsive.Add(index)
		}
		// At genesis every validator is awaited, so that the first decisions also hear a lineage that starts late.
		if l.steadyMs-max(validator.orderedAtSteadyMs, validator.renewedAtSteadyMs) <= windowMs {
			l.awaited.Add(index)
		}
	}
}

// fireTimers drops what has timed out, and marks the proposals that a timer makes due for evaluation.
func (l *Ledger) fireTimers() {
	l.authenticateOlderThan(min(authenticationDelayMs, l.log.Parameters.GetEvidenceTimeoutMs()))
	l.dropUnavailable()
	l.expireDormant()
	l.markLatePanels()
	for _, d := range l.domains {
		for p := range iterateList[*proposal](&d.judgeTimers) {
			if !l.isPastJudgeTimeout(p) {
				break
			}
			p.voteTimer.moveTo(&d.deadlineTimers, p)
			l.markChanged(p)
		}
		for p := range iterateList[*proposal](&d.deadlineTimers) {
			if !l.isPastDeadline(p) {
				break
			}
			l.markChanged(p)
		}
	}
	for p := range iterateList[*proposal](&l.blocked) {
		if p.confirmAtMs <= l.steadyMs {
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
