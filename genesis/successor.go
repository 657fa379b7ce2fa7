package genesis

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrUnsignedSuccessor means that the genesis of a successor log is valid, except that too few operators have signed it.
var ErrUnsignedSuccessor = errors.New("too few operators have signed the successor's genesis")

// BuildSuccessor returns the unsigned genesis of a log that succeeds l after checkpoint, with the given configuration of l.
// It omits the exemptions, which authorize changes, the legal holds, which name entries of l, and the expired profiles.
func (l *Log) BuildSuccessor(configuration *pb.Configuration, checkpoint *pb.Checkpoint, createdAtMs int64) *pb.Genesis {
	configuration = proto.CloneOf(configuration)
	configuration.Exemptions, configuration.LegalHolds = nil, nil
	configuration.Profiles = slices.DeleteFunc(configuration.Profiles, func(profile *pb.Profile) bool { return profile.GetExpiresAtMs() <= createdAtMs })
	return &pb.Genesis{
		Version: signing.FormatVersion, Name: l.Genesis.GetName(), CreatedAtMs: createdAtMs, Simulation: l.Genesis.GetSimulation(), Configuration: configuration,
		ProvesWaivers: true, Predecessor: &pb.Predecessor{LogId: l.ID[:], LogSize: checkpoint.GetLogSize(), LogRoot: checkpoint.GetLogRoot()},
	}
}

// SignSuccessor adds an operator's signature to source, a result of BuildSuccessor, or replaces that operator's earlier one.
func SignSuccessor(source *pb.Genesis, key signing.KeySigner) error {
	name, isOperator := (&Log{Configuration: source.GetConfiguration()}).FindOperatorByKey(key.GetPublicKey())
	if !isOperator {
		return errors.New("the key is not that of an operator")
	}
	signatures := slices.DeleteFunc(source.Predecessor.Signatures, func(other *pb.SuccessorSignature) bool { return other.GetOperator() == name })
	source.Predecessor.Signatures = nil
	signatures = append(signatures, &pb.SuccessorSignature{Operator: name, Signature: key.Sign(buildSuccessorMessage(source))})
	slices.SortFunc(signatures, func(a, b *pb.SuccessorSignature) int { return strings.Compare(a.GetOperator(), b.GetOperator()) })
	source.Predecessor.Signatures = signatures
	return nil
}

func buildSuccessorMessage(source *pb.Genesis) signing.Digest {
	unsigned := proto.CloneOf(source)
	unsigned.Predecessor.Signatures = nil
	digest := signing.HashGenesis(unsigned)
	return signing.Scope{LogID: signing.Digest(source.GetPredecessor().GetLogId())}.BuildMessage("successor", digest[:])
}

// validatePredecessor verifies the signatures of a successor's genesis under its own operators.
// Only a holder of the predecessor's genesis can check that those are the predecessor's.
func (l *Log) validatePredecessor() error {
	predecessor := l.Genesis.GetPredecessor()
	if predecessor == nil {
		return nil
	}
	if size := len(signing.Digest{}); len(predecessor.GetLogId()) != size || len(predecessor.GetLogRoot()) != size {
		return fmt.Errorf("predecessor has a log_id of %d bytes and a log_root of %d, expected %d each", len(predecessor.GetLogId()), len(predecessor.GetLogRoot()), size)
	}
	if l.NeedsUpgrade() { // The ledger of version 1 would not suspend the domains.
		return fmt.Errorf("a successor has a configuration of protocol version %d, expected %d", l.GetProtocolVersion(), signing.ConfigurationVersion)
	}
	var signatures []*pb.OperatorSignature
	for _, signature := range predecessor.GetSignatures() {
		signatures = append(signatures, &pb.OperatorSignature{Operator: signature.GetOperator(), Signature: signature.GetSignature()})
	}
	threshold := int(l.Configuration.GetOperators().GetThreshold())
	if err := l.verifySignatures("operator", l.operatorKeys, min(len(signatures), threshold), buildSuccessorMessage(l.Genesis), signatures); err != nil {
		return fmt.Errorf("predecessor: %w", err)
	}
	if len(signatures) < threshold {
		return fmt.Errorf("%w: %d of %d", ErrUnsignedSuccessor, len(signatures), threshold)
	}
	return nil
}

// ListInitialSuspensions returns the suspensions with which the log begins. A successor suspends every domain,
// with entry_index 0, because the lost entries of its predecessor may hold revocations and suspensions.
func (l *Log) ListInitialSuspensions() (suspensions []*pb.SuspensionRecord) {
	if l.Genesis.GetPredecessor() != nil {
		for _, policy := range l.Genesis.GetConfiguration().GetPolicies() {
			suspensions = append(suspensions, &pb.SuspensionRecord{Domain: policy.GetDomain()})
		}
	}
	return suspensions
}

// DescribeSuspensionOrigin returns "entry N", or "genesis" for one of ListInitialSuspensions.
func (l *Log) DescribeSuspensionOrigin(record *pb.SuspensionRecord) string {
	if l.Genesis.GetPredecessor() != nil && record.GetEntryIndex() == 0 {
		return "genesis"
	}
	return fmt.Sprint("entry ", record.GetEntryIndex())
}
