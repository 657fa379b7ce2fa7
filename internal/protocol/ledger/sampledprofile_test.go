package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestDrawCountOfAProfileNeedsVersion4AndEnoughCases(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	profile := proto.CloneOf(h.Log.FindDomain("firewall").Rule.Profile)
	profile.DrawCount, profile.DeltaPpb, profile.EpsilonPpb = 1, 2*profile.GetDeltaPpb(), 2*profile.GetEpsilonPpb()
	installation := &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: proto.CloneOf(profile)}}
	h.requireRejected(h.draftChange(installation), "draw_count needs a block of version 4")
	h.blockVersion = signing.ProtocolVersion
	h.applyAction(h.draftChange(installation))
	for drawCount, expected := range map[uint32]string{100: "valid cases", policy.MaxDrawCount + 1: "draw_count is 1000001"} {
		profile.DrawCount = drawCount
		_, err := policy.NewRule(profile, h.Log.Validators, h.Log.ByzantineCount)
		require.ErrorContains(t, err, expected)
	}
}
