package governance

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func newMember(number int) *pb.Member {
	return fixture.NewMember(number, genesistest.DeriveKey(fmt.Sprint("new-", number)))
}

func formatNames(numbers ...int) (names []string) {
	for _, number := range numbers {
		names = append(names, fmt.Sprint("validator-", number))
	}
	return names
}

func changeMembership(state State, members []*pb.Member, departing []string) (State, error) {
	return state.ApplyOperations(genesistest.ListMembershipOperations(state.Log, require.Value(EditMembership(state.Log, members, departing)))...)
}

func TestJoiningValidatorsInheritIndexesAndTheLastFillTheRest(t *testing.T) {
	next := require.Value(changeMembership(State{Log: fixture.Log}, []*pb.Member{newMember(16), newMember(5)}, formatNames(7, 2, 15))).Log
	var names []string
	for _, validator := range next.Validators {
		names = append(names, validator.GetName())
	}
	if expected := formatNames(0, 1, 14, 3, 4, 5, 6, 16, 8, 9, 10, 11, 12, 13); !slices.Equal(names, expected) {
		t.Errorf("validators are %q, expected %q", names, expected)
	}
	if index, isFound := next.FindValidatorByKey(newMember(5).GetValidator().GetPublicKey()); !isFound || index != 5 || next.GetEpoch() != 2 {
		t.Errorf("the rotated key has index %d (found: %t) in epoch %d, expected 5 in epoch 2", index, isFound, next.GetEpoch())
	}
}

