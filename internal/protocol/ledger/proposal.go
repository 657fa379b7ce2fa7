package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Attempt is the live state of a pending attempt. Callers must not modify it.
type Attempt struct {
	proposal    *proposal
	isAvailable bool
	// isVerified is set if the ledger itself has found the attempt authentic.
	isVerified bool
	// hasStandingApproval is the result of mayHaveStandingApproval.
	hasStandingApproval bool
	// admittedAtMs is by the evidence clock.
	admittedAtMs int64
	// skipped is the result of DecodeSkippedMembers, which each evaluation reads.
	skipped             validatorset.Set
	StoredBy, CheckedBy validatorset.Set

	ID, ProposalID signing.Digest
	Header         *pb.Attempt
	// Encoded is the encoding of Header, and encodedSigned that of its SignedProposal.
	Encoded, encodedSigned []byte
	// Position is where the attempt was admitted. It resolves for as long as the attempt is pending.
	Position ballot.Position

	// ingresses holds the validators that ordered the attempt and have not replaced it.
	ingresses            validatorset.Set
	order, evidenceTimer link[Attempt]
}

// IsAvailable reports whether an ordering quorum has stored its shards and more than f validators have checked them.
func (a *Attempt) IsAvailable() bool { return a.isAvailable }

// NeedsVotes reports false if the proposal was uncalibrated, suspended or over the attempt limit at its admission.
func (a *Attempt) NeedsVotes() bool { return a.proposal.needsVotes() }

// NeedsVoteOf is NeedsVotes, but true for an objection check. It also reports false if the validator has been quarantined since the admission.
func (a *Attempt) NeedsVoteOf(validator int) bool {
	return a.proposal.recordsVotes() && !a.proposal.votes.excluded.Contains(validator)
}

// GetVerdict returns the validator's ordered verdict on the attempt's proposal, deferred or not, or
// VERDICT_UNSPECIFIED.
func (a *Attempt) GetVerdict(validator int) pb.Verdict {
	return a.proposal.votes.getOrderedVerdict(validator)
}

// ListUnconfirmed returns the citations that are not yet valid and that the validator has neither cited nor confirmed.
// Those of rejections come first.
func (a *Attempt) ListUnconfirmed(validator int) []ballot.Confirmation {
	return a.proposal.votes.listUnconfirmed(validator)
}

// identity holds the digests of a proposal, its idempotency key and its change.
type identity struct {
	id, keyID, changeID signing.Digest
}

func identifyProposal(source *pb.Proposal, encodedProposal, encodedChange []byte) identity {
	return identity{id: signing.HashEncodedProposal(encodedProposal), keyID: signing.HashIdempotencyKey(source), changeID: signing.HashEncodedChange(encodedChange)}
}

