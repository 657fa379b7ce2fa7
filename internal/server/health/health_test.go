package health

import (
	"fmt"
	"math"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestDomainIsActiveExactlyWhileTheResponsiveValidatorsCanCommit(t *testing.T) {
	log := genesistest.New(64, signing.Ed25519Verifier{}).Log
	status, responsive := &pb.GetStatusResponse{UnresponsiveValidators: []string{"unknown"}}, validatorset.NewRange(64)
	// The validators stop lineage by lineage.
	for stoppedCount := range 64 {
		report := Assess(governance.State{Log: log}, status)
		result := log.ListDomains()[0].Rule.EvaluateTally(policy.Tally{Endorsers: responsive})
		domain, canCommit := report.Domains[0], result.Outcome == pb.Outcome_OUTCOME_COMMITTED
		if (domain.State == DomainActive) != canCommit || domain.Margin != int64(64-stoppedCount-49) || report.QuorumMargin != 64-stoppedCount-43 {
			t.Fatalf("%d stopped: report is %+v, and the commit rule gives %s", stoppedCount, report, result.Outcome)
		}
		expected := LineageDegraded
		if stoppedCount == 0 {
			expected = LineageHealthy
		} else if stoppedCount >= 8 {
			expected = LineageDown
		}
		if actual := report.Lineages[0]; actual.State != expected || actual.ResponsiveCount != max(8-stoppedCount, 0) {
			t.Fatalf("%d stopped: lineage is %+v, expected state %s", stoppedCount, actual, expected)
		}
		next := stoppedCount%8*8 + stoppedCount/8
		responsive.Remove(next)
		status.UnresponsiveValidators = append(status.UnresponsiveValidators, log.Validators[next].GetName())
	}
}

func TestGovernanceAndTimeDetermineTheOtherStates(t *testing.T) {
	initial := governance.State{Log: genesistest.New(16, signing.Ed25519Verifier{}).Log}
	suspended, err := initial.Suspend(initial.Log.ListDomains()[0].Name, 0)
	require.NoError(t, err)
	quarantined, err := initial.ApplyOperations(&pb.Operation{Body: &pb.Operation_Quarantine{Quarantine: "lineage-0"}})
	require.NoError(t, err)
	for expected, report := range map[string]*Report{
		"suspended active healthy":              Assess(suspended, nil),
		"expired expired healthy":               Assess(initial, &pb.GetStatusResponse{LedgerTimeMs: math.MaxInt64}),
		"uncalibrated uncalibrated quarantined": Assess(quarantined, nil),
	} {
		if actual := fmt.Sprint(report.Domains[0].State, " ", report.Domains[1].State, " ", report.Lineages[0].State); actual != expected {
			t.Errorf("states are %q, expected %q", actual, expected)
		}
	}
}

func TestExcludedValidatorsCountOnlyInOtherDomains(t *testing.T) {
	log := genesistest.New(64, signing.Ed25519Verifier{}).Log
	drift := &pb.DriftStatus{Domain: log.ListDomains()[0].Name}
	for _, validator := range log.Validators[:16] {
		drift.ExcludedValidators = append(drift.ExcludedValidators, validator.GetName())
	}
	domains := Assess(governance.State{Log: log}, &pb.GetStatusResponse{Drift: []*pb.DriftStatus{drift}}).Domains
	if domains[0].State != DomainBlocked || domains[0].Margin != -1 || domains[1].State != DomainActive {
		t.Errorf("the domains are %+v, expected only the first to be blocked, with margin -1", domains)
	}
}
