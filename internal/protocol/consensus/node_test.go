package consensus

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// diskRecord holds a block or a safety state.
type diskRecord struct {
	block *pb.Block
	state *pb.SafetyState
}

type simulatedDisk struct {
	// base is the latest snapshot.
	base        Base
	records     []diskRecord
	syncedCount int
	// safetyFile is nil if the file is absent. A copy of the disk includes it, like the image of a machine.
	safetyFile *pb.SafetyState
}

func (d simulatedDisk) copySynced() simulatedDisk {
	return simulatedDisk{base: d.base, records: slices.Clone(d.records[:d.syncedCount]), syncedCount: d.syncedCount, safetyFile: d.safetyFile}
}

// simulatedNode is one process. It hosts a Core, and implements signing.Signer.
type simulatedNode struct {
	cluster   *cluster
	validator int
	// adversary is nil for an honest node.
	adversary *adversary

	// core is nil while the node is down.
	core       *Core
	startCount int
	disk       simulatedDisk
	syncedAt   time.Duration
	tickAt     time.Duration
	// pausedUntil defers all events.
	pausedUntil time.Duration
	// executionTime is the time from an Execute effect to its result.
	executionTime time.Duration
	// receiveDelay is added to the network delay of each incoming message.
	receiveDelay time.Duration

	executed Base
	// speculatedID is the block that awaits Finalize or the end of RollBack, or nil.
	speculatedID *signing.Digest
	// firstServedHeight is the lowest finalized block that the node can read.
	firstServedHeight uint64
	certifiedHeight   uint64
	// certifiedProposalAt is the time at which the block at certifiedHeight was proposed.
	certifiedProposalAt time.Duration
	snapshotCount       int
	isInstalling        bool
}

func (n *simulatedNode) isHonest() bool { return n.adversary == nil }

func (n *simulatedNode) start() {
	if n.core != nil {
		return
	}
	c := n.cluster
	config := Config{
		Self: n.validator, Committee: c.committee, Signer: n, Leaders: c.leaders, Logger: slog.New(slog.DiscardHandler),
		BlockInterval: testBlockInterval, LeaderTimeout: testLeaderTimeout, SnapshotInterval: testSnapshotInterval, ByzantineCount: c.byzantineCount,
	}
	binary.BigEndian.PutUint64(config.Nonce[:], c.random.Uint64())
	if n.disk.base.Checkpoint == nil {
		n.disk.base.Checkpoint = &pb.Checkpoint{}
	}
	n.executed, n.speculatedID, n.certifiedHeight, n.isInstalling = n.disk.base, nil, 0, false
	n.firstServedHeight = min(n.firstServedHeight, n.executed.Checkpoint.GetHeight()+1)
	var blocks []*pb.Block
	var state *pb.SafetyState
	for _, record := range n.disk.records {
		if record.state != nil {
			state = record.state
		} else if record.block.GetHeader().GetHeight() > n.executed.Checkpoint.GetHeight() {
			blocks = append(blocks, record.block)
		}
	}
	n.startCount++
	n.core = New(config, n.executed)
	n.core.RestoreSafetyFile(n.disk.safetyFile)
	n.core.Restore(blocks, state)
	n.applyEffects()
	n.runAt(c.now, func() {})
}

// crash stops the node. A random prefix of the unsynced records survives.
func (n *simulatedNode) crash() {
	n.core, n.pausedUntil, n.tickAt, n.syncedAt = nil, 0, 0, 0
	n.disk.syncedCount += n.cluster.random.IntN(len(n.disk.records) - n.disk.syncedCount + 1)
	n.disk = n.disk.copySynced()
}

// kill crashes the node and resets its connections.
func (n *simulatedNode) kill() {
	n.crash()
	for _, peer := range n.cluster.nodes {
		peer.runAt(n.cluster.now+n.cluster.maxNetworkDelay, func() { peer.core.HandleDisconnect(n.cluster.now, n.validator) })
	}
}

// runAt runs handle and then Tick, unless the node has crashed in the meantime.
func (n *simulatedNode) runAt(at time.Duration, handle func()) {
	startCount := n.startCount
	n.cluster.schedule(at, func() {
		if n.startCount == startCount {
			n.runEvent(handle)
		}
	})
}

