package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The reasons for which an attempt is not admitted. Each is returned wrapped, with the values concerned.
var (
	// ErrDuplicateKey means that the log already has an entry for the key. The caller looks it up.
	ErrDuplicateKey = errors.New("idempotency key is already decided")
	// ErrKeyConflict is final.
	ErrKeyConflict = errors.New("idempotency key belongs to an undecided proposal with other content")
	// ErrExpired requires a new signature with a later expiry.
	ErrExpired = errors.New("proposal signature has expired")
	// ErrExpiryTooLate is retryable, because ledger time lags after an outage.
	ErrExpiryTooLate = errors.New("proposal expiry exceeds max_proposal_lifetime_ms")
	// ErrTooManyPending is retryable.
	ErrTooManyPending = errors.New("ingress has too many pending attempts")
	// ErrTooManyVariants is retryable.
	ErrTooManyVariants = errors.New("change must wait for an earlier proposal")
	// ErrUnresponsive is retryable. Only CheckAdmission returns it.
	ErrUnresponsive = errors.New("too few validators are responsive to decide a proposal")
	// ErrStaleConfiguration is retryable: the ingress must prepare the attempt under the configuration in force.
	ErrStaleConfiguration = errors.New("attempt names a configuration that is not in force")
	// ErrUpgradeRequired is retryable.
	ErrUpgradeRequired = errors.New(
		"the log has protocol version 1, and admits proposals again after 'declog governance apply --upgrade'")
	// ErrInvalidAttempt is final.
	ErrInvalidAttempt = errors.New("attempt is invalid")

	errBallotSignature = fmt.Errorf("%w: its ballot has an invalid signature", ErrInvalidAttempt)
	errClientSignature = fmt.Errorf("%w: the client's signature is invalid", ErrInvalidAttempt)
)

// CheckAdmission returns the error with which the current state would refuse a well-formed attempt of the proposal,
// the limit per ingress aside, or ErrUnresponsive or ErrLineageUnavailable. It returns nil if the proposal is pending.
func (l *Ledger) CheckAdmission(signed *pb.SignedProposal, proposalID signing.Digest) error {
	return l.checkAdmission(signed, proposalID, l.newDomainMatcher(signed.GetProposal()))
}

// CheckMatchedAdmission is CheckAdmission for an attempt whose change matches the domain matched, which may be nil, under the attempt's
// configuration. It evaluates no policy while that configuration is in force.
func (l *Ledger) CheckMatchedAdmission(attempt *pb.Attempt, proposalID signing.Digest, matched *genesis.Domain) error {
	if attempt.GetConfigurationSequence() != l.log.Sequence {
		return l.CheckAdmission(attempt.GetSignedProposal(), proposalID)
	}
	return l.checkAdmission(attempt.GetSignedProposal(), proposalID, func() (*domain, error) { return l.current.findDomain(matched), nil })
}

// domainMatcher returns the domain of a proposal, or nil. It fails for a malformed proposal. The policies can take milliseconds.
type domainMatcher func() (*domain, error)

func (l *Ledger) newDomainMatcher(source *pb.Proposal) domainMatcher {
	return func() (*domain, error) {
		change, err := genesis.ValidateProposal(source)
		if err != nil {
			return nil, err
		}
		return l.current.findDomain(l.log.MatchDomain(change)), nil
	}
}

// checkAdmitting returns an error while the ledger admits no attempt at all.
func (l *Ledger) checkAdmitting() error {
	switch {
	case l.IsDraining():
		return ErrEpochEnding
	case l.log.NeedsUpgrade():
		return ErrUpgradeRequired
	default:
		return nil
	}
}

// IsDegraded reports that the responsive validators do not suffice for ordering, or for a commit in some domain.
func (l *Ledger) IsDegraded() bool { return l.isDegraded }

// ListWaitingDomains returns ErrUnresponsive or ErrLineageUnavailable for each domain whose proposals CheckAdmission refuses with it.
// The empty name stands for a change without a domain.
func (l *Ledger) ListWaitingDomains() map[string]error {
	if !l.mayHaveWaitingDomain() {
		return nil
	}
	waiting := map[string]error{"": l.checkWaiting(nil)}
	for _, d := range l.current.domains {
		waiting[d.Name] = l.checkWaiting(d)
	}
	maps.DeleteFunc(waiting, func(_ string, err error) bool { return err == nil })
	return waiting
}

func (l *Ledger) mayHaveWaitingDomain() bool { return l.isDegraded || len(l.outage.logged) > 0 }

func (l *Ledger) checkWaiting(d *domain) error {
	if err := l.checkLineages(d); err != nil {
		return err
	}
	if !l.hasResponsiveSupport(d) {
		return fmt.Errorf("%w: %d of %d", ErrUnresponsive, l.responsive.Count(), len(l.validators))
	}
	return nil
}

