package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// getFixture returns a log of 24 validators, so f is 2 and a claim needs 3 endpoints.
var getFixture = sync.OnceValue(func() *genesistest.Fixture { return genesistest.New(24, signing.Ed25519Verifier{}) })

func newContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// newRequest returns a change that no domain covers, whose entry needs no votes.
func newRequest(resource string) Request {
	return Request{
		Change: &pb.Change{Action: "dns.update", Resource: resource, Content: `{}`},
		Bundle: require.Value(bundle.New([]bundle.Item{
			{Name: "first.txt", Kind: "note", Content: []byte("first of " + resource)},
			{Name: "second.txt", Kind: "note", Content: []byte("second of " + resource)},
		})),
	}
}

// mockLog is the replicated state of mock validators. It signs checkpoints with the fixture's keys.
type mockLog struct {
	mutex       sync.Mutex
	tree        *testonly.Tree
	entries     []*pb.Entry
	evidence    []*pb.Evidence
	pending     map[signing.Digest]pb.ProposalState
	claimDenial pb.ClaimDenial
	// honorsMaxCount is unset if each page has at most two entries.
	honorsMaxCount bool
}

func newMockLog(resources ...string) *mockLog {
	created := &mockLog{tree: testonly.New(rfc6962.DefaultHasher), pending: map[signing.Digest]pb.ProposalState{}}
	for _, resource := range resources {
		created.appendResource(resource)
	}
	return created
}

func (l *mockLog) appendResource(resource string) uint64 {
	request := newRequest(resource)
	signed := getFixture().SignProposal(require.Value(request.BuildProposal(genesistest.ClientName)), 1)
	return l.decide(&pb.SubmitRequest{SignedProposal: signed, Evidence: request.Bundle.GetEvidence()})
}

func (l *mockLog) findProposal(proposalID signing.Digest) int {
	return slices.IndexFunc(l.entries, func(entry *pb.Entry) bool {
		id, _ := signing.IdentifyEntry(entry)
		return id == proposalID
	})
}

func (l *mockLog) decide(request *pb.SubmitRequest) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.findProposal(signing.HashProposal(request.GetSignedProposal().GetProposal())); index >= 0 {
		return uint64(index)
	}
	everyone := validatorset.NewRange(len(getFixture().Validators)).Encode()
	entry := &pb.Entry{Version: signing.FormatVersion, Index: l.tree.Size(), Epoch: 1, Height: 2, Decision: &pb.Decision{
		SignedProposal: request.GetSignedProposal(), FirstHeight: 1, StoredBy: everyone, CheckedBy: everyone,
		Outcome: pb.Outcome_OUTCOME_ESCALATED, EscalationReason: pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED,
		Encoding: &pb.Encoding{ShardRoot: make([]byte, 32), PackedSize: 1}, Votes: &pb.VoteTable{},
	}}
	l.entries, l.evidence = append(l.entries, entry), append(l.evidence, request.GetEvidence())
	l.tree.AppendData(signing.Marshal(entry))
	return entry.GetIndex()
}

func (l *mockLog) setPending(request *pb.SubmitRequest, state pb.ProposalState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending[signing.HashProposal(request.GetSignedProposal().GetProposal())] = state
}

func (l *mockLog) signCheckpoint() *pb.QuorumCertificate {
	checkpoint := &pb.Checkpoint{LogSize: l.tree.Size(), LogRoot: l.tree.Hash()}
	return getFixture().CertifyHeader(&pb.BlockHeader{Version: signing.ProtocolVersion, Epoch: 1, Checkpoint: checkpoint})
}

func (l *mockLog) buildReceipt(index uint64) *pb.Certificate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &pb.Certificate{
		Version: signing.FormatVersion, LogId: getFixture().Log.ID[:], Entry: l.entries[index],
		InclusionProof: require.Value(l.tree.InclusionProof(index, l.tree.Size())), Checkpoint: l.signCheckpoint(),
	}
}

func (l *mockLog) hashRange(begin, end uint64) [][]byte {
	hashes := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(begin)
	for index := begin; index < end; index++ {
		_ = hashes.Append(l.tree.LeafHash(index), nil)
	}
	return hashes.Hashes()
}

func (l *mockLog) Submit(_ context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	if request.GetDetach() {
		l.setPending(request, pb.ProposalState_PROPOSAL_STATE_STORED)
		return &pb.SubmitResponse{}, nil
	}
	return &pb.SubmitResponse{Certificate: l.buildReceipt(l.decide(request))}, nil
}

