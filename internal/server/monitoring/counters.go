package monitoring

import (
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/protoenum"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// counters holds the metrics that events update.
type counters struct {
	decisions, votes, requests   *prometheus.CounterVec
	submitDuration, syncDuration prometheus.Histogram
	// emergencyTime is no counter, because the increase of one would be lost in the restart that restores a quorum.
	emergencyTime prometheus.Gauge
}

func newCounters(registry *prometheus.Registry) *counters {
	factory := promauto.With(registry)
	newCounterVector := func(name, help string, labelNames ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Namespace: namespace, Name: name, Help: help}, labelNames)
	}
	newHistogram := func(name, help string, firstBound time.Duration) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(firstBound.Seconds(), 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Namespace: namespace, Name: name, Help: help, Buckets: buckets})
	}
	return &counters{
		decisions:      newCounterVector("decisions_total", "Decisions of the whole log.", "domain", "outcome", "reason"),
		votes:          newCounterVector("votes_total", "Votes in the decisions of the whole log.", "lineage", "verdict", "reason"),
		requests:       newCounterVector("requests_total", "API requests to this validator.", "method", "code"),
		submitDuration: newHistogram("submit_duration_seconds", "Duration of successful Submit calls, including judge time.", 10*time.Millisecond),
		syncDuration:   newHistogram("wal_fsync_duration_seconds", "Duration of a write and fsync of the write-ahead log.", 500*time.Microsecond),
		emergencyTime: factory.NewGauge(prometheus.GaugeOpts{
			Namespace: namespace, Name: "emergency_timestamp_seconds",
			Help: "Ledger time of the latest emergency entry that this process has executed, or 0.",
		}),
	}
}

// RegisterDroppedLogRecords may be called once. countDropped must be safe for concurrent use.
func (m *Monitor) RegisterDroppedLogRecords(countDropped func() uint64) {
	options := prometheus.CounterOpts{
		Namespace: namespace, Name: "log_records_dropped_total",
		Help: "Log records lost because standard error blocked or failed.",
	}
	m.registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(countDropped()) }))
}

// Observers receive the events of one epoch.
type Observers struct {
	// ObserveEntries must not be called concurrently.
	ObserveEntries func([]ledger.Entry)
	ObserveRequest func(procedure string, code connect.Code, duration time.Duration)
	ObserveSync    func(time.Duration)
}

// NewObservers returns the observers for the epoch that log begins.
func (m *Monitor) NewObservers(log *genesis.Log) Observers {
	return Observers{
		ObserveEntries: newEntryCounter(m.counters, log).countEntries,
		ObserveRequest: m.counters.countRequest,
		ObserveSync:    func(duration time.Duration) { m.counters.syncDuration.Observe(duration.Seconds()) },
	}
}

func (c *counters) countRequest(procedure string, code connect.Code, duration time.Duration) {
	codeName := "ok"
	if code != 0 {
		codeName = code.String()
	} else if procedure == declogv1connect.DecisionServiceSubmitProcedure {
		c.submitDuration.Observe(duration.Seconds())
	}
	c.requests.WithLabelValues(path.Base(procedure), codeName).Inc()
}

type decisionKind struct {
	domain  string
	outcome pb.Outcome
	reason  pb.EscalationReason
}

type voteKind struct {
	verdict pb.Verdict
	reason  pb.AbstentionReason
}

type lineageCounter struct {
	members validatorset.Set
	counter prometheus.Counter
}

// entryCounter runs on the replica's loop, so it resolves the labels of each series once.
type entryCounter struct {
	counters       *counters
	validatorCount int
	lineages       map[string]validatorset.Set
	decisions      map[decisionKind]prometheus.Counter
	votes          map[voteKind][]lineageCounter
}

func newEntryCounter(counters *counters, log *genesis.Log) *entryCounter {
	return &entryCounter{
		counters: counters, validatorCount: len(log.Validators), lineages: health.GroupByLineage(log),
		decisions: map[decisionKind]prometheus.Counter{}, votes: map[voteKind][]lineageCounter{},
	}
}

func (c *entryCounter) countEntries(entries []ledger.Entry) {
	for _, entry := range entries {
		decision := entry.Entry.GetDecision()
		if decision == nil {
			if entry.Entry.GetGovernance().GetAction().GetEmergency() != nil {
				c.counters.emergencyTime.Set(float64(entry.Entry.GetLedgerTimeMs()) / 1000)
			}
			continue
		}
		c.countDecision(decisionKind{decision.GetDomain(), decision.GetOutcome(), decision.GetEscalationReason()})
		votes := decision.GetVotes()
		c.countVotes(voteKind{verdict: pb.Verdict_VERDICT_ENDORSE}, votes.GetEndorsedBy())
		c.countVotes(voteKind{verdict: pb.Verdict_VERDICT_REJECT}, votes.GetRejectedBy())
		for _, row := range votes.GetAbstentions() {
			c.countVotes(voteKind{pb.Verdict_VERDICT_ABSTAIN, row.GetReason()}, row.GetValidators())
		}
	}
}

func (c *entryCounter) countDecision(kind decisionKind) {
	counter := c.decisions[kind]
	if counter == nil {
		counter = c.counters.decisions.WithLabelValues(kind.domain, protoenum.FormatName(kind.outcome), protoenum.FormatName(kind.reason))
		c.decisions[kind] = counter
	}
	counter.Inc()
}

func (c *entryCounter) countVotes(kind voteKind, bitmap []byte) {
	voters, err := validatorset.Decode(bitmap, c.validatorCount)
	if err != nil || voters.IsEmpty() {
		return
	}
	lineages := c.votes[kind]
	if lineages == nil {
		for name, members := range c.lineages {
			counter := c.counters.votes.WithLabelValues(name, protoenum.FormatName(kind.verdict), protoenum.FormatName(kind.reason))
			lineages = append(lineages, lineageCounter{members, counter})
		}
		c.votes[kind] = lineages
	}
	for _, lineage := range lineages {
		if voteCount := voters.Intersect(lineage.members).Count(); voteCount > 0 {
			lineage.counter.Add(float64(voteCount))
		}
	}
}
