package replica

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxDecodedBlocks bounds the unfinalized blocks that are kept in decoded form.
const maxDecodedBlocks = 16

// chain implements consensus.Host: it carries out the core's effects and executes finalized blocks.
type chain struct {
	*Replica
	leader int
	// decoded holds proposed blocks, so that each is decoded and verified once, ahead of its execution.
	decoded map[signing.Digest]decodedBlock
	// undecoded holds the unfinalized blocks that were stored since the last sync began.
	undecoded []storedBlock
	// speculated is set while the ledger has executed a block that is certified but not finalized.
	speculated *execution
	// contentHeight is the highest block with attempts or statements.
	contentHeight uint64
	// certificate is the latest certified checkpoint that the ledger has reached.
	certificate *pb.QuorumCertificate
	finalizedAt time.Duration
	quotas      quotas
	reads       *readPacer
}

type storedBlock struct {
	id    signing.Digest
	block *pb.Block
}

type decodedBlock struct {
	height uint64
	batch  *ledger.Batch
}

func newChain(r *Replica) *chain {
	return &chain{
		Replica: r, leader: r.config.Log.Leaders[0], decoded: map[signing.Digest]decodedBlock{},
		quotas: quotas{accounts: make([]account, r.config.Log.Committee.GetSize())}, reads: newReadPacer(r.config),
	}
}

func wrapConsensusMessage(message *pb.ConsensusMessage) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: message}}
}

func (c *chain) Send(peer int, message *pb.ConsensusMessage) {
	c.config.Network.Send(peer, runloop.LaneOrdering, wrapConsensusMessage(message))
}

func (c *chain) Broadcast(message *pb.ConsensusMessage) {
	c.config.Network.Broadcast(runloop.LaneOrdering, wrapConsensusMessage(message))
}

func (c *chain) SendBlocks(peer int, firstHeight uint64, build func([]*pb.Block) *pb.ConsensusMessage) {
	var blocks []*pb.Block
	c.reads.startRead(peer, func() int {
		blocks = readBlocks(c.config.Store, firstHeight, maxBlocksPerResponse, ascending)
		return proto.Size(&pb.BlockResponse{Blocks: blocks})
	}, func() {
		c.config.Network.Send(peer, runloop.LaneBulk, wrapConsensusMessage(build(blocks)))
	})
}

func (c *chain) StoreBlock(id signing.Digest, block *pb.Block) {
	c.config.Store.AppendBlock(id, block)
	c.undecoded = append(c.undecoded, storedBlock{id: id, block: block})
}

func (c *chain) PrefetchBlocks(blocks []*pb.Block) { c.prefetcher.addBlocks(blocks) }

func (c *chain) Persist(state *pb.SafetyState, token uint64) {
	c.config.Store.AppendSafety(state)
	startedAt := c.getElapsed()
	c.snapshots.runWhenDurable(func() {
		c.prober.recordSync()
		c.slowLeader.recordSync(c.getElapsed() - startedAt)
		c.voter.delay.runAfterWork(func() {
			// The ballot precedes the block vote, so that the leader has it before it can build the next block.
			c.outbox.sendBallot()
			c.core.HandlePersisted(c.getElapsed(), token)
			c.tickCore()
		})
	})
	for _, stored := range c.undecoded {
		c.decodeAhead(stored.id, stored.block)
	}
	c.undecoded = nil
}

// decodeAhead decodes a proposed block and checks its signatures while the replica waits for the disk and the next round.
func (c *chain) decodeAhead(id signing.Digest, block *pb.Block) {
	height := block.GetHeader().GetHeight()
	if len(c.decoded) >= maxDecodedBlocks {
		c.contentHeight = max(c.contentHeight, height)
		return
	}
	batch := ledger.DecodeBatch(block.GetPayload())
	c.decoded[id] = decodedBlock{height: height, batch: batch}
	for _, included := range batch.Ballots {
		if hasContent(included.Ballot) {
			c.contentHeight = max(c.contentHeight, height)
		}
	}
	if c.isParticipating() {
		log := c.GetGovernance().Log
		done := func() {}
		if len(batch.Attempts) > 0 {
			endWork := c.voter.delay.beginWork()
			done = func() {
				c.voter.judgeProposed(height, batch)
				endWork()
			}
		}
		c.config.Scheduler.RunJob(runloop.PoolOrdering, func() { batch.VerifySignatures(log) }, done)
		for offset, attempt := range batch.Attempts {
			c.voter.handleProposed(id, attempt.ID, ballot.Position{Height: height, Offset: uint32(offset)})
		}
	}
}

