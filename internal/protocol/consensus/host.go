package consensus

import (
	"log/slog"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxPayloadBytes bounds the payload of a block.
const MaxPayloadBytes = 4 << 20

// Host receives the effects of a Core. No method may block on I/O or call the Core before it returns.
// Messages, blocks and certificates are immutable in both directions.
type Host interface {
	// Send sends to one peer, never to the replica itself. It may drop the message.
	Send(peer int, message *pb.ConsensusMessage)
	// Broadcast sends to every peer.
	Broadcast(message *pb.ConsensusMessage)
	// SendBlocks reads a bounded, possibly empty run of finalized blocks from firstHeight, later calls build on
	// the loop, and sends the result to peer. It drops the request if one for that peer is in progress.
	SendBlocks(peer int, firstHeight uint64, build func(blocks []*pb.Block) *pb.ConsensusMessage)
	// StoreBlock appends a proposed or fetched block to the write buffer, after its parent.
	StoreBlock(id signing.Digest, block *pb.Block)
	// Persist appends state, and calls Core.HandlePersisted(token) once it and all stored blocks are durable.
	// Tokens increase, and the completion of one implies that of all earlier ones.
	Persist(state *pb.SafetyState, token uint64)
	// HasWork reports whether the leader should propose at Config.BlockInterval instead of the idle interval.
	HasWork() bool
	// BuildPayload returns the next payload, of at most MaxPayloadBytes.
	BuildPayload() []byte
	// Speculate executes the certified child of the last finalized block and returns the resulting checkpoint.
	// The execution must have no irreversible effect. Finalize of the same block, or RollBack, precedes the next call.
	Speculate(id signing.Digest, block *pb.Block) *pb.Checkpoint
	// RollBack asks the host to undo Speculate, and then to call Core.InstallSnapshot with the last finalized block.
	// Nothing is executed or finalized until then.
	RollBack()
	// Finalize executes the next block, unless Speculate did, and returns the resulting checkpoint.
	// After a checkpoint that ends the epoch, no further block is finalized.
	Finalize(id signing.Digest, block *pb.Block) *pb.Checkpoint
	// Certify delivers a verified certificate whose checkpoint is of a block that the host has finalized.
	// Checkpoint heights never decrease.
	Certify(certificate *pb.QuorumCertificate)
	// EnterTerm announces the initial term and each later one. Terms may be skipped.
	EnterTerm(term uint64, leader int)
	// PrefetchBlocks announces unverified blocks that a lagging replica expects to finalize next. The host may ignore it.
	PrefetchBlocks(blocks []*pb.Block)
	// RequestSnapshot asks the host to fetch the snapshot that the certified checkpoint names, and to call
	// Core.InstallSnapshot. It is repeated while the snapshot is needed. Blocks may be finalized in the meantime.
	RequestSnapshot(checkpoint *pb.Checkpoint)
}

// Config holds the parameters of a Core. All but Self, Signer, HasSingleCore, Nonce and Logger are equal on all replicas.
type Config struct {
	Self      int
	Committee *signing.Committee
	Signer    signing.Signer
	// Leaders[term%len(Leaders)] leads a term.
	Leaders []int
	// BlockInterval is the shortest time between two proposals.
	BlockInterval time.Duration
	// LeaderTimeout is the time without a new certificate after which a replica complains. Other timers derive from it.
	LeaderTimeout time.Duration
	// SnapshotInterval is the number of blocks between two snapshots.
	SnapshotInterval uint64
	// HasSingleCore makes a leader omit the broadcast of a certificate ahead of the next proposal,
	// because it cannot execute the block while it sends. See journal/rounds.md.
	HasSingleCore bool
	// Nonce must be unpredictable and fresh at each start. It proves that recovery replies are not replayed.
	Nonce  [32]byte
	Logger *slog.Logger
}

// Base is the last block that the host has finalized. If it is below the committee's origin, the Core asks for a snapshot.
type Base struct {
	// Header is nil at genesis.
	Header     *pb.BlockHeader
	Checkpoint *pb.Checkpoint
}

// Status describes a replica's progress.
type Status struct {
	Term            uint64
	Leader          int
	FinalizedHeight uint64
	// IsRecovered reports that start-up recovery is complete and the replica has caught up once since.
	IsRecovered bool
	// IsCaughtUp reports that the replica is within a few blocks of the highest certificate that it knows.
	IsCaughtUp bool
}
