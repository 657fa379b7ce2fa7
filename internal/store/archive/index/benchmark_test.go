package index

import (
	"cmp"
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
	workerCountFlag    = flag.Int("index.workers", 0, "if not 0, this many indexers first build the aligned runs of each of stageSizes")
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

// stageSizes are the lengths of the runs that parallel indexers build. They omit two of mergeSizes, which changes no stored byte.
var stageSizes = []uint64{4096, maxRunSegments}

// rangeBucket lists only the runs within segments.
type rangeBucket struct {
	objectstore.Bucket
	segments format.NumberRange
}

func (b rangeBucket) List(key string) ([]string, error) {
	keys, err := b.Bucket.List(key)
	return slices.DeleteFunc(keys, func(listed string) bool {
		return strings.Count(key, "/") == 1 && !b.segments.Contains(parseRunKey(listed).First)
	}), err
}

// buildInParallel runs the first stage in memory, because it writes millions of small objects.
func buildInParallel(b *testing.B, bucket objectstore.Bucket) {
	defer func(original []uint64) { mergeSizes = original }(mergeSizes)
	mergeSizes = stageSizes
	for stage, size := range stageSizes {
		workers, startedAt := errgroup.Group{}, time.Now()
		workers.SetLimit(*workerCountFlag)
		for _, target := range listTargets(format.NumberRange{End: *segmentCountFlag}) {
			for first := target.First; first < target.End && countNumbers(target) > stageSizes[0]; first += size {
				workers.Go(func() error {
					segments := getAlignedRange(first, size).Intersect(target)
					if stage > 0 {
						newBenchmarkNode(b, rangeBucket{bucket, segments}, segments.First, segments.End).waitUntilSettled()
						return nil
					}
					n := newBenchmarkNode(b, storage.NewObjectDirectory(vfs.NewMem(), "/"), segments.First, segments.End)
					n.waitUntilSettled()
					var err error
					for key, object := range n.copyObjects() {
						err = cmp.Or(err, bucket.Put(key, object))
					}
					return err
				})
			}
		}
		require.NoError(b, workers.Wait())
		fmt.Printf("runs of %d segments: %v\n", size, time.Since(startedAt).Round(time.Second))
	}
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
	if *workerCountFlag > 0 {
		buildInParallel(b, bucket)
	}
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
	fmt.Printf("%.0f absent IDs per second\n", n.measureLookupRate())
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
	fmt.Printf("live heap with the caches: %.0f MiB\n", collectLiveHeapMiB()-baseHeap)
	runtime.KeepAlive(n)
}

// measureLookupRate starts many searches for absent IDs at once, and returns how many end per virtual second.
func (n *node) measureLookupRate() float64 {
	const searchCount = 500
	startedAt, finishedCount := n.now, 0
	for number := range searchCount {
		n.Index.RunLookups(n.Index.PlanLookups(NewQuery(&pb.SearchQuery{ProposalId: fmt.Append(nil, "absent", number)}), n.getEntries()), func() { finishedCount++ })
	}
	for finishedCount < searchCount {
		n.runTimer()
	}
	return searchCount / (n.now - startedAt).Seconds()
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

// BenchmarkLookupRequests builds the runs of growing logs directly. A segment has one entry, and its tables are so small
// that each run has as many as at peak load.
func BenchmarkLookupRequests(b *testing.B) {
	for _, segmentCount := range []uint64{32, 317, 815, 8150, 81_500, 815_000, 8_150_000} {
		n := newCluster(b, 1).nodes[0]
		n.entriesPerSegment, n.maxTableBytes, n.requestLatency = 1, 360, 20*time.Millisecond
		n.setRetained(0, segmentCount)
		for _, target := range listTargets(n.retained) {
			entries := format.NumberRange{First: n.getFirstIndex(target.First), End: n.getFirstIndex(target.End)}
			leaf := &leafBuild{runWriter: n.newWriter(target, entries, nil), unread: entries}
			for !leaf.unread.IsEmpty() {
				leaf.addEntry(listEntryKeys(leaf.unread.First))
			}
			leaf.encodePostings()
			require.NoError(b, leaf.finishRun(n.bucket))
			n.installRun(leaf.run, false)
		}
		for range 10 {
			n.measureLookupRate()
		}
		fmt.Printf("%d segments, %d runs: %.0f absent IDs per second\n", segmentCount, len(n.runs), n.measureLookupRate())
		n.printLookups("ID", func(f *pb.SearchQuery) *pb.SearchQuery { return &pb.SearchQuery{ProposalId: f.ProposalId} })
	}
}

// BenchmarkManifestMemory decodes the manifests of three years at peak load, with the length of a resource's key for a third of the tables.
func BenchmarkManifestMemory(b *testing.B) {
	const runCount = 8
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
