package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/version"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// service implements declogv1connect.DecisionServiceHandler for admitted requests.
type service struct {
	config  Config
	barrier *readBarrier
	scans   *scanScheduler
	// batchQueue limits the unpacking for GetEvidenceBatch to half of the cores.
	batchQueue *scanQueue
	// calibrationSlot limits the decoding of calibration cases to one core.
	calibrationSlot *semaphore.Weighted
	caseOpener      *judge.CaseOpener
	// configurations holds earlier configurations by sequence.
	configurations *lru.Cache[uint64, *genesis.Log]
	// submissionCount is the number of Submit calls in progress.
	submissionCount atomic.Int64
	slowCollections slowCollections
}

func newService(config Config, barrier *readBarrier) *service {
	return &service{
		config: config, barrier: barrier, scans: newScanScheduler(int64(max(runloop.GetCoreCount(), 2))),
		calibrationSlot: semaphore.NewWeighted(1), caseOpener: judge.NewCaseOpener(config.Log.Parameters.GetMaxBundleBytes()),
		configurations: newConfigurationCache(),
		batchQueue:     &scanQueue{slots: semaphore.NewWeighted(int64(max(runloop.GetCoreCount()/2, 1))), clientSlotCount: 2},
	}
}

func (s *service) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	s.submissionCount.Add(1)
	defer s.submissionCount.Add(-1)
	if err := decompressContents(ctx, request); err != nil {
		return nil, err
	}
	backend, _, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	getCaller(ctx).sendProgress(rpc.ProgressReceived)
	var submission *ingress.Submission
	if runOnTemporaryStack(func() { submission, err = s.prepareSubmission(ctx, backend, request) }); err != nil {
		return nil, err
	}
	proposalID, detach := submission.ProposalID, request.GetDetach()
	// From here on the replica accounts for the evidence. A request that waits for slow judges must not retain it.
	request.Evidence = nil
	getCaller(ctx).lease.releaseBytes()

	index, err := awaitDecision(ctx, backend, submission, detach)
	if err != nil {
		return nil, err
	}
	response := &pb.SubmitResponse{ProposalId: proposalID[:], IngressHint: backend.Replica.GetIngress().GetIngressHint()}
	if index != nil {
		view := backend.Replica.GetView()
		if view == nil {
			return nil, errRecovering
		}
		if response.Certificate, err = s.buildReceipt(ctx, backend, view, *index); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// awaitDecision submits on the loop, reports the storage to the client, and returns the index of the decision.
// With detach, it returns nil after the storage instead, unless the end of the epoch may drop the proposal.
func awaitDecision(ctx context.Context, backend *Backend, submission *ingress.Submission, detach bool) (*uint64, error) {
	type result struct {
		index uint64
		err   error
	}
	stored, results := make(chan struct{}), make(chan result, 1)
	waiter := ingress.Waiter{OnDone: func(index uint64, err error) { results <- result{index, err} }}
	var mayBeDropped bool
	waiter.OnStored = func() {
		mayBeDropped = backend.Replica.MayDropProposal(submission.ProposalID)
		close(stored)
	}
	var cancel func() // Used on the loop only.
	backend.Post(func() {
		cancel = backend.Replica.GetIngress().Submit(submission, waiter)
	})
	for awaited := stored; ; awaited = nil {
		select {
		case done := <-results:
			return &done.index, done.err
		case <-backend.Stopped:
			return nil, errStopped
		case <-ctx.Done():
		case <-awaited:
			if reportStorage(ctx, mayBeDropped); !detach {
				getCaller(ctx).sendProgress(rpc.ProgressStored)
			}
			if !detach || mayBeDropped {
				continue
			}
		}
		backend.Post(func() { cancel() })
		if errors.Is(ctx.Err(), context.Canceled) { // A client receives this only if Shutdown is the cause.
			return nil, fmt.Errorf("validator is stopping or changing its epoch; submit the proposal again: %w", ctx.Err())
		}
		return nil, ctx.Err()
	}
}

func (s *service) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	status := &pb.GetStatusResponse{Validator: s.config.Name, Version: version.Get(), Epoch: s.config.Log.GetEpoch()}
	if backend := s.config.GetBackend(); backend != nil {
		replicaStatus, err := callOnLoop(ctx, backend, func(done func(*pb.GetStatusResponse, error)) {
			done(backend.Replica.GetStatus(), nil)
		})
		if err != nil && !errors.Is(err, errStopped) {
			return nil, err
		}
		proto.Merge(status, replicaStatus)
	}
	if _, _, err := getView(s.config); err != nil && status.GetUnreadyCause() == "" && !status.GetReady() {
		status.UnreadyCause = err.Error()
	}
	if !status.GetReady() && s.config.DescribeVersionMismatch != nil {
		if mismatch := s.config.DescribeVersionMismatch(); mismatch != "" {
			status.UnreadyCause = mismatch + "; " + status.GetUnreadyCause()
		}
	}
	proto.Merge(status, &pb.GetStatusResponse{Usage: s.config.GetUsage()})
	if bounds, err := getLogBounds(s.config); err == nil {
		status.Escalations = s.config.Escalations.GetStatus(bounds)
	}
	if s.config.GetLatency != nil {
		proto.Merge(status, &pb.GetStatusResponse{Latency: s.config.GetLatency()})
	}
	if s.config.GetSecondHistory != nil {
		status.SecondHistory = s.config.GetSecondHistory()
	}
	if s.config.ListFailingDomains != nil {
		status.FailingDomains = append(status.FailingDomains, s.config.ListFailingDomains(time.Now())...)
	}
	if outage := status.GetOutage(); outage != nil && s.config.HasRecovered != nil {
		outage.BlockingLineages = slices.DeleteFunc(outage.BlockingLineages, func(lineage string) bool { return s.config.HasRecovered(time.Now(), lineage) })
	}
	return status, nil
}

func (s *service) SetFaults(_ context.Context, request *pb.SetFaultsRequest) (*pb.SetFaultsResponse, error) {
	if !s.config.Log.Genesis.GetSimulation() {
		return nil, newError(connect.CodePermissionDenied, "fault injection requires a genesis with simulation set")
	}
	faults := request.GetFaults()
	if faults == nil {
		faults = &pb.Faults{}
	}
	if err := s.config.SetFaults(faults); connect.CodeOf(err) == connect.CodeUnavailable {
		return nil, err
	} else if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("set faults: %w", err))
	}
	return &pb.SetFaultsResponse{}, nil
}
