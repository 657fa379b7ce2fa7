package capacity

import (
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func measure(t *testing.T, options Options) *Estimate {
	t.Helper()
	estimate, err := Measure(options)
	require.NoError(t, err)
	return estimate
}

// Incompressible bundles make the evidence dominate, so that the erasure code alone predicts the result.
func TestEvidenceIsSentToReadersAndStoredAsShards(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	e := measure(t, Options{ValidatorCount: 7, ReaderCount: 4, Rate: 500, Shape: workload.Incompressible, BundleBytes: 1_000_000, Retention: 32 * 24 * time.Hour})
	const shardBytes = 1_000_000 / 3.0
	for name, values := range map[string][2]float64{
		"sealed bytes":  {e.SealedBytes, 7 * shardBytes},
		"hot bytes":     {e.HotBytes, 7 * shardBytes},
		"network bytes": {e.NetworkBytes, 6*shardBytes + 4*1_000_000*6/7},
		"object bytes":  {e.ObjectBytes, 500 * shardBytes * 33 * 24 * 3600},
	} {
		if actual, expected := values[0], values[1]; math.Abs(actual/expected-1) > 0.02 {
			t.Errorf("%s are %.0f, expected %.0f within 2%%", name, actual, expected)
		}
	}
}

func TestIdleClusterStillWritesBlocks(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	e := measure(t, Options{ValidatorCount: 4, ReaderCount: 4, Rate: MinRate, Shape: workload.Small})
	if evidenceBytesPerSecond := MinRate * e.BundleBytes; e.ObjectBytesPerSecond < 5*evidenceBytesPerSecond || e.DiskBytesPerSecond < e.ObjectBytesPerSecond {
		t.Errorf("estimate is %+v, expected blocks and heartbeats to outweigh the evidence", e)
	}
}

func TestRationalesAreStoredAsShardsAndPriced(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	options := Options{ValidatorCount: 4, ReaderCount: 3, Rate: 100, Shape: workload.Small,
		Retention: 32 * 24 * time.Hour, Prices: Prices{Storage: 2}}
	without := measure(t, options)
	options.RationaleBytes = 1000
	const expected = 2 * 3 * 700 * 4 / 2 * 100 * 33 * 24 * 3600 / 1e9
	if added := measure(t, options).MonthlyStorageCost - without.MonthlyStorageCost; math.Abs(added/expected-1) > 0.001 {
		t.Errorf("rationales cost %.0f a month, expected %.0f", added, expected)
	}
}
