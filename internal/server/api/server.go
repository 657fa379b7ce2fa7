// Package api serves a validator's client API as gRPC and HTTP/JSON over mutual TLS 1.3.
//
// A request passes three stages: the TLS handshake, which only registered keys complete while the validator
// is up to date; admission, which checks role, size and load before the body is read; and its handler.
// Handlers serve only entries that a quorum-signed checkpoint covers, and report missing history as unavailable,
// never as absent. Each stage passes a read barrier before a refusal that governance could have lifted,
// and so does every read of evidence. For entries, a read lease bounds the age of the revocations under which a handler runs.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/escalations"
	"github.com/pilgrim-cloud/declog/internal/server/judgeusage"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/shadow"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxRequestTime bounds a handler. A proposal outlives the Submit call that waits for it.
	maxRequestTime = 2 * time.Minute
	// transferTimeout bounds the upload of a request and the download of a response.
	transferTimeout = time.Minute
	// clientSilenceTimeout precedes a ping. It is long because the Go client sends its own.
	clientSilenceTimeout = 10 * time.Second
)

// Backend is one incarnation of the replica. The node replaces it after a storage failure.
type Backend struct {
	Log     *genesis.Log
	Replica *replica.Replica
	Store   *storage.Store
	// ListPeerRedactions returns the redactions of the peers' anchors, which only a read-only validator reads.
	ListPeerRedactions func() []*storage.Redactions
	// Post runs a function on the replica's loop, or drops it once Stopped is closed. PostUrgent overtakes it.
	Post, PostUrgent func(func())
	Stopped          <-chan struct{}

	// postedCounts holds the number of waiting callbacks of each reserved procedure.
	postedCounts [len(reservedProcedures)]atomic.Int64
	confirmer    readConfirmer
}

// Config connects a Server to its validator. All functions must be safe for concurrent use.
type Config struct {
	// Log is the start of the latest epoch that the validator knows.
	Log *genesis.Log
	// LatestLog is nil unless the validator is read-only. It extends Log by the epochs after the backup.
	LatestLog *genesis.Log
	// Name is empty if the key has never been a validator's.
	Name string
	Key  signing.PrivateKey
	// MemoryBytes is the memory budget, or 0 if the validator shares its process.
	MemoryBytes int64
	// MaxConnections bounds the clients' connections. 0 selects defaultMaxConnections.
	MaxConnections int
	// EntryLease is at most governance.MaxEntryLease, which 0 selects.
	EntryLease time.Duration
	// GetBackend returns nil while storage is down, and outside the committee.
	GetBackend func() *Backend
	// HasEpochEnded, if not nil, reports that the validator has executed the last block of the epoch, or knows a later one.
	HasEpochEnded func() bool
	// CheckStorage, if not nil, returns the cause for which storage is down, or nil if that is unknown.
	CheckStorage func() error
	// GetUsage returns the counters that the replica does not know: CPU, network and memory.
	GetUsage func() *pb.ResourceUsage
	// Escalations receives its entries from the node, which also runs its scanner.
	Escalations *escalations.Index
	// GetSecondHistory, which may be nil, returns the field of the status.
	GetSecondHistory func() string
	// DescribeVersionMismatch, which may be nil, returns "" unless peers have another protocol version.
	DescribeVersionMismatch func() string
	// GetLatency, which may be nil, returns the field of the status, except for the part on decisions.
	GetLatency func() *pb.LatencyStatus
	// ListFailingDomains may be nil.
	ListFailingDomains func(now time.Time) []*pb.FailingDomain
	// HasRecovered, which may be nil, removes a lineage from the blocking ones in the status.
	HasRecovered func(now time.Time, lineage string) bool
	// SetFaults is called only in a simulation log.
	SetFaults func(*pb.Faults) error
	// JudgeShadow assesses a calibration case, at lower priority than live proposals.
	JudgeShadow func(context.Context, *justification.Case) (judge.Judgment, error)
	// JudgeUsage and Shadow may be nil.
	JudgeUsage *judgeusage.Tracker
	Shadow     *shadow.Runner
	// Interceptors run around each handler, after admission.
	Interceptors []connect.Interceptor
	// ObserveRequest, if not nil, receives the result of each request. code is 0 for success.
	ObserveRequest func(procedure string, code connect.Code, duration time.Duration)
	Logger         *slog.Logger
}

// Server is the client API of one validator in one epoch. A Frontend passes it the calls.
type Server struct {
	config  Config
	service *service
	barrier *readBarrier
	handler http.Handler
}

// NewServer returns the Server of the epoch of config.Log.
func NewServer(config Config) *Server {
	barrier := &readBarrier{config: config}
	options := connect.WithHandlerOptions(
		rpc.NewHandlerOptions(),
		connect.WithReadMaxBytes(int(max(getMaxRequestBytes(config.Log), maxActionRequestBytes))),
		connect.WithInterceptors(observeHandler(config), connect.UnaryInterceptorFunc(chargeDecodedRequest)),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(newReadPacer(runloop.GetCoreCount()).paceReads)),
		connect.WithInterceptors(checkSubmissionVersion(config.Log)),
		connect.WithInterceptors(refuseUnverifiableAnswers(), connect.UnaryInterceptorFunc(barrier.enforceFreshness)),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(barrier.wrapHandler), attachEpochs(config.Log), attachChains(config)),
		connect.WithInterceptors(config.Interceptors...),
	)
	service := newService(config, barrier)
	_, handler := declogv1connect.NewDecisionServiceHandler(service, options)
	admitting := newAdmission(config, barrier, handler, connect.NewErrorWriter(options))
	return &Server{config: config, service: service, barrier: barrier, handler: admitting}
}
