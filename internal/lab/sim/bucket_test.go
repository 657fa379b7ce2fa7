package sim

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	bucketDirectory = "/bucket"
	// tinyHotBytes holds about 40 s of the steady load of the archive's scenarios.
	tinyHotBytes = 2 << 20
)

var errBucketDown = errors.New("the object store is down")

// bucket is a node's object store, which outlives its disk.
type bucket struct {
	files  *vfs.MemFS
	isDown bool
	// refusesReads leaves writes and listings working.
	refusesReads bool
}

// lyingBucket corrupts half of the rows that a Byzantine node serves.
type lyingBucket struct {
	archive.Bucket
	*node
}

func (b lyingBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	data, err := b.Bucket.GetRange(key, offset, length)
	if b.isByzantine && len(data) > 0 && b.drawChance(0.5) {
		data[b.random.IntN(len(data))] ^= 1
	}
	return data, err
}

func (n *node) openBucket() archive.Bucket {
	files := errorfs.Wrap(n.bucket.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if n.bucket.isDown || n.bucket.refusesReads && operation.Kind == errorfs.OpOpen {
			return errBucketDown
		}
		return nil
	}))
	return lyingBucket{storage.NewObjectDirectory(files, bucketDirectory), n}
}

// shrinkArchive makes a run of a minute seal, evict and scrub many times.
func shrinkArchive(parameters *pb.Parameters, retention time.Duration) {
	parameters.MaxProposalLifetimeMs, parameters.EvidenceTimeoutMs = 6000, 1000
	parameters.Archive = &pb.ArchiveParameters{SegmentBytes: 8 << 10, IdempotencyWindowMs: 10_000, RetentionMs: retention.Milliseconds()}
}

func (n *node) getHotBytes() uint64 {
	if n.committee.retention == 0 {
		return 0
	}
	return cmp.Or(n.hotBytes, tinyHotBytes)
}

func (n *node) getArchiveOptions() archive.Options {
	if n.committee.retention == 0 {
		return archive.Options{}
	}
	return archive.Options{ScrubInterval: 5 * time.Second}
}

func (n *node) eraseBucket() {
	n.tracef("%v: erase the object store", n)
	requireNoError(n.bucket.files.RemoveAll(bucketDirectory))
}

// listSegmentObjects leaves out the watermark, the anchors and the search index, which change with the log.
func (n *node) listSegmentObjects() []string {
	return slices.DeleteFunc(listFiles(n.bucket.files, bucketDirectory), func(name string) bool {
		return path.Dir(path.Dir(name)) == bucketDirectory || strings.Contains(name, "/index-") ||
			strings.Contains(name, "/digests-")
	})
}

func (n *node) corruptObject() {
	if names := n.listSegmentObjects(); len(names) > 0 {
		name := drawElement(n.simulation, names)
		n.tracef("%v: corrupt %s", n, name)
		content := readFile(n.bucket.files, name)
		content[n.random.IntN(len(content))] ^= 1
		requireNoError(storage.NewObjectDirectory(n.bucket.files, "/").Put(name, content))
	}
}

func (s *simulation) stopBuckets(nodes []*node) (restart func()) {
	s.tracef("stop the object stores of %v", nodes)
	return s.trackFault(applyFault(nodes, func(n *node) { n.bucket.isDown = true }, func(n *node) { n.bucket.isDown = false }))
}

func (f faultInjector) failBuckets() func() { return f.stopBuckets(f.drawTargets()) }

func (f faultInjector) damageBuckets() func() {
	return applyFault(f.drawExpendable(), drawElement(f.simulation, []func(*node){(*node).eraseBucket, (*node).corruptObject}), func(*node) {})
}

// adoptOldDecision answers a request whose key may have left the idempotency window, as a client that searches the log does.
func (r *request) adoptOldDecision() bool {
	index, isDecided := r.checker.indexesByKey[r.proposal.GetIdempotencyKey()]
	if !isDecided || startTimeMs+r.now.Milliseconds()-r.checker.entries[index].Entry.GetLedgerTimeMs() < r.log.GetIdempotencyWindowMs()/2 {
		return false
	}
	if decision := r.checker.entries[index]; decision.ProposalID == r.proposalID {
		r.receipt = &pb.Certificate{Entry: decision.Entry}
	} else {
		r.hasKeyConflict = true
	}
	return true
}

func (n *node) getArchiveStatus() *pb.ArchiveStatus {
	return n.process.replica.GetStatus().GetArchive()
}

// readHistory waits for the result of one read through the archive of n.
func readHistory[T any](n *node, operation func(*archive.Reader) (T, error)) (result T, err error) {
	errPending := fmt.Errorf("a read at %v has not ended", n)
	obstacle := errPending
	archive.Read(n.process.replica.GetArchive(), operation, func(value T, readErr error) { result, err, obstacle = value, readErr, nil })
	n.runUntil(repairTimeout, 2*time.Millisecond, func() error { return obstacle })
	return result, err
}

// checkSealedHistory reads, through one honest node, the retained entries and blocks that it need not hold itself.
func (s *simulation) checkSealedHistory() {
	n := drawElement(s, s.listHonestNodes())
	lowWatermark, checkpoint := n.process.store.GetLowWatermark(), n.process.replica.GetView().Certificate
	var index, height uint64 = n.getArchiveStatus().GetFirstRetainedIndex(), 1
	if index > 0 {
		if !s.isExpired(index - 1) {
			s.failf("%v has deleted entry %d within the retention period", n, index-1)
		}
		height = s.checker.entries[min(index, uint64(len(s.checker.entries)-1))].Entry.GetHeight() + 1
	}
	for ; index < min(n.process.store.GetFirstRequiredIndex(), uint64(len(s.checker.entries))); index++ {
		receipt, err := readHistory(n, func(r *archive.Reader) (*pb.Certificate, error) { return r.GetReceipt(index, checkpoint) })
		if err == nil {
			configuration := s.log
			if reference := receipt.GetEntry().GetConfiguration(); reference != nil {
				configuration = require.Value(s.log.OpenVersion(s.checker.entries[reference.GetEntryIndex()].Entry.GetGovernance().GetInstalled()))
			}
			configuration.AttachExcerpt(receipt)
			_, err = s.checker.verifier.VerifyCertificate(receipt)
		}
		if err != nil && (!errors.Is(err, archive.ErrPruned) || !s.isExpired(index)) || err == nil && receipt.GetEntry().GetIndex() != index {
			s.failf("%v has no valid receipt for the sealed entry %d: %v", n, index, err)
		}
	}
	for ; height < min(lowWatermark.Height, uint64(len(s.checker.finalizedIDs))); height += 1 + s.random.Uint64N(8) {
		block, err := readHistory(n, func(r *archive.Reader) (*pb.Block, error) { return r.GetBlock(height) })
		if (!errors.Is(err, archive.ErrPruned) || !s.isBlockExpired(height)) && (err != nil || signing.HashBlockHeader(block.GetHeader()) != s.checker.finalizedIDs[height-1]) {
			s.failf("%v does not return the sealed block %d: %v", n, height, err)
		}
	}
}

// isBlockExpired reports whether there are entries up to height, and all of them are older than the retention period.
func (s *simulation) isBlockExpired(height uint64) bool {
	for _, decision := range slices.Backward(s.checker.entries) {
		if decision.Entry.GetHeight() <= height {
			return s.isExpired(decision.Index)
		}
	}
	return false
}