func (l *Ledger) checkAdmission(signed *pb.SignedProposal, proposalID signing.Digest, matchDomain domainMatcher) error {
	if l.IsPending(proposalID) {
		return nil
	}
	if err := l.checkKey(signed.GetProposal(), proposalID, signing.HashIdempotencyKey(signed.GetProposal())); err != nil {
		return err
	}
	if err := cmp.Or(l.checkAdmitting(), l.checkResubmittable(signed.GetProposal().GetChange())); err != nil {
		return err
	}
	if err := l.checkThrottle(signed.GetProposal(), matchDomain); err != nil {
		return err
	}
	if l.mayHaveWaitingDomain() {
		d, err := matchDomain()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidAttempt, err)
		}
		if err := l.checkWaiting(d); err != nil {
			return err
		}
	}
	return l.checkExpiry(signed.GetExpiresAtMs())
}

func (l *Ledger) checkKey(source *pb.Proposal, proposalID, keyID signing.Digest) error {
	if l.decidedKeys.getCount(keyID) > 0 {
		return fmt.Errorf("%w: key %q of client %q", ErrDuplicateKey, source.GetIdempotencyKey(), source.GetClient())
	}
	if other := l.proposals[keyID]; other != nil && other.id != proposalID && l.isSignatureConfirmed(other) {
		return fmt.Errorf("%w: key %q of client %q names proposal %s", ErrKeyConflict, source.GetIdempotencyKey(), source.GetClient(), other.id)
	}
	return nil
}

// CheckLifetime returns ErrExpired or ErrExpiryTooLate unless a ledger at timeMs accepts a signature that expires at expiresAtMs.
func CheckLifetime(parameters *pb.Parameters, expiresAtMs, timeMs int64) error {
	if expiresAtMs <= timeMs {
		return fmt.Errorf("%w: expires_at_ms is %d and ledger time is %d", ErrExpired, expiresAtMs, timeMs)
	}
	if lifetimeMs := parameters.GetMaxProposalLifetimeMs(); expiresAtMs-timeMs > lifetimeMs {
		return fmt.Errorf("%w: expires_at_ms is %d ms after ledger time, limit is %d", ErrExpiryTooLate, expiresAtMs-timeMs, lifetimeMs)
	}
	return nil
}

func (l *Ledger) checkExpiry(expiresAtMs int64) error {
	return CheckLifetime(l.log.Parameters, expiresAtMs, l.timeMs)
}

// admitAttempts gives each attempt of the block its position, and admits or ignores it.
func (l *Ledger) admitAttempts(batch *Batch) {
	if len(batch.Attempts) == 0 {
		return
	}
	l.positions.addBlock(l.header.GetHeight(), batch.Attempts, l.steadyMs)
	l.result.Admitted = slices.Grow(l.result.Admitted, len(batch.Attempts))
	candidates := batch.listCandidates(l.log)
	var limit pendingLimit
	for offset := range batch.Attempts {
		ordered, candidate := &batch.Attempts[offset], &candidates[offset]
		position := ballot.Position{Height: l.header.GetHeight(), Offset: uint32(offset)}
		err := l.admitAttempt(ordered, candidate, position, &limit)
		switch {
		case errors.Is(err, errBallotSignature):
			l.result.Ignored = append(l.result.Ignored, Ignored{AttemptID: ordered.ID, Ingress: UnknownIngress, Err: err})
		case err == nil || l.attempts[ordered.ID] != nil:
			l.result.Admitted = append(l.result.Admitted, ordered.ID)
		default:
			l.result.Ignored = append(l.result.Ignored, Ignored{AttemptID: ordered.ID, Ingress: ordered.Ingress, Err: err})
		}
	}
}

