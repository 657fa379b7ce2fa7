package version1

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// admitAttempts gives each attempt of the block its position, and admits or ignores it.
func (l *Ledger) admitAttempts(batch *decodedPayload) {
	if len(batch.Attempts) == 0 {
		return
	}
	l.positions.addBlock(l.header.GetHeight(), batch.Attempts, l.steadyMs)
	for offset := range batch.Attempts {
		if ordered := &batch.Attempts[offset]; ordered.IsSigned && isWellFormed(l.log, ordered.Attempt) {
			l.admitAttempt(ordered, ballot.Position{Height: l.header.GetHeight(), Offset: uint32(offset)})
		}
	}
}

func (l *Ledger) isKeyFree(proposed identity) bool {
	other := l.proposals[proposed.keyID]
	return l.decidedKeys.getCount(proposed.keyID) == 0 && (other == nil || other.id == proposed.id || !l.hasAuthenticAttempts(other))
}

func (l *Ledger) isExpiryAdmissible(expiresAtMs int64) bool {
	return expiresAtMs > l.timeMs && expiresAtMs-l.timeMs <= l.log.Parameters.GetMaxProposalLifetimeMs() &&
		!slices.ContainsFunc(l.history.expiryRanges, func(r expiryRange) bool { return r.isRevoked && r.firstMs <= expiresAtMs && expiresAtMs <= r.lastMs })
}

func (l *Ledger) admitAttempt(ordered *orderedAttempt, position ballot.Position) {
	signed, ingress := ordered.Attempt.GetSignedProposal(), ordered.Ingress
	proposed := identifyProposal(signed.GetProposal())
	rival := l.proposals[proposed.keyID]
	if rival != nil && !l.authenticateRival(rival, ordered) || !l.isKeyFree(proposed) || !l.isExpiryAdmissible(signed.GetExpiresAtMs()) || l.isEpochEnding() {
		return
	}
	if attempt := l.attempts[ordered.ID]; attempt != nil && attempt.ingresses.Contains(ingress) {
		return
	}
	p := l.proposals[proposed.keyID]
	// Votes under two configurations must not mix. A proposal whose evidence is available keeps the one that it pinned.
	if p != nil && p.configuration != l.current && p.available != nil {
		return
	}
	if p != nil && (l.isStale(p) || p.configuration != l.current) {
		l.removeProposal(p, p.votes.hasDissent())
		p = nil
	}
	replaced, hasRoom := l.findReplacedAttempt(p, signed, ingress)
	if !hasRoom || p == nil && l.throttle.isThrottled(signed.GetProposal().GetClient()) {
		return
	}
	if p == nil {
		p = l.createProposal(proposed, ordered, position)
	} else if signed.GetExpiresAtMs() < p.signed.GetExpiresAtMs() {
		p.signed = signed
	}
	attempt := l.attempts[ordered.ID]
	if attempt == nil {
		attempt = &pendingAttempt{ID: ordered.ID, Header: ordered.Attempt, Position: position, proposal: p, isVerified: rival != nil}
		l.addAttempt(attempt)
	}
	l.addIngress(attempt, ingress)
	l.history.recordAdmission(l.timeMs)
	if replaced != nil {
		l.removeIngress(replaced, ingress)
	}
}

// findReplacedAttempt returns the ingress's attempt of p that a new one replaces, or nil. p may be nil.
func (l *Ledger) findReplacedAttempt(p *proposal, signed *pb.SignedProposal, ingress int) (replaced *pendingAttempt, hasRoom bool) {
	if p != nil {
		if index := slices.IndexFunc(p.attempts, func(a *pendingAttempt) bool { return a != p.available && a.ingresses.Contains(ingress) }); index >= 0 {
			return p.attempts[index], p.attempts[index].Header.GetSignedProposal().GetExpiresAtMs() <= signed.GetExpiresAtMs()
		}
	}
	return nil, l.attemptsByIngress[ingress] < l.log.Parameters.GetMaxPendingPerIngress()
}

func (l *Ledger) createProposal(proposed identity, ordered *orderedAttempt, position ballot.Position) *proposal {
	p := &proposal{
		identity: proposed, signed: ordered.Attempt.GetSignedProposal(),
		configuration: l.current, domain: l.current.findDomain(l.log.FindDomainByPolicy(ordered.Attempt.GetPolicyDigest())), firstPosition: position,
	}
	switch {
	case !l.isCalibrated(p.domain):
		p.bypassReason = pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
	case l.GetGovernance().FindSuspension(p.domain.Name) != nil:
		p.bypassReason = pb.EscalationReason_ESCALATION_REASON_SUSPENDED
	case l.isAtAttemptLimit(p.changeID):
		p.bypassReason = pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT
	}
	l.addProposal(p)
	l.throttle.addCounts(p, 1, 0)
	return p
}

// isAtAttemptLimit first removes the forged attempts if they could make the difference.
func (l *Ledger) isAtAttemptLimit(changeID signing.Digest) bool {
	cooldownCount, limit := l.cooldown.getCount(changeID), l.log.Parameters.GetMaxAttemptsPerChange()
	if cooldownCount >= limit {
		return true
	}
	if l.drawsByChange[changeID] < limit-cooldownCount {
		return false
	}
	l.authenticateOlderThan(0)
	return l.drawsByChange[changeID] >= limit-cooldownCount
}

// addIngress charges the attempt to an ingress and restarts its evidence timeout. A client that retries elsewhere
// with the same signature produces the same attempt, and the new ingress needs the full time to deliver the evidence.
func (l *Ledger) addIngress(attempt *pendingAttempt, ingress int) {
	attempt.ingresses.Add(ingress)
	l.attemptsByIngress[ingress]++
	if !attempt.isAvailable {
		attempt.admittedAtMs = l.evidenceMs
		attempt.evidenceTimer.moveTo(&l.evidenceTimers, attempt)
	}
}

// removeIngress drops the attempt unless another ingress has also ordered it.
func (l *Ledger) removeIngress(attempt *pendingAttempt, ingress int) {
	attempt.ingresses.Remove(ingress)
	l.attemptsByIngress[ingress]--
	if attempt.ingresses.IsEmpty() {
		l.dropAttempt(attempt)
	}
}
