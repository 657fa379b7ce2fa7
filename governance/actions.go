package governance

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// DraftChange returns the unsigned action that applies the operations to s.
func (s State) DraftChange(reason string, operations ...*pb.Operation) (*pb.SignedAction, error) {
	next, err := s.ApplyOperations(operations...)
	if err == nil {
		err = s.CheckNewState(next)
	}
	if err != nil {
		return nil, err
	}
	digest := next.Log.GetDigest()
	change := &pb.ConfigurationChange{Sequence: next.Log.Sequence, Operations: operations, ConfigurationDigest: digest[:]}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Change{Change: change}}, nil)
}

// DraftSuspension returns the unsigned action that suspends the domain.
func (s State) DraftSuspension(reason, domain string) (*pb.SignedAction, error) {
	if _, err := s.Suspend(domain, 0); err != nil {
		return nil, err
	}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Suspension{Suspension: &pb.Suspension{Sequence: s.Log.Sequence, Domain: domain}}}, nil)
}

// DraftResolution returns the unsigned action that resolves an escalation, which must come with its receipt.
func (s State) DraftResolution(reason string, escalation *verify.Decision, isApproved bool) (*pb.SignedAction, error) {
	return s.draftResolution("", reason, escalation, isApproved)
}

func (s State) draftResolution(team, reason string, escalation *verify.Decision, isApproved bool) (*pb.SignedAction, error) {
	action := buildResolution(team, reason, escalation, isApproved)
	if _, err := VerifyEscalation(s.Log, action.GetResolution(), escalation.Certificate); err != nil {
		return nil, err
	}
	return s.wrapAction(action, escalation.Certificate)
}

func (s State) wrapAction(action *pb.Action, receipt *pb.Certificate) (*pb.SignedAction, error) {
	action.Version = signing.FormatVersion
	signed := &pb.SignedAction{Action: action, Receipt: receipt}
	if err := s.checkForm(signed); err != nil {
		return nil, err
	}
	return signed, nil
}

// Sign adds the signature of the operator who has key in log, or replaces that operator's earlier one.
// A group of resolutions needs Draft.Sign.
func Sign(log *genesis.Log, signed *pb.SignedAction, key signing.KeySigner) error {
	if signing.IsGroupMember(signed.GetAction()) {
		return errIncompleteGroup
	}
	return addSignature(log, signed, key)
}

func addSignature(log *genesis.Log, signed *pb.SignedAction, key signing.KeySigner) error {
	name, isOperator := log.FindOperatorByKey(key.GetPublicKey())
	if attestor := genesis.GetSigningAttestor(signed.GetAction()); attestor != "" {
		if name, _ = log.FindAttestorByKey(key.GetPublicKey()); name != attestor {
			return fmt.Errorf("key %x is not the key of attestor %q in configuration %d", key.GetPublicKey(), attestor, log.Sequence)
		}
	} else if resolution := signed.GetAction().GetResolution(); resolution.GetTeam() != "" {
		reviewer := log.FindReviewerByKey(key.GetPublicKey())
		if reviewer == nil {
			return fmt.Errorf("key %x is not a reviewer's key in configuration %d", key.GetPublicKey(), log.Sequence)
		}
		if err := log.CheckReviewers(resolution, reviewer.Name); err != nil {
			return err
		}
		name = reviewer.Name
	} else if !isOperator {
		return fmt.Errorf("key %x is not an operator's key in configuration %d", key.GetPublicKey(), log.Sequence)
	}
	signature := &pb.OperatorSignature{Operator: name, Signature: key.Sign(signing.BuildActionMessage(log.ID, signed.GetAction()))}
	signed.Signatures = setNamed(slices.Clone(signed.GetSignatures()), signature, (*pb.OperatorSignature).GetOperator)
	return nil
}