func (n *simulatedNode) runEvent(handle func()) {
	c := n.cluster
	if n.core == nil {
		return
	}
	if c.now < n.pausedUntil {
		n.runAt(n.pausedUntil, handle)
		return
	}
	handle()
	n.applyEffects()
	next := n.core.Tick(c.now, Demand{
		HasWork: c.hasWork, HasRecords: c.hasWork, ExpectsBlock: c.hasWork, LacksDeciders: c.lacksDeciders,
		IsCongested: c.isCongested,
	})
	n.applyEffects()
	if next < n.tickAt || n.tickAt <= c.now {
		n.tickAt = max(next, c.now+time.Microsecond)
		tickAt := n.tickAt
		c.schedule(tickAt, func() {
			if n.tickAt == tickAt {
				n.runEvent(func() {})
			}
		})
	}
}

func (n *simulatedNode) applyEffects() {
	for effect := range n.core.TakeEffects() {
		switch effect := effect.(type) {
		case Send:
			n.Send(effect.Peer, effect.Message)
		case Broadcast:
			n.Broadcast(effect.Message)
		case SendBlocks:
			n.sendBlocks(effect.Peer, effect.Request)
		case StoreBlock:
			n.storeBlock(effect.ID, effect.Block)
		case Persist:
			n.persistState(effect)
		case BuildPayload:
			n.startLookahead(n.core.Propose(n.buildPayload()))
		case Execute:
			n.startExecution(effect.ID, effect.Block)
		case Finalize:
			n.finalizeBlock(effect.ID, effect.Block)
		case RollBack:
			n.rollBack()
		case Certify:
			n.recordCertificate(effect.Certificate)
		case EnterTerm:
			n.enterTerm(effect.Term, effect.Leader)
		case RequestSnapshot:
			n.requestSnapshot(effect.Checkpoint)
		}
	}
}

func (n *simulatedNode) receive(peer int, message *pb.ConsensusMessage) {
	n.runEvent(func() {
		if !n.isHonest() && n.adversary.react != nil {
			n.adversary.react(n, peer, message)
		}
		n.core.HandleMessage(n.cluster.now, peer, message)
	})
}

func (n *simulatedNode) Sign(message signing.Digest) []byte {
	n.cluster.checker.checkSignature(n, message)
	return n.cluster.signers[n.validator].Sign(message)
}

func (n *simulatedNode) Send(peer int, message *pb.ConsensusMessage) {
	if !n.isHonest() && n.adversary.rewrite != nil {
		message = n.adversary.rewrite(n, peer, message)
	}
	if message != nil {
		n.cluster.transmit(n, peer, message)
	}
}

func (n *simulatedNode) Broadcast(message *pb.ConsensusMessage) {
	n.cluster.checker.checkBroadcast(n, message)
	for peer := range n.cluster.committee.GetSize() {
		if peer != n.validator {
			n.Send(peer, message)
		}
	}
}

func (n *simulatedNode) sendBlocks(peer int, request *pb.BlockRequest) {
	const maxRunLength = 32
	var blocks []*pb.Block
	runBytes := 0
	for height := request.GetFirstHeight(); height >= max(n.firstServedHeight, 1) && height <= n.executed.Checkpoint.GetHeight(); height++ {
		block := n.cluster.checker.finalized[height-1].block
		if runBytes += len(block.GetPayload()); len(blocks) == maxRunLength || runBytes > MaxPayloadBytes {
			break
		}
		blocks = append(blocks, block)
	}
	n.runAt(n.cluster.now+time.Millisecond, func() { n.Send(peer, n.core.BuildBlockResponse(request, blocks)) })
}

func (n *simulatedNode) storeBlock(id signing.Digest, block *pb.Block) {
	n.cluster.checker.recordBlock(id, block)
	n.disk.records = append(n.disk.records, diskRecord{block: block})
}

func (n *simulatedNode) persistState(effect Persist) {
	c := n.cluster
	n.disk.records = append(n.disk.records, diskRecord{state: effect.State})
	recordCount := len(n.disk.records)
	n.syncedAt = max(n.syncedAt, c.now+c.minSyncDelay+c.drawDuration(c.maxSyncDelay))
	n.runAt(n.syncedAt, func() {
		n.disk.syncedCount = max(n.disk.syncedCount, recordCount)
		n.disk.safetyFile = effect.FileState
		n.core.HandlePersisted(c.now, effect.Token, n.getBallotDigest())
	})
}

