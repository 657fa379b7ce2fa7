package index

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var absentID = &pb.SearchQuery{ProposalId: []byte("absent")}

// tableFaults return what replaces a table, given another intact one. nil deletes it.
var tableFaults = map[string]func(object, other []byte) []byte{
	"missing":   func(_, _ []byte) []byte { return nil },
	"truncated": func(object, _ []byte) []byte { return object[:len(object)/2] },
	"zeroed":    func(object, _ []byte) []byte { return make([]byte, len(object)) },
	"swapped":   func(_, other []byte) []byte { return other },
	"bit flips in blocks": func(object, _ []byte) []byte {
		for offset := 0; offset < len(object)-1500; offset += 500 {
			object[offset] ^= 1
		}
		object[0] ^= 2
		return object
	},
}

// damageTables applies fault to all tables of the oldest run.
func (n *node) damageTables(fault func(object, other []byte) []byte) {
	objects, damaged := n.copyObjects(), n.runs[0]
	other := objects[n.runs[len(n.runs)-1].formatTableKey(0)]
	for position := range damaged.tables {
		key := damaged.formatTableKey(position)
		if objects[key] = fault(objects[key], other); objects[key] == nil {
			delete(objects, key)
		}
	}
	n.replaceObjects(objects)
}

func TestGrowingLogHasOneRunForEachBitOfItsSegmentCount(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1).nodes[0]
	for count := uint64(1); count <= 40; count++ {
		n.setRetained(0, count)
		n.waitUntilSettled()
		n.checkIndex()
		before := n.bucket.requestCount
		if n.findPage(absentID, n.getEntries()); n.bucket.requestCount-before > 2*bits.OnesCount64(count) {
			t.Fatalf("an absent ID took %d requests with %d segments", n.bucket.requestCount-before, count)
		}
	}
	if n.readEntryCount != n.getEntries().End {
		t.Errorf("the indexer read %d entries, expected each of %d once", n.readEntryCount, n.getEntries().End)
	}
}

func TestCacheSparesTheRequestsOfSmallRuns(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 256+15).nodes[0]
	for _, expected := range []int{10, 1} { // Only the first of the five runs has more than maxPageCachedTables.
		before := n.bucket.requestCount
		if n.checkQuery(n.listQueries(5)[0]); n.bucket.requestCount-before != expected {
			t.Errorf("the lookup took %d requests, expected %d", n.bucket.requestCount-before, expected)
		}
	}
	n.checkIndex()
}

func TestCacheHoldsNothingOfReplacedRuns(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 15).nodes[0]
	n.checkQuery(n.listQueries(5)[0])
	tails, pages := n.Index.cache.tails.values, n.Index.cache.pages.values
	if tails.Len() != 4 || pages.Len() != 4 {
		t.Fatalf("the cache has %d tails and %d pages, expected one of each for 4 runs", tails.Len(), pages.Len())
	}
	n.setRetained(0, 16)
	if n.waitUntilSettled(); tails.Len()+pages.Len() > 0 {
		t.Errorf("the cache has %d tails and %d pages after the merge of all runs, expected none", tails.Len(), pages.Len())
	}
}

func TestBackfillStoresTheSameObjectsAsMerges(t *testing.T) {
	t.Parallel()
	grown, backfilled := newCluster(t, 1).nodes[0], newCluster(t, 1).nodes[0]
	for count := uint64(3); count <= 300; count += 3 {
		grown.setRetained(count/10, count)
		grown.waitUntilSettled()
	}
	backfilled.setRetained(30, 300)
	backfilled.waitUntilSettled()
	if backfilled.checkIndex(); !maps.EqualFunc(grown.copyObjects(), backfilled.copyObjects(), bytes.Equal) {
		t.Error("the objects depend on the order of merges")
	}
}

func TestTermsWithManyEntriesArePaged(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1).nodes[0]
	n.entriesPerSegment, n.maxTableBytes = 400, 1<<20
	n.setRetained(0, 258)
	n.waitUntilSettled()
	for _, query := range []*pb.SearchQuery{{Domain: "domain-0"}, {Resource: "network/core"}, {Resource: "network/c*"}, {Resource: "network/*"}, {Resource: "dataset/*", Client: "client-0"}, {Resource: "dataset/team-1*"}, {Resource: "network/core", Client: "client-0"}, {Resource: "n*", Client: "client-0"}} {
		if _, endIndex := n.findPage(query, n.getEntries()); endIndex >= n.runs[0].entries.End || n.checkQuery(query) > 0 {
			t.Errorf("the first page of {%v} ends at index %d, expected several pages that cover all entries", query, endIndex)
		}
	}
	if count := n.checkQuery(&pb.SearchQuery{Resource: "n*"}); count == 0 {
		t.Error("a prefix of most entries is not left to the scan")
	}
}

