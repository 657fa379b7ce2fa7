package monitoring

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// newObservedEntries returns a commit of 64 validators, of which validator 0 rejects and validator 1 abstains.
func newObservedEntries() (*Monitor, Observers, []ledger.Entry) {
	monitor := New()
	decision := &pb.Decision{Domain: "access", Outcome: pb.Outcome_OUTCOME_COMMITTED, Votes: &pb.VoteTable{
		EndorsedBy: validatorset.NewRange(64).Subtract(validatorset.New(0, 1)).Encode(), RejectedBy: validatorset.New(0).Encode(),
		Abstentions: []*pb.AbstentionRow{{Reason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN, Validators: validatorset.New(1).Encode()}},
	}}
	return monitor, monitor.NewObservers(genesistest.New(64, signing.Ed25519Verifier{}).Log), []ledger.Entry{{Entry: &pb.Entry{Decision: decision}}}
}

func TestVotesAreCountedByLineage(t *testing.T) {
	monitor, observers, entries := newObservedEntries()
	observers.ObserveEntries(append(entries, entries[0], ledger.Entry{Entry: &pb.Entry{Governance: &pb.Governance{}}}))
	for labels, expected := range map[[3]string]float64{
		{"lineage-0", "endorse", ""}: 14, {"lineage-0", "reject", ""}: 2, {"lineage-1", "abstain", "uncertain"}: 2,
		{"lineage-2", "endorse", ""}: 16, {"lineage-2", "reject", ""}: 0,
	} {
		if actual := testutil.ToFloat64(monitor.counters.votes.WithLabelValues(labels[:]...)); actual != expected {
			t.Errorf("votes with labels %q are %g, expected %g", labels, actual, expected)
		}
	}
	if actual := testutil.ToFloat64(monitor.counters.decisions); actual != 2 {
		t.Errorf("%g decisions were counted, expected 2", actual)
	}
}

func TestStuckLoopFailsTheChecksAndTheScrape(t *testing.T) {
	monitor := New()
	monitor.SetSource(func(context.Context) (Sample, error) { return Sample{}, context.DeadlineExceeded })
	for path, expected := range map[string]int{
		"/livez": http.StatusServiceUnavailable, "/readyz": http.StatusServiceUnavailable, "/metrics": http.StatusInternalServerError,
	} {
		response := httptest.NewRecorder()
		monitor.NewServer().Handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if response.Code != expected {
			t.Errorf("%s returns %d, expected %d", path, response.Code, expected)
		}
	}
}

func BenchmarkObserveEntry(b *testing.B) {
	_, observers, entries := newObservedEntries()
	b.ReportAllocs()
	for b.Loop() {
		observers.ObserveEntries(entries)
	}
}

func TestJudgeFaultStatesTheToleranceOfItsLineage(t *testing.T) {
	log := genesistest.New(64, signing.Ed25519Verifier{}).Log
	state, status := governance.State{Log: log}, &pb.GetStatusResponse{Validator: log.Validators[0].GetName(), Ready: true}
	collector := prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { sink(metrics).sendJudgeFault(state, status) })
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	for fault, expected := range map[string]float64{"": 0, "rate limit": 1} {
		status.JudgeFault = fault
		if actual := require.Value(registry.Gather())[0].GetMetric()[0].GetGauge().GetValue(); actual != expected {
			t.Errorf("declog_judge_failing is %g with the fault %q, expected %g", actual, fault, expected)
		}
	}
	metrics := require.Value(registry.Gather())[1].GetMetric()
	if len(metrics) != len(log.ListDomains()) {
		t.Errorf("the tolerance has %d metrics, expected one per domain", len(metrics))
	}
	for _, metric := range metrics {
		rule := log.FindDomain(metric.GetLabel()[0].GetValue()).Rule
		if tolerance, expected := metric.GetGauge().GetValue(), 8-rule.EnforceBudgets().GetMinimum(0); tolerance != float64(expected) {
			t.Errorf("the tolerance is %g, expected %d", tolerance, expected)
		}
	}
}

func TestUsedMarginsExceedOneExactlyIfScatteredFaultsMissTheThreshold(t *testing.T) {
	log := genesistest.New(64, signing.Ed25519Verifier{}).Log
	state, domain := governance.State{Log: log}, log.ListDomains()[0]
	usable, sum := validatorset.NewRange(64), 0.0
	lineages := domain.Rule.Lineages
	for count := range 32 {
		validator := slices.Collect(lineages[count%len(lineages)].Members.All())[count/len(lineages)]
		usable.Remove(validator)
		status := &pb.GetStatusResponse{Validator: log.Validators[validator].GetName(), Ready: true, JudgeFault: "rate limit"}
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { sink(metrics).sendJudgeFault(state, status) }))
		for _, family := range require.Value(registry.Gather()) {
			for _, metric := range family.GetMetric() {
				if labels := metric.GetLabel(); family.GetName() == "declog_judge_used_margin_ratio" && labels[0].GetValue() == domain.Name && labels[1].GetValue() == "0" {
					sum += metric.GetGauge().GetValue()
				}
			}
		}
		if isMissed := domain.Rule.SumWeight(usable) < domain.Rule.Threshold; sum > 1 != isMissed {
			t.Errorf("with %d faults, the used margin is %g, and the threshold is missed: %t", count+1, sum, isMissed)
		}
	}
}
