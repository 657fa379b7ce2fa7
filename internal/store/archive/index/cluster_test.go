package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const maintenanceInterval = 200 * time.Millisecond

var errInjected = errors.New("injected failure")

// makeFields returns the searchable fields of a synthetic entry. One resource has a tenth of all entries, 45% have a resource
// of their own, and the others share 50,000. A quarter are grants. Shared resources, principals and clients are skewed.
func makeFields(index uint64) *pb.SearchQuery {
	random, number := rand.New(rand.NewPCG(index, 1)), strconv.FormatUint(index, 10)
	drawSkewed := func(count int) string { return strconv.Itoa(random.IntN(1 + random.IntN(1+random.IntN(count)))) }
	fields := &pb.SearchQuery{ProposalId: []byte(number), IdempotencyKey: "request-" + number, Client: "client-" + drawSkewed(200), Outcome: pb.Outcome_OUTCOME_COMMITTED}
	switch percentile := random.IntN(100); {
	case percentile < 10:
		fields.Resource = "network/core"
	case percentile < 55:
		fields.Resource = "network/vpc-" + drawSkewed(50_000)
	default:
		fields.Resource = "dataset/team-" + drawSkewed(100) + "/" + strconv.FormatUint(uint64(random.Uint32()), 16)
	}
	if random.IntN(4) == 0 {
		fields.Principal = "user/" + drawSkewed(20_000)
	}
	if random.IntN(30) == 0 {
		fields.Outcome = pb.Outcome_OUTCOME_REFUSED
	}
	kind := drawSkewed(12)
	if fields.Action = "kind-" + kind + ".verb-" + drawSkewed(4); random.IntN(500) > 0 {
		fields.Domain = "domain-" + kind
	}
	return fields
}

func listEntryKeys(index uint64) [][]byte {
	fields := makeFields(index)
	return slices.Concat(search.ListFieldKeys(fields), search.ListUnfilteredKeys(fields), search.ListDomainAndActionKeys(fields.Domain, fields.Action))
}

// matchesFields is independent of the keys that the index uses.
func matchesFields(query, fields *pb.SearchQuery) bool {
	isEqual := func(expected, actual string) bool { return expected == "" || expected == actual }
	return isEqual(string(query.ProposalId), string(fields.ProposalId)) && isEqual(query.IdempotencyKey, fields.IdempotencyKey) &&
		isEqual(query.Client, fields.Client) && isEqual(query.Principal, fields.Principal) && (query.Outcome == 0 || query.Outcome == fields.Outcome) &&
		(fields.Domain == "" || isEqual(query.Domain, fields.Domain)) && (query.Action == "" || genesis.MatchResource(query.Action, fields.Action)) &&
		(query.Resource == "" || genesis.MatchResource(query.Resource, fields.Resource))
}

// testBucket counts requests, and fails those that isFailing selects.
type testBucket struct {
	objectstore.Bucket
	requestCount, writtenBytes int
	isFailing                  func(method string) bool
}

func callBucket[T any](b *testBucket, method string, call func() (T, error)) (zero T, _ error) {
	if b.requestCount++; b.isFailing != nil && b.isFailing(method) {
		return zero, errInjected
	}
	return call()
}

func (b *testBucket) Get(key string) ([]byte, error) {
	return callBucket(b, "Get", func() ([]byte, error) { return b.Bucket.Get(key) })
}

func (b *testBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	return callBucket(b, "GetRange", func() ([]byte, error) { return b.Bucket.GetRange(key, offset, length) })
}

func (b *testBucket) List(key string) ([]string, error) {
	return callBucket(b, "List", func() ([]string, error) { return b.Bucket.List(key) })
}

func (b *testBucket) Put(key string, data []byte) error {
	b.writtenBytes += len(data)
	_, err := callBucket(b, "Put", func() (any, error) { return nil, b.Bucket.Put(key, data) })
	return err
}