// proposal is an undecided proposal. It is pending while it has attempts.
//
// Invariants:
//
//  1. An idempotency key has at most one proposal.
//  2. All attempts share votes, panel and configuration, so a retry is not a second draw, and votes under two configurations never mix.
//  3. available is nil or an element of attempts. Once set, it changes only in removeProposal.
//  4. Only an available proposal gets an entry, and only after confirmSignature.
//  5. An attempt that is not known to be authentic is the only one; see authentication.go.
//
// States:
//
//	State        Condition                   Next state
//	unavailable  attempts, available == nil  available, by markAvailable. Without attempts: dormant if needsVotes, else removed
//	dormant      no attempts                 unavailable, at a retry; removed, at the expiry of signed
//	available    available != nil            removed, by decideProposal
//	removed      not in Ledger.proposals     none
//
// A forged attempt or the end of the epoch can remove a proposal without an entry. A retry replaces one that is not available
// if it has expired or its configuration is no longer in force.
type proposal struct {
	// The fields up to votes are those that each vote reads.
	isChanged, isCanary, isRemoved bool
	// isBeyondAttemptLimit is set if the votes can only refuse the proposal. With a bypassReason, they are those of an objection check.
	isBeyondAttemptLimit bool
	// bypassReason is set if the proposal escalates, once it is available, without votes.
	bypassReason pb.EscalationReason
	// abortReason is set if governance made the proposal escalate, whatever its votes, after its admission.
	abortReason pb.EscalationReason
	// votedOnNumber is one more than the index in blockStatements.votedOn, or 0.
	votedOnNumber uint32
	// domain is nil if the change matches no single domain.
	domain        *domain
	firstPosition ballot.Position
	stage
	votes voteTable

	// available is the attempt that became available first, at availableAtMs by the domain's vote clock.
	// Widening resets that time.
	available     *Attempt
	availableAtMs int64
	// configuration was in force at the admission.
	configuration *configuration
	// confirmAtMs is the steady clock's time for the next confirmation request, or 0 if none is scheduled.
	confirmAtMs                    int64
	confirmationTimer, expiryTimer timerNumber
	// confirmationDeadlineMs is the steady clock's time from which unconfirmed votes delay only a commit, or 0 until they first delay the decision.
	confirmationDeadlineMs int64
	// refutations has at most one element per rejecter, in order of first use.
	refutations []refutation
	// retryNotices holds the validators that repeat a failed judge call without waiting for a recovery.
	retryNotices validatorset.Set
	// failureNotices holds the validators whose judges have failed on the case since their recovery.
	failureNotices validatorset.Set
	// graceEndMs is the vote clock's time until which absent validators count toward the backlog, after that clock has stopped; or 0.
	graceEndMs int64
	// extraWaitMs counts toward a canary's wait for votes, in addition to the time of the vote clock.
	extraWaitMs int64

	identity
	// variantKeys are the keys of Ledger.drawsByVariant that count the proposal, unless it is a canary or takes no
	// votes.
	variantKeys []signing.Digest
	// signed is the admitted signature with the earliest expiry, and encodedSigned its encoding.
	signed                 *pb.SignedProposal
	encodedSigned          []byte
	attempts               []*Attempt
	voteTimer, canaryOrder link[proposal]
	order                  link[proposal]
	// preserved is the encoding that Ledger.draft needs, from the first change until the draft has taken it.
	preserved string

	// firstAttempt and attemptsArray spare most proposals two allocations.
	attemptsArray [1]*Attempt
	firstAttempt  Attempt
}

func (p *proposal) needsVotes() bool {
	return p.bypassReason == pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED
}

func (p *proposal) isAborted() bool {
	return p.abortReason != pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED
}

func (p *proposal) getPolicyDigest() []byte {
	if p.domain == nil {
		return nil
	}
	return p.domain.GetPolicyDigest()
}

func isCanary(log *genesis.Log, source *pb.Proposal) bool {
	return log.FindClient(source.GetClient()).HasRole(pb.Role_ROLE_CANARY)
}

func compareProposals(a, b *proposal) int { return a.firstPosition.Compare(b.firstPosition) }

func compareAttempts(a, b *Attempt) int { return a.Position.Compare(b.Position) }

// listProposals returns the pending and the dormant proposals in ascending order of first position.
func (l *Ledger) listProposals() []*proposal {
	proposals := make([]*proposal, 0, len(l.proposals))
	for p := range l.proposalOrder.listValues() {
		if !p.isRemoved {
			proposals = append(proposals, p)
		}
	}
	return proposals
}

// listProposalsToChange is listProposals for a caller that may change any of them.
func (l *Ledger) listProposalsToChange() []*proposal {
	proposals := l.listProposals()
	for _, p := range proposals {
		l.preserveProposal(p)
	}
	return proposals
}

// addProposal registers a proposal that has no attempt yet. Proposals must be added in order of first position.
func (l *Ledger) addProposal(p *proposal) {
	l.proposals[p.keyID], p.attempts = p, p.attemptsArray[:0]
	p.order.moveTo(&l.proposalOrder, p)
	p.configuration.proposalCount++
	if p.recordsVotes() {
		p.votes.excluded, p.votes.citationTable = l.findExcluded(p), newCitationTable(len(l.validators))
		p.votes.obligationCount = uint32(len(p.domain.Policy.Source.GetObligations()))
		p.votes.byzantineCount = l.log.ByzantineCount
	}
	if p.needsVotes() {
		l.drawsByChange[p.changeID]++
		l.countPendingVariant(p, 1)
	}
	if p.isCanary && p.needsVotes() {
		p.canaryOrder.moveTo(&p.domain.canaries, p)
	}
}

