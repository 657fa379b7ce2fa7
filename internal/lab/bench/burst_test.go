package bench

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

var (
	burstConfigPath = flag.String("burst-config", "", "client.toml of the running cluster for BenchmarkBurst")
	burstSize       = flag.Int("burst-size", 200, "proposals in each burst of BenchmarkBurst")
	burstInterval   = flag.Duration("burst-interval", 0, "time between the proposals of a burst")
)

// BenchmarkBurst reports medians over the bursts of one client, which is new for each burst or keeps its connections.
// Only the client of the case "pin-file" stores its pin, as one from a configuration file does.
func BenchmarkBurst(b *testing.B) {
	if *burstConfigPath == "" {
		b.Skip("-burst-config is not set")
	}
	template := require.Value(client.Open(require.Value(client.ReadConfig(*burstConfigPath))))
	keys := require.Value(devnet.ReadLoadKeys(*burstConfigPath, template.GetLog()))
	config := workload.Config{LogID: template.GetLog().ID, Signers: map[string]signing.Signer{}, Shape: workload.Typical, NowMs: time.Now().UnixMilli()}
	for name, key := range keys.Attestors {
		config.Signers[name] = key
	}
	for _, name := range []string{"connected", "new", "pin-file"} {
		b.Run(name, func(b *testing.B) {
			callers, results := &Callers{Template: template}, map[string][]time.Duration{}
			getSender := func() *client.Client {
				if name == "pin-file" {
					return template
				}
				return callers.GetClient(keys.Clients[0])
			}
			sendBurst(b, getSender(), config)
			for b.Loop() {
				if name == "new" {
					callers.Close()
					callers = &Callers{Template: template}
				}
				for unit, value := range sendBurst(b, getSender(), config) {
					results[unit] = append(results[unit], value)
				}
			}
			callers.Close()
			for unit, values := range results {
				b.ReportMetric(getPercentileMs(values, 50), unit)
			}
		})
	}
}

func sendBurst(b *testing.B, sender *client.Client, config workload.Config) map[string]time.Duration {
	const buildTime = 300 * time.Millisecond
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	config.Seed = rand.Uint64()
	generator, scheduled := require.Value(workload.New(config)), time.Now().Add(buildTime)
	uploads, receipts := make([]time.Duration, *burstSize), make([]time.Duration, *burstSize)
	var calls sync.WaitGroup
	for index := range *burstSize {
		generated, items, err := generator.GenerateItems(uint64(index), workload.Options{})
		require.NoError(b, err)
		calls.Go(func() {
			scheduled := scheduled.Add(time.Duration(index) * *burstInterval)
			time.Sleep(time.Until(scheduled))
			ctx, getUploadTime := measureUpload(ctx, scheduled)
			if _, err := sender.Submit(ctx, client.Request{Change: generated.Change, Bundle: require.Value(bundle.New(items))}); err != nil {
				b.Error(err)
			}
			uploads[index], receipts[index] = getUploadTime(), time.Since(scheduled)
		})
	}
	getUsage := measureProcess()
	calls.Wait()
	usage := getUsage()
	return map[string]time.Duration{
		"upload-p50-ms": time.Duration(getPercentileMs(uploads, 50) * 1e6), "upload-p99-ms": time.Duration(getPercentileMs(uploads, 99) * 1e6),
		"receipt-p50-ms": time.Duration(getPercentileMs(receipts, 50) * 1e6), "receipt-p90-ms": time.Duration(getPercentileMs(receipts, 90) * 1e6),
		"client-cpu-ms": time.Duration((usage.UserCPUMs + usage.SystemCPUMs) * 1e6),
	}
}
