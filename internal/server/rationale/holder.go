package rationale

import (
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxLoopShardBytes is the size up to which the proof of a shard costs less than a job.
	maxLoopShardBytes = 4 << 10
	// maxAcknowledgedHeights bounds the blocks whose batches one ballot acknowledges.
	maxAcknowledgedHeights = 16
)

// Holder stores this validator's shards of all authors' batches, and acknowledges their positions in its ballots.
// A push and the block with its announcement may arrive in either order. Methods are called on the loop.
//
// Invariants:
//
//  1. It acknowledges a position only after the sync of a shard with a valid proof for the announced root and size.
//  2. It reports a check only if it has coded the whole batch to that root, so that every set of shards restores it.
//  3. It acknowledges a shard for at most the evidence timeout, long before the store may evict one that is unordered.
//  4. The pushes of a peer that do not become durable are bounded by its pushQuota.
type Holder struct {
	config Config
	coder  *erasure.Coder
	quotas []pushQuota
	shards map[signing.Digest]heldShard
	// expiries has an element for each stored push, oldest first.
	expiries []shardExpiry
	// announcements has the batches of the unfinalized blocks, and those that are pending in the finalized ledger.
	announcements []announcement
}

type heldShard struct {
	packedSize, syncNumber uint64
	isChecked              bool
	expiresAt              time.Duration
}

type shardExpiry struct {
	root      signing.Digest
	expiresAt time.Duration
}

type announcement struct {
	ledger.OrderedRationales
	// shard is a copy of the element of Holder.shards, or zero.
	shard  heldShard
	seenAt time.Duration
	// sentSequence is the latest ballot with the acknowledgement, or 0. isCheckSent is set if that had the check.
	sentSequence uint64
	isCheckSent  bool
}

// NewHolder returns a Holder without shards. Those of an earlier run are not acknowledged again.
func NewHolder(config Config) *Holder {
	return &Holder{
		config: config, coder: newCoder(config.Log), shards: map[signing.Digest]heldShard{},
		quotas: make([]pushQuota, config.Log.Committee.GetSize()),
	}
}

// HandlePush verifies and stores the push of a member.
func (h *Holder) HandlePush(author int, push *pb.RationalePush) {
	var shard *pb.Shard
	err := h.admitPush(author, push)
	finishPush := func() {
		if err != nil {
			h.config.Logger.Debug("dropped a push of rationales", "author", author, "error", err)
		} else {
			h.storeShard(shard, push.GetEncoding().GetPackedSize(), len(push.GetPacked()) > 0)
		}
	}
	switch {
	case err != nil:
		finishPush()
	case len(push.GetPacked()) == 0 && len(push.GetShardData()) <= maxLoopShardBytes:
		shard, err = h.verifyPush(push)
		finishPush()
	case len(push.GetPacked())+len(push.GetShardData()) <= maxOrderingPushBytes:
		h.config.Scheduler.RunJob(runloop.PoolOrdering, func() { shard, err = h.verifyPush(push) }, finishPush)
	default:
		h.config.Scheduler.RunJob(runloop.PoolVerdict, func() { shard, err = h.verifyPush(push) }, finishPush)
	}
}

func (h *Holder) admitPush(author int, push *pb.RationalePush) error {
	encoding := push.GetEncoding()
	if !ledger.IsValidRationaleEncoding(encoding) {
		return fmt.Errorf(
			"the encoding has a shard_root of %d bytes and the packed_size %d, expected %d and 1 to %d",
			len(encoding.GetShardRoot()), encoding.GetPackedSize(),
			len(signing.Digest{}), ledger.MaxRationaleBundleBytes,
		)
	}
	size, dataSize := encoding.GetPackedSize(), len(push.GetPacked())+len(push.GetShardData())
	if uint64(dataSize) > size {
		return fmt.Errorf("the push has %d bytes, expected at most the packed_size %d", dataSize, size)
	}
	if !h.quotas[author].chargePush(size, h.config.GetElapsed()) {
		return fmt.Errorf("the packed_size %d exceeds the quota of %d bytes in flight", size, maxPushQuotaBytes)
	}
	return nil
}

// verifyPush returns this validator's shard. It is safe for concurrent use.
func (h *Holder) verifyPush(push *pb.RationalePush) (*pb.Shard, error) {
	encoding, packed, self := push.GetEncoding(), push.GetPacked(), h.config.Self
	if len(packed) == 0 {
		shard := &pb.Shard{
			ShardRoot: encoding.GetShardRoot(),
			Index:     uint32(self),
			Data:      push.GetShardData(),
			Proof:     push.GetShardProof(),
		}
		return shard, h.coder.VerifyShard(encoding, shard, self)
	}
	if packed[0] != formatByte {
		return nil, fmt.Errorf("packed has the format byte %#x, expected %#x", packed[0], formatByte)
	}
	return h.coder.DeriveShard(encoding, packed, self)
}