// getBallotDigest returns the ballot that a vote covers now. A third of the votes cover none.
func (n *simulatedNode) getBallotDigest() signing.Digest {
	return signing.Digest{byte((int(n.cluster.now) + n.validator) % 3)}
}

func (n *simulatedNode) buildPayload() []byte {
	payload := binary.BigEndian.AppendUint64(nil, n.cluster.random.Uint64())
	return append(payload, bytes.Repeat([]byte{0}, n.cluster.payloadBytes)...)
}

// executeBlock is the state machine of the tests: a hash chain of block IDs.
func executeBlock(previous *pb.Checkpoint, id signing.Digest) *pb.Checkpoint {
	root, height := signing.Hash("test-state", previous.GetLogRoot(), id[:]), previous.GetHeight()+1
	return &pb.Checkpoint{Height: height, LogRoot: root[:], SnapshotHeight: height - height%testSnapshotInterval}
}

// startLookahead needs a proposal that carries the checkpoint of its parent.
func (n *simulatedNode) startLookahead(id signing.Digest) {
	header := n.core.proposer.node.block.GetHeader()
	if c := n.cluster; c.lookaheadTime > 0 && header.GetRound() >= firstCheckpointRound {
		n.runAt(c.now+c.lookaheadTime, func() { n.core.HandleLookahead(id, executeBlock(header.GetCheckpoint(), id)) })
	}
}

// startExecution answers in a later event, so other events can come first.
func (n *simulatedNode) startExecution(id signing.Digest, block *pb.Block) {
	if height, expected := block.GetHeader().GetHeight(), n.executed.Checkpoint.GetHeight()+1; n.speculatedID != nil || height != expected {
		n.cluster.t.Fatalf("validator %d executed height %d after the unfinalized block %v, expected height %d and none", n.validator, height, n.speculatedID, expected)
	}
	n.speculatedID = &id
	checkpoint := executeBlock(n.executed.Checkpoint, id)
	n.runAt(n.cluster.now+n.executionTime, func() { n.core.HandleExecuted(id, checkpoint) })
}

func (n *simulatedNode) rollBack() {
	orphanID := n.speculatedID
	n.runAt(n.cluster.now+n.cluster.drawDuration(testLeaderTimeout), func() {
		if n.speculatedID == orphanID {
			n.speculatedID = nil
			n.core.InstallSnapshot(n.cluster.now, n.executed)
		}
	})
}

func (n *simulatedNode) finalizeBlock(id signing.Digest, block *pb.Block) {
	if n.speculatedID == nil || *n.speculatedID != id {
		n.cluster.t.Fatalf("validator %d finalized %s after it executed %v", n.validator, id, n.speculatedID)
	}
	n.speculatedID = nil
	n.cluster.checker.checkFinalized(n, id, block)
	n.executed = Base{Header: block.GetHeader(), Checkpoint: executeBlock(n.executed.Checkpoint, id)}
	if n.executed.Checkpoint.GetHeight()%testSnapshotInterval == 0 {
		n.disk.base = n.executed
	}
}

func (n *simulatedNode) recordCertificate(certificate *pb.QuorumCertificate) {
	n.cluster.checker.checkCertified(n, certificate)
	if n.certifiedHeight = certificate.GetHeader().GetCheckpoint().GetHeight(); n.certifiedHeight > 0 {
		n.certifiedProposalAt = n.cluster.checker.finalized[n.certifiedHeight-1].proposedAt
	}
}

func (n *simulatedNode) enterTerm(term uint64, leader int) {
	if expected := n.cluster.leaders[term%uint64(len(n.cluster.leaders))]; leader != expected {
		n.cluster.t.Fatalf("leader of term %d is %d, expected %d", term, leader, expected)
	}
}

func (n *simulatedNode) requestSnapshot(checkpoint *pb.Checkpoint) {
	if n.isInstalling {
		return
	}
	n.isInstalling = true
	height := checkpoint.GetSnapshotHeight()
	n.runAt(n.cluster.now+100*time.Millisecond, func() {
		if n.isInstalling = false; height > n.executed.Checkpoint.GetHeight() {
			final := n.cluster.checker.finalized[height-1]
			n.executed = Base{Header: final.block.GetHeader(), Checkpoint: final.checkpoint}
			n.disk.base, n.firstServedHeight, n.speculatedID = n.executed, height+1, nil
			n.snapshotCount++
			n.core.InstallSnapshot(n.cluster.now, n.executed)
		}
	})
}
