package governance

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Of a quorum of three holders, one departs and one may lie. A bundle needs two shards.
func TestFourValidatorsThatTolerateALiarCanReplaceOne(t *testing.T) {
	small := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Configuration.ByzantineCount, source.Configuration.Profiles = 1, nil
	})
	members := require.Value(EditMembership(small.Log, []*pb.Member{small.NewMember(4, genesistest.DeriveKey("new-4"))}, formatNames(3)))
	for index, member := range members.GetMembers() {
		member.Validator.PeerAddress, member.Validator.ApiAddress = fmt.Sprint("127.0.0.1:", 7000+index), fmt.Sprint("127.0.0.1:", 8000+index)
	}
	_, err := State{Log: small.Log}.ApplyOperations(&pb.Operation{Body: &pb.Operation_SetMembership{SetMembership: members}})
	knownbug.ExpectFailure(t, "N107", err, "1 of 4 validators")
}
