package rationale

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// reservedAllowanceBytes is the part of the ledger's budget that only batches with votes may use.
const reservedAllowanceBytes = 2 * minFullTextAllowanceBytes

// queueSender empties the store's queue in batches without votes, one at a time. The queue has converted texts, those
// that an earlier release left, and those of late batches.
//
// Invariant: a text leaves the queue only after a finalized block has made its batch durable.
type queueSender struct {
	config Config
	pusher *pusher
	// textCounts has the number of the oldest texts in the announced batch and in its repetition, by root.
	textCounts map[signing.Digest]int
	retryAt    time.Duration
}

// findDue returns the texts of the next batch, or nil. A repetition has only the first, which bounds its cost.
func (q *queueSender) findDue() []storage.QueuedRationale {
	if q.config.GetElapsed() < q.retryAt {
		return nil
	}
	maxBytes := maxBatchBytes
	if len(q.textCounts) > 0 {
		maxBytes = 0
	}
	rationales, hasMore := q.config.Store.PeekRationales(maxBytes)
	if len(rationales) == 0 && hasMore {
		rationales, _ = q.config.Store.PeekRationales(ledger.MaxRationaleBundleBytes - headerBytes)
		rationales = rationales[:min(len(rationales), 1)]
	}
	if len(rationales) == 0 {
		return nil
	}
	size, isConverted := int64(headerBytes), false
	for _, queued := range rationales {
		size, isConverted = size+int64(len(queued.Ciphertext)), isConverted || queued.IsConverted
	}
	allowance := q.config.Ledger.GetRationaleAllowance(q.config.Self)
	hasBytes := size <= allowance.Bytes-reservedAllowanceBytes || isConverted && size <= allowance.ConvertedBytes
	if allowance.BatchCount == 0 || !hasBytes {
		q.retryAt = q.config.GetElapsed() + lateTimeout
		return nil
	}
	return rationales
}

// pushBatch takes the result of findDue.
func (q *queueSender) pushBatch(rationales []storage.QueuedRationale) ballot.RationaleBatch {
	var heights *pb.RationaleHeights
	ciphertexts := make([][]byte, len(rationales))
	for index, queued := range rationales {
		added := &pb.RationaleHeights{Signed: &pb.IndexRange{First: queued.Height, End: queued.Height + 1}}
		if queued.IsConverted {
			added.Signed, added.Converted = nil, added.Signed
		}
		ciphertexts[index], heights = queued.Ciphertext, format.JoinRationaleHeights(heights, added)
	}
	batch := q.pusher.pushBatch(ciphertexts, heights, nil)
	q.retryAt = q.config.GetElapsed() + lateTimeout
	if len(q.textCounts) > 0 { // The holders' quotas refund no failed push.
		q.retryAt += time.Duration(batch.PackedSize) * time.Second / pushQuotaBytesPerSecond
	}
	q.textCounts[batch.ShardRoot] = len(rationales)
	return batch
}

// handleDurable takes the root of each batch of this validator that a finalized block has made durable.
func (q *queueSender) handleDurable(root signing.Digest) {
	if textCount := q.textCounts[root]; textCount > 0 {
		q.config.Store.DequeueRationales(textCount)
		clear(q.textCounts)
		q.retryAt = 0
	}
}
