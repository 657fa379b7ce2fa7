package adversary

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// lie is one way to answer a request falsely.
type lie int

const (
	// lieError returns an invented error, final or retryable.
	lieError lie = iota
	// lieSilence never answers.
	lieSilence
	// lieUnfinished claims, without doing the work, that a proposal is stored or that there is no data.
	lieUnfinished
	// lieReplay returns the true answer to an earlier request, which hides newer entries.
	lieReplay
	// lieAlteration returns the true answer with an altered outcome, order or content.
	lieAlteration
	lieCount
)

var inventedCodes = []connect.Code{
	connect.CodeNotFound, connect.CodeInvalidArgument, connect.CodePermissionDenied, connect.CodeAlreadyExists,
	connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodeUnavailable, connect.CodeInternal,
}

// unfinishedResponses lists the procedures that lie. The others serve the tools that control a test cluster.
var unfinishedResponses = map[string]func() connect.AnyResponse{
	declogv1connect.DecisionServiceSubmitProcedure: func() connect.AnyResponse { return connect.NewResponse(&pb.SubmitResponse{}) },
	declogv1connect.DecisionServiceGetDecisionProcedure: func() connect.AnyResponse {
		return connect.NewResponse(&pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_STORED})
	},
	declogv1connect.DecisionServiceSubmitClaimProcedure:      func() connect.AnyResponse { return connect.NewResponse(&pb.SubmitClaimResponse{}) },
	declogv1connect.DecisionServiceReadLogProcedure:          func() connect.AnyResponse { return connect.NewResponse(&pb.ReadLogResponse{}) },
	declogv1connect.DecisionServiceGetEvidenceProcedure:      func() connect.AnyResponse { return connect.NewResponse(&pb.GetEvidenceResponse{}) },
	declogv1connect.DecisionServiceGetEvidenceBatchProcedure: func() connect.AnyResponse { return connect.NewResponse(&pb.GetEvidenceBatchResponse{}) },
	declogv1connect.DecisionServiceReadBallotsProcedure:      func() connect.AnyResponse { return connect.NewResponse(&pb.ReadBallotsResponse{IsLast: true}) },
	declogv1connect.DecisionServiceGetRationaleProcedure:     func() connect.AnyResponse { return connect.NewResponse(&pb.GetRationaleResponse{}) },
}

// lyingServer is the state of a lying server.
type lyingServer struct {
	mutex  sync.Mutex
	random *rand.Rand
	// earlierAnswers holds the first true answer of each procedure.
	earlierAnswers map[string]proto.Message
}

// NewLyingInterceptor returns the API's part of LyingServer, or ErrNotSimulation. While isLying, which must be safe
// for concurrent use, returns true, the interceptor answers every request for a decision or for data falsely.
func NewLyingInterceptor(log *genesis.Log, seed uint64, isLying func() bool) (connect.Interceptor, error) {
	if !log.Genesis.GetSimulation() {
		return nil, ErrNotSimulation
	}
	l := &lyingServer{random: rand.New(rand.NewPCG(seed, 0)), earlierAnswers: map[string]proto.Message{}}
	return connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if !isLying() || unfinishedResponses[request.Spec().Procedure] == nil {
				return next(ctx, request)
			}
			return l.answerFalsely(ctx, request, next)
		}
	}), nil
}

func (l *lyingServer) answerFalsely(ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	procedure := request.Spec().Procedure
	l.mutex.Lock()
	selected, code := lie(l.random.IntN(int(lieCount))), inventedCodes[l.random.IntN(len(inventedCodes))]
	l.mutex.Unlock()
	switch selected {
	case lieError:
		return nil, connect.NewError(code, errors.New("invented error"))
	case lieSilence:
		<-ctx.Done()
		return nil, connect.NewError(connect.CodeCanceled, ctx.Err())
	case lieUnfinished:
		return unfinishedResponses[procedure](), nil
	}

	truth, err := next(ctx, request)
	if err != nil {
		return nil, err
	}
	source := truth.Any().(proto.Message)
	if earlier := l.recallAnswer(procedure, source); selected == lieReplay {
		source = earlier
	}
	// The true answer shares memory with the replica, so the lie is a copy.
	response := unfinishedResponses[procedure]()
	answer := response.Any().(proto.Message)
	proto.Reset(answer)
	proto.Merge(answer, source)
	if selected == lieAlteration {
		alterAnswer(answer)
	}
	return response, nil
}

// recallAnswer returns the first true answer of the procedure, which may be this one.
func (l *lyingServer) recallAnswer(procedure string, answer proto.Message) proto.Message {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.earlierAnswers[procedure] == nil {
		l.earlierAnswers[procedure] = answer
	}
	return l.earlierAnswers[procedure]
}

func alterAnswer(answer proto.Message) {
	switch answer := answer.(type) {
	case *pb.SubmitClaimResponse:
		answer.GetCertificate().GetEntry().GetClaim().Denial = pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED
	case interface{ GetCertificate() *pb.Certificate }:
		decision := answer.GetCertificate().GetEntry().GetDecision()
		if decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
			decision.Outcome = pb.Outcome_OUTCOME_REFUSED
		} else if decision != nil {
			decision.Outcome = pb.Outcome_OUTCOME_COMMITTED
		}
	case *pb.ReadLogResponse:
		if entries := answer.GetRange().GetEntries(); len(entries) > 1 {
			slices.Reverse(entries)
		} else {
			answer.Range = nil
		}
	case *pb.GetEvidenceResponse:
		for index, content := range answer.GetContents() {
			answer.Contents[index] = flipBit(content)
		}
	case *pb.GetEvidenceBatchResponse:
		slices.Reverse(answer.GetEvidence())
	case *pb.ReadBallotsResponse:
		slices.Reverse(answer.GetBlocks())
	case *pb.GetRationaleResponse:
		answer.Text = flipBit(answer.GetText())
	}
}
