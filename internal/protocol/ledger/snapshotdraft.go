package ledger

import (
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// A snapshot follows maxReplayEntries entries, or minReplayEntries if they have taken maxReplayMs by the steady clock.
	// A slow machine decides fewer entries in that time, so it also has fewer to execute again after a restart.
	minReplayEntries, maxReplayEntries = 1 << 11, 1 << 14
	maxReplayMs                        = 4000
	// proposalsPerSnapshotChunk proposals are encoded and hashed per block. Each chunk starts a new part.
	proposalsPerSnapshotChunk = 1024
	// typicalVoteStateBytes is about what a snapshot has for a proposal beside its attempts and its citations.
	typicalVoteStateBytes = 160
	// The blocks of a draft start a new part after minBlockPartBytes, and end the draft after maxDraftBlockBytes.
	minBlockPartBytes, maxDraftBlockBytes = 1 << 20, 32 << 20
)

// snapshotDraft is a snapshot in progress: the state after baseHeight, and the blocks since. Together they determine
// the state after the last block, so a backlog can be encoded over many rounds and delays none.
// See journal/decisions/snapshot-of-a-backlog.md.
//
// Invariants:
//
//  1. Each proposal from next on that existed at baseHeight is unchanged since then, or has its preserved encoding.
//     So Ledger.preserveProposal must precede each change of what proposal.writeMessage encodes.
//  2. The parts depend neither on the time at which a chunk is encoded nor on which proposals were preserved.
//  3. A snapshot ends the draft, so a restored ledger needs none.
type snapshotDraft struct {
	encodedState
	baseHeight, dueHeight uint64
	// prefix is the encoded state without proposals, until the first chunk takes it.
	prefix []byte
	// next is the element of Ledger.proposalOrder that starts the next chunk, and remainingCount counts from there.
	next           *link[proposal]
	remainingCount int
	// advancedHeight is the height before whose block advanceSnapshot has last run.
	advancedHeight uint64
	// blocks holds those that are not in blockParts. blockBytes counts the payloads of both.
	blocks     []*pb.Block
	blockParts []snapshotPart
	blockBytes int
	// buffer is where preserveProposal encodes.
	buffer wire.Writer
}

// scheduleSnapshot returns the height of the next snapshot if its draft must start before the next block, or 0.
func (l *Ledger) scheduleSnapshot() uint64 {
	nextHeight, interval := l.checkpoint.GetHeight()+1, l.log.Parameters.GetSnapshotIntervalBlocks()
	periodicHeight := (nextHeight + interval - 1) / interval * interval
	blockCount := min(uint64(len(l.proposals)/proposalsPerSnapshotChunk), interval/2)
	// A snapshot encodes each undecided proposal, which is thus at most one per entry.
	intervalEntries := max(maxReplayEntries, len(l.proposals))
	if l.steadyMs-l.snapshotSteadyMs >= maxReplayMs {
		intervalEntries = min(intervalEntries, max(minReplayEntries, 2*len(l.proposals)))
	}
	switch {
	case l.checkpoint.GetEndsSegment():
		return nextHeight
	case periodicHeight <= nextHeight+blockCount:
		return periodicHeight
	case l.frontier.End()-l.snapshotLogSize >= uint64(intervalEntries) && periodicHeight > nextHeight+2*blockCount:
		return nextHeight + blockCount
	}
	return 0
}

// isSnapshotDue reports whether the next block makes a snapshot, whatever it contains.
func (l *Ledger) isSnapshotDue() bool {
	nextHeight := l.checkpoint.GetHeight() + 1
	if d := l.draft; d != nil {
		return d.dueHeight == nextHeight || l.checkpoint.GetEndsSegment() || d.blockBytes >= maxDraftBlockBytes
	}
	return l.scheduleSnapshot() == nextHeight
}

// advanceSnapshot does the share of the draft that precedes the next block, once. A state without proposals is encoded
// after its block: it is small, and may be that of an earlier epoch. So is one that the legacy ledger has handed over.
func (l *Ledger) advanceSnapshot() {
	if l.draft == nil {
		dueHeight := l.scheduleSnapshot()
		if dueHeight == 0 || len(l.proposals) == 0 || isLegacyVersion(l.header.GetVersion()) {
			return
		}
		l.draft = &snapshotDraft{
			baseHeight: l.checkpoint.GetHeight(), dueHeight: dueHeight,
			next: l.proposalOrder.first, remainingCount: len(l.proposals),
		}
		l.draft.prefix, l.draft.bucketParts = l.encodeStateAndBuckets()
	}
	d, nextHeight := l.draft, l.checkpoint.GetHeight()+1
	if d.advancedHeight == nextHeight {
		return
	}
	d.advancedHeight = nextHeight
	chunkCount := (d.remainingCount + proposalsPerSnapshotChunk - 1) / proposalsPerSnapshotChunk
	if stepCount := int(d.dueHeight-nextHeight) + 1; !l.isSnapshotDue() {
		chunkCount = (chunkCount + stepCount - 1) / stepCount
	}
	d.encodeNextProposals(chunkCount * proposalsPerSnapshotChunk)
	payloadBytes := 0
	for _, block := range d.blocks {
		payloadBytes += len(block.GetPayload())
	}
	if payloadBytes >= minBlockPartBytes {
		d.encodeBlocks(nil)
	}
}

