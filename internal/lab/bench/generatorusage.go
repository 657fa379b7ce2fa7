package bench

import (
	"context"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"syscall"
	"time"
)

// GeneratorReport describes one load generator, whose own machine can be the limit.
type GeneratorReport struct {
	Submitted int     `json:"submitted"`
	P99Ms     float64 `json:"p99_ms"`
	LagP99Ms  float64 `json:"lag_p99_ms"`
	ProcessUsage
}

// ProcessUsage is what a generator has used during its load.
type ProcessUsage struct {
	UserCPUMs   float64 `json:"user_cpu_ms"`
	SystemCPUMs float64 `json:"system_cpu_ms"`
	PageFaults  int64   `json:"page_faults"`
}

// measureProcess returns a function that returns the usage since this call.
func measureProcess() (getUsage func() ProcessUsage) {
	var start, end syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &start) // It fails only for invalid arguments.
	return func() ProcessUsage {
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &end)
		return ProcessUsage{
			UserCPUMs:   convertToMs(time.Duration(end.Utime.Nano() - start.Utime.Nano())),
			SystemCPUMs: convertToMs(time.Duration(end.Stime.Nano() - start.Stime.Nano())),
			PageFaults:  end.Minflt - start.Minflt,
		}
	}
}

// measureUpload returns the context for a submission, and a function that returns the time from scheduled to the first acknowledgement of its upload, or 0.
func measureUpload(ctx context.Context, scheduled time.Time) (_ context.Context, getDuration func() time.Duration) {
	var duration atomic.Int64
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		duration.CompareAndSwap(0, int64(time.Since(scheduled)))
		return nil
	}}), func() time.Duration { return time.Duration(duration.Load()) }
}

func describeGenerators(records []*Record) (generators []GeneratorReport) {
	for _, record := range records {
		var latencies, lags []time.Duration
		for _, s := range record.Samples {
			latencies, lags = append(latencies, s.Latency), append(lags, s.Lag)
		}
		generators = append(generators, GeneratorReport{len(record.Samples), getPercentileMs(latencies, 99), getPercentileMs(lags, 99), record.Usage})
	}
	return generators
}