func TestInvalidMembershipIsRefused(t *testing.T) {
	joining := func(change *pb.MembershipChange) *pb.Member { return change.Members[3] }
	setKey := func(change *pb.MembershipChange, key signing.PrivateKey) {
		change.Members[3] = fixture.NewMember(16, key)
	}
	for expected, edit := range map[string]func(*pb.MembershipChange){
		"has no validator":     func(c *pb.MembershipChange) { c.Members = nil },
		"weight":               func(c *pb.MembershipChange) { c.Members[0] = &pb.Member{} },
		"is listed twice":      func(c *pb.MembershipChange) { c.Members = append(c.Members, joining(c)) },
		"tolerate at most 5":   func(c *pb.MembershipChange) { c.ByzantineCount = 6 },
		"threshold":            func(c *pb.MembershipChange) { c.ByzantineCount = 5 },
		"not a signature":      func(c *pb.MembershipChange) { joining(c).KeyProof = nil },
		"for log":              func(c *pb.MembershipChange) { joining(c).KeyProof = newMember(17).GetKeyProof() },
		"prime order":          func(c *pb.MembershipChange) { joining(c).Validator.PublicKey = append([]byte{1}, make([]byte, 31)...) },
		"same public key":      func(c *pb.MembershipChange) { setKey(c, fixture.ValidatorKeys[0]) },
		`as validator "valida`: func(c *pb.MembershipChange) { setKey(c, fixture.ClientKey) },
		"the current key of":   func(c *pb.MembershipChange) { setKey(c, fixture.ValidatorKeys[3]) },
		"api_address":          func(c *pb.MembershipChange) { joining(c).Validator.ApiAddress = "host" },
		"determines its shard": func(c *pb.MembershipChange) { c.Members[0], c.Members[1] = c.Members[1], c.Members[0] },
		"5 of 16 validators":   func(c *pb.MembershipChange) { c.Members = c.Members[:12] },
	} {
		operations := genesistest.ListMembershipOperations(fixture.Log, require.Value(EditMembership(fixture.Log, []*pb.Member{newMember(16)}, formatNames(3))))
		edit(operations[0].GetSetMembership())
		if _, err := (State{Log: fixture.Log}).ApplyOperations(operations...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

func TestCommitteeCannotShrinkBelowItsEarlierShardCounts(t *testing.T) {
	state := State{Log: fixture.Log}
	for size := 16; size > 8; size-- {
		state = require.Value(changeMembership(state, nil, formatNames(size-1)))
	}
	// Data of 16 validators needs 6 shards, and 7 validators must survive 2 losses.
	if _, err := changeMembership(state, nil, formatNames(7)); err == nil || !strings.Contains(err.Error(), "too few to keep 6 shards") {
		t.Errorf("error is %v, expected a refusal", err)
	}
}

func TestRemovalLimitIsThatOfTheManual(t *testing.T) {
	for size, limit := range map[int]int{7: 2, 8: 3, 9: 3, 10: 3} { // t - f, and one more unless the size is 3t+1.
		log := genesistest.New(size, signing.Ed25519Verifier{}).Log
		for count, expected := range map[int]bool{limit - log.ByzantineCount: true, limit - log.ByzantineCount + 1: false} {
			if err := log.CheckRedundancy(log, validatorset.NewRange(count)); (err == nil) != expected {
				t.Errorf("without %d of %d validators the error is %v, expected permitted = %t", count, size, err, expected)
			}
		}
	}
}

func TestHandoverCountsIncompleteValidatorsAsLost(t *testing.T) {
	next := require.Value(changeMembership(State{Log: fixture.Log}, []*pb.Member{newMember(16), newMember(17)}, formatNames(0, 1))).Log
	for incomplete, isSafe := range map[validatorset.Set]bool{
		validatorset.New():           true,
		validatorset.New(0, 1, 2, 3): true,
		validatorset.New(2, 3, 4):    false,
	} {
		if err := fixture.Log.CheckHandover(next, incomplete); (err == nil) != isSafe {
			t.Errorf("with the incomplete validators %v the error is %v, expected safe = %t", slices.Collect(incomplete.All()), err, isSafe)
		}
	}
}

func TestOmitEpochsLeavesItsArgumentIntact(t *testing.T) {
	last := genesistest.New(4, signingtest.Verifier{})
	last, _ = last.ReplaceValidator(0, 4, 0)
	signed := &pb.SignedAction{Receipt: &pb.Certificate{Version: signing.FormatVersion, Epochs: last.Log.ListEpochProofs()}}
	if omitted := OmitEpochs(signed); !proto.Equal(omitted.GetReceipt(), &pb.Certificate{Version: signing.FormatVersion}) || len(signed.GetReceipt().GetEpochs()) != 1 {
		t.Errorf("OmitEpochs gave %v and left %v", omitted, signed)
	}
}

func TestChangeWaitsForTheSuccessorOfADepartedValidator(t *testing.T) {
	current, _ := fixture.ReplaceValidator(0, 16, 0)
	for _, test := range []struct {
		incompleteIndex, replacedIndex int
		isSafe                         bool
	}{{0, 1, false}, {0, 0, true}, {2, 1, true}} {
		next, _ := current.ReplaceValidator(test.replacedIndex, 17, 1)
		incomplete := validatorset.New(test.incompleteIndex)
		require.NoError(t, current.Log.CheckHandover(next.Log, incomplete))
		if err := current.Log.CheckJoinedValidators(next.Log, incomplete); (err == nil) != test.isSafe {
			t.Errorf("the error is %v for %+v", err, test)
		}
	}
}

func openEpochWithout(removedIndex int) *genesis.Log {
	membership := require.Value(changeMembership(State{Log: fixture.Log}, nil, formatNames(removedIndex))).Log.Membership
	end := &pb.EpochEnd{BlockId: fixture.Log.ID[:], MembershipDigest: genesis.IdentifyMembership(membership)}
	header := &pb.BlockHeader{Version: signing.FormatVersion, Epoch: genesis.Epoch, Checkpoint: &pb.Checkpoint{LogSize: 1, EpochEnd: end}}
	return require.Value(fixture.Log.OpenEpochs(&pb.EpochProof{Membership: membership, Certificate: fixture.CertifyHeader(header)}))
}

func TestChangeWaitsForTheSuccessorOfTheLastValidator(t *testing.T) {
	current := openEpochWithout(15)
	require.ErrorContains(t, current.CheckJoinedValidators(current, validatorset.New(0)), "the handover to "+current.Validators[0].GetName())
	require.NoError(t, current.CheckJoinedValidators(current, validatorset.New(2)))
}

func TestChangeWaitsForAValidatorThatMovedToAVacantIndex(t *testing.T) {
	current := openEpochWithout(0)
	// The next change keeps all validators, as a parameter change does.
	require.ErrorContains(t, current.CheckJoinedValidators(current, validatorset.New(0)), "the handover to validator-15")
	require.NoError(t, current.CheckJoinedValidators(current, validatorset.New(2)))
}
