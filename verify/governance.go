package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MissingConfigurationError means that VerifyEntry does not know the configuration that an entry names.
// Verify the entry at EntryIndex, or its certificate, and try again.
type MissingConfigurationError struct {
	Sequence, EntryIndex uint64
}

func (e *MissingConfigurationError) Error() string {
	return fmt.Sprintf("configuration %d, which entry %d installed, is unknown", e.Sequence, e.EntryIndex)
}

// findConfiguration returns genesis, or a configuration whose entry was verified recently.
func (v *Verifier) findConfiguration(reference *pb.ConfigurationReference) (*genesis.Log, error) {
	if reference == nil {
		return v.log, nil
	}
	if log, isKnown := v.configurations.Get(string(reference.GetDigest())); isKnown && proto.Equal(log.Reference, reference) {
		return log, nil
	}
	return nil, &MissingConfigurationError{Sequence: reference.GetSequence(), EntryIndex: reference.GetEntryIndex()}
}

// openExcerpt caches its result, because the receipts of one client and domain repeat it.
func (v *Verifier) openExcerpt(certificate *pb.Certificate) (*genesis.Log, error) {
	entry := certificate.GetEntry()
	if entry.GetConfiguration() == nil || entry.GetDecision() == nil || certificate.GetEvidence() != nil {
		return v.GetLatestEpoch().OpenExcerpt(certificate)
	}
	key := signing.Hash("excerpt-cache", signing.Marshal(entry.GetConfiguration()), signing.Marshal(certificate.GetConfiguration()),
		signing.Marshal(certificate.GetProfile()), []byte(entry.GetDecision().GetSignedProposal().GetProposal().GetChange().GetAction()))
	if log, isCached := v.excerpts.Get(key); isCached {
		return log, nil
	}
	log, err := v.GetLatestEpoch().OpenExcerpt(certificate)
	if err == nil {
		v.excerpts.Add(key, log)
	}
	return log, err
}

// verifyGovernance checks that the operators of log signed the entry's action.
// Only the checkpoint vouches that the action was the first with its sequence, or for its escalation.
func (v *Verifier) verifyGovernance(log *genesis.Log, entry *pb.Entry) (*Decision, error) {
	record := entry.GetGovernance()
	action := record.GetAction()
	if entry.GetDecision() != nil || action.GetVersion() != signing.FormatVersion || (record.GetInstalled() != nil) != (action.GetChange() != nil) {
		return nil, errors.New("governance entry is malformed")
	}
	decision := &Decision{Index: entry.GetIndex(), ProposalID: signing.HashAction(action), Entry: entry, IsSimulation: log.Genesis.GetSimulation(), Configuration: log}
	decision.Outcome = GetOutcome(entry)
	switch body := action.GetBody().(type) {
	case *pb.Action_Change:
		return decision, v.verifyChange(decision)
	case *pb.Action_Suspension:
		if sequence := body.Suspension.GetSequence(); sequence != log.Sequence {
			return nil, fmt.Errorf("suspension has sequence %d, expected %d", sequence, log.Sequence)
		}
		if body.Suspension.GetDrift() != nil && len(record.GetSignatures()) == 0 {
			return decision, nil // It depends on other entries, so only the checkpoint vouches for it.
		}
	case *pb.Action_Outage:
		return decision, checkOutage(entry, body.Outage)
	case *pb.Action_Redaction, *pb.Action_Label, *pb.Action_Waiver:
	case *pb.Action_Withdrawal:
		if index := body.Withdrawal.GetEntryIndex(); index >= entry.GetIndex() {
			return nil, fmt.Errorf("withdrawal has entry_index %d, expected an earlier entry", index)
		}
	case *pb.Action_Restriction, *pb.Action_RestrictionRelease:
		if err := genesis.ValidateRestrictions(action); err != nil {
			return nil, err
		}
	case *pb.Action_Emergency:
		if err := genesis.ValidateEmergency(body.Emergency); err != nil {
			return nil, err
		}
	case *pb.Action_Resolution:
		if _, err := genesis.ValidateProposal(body.Resolution.GetProposal()); err != nil {
			return nil, err
		}
	default:
		return nil, errors.New("action has no change, suspension, resolution or label")
	}
	return decision, log.VerifyActionSignatures(action, record.GetSignatures())
}

// verifyChange relies on the last approval, which is the operators' signatures on the action and its result.
func (v *Verifier) verifyChange(decision *Decision) error {
	record := decision.Entry.GetGovernance()
	installed, err := v.GetLatestEpoch().OpenVersion(record.GetInstalled())
	if err != nil {
		return err
	}
	change, approvals := record.GetAction().GetChange(), record.GetInstalled().GetApprovals()
	approval := approvals[len(approvals)-1]
	reference := &pb.ConfigurationReference{Sequence: change.GetSequence(), EntryIndex: decision.Index, Digest: change.GetConfigurationDigest()}
	isSameSignature := func(a, b *pb.OperatorSignature) bool { return proto.Equal(a, b) }
	if decision.Entry.GetConfiguration() != nil || !proto.Equal(installed.Reference, reference) || !bytes.Equal(approval.GetActionId(), decision.ProposalID[:]) ||
		!slices.EqualFunc(approval.GetSignatures(), record.GetSignatures(), isSameSignature) {
		return fmt.Errorf("configuration %d is not the result of action %s at this index", installed.Sequence, decision.ProposalID)
	}
	epoch := installed.GetEpoch()
	if decision.EndsEpoch() {
		epoch--
	}
	if decision.Entry.GetEpoch() != epoch {
		return fmt.Errorf("epoch is %d, expected %d", decision.Entry.GetEpoch(), epoch)
	}
	decision.Configuration = installed
	v.configurations.Add(string(reference.GetDigest()), installed)
	return nil
}