func (l *Ledger) admitAttempt(ordered *BatchAttempt, candidate *candidate, position ballot.Position, limit *pendingLimit) error {
	if candidate.err != nil {
		return candidate.err
	}
	signed, ingress := ordered.Attempt.GetSignedProposal(), ordered.Ingress
	rival := l.proposals[candidate.keyID]
	if l.preserveProposal(rival); rival != nil {
		if err := l.authenticateRival(rival, authenticitySubject{l.log, candidate.id, ordered.Attempt}); err != nil {
			return err
		}
	}
	if err := l.checkKey(signed.GetProposal(), candidate.id, candidate.keyID); err != nil {
		return err
	}
	if err := cmp.Or(l.checkExpiry(signed.GetExpiresAtMs()), l.checkRetryBound(ordered.Attempt), l.checkReplay(ordered.ID, signed.GetExpiresAtMs())); err != nil {
		return err
	}
	if err := l.checkAdmitting(); err != nil {
		return err
	}
	if attempt := l.attempts[ordered.ID]; attempt != nil && attempt.ingresses.Contains(ingress) {
		return nil
	}
	p := l.proposals[candidate.keyID]
	// Votes under two configurations must not mix. A proposal whose evidence is available keeps the one that it pinned.
	if p != nil && p.configuration != l.current && p.available != nil {
		return fmt.Errorf("%w: proposal %s is available under configuration %d", ErrTooManyPending, p.id, p.configuration.Sequence)
	}
	panelNumber, isPinned := l.FindPinnedPanel(candidate.keyID)
	if !isPinned {
		panelNumber = ordered.Attempt.GetPanel()
	}
	if p != nil && (l.isStale(p) || p.configuration != l.current) {
		// A client chooses its expiry, and a leader can withhold a dissent until then. So an expired proposal always counts.
		l.removeProposal(p, l.isStale(p) && p.needsVotes() || l.hasUsedInterruptedDraw(p))
		p = nil
	}
	// Votes count for all attempts and the log keeps one bundle, so a second salt could make their rationales unreadable.
	if p != nil && !bytes.Equal(p.signed.GetSaltDigest(), signed.GetSaltDigest()) {
		return fmt.Errorf("%w: proposal %s has another salt_digest until it is decided or expires", ErrTooManyPending, p.id)
	}
	replaced, err := l.findReplacedAttempt(p, signed, ingress)
	if err == nil && replaced == nil {
		err = limit.checkIngress(l, ingress, p == nil)
	}
	if err == nil {
		err = l.checkPendingVariants(p, l.current.findDomain(candidate.domain), signed.GetProposal(),
			candidate.hasStandingApproval)
	}
	if err != nil {
		return err
	}

	if p == nil {
		if err := cmp.Or(l.checkThrottle(signed.GetProposal(), l.newDomainMatcher(signed.GetProposal())), l.checkResubmittable(signed.GetProposal().GetChange())); err != nil {
			return err
		}
		p = l.createProposal(candidate, ordered, position)
		p.stage = newStage(candidate.domain.FindPanel(panelNumber), ordered.Attempt)
	} else if signed.GetExpiresAtMs() < p.signed.GetExpiresAtMs() {
		p.signed, p.encodedSigned = signed, ordered.encoded.SignedProposal
	}
	attempt := l.attempts[ordered.ID]
	if attempt == nil {
		if attempt = &p.firstAttempt; attempt.proposal != nil {
			attempt = new(Attempt)
		}
		*attempt = Attempt{
			ID: ordered.ID, ProposalID: p.id, Header: ordered.Attempt, Encoded: ordered.encoded.Attempt, encodedSigned: ordered.encoded.SignedProposal,
			Position: position, proposal: p, isVerified: rival != nil,
			hasStandingApproval: candidate.hasStandingApproval, skipped: candidate.skipped,
		}
		l.addAttempt(attempt)
	}
	l.addIngress(attempt, ingress)
	l.history.recordAdmission(l.timeMs)
	if replaced != nil {
		l.removeIngress(replaced, ingress)
	}
	return nil
}

// findReplacedAttempt returns the ingress's attempt of p that a new one replaces, or nil. p may be nil.
// The first available attempt is never replaced, so that an ingress cannot abort an unfavorable vote.
func (l *Ledger) findReplacedAttempt(p *proposal, signed *pb.SignedProposal, ingress int) (*Attempt, error) {
	if p != nil {
		index := slices.IndexFunc(p.attempts, func(a *Attempt) bool { return a != p.available && a.ingresses.Contains(ingress) })
		if index >= 0 {
			// Any leader can order an old ballot again.
			if expiresAtMs := p.attempts[index].Header.GetSignedProposal().GetExpiresAtMs(); expiresAtMs > signed.GetExpiresAtMs() {
				return nil, fmt.Errorf("%w: validator %d has an attempt of proposal %s with the later expiry %d", ErrTooManyPending, ingress, p.id, expiresAtMs)
			}
			return p.attempts[index], nil
		}
	}
	return nil, nil
}

func (l *Ledger) createProposal(candidate *candidate, ordered *BatchAttempt, position ballot.Position) *proposal {
	p := l.spareProposals.takeValue()
	p.identity, p.signed, p.encodedSigned = candidate.identity, ordered.Attempt.GetSignedProposal(), ordered.encoded.SignedProposal
	p.configuration, p.domain, p.firstPosition = l.current, l.current.findDomain(candidate.domain), position
	p.variantKeys, p.isCanary = candidate.variantKeys, candidate.isCanary
	if p.bypassReason = l.findBypassReason(p.domain); p.needsVotes() && !p.isObservation() &&
		(l.isAtAttemptLimit(p.changeID) || l.hasUsedVariantAttempts(p.domain, p.signed.GetProposal(), candidate.hasStandingApproval)) {
		l.limitAttempt(p, ordered.Attempt)
	}
	l.addProposal(p)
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
func (l *Ledger) addIngress(attempt *Attempt, ingress int) {
	attempt.ingresses.Add(ingress)
	l.attemptsByIngress[ingress]++
	if !attempt.isAvailable {
		attempt.admittedAtMs = l.evidenceMs
		attempt.evidenceTimer.moveTo(&l.evidenceTimers, attempt)
	}
}

// removeIngress drops the attempt unless another ingress has also ordered it.
func (l *Ledger) removeIngress(attempt *Attempt, ingress int) {
	attempt.ingresses.Remove(ingress)
	l.attemptsByIngress[ingress]--
	if attempt.ingresses.IsEmpty() {
		l.dropAttempt(attempt)
	}
}
