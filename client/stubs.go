package client

import (
	"context"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// sharedStubs maps a stubKey to the generated client that all Clients of the process use. Each of its procedures has a sync.Pool,
// whose first use after a collection takes a lock of the whole process. With stubs of their own, a thousand Clients queued
// on that lock for seconds. See journal/measurements/one-machine-overload.md.
var sharedStubs sync.Map

type stubKey struct {
	address          string
	maxResponseBytes int
}

// poolKey is the context key of the *pool whose connections and epochs a call of a shared stub uses.
type poolKey struct{}

func getPool(ctx context.Context) *pool { return ctx.Value(poolKey{}).(*pool) }

func (key stubKey) loadStub() declogv1connect.DecisionServiceClient {
	stub, isFound := sharedStubs.Load(key)
	if !isFound {
		stub, _ = sharedStubs.LoadOrStore(key, declogv1connect.NewDecisionServiceClient(rpc.NewHTTPClient(poolTransport{key.maxResponseBytes, new(atomic.Int64)}), "https://"+key.address,
			rpc.NewClientOptions(), connect.WithReadMaxBytes(key.maxResponseBytes), connect.WithInterceptors(enforcePin(key), connect.UnaryInterceptorFunc(checkValidatorVersion), followEpochs(key.address)),
		))
	}
	return stub.(declogv1connect.DecisionServiceClient)
}

// boundStub calls a shared stub for one pool.
type boundStub struct {
	shared declogv1connect.DecisionServiceClient
	pool   *pool
}

func (s boundStub) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, poolKey{}, s.pool)
}

func (s boundStub) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	return s.shared.Submit(detachContents(s.bindContext(ctx), request))
}

func (s boundStub) GetDecision(ctx context.Context, request *pb.GetDecisionRequest) (*pb.GetDecisionResponse, error) {
	if request.GetFull() {
		ctx = markFullCertificate(ctx)
	}
	return s.shared.GetDecision(s.bindContext(ctx), request)
}

func (s boundStub) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	return s.shared.ReadLog(s.bindContext(ctx), request)
}

func (s boundStub) Search(ctx context.Context, request *pb.SearchRequest) (*pb.SearchResponse, error) {
	return s.shared.Search(s.bindContext(ctx), request)
}

func (s boundStub) ListEscalations(ctx context.Context, request *pb.ListEscalationsRequest) (*pb.ListEscalationsResponse, error) {
	return s.shared.ListEscalations(s.bindContext(ctx), request)
}

func (s boundStub) GetEvidence(ctx context.Context, request *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	return s.shared.GetEvidence(s.bindContext(ctx), request)
}

func (s boundStub) GetEvidenceBatch(ctx context.Context, request *pb.GetEvidenceBatchRequest) (*pb.GetEvidenceBatchResponse, error) {
	return s.shared.GetEvidenceBatch(s.bindContext(ctx), request)
}

func (s boundStub) ReadBallots(ctx context.Context, request *pb.ReadBallotsRequest) (*pb.ReadBallotsResponse, error) {
	return s.shared.ReadBallots(s.bindContext(ctx), request)
}

func (s boundStub) GetRationale(ctx context.Context, request *pb.GetRationaleRequest) (*pb.GetRationaleResponse, error) {
	return s.shared.GetRationale(s.bindContext(ctx), request)
}

func (s boundStub) SubmitAction(ctx context.Context, request *pb.SubmitActionRequest) (*pb.SubmitActionResponse, error) {
	return s.shared.SubmitAction(s.bindContext(ctx), request)
}

func (s boundStub) SubmitClaim(ctx context.Context, request *pb.SubmitClaimRequest) (*pb.SubmitClaimResponse, error) {
	return s.shared.SubmitClaim(s.bindContext(ctx), request)
}

func (s boundStub) GetConfiguration(ctx context.Context, request *pb.GetConfigurationRequest) (*pb.GetConfigurationResponse, error) {
	return s.shared.GetConfiguration(s.bindContext(ctx), request)
}

func (s boundStub) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return s.shared.GetStatus(s.bindContext(ctx), request)
}

func (s boundStub) JudgeCase(ctx context.Context, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	return s.shared.JudgeCase(s.bindContext(ctx), request)
}

func (s boundStub) GetEpochs(ctx context.Context, request *pb.GetEpochsRequest) (*pb.EpochChain, error) {
	return s.shared.GetEpochs(s.bindContext(ctx), request)
}

func (s boundStub) SetFaults(ctx context.Context, request *pb.SetFaultsRequest) (*pb.SetFaultsResponse, error) {
	return s.shared.SetFaults(s.bindContext(ctx), request)
}

func (s boundStub) ProveConsistency(ctx context.Context, request *pb.ProveConsistencyRequest) (*pb.ProveConsistencyResponse, error) {
	return s.shared.ProveConsistency(s.bindContext(ctx), request)
}

func (s boundStub) GetJudgeReport(ctx context.Context, request *pb.GetJudgeReportRequest) (*pb.GetJudgeReportResponse, error) {
	return s.shared.GetJudgeReport(s.bindContext(ctx), request)
}

func (s boundStub) GetDecisionTiming(
	ctx context.Context, request *pb.GetDecisionTimingRequest,
) (*pb.GetDecisionTimingResponse, error) {
	return s.shared.GetDecisionTiming(s.bindContext(ctx), request)
}