// storeShard keeps the check of an earlier push, because that is a property of the root.
func (h *Holder) storeShard(shard *pb.Shard, packedSize uint64, isChecked bool) {
	h.config.Store.AppendShard(shard)
	root := signing.Digest(shard.GetShardRoot())
	expiresAt := h.config.GetElapsed() + time.Duration(h.config.Log.Parameters.GetEvidenceTimeoutMs())*time.Millisecond
	held := heldShard{packedSize, h.config.Syncer.GetNextSyncNumber(), isChecked || h.shards[root].isChecked, expiresAt}
	h.shards[root], h.expiries = held, append(h.expiries, shardExpiry{root, expiresAt})
	for index := range h.announcements {
		if a := &h.announcements[index]; a.ShardRoot == root {
			if a.shard.syncNumber == 0 {
				h.config.RecordStepSince(trace.BatchLateShard, a.seenAt)
			}
			a.shard = held
			h.config.Outbox.RequestBallot()
		}
	}
}

// HandleProposed takes the announcements of a block, which replace those of any other block at its height.
func (h *Holder) HandleProposed(height uint64, batch *ledger.Batch) {
	isReplaced := func(a announcement) bool { return a.Position.Height == height }
	h.announcements = slices.DeleteFunc(h.announcements, isReplaced)
	for offset, announced := range batch.Rationales[:min(len(batch.Rationales), ballot.MaxBlockRationaleBatches)] {
		if announced.Err == nil {
			h.addAnnouncement(ledger.OrderedRationales{
				RationaleBatch: announced.RationaleBatch, Author: announced.Author,
				Position: ballot.Position{Height: height, Offset: uint32(offset)}, ListDigest: batch.RationalesDigest,
			})
		}
	}
	if len(batch.Rationales) > 0 && h.HasUnsent() {
		h.config.Outbox.RequestBallot()
	}
}

func (h *Holder) addAnnouncement(ordered ledger.OrderedRationales) {
	h.announcements = append(h.announcements, announcement{
		OrderedRationales: ordered, shard: h.shards[ordered.ShardRoot], seenAt: h.config.GetElapsed(),
	})
}

// HandleFinalized takes the result of each finalized block.
func (h *Holder) HandleFinalized(result *ledger.Result) {
	for _, durable := range result.Rationales.Durable {
		h.quotas[durable.Author].refundPush(durable.PackedSize)
	}
	height, hasBlock := result.Checkpoint.GetHeight(), false
	h.announcements = slices.DeleteFunc(h.announcements, func(a announcement) bool {
		isObsolete := a.Position.Height <= height && h.findPending(&a) == nil
		hasBlock = hasBlock || !isObsolete && a.Position.Height == height
		return isObsolete
	})
	if !hasBlock { // A replica that lags has not handled the proposal.
		for _, admitted := range result.Rationales.Admitted {
			h.addAnnouncement(admitted)
		}
	}
	h.RequeueLost()
}

func (h *Holder) findPending(a *announcement) *ledger.PendingRationales {
	pending := h.config.Ledger.FindPendingRationales(a.Position)
	if pending != nil && pending.ListDigest == a.ListDigest {
		return pending
	}
	return nil
}

// RequeueLost queues the acknowledgements whose ballots are settled, but which the ledger does not show.
func (h *Holder) RequeueLost() {
	self := h.config.Self
	for index := range h.announcements {
		a := &h.announcements[index]
		if a.sentSequence == 0 || !h.config.Outbox.IsSettled(a.sentSequence) {
			continue
		}
		p := h.findPending(a)
		if p == nil || !p.StoredBy.Contains(self) || a.isCheckSent && !p.CheckedBy.Contains(self) {
			a.sentSequence, a.isCheckSent = 0, false
		}
	}
}

// isUnsent reports whether the announced shard is held, and its acknowledgement or its check is yet to be sent.
func (a *announcement) isUnsent() bool {
	return a.shard.syncNumber != 0 && a.shard.packedSize == a.PackedSize &&
		(a.sentSequence == 0 || a.shard.isChecked && !a.isCheckSent)
}

// HasUnsent reports whether a shard awaits its acknowledgement.
func (h *Holder) HasUnsent() bool {
	for index := range h.announcements {
		if h.announcements[index].isUnsent() {
			return true
		}
	}
	return false
}

// TakeAcknowledgements returns Ballot.rationale_acknowledgements for the ballot with this sequence.
func (h *Holder) TakeAcknowledgements(sequence uint64) []byte {
	var acknowledgements []ballot.RationaleAcknowledgement
	heightCount, height := 0, uint64(0)
	for index := range h.announcements {
		a := &h.announcements[index]
		if !a.isUnsent() || !h.config.Syncer.IsSynced(a.shard.syncNumber) {
			continue
		}
		if a.Position.Height != height {
			if heightCount, height = heightCount+1, a.Position.Height; heightCount > maxAcknowledgedHeights {
				break
			}
		}
		a.sentSequence, a.isCheckSent = sequence, a.shard.isChecked
		acknowledgements = append(acknowledgements, ballot.RationaleAcknowledgement{
			Position: a.Position, ListDigest: a.ListDigest, IsChecked: a.shard.isChecked,
		})
	}
	return ballot.EncodeRationaleAcknowledgements(acknowledgements)
}

// RunMaintenance forgets the shards that have expired.
func (h *Holder) RunMaintenance() {
	now := h.config.GetElapsed()
	for index := range h.announcements {
		if a := &h.announcements[index]; a.shard.expiresAt <= now {
			a.shard = heldShard{}
		}
	}
	for ; len(h.expiries) > 0 && h.expiries[0].expiresAt <= now; h.expiries = h.expiries[1:] {
		if root := h.expiries[0].root; h.shards[root].expiresAt <= now {
			delete(h.shards, root)
		}
	}
}
