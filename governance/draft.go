package governance

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// Draft is an action on its way through the operators, with everything that they need to review it offline.
type Draft struct {
	Signed *pb.SignedAction
	// Before is the state for which the action was drafted, and After its result.
	Before, After State
	// Escalation is the verified decision that a resolution answers, or nil.
	Escalation *verify.Decision
	// Group holds the other escalations that the signatures resolve in the same way, in ascending order of index.
	Group []*verify.Decision
}

// NewDraft checks that the action applies to the state and that each signature so far is valid.
// An operator who signs a draft therefore signs the configuration that its operations give.
func NewDraft(state State, signed *pb.SignedAction) (*Draft, error) {
	return newDraft(state, signed, nil)
}

func newDraft(state State, signed *pb.SignedAction, groupReceipts []*pb.Certificate) (*Draft, error) {
	err := state.checkForm(signed)
	if err != nil {
		return nil, err
	}
	draft, action := &Draft{Signed: signed, Before: state, After: state}, signed.GetAction()
	switch body := action.GetBody().(type) {
	case *pb.Action_Change:
		draft.After, err = state.ApplyChange(body.Change)
	case *pb.Action_Suspension:
		draft.After, err = state.Suspend(body.Suspension.GetDomain(), 0)
	case *pb.Action_Resolution:
		draft.Escalation, err = VerifyEscalation(state.Log, body.Resolution, signed.GetReceipt())
	case *pb.Action_Redaction:
		draft.After, err = state.applyRedaction(body.Redaction, 0)
	case *pb.Action_Withdrawal:
		_, err = verifyWithdrawn(verify.New(state.Log).VerifyCertificate, body.Withdrawal, signed.GetReceipt())
	case *pb.Action_Label:
		_, err = verifyLabelled(verify.New(state.Log).VerifyCertificate, body.Label, signed.GetReceipt())
	case *pb.Action_Emergency:
		err = state.checkEmergencyDraft(action)
	}
	if err == nil {
		err = cmp.Or(state.CheckNewState(draft.After), draft.openGroup(groupReceipts))
	}
	if err != nil {
		return nil, err
	}
	for _, member := range draft.ListActions() {
		if err := cmp.Or(state.Log.CheckReviewers(member.GetAction().GetResolution(), draft.ListSigners()...), state.CheckNewAction(member.GetAction()),
			state.checkTeamApproval(member.GetAction().GetResolution()), state.CheckEligibility(member)); err != nil {
			return nil, err
		}
	}
	signatures := signed.GetSignatures()
	for index, signature := range signatures {
		if findNamed(signatures, signature.GetOperator(), (*pb.OperatorSignature).GetOperator) != index {
			return nil, fmt.Errorf("signature of operator %q is repeated", signature.GetOperator())
		}
		if err := state.Log.VerifyOperatorSignature(action, signature); err != nil {
			return nil, err
		}
	}
	return draft, nil
}

// ReadDraftFile loads a draft of the log, and verifies it as NewDraft does.
func ReadDraftFile(path string, log *genesis.Log) (*Draft, error) {
	message := &pb.Draft{}
	if err := textfile.ReadMessage(path, message); err != nil {
		return nil, fmt.Errorf("read draft: %w", err)
	}
	if !bytes.Equal(message.GetLogId(), log.ID[:]) {
		return nil, fmt.Errorf("draft %s is for log %.32x, expected log %s", path, message.GetLogId(), log.ID)
	}
	base, err := log.OpenVersion(message.GetBase())
	var draft *Draft
	if err == nil {
		draft, err = newDraft(State{Log: base, Suspensions: message.GetSuspensions()}, message.GetSignedAction(), restoreApprovals(message.GetGroupReceipts()))
	}
	if err != nil {
		return nil, fmt.Errorf("draft %s is invalid: %w", path, err)
	}
	return draft, nil
}

// WriteFile stores the draft as JSON.
func (d *Draft) WriteFile(path string) error {
	return textfile.WriteMessage(path, &pb.Draft{
		LogId: d.Before.Log.ID[:], SignedAction: d.Signed, Base: d.Before.Log.Version, Suspensions: d.Before.Suspensions, GroupReceipts: d.listStoredReceipts(),
	}, 0o600)
}

// Sign adds the signature of the operator or reviewer who has key, or replaces that signer's earlier one.
func (d *Draft) Sign(key signing.KeySigner) error {
	if reviewer := d.Before.Log.FindReviewerByKey(key.GetPublicKey()); reviewer != nil {
		for _, member := range d.ListActions() {
			if err := d.Before.CheckReview(member.GetAction().GetResolution(), member.GetReceipt().GetEntry(), reviewer.Name); err != nil {
				return err
			}
		}
	}
	return addSignature(d.Before.Log, d.Signed, key)
}

// MergeSignatures adds the signatures of another copy of the draft.
func (d *Draft) MergeSignatures(other *Draft) error {
	if !proto.Equal(d.Signed.GetAction(), other.Signed.GetAction()) {
		return errors.New("the drafts hold different actions")
	}
	for _, signature := range other.Signed.GetSignatures() {
		d.Signed.Signatures = setNamed(d.Signed.GetSignatures(), signature, (*pb.OperatorSignature).GetOperator)
	}
	return nil
}

// ListSigners returns the sorted names of the operators who have signed.
func (d *Draft) ListSigners() []string {
	names := []string{}
	for _, signature := range d.Signed.GetSignatures() {
		names = append(names, signature.GetOperator())
	}
	slices.Sort(names)
	return names
}

// CountMissingSignatures returns how many more operators must sign.
func (d *Draft) CountMissingSignatures() int {
	return max(d.Before.Log.CountRequiredSignatures(d.Signed.GetAction())-len(d.Signed.GetSignatures()), 0)
}

// ListUncalibrated returns the domains that have a commit rule before the action, and escalate every proposal after it.
func (d *Draft) ListUncalibrated() []string {
	var names []string
	for _, domain := range d.Before.Log.ListDomains() {
		if next := d.After.Log.FindDomain(domain.Name); domain.Rule != nil && next.Rule == nil && !next.IsObserved {
			names = append(names, domain.Name)
		}
	}
	return names
}