func (b *testBucket) Delete(key string) error {
	_, err := callBucket(b, "Delete", func() (any, error) { return nil, b.Bucket.Delete(key) })
	return err
}

// cluster runs real Indexers over a synthetic history, in virtual time. It is their Scheduler.
type cluster struct {
	t                 testing.TB
	log               *genesis.Log
	signers           []signing.Signer
	entriesPerSegment uint64
	tableBytes        int
	retained          format.NumberRange
	// historyOffset is added to the index of each entry, which gives another history.
	historyOffset uint64
	nodes         []*node
	// requestLatency is the virtual duration of each request of a job.
	requestLatency time.Duration
	now            time.Duration
	timers         []timer
}

type timer struct {
	deadline time.Duration
	callback func()
}

// node is the Source of its Indexer.
type node struct {
	*cluster
	*Indexer
	bucket         *testBucket
	readEntryCount uint64
	// forgeAnswer, if not nil, replaces what the node serves.
	forgeAnswer func(request *pb.IndexObjectRequest, object []byte) []byte
}

// newCluster starts nodeCount of 16 validators, of which one may lie.
func newCluster(t testing.TB, nodeCount int) *cluster {
	require.SkipIfShort(t)
	fixture := genesistest.New(16, signingtest.Verifier{})
	c := &cluster{t: t, log: fixture.Log, signers: fixture.Validators, entriesPerSegment: 40, tableBytes: 20 << 10}
	c.log.ByzantineCount = 1
	for range nodeCount {
		c.addNode(storage.NewObjectDirectory(vfs.NewMem(), "/bucket"))
	}
	return c
}

func (c *cluster) addNode(bucket objectstore.Bucket) *node {
	n := &node{cluster: c, bucket: &testBucket{Bucket: bucket}}
	c.nodes = append(c.nodes, n)
	n.startIndexer()
	return n
}

func (n *node) startIndexer() {
	env := &environment.Environment{Config: environment.Config{
		Options: environment.Options{ScrubInterval: time.Hour, RepairRate: 640 << 20},
		Log:     n.log, Self: slices.Index(n.nodes, n), Scheduler: n.cluster, Bucket: n.bucket, Logger: slog.New(slog.DiscardHandler),
	}}
	env.Signer = n.signers[env.Self]
	n.Indexer = NewIndexer(env, n)
	n.maxTableBytes, n.readEntryCount = n.tableBytes, 0
	n.setRetained(n.retained.First, n.retained.End)
}

// restartNodes cancels all work in progress.
func (c *cluster) restartNodes() {
	c.timers = nil
	for _, n := range c.nodes {
		n.startIndexer()
	}
}

func (c *cluster) setRetained(first, end uint64) {
	c.retained = format.NumberRange{First: first, End: end}
	var catalog format.Catalog
	if end > 0 {
		catalog = format.Catalog{{Number: end - 1, SubtreeFirstNumber: first, SubtreeFirstIndex: c.getFirstIndex(first)}}
	}
	for _, n := range c.nodes {
		n.env.Catalog.Store(&catalog)
	}
}

// getFirstIndex leaves segment 6 empty.
func (c *cluster) getFirstIndex(number uint64) uint64 {
	return (number - min(number/7, 1)) * c.entriesPerSegment
}

func (c *cluster) getEntries() format.NumberRange {
	return format.NumberRange{First: c.getFirstIndex(c.retained.First), End: c.getFirstIndex(c.retained.End)}
}

func (n *node) FindSegment(number uint64, done func(*pb.Segment, error)) {
	header := &pb.Extent{Encoding: &pb.Encoding{ShardRoot: fmt.Append(nil, n.historyOffset, number)}}
	n.RunAfter(0, func() {
		done(&pb.Segment{FirstIndex: n.getFirstIndex(number), EndIndex: n.getFirstIndex(number + 1), Header: header}, nil)
	})
}

