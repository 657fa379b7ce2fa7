package genesis

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strconv"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxAddressLength fits the longest DNS name with a port.
const maxAddressLength = 260

// ProveKey returns the member record of a validator, with the proof that its owner has the private key.
func ProveKey(logID signing.Digest, validator *pb.Validator, signer signing.Signer) *pb.Member {
	return &pb.Member{Validator: validator, KeyProof: signer.Sign(buildKeyProofMessage(logID, validator))}
}

func buildKeyProofMessage(logID signing.Digest, validator *pb.Validator) signing.Digest {
	return signing.Scope{LogID: logID}.BuildMessage("key-proof", []byte(validator.GetName()), validator.GetPublicKey())
}

// DeriveEpoch is Derive for a configuration that begins the next epoch. members is parallel to its validators,
// or empty if the committee continues.
func (l *Log) DeriveEpoch(configuration *pb.Configuration, members []*pb.Member) (*Log, error) {
	sizes := l.Membership.GetEarlierSizes()
	if len(members) > 0 {
		sizes = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(sizes), uint32(len(l.Validators))))))
	}
	next, err := l.compileVersion(l.Sequence+1, l.buildNextMembership(configuration, sizes), configuration, validateAll)
	if err == nil {
		err = l.checkParameterChange(next)
	}
	if err != nil {
		return nil, err
	}
	for index, member := range members {
		if err := l.checkMember(next, index, member.GetKeyProof()); err != nil {
			return nil, fmt.Errorf("validator %q: %w", member.GetValidator().GetName(), err)
		}
	}
	if err := l.CheckRedundancy(next, validatorset.Set{}); err != nil {
		return nil, err
	}
	return next, nil
}

func (l *Log) checkMember(next *Log, index int, keyProof []byte) error {
	validator := next.Validators[index]
	currentIndex, isContinuing := l.FindValidatorByName(validator.GetName())
	if isContinuing && currentIndex != index && currentIndex < len(next.Validators) {
		return fmt.Errorf("it has index %d, expected %d: its index determines its shards", index, currentIndex)
	}
	if isContinuing && bytes.Equal(l.Validators[currentIndex].GetPublicKey(), validator.GetPublicKey()) {
		return nil
	}
	if owner, isUsed := l.FindValidatorByKey(validator.GetPublicKey()); isUsed {
		return fmt.Errorf("it has the current key of validator %q", l.Validators[owner].GetName())
	}
	claim := signing.Claim{Key: next.Committee.Keys[index], Message: buildKeyProofMessage(l.ID, validator), Signature: keyProof}
	if !l.Committee.Verifier.Verify(claim)[0] {
		return fmt.Errorf("key_proof is not a signature by its new key for log %s and this name", l.ID)
	}
	return nil
}

// validateAddresses requires addresses after a membership change, because no configuration file can know a later committee.
func validateAddresses(validator *pb.Validator, isOptional bool) error {
	for _, field := range [][2]string{{"peer_address", validator.GetPeerAddress()}, {"api_address", validator.GetApiAddress()}} {
		name, address := field[0], field[1]
		if address == "" && isOptional {
			continue
		}
		host, port, err := net.SplitHostPort(address)
		if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 || host == "" || len(address) > maxAddressLength {
			return fmt.Errorf("%s is %.*q, expected host:port", name, maxAddressLength, address)
		}
	}
	return nil
}

// ListPeers returns the validators, and after them the departed ones: those of the previous epoch that are not in
// this one, and the previous epoch's departed peers whose successor is among those, because it may not have finished the handover.
// An index in the result identifies a peer. It needs the proofs of l's epoch.
func (l *Log) ListPeers() []*pb.Validator {
	peers := slices.Clone(l.Validators)
	for _, departed := range l.listDepartedPeers() {
		peers = append(peers, departed.validator)
	}
	return peers
}

type departedPeer struct {
	validator      *pb.Validator
	successorIndex int
}

func (l *Log) listDepartedPeers() (peers []departedPeer) {
	previous := l.FindEpoch(l.GetEpoch() - 1)
	if previous == nil {
		return nil
	}
	var removed validatorset.Set
	for index, validator := range previous.Validators {
		if _, isContinuing := l.FindValidatorByName(validator.GetName()); !isContinuing {
			removed.Add(index)
			peers = append(peers, departedPeer{validator, l.GetSuccessorIndex(index)})
		}
	}
	if removed.IsEmpty() {
		return nil
	}
	for _, earlier := range previous.listDepartedPeers() {
		_, isNameUsed := l.FindValidatorByName(earlier.validator.GetName())
		_, isKeyUsed := l.FindValidatorByKey(earlier.validator.GetPublicKey())
		if removed.Contains(earlier.successorIndex) && !isNameUsed && !isKeyUsed {
			peers = append(peers, departedPeer{earlier.validator, l.GetSuccessorIndex(earlier.successorIndex)})
		}
	}
	return peers[:min(len(peers), validatorset.MaxValidators-len(l.Validators))]
}

// FindPredecessor returns the peer index of the departed validator that had the given index.
func (l *Log) FindPredecessor(validator int) (int, bool) {
	previous := l.FindEpoch(l.GetEpoch() - 1)
	if previous == nil || validator >= len(previous.Validators) {
		return 0, false
	}
	peer := slices.Index(l.ListPeers(), previous.Validators[validator])
	return peer, peer >= len(l.Validators)
}
