package statesync

import (
	"bytes"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const scrubInterval = time.Second

// HistoryRepair fills the store's gaps from peers: entries and blocks that a snapshot skipped or that are corrupt.
// It also scrubs the store, which turns latent corruption into gaps.
type HistoryRepair struct {
	config      Config
	transfer    *Transfer
	shardRepair *ShardRepair

	isFetchingEntries, isFetchingBlocks, isScrubbing bool
	scrubCursor                                      storage.ScrubCursor
	scrubAt                                          time.Duration
	// scrubError is the result of the last scrub.
	scrubError error
	// lostSegmentCount is the number of lost log segments for which shardRepair has been told to verify all shards.
	lostSegmentCount int
}

// NewHistoryRepair returns a HistoryRepair that fetches through transfer, and leaves shards to shardRepair.
func NewHistoryRepair(config Config, transfer *Transfer, shardRepair *ShardRepair) *HistoryRepair {
	return &HistoryRepair{config: config, transfer: transfer, shardRepair: shardRepair}
}

// IsComplete reports whether the store has no gap, and no data that the scrub cannot read.
func (h *HistoryRepair) IsComplete() bool {
	if h.scrubError != nil || !h.config.Store.HasCheckedSegments() || h.config.Store.CountLostSegments() > h.lostSegmentCount {
		return false
	}
	_, hasEntryGap := h.config.Store.GetEntryGap()
	_, hasBlockGap := h.config.Store.GetBlockGap()
	return !hasEntryGap && !hasBlockGap
}

// RunMaintenance starts the fetches and the scrub that are due.
func (h *HistoryRepair) RunMaintenance() {
	h.fetchEntries()
	h.fetchBlocks()
	h.scrub()
}

// fetchEntries works downwards, because shard repair and sealing wait for the latest entries.
func (h *HistoryRepair) fetchEntries() {
	gap, hasGap := h.config.Store.GetEntryGap()
	checkpoint := h.config.Finalized.GetCertificate().GetHeader().GetCheckpoint()
	logSize := checkpoint.GetLogSize()
	if h.isFetchingEntries || !hasGap || gap.First >= logSize {
		return
	}
	h.isFetchingEntries = true
	end := min(gap.End, logSize)
	first := end - min(end-gap.First, maxEntriesPerResponse)
	// Peers may have evicted the sealed entries, and the archive proves those only with the hashes of the unsealed ones.
	if sealedSize := h.config.GetArchive().NewReader().Catalog.GetEnd().Index; sealedSize < end {
		first = max(first, sealedSize)
	}
	request := &pb.EntryRangeRequest{FirstIndex: first, Count: end - first, LogSize: logSize}
	var entries *pb.EntryRange
	acceptEntries := func(candidate *pb.EntryRange) bool {
		entries = candidate
		return entries.GetFirstIndex() == first && len(entries.GetEntries()) > 0 &&
			verify.VerifyEntryRange(entries, logSize, checkpoint.GetLogRoot()) == nil
	}
	finishFetch := func(isAccepted bool) {
		h.writeAccepted(isAccepted, "repair entries", func() error { return h.config.Store.RepairEntries(entries, logSize) }, func() {
			h.isFetchingEntries = false
			h.fetchEntries()
		})
	}
	h.transfer.fetch(&pb.SyncRequest{Body: &pb.SyncRequest_Entries{Entries: request}}, func(response *pb.SyncResponse) bool {
		return acceptEntries(response.GetEntries())
	}, func(isAccepted bool) {
		if isAccepted {
			finishFetch(true)
			return
		}
		// A peer with a small hot window keeps only the keys of sealed entries.
		archive.Read(h.config.GetArchive(), func(r *archive.Reader) (bool, error) {
			archived, err := r.GetEntryRange(first, end-first, maxResponseBytes, logSize)
			return err == nil && acceptEntries(archived), err
		}, func(isAccepted bool, _ error) { finishFetch(isAccepted) })
	})
}

// fetchBlocks works downwards from the block above the gap, whose parent ID authenticates the next one.
func (h *HistoryRepair) fetchBlocks() {
	gap, hasGap := h.config.Store.GetBlockGap()
	if h.isFetchingBlocks || !hasGap || gap.End > h.config.Finalized.GetHeight() {
		return
	}
	h.isFetchingBlocks = true
	request := &pb.BlockRangeRequest{LastHeight: gap.End - 1, Count: gap.End - gap.First}
	var blocks []*pb.Block
	h.transfer.fetch(&pb.SyncRequest{Body: &pb.SyncRequest_Blocks{Blocks: request}}, func(response *pb.SyncResponse) bool {
		child, err := h.config.Store.GetBlock(gap.End)
		if err == nil {
			blocks = h.selectAncestors(child, response.GetBlocks())
		}
		return len(blocks) > 0
	}, func(isAccepted bool) {
		h.writeAccepted(isAccepted, "repair blocks", func() error { return h.config.Store.RepairBlocks(blocks) }, func() {
			h.isFetchingBlocks = false
			h.fetchBlocks()
		})
	})
}

// selectAncestors returns the leading candidates that are, in descending order, intact ancestors of child.
func (h *HistoryRepair) selectAncestors(child *pb.Block, candidates []*pb.Block) []*pb.Block {
	for index, block := range candidates {
		id := signing.HashBlockHeader(block.GetHeader())
		if !bytes.Equal(id[:], child.GetHeader().GetParentId()) || h.verifyBlock(block) != nil {
			return candidates[:index]
		}
		child = block
	}
	return candidates
}

func (h *HistoryRepair) writeAccepted(isAccepted bool, operation string, write func() error, done func()) {
	if isAccepted {
		h.config.RunWrite(runloop.PoolDisk, operation, write, done)
	} else {
		done()
	}
}

func (h *HistoryRepair) scrub() {
	if h.isScrubbing || h.config.GetElapsed() < h.scrubAt {
		return
	}
	h.isScrubbing, h.scrubAt = true, h.config.GetElapsed()+scrubInterval
	cursor := h.scrubCursor
	var err error
	// A read error must not end the replica, because the next one would repeat it. A failed store ends it at the next flush.
	h.config.Scheduler.RunJob(runloop.PoolDisk, func() { cursor, err = h.config.Store.Scrub(cursor) }, func() {
		if err != nil && h.scrubError == nil {
			h.config.Logger.Error("the scrub cannot verify all data", "error", err)
		}
		h.isScrubbing, h.scrubCursor, h.scrubError = false, cursor, err
		if count := h.config.Store.CountLostSegments(); count > h.lostSegmentCount {
			h.lostSegmentCount = count
			h.shardRepair.queueRange(0, h.config.Store.GetLogSize(), true)
		}
	})
}

// verifyBlock checks a block of any epoch under the committee of that epoch.
func (h *HistoryRepair) verifyBlock(block *pb.Block) error {
	start := h.config.Log.FindEpoch(block.GetHeader().GetEpoch())
	if start == nil {
		return fmt.Errorf("block is of unknown epoch %d", block.GetHeader().GetEpoch())
	}
	return consensus.VerifyBlock(start.Committee, block)
}
