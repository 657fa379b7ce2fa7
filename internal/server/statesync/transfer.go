package statesync

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// maxResponseBytes is the size at which a response ends; its last element may exceed it.
	maxResponseBytes      = 2 << 20
	maxBlocksPerResponse  = 128
	maxEntriesPerResponse = 2048
	// failedRequestDelay paces requests that peers answer at once with nothing.
	failedRequestDelay = 20 * time.Millisecond
)

// Transfer asks peers for snapshots, entries and blocks, and answers such requests.
type Transfer struct {
	config    Config
	requestID uint64
	requests  map[uint64]sentRequest
	nextPeer  int
	// connectedPeers have sent a message since the start or their last disconnect. A request to another would be dropped, and time out.
	connectedPeers validatorset.Set
	// failedPeers are skipped until all have failed.
	failedPeers validatorset.Set
	// provingPeers wait for a consistency proof.
	provingPeers validatorset.Set
	// reads paces sync requests, and blockReads those of consensus.
	reads, blockReads *readPacer
	offers            snapshotOffers
	responseTimes     responseTimes
	// acceptedTime is the response time of the latest accepted response.
	acceptedTime time.Duration
}

// NewTransfer returns a Transfer without connected peers.
func NewTransfer(config Config) *Transfer {
	return &Transfer{config: config, requests: map[uint64]sentRequest{}, nextPeer: config.Self, reads: newReadPacer(config.Scheduler, config.Log.Committee.GetSize()), blockReads: newReadPacer(config.Scheduler, config.Log.Committee.GetSize())}
}

// AddPeer records that a message of peer has arrived.
func (t *Transfer) AddPeer(peer int) { t.connectedPeers.Add(peer) }

// RemovePeer records that the connection to peer was lost.
func (t *Transfer) RemovePeer(peer int) { t.connectedPeers.Remove(peer) }

// ReadBlocks reads the finalized blocks that peer requests, then runs done. It does nothing if the peer's previous read has not ended.
func (t *Transfer) ReadBlocks(peer int, request *pb.BlockRequest, done func([]*pb.Block)) {
	var blocks []*pb.Block
	t.blockReads.startRead(peer, func() int {
		blocks = readBlocks(t.config.Store, request.GetFirstHeight(), maxBlocksPerResponse, int(min(cmp.Or(request.GetMaxBytes(), maxResponseBytes), maxResponseBytes)), ascending)
		return proto.Size(&pb.BlockResponse{Blocks: blocks})
	}, func() { done(blocks) })
}

// selectPeer returns the next connected peer that has not failed, if any is connected.
func (t *Transfer) selectPeer() (peer int, isFound bool) {
	if t.failedPeers.Intersect(t.connectedPeers) == t.connectedPeers {
		t.failedPeers = validatorset.Set{}
	}
	validatorCount := t.config.Log.Committee.GetSize()
	for range validatorCount {
		t.nextPeer = (t.nextPeer + 1) % validatorCount
		if t.connectedPeers.Contains(t.nextPeer) && !t.failedPeers.Contains(t.nextPeer) {
			return t.nextPeer, true
		}
	}
	return 0, false
}

// HandleResponse completes the request that response answers.
func (t *Transfer) HandleResponse(peer int, response *pb.SyncResponse) {
	t.responseTimes.recordLate(response.GetRequestId(), peer, t.config.GetElapsed())
	if request, isOutstanding := t.requests[response.GetRequestId()]; isOutstanding && request.peer == peer {
		delete(t.requests, response.GetRequestId())
		t.offers.addOffer(peer, response.GetLaterSnapshot(), t.config.Log.Committee.GetFaultTolerance())
		request.done(response)
	}
}

// HandleRequest answers a peer from the store and from snapshots.
func (t *Transfer) HandleRequest(peer int, request *pb.SyncRequest, snapshots *Snapshots) {
	if refusal := request.GetSnapshotRefusal(); refusal != nil {
		snapshots.recordPeerRefusal(peer, refusal)
		return
	}
	response := &pb.SyncResponse{RequestId: request.GetRequestId()}
	respond := func() {
		t.config.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncResponse{SyncResponse: response}})
	}
	if consistency := request.GetConsistency(); consistency != nil {
		t.serveConsistency(peer, consistency, func(proof *pb.ProveConsistencyResponse) {
			response.Consistency = proof
			respond()
		})
		return
	}
	snapshotParts := snapshots.listParts(request.GetSnapshotParts())
	if latest := snapshots.GetLatest(); request.GetSnapshotParts() != nil && len(snapshotParts) == 0 &&
		latest != nil && latest.Height > request.GetSnapshotParts().GetSnapshotHeight() {
		response.LaterSnapshot = &pb.SnapshotOffer{Height: latest.Height, Digest: latest.Digest[:]}
	}
	read := func() int {
		response.SnapshotParts = snapshotParts
		if entries := request.GetEntries(); entries != nil {
			count := min(entries.GetCount(), maxEntriesPerResponse)
			// The requester tries another peer after an empty response, whatever the cause.
			response.Entries, _ = t.config.Store.GetEntryRange(entries.GetFirstIndex(), count, maxResponseBytes, entries.GetLogSize())
		}
		if blocks := request.GetBlocks(); blocks != nil {
			response.Blocks = readBlocks(t.config.Store, blocks.GetLastHeight(), min(blocks.GetCount(), maxBlocksPerResponse), maxResponseBytes, descending)
		}
		return proto.Size(response)
	}
	if !t.reads.startRead(peer, read, respond) {
		respond()
	}
}

type direction int64

const (
	ascending  direction = 1
	descending direction = -1
)

// readBlocks returns consecutive finalized blocks from height, up to the first that cannot be read.
func readBlocks(store *storage.Store, height, maxCount uint64, maxBytes int, step direction) []*pb.Block {
	var blocks []*pb.Block
	for size := 0; uint64(len(blocks)) < maxCount && size < maxBytes; height += uint64(step) {
		block, err := store.GetBlock(height)
		if err != nil {
			break
		}
		blocks, size = append(blocks, block), size+proto.Size(block)
	}
	return blocks
}
