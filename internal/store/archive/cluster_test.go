package archive

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const (
	advanceInterval = 2 * time.Millisecond
	// stallTimeout ends a test in which nothing progresses.
	stallTimeout = 2 * time.Minute
)

type clusterOptions struct {
	workloadShape
	// runningCount validators have a store and an archive. The others only repeat their acknowledgements.
	runningCount           int
	segmentBytes, hotBytes uint64
	snapshotInterval       uint64
	// lacksShard, if not nil, selects the shards that validators do not store.
	lacksShard func(validator int, index uint64) bool
	// directory, if not empty, is on the real disk and uses Pebble.
	directory string
}

// cluster runs one real ledger, and a real store and archive for each validator, without consensus.
type cluster struct {
	clusterOptions
	t         testing.TB
	fixture   *genesistest.Fixture
	generator *generator
	ledger    *ledger.Ledger
	files     vfs.FS
	nodes     []*testNode
	// networkDelay, in nanoseconds, is added to each message.
	networkDelay atomic.Int64
}

type testNode struct {
	*cluster
	index   int
	bucket  *faultyBucket
	store   *storage.Store
	loop    *runloop.Loop
	service *Service
	// errorLog is written on the loop.
	errorLog strings.Builder
	// running is the node's loop while it takes messages.
	running         atomic.Pointer[runloop.Loop]
	state           atomic.Pointer[State]
	acknowledgement atomic.Pointer[pb.Segment]
}

// faultyBucket delays or corrupts the range reads of a Bucket.
type faultyBucket struct {
	objectstore.Bucket
	isLying atomic.Bool
	delay   atomic.Int64
}

func (b *faultyBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	time.Sleep(time.Duration(b.delay.Load()))
	data, err := b.Bucket.GetRange(key, offset, length)
	if b.isLying.Load() && len(data) > 0 {
		data[0] ^= 1
	}
	return data, err
}

func newCluster(t testing.TB, options clusterOptions) *cluster {
	require.SkipIfShort(t)
	fixture := genesistest.New(options.validatorCount, signingtest.Verifier{}, func(source *pb.Genesis) {
		parameters := source.GetConfiguration().GetParameters()
		parameters.SnapshotIntervalBlocks = options.snapshotInterval
		parameters.Archive = &pb.ArchiveParameters{SegmentBytes: options.segmentBytes, IdempotencyWindowMs: 1, RetentionMs: 1 << 40}
	})
	fixture.Log.Committee.Verifier = acceptingVerifier{}
	c := &cluster{clusterOptions: options, t: t, fixture: fixture, generator: newGenerator(options.workloadShape, fixture), ledger: ledger.New(fixture.Log), files: vfs.Default}
	if options.directory == "" {
		c.files = vfs.NewMem()
	}
	for index := range options.runningCount {
		n := &testNode{cluster: c, index: index}
		n.bucket = &faultyBucket{Bucket: storage.NewObjectDirectory(c.files, n.getPath("bucket"))}
		c.nodes = append(c.nodes, n)
	}
	for _, n := range c.nodes {
		n.openStore()
		n.startService(nil)
		require.Cleanup(t, n.stop)
	}
	return c
}

func (n *testNode) getPath(name string) string {
	return fmt.Sprintf("%s/%d/%s", n.directory, n.index, name)
}

func (n *testNode) openStore() *storage.Recovered {
	options := storage.Options{FS: n.files, Directory: n.getPath("data"), LogID: n.fixture.Log.ID, Validator: n.index, HotBytes: n.hotBytes}
	if n.directory == "" {
		options.OpenIndex = storage.OpenMemoryIndex
	}
	store, recovered, err := storage.Open(options)
	require.NoError(n.t, err)
	n.store = store
	return recovered
}

func (n *testNode) startService(progress *pb.ArchiveProgress) {
	loop := runloop.Start()
	service := NewService(environment.Config{
		Options: environment.Options{ScrubRate: 1, RepairRate: 1 << 40}, Log: n.fixture.Log, Self: n.index, Scheduler: loop, Network: n,
		Signer: n.fixture.Validators[n.index],
		Store:  n.store, Bucket: n.bucket, Logger: slog.New(slog.NewTextHandler(&n.errorLog, &slog.HandlerOptions{Level: slog.LevelError})),
		RepairShard: func(entry *pb.Entry, done func(error)) {
			loop.RunAfter(0, func() { done(fmt.Errorf("no peer has the shard of entry %d", entry.GetIndex())) })
		},
	}, progress)
	service.SetCatalog(n.ledger.GetCatalog())
	n.loop, n.service = loop, service
	var advance func()
	advance = func() {
		if state := n.state.Load(); state != nil {
			service.Advance(*state)
			n.acknowledgement.Store(service.GetAcknowledgement())
		}
		loop.RunAfter(advanceInterval*time.Duration(1+len(n.nodes)/8), advance)
	}
	loop.Post(runloop.LaneBulk, advance)
	n.running.Store(loop)
}

func (n *testNode) stop() {
	if loop := n.running.Swap(nil); loop != nil {
		loop.Stop()
		loop.Wait()
		require.NoError(n.t, n.store.Close())
	}
}

