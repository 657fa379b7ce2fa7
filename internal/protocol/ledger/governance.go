package ledger

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// configuration is the one in force, or an earlier one that proposals pin.
type configuration struct {
	*genesis.Log
	// domains is parallel to Log.ListDomains.
	domains       []*domain
	proposalCount int
}

// findDomain returns the state of one of the configuration's domains, or nil for nil.
func (c *configuration) findDomain(source *genesis.Domain) *domain {
	if source == nil {
		return nil
	}
	return c.domains[slices.IndexFunc(c.domains, func(d *domain) bool { return d.Name == source.Name })]
}

// RejectedAction is an ordered governance action that made no entry. For a membership change, ErrEpochEnding
// means that its entry, or that of an earlier one, is yet to come.
type RejectedAction struct {
	ActionID signing.Digest
	Ingress  int
	Err      error
}

// GetGovernance returns the configuration and the suspensions in force.
func (l *Ledger) GetGovernance() governance.State {
	return governance.State{
		Log: l.log, Suspensions: l.suspensions, Restrictions: l.restrictions, RedactedItems: l.redactedItems, RedactedBundles: l.redactedBundles,
	}
}

// FindConfiguration returns the configuration with the given sequence if it is in force or pinned, or nil.
func (l *Ledger) FindConfiguration(sequence uint64) *genesis.Log {
	if found := l.findConfiguration(sequence); found != nil {
		return found.Log
	}
	return nil
}

func (l *Ledger) findConfiguration(sequence uint64) *configuration {
	for _, candidate := range l.configurations {
		if candidate.Sequence == sequence {
			return candidate
		}
	}
	return nil
}

// addConfiguration puts log in force.
func (l *Ledger) addConfiguration(log *genesis.Log) {
	l.log, l.current = log, &configuration{Log: log}
	for _, source := range log.ListDomains() {
		l.current.domains = append(l.current.domains, newDomain(log, source))
	}
	l.configurations, l.domains = append(l.configurations, l.current), append(l.domains, l.current.domains...)
	l.updateResponsive()
}

// pruneConfigurations forgets the earlier configurations that no proposal pins.
func (l *Ledger) pruneConfigurations() {
	if len(l.configurations) == 1 {
		return
	}
	l.configurations = slices.DeleteFunc(l.configurations, func(c *configuration) bool { return c != l.current && c.proposalCount == 0 })
	l.domains = nil
	for _, c := range l.configurations {
		l.domains = append(l.domains, c.domains...)
	}
}

// listActionBallots yields each validator's first ballot with an action, which bounds the work that one can cause.
func (l *Ledger) listActionBallots(batch *Batch) iter.Seq[*pb.Ballot] {
	return func(yield func(*pb.Ballot) bool) {
		var ingresses validatorset.Set
		for _, record := range batch.Ballots {
			encoded, ingress := record.Ballot.GetSignedAction(), int(record.Ballot.GetValidator())
			if len(encoded) == 0 || len(encoded) > maxBallotActionBytes || !record.IsValid || ingresses.Contains(ingress) {
				continue
			}
			ingresses.Add(ingress)
			if !yield(record.Ballot) {
				return
			}
		}
	}
}

func (l *Ledger) applyActions(batch *Batch) {
	l.pruneActionPrefixes()
	var hasAssembledAction bool
	for source := range l.listActionBallots(batch) {
		encoded, ingress := source.GetSignedAction(), int(source.GetValidator())
		if part := l.decodeActionPart(source); part != nil {
			if part.GetLast() && hasAssembledAction { // A block decodes one such action. The ingress sends the part again.
				continue
			}
			if encoded = l.appendActionPart(source, part); encoded == nil {
				continue
			}
			hasAssembledAction = true
		}
		signed := &pb.SignedAction{}
		if l.decodeOrdered(encoded, signed) != nil {
			continue
		}
		if err := l.applyAction(signed, ingress); err != nil {
			l.result.RejectedActions = append(l.result.RejectedActions, RejectedAction{ActionID: signing.HashAction(signed.GetAction()), Ingress: ingress, Err: err})
		}
	}
}