func TestRestartLoadsTheRuns(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 21).nodes[0]
	n.restartNodes()
	n.waitUntilSettled()
	if n.checkIndex(); n.readEntryCount > 0 {
		t.Errorf("the indexer read %d entries after a restart", n.readEntryCount)
	}
}

func TestRunAheadOfTheCatalogIsKept(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 32).nodes[0]
	key := formatManifestKey(n.runs[0].directoryKey)
	n.setRetained(0, 31)
	n.restartNodes()
	n.waitUntilSettled()
	require.Value(n.bucket.Get(key))
	n.setRetained(0, 32)
	n.waitUntilSettled()
	n.checkIndex()
}

func TestDamagedRunHidesNoEntryAndIsRestored(t *testing.T) {
	t.Parallel()
	for name, fault := range tableFaults {
		for _, peerCount := range []int{0, 1} {
			t.Run(fmt.Sprint(name, " with peers: ", peerCount), func(t *testing.T) {
				n := newIndexedCluster(t, 1+peerCount, 20).nodes[0]
				original := n.copyObjects()
				n.damageTables(fault)
				n.readEntryCount = 0
				if n.checkQuery(n.listQueries(5)[0]) == 0 {
					t.Fatal("the lookup in a damaged table has succeeded")
				}
				if count := n.getStatus().GetUnindexedSegments(); count != 16 {
					t.Errorf("unindexed_segments is %d, expected 16", count)
				}
				n.waitUntilSettled()
				n.advanceFor(2 * n.env.ScrubInterval)
				if n.checkIndex(); !maps.EqualFunc(original, n.copyObjects(), bytes.Equal) || (n.readEntryCount == 0) != (peerCount > 0) {
					t.Errorf("the objects differ, or the indexer read an unexpected number of entries: %d", n.readEntryCount)
				}
			})
		}
	}
}

// TestValidTableOfAnotherRunHidesNoEntry swaps tables of equal size, whose own checksums are all correct.
func TestValidTableOfAnotherRunHidesNoEntry(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1).nodes[0]
	var writers []runWriter
	for number, resource := range []string{"a", "b"} {
		w := n.newWriter(format.NumberRange{First: uint64(number), End: uint64(number + 1)}, format.NumberRange{End: 1}, nil)
		w.addEntries([]byte(makeTerm([]byte("r"+resource))), 0)
		require.NoError(t, w.finishRun(n.bucket))
		writers = append(writers, w)
	}
	key, tailOffset := writers[0].run.formatTableKey(0), writers[0].run.tables[0].tailOffset
	original, other := require.Value(n.bucket.Get(key)), require.Value(n.bucket.Get(writers[1].run.formatTableKey(0)))
	for name, forged := range map[string][]byte{"table": other, "data blocks": slices.Concat(other[:tailOffset], original[tailOffset:])} {
		n.Index.cache = newTableCache() // With the original tail cached by the other case, the lookup would not read the forged one.
		require.NoError(t, n.bucket.Put(key, forged))
		n.installRun(writers[0].run, false)
		if indexes, endIndex := n.findPage(&pb.SearchQuery{Resource: "a"}, format.NumberRange{End: 1}); endIndex > 0 {
			t.Errorf("with the other %s, the lookup has succeeded with the candidates %v, expected a failure", name, indexes)
		}
	}
}

// TestForgedManifestHidesNoEntry has a peer with write access to the object store sign a manifest without tables.
func TestForgedManifestHidesNoEntry(t *testing.T) {
	t.Parallel()
	c := newIndexedCluster(t, 2, 8)
	n, empty := c.nodes[0], *c.nodes[0].runs[0].run
	empty.tables = nil
	require.NoError(t, n.bucket.Put(formatManifestKey(empty.directoryKey), c.nodes[1].manifests.signManifest(&empty)))
	c.restartNodes()
	c.waitUntilSettled()
	n.checkIndex()
}

func TestRunsOfAnotherHistoryAreRebuilt(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 12).nodes[0]
	n.historyOffset = 1 << 30
	n.restartNodes()
	n.waitUntilSettled()
	n.checkIndex()
}

