package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A stage is late once it cannot commit without members that are far slower than their lineage usually is.
// Lateness only decides when further validators are asked; see journal/decisions/stragglers.md.
const (
	// panelGraceMs is the least time that the second half of a stage gets to vote, or to have its votes confirmed.
	panelGraceMs = 50
	// overdueFactor is the multiple of its lineage's vote latency after which a member is overdue.
	overdueFactor = 4
	// voteLatencyWindow is the reciprocal of a vote's weight in the moving average of its validator's latency.
	voteLatencyWindow = 16
	// maxClockLagBlocks bounds the blocks in which a lying ingress's timestamp can keep its attempt from aging.
	maxClockLagBlocks = 3

	// Widening a late stage adds wideningCost to the usage of the proposal's ingress, up to maxWideningUsage.
	// Each millisecond subtracts 1, and each of its proposals that becomes available subtracts availabilityCredit.
	wideningCost       = 256
	availabilityCredit = wideningCost / 8
	maxWideningUsage   = 128 * wideningCost
)

// wideningState is the state of lateness by validator.
type wideningState struct {
	// voteLatencySumMs is voteLatencyWindow times the moving average of the time from an admission to the validator's vote.
	voteLatencySumMs int64
	wideningUsage    int64
}

func (s *wideningState) subtractUsage(amount int64) { s.wideningUsage = max(s.wideningUsage-amount, 0) }

func (s *wideningState) getVoteTimeoutMs() int64 {
	return overdueFactor * s.voteLatencySumMs / voteLatencyWindow
}

// GetIngresses returns the validators that ordered the attempt. Any validator can order a copy,
// so the budget of any one of them must suffice for the attempt's fallbacks.
func (a *Attempt) GetIngresses() validatorset.Set { return a.ingresses }

// measuresLatencyOf is false for the validators that a widening has added, because they started later.
func (s *stage) measuresLatencyOf(validator int) bool {
	return s.widenedAtMs == 0 || s.panel.Members.Contains(validator)
}

// recordVoteLatencies takes the mean of each validator's consecutive votes in the block. A ballot lists its votes by
// position, so an average that took them one by one would follow only the quickest ones of a busy validator.
func (l *Ledger) recordVoteLatencies() {
	s := &l.statements
	var totalMs, count int64
	for index := range s.votes {
		vote := &s.votes[index]
		if vote.isTimed {
			totalMs, count = totalMs+l.evidenceMs-s.columns[vote.columnIndex].admittedAtMs, count+1
		}
		if isLast := index == len(s.votes)-1 || s.votes[index+1].validator != vote.validator; isLast && count > 0 {
			l.validators[vote.validator].recordVoteLatency(totalMs/count, count)
			totalMs, count = 0, 0
		}
	}
}

func (s *wideningState) recordVoteLatency(meanMs, voteCount int64) {
	if s.voteLatencySumMs == 0 {
		s.voteLatencySumMs = voteLatencyWindow * meanMs
	}
	s.voteLatencySumMs += min(voteCount, voteLatencyWindow) * (meanMs - s.voteLatencySumMs/voteLatencyWindow)
}

// getLineageTimeoutMs returns the vote timeout of the slowest working member but f, so that liars cannot raise it.
func (l *Ledger) getLineageTimeoutMs(members validatorset.Set) int64 {
	timeoutsMs := make([]int64, 0, 16)
	for validator := range members.Intersect(l.awaited).Subtract(l.outage.unusable).All() {
		timeoutsMs = append(timeoutsMs, l.validators[validator].getVoteTimeoutMs())
	}
	// A member that has not voted yet says nothing about its lineage.
	if timeoutsMs = slices.DeleteFunc(timeoutsMs, func(timeoutMs int64) bool { return timeoutMs == 0 }); len(timeoutsMs) == 0 {
		return 0
	}
	slices.Sort(timeoutsMs)
	return timeoutsMs[max(len(timeoutsMs)-1-l.log.ByzantineCount, 0)]
}

// listAttemptsAfterIdle returns the new attempts since the last step of the evidence clock, if the timestamps of all their ingresses
// are ahead of ledger time by idleMs or more. After an idle interval, one ballot admits an attempt, but only a quorum's advance the clock.
func (l *Ledger) listAttemptsAfterIdle() (attempts []*Attempt, idleMs int64) {
	idleMs = math.MaxInt64
	for attempt := range l.evidenceTimers.listValuesBackward() {
		if attempt.admittedAtMs != l.evidenceMs {
			break
		}
		if attempt.Position.Height+maxClockLagBlocks < l.header.GetHeight() {
			continue
		}
		for ingress := range attempt.ingresses.All() {
			timestampMs := l.validators[ingress].timestampMs
			if timestampMs < l.timeMs+panelGraceMs {
				return nil, 0
			}
			idleMs = min(idleMs, timestampMs-l.timeMs)
		}
		attempts = append(attempts, attempt)
	}
	slices.Reverse(attempts)
	return attempts, idleMs
}

