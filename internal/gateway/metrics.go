package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// step is a part of a call in which the gateway waits for another system.
type step int

const (
	stepEvidence step = iota
	stepSubmission
	stepClaim
	stepUpstream
	stepCount
)

var stepNames = [stepCount]string{"evidence", "submission", "claim", "upstream"}

// stepTimes has the nanoseconds that one request has spent in each step.
type stepTimes [stepCount]atomic.Int64

func (s *stepTimes) addTimeSince(step step, start time.Time) { s[step].Add(int64(time.Since(start))) }

// formatHeader returns the value of the header Server-Timing.
func (s *stepTimes) formatHeader() string {
	var metrics [stepCount]string
	for step, name := range stepNames {
		metrics[step] = fmt.Sprintf("%s;dur=%.3f", name, float64(s[step].Load())/float64(time.Millisecond))
	}
	return strings.Join(metrics[:], ", ")
}

type metrics struct {
	registry          *prometheus.Registry
	calls             *prometheus.CounterVec
	stepSeconds       *prometheus.HistogramVec
	unrecordedResults prometheus.Counter
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		calls:    prometheus.NewCounterVec(prometheus.CounterOpts{Name: "declog_gateway_calls_total", Help: "Answered calls."}, []string{"server", "status"}),
		stepSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "declog_gateway_step_seconds", Help: "Time of a call in each step.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 18),
		}, []string{"step"}),
		unrecordedResults: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "declog_gateway_unrecorded_results_total", Help: "Claims that this instance has left without a result, which an operator must record.",
		}),
	}
	m.registry.MustRegister(m.calls, m.stepSeconds, m.unrecordedResults, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	return m
}

func (m *metrics) observeCall(server string, status status, times *stepTimes) {
	m.calls.WithLabelValues(server, string(status)).Inc()
	for step, name := range stepNames {
		if duration := time.Duration(times[step].Load()); duration > 0 {
			m.stepSeconds.WithLabelValues(name).Observe(duration.Seconds())
		}
	}
}