// GetAction returns the action of a governance entry, or nil.
func (d *Decision) GetAction() *pb.Action { return d.Entry.GetGovernance().GetAction() }

// ListOperators returns the names of the operators, the reviewers or the attestor who signed a governance entry.
func (d *Decision) ListOperators() []string {
	var names []string
	for _, signature := range d.Entry.GetGovernance().GetSignatures() {
		names = append(names, signature.GetOperator())
	}
	return names
}

func (d *Decision) describeAction() string {
	action, signers := d.GetAction(), strings.Join(d.ListOperators(), ", ")
	if team := action.GetResolution().GetTeam(); team != "" {
		signers += fmt.Sprintf(" of team %q", team)
	}
	var text string
	switch d.Outcome {
	case pb.Outcome_OUTCOME_CONFIGURED:
		text = fmt.Sprintf("%s installed configuration %d", signers, action.GetChange().GetSequence())
		if d.EndsEpoch() {
			text += fmt.Sprintf(", which begins epoch %d with %d validators", d.Configuration.GetEpoch(), len(d.Configuration.Validators))
		}
	case pb.Outcome_OUTCOME_OUTAGE, pb.Outcome_OUTCOME_OUTAGE_ENDED:
		return describeOutage(action.GetOutage())
	case pb.Outcome_OUTCOME_WAIVER:
		text = signers + " ended the operators' waiver"
		if action.GetWaiver().GetLineage() != "" {
			text = signers + " waived " + DescribeWaiver(action.GetWaiver())
		}
	case pb.Outcome_OUTCOME_REDACTED:
		text = fmt.Sprintf("%s redacted %d evidence items, and the bundles of %d entries", signers, len(action.GetRedaction().GetItemDigests()), len(action.GetRedaction().GetBundles()))
	case pb.Outcome_OUTCOME_RESTRICTED:
		text = signers + " restricted " + DescribeRestriction(action.GetRestriction())
	case pb.Outcome_OUTCOME_RESTRICTION_RELEASED:
		text = signers + " released " + describeRestrictionRelease(action.GetRestrictionRelease())
	case pb.Outcome_OUTCOME_WITHDRAWN:
		text = fmt.Sprintf("%s withdrew the authorization of entry %d", signers, action.GetWithdrawal().GetEntryIndex())
	case pb.Outcome_OUTCOME_EMERGENCY:
		change := action.GetEmergency().GetChange()
		text = fmt.Sprintf("%s let executor %q pass %q on %q without a decision", signers,
			genesis.FormatExecutor(action.GetEmergency()), change.GetAction(), change.GetResource())
		if !d.Configuration.HasOperators(action.GetEmergency()) {
			text += " (the operators have changed since they signed)"
		}
	case pb.Outcome_OUTCOME_LABELLED:
		text = fmt.Sprintf("%s labelled entry %d as %s", signers, action.GetLabel().GetEntryIndex(), DescribeLabel(action.GetLabel()))
	case pb.Outcome_OUTCOME_SUSPENDED:
		if action.GetSuspension().GetDrift() != nil {
			return describeDrift(action.GetSuspension())
		}
		text = fmt.Sprintf("%s suspended domain %q", signers, action.GetSuspension().GetDomain())
	case pb.Outcome_OUTCOME_RESOLVED_APPROVED:
		text = fmt.Sprintf("%s approved the change of escalation %d", signers, action.GetResolution().GetEscalationIndex())
	default:
		text = fmt.Sprintf("%s denied the change of escalation %d", signers, action.GetResolution().GetEscalationIndex())
	}
	if action.GetReason() == "" {
		return text
	}
	return text + ": " + action.GetReason()
}

// GetOutcome returns the outcome that an entry of any kind claims. It verifies nothing.
func GetOutcome(entry *pb.Entry) pb.Outcome {
	switch action := entry.GetGovernance().GetAction(); {
	case action.GetChange() != nil:
		return pb.Outcome_OUTCOME_CONFIGURED
	case action.GetSuspension() != nil:
		return pb.Outcome_OUTCOME_SUSPENDED
	case len(action.GetOutage().GetDomains()) > 0:
		return pb.Outcome_OUTCOME_OUTAGE
	case action.GetOutage() != nil:
		return pb.Outcome_OUTCOME_OUTAGE_ENDED
	case action.GetWaiver() != nil:
		return pb.Outcome_OUTCOME_WAIVER
	case entry.GetClaim() != nil:
		return getClaimOutcome(entry.GetClaim())
	case action.GetRedaction() != nil:
		return pb.Outcome_OUTCOME_REDACTED
	case action.GetRestriction() != nil:
		return pb.Outcome_OUTCOME_RESTRICTED
	case action.GetRestrictionRelease() != nil:
		return pb.Outcome_OUTCOME_RESTRICTION_RELEASED
	case action.GetWithdrawal() != nil:
		return pb.Outcome_OUTCOME_WITHDRAWN
	case action.GetEmergency() != nil:
		return pb.Outcome_OUTCOME_EMERGENCY
	case action.GetLabel() != nil:
		return pb.Outcome_OUTCOME_LABELLED
	case action.GetResolution().GetApproved():
		return pb.Outcome_OUTCOME_RESOLVED_APPROVED
	case action.GetResolution() != nil:
		return pb.Outcome_OUTCOME_RESOLVED_DENIED
	default:
		return entry.GetDecision().GetOutcome()
	}
}
