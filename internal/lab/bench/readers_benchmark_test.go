package bench

import (
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// openBenchmarkClient returns a client of the running cluster of -burst-config.
func openBenchmarkClient(b *testing.B) *client.Client {
	if *burstConfigPath == "" {
		b.Skip("-burst-config is not set")
	}
	opened := require.Value(client.Open(require.Value(client.ReadConfig(*burstConfigPath))))
	b.Cleanup(opened.Close)
	return opened
}

// reportCPUTime reports the process's CPU time for each of the items that run returns the count of.
func reportCPUTime(b *testing.B, unit string, run func() (itemCount int)) {
	getUsage, itemCount := measureProcess(), 0
	for b.Loop() {
		itemCount += run()
	}
	usage := getUsage()
	b.ReportMetric(1000*(usage.UserCPUMs+usage.SystemCPUMs)/float64(itemCount), unit)
}

// BenchmarkReadLog reads and verifies the whole log.
func BenchmarkReadLog(b *testing.B) {
	reader := openBenchmarkClient(b)
	reportCPUTime(b, "CPU-µs/entry", func() (entryCount int) {
		for _, err := range reader.ReadLog(b.Context(), 0) {
			require.NoError(b, err)
			entryCount++
		}
		return entryCount
	})
}

// BenchmarkRandomRead fetches and verifies one random receipt.
func BenchmarkRandomRead(b *testing.B) {
	reader := openBenchmarkClient(b)
	logSize := require.Value(reader.GetLogSize(b.Context()))
	reportCPUTime(b, "CPU-µs/read", func() int {
		require.Value(reader.GetByIndex(b.Context(), rand.N(logSize)))
		return 1
	})
}
