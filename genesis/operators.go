package genesis

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxOperators bounds the signatures that one action makes every replica verify.
const MaxOperators = 32

func (r keyRegistry) registerOperators(operators *pb.OperatorSet) (map[string]*signing.PublicKey, error) {
	count, threshold := len(operators.GetMembers()), operators.GetThreshold()
	if operators != nil && (count > MaxOperators || threshold == 0 || uint64(threshold) > uint64(count)) {
		return nil, fmt.Errorf("operator threshold is %d of %d, expected 1 to n of at most %d operators", threshold, count, MaxOperators)
	}
	keys := map[string]*signing.PublicKey{}
	for _, operator := range operators.GetMembers() {
		key, err := r.registerKey("operator", operator.GetName(), operator.GetPublicKey())
		if err != nil {
			return nil, err
		}
		keys[operator.GetName()] = key
	}
	return keys, nil
}

// ProveOperatorKey returns the record of an operator, with the proof that its owner has the private key.
func ProveOperatorKey(logID signing.Digest, operator *pb.Operator, signer signing.Signer) *pb.ProvenOperator {
	return &pb.ProvenOperator{Operator: operator, KeyProof: signer.Sign(buildOperatorProofMessage(logID, operator))}
}

func buildOperatorProofMessage(logID signing.Digest, operator *pb.Operator) signing.Digest {
	return signing.Scope{LogID: logID}.BuildMessage("operator-key-proof", []byte(operator.GetName()), operator.GetPublicKey())
}

// CheckOperatorProofs requires a proof of possession from each operator of change that l lacks under that name and key.
// A key that nobody holds could otherwise leave fewer than m operators, which would freeze the configuration.
func (l *Log) CheckOperatorProofs(change *pb.OperatorChange) error {
	registry := l.newKeyRegistry()
	for _, member := range change.GetMembers() {
		operator := member.GetOperator()
		if name, isCurrent := l.FindOperatorByKey(operator.GetPublicKey()); isCurrent && name == operator.GetName() {
			continue
		}
		key, err := registry.registerKey("operator", operator.GetName(), operator.GetPublicKey())
		if err != nil {
			return err
		}
		if !l.Committee.Verifier.Verify(signing.Claim{Key: key, Message: buildOperatorProofMessage(l.ID, operator), Signature: member.GetKeyProof()})[0] {
			return fmt.Errorf("operator %q: key_proof is not a signature by its new key for log %s and this name", operator.GetName(), l.ID)
		}
	}
	return nil
}

// FindOperatorByKey returns the name of the operator with the given public key.
func (l *Log) FindOperatorByKey(publicKey []byte) (string, bool) {
	members := l.Configuration.GetOperators().GetMembers()
	if index := slices.IndexFunc(members, func(member *pb.Operator) bool { return bytes.Equal(member.GetPublicKey(), publicKey) }); index >= 0 {
		return members[index].GetName(), true
	}
	return "", false
}

// CountRequiredSignatures returns how many must sign the action: one for a suspension, a label, a restriction, a withdrawal or an attestor's release,
// the threshold of the team that a resolution names, otherwise m.
func (l *Log) CountRequiredSignatures(action *pb.Action) int {
	if action.GetSuspension() != nil || action.GetLabel() != nil || action.GetRestriction() != nil || action.GetWithdrawal() != nil || GetSigningAttestor(action) != "" {
		return 1
	}
	if authorization := action.GetEmergency(); authorization != nil {
		return max(int(l.findEmergencyOperators(authorization).GetThreshold()), 1)
	}
	if team := l.FindTeam(action.GetResolution().GetTeam()); team != nil {
		return int(team.GetThreshold())
	}
	return int(l.Configuration.GetOperators().GetThreshold())
}

// VerifyActionSignatures checks that exactly the required number of operators signed, in ascending order of name.
// An action that names an attestor needs that attestor's signature instead, and one that names a team those of its reviewers.
func (l *Log) VerifyActionSignatures(action *pb.Action, signatures []*pb.OperatorSignature) error {
	return l.verifySigners(action, l.CountRequiredSignatures(action), signatures)
}

// VerifyOperatorSignature checks one signature on an action that is still collecting them.
func (l *Log) VerifyOperatorSignature(action *pb.Action, signature *pb.OperatorSignature) error {
	return l.verifySigners(action, 1, []*pb.OperatorSignature{signature})
}

func (l *Log) verifySigners(action *pb.Action, requiredCount int, signatures []*pb.OperatorSignature) error {
	switch {
	case GetSigningAttestor(action) != "":
		return l.verifyAttestorAction(action, signatures)
	case action.GetEmergency() != nil:
		return l.verifyEmergencySigners(action, requiredCount, signatures)
	case action.GetResolution().GetTeam() != "":
		return l.verifyTeamResolution(action, requiredCount, signatures)
	default:
		return l.verifySignatures("operator", l.operatorKeys, requiredCount, signing.BuildActionMessage(l.ID, action), signatures)
	}
}

// verifySignatures uses kind, "operator" or "authorized reviewer", in its errors.
func (l *Log) verifySignatures(kind string, keys map[string]*signing.PublicKey, requiredCount int, message signing.Digest, signatures []*pb.OperatorSignature) error {
	if len(keys) == 0 {
		return errors.New("the log has no operators")
	}
	if len(signatures) != requiredCount {
		return fmt.Errorf("%d %ss signed, expected %d", len(signatures), kind, requiredCount)
	}
	claims := make([]signing.Claim, len(signatures))
	for index, signature := range signatures {
		name := signature.GetOperator()
		if keys[name] == nil {
			return fmt.Errorf("signer %.*q is not an %s", MaxNameLength, name, kind)
		}
		if index > 0 && name <= signatures[index-1].GetOperator() {
			return fmt.Errorf("signature of %s %q is repeated or out of order", kind, name)
		}
		claims[index] = signing.Claim{Key: keys[name], Message: message, Signature: signature.GetSignature()}
	}
	if index := slices.Index(l.Committee.Verifier.Verify(claims...), false); index >= 0 {
		return fmt.Errorf("signature of %s %q is invalid", kind, signatures[index].GetOperator())
	}
	return nil
}

// verifyApprovals follows the operators from genesis to the last approval, which must be for the header.
// It returns the operators of that configuration.
func (l *Log) verifyApprovals(approvals []*pb.Approval, header *pb.ConfigurationHeader) (*pb.OperatorSet, error) {
	if digest := hashHeader(header); len(approvals) == 0 || !bytes.Equal(approvals[len(approvals)-1].GetHeaderDigest(), digest[:]) {
		return nil, fmt.Errorf("operators did not approve configuration %d with header digest %s", header.GetSequence(), digest)
	}
	operators, keys := l.root.Configuration.GetOperators(), l.root.operatorKeys
	for index, approval := range approvals {
		next := approval.GetOperators()
		switch {
		case next == nil && index < len(approvals)-1, next != nil && proto.Equal(next, operators):
			return nil, fmt.Errorf("approval %d does not change the operators", index)
		case next == nil:
			next = operators
		}
		digest := hashConfiguration(approval.GetHeaderDigest(), next)
		message := signing.BuildApprovalMessage(l.ID, approval.GetActionId(), digest[:])
		err := l.verifySignatures("operator", keys, int(operators.GetThreshold()), message, approval.GetSignatures())
		if err == nil {
			keys, err = l.newKeyRegistry().registerOperators(next)
		}
		if err != nil {
			return nil, fmt.Errorf("approval %d: %w", index, err)
		}
		operators = next
	}
	return operators, nil
}
