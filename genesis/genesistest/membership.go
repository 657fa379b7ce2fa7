package genesistest

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func newSigner(verifier signing.Verifier, key signing.PrivateKey) signing.Signer {
	if _, isFake := verifier.(signingtest.Verifier); isFake {
		return signingtest.Signer(key.GetPublicKey())
	}
	return key
}

// newValidator returns "validator-<number>" without a key.
func newValidator(number int) *pb.Validator {
	return &pb.Validator{
		Name:    fmt.Sprintf("validator-%d", number),
		Lineage: fmt.Sprintf("lineage-%d", number%lineageCount),
		Weight:  1,
		Sources: []string{fmt.Sprintf("source-%d", (number+number/lineageCount)%sourceCount)},
	}
}

// NewMember returns "validator-<number>" with the given key, its proof, and addresses that must not be dialed.
func (f *Fixture) NewMember(number int, key signing.PrivateKey) *pb.Member {
	validator := newValidator(number)
	validator.PublicKey = key.GetPublicKey()
	assignAddresses(validator)
	return genesis.ProveKey(f.Log.ID, validator, newSigner(f.Log.Committee.Verifier, key))
}

// assignAddresses gives a validator addresses that must not be dialed.
func assignAddresses(validator *pb.Validator) {
	validator.PeerAddress, validator.ApiAddress = validator.GetName()+".invalid:1", validator.GetName()+".invalid:2"
}

// ListMembershipOperations returns the operations that install a committee with profiles for the policies of log.
// It gives addresses to the validators that have none.
func ListMembershipOperations(log *genesis.Log, change *pb.MembershipChange) []*pb.Operation {
	change = proto.CloneOf(change)
	configuration := &pb.Configuration{ByzantineCount: change.GetByzantineCount(), Policies: log.Configuration.GetPolicies()}
	for _, member := range change.GetMembers() {
		if member.GetValidator().GetPeerAddress() == "" {
			assignAddresses(member.GetValidator())
		}
		configuration.Validators = append(configuration.Validators, member.GetValidator())
	}
	return append([]*pb.Operation{{Body: &pb.Operation_SetMembership{SetMembership: change}}}, ListProfileOperations(configuration)...)
}

// ReplaceValidator returns the fixture of the next epoch, in which "validator-<number>" has the given index.
// The change is the entry at entryIndex, whose content it also returns.
func (f *Fixture) ReplaceValidator(index, number int, entryIndex uint64) (*Fixture, *pb.Governance) {
	name := newValidator(number).GetName()
	key := DeriveKey(name)
	if f.Log.Validators[index].GetName() == name { // Only its key is replaced.
		key = DeriveKey(fmt.Sprintf("%s-after-epoch-%d", name, f.Log.GetEpoch()))
	}
	change := &pb.MembershipChange{ByzantineCount: uint32(f.Log.ByzantineCount)}
	for _, validator := range f.Log.Validators {
		change.Members = append(change.Members, &pb.Member{Validator: validator})
	}
	change.Members[index] = f.NewMember(number, key)
	operations, configuration := ListMembershipOperations(f.Log, change), proto.CloneOf(f.Log.Configuration)
	configuration.Validators, configuration.Profiles = nil, nil
	members := operations[0].GetSetMembership().GetMembers()
	for _, member := range members {
		configuration.Validators = append(configuration.Validators, member.GetValidator())
	}
	for _, operation := range operations[1:] {
		configuration.Profiles = append(configuration.Profiles, operation.GetInstallProfile())
	}
	derived := requireLog(f.Log.DeriveEpoch(configuration, members))
	digest := derived.GetDigest()
	signed := f.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Change{Change: &pb.ConfigurationChange{
		Sequence: derived.Sequence, Operations: operations, ConfigurationDigest: digest[:],
	}}}, "operator-0", "operator-1")
	version := f.Log.Install(derived, signing.HashAction(signed.GetAction()), signed.GetSignatures(), entryIndex).Version

	end := &pb.EpochEnd{BlockId: digest[:], MembershipDigest: genesis.IdentifyMembership(derived.Membership)}
	header := &pb.BlockHeader{Version: signing.FormatVersion, Epoch: f.Log.GetEpoch(), Checkpoint: &pb.Checkpoint{LogSize: entryIndex + 1, EpochEnd: end}}
	next := *f
	next.Log = requireLog(requireLog(f.Log.OpenEpochs(&pb.EpochProof{Membership: derived.Membership, Certificate: f.CertifyHeader(header)})).OpenVersion(version))
	next.ValidatorKeys, next.Validators = slices.Clone(f.ValidatorKeys), slices.Clone(f.Validators)
	next.ValidatorKeys[index], next.Validators[index] = key, newSigner(f.Log.Committee.Verifier, key)
	return &next, &pb.Governance{Action: signed.GetAction(), Signatures: signed.GetSignatures(), Installed: version}
}

func requireLog(log *genesis.Log, err error) *genesis.Log {
	if err != nil {
		panic(fmt.Sprintf("genesistest: %v", err))
	}
	return log
}
