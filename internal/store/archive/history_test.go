package archive

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
)

var maxEntryCount = flag.Int("archive.entries", 1_000_000, "log size at which BenchmarkHistory ends")

const (
	historyAttemptsPerBlock = 400
	historySnapshotInterval = 512
	historyLagBlocks        = 300
	replayedBlocks          = 25
	blocksPerSample         = 100
	samplesPerStop          = 7
)

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

func measureDirectory(path string) (size int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !entry.IsDir() { // A compaction may delete the file.
			size += info.Size()
		}
		return nil
	})
	return size
}

// restart does what a replica does with its own data at a start, and returns the time that took.
func (n *testNode) restart() time.Duration {
	progress := callOnLoop(n, n.service.GetProgress)
	n.stop()
	runtime.GC()
	start := time.Now()
	recovered := n.openStore()
	restored, _, err := ledger.Restore(n.fixture.Log, recovered.SnapshotParts)
	require.NoError(n.t, err)
	for _, id := range recovered.BlockIDs {
		block := require.Value(n.store.GetRecoveredBlock(id))
		n.finalizeBlock(block, restored.Execute(block.GetHeader(), ledger.DecodeBatch(block.GetPayload())))
	}
	n.startService(progress)
	if !bytes.Equal(restored.GetCheckpoint().GetLogRoot(), n.ledger.GetCheckpoint().GetLogRoot()) {
		n.t.Fatalf("restarted at checkpoint {%v}, expected {%v}", restored.GetCheckpoint(), n.ledger.GetCheckpoint())
	}
	return time.Since(start).Round(time.Millisecond)
}

// history is a log of two of four validators. Its hot window fills several times within a million entries.
type history struct {
	*cluster
	b *testing.B
}

func newHistory(b *testing.B) history {
	return history{b: b, cluster: newCluster(b, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: historyAttemptsPerBlock, evidenceBytes: 16, isCompact: true},
		runningCount:  2, segmentBytes: 16 << 20, hotBytes: 384 << 20, snapshotInterval: historySnapshotInterval, directory: b.TempDir(),
	})}
}

// growTo stops where sampleCount more samples end at entryCount entries.
func (h history) growTo(entryCount, sampleCount int) {
	h.appendBlocks(entryCount/historyAttemptsPerBlock-sampleCount*blocksPerSample-int(h.generator.height), historyLagBlocks)
}

// alignReplay appends blocks until a restart would execute replayedBlocks blocks. The ledger also takes snapshots by entry count.
func (h history) alignReplay() {
	for h.generator.height-h.ledger.GetCheckpoint().GetSnapshotHeight() != replayedBlocks {
		h.appendBlocks(1, historyLagBlocks)
	}
}

// measureAppend returns the process's CPU time per entry.
func (h history) measureAppend(sampleCount int) time.Duration {
	start := getProcessTime(h.b)
	h.appendBlocks(sampleCount*blocksPerSample, historyLagBlocks)
	return ((getProcessTime(h.b) - start) / time.Duration(sampleCount*blocksPerSample*historyAttemptsPerBlock)).Round(100 * time.Nanosecond)
}

// measureColdReceipts reads entries that the store has deleted.
func (h history) measureColdReceipts() string {
	n, evictedSize := h.nodes[0], h.ledger.GetCheckpoint().GetLogSize()
	for _, err := n.store.GetEntries(evictedSize-1, 1, 0); err == nil && evictedSize > 1000; _, err = n.store.GetEntries(evictedSize-1, 1, 0) {
		evictedSize -= 1000
	}
	return fmt.Sprintf("below %d: %s", evictedSize, measureLatency(h.b, evictedSize, n.checkReceipt))
}

func (h history) printStop() {
	h.measureColdReceipts() // The heap includes the read caches.
	var appendTime time.Duration
	var heap, maxHeap float64
	for range samplesPerStop {
		appendTime += h.measureAppend(1) / samplesPerStop
		sample := measureHeap()
		heap, maxHeap = heap+sample/samplesPerStop, max(maxHeap, sample)
	}
	n := h.nodes[0]
	h.alignReplay()
	restartTimes := []time.Duration{n.restart(), n.restart(), n.restart()}
	slices.Sort(restartTimes)
	fmt.Printf("%s entries %d: append %v, heap %.1f MiB (at most %.1f), restart %v, disk %d MiB, objects %d MiB, catalog %d records, cold receipt %s\n",
		time.Now().Format(time.TimeOnly), h.ledger.GetCheckpoint().GetLogSize(), appendTime, heap, maxHeap, restartTimes, measureDirectory(n.getPath("data"))>>20,
		measureDirectory(n.getPath("bucket"))>>20, len(h.ledger.GetCatalog()), h.measureColdReceipts())
}

// BenchmarkHistory grows one log with the real ledger, stores and archives, and prints the costs that must not grow with it.
// The machine's speed varies over so long a run, so it ends by timing that log and a new one of a million entries alternately.
func BenchmarkHistory(b *testing.B) {
	long := newHistory(b)
	for _, millionCount := range []int{1, 3, 10, 20, 40, 60, 80, 100} {
		if millionCount*1_000_000 <= *maxEntryCount {
			long.growTo(millionCount*1_000_000, samplesPerStop)
			long.printStop()
		}
	}
	const roundCount, samplesPerRound = 7, 3
	short := newHistory(b)
	short.growTo(1_000_000, samplesPerRound)
	for range roundCount {
		for _, h := range []history{short, long} {
			appendTime := h.measureAppend(samplesPerRound)
			h.alignReplay()
			fmt.Printf("alternating, entries %d: append %v, restart %v\n", h.ledger.GetCheckpoint().GetLogSize(), appendTime, h.nodes[0].restart())
		}
	}
}
