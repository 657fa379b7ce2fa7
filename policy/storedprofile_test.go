package policy_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestDerivationDefects(t *testing.T) {
	version2 := &pb.Configuration{ProtocolVersion: 2}
	version1Log, laterLog := &pb.Genesis{}, &pb.Genesis{Configuration: version2}
	successorLog := &pb.Genesis{Configuration: version2, Predecessor: &pb.Predecessor{}}
	remainder := []*pb.LineageProfile{{}, {UnusableRemainder: &pb.Histogram{}}}
	for name, test := range map[string]struct {
		profile   *pb.Profile
		genesis   *pb.Genesis
		hasDefect bool
	}{
		"release 0.1":                   {&pb.Profile{}, version1Log, true},
		"release 0.1 in a successor":    {&pb.Profile{}, successorLog, true},
		"release 0.4":                   {&pb.Profile{JudgedAtMs: 1, Lineages: remainder}, laterLog, true},
		"release 0.5":                   {&pb.Profile{JudgedAtMs: 1}, version1Log, false},
		"undated votes, derived again":  {&pb.Profile{DerivationVersion: 1}, version1Log, false},
		"derivation of a later release": {&pb.Profile{JudgedAtMs: 1, DerivationVersion: 2}, laterLog, true},
	} {
		test.profile.UnusableVotes = &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{999, 1}}
		if defect := policy.FindDerivationDefect(test.profile, test.genesis); (defect != nil) != test.hasDefect {
			t.Errorf("%s: the defect is %v", name, defect)
		}
	}
	unanimous := &pb.Profile{Lineages: remainder, UnusableVotes: &pb.Histogram{Weights: []uint64{0}, Counts: []uint64{1000}}}
	if defect := policy.FindDerivationDefect(unanimous, laterLog); defect != nil {
		t.Errorf("a profile without any unusable vote has the defect %v", defect)
	}
}
