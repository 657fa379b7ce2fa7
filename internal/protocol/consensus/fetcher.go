package consensus

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// maxBlocksPerTick bounds the fetched blocks that one Tick verifies and executes.
	maxBlocksPerTick = 4
	// batchPause separates two such batches. Without it, the host would handle few other events until the replica has
	// caught up, and under load the responses to its own requests would time out in its queues.
	batchPause = time.Millisecond
	// snapshotLagIntervals is the lag, in snapshot intervals, at which a snapshot is preferred to executing blocks.
	snapshotLagIntervals = 2
	// snapshotLagEntries is the same for the entries that the snapshot skips, whose execution takes most of the time under load.
	snapshotLagEntries = 1 << 13
	// snapshotRequestCount is the number of consecutive unsuccessful requests after which any newer snapshot is preferred.
	snapshotRequestCount = 16
)

// fetcher pulls certified blocks that the replica lacks. Each request goes to another peer, so no peer controls the pace.
// The next response is in flight while the previous one is executed, and at most two are held.
type fetcher struct {
	// queue holds unverified blocks of consecutive heights.
	queue []fetchedBlock
	// nextHeight, unless zero, is where the search for the highest certified block continues.
	nextHeight uint64
	// asked holds the peers from which a response is accepted, also after their deadline.
	asked  validatorset.Set
	window fetchWindow
	// cursor is the index in peerTable.order of the peer that was asked last.
	cursor int
	// isAwaitingResponse reports that this peer has not answered. requestAt is then its deadline.
	isAwaitingResponse bool
	requestAt          time.Duration
	// unsuccessfulCount counts the requests since a fetched block was last stored.
	unsuccessfulCount int
	// pollUntil is the time until which the replica asks for blocks that it does not know to exist.
	// A fetched block extends it and a proposal ends it, so a replica that the leader omits keeps polling.
	pollUntil  time.Duration
	snapshotAt time.Duration
	// hasStoredBatch is set from a full batch until the next Tick, which then sets resumeAt: only its time shows when the batch ended.
	hasStoredBatch bool
	resumeAt       time.Duration
}

type fetchedBlock struct {
	peer  int
	block *pb.Block
	// certificate is the certificate that came with the last block of a response, if any.
	certificate *pb.QuorumCertificate
}

func (c *Core) isMissingBlocks() bool { return c.highest.getView().isAfter(c.tree.tip.getView()) }

func (c *Core) advanceFetch() {
	f := &c.fetcher
	if c.isBeforeOrigin() {
		if c.checkPeriod(&f.snapshotAt, c.timers.retransmit) {
			c.emitEffect(RequestSnapshot{cmp.Or(c.highest.certificate.GetHeader().GetCheckpoint(), c.committee.Origin)})
		}
		return
	}
	if c.executor.isRollingBack {
		c.requestSnapshot() // The host may be unable to read the blocks that it must execute again.
		return
	}
	c.storeFetchedBlocks()
	if !c.isMissingBlocks() && c.now >= f.pollUntil {
		f.queue, f.nextHeight, f.unsuccessfulCount, f.isAwaitingResponse = nil, 0, 0, false
		return
	}
	c.reportMissedView()
	c.requestSnapshot()
	if len(c.peers.order) > 0 && !c.executor.isExecuting() && !c.isFetchQueueFull() && c.checkDeadline(f.requestAt) {
		c.requestBlocks()
	}
}

// isFetchQueueFull reports whether the queue holds more than one full response.
func (c *Core) isFetchQueueFull() bool {
	queue := c.fetcher.queue
	payloadBytes := 0
	for _, fetched := range queue {
		payloadBytes += len(fetched.block.GetPayload())
	}
	return len(queue) > maxResponseBlocks || payloadBytes > MaxPayloadBytes
}

