package version1

import (
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// pendingAttempt is the live state of a pending attempt.
type pendingAttempt struct {
	proposal    *proposal
	isAvailable bool
	// isVerified is set if the ledger itself has found the attempt authentic.
	isVerified          bool
	StoredBy, CheckedBy validatorset.Set

	ID     signing.Digest
	Header *pb.Attempt
	// Position is where the attempt was admitted. It resolves for as long as the attempt is pending.
	Position ballot.Position

	// ingresses holds the validators that ordered the attempt and have not replaced it.
	ingresses validatorset.Set
	// admittedAtMs is by the evidence clock.
	admittedAtMs         int64
	order, evidenceTimer link
}

// identity holds the digests of a proposal, its idempotency key and its change.
type identity struct {
	id, keyID, changeID signing.Digest
}

func identifyProposal(source *pb.Proposal) identity {
	return identity{id: signing.HashProposal(source), keyID: signing.HashIdempotencyKey(source), changeID: signing.HashEncodedChange(signing.Marshal(source.GetChange()))}
}

// proposal is an undecided proposal. It is pending while it has attempts. If they are all dropped after a dissent,
// it is dormant until its expiry: it keeps its votes, so that a retry is not a second draw.
type proposal struct {
	isChanged, isCanary bool
	// bypassReason is set if the proposal escalates, once it is available, without votes.
	bypassReason pb.EscalationReason
	// abortReason is set if governance made the proposal escalate, whatever its votes, after its admission.
	abortReason pb.EscalationReason
	votes       voteTable

	// available is the attempt that became available first, at availableAtMs by the domain's vote clock.
	// Widening resets that time.
	available     *pendingAttempt
	availableAtMs int64
	// configuration was in force at the admission.
	configuration *configuration
	// domain is nil if the change matches no single domain.
	domain *domain
	// confirmAtMs is the steady clock's time for the next confirmation request, or 0 if none is scheduled.
	confirmAtMs int64
	stage

	identity
	// signed is the admitted signature with the earliest expiry.
	signed                  *pb.SignedProposal
	firstPosition           ballot.Position
	attempts                []*pendingAttempt
	voteTimer, confirmTimer link
	canaryOrder             link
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

func compareProposals(a, b *proposal) int { return a.firstPosition.Compare(b.firstPosition) }

func compareAttempts(a, b *pendingAttempt) int { return a.Position.Compare(b.Position) }

// listProposals returns the pending and the dormant proposals in ascending order of first position.
func (l *Ledger) listProposals() []*proposal {
	// Proposals are nearly in order by their attempts, which makes the sort cheap.
	proposals := make([]*proposal, 0, len(l.proposals))
	for attempt := range iterateList[*pendingAttempt](&l.attemptOrder) {
		if attempt.proposal.attempts[0] == attempt {
			proposals = append(proposals, attempt.proposal)
		}
	}
	proposals = slices.AppendSeq(proposals, maps.Keys(l.dormant))
	slices.SortFunc(proposals, compareProposals)
	return proposals
}

// addProposal registers a proposal that has no attempt yet.
func (l *Ledger) addProposal(p *proposal) {
	l.proposals[p.keyID] = p
	p.configuration.proposalCount++
	if p.domain != nil && p.domain.Rule != nil {
		p.panel = p.domain.Rule.SelectPanel(p.id)
	}
	if p.needsVotes() {
		p.votes.excluded = p.configuration.Quarantined
		p.votes.obligationCount = uint32(len(p.domain.Policy.Source.GetObligations()))
		p.votes.byzantineCount = l.log.ByzantineCount
		l.drawsByChange[p.changeID]++
	}
	p.isCanary = p.configuration.FindClient(p.signed.GetProposal().GetClient()).HasRole(pb.Role_ROLE_CANARY)
	if p.isCanary && p.needsVotes() {
		p.canaryOrder.moveTo(&p.domain.canaries, p)
	}
}

// removeProposal closes the proposal's attempts and forgets it. isPenalized adds its change to the cooldown.
func (l *Ledger) removeProposal(p *proposal, isPenalized bool) {
	for _, attempt := range p.attempts {
		l.closeAttempt(attempt)
	}
	p.attempts, p.available = nil, nil
	p.canaryOrder.remove()
	p.voteTimer.remove()
	p.confirmTimer.remove()
	p.cancelWidening()
	p.configuration.proposalCount--
	delete(l.proposals, p.keyID)
	delete(l.pending, p.id)
	delete(l.dormant, p)
	if p.needsVotes() {
		if l.drawsByChange[p.changeID]--; l.drawsByChange[p.changeID] == 0 {
			delete(l.drawsByChange, p.changeID)
		}
	}
	if isPenalized {
		l.cooldown.exact.addDigest(p.changeID, l.timeMs)
	}
}

// addAttempt registers an attempt that has no ingress yet. Attempts must be added in ascending order of position.
func (l *Ledger) addAttempt(attempt *pendingAttempt) {
	p := attempt.proposal
	p.attempts = append(p.attempts, attempt)
	l.pending[p.id] = p
	delete(l.dormant, p)
	l.attempts[attempt.ID] = attempt
	attempt.order.moveTo(&l.attemptOrder, attempt)
	l.positions.pinAttempt(attempt)
	if !attempt.isVerified {
		l.unauthenticated = append(l.unauthenticated, attempt)
	}
}

// closeAttempt unregisters an attempt, except from its proposal.
func (l *Ledger) closeAttempt(attempt *pendingAttempt) {
	delete(l.attempts, attempt.ID)
	attempt.order.remove()
	attempt.evidenceTimer.remove()
	l.positions.unpinAttempt(attempt, l.steadyMs)
	for ingress := range attempt.ingresses.All() {
		l.attemptsByIngress[ingress]--
	}
}

// dropAttempt closes an attempt without an entry.
func (l *Ledger) dropAttempt(attempt *pendingAttempt) {
	l.closeAttempt(attempt)
	p := attempt.proposal
	p.attempts = slices.DeleteFunc(p.attempts, func(other *pendingAttempt) bool { return other == attempt })
	switch {
	case len(p.attempts) > 0:
	case p.votes.hasDissent():
		delete(l.pending, p.id)
		l.dormant[p] = struct{}{}
	default:
		l.removeProposal(p, false)
	}
}

// dropUnavailable drops the attempts that have reached the evidence timeout.
func (l *Ledger) dropUnavailable() {
	var expired []*pendingAttempt
	for attempt := range iterateList[*pendingAttempt](&l.evidenceTimers) {
		if l.evidenceMs-attempt.admittedAtMs < l.log.Parameters.GetEvidenceTimeoutMs() {
			break
		}
		expired = append(expired, attempt)
	}
	slices.SortFunc(expired, compareAttempts)
	for _, attempt := range expired {
		l.dropAttempt(attempt)
	}
}

// isStale reports whether the proposal is unavailable and its votes may rest on attestations that are no longer fresh.
func (l *Ledger) isStale(p *proposal) bool {
	return p.available == nil && p.signed.GetExpiresAtMs() <= l.timeMs
}

// expireDormant moves the changes of stale dormant proposals to the cooldown.
func (l *Ledger) expireDormant() {
	var expired []*proposal
	for p := range l.dormant {
		if l.isStale(p) {
			expired = append(expired, p)
		}
	}
	slices.SortFunc(expired, compareProposals)
	for _, p := range expired {
		l.removeProposal(p, true)
	}
}