// hasUnfinalizedContent reports whether the leader will propose another block without an idle interval.
func (c *chain) hasUnfinalizedContent() bool { return c.contentHeight > c.getFinalizedHeight() }

// HasWork includes content in the last finalized block, because followers learn of its finality from the next proposal.
func (c *chain) HasWork() bool {
	return c.ledger.IsEpochEnding() || c.pool.hasContent() || c.contentHeight >= c.getFinalizedHeight()
}

func (c *chain) BuildPayload() []byte {
	if c.hasEpochEnded() {
		return ballot.EncodePayload(nil)
	}
	c.pool.dropUseless(&c.quotas, c.ledger)
	return ballot.EncodePayload(c.pool.takeBallots(&c.quotas))
}

// executeBlock changes only the ledger. Finalize applies the effects.
func (c *chain) executeBlock(id signing.Digest, block *pb.Block) *execution {
	executed := &execution{parent: c.getBase(), batch: c.decoded[id].batch}
	if executed.batch == nil {
		executed.batch = c.prefetcher.takeBatch(block)
	}
	c.quotas.prepareBlock(c.ledger, block.GetHeader())
	executed.result = c.ledger.Execute(block.GetHeader(), executed.batch)
	return executed
}

func (c *chain) Finalize(id signing.Digest, block *pb.Block) *pb.Checkpoint {
	executed := c.speculated
	if c.speculated = nil; executed == nil {
		executed = c.executeBlock(id, block)
		c.voter.answerRequests(executed.result)
	}
	header, batch, result := block.GetHeader(), executed.batch, executed.result
	maps.DeleteFunc(c.decoded, func(_ signing.Digest, other decodedBlock) bool { return other.height <= header.GetHeight() })
	c.undecoded = slices.DeleteFunc(c.undecoded, func(other storedBlock) bool { return other.block.GetHeader().GetHeight() <= header.GetHeight() })

	if c.quotas.chargeBlock(c.ledger, block, batch, result) {
		c.suspectWastefulLeader(header)
	}
	entries := make([]storage.Entry, len(result.Entries))
	for offset, entry := range result.Entries {
		entries[offset] = storage.Entry{Encoded: entry.Encoded, LeafHash: entry.LeafHash, ProposalID: entry.ProposalID, KeyID: entry.KeyID}
	}
	c.config.Store.Finalize(header.GetHeight(), id, executed.parent.Checkpoint.GetLogSize(), entries)
	c.finalizedAt = c.getElapsed()

	c.archiver.publishCatalog()
	c.archiver.settlePartitions()
	c.archiver.service.HandleExecuted(header.GetHeight(), batch)
	c.outbox.handleExecuted(batch)
	c.watcher.dropSatisfied()
	c.governor.handleExecuted(result)
	if c.claims.handleExecuted(result, c.config.Self); c.claims.hasUnsent() {
		c.outbox.requestBallot()
	}
	c.voter.handleExecuted(id, result)
	c.ingress.handleExecuted(result)
	if c.config.ObserveEntries != nil && c.GetView() != nil {
		c.config.ObserveEntries(result.Entries)
	}
	if result.Snapshot != nil {
		c.snapshots.add(result.Snapshot)
	}
	return result.Checkpoint
}

// suspectWastefulLeader acts in a later turn of the loop, because the core is the caller.
func (c *chain) suspectWastefulLeader(header *pb.BlockHeader) {
	c.config.Scheduler.RunAfter(0, func() {
		if c.core.GetStatus().Term == header.GetTerm() {
			c.config.Logger.Warn("leader proposed a block with forged, repeated or malformed ballots", "term", header.GetTerm(), "height", header.GetHeight())
			c.core.SuspectLeader(c.getElapsed())
			c.tickCore()
		}
	})
}

func (c *chain) Certify(certificate *pb.QuorumCertificate) {
	if isFinal := certificate.GetHeader().GetCheckpoint().GetEpochEnd() != nil; isFinal && c.certificate.GetHeader().GetCheckpoint().GetEpochEnd() == nil {
		c.endEpoch(certificate)
	}
	c.certificate = certificate
}

func (c *chain) EnterTerm(term uint64, leader int) {
	c.leader, c.undecoded = leader, nil
	c.pool.resetOverdue()
	c.quotas.enterTerm(term)
	c.watcher.enterTerm()
	c.slowLeader.enterTerm()
	c.voter.forgetProposedPositions()
	c.voter.draws.enterTerm(c.getElapsed() - time.Duration(c.config.Log.Parameters.GetCooldownMs())*time.Millisecond)
	c.outbox.restart()
}

func (c *chain) RequestSnapshot(checkpoint *pb.Checkpoint) { c.snapshots.download(checkpoint) }
