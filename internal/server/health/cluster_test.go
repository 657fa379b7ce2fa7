package health

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// mockSource answers with status at its first affectedCount endpoints. A nil status is an unreachable endpoint.
type mockSource struct {
	log           *genesis.Log
	status        *pb.GetStatusResponse
	affectedCount int
}

func (m mockSource) GetLatestEpoch() *genesis.Log { return m.log }

func (m mockSource) GetEndpoints() []string { return make([]string, len(m.log.Validators)) }

func (m mockSource) GetProtocolVersion(int) uint32 { return 0 }

func (m mockSource) GetReportedGovernance(context.Context) (governance.State, error) {
	return governance.State{Log: m.log}, nil
}

func (m mockSource) GetStatus(_ context.Context, index int) (*pb.GetStatusResponse, error) {
	status := &pb.GetStatusResponse{Validator: m.log.Validators[index].GetName(), Epoch: m.log.GetEpoch(), Ready: index >= m.affectedCount}
	if index >= m.affectedCount {
		return status, nil
	} else if m.status == nil {
		return nil, errors.New("connection refused")
	}
	proto.Merge(status, m.status)
	return status, nil
}

func TestEachCauseIsAProblemUnlessOnlyAMinorityReportsIt(t *testing.T) {
	log := genesistest.New(16, signing.Ed25519Verifier{}).Log
	var names []string
	for _, validator := range log.Validators {
		names = append(names, validator.GetName())
	}
	for expected, status := range map[string]*pb.GetStatusResponse{
		"unreachable":        nil,
		"disk is full":       {UnreadyCause: "disk is full"},
		"hot window is full": {Ready: true, Archive: &pb.ArchiveStatus{HotWindowFull: true}},
		"epoch is ending":    {Ready: true, EpochEnding: true},
		"(expired)":          {Ready: true, LedgerTimeMs: math.MaxInt64},
		"judge weigh 0":      {Ready: true, Outage: &pb.OutageStatus{UnusableValidators: names}},
		"repair the agents":  {Ready: true, JudgeFault: "no answer"},
		"from lineage-3":     {Ready: true, Outage: &pb.OutageStatus{BlockingLineages: []string{"lineage-3"}}},
		"deletion cannot":    {Ready: true, Outage: &pb.OutageStatus{WaitingDomains: []string{"deletion"}}},
		"(failing): results": {Ready: true, FailingDomains: []*pb.FailingDomain{{Domain: "access", Description: "results"}}},
		"too few validators": {Ready: true, Archive: &pb.ArchiveStatus{LeastRedundancy: new(int32(-1))}},
	} {
		if problems := CollectCluster(t.Context(), mockSource{log, status, 16}, time.Minute).ListProblems(); !strings.Contains(strings.Join(problems, "\n"), expected) {
			t.Errorf("problems are %q, expected %q", problems, expected)
		}
		for affectedCount, hasProblem := range map[int]bool{1: false, 9: true} {
			if problems := CollectCluster(t.Context(), mockSource{log, status, affectedCount}, time.Minute).ListProblems(); (len(problems) > 0) != hasProblem {
				t.Errorf("%s at %d validators: problems are %q", expected, affectedCount, problems)
			}
		}
	}
	waived := &pb.GetStatusResponse{Ready: true, Outage: &pb.OutageStatus{
		BlockingLineages: []string{"lineage-3"}, Outages: []*pb.Outage{{Lineage: "lineage-3"}}, Waiver: &pb.Waiver{Lineage: "lineage-3"},
	}}
	cluster := CollectCluster(t.Context(), mockSource{genesistest.New(8, signing.Ed25519Verifier{}).Log, waived, 8}, time.Minute)
	for _, expected := range []string{"has an outage", "operators have waived", "without the veto of lineage-3", "minimum is 0"} {
		if len(cluster.ListProblems()) > 0 || !strings.Contains(strings.Join(cluster.ListWarnings(), "\n"), expected) {
			t.Errorf("problems are %q and warnings %q, expected only warnings with %q", cluster.ListProblems(), cluster.ListWarnings(), expected)
		}
	}
}

func TestResultsShowAFailingDomainUntilItCommits(t *testing.T) {
	for limit, recordFailure := range map[int]func(*ResultTracker, time.Time){
		maxUndecidedCount: func(tracker *ResultTracker, now time.Time) {
			tracker.RecordDecision(now, &pb.Decision{Domain: "access", EscalationReason: pb.EscalationReason_ESCALATION_REASON_DEADLINE})
		},
		maxUncommittedCount: func(tracker *ResultTracker, now time.Time) {
			tracker.RecordDecision(now, &pb.Decision{Domain: "access", EscalationReason: pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT})
		},
		maxUnadmittedCount: func(tracker *ResultTracker, now time.Time) { tracker.RecordUnadmitted(now, "unavailable") },
	} {
		tracker, now := &ResultTracker{}, time.Unix(1_800_000_000, 0)
		for count := 1; count <= limit; count++ {
			now = now.Add(time.Minute)
			if recordFailure(tracker, now); (len(tracker.ListFailingDomains(now)) > 0) != (count == limit) {
				t.Fatalf("after %d of %d failures, the failing domains are %v", count, limit, tracker.ListFailingDomains(now))
			}
		}
		later := tracker.ListFailingDomains(now.Add(resultLifetime))
		tracker.RecordDecision(now, &pb.Decision{Domain: "access", Outcome: pb.Outcome_OUTCOME_COMMITTED})
		if failing := slices.Concat(later, tracker.ListFailingDomains(now)); len(failing) > 0 {
			t.Errorf("%v remain after resultLifetime or a commit", failing)
		}
	}
}