func (l *mockLog) GetDecision(_ context.Context, request *pb.GetDecisionRequest) (*pb.GetDecisionResponse, error) {
	l.mutex.Lock()
	index, size, state := int(request.GetIndex()), len(l.entries), pb.ProposalState_PROPOSAL_STATE_UNSPECIFIED
	if id := request.GetProposalId(); id != nil {
		index, state = l.findProposal(signing.Digest(id)), l.pending[signing.Digest(id)]
	}
	l.mutex.Unlock()
	switch {
	case index >= 0 && index < size:
		return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_DECIDED, Certificate: l.buildReceipt(uint64(index))}, nil
	case uint64(size) < request.GetKnownLogSize():
		return nil, newMockError(connect.CodeUnavailable)
	case state != pb.ProposalState_PROPOSAL_STATE_UNSPECIFIED:
		return &pb.GetDecisionResponse{State: state}, nil
	default:
		return nil, newMockError(connect.CodeNotFound)
	}
}

// ReadLog returns at most two entries.
func (l *mockLog) ReadLog(_ context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size, first := l.tree.Size(), request.GetFirstIndex()
	if size < request.GetKnownLogSize() {
		return nil, newMockError(connect.CodeUnavailable)
	}
	response := &pb.ReadLogResponse{Checkpoint: l.signCheckpoint(), ConsistencyProof: require.Value(l.tree.ConsistencyProof(request.GetKnownLogSize(), size))}
	maxCount := uint64(2)
	if l.honorsMaxCount {
		maxCount = uint64(request.GetMaxCount())
	}
	if end := min(first+maxCount, size); first < end {
		response.Range = &pb.EntryRange{FirstIndex: first, LeftHashes: l.hashRange(0, first), RightHashes: l.hashRange(end, size)}
		for _, entry := range l.entries[first:end] {
			response.Range.Entries = append(response.Range.Entries, signing.Marshal(entry))
		}
	}
	return response, nil
}

func (l *mockLog) GetEvidence(_ context.Context, request *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	evidence := l.evidence[request.GetIndex()]
	response := &pb.GetEvidenceResponse{Manifest: evidence.GetManifest()}
	for index, item := range evidence.GetManifest().GetItems() {
		if name := request.GetItemName(); !request.GetManifestOnly() && (name == "" || name == item.GetName()) {
			response.Contents = append(response.Contents, evidence.GetContents()[index])
		}
	}
	return response, nil
}

func newMockError(code connect.Code) error {
	return connect.NewWireError(code, fmt.Errorf("mock says %v", code))
}

// behavior intercepts a mock validator's requests. honest returns the correct response.
type behavior func(ctx context.Context, request any, honest func() (any, error)) (any, error)

func answerHonestly(_ context.Context, _ any, honest func() (any, error)) (any, error) {
	return honest()
}

func staySilent(ctx context.Context, _ any, _ func() (any, error)) (any, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func failWith(code connect.Code) behavior {
	return func(context.Context, any, func() (any, error)) (any, error) { return nil, newMockError(code) }
}

// alterResponse edits each honest response of type T.
func alterResponse[T any](edit func(*T)) behavior {
	return func(_ context.Context, _ any, honest func() (any, error)) (any, error) {
		response, err := honest()
		if typed, matches := response.(*T); matches && err == nil {
			edit(typed)
		}
		return response, err
	}
}

type mockValidator struct {
	declogv1connect.UnimplementedDecisionServiceHandler
	log      *mockLog
	behavior behavior
	// key defaults to a validator key of the fixture.
	key         signing.PrivateKey
	suspensions []*pb.SuspensionRecord
	// version, if not nil, replaces the value of rpc.ProtocolVersionHeader.
	version *string
	// logID is the value of rpc.LogIDHeader in the responses.
	logID string
	// clockOffset is the distance of rpc.ClockHeader from the local clock.
	clockOffset time.Duration

	address                   string
	server                    *http.Server
	requestCount, submitCount atomic.Int64
}

func serveRequest[Request, Response any](ctx context.Context, v *mockValidator, request *Request, honest func(context.Context, *Request) (*Response, error)) (*Response, error) {
	v.requestCount.Add(1)
	if tracked := getResponder(ctx); tracked != nil { // An in-process call has no TLS connection.
		tracked.key.Store(new(serverKey(v.key.GetPublicKey())))
	}
	response, err := v.behavior(ctx, request, func() (any, error) { return honest(ctx, request) })
	typed, _ := response.(*Response)
	return typed, err
}

func (v *mockValidator) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	v.submitCount.Add(1)
	return serveRequest(ctx, v, request, v.log.Submit)
}

func (v *mockValidator) GetDecision(ctx context.Context, request *pb.GetDecisionRequest) (*pb.GetDecisionResponse, error) {
	return serveRequest(ctx, v, request, v.log.GetDecision)
}

