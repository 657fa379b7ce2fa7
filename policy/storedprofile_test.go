package policy_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestProfileThatStemsFromVersion1MayCountMissingVotes(t *testing.T) {
	for judgedAtMs, expected := range map[int64]bool{0: true, 1: false} {
		profile := &pb.Profile{JudgedAtMs: judgedAtMs, UnusableVotes: &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{999, 1}}}
		if actual := policy.MayCountMissingVotes(profile, &pb.Configuration{}); actual != expected {
			t.Errorf("with judged_at_ms %d, the result is %t, expected %t", judgedAtMs, actual, expected)
		}
	}
}