func (n *node) ReadKeys(entries format.NumberRange, addEntry func([][]byte), done func(int, error)) {
	n.RunAfter(0, func() {
		for index := entries.First; index < min(entries.End, entries.First+max(n.entriesPerSegment/8, 100)); index++ {
			addEntry(listEntryKeys(index + n.historyOffset))
			n.readEntryCount++
		}
		done(0, nil)
	})
}

func (n *node) QueryPeers(request *pb.IndexObjectRequest, _ int, verify func([]byte, func(bool)), done func(bool)) {
	var askPeers func(peers []*node)
	askPeers = func(peers []*node) {
		if len(peers) == 0 {
			done(false)
			return
		}
		peers[0].ServeObject(request, func(object []byte) {
			if peers[0].forgeAnswer != nil {
				object = peers[0].forgeAnswer(request, object)
			}
			if object == nil {
				askPeers(peers[1:])
				return
			}
			verify(object, func(isAccepted bool) {
				if isAccepted {
					done(true)
				} else {
					askPeers(peers[1:])
				}
			})
		})
	}
	askPeers(slices.DeleteFunc(slices.Clone(n.nodes), func(peer *node) bool { return peer == n }))
}

func (c *cluster) GetElapsed() time.Duration { return c.now }

func (c *cluster) GetWallClockMs() int64 { return c.now.Milliseconds() }

func (c *cluster) RunAfter(delay time.Duration, callback func()) {
	position := sort.Search(len(c.timers), func(position int) bool { return c.timers[position].deadline > c.now+delay })
	c.timers = slices.Insert(c.timers, position, timer{c.now + delay, callback})
}

func (c *cluster) countRequests() (count int) {
	for _, n := range c.nodes {
		count += n.bucket.requestCount
	}
	return count
}

func (c *cluster) RunJob(_ runloop.Pool, work, done func()) {
	c.RunAfter(0, func() {
		before := c.countRequests()
		work()
		c.RunAfter(time.Duration(c.countRequests()-before)*c.requestLatency, done)
	})
}

func (c *cluster) runTimer() {
	first := c.timers[0]
	c.now, c.timers[0], c.timers = first.deadline, timer{}, c.timers[1:]
	first.callback()
}

// advanceFor makes the periodic calls of a replica.
func (c *cluster) advanceFor(duration time.Duration) {
	for range duration / maintenanceInterval {
		for _, n := range c.nodes {
			n.StartTasks()
		}
		end := c.now + maintenanceInterval
		for len(c.timers) > 0 && c.timers[0].deadline <= end {
			c.runTimer()
		}
		c.now = end
	}
}

func (n *node) getStatus() *pb.ArchiveStatus {
	status := &pb.ArchiveStatus{}
	n.FillStatus(status)
	return status
}

func (n *node) hasTargets() bool {
	return slices.EqualFunc(n.runs, listTargets(n.retained), func(r *storedRun, target format.NumberRange) bool { return r.segments == target && r.isVerified() })
}

func (c *cluster) waitUntilSettled() {
	c.t.Helper()
	for deadline := c.now + 24*time.Hour; slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.hasTargets() || len(n.garbage) > 0 }); c.advanceFor(time.Second) {
		if c.now > deadline {
			c.t.Fatalf("the runs have not reached the targets %v; status of validator 0: %v", listTargets(c.retained), c.nodes[0].getStatus())
		}
	}
}

// findPage returns the result of one step of a search.
func (n *node) findPage(query *pb.SearchQuery, entries format.NumberRange) (indexes []uint64, endIndex uint64) {
	lookups := n.Index.PlanLookups(NewQuery(query), entries)
	if isDone := false; len(lookups) > 0 {
		for n.Index.RunLookups(lookups, func() { isDone = true }); !isDone; {
			n.runTimer()
		}
	}
	return JoinResults(lookups, entries)
}

