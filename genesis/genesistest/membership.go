package genesistest

import (
	"fmt"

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
	return append(ListProfileOperations(configuration), &pb.Operation{Body: &pb.Operation_SetMembership{SetMembership: change}})
}
