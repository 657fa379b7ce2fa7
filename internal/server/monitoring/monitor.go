// Package monitoring serves a validator's Prometheus metrics and health checks. docs/operations/monitoring.md lists them.
//
// Label values come from the configuration and from enumerations, never from a proposal or a caller.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// sampleTimeout is the time after which the replica's loop counts as stuck.
	sampleTimeout      = 5 * time.Second
	maxScrapesInFlight = 4
)

// Sample is the state of a validator at one moment.
type Sample struct {
	Status *pb.GetStatusResponse
	// Health and Governance are zero until the replica has caught up.
	Health          *health.Report
	Governance      governance.State
	SubmissionCount int64
}

// Source takes a sample. It fails only if ctx ends first.
type Source func(ctx context.Context) (Sample, error)

// Monitor holds the metrics of one process. It is safe for concurrent use.
type Monitor struct {
	registry *prometheus.Registry
	counters *counters
	source   atomic.Pointer[Source]
}

// New returns a monitor that reports a starting validator until SetSource is called.
func New() *Monitor {
	m := &Monitor{registry: prometheus.NewRegistry()}
	m.counters = newCounters(m.registry)
	m.SetSource(func(context.Context) (Sample, error) {
		return Sample{Status: &pb.GetStatusResponse{UnreadyCause: "validator is starting"}}, nil
	})
	m.registry.MustRegister(sampleCollector{m}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// SetSource replaces the source of the gauges and the health checks.
func (m *Monitor) SetSource(source Source) { m.source.Store(&source) }

func (m *Monitor) takeSample(ctx context.Context) (Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	sample, err := (*m.source.Load())(ctx)
	if err != nil {
		return Sample{}, fmt.Errorf("the replica's loop did not answer within %s: %w", sampleTimeout, err)
	}
	return sample, nil
}

// NewServer returns a server for /metrics, /livez and /readyz.
func (m *Monitor) NewServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapesInFlight}))
	mux.Handle("GET /livez", m.newCheckHandler(func(Sample) error { return nil }))
	mux.Handle("GET /readyz", m.newCheckHandler(func(sample Sample) error {
		if !sample.Status.GetReady() {
			return errors.New(sample.Status.GetUnreadyCause())
		}
		return nil
	}))
	return &http.Server{
		Handler: mux, ReadTimeout: sampleTimeout, WriteTimeout: 2 * sampleTimeout, IdleTimeout: 5 * time.Minute, MaxHeaderBytes: 16 << 10,
	}
}

func (m *Monitor) newCheckHandler(check func(Sample) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		sample, err := m.takeSample(request.Context())
		if err == nil {
			err = check(sample)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}