// postponeAdmissions keeps evidenceTimers sorted, because no attempt was admitted later than these.
func (l *Ledger) postponeAdmissions(attempts []*Attempt, delayMs int64) {
	for _, attempt := range attempts {
		l.preserveProposal(attempt.proposal)
		attempt.admittedAtMs += delayMs
		attempt.evidenceTimer.moveTo(&l.evidenceTimers, attempt)
	}
}

// getStageAgeMs returns the time since the last validators of the stage were asked.
func (l *Ledger) getStageAgeMs(p *proposal) int64 {
	return l.evidenceMs - max(p.available.admittedAtMs, p.widenedAtMs)
}

type lineageTimeout struct {
	members   *validatorset.Set
	timeoutMs int64
}

// listLineageTimeouts returns those of the domain in ascending order.
// They do not change while a block evaluates its proposals.
func (l *Ledger) listLineageTimeouts(d *domain) []lineageTimeout {
	if d.timeoutsHeight != l.header.GetHeight() {
		d.timeoutsHeight, d.lineageTimeouts = l.header.GetHeight(), d.lineageTimeouts[:0]
		for index := range d.Rule.Lineages {
			members := &d.Rule.Lineages[index].Members
			d.lineageTimeouts = append(d.lineageTimeouts, lineageTimeout{members, l.getLineageTimeoutMs(*members)})
		}
		slices.SortFunc(d.lineageTimeouts, func(a, b lineageTimeout) int {
			return cmp.Compare(a.timeoutMs, b.timeoutMs)
		})
	}
	return d.lineageTimeouts
}

// findStageTimeoutMs returns the age from which the stage cannot commit without overdue members.
func (l *Ledger) findStageTimeoutMs(p *proposal, expected policy.Tally) (timeoutMs int64) {
	timeouts := l.listLineageTimeouts(p.domain)
	for ; len(timeouts) > 0 && p.mayBeDecided(expected); timeouts = timeouts[1:] {
		expected.Outstanding, timeoutMs = expected.Outstanding.Subtract(*timeouts[0].members), timeouts[0].timeoutMs
	}
	return timeoutMs
}

// admitLateWidening is called when the timer of a stage that may still decide has fired. It charges the budget and reports true,
// or sets the timer again.
func (l *Ledger) admitLateWidening(p *proposal, expected policy.Tally) bool {
	ageMs, ingresses := l.getStageAgeMs(p), p.available.ingresses
	if remainingMs := l.findStageTimeoutMs(p, expected) - ageMs; remainingMs > 0 {
		// The judges may become faster, so the timeout is computed again when the age has doubled.
		l.setWideningTimer(p, l.steadyMs+min(remainingMs, max(ageMs, panelGraceMs)))
		return false
	}
	for ingress := range ingresses.All() {
		if usage := &l.validators[ingress].wideningUsage; *usage+wideningCost <= maxWideningUsage {
			*usage += wideningCost
			return true
		}
	}
	l.setWideningTimer(p, l.steadyMs+max(ageMs/4, panelGraceMs))
	return false
}

// scheduleWidening starts the timer once half of the validators that were asked last have voted. Its result is that of updateStage.
func (l *Ledger) scheduleWidening(p *proposal, silent validatorset.Set) (irrelevantCount int) {
	added := p.listAsked()
	if p.widenedAtMs != 0 {
		added = added.Subtract(p.panel.Stages[p.stageIndex-1].Members)
	}
	missingCount := l.countVotesUntilHalf(p.domain.Rule, added, silent)
	if p.widenAtMs == 0 && missingCount <= 0 {
		// The second half gets 1.5 times as long as the first has taken, which adapts to hard cases and to queues.
		delayMs := l.getStageAgeMs(p) * 3 / 2
		if !silent.Intersect(l.findSilentZone(p.domain.Rule)).IsEmpty() {
			delayMs = 0
		}
		l.setWideningTimer(p, l.steadyMs+panelGraceMs+delayMs)
	}
	switch {
	case p.votes.getOrderedRejecters().Count() > p.votes.endorsedBy.Count():
		return 0
	case p.widenAtMs == 0:
		return missingCount - 1
	default:
		return validatorset.MaxValidators
	}
}

// IsWideningDueAfter reports whether a widening timer expires once ballots have advanced the steady clock by elapsedMs.
func (l *Ledger) IsWideningDueAfter(elapsedMs int64) bool {
	return len(l.wideningTimers) > 0 && l.wideningTimers[0].atMs <= l.steadyMs+elapsedMs
}

// setWideningTimer replaces the proposal's timer. A widenAtMs of 0 cancels it.
func (l *Ledger) setWideningTimer(p *proposal, widenAtMs int64) {
	p.widenAtMs = widenAtMs
	l.wideningTimers.setTimer(p, &p.wideningTimer, widenAtMs)
}