// checkQuery compares all that the lookups cover with a scan, and returns the number of the other entries.
func (n *node) checkQuery(query *pb.SearchQuery) (uncoveredCount uint64) {
	n.t.Helper()
	for entries := n.getEntries(); !entries.IsEmpty(); {
		candidates, endIndex := n.findPage(query, entries)
		if endIndex == entries.First {
			count := min(n.entriesPerSegment, countNumbers(entries))
			entries.First, uncoveredCount = entries.First+count, uncoveredCount+count
			continue
		}
		var expected []uint64
		for ; entries.First < endIndex; entries.First++ {
			if matchesFields(query, makeFields(entries.First+n.historyOffset)) {
				expected = append(expected, entries.First)
			}
		}
		matches := slices.DeleteFunc(candidates, func(index uint64) bool { return !matchesFields(query, makeFields(index+n.historyOffset)) })
		if !slices.Equal(matches, expected) {
			n.t.Fatalf("below index %d, {%v} found %v, expected %v", endIndex, query, matches, expected)
		}
	}
	return uncoveredCount
}

// listQueries returns a query of each kind that the entry at index matches, and some that none does.
func (c *cluster) listQueries(index uint64) []*pb.SearchQuery {
	fields := makeFields(index + c.historyOffset)
	return []*pb.SearchQuery{
		{ProposalId: fields.ProposalId}, {ProposalId: []byte("absent")}, {IdempotencyKey: fields.IdempotencyKey, Client: fields.Client},
		{Resource: fields.Resource}, {Resource: fields.Resource[:len(fields.Resource)-1] + "*"}, {Resource: "dataset/team-7/*"}, {Resource: "absent/*"},
		{Client: fields.Client}, {Resource: "network/core", Client: "client-0"}, {Resource: "network/core", Client: "absent"},
		{Principal: fields.Principal, Client: fields.Client}, {Outcome: pb.Outcome_OUTCOME_REFUSED},
		{Domain: "domain-1"}, {Domain: "absent"}, {Action: fields.Action}, {Action: "kind-2.*"}, {Domain: "domain-0", Action: "kind-0.verb-0", Client: "client-0"},
	}
}

// checkIndex requires that the lookups cover all entries, and that the bucket has exactly the objects of the targets.
func (n *node) checkIndex() {
	n.t.Helper()
	for _, query := range slices.Concat(n.listQueries(n.getEntries().First), n.listQueries(n.getEntries().End-1)) {
		if count := n.checkQuery(query); count > 0 {
			n.t.Fatalf("the index does not cover %d entries for {%v}", count, query)
		}
	}
	var expected []string
	for _, stored := range n.runs {
		expected = append(expected, formatManifestKey(stored.directoryKey))
		for position := range stored.tables {
			expected = append(expected, stored.formatTableKey(position))
		}
	}
	if slices.Sort(expected); !slices.Equal(n.listObjects(), expected) {
		n.t.Fatalf("the bucket has the objects %v, expected %v", n.listObjects(), expected)
	}
}

func (n *node) listObjects() (keys []string) {
	for _, directoryKey := range require.Value(n.bucket.Bucket.List(n.rootKey)) {
		keys = append(keys, require.Value(n.bucket.Bucket.List(directoryKey))...)
	}
	return keys
}

func (n *node) copyObjects() map[string][]byte {
	objects := map[string][]byte{}
	for _, key := range n.listObjects() {
		objects[key] = require.Value(n.bucket.Bucket.Get(key))
	}
	return objects
}

func (n *node) replaceObjects(objects map[string][]byte) {
	for _, key := range n.listObjects() {
		if err := n.bucket.Bucket.Delete(key); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(n.t, err)
		}
	}
	for key, object := range objects {
		require.NoError(n.t, n.bucket.Bucket.Put(key, object))
	}
}

func newIndexedCluster(t testing.TB, nodeCount int, segmentCount uint64) *cluster {
	require.SkipIfShort(t)
	c := newCluster(t, nodeCount)
	c.setRetained(0, segmentCount)
	c.waitUntilSettled()
	return c
}