// SubmitClaim answers each claim with claimDenial.
func (l *mockLog) SubmitClaim(_ context.Context, request *pb.SubmitClaimRequest) (*pb.SubmitClaimResponse, error) {
	l.mutex.Lock()
	record := &pb.ClaimRecord{Claim: request.GetSignedClaim().GetClaim(), Denial: l.claimDenial}
	entry := &pb.Entry{Version: signing.FormatVersion, Index: l.tree.Size(), Epoch: 1, Height: 2, Claim: record}
	l.entries, l.evidence = append(l.entries, entry), append(l.evidence, nil)
	l.tree.AppendData(signing.Marshal(entry))
	l.mutex.Unlock()
	return &pb.SubmitClaimResponse{Certificate: l.buildReceipt(entry.GetIndex())}, nil
}

func (v *mockValidator) SubmitClaim(ctx context.Context, request *pb.SubmitClaimRequest) (*pb.SubmitClaimResponse, error) {
	return serveRequest(ctx, v, request, v.log.SubmitClaim)
}

func (v *mockValidator) GetConfiguration(context.Context, *pb.GetConfigurationRequest) (*pb.GetConfigurationResponse, error) {
	return &pb.GetConfigurationResponse{Suspensions: v.suspensions}, nil
}

func (v *mockValidator) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	return serveRequest(ctx, v, request, v.log.ReadLog)
}

// Search examines one entry. It returns it whatever the query, unless that names a proposal.
func (l *mockLog) Search(_ context.Context, request *pb.SearchRequest) (*pb.SearchResponse, error) {
	l.mutex.Lock()
	size := uint64(len(l.entries))
	l.mutex.Unlock()
	if size < request.GetEndIndex() {
		return nil, newMockError(connect.CodeUnavailable)
	}
	index := request.GetFirstIndex()
	if query := request.GetQuery(); index >= size || query.GetProposalId() != nil && !search.Matches(query, l.buildReceipt(index).GetEntry()) {
		return &pb.SearchResponse{NextIndex: index + 1, EndIndex: size}, nil
	}
	return &pb.SearchResponse{Certificates: []*pb.Certificate{l.buildReceipt(index)}, NextIndex: index + 1, EndIndex: size}, nil
}

func (v *mockValidator) Search(ctx context.Context, request *pb.SearchRequest) (*pb.SearchResponse, error) {
	return serveRequest(ctx, v, request, v.log.Search)
}

func (v *mockValidator) GetEvidence(ctx context.Context, request *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	return serveRequest(ctx, v, request, v.log.GetEvidence)
}

func (v *mockValidator) GetRationale(ctx context.Context, request *pb.GetRationaleRequest) (*pb.GetRationaleResponse, error) {
	return serveRequest(ctx, v, request, func(context.Context, *pb.GetRationaleRequest) (*pb.GetRationaleResponse, error) {
		return nil, newMockError(connect.CodeNotFound)
	})
}

func (v *mockValidator) startServer(t *testing.T, address string) {
	listener := require.Value(net.Listen("tcp", address))
	_, handler := declogv1connect.NewDecisionServiceHandler(v)
	server := &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set(rpc.ProtocolVersionHeader, *cmp.Or(v.version, new(fmt.Sprint(signing.ProtocolVersion))))
			response.Header().Set(rpc.LogIDHeader, v.logID)
			response.Header().Set(rpc.ClockHeader, fmt.Sprint(time.Now().Add(v.clockOffset).UnixMilli()))
			handler.ServeHTTP(response, request)
		}),
		TLSConfig: require.Value(identity.NewServerConfig(v.key, func([]byte) error { return nil })),
		ErrorLog:  log.New(io.Discard, "", 0),
	}
	v.address, v.server = listener.Addr().String(), server
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { server.Close() })
}

// startValidators returns a client that tries the validators in the given order.
func startValidators(t *testing.T, validators ...*mockValidator) *Client {
	var endpoints []string
	for index, validator := range validators {
		if validator.key == nil {
			validator.key = getFixture().ValidatorKeys[index]
		}
		validator.startServer(t, fmt.Sprint("127.0.0.1:", require.Value(ports.Reserve(1))))
		endpoints = append(endpoints, validator.address)
	}
	created := require.Value(New(getFixture().Log, genesistest.ClientName, getFixture().ClientKey, endpoints))
	current := created.pool.current.Load()
	current.rotation = current.endpoints
	t.Cleanup(created.Close)
	return created
}

// startCluster starts one validator of shared per behavior.
func startCluster(t *testing.T, shared *mockLog, behaviors ...behavior) (*Client, []*mockValidator) {
	var validators []*mockValidator
	for _, behavior := range behaviors {
		validators = append(validators, &mockValidator{log: shared, behavior: behavior})
	}
	return startValidators(t, validators...), validators
}

func countSubmits(validators []*mockValidator) (total int64) {
	for _, validator := range validators {
		total += validator.submitCount.Load()
	}
	return total
}
