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

// epochChain is the verified sequence of committees from genesis on. It is immutable.
type epochChain struct {
	// starts[e-1] is the start of epoch e: genesis, or a Log that has only validators and parameters.
	starts []*Log
	// proofs[e-2] establishes epoch e.
	proofs []*pb.EpochProof
}

// GetEpoch returns the epoch of the configuration.
func (l *Log) GetEpoch() uint64 { return l.Committee.Epoch }

// FindEpoch returns the start of an epoch, or nil if no proof that l knows establishes it. After genesis,
// the start of an epoch has validators and parameters, but no clients, attestors or domains.
func (l *Log) FindEpoch(epoch uint64) *Log {
	if epoch < Epoch || epoch > uint64(len(l.chain.starts)) {
		return nil
	}
	return l.chain.starts[epoch-Epoch]
}

// GetLatestEpoch returns the start of the latest epoch that l knows.
func (l *Log) GetLatestEpoch() *Log { return l.chain.starts[len(l.chain.starts)-1] }

// ListEpochProofs returns the proofs of all known epochs after genesis. The caller must not modify them.
func (l *Log) ListEpochProofs() []*pb.EpochProof { return slices.Clip(l.chain.proofs) }

// OpenEpochs verifies the proofs of consecutive epochs, which must overlap or continue those that l knows.
// It returns the start of the latest epoch of either.
func (l *Log) OpenEpochs(proofs ...*pb.EpochProof) (*Log, error) {
	latest := l.GetLatestEpoch()
	for index, proof := range proofs {
		epoch := proof.GetMembership().GetEpoch()
		var err error
		if index > 0 && epoch != proofs[index-1].GetMembership().GetEpoch()+1 {
			err = errors.New("it does not follow the previous proof")
		} else {
			latest, err = latest.openEpoch(proof)
		}
		if err != nil {
			return nil, fmt.Errorf("proof of epoch %d: %w", epoch, err)
		}
	}
	return latest, nil
}

// ErrConflictingEpochEnds matches the error of OpenEpochs for a valid proof that contradicts a known one.
var ErrConflictingEpochEnds = errors.New("two different ends of that epoch")

// openEpoch is called on the start of the latest epoch.
func (l *Log) openEpoch(proof *pb.EpochProof) (*Log, error) {
	membership, origin := proof.GetMembership(), proof.GetCertificate().GetHeader().GetCheckpoint()
	previous, known := l.FindEpoch(membership.GetEpoch()-1), l.FindEpoch(membership.GetEpoch())
	if previous == nil {
		return nil, fmt.Errorf("expected an epoch from %d to %d", Epoch+1, l.GetEpoch()+1)
	}
	if known != nil {
		if knownProof := l.chain.proofs[previous.GetEpoch()-Epoch]; knownProof == proof || proto.Equal(knownProof, proof) {
			return l, nil
		}
	}
	end := origin.GetEpochEnd()
	if _, err := signing.DecodeDigest(end.GetBlockId()); err != nil || !bytes.Equal(end.GetMembershipDigest(), IdentifyMembership(membership)) {
		return nil, errors.New("its checkpoint does not end an epoch in favor of its membership")
	}
	if err := previous.Committee.VerifyCertificate(proof.GetCertificate()); err != nil {
		return nil, err
	}
	if known != nil {
		if !proto.Equal(origin, known.Committee.Origin) {
			return nil, fmt.Errorf("the committee of epoch %d has signed %w", previous.GetEpoch(), ErrConflictingEpochEnds)
		}
		return l, nil
	}
	configuration := l.buildEpochConfiguration(membership)
	configuration.Validators = membership.GetValidators()
	start, err := l.compileVersion(0, membership, configuration, l.root.mode)
	if err != nil {
		return nil, err
	}
	start.Committee.Origin = origin
	start.chain = &epochChain{starts: append(slices.Clip(l.chain.starts), start), proofs: append(l.ListEpochProofs(), proof)}
	return start, nil
}

// IdentifyMembership returns the digest by which checkpoints and configurations name a membership.
// It is empty in the first epoch, whose membership the log ID covers.
func IdentifyMembership(membership *pb.Membership) []byte {
	if membership.GetEpoch() == Epoch {
		return nil
	}
	digest := signing.Hash("membership", signing.Marshal(membership))
	return digest[:]
}

// FindValidatorByName returns the index of the validator with the given name.
func (l *Log) FindValidatorByName(name string) (int, bool) {
	index := slices.IndexFunc(l.Validators, func(validator *pb.Validator) bool { return validator.GetName() == name })
	return index, index >= 0
}

// FindFormerOrCurrentValidator returns the latest record with the given key in any epoch that l knows, or nil.
func (l *Log) FindFormerOrCurrentValidator(publicKey []byte) *pb.Validator {
	for _, start := range slices.Backward(l.chain.starts) {
		if index, isFound := start.FindValidatorByKey(publicKey); isFound {
			return start.Validators[index]
		}
	}
	return nil
}

// GetMemberNumber counts the names that joined before the given one. Unlike a validator's index, it never changes.
func (l *Log) GetMemberNumber(name string) int {
	earlierNames := map[string]bool{}
	for _, start := range l.chain.starts {
		for _, validator := range start.Validators {
			if validator.GetName() == name {
				return len(earlierNames)
			}
			earlierNames[validator.GetName()] = true
		}
	}
	return len(earlierNames)
}
