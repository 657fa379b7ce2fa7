package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
)

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureLatency returns the median and the 99th percentile of reads of random indexes below endIndex.
func measureLatency(t testing.TB, endIndex uint64, readIndex func(uint64) error) string {
	const readCount = 300
	latencies := make([]time.Duration, readCount)
	for position := range latencies {
		start := time.Now()
		require.NoError(t, readIndex(rand.Uint64N(endIndex)))
		latencies[position] = time.Since(start).Round(100 * time.Microsecond)
	}
	slices.Sort(latencies)
	return fmt.Sprintf("p50 %v p99 %v", latencies[readCount/2], latencies[readCount*99/100])
}

func (n *testNode) checkReceipt(index uint64) error {
	_, err := n.readReceipt(index, n.ledger.GetCheckpoint())
	return err
}

func (c *cluster) setDelays(network, bucket time.Duration) {
	c.networkDelay.Store(int64(network))
	for _, n := range c.nodes {
		n.bucket.delay.Store(int64(bucket))
	}
}

// BenchmarkFullCommittee seals 50 s of peak load on 64 validators, and prints the stored bytes and the read latency.
func BenchmarkFullCommittee(b *testing.B) {
	const evidenceBytes = 12_500
	c := newCluster(b, clusterOptions{
		workloadShape: workloadShape{validatorCount: 64, attemptsPerBlock: 40, evidenceBytes: evidenceBytes},
		runningCount:  64, segmentBytes: 16 << 20, hotBytes: 64 << 20, snapshotInterval: 512, directory: b.TempDir(),
	})
	c.appendBlocks(2500, 700)
	var storedBytes uint64
	for _, segment := range c.ledger.GetCatalog() {
		storedBytes += 64 * uint64(len(require.Value(c.nodes[0].bucket.Get(c.nodes[0].service.env.FormatOwnKey(segment)))))
	}
	sealedSize := c.getSealedSize()
	fmt.Printf("%d decisions in %d segments: %d bytes each for %d of evidence, which is 64/22 of it plus %d\n",
		sealedSize, len(c.ledger.GetCatalog()), storedBytes/sealedSize, evidenceBytes+3, storedBytes/sealedSize-(evidenceBytes+3)*64/22)

	n := c.nodes[0]
	n.eraseDisk()
	endIndex := c.ledger.GetCatalog()[len(c.ledger.GetCatalog())-1].GetFirstIndex()
	for _, bucketDelay := range []time.Duration{0, 20 * time.Millisecond} {
		c.setDelays(time.Millisecond, bucketDelay)
		readCold := func(readIndex func(uint64) error) string {
			return measureLatency(b, endIndex, func(index uint64) error {
				n.service.readers.Caches.Headers.Purge()
				n.service.readers.Caches.Entries.Purge()
				return readIndex(index)
			})
		}
		fmt.Printf("round trip 2 ms, object store latency %v, empty caches: receipt %s, evidence %s\n", bucketDelay,
			readCold(n.checkSealedReceipt), readCold(n.checkEvidence))
	}

	c.setDelays(time.Millisecond, 0)
	start, cpuStart := time.Now(), getProcessTime(b)
	c.destroyNodes(c.nodes[:21])
	c.waitUntilRestored(c.nodes[:21])
	fmt.Printf("21 destroyed validators restored their objects in %v, with %v of CPU per decision and validator\n",
		time.Since(start).Round(time.Second), (getProcessTime(b)-cpuStart)/time.Duration(21*sealedSize))
}

// BenchmarkBuild reports the time that one validator spends per decision to turn its store into an object.
func BenchmarkBuild(b *testing.B) {
	c := newCluster(b, clusterOptions{
		workloadShape: workloadShape{validatorCount: 64, attemptsPerBlock: 40, evidenceBytes: 12_500},
		runningCount:  1, segmentBytes: 16 << 20, snapshotInterval: 512, directory: b.TempDir(),
	})
	c.appendBlocks(200, 700)
	n := c.nodes[0]
	for b.Loop() {
		b.StopTimer()
		service := NewService(n.service.env.Config, nil)
		b.StartTimer()
		builder := seal.NewBuilder(service.env, 0, format.Catalog(nil).GetEnd(), 0)
		for require.Value(builder.AddItems(n.state.Load().Finalized)) {
			continue
		}
		builder.IsFull = true
		require.Value(builder.AddItems(n.state.Load().Finalized))
		builder.Finish(nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(c.ledger.GetCheckpoint().GetLogSize()), "ns/decision")
}