// preserveProposal encodes p as the draft needs it, unless that is done or unnecessary. p may be nil.
func (l *Ledger) preserveProposal(p *proposal) {
	if d := l.draft; d != nil && p != nil && d.lacksProposal(p) && p.preserved == "" {
		d.buffer.Encoded = d.buffer.Encoded[:0]
		p.writeMessage(&d.buffer)
		p.preserved = string(d.buffer.Encoded)
	}
}

func (d *snapshotDraft) lacksProposal(p *proposal) bool {
	return d.remainingCount > 0 && p.firstPosition.Height <= d.baseHeight && compareProposals(p, d.next.value) >= 0
}

// takeProposals returns the next proposals, and unlinks those that only the draft has kept.
func (d *snapshotDraft) takeProposals(maxCount int) []*proposal {
	proposals := make([]*proposal, min(maxCount, d.remainingCount))
	for index := range proposals {
		p := d.next.value
		if proposals[index], d.next = p, d.next.next; p.isRemoved {
			p.order.remove()
		}
	}
	d.remainingCount -= len(proposals)
	return proposals
}

func (d *snapshotDraft) encodeNextProposals(maxCount int) {
	if proposals := d.takeProposals(maxCount); len(proposals) > 0 {
		d.stateParts, d.prefix = append(d.stateParts, encodeChunks(d.prefix, proposals, true)...), nil
	}
}

// encodeBlocks takes the block that makes the snapshot, or nil.
func (d *snapshotDraft) encodeBlocks(last *pb.Block) {
	encoded := signing.Marshal(&pb.SnapshotState{EarlierBlocks: d.blocks, NextBlock: last})
	d.blockParts, d.blocks = append(d.blockParts, splitIntoParts(encoded)...), nil
}

// finishSnapshot is called at the end of each block, and returns its snapshot or nil.
// isDue is the result of isSnapshotDue before the block.
func (l *Ledger) finishSnapshot(batch *Batch, isDue bool) *Snapshot {
	d := l.draft
	if d != nil && l.successor != nil { // The next epoch's committee cannot execute a block of this one.
		d.takeProposals(d.remainingCount)
		l.draft, d = nil, nil
	}
	if d == nil {
		if isDue || l.successor != nil {
			return l.buildSnapshot()
		}
		return nil
	}
	block := &pb.Block{Header: l.header, Payload: batch.payload}
	if !isDue {
		d.blocks, d.blockBytes = append(d.blocks, block), d.blockBytes+len(batch.payload)
		return nil
	}
	d.encodeNextProposals(d.remainingCount)
	d.encodeBlocks(block)
	d.stateParts, l.draft = append(d.stateParts, d.blockParts...), nil
	return l.assembleSnapshot(&d.encodedState)
}

// encodeChunks appends the proposals to prefix, and returns hashed parts. It uses a goroutine for each chunk.
// With isForDraft, it takes and frees their preserved encodings.
func encodeChunks(prefix []byte, proposals []*proposal, isForDraft bool) []snapshotPart {
	chunks := make([][]snapshotPart, max(len(proposals)-1, 0)/proposalsPerSnapshotChunk+1)
	encodeChunk := func(index int, prefix []byte) {
		start := index * proposalsPerSnapshotChunk
		end := min(start+proposalsPerSnapshotChunk, len(proposals))
		chunks[index] = encodeProposals(prefix, proposals[start:end], isForDraft)
	}
	var group sync.WaitGroup
	for index := 1; index < len(chunks); index++ {
		group.Go(func() { encodeChunk(index, nil) })
	}
	encodeChunk(0, prefix)
	group.Wait()
	return slices.Concat(chunks...)
}

func encodeProposals(prefix []byte, proposals []*proposal, isForDraft bool) []snapshotPart {
	byteCount := len(proposals) * typicalVoteStateBytes
	for _, p := range proposals {
		byteCount += len(p.firstAttempt.Encoded) + len(p.votes.rows)
	}
	w := wire.Writer{Encoded: slices.Grow(prefix, byteCount)}
	for _, p := range proposals {
		if isForDraft && p.preserved != "" {
			w.Encoded, p.preserved = append(w.Encoded, p.preserved...), ""
		} else {
			p.writeMessage(&w)
		}
	}
	return splitIntoParts(w.Encoded)
}
