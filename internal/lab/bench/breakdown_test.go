package bench

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestBreakdownClassifiesSamplesOfAllGenerators(t *testing.T) {
	const ms = time.Millisecond
	var paths []string
	for index, samples := range [][]sample{
		{{Scheduled: time.Second, Latency: 90 * ms, Lag: ms, Upload: 5 * ms, GroupSize: 300}, {Latency: 70 * ms, GroupSize: 10, IsShortLived: true}, {Latency: 60 * ms, GroupSize: 10}},
		{{Latency: 10 * ms}, {Scheduled: 1050 * ms, Latency: 30 * ms}, {Scheduled: 1100 * ms, Latency: 20 * ms}, {Latency: 40 * ms, IsShortLived: true}, {Latency: 50 * ms, BundleBytes: 1 << 20}},
	} {
		for sampleIndex := range samples {
			samples[sampleIndex].Expected, samples[sampleIndex].Outcome = pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_COMMITTED
		}
		paths = append(paths, filepath.Join(t.TempDir(), "record"))
		require.NoError(t, WriteRecords(paths[index], []*Record{{GeneratorIndex: index, GeneratorCount: 2, Samples: samples, Timeout: time.Minute}}))
	}
	expected := []ClassLatency{
		{"burst, new client", 1, 70, 70, 0, 70, 70, 0}, {"burst of 100 or more", 1, 90, 90, 1, 5, 5, 1}, {"smaller burst", 1, 60, 60, 0, 60, 60, 0},
		{"single, 200 KB or more", 1, 50, 50, 0, 50, 50, 0}, {"single, after a burst", 1, 30, 30, 0, 30, 30, 0}, {"single, new client", 1, 40, 40, 0, 40, 40, 0}, {"single", 2, 10, 20, 0, 10, 20, 0},
	}
	if breakdown := require.Value(MergeRecords(paths, Window{}))[0].Breakdown; !slices.Equal(breakdown, expected) {
		t.Errorf("breakdown is %v, expected %v", breakdown, expected)
	}
}