func TestRefusalsOfOneClientShowNoFailingDomain(t *testing.T) {
	tracker, now := &ResultTracker{}, time.Unix(1_800_000_000, 0)
	recordDecisions := func(count int, client string, decision *pb.Decision) {
		decision.Domain, decision.SignedProposal = "access", &pb.SignedProposal{Proposal: &pb.Proposal{Client: client}}
		for range count {
			tracker.RecordDecision(now, decision)
		}
	}
	recordDecisions(1000, "looping", &pb.Decision{Outcome: pb.Outcome_OUTCOME_REFUSED})
	recordDecisions(1000, "looping", &pb.Decision{EscalationReason: pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT})
	recordDecisions(1000, "looping", &pb.Decision{EscalationReason: pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED})
	recordDecisions(maxUncommittedCount-1, "second", &pb.Decision{Outcome: pb.Outcome_OUTCOME_REFUSED})
	if failing := tracker.ListFailingDomains(now); len(failing) > 0 {
		t.Errorf("the failing domains are %v, expected none", failing)
	}
	if recordDecisions(1, "third", &pb.Decision{Outcome: pb.Outcome_OUTCOME_REFUSED}); len(tracker.ListFailingDomains(now)) != 1 {
		t.Errorf("no domain is failing after %d refusals of other clients", maxUncommittedCount)
	}
}

func TestProfileFromAReducedSampleIsAProblem(t *testing.T) {
	for provenance, isProblem := range map[string]bool{"votes.csv; --min-distance 0.2": true, "votes.csv": false} {
		source := genesistest.New(4, signing.Ed25519Verifier{}).Log.Genesis
		profile := source.GetConfiguration().GetProfiles()[0]
		profile.DrawCount, profile.Provenance, profile.DeltaPpb, profile.EpsilonPpb = 1, provenance, 12_000_000, 12_000_000
		log, err := genesis.New(source, signing.Ed25519Verifier{})
		if err != nil {
			t.Fatal(err)
		}
		problems := CollectCluster(t.Context(), mockSource{log, nil, 0}, time.Minute).ListProblems()
		if strings.Contains(strings.Join(problems, ""), "--observe access") != isProblem || len(problems) > 1 {
			t.Errorf("with the provenance %q, the problems are %q", provenance, problems)
		}
	}
}

func TestStoredProfileThatMayCountMissingVotesIsAProblem(t *testing.T) {
	for _, test := range []struct{ isStored, hasUnusableVotes bool }{{true, true}, {true, false}, {false, true}} {
		source := genesistest.New(4, signing.Ed25519Verifier{}).Log.Genesis
		profile := source.GetConfiguration().GetProfiles()[0]
		var caseCount uint64
		for _, count := range profile.GetUnusableVotes().GetCounts() {
			caseCount += count
		}
		profile.UnusableVotes = &pb.Histogram{Weights: []uint64{0}, Counts: []uint64{caseCount}}
		if test.isStored {
			profile.DerivationVersion, profile.Lineages[0].UnusableRemainder = 0, profile.GetUnusableVotes()
		}
		if test.hasUnusableVotes {
			profile.UnusableVotes = &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{caseCount - 1, 1}}
		}
		log, err := genesis.New(source, signing.Ed25519Verifier{})
		if err != nil {
			t.Fatal(err)
		}
		problems := CollectCluster(t.Context(), mockSource{log, nil, 0}, time.Minute).ListProblems()
		if strings.Contains(strings.Join(problems, ""), "a failed call of a judge may have lowered") != (test.isStored && test.hasUnusableVotes) {
			t.Errorf("with %+v, the problems are %q", test, problems)
		}
	}
}

func TestStoredBudgetBelowOneMemberIsAProblem(t *testing.T) {
	source := genesistest.New(24, signing.Ed25519Verifier{}).Log.Genesis
	for _, budget := range []uint64{1, 0} {
		source.Configuration.Profiles[0].Lineages[0].RejectionBudget = budget
		log, err := genesis.New(source, signing.Ed25519Verifier{})
		if err != nil {
			t.Fatal(err)
		}
		problems := CollectCluster(t.Context(), mockSource{log, nil, 0}, time.Minute).ListProblems()
		if strings.Contains(strings.Join(problems, ""), "one member of lineage-0 stops") != (budget == 0) {
			t.Errorf("with a rejection budget of %d, the problems are %q", budget, problems)
		}
	}
}