// removeProposal closes the proposal's attempts and forgets it. isPenalized adds its change to the cooldown.
func (l *Ledger) removeProposal(p *proposal, isPenalized bool) {
	l.preserveProposal(p)
	if p.isRemoved = true; p.preserved == "" {
		p.order.remove()
	}
	for _, attempt := range p.attempts {
		l.closeAttempt(attempt)
	}
	isPenalized = isPenalized && !p.hasObjectionCheck()
	hasStandingApproval := p.mayHaveStandingApproval()
	p.attempts, p.available, p.votes.deferred.attachments = nil, nil, nil
	p.canaryOrder.remove()
	p.voteTimer.remove()
	l.setConfirmationTimer(p, 0)
	l.setWideningTimer(p, 0)
	p.configuration.proposalCount--
	delete(l.proposals, p.keyID)
	delete(l.pending, p.id)
	l.dormant.setTimer(p, &p.expiryTimer, 0)
	if p.needsVotes() {
		if l.drawsByChange[p.changeID]--; l.drawsByChange[p.changeID] == 0 {
			delete(l.drawsByChange, p.changeID)
		}
		l.countPendingVariant(p, -1)
	}
	if isPenalized {
		l.cooldown.exact.addDigest(p.changeID, l.getMonotonicTimeMs())
		l.countVariantDraw(p, hasStandingApproval)
	}
}

// addAttempt registers an attempt that has no ingress yet. Attempts must be added in ascending order of position.
func (l *Ledger) addAttempt(attempt *Attempt) {
	p := attempt.proposal
	p.attempts = append(p.attempts, attempt)
	l.pending[p.id] = p
	l.dormant.setTimer(p, &p.expiryTimer, 0)
	l.attempts[attempt.ID] = attempt
	attempt.order.moveTo(&l.attemptOrder, attempt)
	l.positions.pinAttempt(attempt)
	if !attempt.isVerified {
		l.unauthenticated = append(l.unauthenticated, attempt)
	}
}

// closeAttempt unregisters an attempt, except from its proposal.
func (l *Ledger) closeAttempt(attempt *Attempt) {
	delete(l.attempts, attempt.ID)
	attempt.order.remove()
	attempt.evidenceTimer.remove()
	l.positions.unpinAttempt(attempt, l.steadyMs)
	for ingress := range attempt.ingresses.All() {
		l.attemptsByIngress[ingress]--
	}
	l.result.Closed = append(l.result.Closed, attempt.ID)
}

// dropAttempt closes an attempt without an entry.
func (l *Ledger) dropAttempt(attempt *Attempt) {
	p := attempt.proposal
	l.preserveProposal(p)
	l.closeAttempt(attempt)
	p.attempts = slices.DeleteFunc(p.attempts, func(other *Attempt) bool { return other == attempt })
	switch {
	case len(p.attempts) > 0:
	case p.needsVotes():
		delete(l.pending, p.id)
		l.markDormant(p)
	default:
		l.removeProposal(p, false)
	}
}

// markDormant schedules the expiry of a proposal without attempts.
func (l *Ledger) markDormant(p *proposal) {
	l.dormant.setTimer(p, &p.expiryTimer, p.signed.GetExpiresAtMs())
}

// dropUnavailable drops the attempts that have reached the evidence timeout.
func (l *Ledger) dropUnavailable() {
	var expired []*Attempt
	for attempt := range l.evidenceTimers.listValues() {
		if l.evidenceMs-attempt.admittedAtMs < l.log.Parameters.GetEvidenceTimeoutMs() {
			break
		}
		expired = append(expired, attempt)
	}
	slices.SortFunc(expired, compareAttempts)
	for _, attempt := range expired {
		if l.confirmSignature(attempt.proposal) {
			l.dropAttempt(attempt)
		}
	}
}

// isStale reports whether the proposal is unavailable and its votes may rest on attestations that are no longer fresh.
func (l *Ledger) isStale(p *proposal) bool {
	return p.available == nil && p.signed.GetExpiresAtMs() <= l.timeMs
}

// expireDormant moves the changes of stale dormant proposals to the cooldown.
func (l *Ledger) expireDormant() {
	var expired []*proposal
	l.dormant.visitDue(0, l.timeMs, func(p *proposal) { expired = append(expired, p) })
	slices.SortFunc(expired, compareProposals)
	for _, p := range expired {
		l.removeProposal(p, true)
	}
}