func TestRetentionDeletesTheTermsOfExpiredEntries(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 50).nodes[0]
	for _, firstNumber := range []uint64{5, 32, 49} {
		n.setRetained(firstNumber, 50)
		n.waitUntilSettled()
		n.checkIndex()
		c := &cursor{bucket: n.bucket, run: n.runs[0].run}
		term := makeTerm(append([]byte("p"), makeFields(n.getEntries().First-1).ProposalId...))
		if c.seekKey([]byte(term)); string(c.getTerm()) == term {
			t.Errorf("the index has the ID of an entry below segment %d", firstNumber)
		}
		c.closeTable()
	}
}

func TestNewValidatorCopiesOnlyWhatMoreThanTheLiarsHave(t *testing.T) {
	t.Parallel()
	for _, honestCount := range []int{1, 2} {
		c := newIndexedCluster(t, 1+honestCount, 256)
		c.requestLatency = 20 * time.Millisecond
		c.nodes[0].forgeAnswer = func(request *pb.IndexObjectRequest, object []byte) []byte {
			if request.TablePosition != nil {
				return object[1:]
			}
			empty := *c.nodes[0].runs[0].run
			empty.tables = nil
			return empty.encodeManifest()
		}
		n := c.addNode(storage.NewObjectDirectory(vfs.NewMem(), "/bucket"))
		var output strings.Builder
		n.env.Logger = slog.New(slog.NewTextHandler(&output, nil))
		if c.waitUntilSettled(); output.Len() > 0 {
			t.Errorf("the log is %q, expected no warning", output.String())
		}
		if n.checkIndex(); (n.readEntryCount < n.getEntries().End/10) != (honestCount > c.log.ByzantineCount) {
			t.Errorf("with %d honest peers the indexer read %d of %d entries", honestCount, n.readEntryCount, n.getEntries().End)
		}
	}
}

func TestHangingObjectStoreDelaysOnlyOneSearch(t *testing.T) {
	t.Parallel()
	n := newIndexedCluster(t, 1, 255).nodes[0]
	n.requestLatency = 10 * time.Second
	for _, expected := range []time.Duration{lookupTimeout, 0} {
		startedAt := n.now
		if _, endIndex := n.findPage(absentID, n.getEntries()); endIndex != 0 || n.now-startedAt != expected {
			t.Errorf("the lookups covered %d entries in %v, expected none in %v", endIndex, n.now-startedAt, expected)
		}
	}
	n.requestLatency = 0
	n.advanceFor(time.Minute)
	n.checkIndex()
}

func TestRefusedDeletionsAreReportedAndDelayNothing(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1).nodes[0]
	n.bucket.isFailing = func(method string) bool { return method == "Delete" }
	n.setRetained(0, 30)
	if n.advanceFor(time.Minute); !n.hasTargets() || !strings.Contains(n.getStatus().GetIndexError(), errInjected.Error()) {
		t.Errorf("the status is {%v}, expected a complete index and an error", n.getStatus())
	}
	n.bucket.isFailing = nil
	n.waitUntilSettled()
	n.advanceFor(time.Minute)
	n.checkIndex()
}

func TestRandomFaultsHideNoEntryAndLeaveNoObject(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			c := newIndexedCluster(t, 1+int(seed%3), 1)
			n, backup := c.nodes[0], c.nodes[0].copyObjects()
			c.requestLatency, n.bucket.isFailing = 100*time.Millisecond, func(string) bool { return random.IntN(20) == 0 }
			for range 80 {
				switch keys := n.listObjects(); random.IntN(10) {
				case 0:
					c.restartNodes()
				case 1:
					c.setRetained(c.retained.First+random.Uint64N(countNumbers(c.retained))/3, c.retained.End)
				case 2:
					current := n.copyObjects()
					n.replaceObjects(backup)
					backup = current
				case 3:
					if len(keys) > 0 {
						key := keys[random.IntN(len(keys))]
						object := require.Value(n.bucket.Bucket.Get(key))
						object[random.IntN(len(object))] ^= 1
						require.NoError(t, n.bucket.Bucket.Put(key, object))
					}
				default:
					c.setRetained(c.retained.First, c.retained.End+random.Uint64N(5))
				}
				c.advanceFor(time.Duration(random.IntN(8000)) * time.Millisecond)
				queries := c.listQueries(c.getEntries().First + random.Uint64N(1+countNumbers(c.getEntries())))
				n.checkQuery(queries[random.IntN(len(queries))])
			}
			n.bucket.isFailing = nil
			c.advanceFor(3 * n.env.ScrubInterval)
			c.waitUntilSettled()
			c.restartNodes() // Only a start finds the directories that a rollback has restored.
			c.waitUntilSettled()
			c.advanceFor(time.Minute)
			n.checkIndex()
		})
	}
}