// eraseDisk restarts the node as if it had installed a snapshot on an empty disk, and had no need of any entry.
func (n *testNode) eraseDisk() {
	n.stop()
	require.NoError(n.t, n.files.RemoveAll(n.getPath("data")))
	n.openStore()
	checkpoint, sealed := n.ledger.GetCheckpoint(), format.Catalog(n.ledger.GetCatalog()).GetEnd()
	n.store.SkipTo(checkpoint.GetHeight(), checkpoint.GetLogSize(), n.ledger.GetFrontier())
	n.store.SetLowWatermark(sealed, storage.Position{})
	n.startService(nil)
}

// Send answers for a stopped validator with an empty response, which spares the tests the timeout.
func (n *testNode) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	time.AfterFunc(time.Duration(n.networkDelay.Load()), func() {
		if peer < len(n.nodes) && n.nodes[peer].deliver(n.index, message.GetArchive()) {
			return
		}
		if request := message.GetArchive().GetReadRequest(); request != nil {
			n.deliver(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_ReadResponse{ReadResponse: &pb.SegmentReadResponse{RequestId: request.GetRequestId()}}})
		}
	})
}

func (n *testNode) deliver(sender int, message *pb.ArchiveMessage) bool {
	loop := n.running.Load()
	if loop != nil {
		loop.Post(runloop.LaneBulk, func() { n.service.HandleMessage(sender, message) })
	}
	return loop != nil
}

func (n *testNode) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	for peer := range n.nodes {
		if peer != n.index {
			n.Send(peer, lane, message)
		}
	}
}

func callOnLoop[T any](n *testNode, get func() T) T {
	results := make(chan T, 1)
	n.loop.Post(runloop.LaneBulk, func() { results <- get() })
	return <-results
}

func readOnNode[T any](n *testNode, operation func(*read.Reader) (T, error)) (result T, err error) {
	done := make(chan struct{})
	n.loop.Post(runloop.LaneBulk, func() {
		Read(n.service, operation, func(value T, readErr error) {
			result, err = value, readErr
			close(done)
		})
	})
	<-done
	return result, err
}

// readReceipt returns an entry after verifying its inclusion proof.
func (n *testNode) readReceipt(index uint64, checkpoint *pb.Checkpoint) (*pb.Entry, error) {
	certificate := &pb.QuorumCertificate{Header: &pb.BlockHeader{Checkpoint: checkpoint}}
	receipt, err := readOnNode(n, func(r *read.Reader) (*pb.Certificate, error) { return r.GetReceipt(index, certificate) })
	if err != nil {
		return nil, err
	}
	leaf := rfc6962.DefaultHasher.HashLeaf(signing.Marshal(receipt.GetEntry()))
	return receipt.GetEntry(), proof.VerifyInclusion(rfc6962.DefaultHasher, index, checkpoint.GetLogSize(), leaf, receipt.GetInclusionProof(), checkpoint.GetLogRoot())
}

func (n *testNode) finalizeBlock(block *pb.Block, result *ledger.Result) {
	entries := make([]storage.Entry, len(result.Entries))
	for offset, entry := range result.Entries {
		entries[offset] = storage.Entry{Encoded: entry.Encoded, LeafHash: entry.LeafHash, ProposalID: entry.ProposalID, KeyID: entry.KeyID}
	}
	n.store.Finalize(block.GetHeader().GetHeight(), signing.HashBlockHeader(block.GetHeader()), result.Checkpoint.GetLogSize()-uint64(len(entries)), entries)
}

func (n *testNode) storeBlock(executed executedBlock) {
	for offset, shards := range executed.shards {
		if index := (executed.height-1)*uint64(n.attemptsPerBlock) + uint64(offset); n.lacksShard == nil || !n.lacksShard(n.index, index) {
			n.store.AppendShard(shards[n.index])
		}
	}
	for _, text := range executed.rationales {
		n.store.AppendRationale(sha256.Sum256(text), text)
	}
	n.store.AppendBlock(signing.HashBlockHeader(executed.block.GetHeader()), executed.block)
	n.finalizeBlock(executed.block, executed.result)
	if number, isFound := n.store.GetUnsettledPartition(); isFound { // Every earlier attempt is decided by now.
		n.store.SettlePartitions(number)
	}
	err := n.store.Sync()
	if snapshot := executed.result.Snapshot; snapshot != nil && err == nil {
		err = n.store.SaveSnapshot(snapshot.Height, snapshot.LogSize, snapshot.Parts)
	} else if err == nil {
		err = n.store.Flush()
	}
	if err != nil {
		n.t.Error(err)
	}
	n.service.SetCatalog(executed.catalog)
	n.service.SetCorrectionIndexes(executed.correctionIndexes)
	n.state.Store(&State{
		Finalized: storage.Position{Index: executed.result.Checkpoint.GetLogSize(), Height: executed.height + 1}, SteadyClockMs: executed.steadyClockMs,
		Certificate: &pb.QuorumCertificate{Header: &pb.BlockHeader{Checkpoint: executed.result.Checkpoint}}, OldHistory: ledger.OldHistory{IsFinal: true},
	})
}

