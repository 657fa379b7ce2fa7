package gateway

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const cachedCallCount = 1 << 16

// Cluster is the part of *client.Client that the gateway uses.
type Cluster interface {
	CollectEvidence(ctx context.Context, change *pb.Change, caller string, ownItems ...bundle.Item) (*bundle.Bundle, error)
	Submit(ctx context.Context, request client.Request) (*verify.Decision, error)
	SubmitDetached(ctx context.Context, request client.Request) (signing.Digest, error)
	ClaimExclusively(ctx context.Context, options verify.GateOptions, decision *verify.Decision, request client.ExclusiveClaim) (*verify.Decision, error)
	SubmitExclusiveClaim(ctx context.Context, request client.ExclusiveClaim) (*verify.Decision, error)

	GetRecentByKey(ctx context.Context, key string) (*verify.Decision, error)
	WaitByKey(ctx context.Context, key string) (*verify.Decision, error)
	GetByIndex(ctx context.Context, index uint64) (*verify.Decision, error)
	WaitByIndex(ctx context.Context, index uint64) (*verify.Decision, error)
	FollowEscalation(ctx context.Context, decision *verify.Decision) (*verify.Decision, error)
	GetClaimState(ctx context.Context, claimID string, index uint64) (*verify.Decision, error)
	GetManifest(ctx context.Context, decision *verify.Decision) (*pb.Manifest, error)
	GetBundle(ctx context.Context, decision *verify.Decision) (*bundle.Bundle, error)
	FindRationale(ctx context.Context, decision *verify.Decision, voters validatorset.Set) (string, error)
	Search(ctx context.Context, query *pb.SearchQuery, firstIndex uint64) iter.Seq2[*verify.Decision, error]
	GetGovernance(ctx context.Context) (governance.State, error)
	GetRecentConfiguration(ctx context.Context) (*genesis.Log, error)
	GetLogSize(ctx context.Context) (uint64, error)
	SurveyValidators(ctx context.Context) client.Survey
	GetLog() *genesis.Log
}

// pipeline is what all requests of an instance share. The log holds the state of each call, so losing any of this loses only time.
type pipeline struct {
	cluster             Cluster
	clientName          string
	allowsSimulation    bool
	hasWebhook          bool
	limiter             *limiter
	cancellationLimiter *limiter
	metrics             *metrics
	logger              *slog.Logger
	emergency           *emergencyExecutor

	// registration is nil while the client is revoked.
	registration atomic.Pointer[genesis.Client]

	// lifetime ends when the gateway closes, which then waits for background.
	lifetime   context.Context
	background sync.WaitGroup
	// shutdownTimeout is how long a closing gateway still tries to record a result.
	shutdownTimeout time.Duration
	// ledgerTimeMargin covers the time by which the entry of a grant can be dated too early.
	ledgerTimeMargin time.Duration
	// admission is read-locked by each admitted request until its answer. A handler can outlast its HTTP/2 connection, for which alone the server waits.
	admission sync.RWMutex
	isClosed  bool

	// generations has the latest generation that this instance has seen of a call.
	generations *lru.Cache[callID, generation]
	// escalations has the index of a call's latest escalation, withdrawals that of its latest withdrawn authorization, and denials that of its latest denial.
	// All can outlast its idempotency key.
	escalations, withdrawals, denials *lru.Cache[callID, uint64]
	// overrulings has the index of the latest entry that withdraws or denies a call.
	overrulings                        *lru.Cache[callID, uint64]
	escalationCursor, withdrawalCursor logCursor
	// indexedAt is the start of the latest search that has advanced both cursors to the end of the log.
	indexedAt  atomic.Pointer[time.Time]
	admissions openAdmissions
	// knownLogSize is a lower bound of the log's size.
	knownLogSize atomic.Uint64
	// refusedFacts has the result of hashFacts by the index of a refusal.
	refusedFacts *lru.Cache[uint64, signing.Digest]

	mutex       sync.Mutex
	submissions map[generation]*task[*verify.Decision]
}

func newPipeline(lifetime context.Context, config *Config, logger *slog.Logger) *pipeline {
	p := &pipeline{
		allowsSimulation: config.AllowSimulation, hasWebhook: len(config.Kubernetes) > 0, limiter: newLimiter(config.Limits, 1),
		cancellationLimiter: newLimiter(config.Limits, cancellationBurstFactor),
		metrics:             newMetrics(), logger: logger, lifetime: lifetime, shutdownTimeout: 2 * time.Minute, ledgerTimeMargin: time.Minute,
		generations: newCache[callID, generation](cachedCallCount), escalations: newCache[callID, uint64](cachedEscalationCount),
		withdrawals: newCache[callID, uint64](cachedEscalationCount), denials: newCache[callID, uint64](cachedEscalationCount),
		overrulings:  newCache[callID, uint64](cachedEscalationCount),
		refusedFacts: newCache[uint64, signing.Digest](cachedCallCount),
		submissions:  map[generation]*task[*verify.Decision]{},
	}
	p.escalationCursor.indexEntries, p.withdrawalCursor.indexEntries = p.indexEscalations, p.indexWithdrawals
	p.admissions.cursor.indexEntries, p.admissions.grants = p.indexAdmissions, map[string]*verify.Decision{}
	return p
}

// raiseIndex stores index for id, unless indexes has a later one.
func (p *pipeline) raiseIndex(indexes *lru.Cache[callID, uint64], id callID, index uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stored, isStored := indexes.Peek(id); !isStored || stored < index {
		indexes.Add(id, index)
	}
}

// removeIndex removes id from indexes, unless that has another index for it.
func (p *pipeline) removeIndex(indexes *lru.Cache[callID, uint64], id callID, index uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stored, _ := indexes.Peek(id); stored == index {
		indexes.Remove(id)
	}
}
