package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// VerifyEntry checks that a decision's outcome follows from its change and votes under the commit rule, or that
// operators signed a governance entry. The caller must have proved that the entry is in the log, as VerifyEntryRange
// does. The error is a *MissingConfigurationError if the entry names a configuration that the verifier does not have.
func (v *Verifier) VerifyEntry(entry *pb.Entry) (*Decision, error) {
	log, err := v.findConfiguration(entry.GetConfiguration())
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	return v.verifyEntryUnder(log, entry)
}

func (v *Verifier) verifyEntryUnder(log *genesis.Log, entry *pb.Entry) (decision *Decision, err error) {
	// A claim and a configuration change name no configuration. verifyChange checks the epoch of the latter.
	namesConfiguration := entry.GetGovernance().GetInstalled() == nil && (entry.GetClaim() == nil || entry.GetClaim().GetClaim().GetKind() == pb.ClaimKind_CLAIM_KIND_EXEMPT)
	switch {
	case entry.GetVersion() != policy.Version && entry.GetVersion() != policy.Version1 || entry.GetEpoch() != log.Committee.Epoch && namesConfiguration:
		err = fmt.Errorf("version is %d and epoch is %d, expected 1 to %d and %d", entry.GetVersion(), entry.GetEpoch(), policy.Version, log.Committee.Epoch)
	case entry.GetClaim() != nil:
		decision, err = verifyClaim(log, entry)
	case entry.GetGovernance() != nil:
		decision, err = v.verifyGovernance(log, entry)
	default:
		if decision, err = decodeDecision(log, entry); err == nil {
			err = cmp.Or(verifyOutcome(decision), verifyWaiver(decision))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	return decision, nil
}

// decodeDecision validates the entry's form, and derives its domain, rule and valid votes.
func decodeDecision(log *genesis.Log, entry *pb.Entry) (*Decision, error) {
	record := entry.GetDecision()
	proposal := record.GetSignedProposal().GetProposal()
	change, err := genesis.ValidateProposal(proposal)
	if err != nil {
		return nil, err
	}
	change = change.WithProtocolVersion(entry.GetVersion())
	decision := &Decision{
		Index:         entry.GetIndex(),
		ProposalID:    signing.HashProposal(proposal),
		Outcome:       record.GetOutcome(),
		Entry:         entry,
		IsSimulation:  log.Genesis.GetSimulation(),
		Configuration: log,
		change:        change,
		domain:        log.MatchDomain(change),
	}
	if decision.client, err = log.FindProposer(proposal); err != nil {
		return nil, err
	}
	if err := errors.Join(checkCanary(decision), checkRestrictionIndex(entry), bindDomain(decision)); err != nil {
		return nil, err
	}
	if err := bindPanelAndWaiver(decision); err != nil {
		return nil, err
	}
	if decision.votes, err = decodeVoteTable(record, len(log.Validators)); err != nil {
		return nil, err
	}
	if voters := decision.votes.findVoters().Intersect(log.Quarantined); !voters.IsEmpty() {
		return nil, fmt.Errorf("vote table has votes or confirmations of %d quarantined validators", voters.Count())
	}
	if decision.GetRuleOutcome() == pb.Outcome_OUTCOME_OBSERVED { // The ledger requests no confirmations for an observation.
		decision.Endorsers, decision.Rejecters = decision.votes.endorsedBy, decision.votes.rejectedBy
	}
	if decision.Rule != nil {
		votes := &decision.votes
		decision.Endorsers, decision.Rejecters = policy.FindValidVoters(votes.endorsedBy, votes.rejectedBy, votes.citations,
			len(decision.domain.Policy.Source.GetObligations()), log.ByzantineCount)
		decision.EndorsingWeight, decision.RejectingWeight = decision.Rule.SumWeight(decision.Endorsers), decision.Rule.SumWeight(decision.Rejecters)
		decision.Threshold, decision.TotalWeight = decision.Rule.Threshold, decision.Rule.TotalWeight
	}
	return decision, nil
}

// bindDomain selects the rule in force for the derived domain, and checks that the entry names both.
func bindDomain(decision *Decision) error {
	var name string
	var policyDigest, profileDigest []byte
	if domain := decision.domain; domain != nil {
		name, policyDigest = domain.Name, domain.Policy.Digest[:]
		if domain.Rule != nil && domain.Rule.IsInForceFor(decision.Entry.GetVersion(), decision.Entry.GetLedgerTimeMs()) {
			decision.Rule, profileDigest = domain.Rule.GetStated(), domain.Rule.Digest[:]
		}
	}
	record := decision.Entry.GetDecision()
	if record.GetRaisedMinimums() {
		if decision.Rule == nil || decision.Entry.GetVersion() == policy.Version1 {
			return fmt.Errorf("raised_minimums is set without a profile of version %d", policy.Version)
		}
		decision.Rule = decision.domain.Rule
	}
	if record.GetDomain() != name || !bytes.Equal(record.GetPolicyDigest(), policyDigest) {
		return fmt.Errorf("domain is %q with policy [%.32x], but the change belongs to %q with policy [%x]",
			record.GetDomain(), record.GetPolicyDigest(), name, policyDigest)
	}
	if domain := decision.domain; decision.Outcome == pb.Outcome_OUTCOME_COMMITTED && domain != nil &&
		domain.Policy.Source.GetRulesApplyWithoutMatch() && !domain.Policy.Matches(decision.change) {
		return fmt.Errorf("the change is committed, but belongs to domain %q only because it breaks one of its obligations", name)
	}
	if !bytes.Equal(record.GetProfileDigest(), profileDigest) {
		return fmt.Errorf("profile is [%.32x], but the profile in force at ledger time %d ms is [%x]",
			record.GetProfileDigest(), decision.Entry.GetLedgerTimeMs(), profileDigest)
	}
	return nil
}

// bindPanelAndWaiver sets the pinned panel, and checks that the rule has it. Blocks of version 2 also record a waived
// lineage that the rule lacks, which waives no minimum.
func bindPanelAndWaiver(decision *Decision) (err error) {
	record, rule := decision.Entry.GetDecision(), decision.Rule
	waived := record.GetWaivedLineage()
	if rule != nil && decision.Entry.GetVersion() != policy.Version1 {
		decision.PinnedPanel, err = rule.GetPanel(record.GetPanel())
		return err
	}
	if record.GetPanel() != 0 || waived != "" {
		return fmt.Errorf("panel is %d and waived_lineage is %.64q, expected neither without a profile of version %d", record.GetPanel(), waived, policy.Version)
	}
	if rule != nil {
		decision.PinnedPanel = rule.SelectPanel(decision.ProposalID)
	}
	return nil
}

func (d *Decision) hasResult(result policy.Result) bool {
	record := d.Entry.GetDecision()
	return d.GetRuleOutcome() == result.Outcome && record.GetEscalationReason() == result.Reason && slices.Equal(record.GetLineages(), result.Lineages)
}

func verifyOutcome(decision *Decision) error {
	log := decision.Configuration
	storedCount, checkedCount := decision.votes.storedBy.Count(), decision.votes.checkedBy.Count()
	if quorumSize := log.Committee.GetQuorumSize(); storedCount < quorumSize || checkedCount <= log.ByzantineCount {
		return fmt.Errorf("%d validators stored the evidence and %d checked it, expected at least %d and %d",
			storedCount, checkedCount, quorumSize, log.ByzantineCount+1)
	}
	record := decision.Entry.GetDecision()
	expected := policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED}
	switch {
	case decision.domain != nil && decision.domain.IsObserved:
		expected = getObservedResult(record)
	case decision.Rule == nil:
		expected.Reason = pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
	case !decision.IsDecidedByVotes():
		// The reason depends on other entries, so only the checkpoint vouches for it. It authorizes nothing.
		expected.Reason = record.GetEscalationReason()
	default:
		tally := policy.Tally{
			Endorsers: decision.Endorsers, Rejecters: decision.Rejecters, IsPastDeadline: true,
			Panel: decision.PinnedPanel, WaivedLineage: record.GetWaivedLineage(),
		}
		if expected = decision.Rule.EvaluateTally(tally); expected.Stage != nil {
			decision.setPanel(expected.Stage)
		}
	}
	if !decision.hasResult(expected) {
		return fmt.Errorf("outcome is %v (%v, lineages %q), but the commit rule gives %v (%v, lineages %q)",
			decision.GetRuleOutcome(), record.GetEscalationReason(), record.GetLineages(), expected.Outcome, expected.Reason, expected.Lineages)
	}
	return nil
}
