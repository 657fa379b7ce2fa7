package consensus

import (
	"log/slog"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// MaxPayloadBytes bounds the payload of a block.
const MaxPayloadBytes = 4 << 20

// Config holds the parameters of a Core. All but Self, Signer, HasSingleCore, IsReadOnly, Preverifier, Nonce and
// Logger are equal on all replicas.
type Config struct {
	Self      int
	Committee *signing.Committee
	Signer    signing.Signer
	// ByzantineCount is the number of validators that may lie.
	ByzantineCount int
	// Leaders[term%len(Leaders)] leads a term.
	Leaders []int
	// BlockInterval is the shortest time between two proposals.
	BlockInterval time.Duration
	// LeaderTimeout is the time without a new certificate after which a replica complains. Other timers derive from it.
	LeaderTimeout time.Duration
	// SnapshotInterval is the number of blocks between two snapshots.
	SnapshotInterval uint64
	// HasSingleCore makes a leader omit the early broadcast of a large block's certificate,
	// because it cannot execute the block while it sends. See journal/decisions/rounds.md.
	HasSingleCore bool
	// IsReadOnly keeps start-up recovery from completing, so the replica signs nothing.
	IsReadOnly bool
	// Preverifier may be nil.
	Preverifier *Preverifier
	// Nonce must be unpredictable and fresh at each start. It proves that recovery replies are not replayed.
	Nonce  [32]byte
	Logger *slog.Logger
}

// Demand describes the host's need for blocks.
type Demand struct {
	// HasWork makes a leader propose after Config.BlockInterval instead of the idle interval.
	HasWork bool
	// HasRecords reports that the next block has content, so that HasWork remains set whatever is finalized.
	HasRecords bool
	// ExpectsBlock reports that the unfinalized blocks give the leader work, so that it may not idle.
	ExpectsBlock bool
	// LacksDeciders, if not nil, reports that the next block should have the records of more than these voters of its parent.
	LacksDeciders func(voters validatorset.Set) bool
	// IsCongested reports that records wait for other work than rounds, from which faster rounds would take CPU time.
	// The leader then waits until the deadline for stragglers even if it has all votes, which may double a round.
	IsCongested bool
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
	// CertifiedID is the block of the highest certificate.
	CertifiedID signing.Digest
	// IsRecovered reports that start-up recovery is complete and the replica has caught up once since.
	IsRecovered bool
	// IsCaughtUp reports that the replica is within a few blocks of the highest certificate that it knows.
	IsCaughtUp bool
	// IsTermAbandoned reports that the replica waits for the next term.
	IsTermAbandoned bool
	// Backoff is the additional time that the leader has because earlier terms have failed.
	Backoff time.Duration
	// StartBackoff is the part of Backoff that the leader monitor may grant until the first commit of the term.
	StartBackoff time.Duration
	// QuorumDelay is the longest time that a round under any leader would recently have taken, or 0.
	QuorumDelay time.Duration
}