func (l *Ledger) applyAction(signed *pb.SignedAction, ingress int) error {
	keyID := signing.HashActionKey(signed.GetAction())
	if l.resolutions.getCount(keyID) > 0 {
		return fmt.Errorf("%w: the entry is already resolved, labelled or withdrawn, or the log already has the waiver or restriction", governance.ErrSuperseded)
	}
	if signed.GetAction().GetChange() != nil && l.IsEpochEnding() {
		return ErrEpochEnding
	}
	next, record, err := l.GetGovernance().Apply(signed, l.frontier.End(), l.timeMs)
	if err == nil {
		err = l.checkTeamResolution(&pb.SignedAction{Action: signed.GetAction(), Signatures: record.GetSignatures(), Receipt: signed.GetReceipt()})
	}
	if err == nil {
		err = CheckConversion(signed.GetAction(), next.Log, l.ListUnconvertedValidators())
	}
	if err == nil {
		err = governance.CheckUpgraded(l.log, signed.GetAction(), l.GetUpgraded())
	}
	if err == nil {
		err = l.confirmTeamApproval(signed.GetAction().GetResolution(), ingress)
	}
	if err != nil {
		return err
	}
	if next.Log.GetEpoch() != l.log.GetEpoch() {
		l.startDrain(signed)
		return ErrEpochEnding
	}
	entry := &pb.Entry{Governance: record}
	if record.GetInstalled() == nil {
		entry.Configuration = l.log.Reference
	}
	l.appendGovernance(entry, signing.HashAction(signed.GetAction()), keyID)
	l.trackOverruling(signed, entry.GetIndex())
	label, waiver := signed.GetAction().GetLabel(), signed.GetAction().GetWaiver()
	if waiver != nil {
		l.setWaiver(record)
	}
	if signed.GetAction().GetResolution().GetApproved() {
		l.trackApprovedEvidence(signed.GetReceipt().GetEntry())
	}
	switch action := signed.GetAction(); {
	case action.GetWithdrawal() != nil || action.GetRestriction() != nil || action.GetRestrictionRelease() != nil:
		l.resolutions.addDigest(keyID, l.timeMs)
		l.restrictions = next.Restrictions
	case label != nil || waiver != nil || signed.GetAction().GetResolution() != nil:
		l.resolutions.addDigest(keyID, l.getAnswerTimeMs(signed))
		l.recordOperatorDenial(signed)
	case action.GetEmergency() != nil:
		l.resolutions.addDigest(keyID, l.timeMs)
		l.openEmergencyWrites(entry)
	case signed.GetAction().GetRedaction() != nil:
		l.redactedItems, l.redactedBundles = next.RedactedItems, next.RedactedBundles
	default:
		l.enterState(next)
	}
	if label.GetHarmful() {
		l.observeHarmful(signed.GetReceipt().GetEntry())
	}
	return nil
}

// enterState applies to the undecided proposals what does not wait for their decision: suspension, revocation and quarantine.
func (l *Ledger) enterState(next governance.State) {
	l.suspensions = next.Suspensions
	if next.Log != l.log {
		l.recordAttestorLosses(next.Log)
		l.addConfiguration(next.Log)
	}
	l.updateMonitors()
	for _, p := range l.listProposalsToChange() {
		if !p.needsVotes() || p.isAborted() {
			continue
		}
		switch {
		case p.isObservation(): // It authorizes nothing, so it keeps waiting for its votes.
		case next.FindSuspension(p.domain.Name) != nil:
			p.abortReason = pb.EscalationReason_ESCALATION_REASON_SUSPENDED
		case isClientRevoked(p, next.Log) || isAttestorRevoked(p, next.Log):
			p.abortReason = pb.EscalationReason_ESCALATION_REASON_REVOKED
		}
		p.votes.excludeValidators(next.Log.Quarantined)
		l.markChanged(p)
	}
}

// isClientRevoked reports whether the client has lost the key that signed the proposal, or the permission for it.
func isClientRevoked(p *proposal, log *genesis.Log) bool {
	client, err := log.FindProposer(p.signed.GetProposal())
	return err != nil || !bytes.Equal(client.Key.Bytes, p.configuration.FindClient(client.Name).Key.Bytes)
}

// isAttestorRevoked reports whether an attestor whose signature could support the proposal has lost its key.
// The ledger does not see the evidence, so it cannot tell whether the proposal uses that attestor.
func isAttestorRevoked(p *proposal, log *genesis.Log) bool {
	return losesAttestor(p.domain.Domain, p.configuration.Log, log)
}

// losesAttestor reports whether an attestor that the domain of previous accepts has another key in log, or none.
func losesAttestor(domain *genesis.Domain, previous, log *genesis.Log) bool {
	return slices.ContainsFunc(previous.Configuration.GetAttestors(), func(attestor *pb.Attestor) bool {
		if key := log.FindAttestorKey(attestor.GetName()); key != nil && bytes.Equal(key.Bytes, attestor.GetPublicKey()) {
			return false
		}
		return acceptsAttestor(domain, attestor.GetName())
	})
}

func acceptsAttestor(domain *genesis.Domain, name string) bool {
	return slices.ContainsFunc(domain.Policy.Source.GetObligations(), func(obligation *pb.Obligation) bool {
		if len(obligation.GetAttestors()) == 0 {
			return obligation.GetBoundToResource() || obligation.GetMaxAgeMs() > 0
		}
		return slices.Contains(obligation.GetAttestors(), name)
	})
}
