package audit

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestTimingIgnoresALiarThatClaimsToBeTheIngress(t *testing.T) {
	t.Parallel()
	validators := []*pb.Validator{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	path := &pb.DecisionPath{Ingress: 1, LastVoters: []uint32{2}, EarlierVoteCount: 2}
	accounts := map[string]*pb.GetDecisionTimingResponse{
		"a": {Path: &pb.DecisionPath{LastVoters: []uint32{3}}, Timeline: &pb.DecisionTimeline{CertifiedUs: 1}},
		// The votes precede the storage.
		"b": {Path: path, Timeline: &pb.DecisionTimeline{
			StartedUs: 1000, AdmittedUs: 3000, ProposedUs: 6000, StoredUs: 10_000, VotedUs: 9000, CertifiedUs: 15_000,
		}},
	}
	log := &genesis.Log{ByzantineCount: 1}
	if timing, err := buildTiming(0, validators, log, accounts); err == nil {
		t.Errorf("two accounts that differ give %+v, expected an error", timing)
	}
	accounts["c"] = &pb.GetDecisionTimingResponse{Path: path}
	timing := require.Value(buildTiming(0, validators, log, accounts))
	actual := fmt.Sprint(timing.Ingress, timing.LastVoters, timing.TotalMs)
	for _, phase := range timing.Phases {
		actual += fmt.Sprint(" ", phase.Name, "=", phase.DurationMs)
	}
	if expected := "b[{c }] 15 queue=1 preparation=2 ordering=3 storage=4 judges=0 finality=5"; actual != expected {
		t.Errorf("the timing is %q, expected %q", actual, expected)
	}
}
