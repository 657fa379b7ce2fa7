// Package evidence disseminates, verifies and retrieves evidence bundles.
//
// An ingress packs a bundle once and pushes it to the validators that judge it, and a Reed-Solomon shard to all.
// A validator stores the shard, verifies the bundle for its judge and, if it is a checker, confirms that the
// shard root commits to that bundle. What a push did not deliver is pulled from peers or rebuilt from shards.
// docs/internals/evidence.md has the formats.
//
// A Service runs on the replica's loop and computes in jobs. It trusts nothing that a peer sends, and charges
// memory, jobs and disk space to the sender, so that a faulty peer can neither block nor evict another's evidence.
package evidence

import (
	"cmp"
	"container/list"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ShardStore keeps this validator's shards.
type ShardStore interface {
	// AppendShard is called on the loop and must not block. The shard is durable after the replica's next sync.
	AppendShard(shard *pb.Shard)
	// GetShard is called in a job. It returns an error if the shard is absent or corrupt.
	GetShard(root signing.Digest) (*pb.Shard, error)
	// GetEntries is called in a job.
	GetEntries(first, maxCount uint64, maxBytes int) ([][]byte, error)
	// GetRedactions must not block.
	GetRedactions() *storage.Redactions
}

// Handler receives each event at most once per attempt, until the attempt is released or expires.
// It is called on the loop, never from within a method of the Service other than HandleMessage, and may call the Service.
type Handler interface {
	// HandleShard reports that this validator's verified shard was appended or is already stored.
	// It follows the unpacking of a bundle in the same push, so a CPU backlog delays it.
	HandleShard(attemptID signing.Digest)
	// HandleBundle delivers the bundle that the attempt's proposal names. Its attestations may be unverified.
	// The Handler should call RecycleBundle once it has read the bundle.
	// If authenticChange is nil, only HandleCheck can show that the attempt is authentic.
	HandleBundle(attemptID, proposalID signing.Digest, attempt *pb.Attempt, b *bundle.Bundle, authenticChange *justification.Change)
	// HandleCheck reports that the shard root commits to the bundle, that Inspect and genesis.Log.InspectAttempt
	// passed, and that the client's signature is valid.
	HandleCheck(attemptID signing.Digest, manifest *pb.Manifest)
	// HandleExpiry reports that an attempt was forgotten because it was not retained within the evidence timeout.
	HandleExpiry(attemptID signing.Digest)
	// IsProposed reports whether a block has proposed the attempt. If not, its signatures may wait for FlushSignatures.
	IsProposed(attemptID signing.Digest) bool
}

// Config holds the dependencies of a Service. All but MemoryBytes, GetFreeMemoryBytes and NewSalt are required.
type Config struct {
	Log       *genesis.Log
	Self      int
	Scheduler runloop.Scheduler
	Network   runloop.Network
	Store     ShardStore
	Handler   Handler
	Logger    *slog.Logger
	// MemoryBytes is the memory budget, or 0 if none applies.
	MemoryBytes int64
	// GetFreeMemoryBytes returns the growth of the live heap that admission may allow.
	GetFreeMemoryBytes func() int64
	// FindConfiguration returns the configuration that an attempt names, or nil if the ledger does not have it.
	FindConfiguration func(sequence uint64) *genesis.Log
	// ConfirmShardKept, if not nil, tells done on the loop whether the store keeps its shard of root until the attempt is decided.
	ConfirmShardKept func(attemptID, root signing.Digest, done func(isKept bool))
	// CreateSpoolFile, if not nil, returns a file that is expected to grow to sizeBytes. It is called in one job at a time.
	CreateSpoolFile func(sizeBytes uint64) (SpoolFile, error)
	// NewSalt replaces crypto/rand in the simulator. It is called in jobs.
	NewSalt func() [32]byte
}

// Service is one validator's part in evidence dissemination. Except for Encode, its methods are called on the loop.
type Service struct {
	// These fields are immutable or safe for concurrent use, so jobs may read them.
	config          Config
	evidenceTimeout time.Duration
	// fetchAccount is charged for what Require obtains, so that no holder pays for an ingress that withheld its push.
	fetchAccount int
	coder        *erasure.Coder
	ownRowCoder  *erasure.RowCoder
	// layouts holds the code of each committee size in the log's history. coder is that of the current one.
	layouts  map[int]layout
	codec    codec
	verifier *cachingVerifier

	outgoing   outgoingBatch
	signatures signatureBatch
	// activeVerificationCounts holds, by account, the number of verifications that have left the queue and are not finished.
	activeVerificationCounts []int

	records map[signing.Digest]*record
	// unretained lists the records that are not in the ledger, in order of expiry.
	unretained list.List
	tombstones tombstones
	peers      []peerState
	memory     memory
	// unpackedBytes is the sum of getPinnedBytes over all records.
	unpackedBytes uint64
	spool         *spool
	// largeBundleIDs is the next result of TakeLargeBundleIDs.
	largeBundleIDs []signing.Digest

	computeJobs, diskJobs *jobQueue
	// A fetch is speculative if too few validators hold a shard to guarantee its success. It has its own limiter,
	// so that attempts whose evidence does not exist cannot delay the others.
	fetches, speculativeFetches, retrievals, repairs, rationaleRepairs limiter

	pulls *hedge.Table[*pb.PullResponse]
	// hasSlowRepairs is set from the timeout of a large repair until a quick one.
	hasSlowRepairs bool
	lastRequestID  uint64
	// slowPeers missed a hedge delay and have sent nothing since. They are asked last.
	slowPeers validatorset.Set
	// departed lists the peers that left with the last epoch, and predecessors the one whose index this validator has.
	departed     []int
	predecessors validatorset.Set

	ignoresPushedBundles bool
}

// peerState is what one peer currently uses of its limits.
type peerState struct {
	unorderedShardBytes uint64
	queuedRequestCount  int
	servedBytes         uint64
	// pushLateness is the time by which the latest push, which arrived at pushedAt, followed the admission of its attempt.
	pushLateness, pushedAt time.Duration
	lanes                  laneChooser
}

// NewService returns a running Service. It is called on the loop.
func NewService(config Config) *Service {
	if config.NewSalt == nil {
		config.NewSalt = newRandomSalt
	}
	committee, parameters := config.Log.Committee, config.Log.Parameters
	peerCount, accountCount := committee.GetSize(), len(config.Log.ListPeers())+1
	layouts := newLayouts(config.Log, config.Self)
	s := &Service{
		config:          config,
		evidenceTimeout: time.Duration(parameters.GetEvidenceTimeoutMs()) * time.Millisecond,
		fetchAccount:    accountCount - 1,
		coder:           layouts[peerCount].Coder,
		ownRowCoder:     mustCreate(layouts[peerCount].NewRowCoder(layouts[peerCount].ownIndex)),
		layouts:         layouts,
		codec:           codec{maxBundleBytes: parameters.GetMaxBundleBytes(), cache: newItemCache(itemCacheCapacity)},
		verifier:        newCachingVerifier(committee.Verifier),
		records:         make(map[signing.Digest]*record),
		tombstones:      newTombstones(),
		peers:           make([]peerState, peerCount),
		memory:          newMemory(uint64(cmp.Or(config.MemoryBytes, defaultMemoryBytes)), parameters.GetMaxBundleBytes(), accountCount),

		activeVerificationCounts: make([]int, accountCount),
		computeJobs:              newJobQueue(config.Scheduler, runloop.PoolEvidence, getMaxRunningComputeJobs(peerCount), accountCount),
		diskJobs:                 newJobQueue(config.Scheduler, runloop.PoolDisk, maxRunningDiskJobs, accountCount),
		fetches:                  limiter{maxActiveCount: maxActiveFetches},
		speculativeFetches:       limiter{maxActiveCount: maxActiveFetches},
		retrievals:               limiter{maxActiveCount: maxActiveRetrievals},
		repairs:                  limiter{maxActiveCount: maxActiveRepairs},
		rationaleRepairs:         limiter{maxActiveCount: 2 * maxActiveRepairs}, // A decision has up to two bundles of them.
		pulls:                    hedge.NewTable[*pb.PullResponse](config.Scheduler),
	}
	s.spool = newSpool(s.memory.memoryBytes)
	for peer := peerCount; peer < accountCount-1; peer++ {
		s.departed = append(s.departed, peer)
	}
	if predecessor, isFound := config.Log.FindPredecessor(config.Self); isFound {
		s.predecessors.Add(predecessor)
	}
	config.Scheduler.RunAfter(sweepInterval, s.sweepState)
	return s
}

// HandleMessage processes a message from another validator. A departed one can only answer requests.
func (s *Service) HandleMessage(peer int, message *pb.EvidenceMessage) {
	s.slowPeers.Remove(peer)
	if peer >= len(s.peers) && message.GetPullResponse() == nil {
		return
	}
	switch body := message.GetBody().(type) {
	case *pb.EvidenceMessage_PushBatch:
		s.handlePushes(peer, body.PushBatch.GetPushes())
	case *pb.EvidenceMessage_PullRequest:
		s.handlePullRequest(peer, body.PullRequest)
	case *pb.EvidenceMessage_PullResponse:
		s.pulls.HandleResponse(body.PullResponse.GetRequestId(), peer, body.PullResponse)
	}
}

// sweepState expires records and tombstones, and refills the peers' allowances.
func (s *Service) sweepState() {
	now := s.config.Scheduler.GetElapsed()
	s.FlushSignatures(func() {})
	s.expireRecords(now)
	s.maintainSpool()
	if s.config.GetFreeMemoryBytes != nil {
		s.memory.followHeap(s.config.GetFreeMemoryBytes())
		s.spool.followHeap(s.memory.freeHeapBytes)
	}
	s.tombstones.rotateGenerations(now, s.evidenceTimeout)
	for index := range s.peers {
		peer := &s.peers[index]
		peer.unorderedShardBytes -= min(peer.unorderedShardBytes, unorderedShardRefill)
		peer.servedBytes = 0
	}
	s.config.Scheduler.RunAfter(sweepInterval, s.sweepState)
}

func (s *Service) validateEncoding(encoding *pb.Encoding) error {
	if len(encoding.GetShardRoot()) != sha256.Size {
		return fmt.Errorf("shard root has %d bytes, expected %d", len(encoding.GetShardRoot()), sha256.Size)
	}
	if limit := s.codec.maxBundleBytes + maxPackedOverhead + saltSize; encoding.GetPackedSize() > limit {
		return fmt.Errorf("%w: packed size is %d bytes, the limit is %d", bundle.ErrTooLarge, encoding.GetPackedSize(), limit)
	}
	return nil
}
