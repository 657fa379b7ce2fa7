package verify_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/verify"
)

// Epochs 2 and 3 have later versions with data that this release cannot decode. Only epoch 3 needs a later verifier.
func TestOnlyMinVerifierVersionRefusesALaterEpoch(t *testing.T) {
	t.Parallel()
	fixture := genesistest.New(4, signingtest.Verifier{})
	verifier := verify.New(fixture.Log)
	for lead := range uint32(2) {
		version := signing.ProtocolVersion + lead
		membership := &pb.Membership{
			Epoch: fixture.Log.GetEpoch() + 1, Validators: fixture.Log.Validators, Extension: []byte{0xff, 0},
			ByzantineCount: uint32(fixture.Log.ByzantineCount), ProtocolVersion: version + 1, MinVerifierVersion: version,
		}
		end := &pb.EpochEnd{BlockId: make([]byte, 32), MembershipDigest: genesis.IdentifyMembership(membership)}
		saved := require.Value(protojson.Marshal(&pb.EpochProof{
			Membership: membership,
			Certificate: fixture.CertifyHeader(&pb.BlockHeader{
				Version: version, Epoch: fixture.Log.GetEpoch(), Checkpoint: &pb.Checkpoint{EpochEnd: end, Extension: []byte{1}},
			}),
		}))
		proof := &pb.EpochProof{}
		require.NoError(t, protojson.Unmarshal(saved, proof))
		proof.Membership.Extension[1]++
		require.ErrorContains(t, verifier.AddEpochs(proof), "in favor of its membership")
		proof.Membership.Extension[1]--
		require.NoError(t, verifier.AddEpochs(proof))

		fixture.Log = verifier.GetLatestEpoch()
		require.ErrorContains(t, fixture.Log.CheckValidatorVersion(), "start a release that implements version")
		checkpoint := &pb.Checkpoint{LogRoot: make([]byte, 32), Extension: []byte{2}}
		header := &pb.BlockHeader{Version: version + 1, Epoch: membership.GetEpoch(), Checkpoint: checkpoint}
		if err := verifier.VerifyCheckpoint(fixture.CertifyHeader(header)); lead == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "upgrade the client")
		}
	}
}
