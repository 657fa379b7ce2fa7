package version1

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/legacy/schema"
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

// GetGovernance returns the configuration and the suspensions in force.
func (l *Ledger) GetGovernance() governance.State {
	return governance.State{Log: l.log, Suspensions: l.suspensions}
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
		l.current.domains = append(l.current.domains, newDomain(source))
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

// applyActions takes the first action of each validator in the block, which bounds the work that one can cause.
func (l *Ledger) applyActions(batch *decodedPayload) {
	var ingresses validatorset.Set
	for _, record := range batch.Ballots {
		encoded, ingress := record.GetSignedAction(), int(record.GetValidator())
		if len(encoded) == 0 || len(encoded) > governance.MaxActionBytes || ingresses.Contains(ingress) {
			continue
		}
		ingresses.Add(ingress)
		signed := &pb.SignedAction{}
		if schema.Unmarshal(encoded, signed) == nil {
			clearLaterFields(signed.ProtoReflect())
			l.applyAction(signed)
		}
	}
}

func (l *Ledger) applyAction(signed *pb.SignedAction) {
	keyID := signing.HashActionKey(signed.GetAction())
	if l.resolutions.getCount(keyID) > 0 {
		return
	}
	if signed.GetAction().GetChange() != nil && l.isEpochEnding() {
		return
	}
	next, record, err := l.GetGovernance().ApplyInVersion2(signed, l.frontier.End(), l.timeMs)
	if err != nil {
		return
	}
	if next.Log.GetEpoch() != l.log.GetEpoch() {
		l.drain = &pb.SnapshotDrain{SignedAction: signed, OrderedAtLedgerTimeMs: l.timeMs, OrderedAtSteadyClockMs: l.steadyMs}
		return
	}
	entry := &pb.Entry{Governance: record}
	if record.GetInstalled() == nil {
		entry.Configuration = l.log.Reference
	}
	l.appendEntry(entry, signing.HashAction(signed.GetAction()), keyID)
	label := signed.GetAction().GetLabel()
	if label != nil || signed.GetAction().GetResolution() != nil {
		l.resolutions.addDigest(keyID, l.timeMs)
	} else {
		l.enterState(next)
	}
	if label.GetHarmful() {
		l.observeHarmful(signed.GetReceipt().GetEntry())
	}
}

// enterState applies to the undecided proposals what does not wait for their decision: suspension, revocation and quarantine.
func (l *Ledger) enterState(next governance.State) {
	l.suspensions = next.Suspensions
	if next.Log != l.log {
		l.addConfiguration(next.Log)
	}
	l.updateMonitors()
	for _, p := range l.listProposals() {
		if !p.needsVotes() || p.isAborted() {
			continue
		}
		switch {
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
	return slices.ContainsFunc(p.configuration.Configuration.GetAttestors(), func(attestor *pb.Attestor) bool {
		if key := log.FindAttestorKey(attestor.GetName()); key != nil && bytes.Equal(key.Bytes, attestor.GetPublicKey()) {
			return false
		}
		return slices.ContainsFunc(p.domain.Policy.Source.GetObligations(), func(obligation *pb.Obligation) bool {
			if len(obligation.GetAttestors()) == 0 {
				return obligation.GetBoundToResource() || obligation.GetMaxAgeMs() > 0
			}
			return slices.Contains(obligation.GetAttestors(), attestor.GetName())
		})
	})
}