func (c *Core) requestSnapshot() {
	certified := c.highest.certificate.GetHeader().GetCheckpoint()
	snapshotHeight, finalizedHeight := certified.GetSnapshotHeight(), c.tree.final.getHeight()
	if snapshotHeight <= finalizedHeight {
		return
	}
	skippedBlocks := snapshotHeight - finalizedHeight
	lagEntries := certified.GetLogSize() - min(c.executor.checkpoint.GetLogSize(), certified.GetLogSize())
	entriesPerBlock := lagEntries / (max(certified.GetHeight(), snapshotHeight) - finalizedHeight)
	isFarBehind := skippedBlocks >= snapshotLagIntervals*c.config.SnapshotInterval || skippedBlocks*entriesPerBlock >= snapshotLagEntries
	if (isFarBehind || c.fetcher.unsuccessfulCount >= snapshotRequestCount) && c.checkPeriod(&c.fetcher.snapshotAt, c.timers.retransmit) {
		c.emitEffect(RequestSnapshot{certified})
	}
}

// getFetchHeight returns the first height to request.
func (c *Core) getFetchHeight() uint64 {
	switch queue := c.fetcher.queue; {
	case len(queue) > 0:
		return queue[len(queue)-1].block.GetHeader().GetHeight() + 1
	case c.isMissingBlocks() && c.fetcher.nextHeight > 0:
		return max(c.fetcher.nextHeight, c.tree.root.getHeight()+1)
	default:
		return c.tree.tip.getHeight() + 1
	}
}

// restartFetch discards the queue and continues above the last finalized block, because the tip may be an orphan.
func (c *Core) restartFetch() { c.fetcher.queue, c.fetcher.nextHeight = nil, c.tree.root.getHeight()+1 }

func (c *Core) requestBlocks() {
	f := &c.fetcher
	if f.isAwaitingResponse {
		c.avoidPeer(c.peers.order[f.cursor])
	}
	peer := c.selectFetchPeer()
	targetID := c.highest.id
	request := &pb.BlockRequest{FirstHeight: c.getFetchHeight(), TargetId: targetID[:], MaxBytes: f.window.getMaxBytes()}
	if f.unsuccessfulCount > 0 && request.GetFirstHeight() == c.tree.root.getHeight()+1 {
		request.RootProof = c.findRootProof()
	}
	c.emitEffect(Send{peer, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_BlockRequest{BlockRequest: request}}})

	timeout := f.window.getTimeout(c.timers.leader, c.config.ByzantineCount)
	if c.isCaughtUp() {
		timeout = c.timers.grace
	}
	if !f.asked.Contains(peer) {
		c.peers.states[peer].askedAt = c.now
	}
	f.asked.Add(peer)
	f.unsuccessfulCount++
	f.isAwaitingResponse = true
	c.checkPeriod(&f.requestAt, timeout)
}

// selectFetchPeer advances the cursor to the next peer that is connected and not avoided, or else by one.
// While requests are unsuccessful it skips no connected peer, because an avoided one may be the only holder.
// Each running peer answers the recovery request, so one that has sent nothing since the start counts as disconnected.
func (c *Core) selectFetchPeer() int {
	f, order := &c.fetcher, c.peers.order
	step := 1
	for candidate := 1; candidate <= len(order); candidate++ {
		state := &c.peers.states[order[(f.cursor+candidate)%len(order)]]
		if !state.isDisconnected && state.heardAt != 0 && (c.now >= state.avoidedUntil || c.isMissingBlocks() && f.unsuccessfulCount > 2) {
			step = candidate
			break
		}
	}
	f.cursor = (f.cursor + step) % len(order)
	return order[f.cursor]
}

func (c *Core) avoidPeer(peer int) { c.peers.states[peer].avoidedUntil = c.now + c.timers.avoidance }

func (c *Core) handleBlockResponse(peer int, response *pb.BlockResponse) {
	f := &c.fetcher
	if !f.asked.Contains(peer) {
		return
	}
	f.asked.Remove(peer)
	if blocks := response.GetBlocks(); len(blocks) > 0 && c.isMissingBlocks() {
		f.window.recordResponse(peer, len(blocks), uint64(proto.Size(response)), c.now-c.peers.states[peer].askedAt, c.timers.leader)
	}
	isQueued := c.enqueueBlocks(peer, response)
	if isQueued || peer == c.peers.order[f.cursor] {
		f.isAwaitingResponse, f.requestAt = false, c.now+c.config.BlockInterval
	}
	if isQueued && !c.isCaughtUp() {
		f.requestAt = c.now
	}
	if len(response.GetBlocks()) == 0 && len(f.queue) <= 1 {
		c.restartFetch()
	}
}