// findAcknowledgement returns the record of the next segment once every running validator has acknowledged it.
func (c *cluster) findAcknowledgement() (segment *pb.Segment) {
	for _, n := range c.nodes {
		if segment = n.acknowledgement.Load(); segment == nil || segment.GetNumber() != format.Catalog(c.ledger.GetCatalog()).GetSealedCount() {
			return nil
		}
	}
	return segment
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(stallTimeout); !isDone(); time.Sleep(advanceInterval) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// appendBlocks generates, executes and stores blocks in a pipeline. It stays at most maxLagBlocks ahead of the archive.
func (c *cluster) appendBlocks(blockCount int, maxLagBlocks uint64) {
	type decodedDraft struct {
		*draftBlock
		payload []byte
		batch   *ledger.Batch
	}
	drafts := make(chan chan decodedDraft, 8)
	var stages sync.WaitGroup
	stages.Go(func() {
		defer close(drafts)
		for range blockCount {
			generator, result := c.generator.startBlock(), make(chan decodedDraft, 1)
			drafts <- result
			stages.Go(func() {
				draft := generator.buildDraft()
				payload := ballot.EncodePayload(draft.ballots)
				batch := ledger.DecodeBatch(payload)
				batch.VerifySignatures(c.fixture.Log)
				result <- decodedDraft{draft, payload, batch}
			})
		}
	})
	var queues []chan executedBlock
	for _, n := range c.nodes {
		queue := make(chan executedBlock, 32)
		queues = append(queues, queue)
		stages.Go(func() {
			for executed := range queue {
				n.storeBlock(executed)
			}
		})
	}
	for result := range drafts {
		draft := <-result
		if draft.height >= format.Catalog(c.ledger.GetCatalog()).GetEnd().Height+maxLagBlocks {
			c.waitUntil("the next segment is acknowledged", func() bool { return c.findAcknowledgement() != nil })
		}
		// Acknowledgements come at heights that do not depend on timing, unless maxLagBlocks exceeds a segment by far.
		if segment := c.findAcknowledgement(); segment != nil && (c.directory != "" || draft.height >= segment.GetFirstHeight()+maxLagBlocks) {
			for validator := range c.validatorCount {
				body := &pb.Ballot{Validator: uint32(validator), Segment: signing.Marshal(segment)}
				draft.ballots = append(draft.ballots, ballot.Sign(c.fixture.Log.Committee.Scope, randomSigner{}, body, nil))
			}
			draft.payload = ballot.EncodePayload(draft.ballots)
			draft.batch = ledger.DecodeBatch(draft.payload)
		}
		digest := signing.HashPayload(draft.payload)
		header := &pb.BlockHeader{Version: signing.FormatVersion, Epoch: c.fixture.Log.GetEpoch(), Height: draft.height, PayloadDigest: digest[:], Checkpoint: c.ledger.GetCheckpoint()}
		result := c.ledger.Execute(header, draft.batch)
		for _, queue := range queues {
			queue <- executedBlock{
				draft.draftBlock, &pb.Block{Header: header, Payload: draft.payload}, draft.batch, result,
				c.ledger.GetCatalog(), c.ledger.GetSteadyClockMs(), c.ledger.ListCorrectionIndexes(),
			}
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	stages.Wait()
}

func (c *cluster) getSealedSize() uint64 { return format.Catalog(c.ledger.GetCatalog()).GetEnd().Index }

// getSealedCheckpoint returns the latest checkpoint that has only sealed entries.
func (c *cluster) getSealedCheckpoint() *pb.Checkpoint {
	return require.Value(c.nodes[len(c.nodes)-1].store.GetBlock(format.Catalog(c.ledger.GetCatalog()).GetEnd().Height - 1)).GetHeader().GetCheckpoint()
}

// checkSealedReceipt verifies an entry against the tree of the sealed entries, so that it needs no local data.
func (n *testNode) checkSealedReceipt(index uint64) error {
	_, err := n.readReceipt(index, n.getSealedCheckpoint())
	return err
}

func (n *testNode) checkEvidence(index uint64) error {
	packed, err := readOnNode(n, func(r *read.Reader) ([]byte, error) { return r.GetPackedBundle(index) })
	if err == nil && !bytes.Equal(packed, n.makeEvidence(index)) {
		return fmt.Errorf("the evidence of entry %d is wrong", index)
	}
	return err
}

// destroyNodes restarts nodes without their disks and object stores.
func (c *cluster) destroyNodes(nodes []*testNode) {
	for _, n := range nodes {
		n.stop()
		require.NoError(c.t, c.files.RemoveAll(n.getPath("bucket")))
	}
	for _, n := range nodes {
		n.eraseDisk()
	}
}

func (c *cluster) waitUntilRestored(nodes []*testNode) {
	for _, n := range nodes {
		c.waitUntil("the objects are restored", func() bool { return callOnLoop(n, n.service.IsComplete) })
	}
}
