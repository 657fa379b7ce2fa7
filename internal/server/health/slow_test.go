package health

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestFindingNeedsHalfOfTheValidatorsWhichCountOnce(t *testing.T) {
	t.Parallel()
	log := genesistest.New(16, signing.Ed25519Verifier{}).Log
	named := log.Validators[15]
	found := &pb.SlowValidator{
		Validator: named.GetName(), Phase: pb.SlowPhase_SLOW_PHASE_DISK, ObservedUs: 1_500_000, ExpectedUs: 2000,
	}
	status := &pb.GetStatusResponse{
		Ready: true, Latency: &pb.LatencyStatus{SlowValidators: slices.Repeat([]*pb.SlowValidator{found}, 16)},
	}
	if slow := Summarize(CollectCluster(t.Context(), mockSource{log, status, 7}, time.Minute)).Slow; len(slow) > 0 {
		t.Errorf("7 of 16 validators give the findings %+v, expected none", slow)
	}
	summary := Summarize(CollectCluster(t.Context(), mockSource{log, status, 8}, time.Minute))
	expected := named.GetName() + " (" + named.GetLineage() +
		") is slow in phase disk: an fsync takes 1.50 s, expected 2.0 ms"
	if len(summary.Slow) != 1 || summary.Slow[0].Description != expected || len(summary.Problems) > 0 {
		t.Errorf("the findings are %+v and the problems %q, expected only %q", summary.Slow, summary.Problems, expected)
	}
}

func TestValidatorThatOnlyFetchesShardsHasNoFault(t *testing.T) {
	t.Parallel()
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	for status, expected := range map[*pb.GetStatusResponse]bool{
		{Ready: true, MissingShards: 3}: false, {Ready: true, JudgeFault: "no answer"}: true, {}: true, nil: true,
	} {
		validator := Summarize(CollectCluster(t.Context(), mockSource{log, status, 1}, time.Minute)).Validators[0]
		if validator.HasFault != expected {
			t.Errorf("the state %q has has_fault %t, expected %t", validator.State, validator.HasFault, expected)
		}
	}
}