// enqueueBlocks queues a response that continues the queue or the tree, and reports whether it did.
func (c *Core) enqueueBlocks(peer int, response *pb.BlockResponse) bool {
	f, blocks := &c.fetcher, response.GetBlocks()
	if len(blocks) == 0 || len(blocks) > maxResponseBlocks || c.isFetchQueueFull() {
		return false
	}
	firstHeight := blocks[0].GetHeader().GetHeight()
	if len(f.queue) > 0 && firstHeight != c.getFetchHeight() {
		return false
	}
	for _, block := range blocks {
		if err := validateBlockForm(c.committee, block); err != nil {
			c.penalizePeer(peer, err)
			f.window.recordInvalidBlock()
			return false
		}
	}
	for _, block := range blocks {
		f.queue = append(f.queue, fetchedBlock{peer: peer, block: block})
	}
	f.queue[len(f.queue)-1].certificate = response.GetCertificate()
	if !c.isCaughtUp() {
		c.emitEffect(PrefetchBlocks{blocks})
	}
	return true
}

// storeFetchedBlocks verifies and stores the first few blocks of the queue.
func (c *Core) storeFetchedBlocks() {
	f := &c.fetcher
	if f.hasStoredBatch {
		f.hasStoredBatch, f.resumeAt = false, c.now+batchPause
	}
	if len(f.queue) == 0 || c.executor.isBusy() || !c.checkDeadline(f.resumeAt) {
		return
	}
	tip := c.tree.tip
	processedCount := 0
	for processedCount < maxBlocksPerTick && len(f.queue) > 0 && c.processFirstQueuedBlock() {
		processedCount++
	}
	if processedCount == maxBlocksPerTick {
		f.hasStoredBatch, c.nextTick = true, c.now
	}
	if c.tree.tip != tip {
		f.unsuccessfulCount = 0
		if !c.isLeader() {
			f.pollUntil = c.now + c.timers.leader
		}
		c.storeWaitingProposals()
		c.persistState() // Bounds the host's write buffer while the replica does not vote.
	}
}

// processFirstQueuedBlock stores or discards the first block of the queue, unless that block still awaits its certificate.
// A block is stored only if it is certified, so a peer cannot fill the disk.
func (c *Core) processFirstQueuedBlock() bool {
	f := &c.fetcher
	first := f.queue[0]
	id := signing.HashBlockHeader(first.block.GetHeader())
	certificate, source := first.certificate, first.peer
	height := first.block.GetHeader().GetHeight()
	switch {
	case height <= c.tree.root.getHeight():
		f.queue = slices.Delete(f.queue, 0, 1)
		return true
	case id == c.highest.id:
		certificate = c.highest.certificate
	case certificate == nil && len(f.queue) > 1:
		certificate, source = f.queue[1].block.GetParentCertificate(), f.queue[1].peer
	case certificate == nil:
		return false
	}
	f.queue, f.nextHeight = slices.Delete(f.queue, 0, 1), height+1

	certified, err := c.verifyCertificate(certificate)
	if err != nil {
		c.penalizePeer(source, err)
	}
	if err != nil || certified.id != id {
		c.avoidPeer(first.peer)
		f.window.recordInvalidBlock()
		c.restartFetch()
		return true
	}
	if err := c.storeCertifiedBlock(first.block, certified); err != nil {
		c.penalizePeer(first.peer, err)
	}
	if c.tree.find(id) == nil {
		c.restartFetch()
	}
	return true
}

// storeCertifiedBlock stores a block whose ID is certified, if its parent is in the tree.
func (c *Core) storeCertifiedBlock(unverified *pb.Block, certified certifiedBlock) error {
	block, certifiedParent, err := c.verifyParent(unverified)
	if err != nil {
		return err
	}
	c.adoptQuorumCertificate(certifiedParent)
	if parent := c.tree.find(certifiedParent.id); parent != nil {
		c.storeBlock(certified.id, block, parent)
	}
	c.adoptQuorumCertificate(certified)
	return nil
}
