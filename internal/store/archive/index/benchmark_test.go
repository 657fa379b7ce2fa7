package index

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	segmentCountFlag   = flag.Uint64("index.segments", 43, "number of segments in BenchmarkIndex")
	segmentEntriesFlag = flag.Uint64("index.segment-entries", 23_256, "entries per segment; the default is that of peak load")
	workerCountFlag    = flag.Int("index.workers", 0, "if not 0, this many indexers first build the runs of 128 segments")
	isInMemoryFlag     = flag.Bool("index.in-memory", false, "keep the objects in memory, where they count as heap")
)

// peakTableCount is the number of tables after three years at peak load.
const peakTableCount = 1_000_000

func getLiveHeapMiB() float64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / (1 << 20)
}

func collectLiveHeapMiB() float64 {
	runtime.GC()
	runtime.GC()
	return getLiveHeapMiB()
}

// unlistedBucket hides the runs of other indexers.
type unlistedBucket struct{ objectstore.Bucket }

func (b unlistedBucket) List(key string) ([]string, error) {
	if strings.Count(key, "/") == 1 {
		return nil, nil
	}
	return b.Bucket.List(key)
}

func newBenchmarkNode(b *testing.B, bucket objectstore.Bucket, first, end uint64) *node {
	c := newCluster(b, 0)
	c.entriesPerSegment, c.tableBytes, c.retained = *segmentEntriesFlag, maxTableBytes, format.NumberRange{First: first, End: end}
	return c.addNode(bucket)
}

// BenchmarkIndex builds one real index over synthetic entries. It times the lookups in virtual time, at 20 ms per request.
func BenchmarkIndex(b *testing.B) {
	files, startedAt := vfs.Default, time.Now()
	if *isInMemoryFlag {
		files = vfs.NewMem()
	}
	bucket := storage.NewObjectDirectory(files, b.TempDir())
	var workers errgroup.Group
	workers.SetLimit(*workerCountFlag)
	for end := mergeSizes[0]; *workerCountFlag > 0 && end <= *segmentCountFlag; end += mergeSizes[0] {
		workers.Go(func() error {
			newBenchmarkNode(b, unlistedBucket{bucket}, end-mergeSizes[0], end).waitUntilSettled()
			return nil
		})
	}
	require.NoError(b, workers.Wait())
	n, baseHeap := newBenchmarkNode(b, bucket, 0, *segmentCountFlag), collectLiveHeapMiB()
	peakHeap := baseHeap
	n.bucket.isFailing = func(string) bool {
		peakHeap = max(peakHeap, getLiveHeapMiB())
		return false
	}
	n.waitUntilSettled()
	entryCount, indexBytes, tableCount := float64(n.getEntries().End), float64(n.getStatus().GetIndexBytes()), 0
	for _, stored := range n.runs {
		tableCount += len(stored.tables)
	}
	fmt.Printf("%.0f entries in %d segments: built in %v; %d runs, %d tables, %.1f bytes per entry; last indexer wrote %.1f times that, live heap at most %.0f MiB, then %.1f MiB\n",
		entryCount, *segmentCountFlag, time.Since(startedAt).Round(time.Second), len(n.runs), tableCount, indexBytes/entryCount,
		float64(n.bucket.writtenBytes)/indexBytes, peakHeap-baseHeap, collectLiveHeapMiB()-baseHeap)
	n.requestLatency, n.bucket.isFailing = 20*time.Millisecond, nil
	n.restartNodes()
	restartedAt := n.now
	for !n.isLoaded() {
		n.advanceFor(maintenanceInterval)
	}
	fmt.Printf("loaded %v after a restart\n", n.now-restartedAt)
	n.waitUntilSettled()
	n.printLookups("absent ID", func(f *pb.SearchQuery) *pb.SearchQuery { return &pb.SearchQuery{ProposalId: append(f.ProposalId, 'x')} })
	n.printLookups("ID", func(f *pb.SearchQuery) *pb.SearchQuery { return &pb.SearchQuery{ProposalId: f.ProposalId} })
	n.printLookups("key", func(f *pb.SearchQuery) *pb.SearchQuery {
		return &pb.SearchQuery{IdempotencyKey: f.IdempotencyKey, Client: f.Client}
	})
	n.printLookups("resource", func(f *pb.SearchQuery) *pb.SearchQuery { return &pb.SearchQuery{Resource: f.Resource} })
	n.printLookups("prefix", func(f *pb.SearchQuery) *pb.SearchQuery {
		return &pb.SearchQuery{Resource: f.Resource[:len(f.Resource)-1] + "*"}
	})
	n.printLookups("client", func(f *pb.SearchQuery) *pb.SearchQuery { return &pb.SearchQuery{Client: f.Client} })
	n.printLookups("resource and client", func(f *pb.SearchQuery) *pb.SearchQuery {
		return &pb.SearchQuery{Resource: f.Resource, Client: f.Client}
	})
}

// printLookups measures the first page of queries for random entries, and checks that a page which covers the entry has it.
func (n *node) printLookups(name string, makeQuery func(fields *pb.SearchQuery) *pb.SearchQuery) {
	const sampleCount = 500
	var requestCounts []int
	var durations []time.Duration
	scanCount := 0
	for range sampleCount {
		index := rand.Uint64N(n.getEntries().End)
		query, before, startedAt, wallStart := makeQuery(makeFields(index)), n.bucket.requestCount, n.now, time.Now()
		if _, endIndex := n.findPage(query, n.getEntries()); endIndex == 0 {
			scanCount++
		}
		requestCounts, durations = append(requestCounts, n.bucket.requestCount-before), append(durations, n.now-startedAt+time.Since(wallStart))
		candidates, endIndex := n.findPage(query, format.NumberRange{First: index - min(index, 100), End: n.getEntries().End})
		if endIndex > index && matchesFields(query, makeFields(index)) && !slices.Contains(candidates, index) {
			n.t.Fatalf("{%v} did not find entry %d", query, index)
		}
	}
	slices.Sort(requestCounts)
	slices.Sort(durations)
	fmt.Printf("%-20s requests p50 %d, max %d; time p50 %v, p99 %v; %d of %d left to the scan\n", name, requestCounts[sampleCount/2], requestCounts[sampleCount-1],
		durations[sampleCount/2].Round(time.Millisecond), durations[sampleCount*99/100].Round(time.Millisecond), scanCount, sampleCount)
}

// BenchmarkManifestMemory decodes the manifests of three years at peak load, with the length of a resource's key for a third of the tables.
func BenchmarkManifestMemory(b *testing.B) {
	const runCount = 31
	segments := format.NumberRange{End: maxRunSegments}
	template := &run{directoryKey: formatRunKey("index", segments), segments: segments}
	for position := range peakTableCount / runCount {
		template.tables = append(template.tables, table{lastKey: strings.Repeat("k", []int{12, 12, 32}[position%3]), size: maxTableBytes})
	}
	manifest := template.encodeManifest()
	template.tables = nil
	baseHeap := collectLiveHeapMiB()
	var runs []*run
	for range runCount {
		runs = append(runs, decodeManifest(template.directoryKey, manifest))
	}
	b.ReportMetric(collectLiveHeapMiB()-baseHeap, "MiB")
	runtime.KeepAlive([]any{runs, manifest})
}
