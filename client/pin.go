package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/verify"
)

// A client accepts an answer only after its source has proved that it belongs to the pinned history.
// A failed proof is that validator's claim of ErrForked, so a liar only causes a failover, and f+1 validators end the call.

// ErrForked means that more validators than may lie serve a log that does not continue the client's pinned checkpoint.
var ErrForked = verify.ErrForked

// ErrCheckpointExpired means that retention has deleted the hashes that link a checkpoint to the log, so no validator can prove or refute it.
var ErrCheckpointExpired = errors.New("checkpoint is older than the retention period")

// pinExemptionKey is the context key that marks the requests whose answers are not compared with the pin.
type pinExemptionKey struct{}

func addPinExemption(ctx context.Context) context.Context {
	return context.WithValue(ctx, pinExemptionKey{}, true)
}

// enforcePin returns the interceptor that compares each answer of one endpoint with the pin.
func enforcePin(key stubKey) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if _, isProof := request.Any().(*pb.ProveConsistencyRequest); isProof || ctx.Value(pinExemptionKey{}) != nil {
				return next(ctx, request)
			}
			p := getPool(ctx)
			attached := p.requestChain(request)
			response, err := next(ctx, request)
			if err == nil {
				attached.readResponse(response)
				if err := p.confirmResponse(ctx, key.loadStub(), response, attached); err != nil {
					return nil, err
				}
			}
			if needsSourceConfirmation(request, response, err) && !attached.statesPin() {
				if err := p.confirmSource(ctx, key.loadStub()); err != nil {
					return nil, err
				}
			}
			return response, err
		}
	}
}

// needsSourceConfirmation reports whether an answer states anything that no checkpoint in it proves. It lists the exemptions, so that a new procedure has none.
func needsSourceConfirmation(request connect.AnyRequest, response connect.AnyResponse, err error) bool {
	if err != nil {
		return isUnprovenAnswer(request, err)
	}
	switch message := response.Any().(type) {
	case *pb.GetEvidenceResponse, *pb.GetEvidenceBatchResponse, *pb.ReadBallotsResponse, *pb.GetRationaleResponse:
		return false // The caller verifies these against an entry.
	case *pb.JudgeCaseResponse, *pb.SetFaultsResponse, *pb.EpochChain:
		return false // These do not depend on the entries.
	case *pb.GetStatusResponse, *pb.GetConfigurationResponse:
		return isUnprovenAnswer(request, err) // These diagnose a fork, and read a backup, unless they must be current.
	case *pb.ReadLogResponse:
		return message.GetCheckpoint() == nil || isUnprovenAnswer(request, err)
	case interface{ GetCertificate() *pb.Certificate }:
		return message.GetCertificate() == nil || isUnprovenAnswer(request, err)
	default:
		return true
	}
}

// isUnprovenAnswer reports whether the answer to request, whose error is err, states that something is absent or current.
// No certificate can prove that, so it relies on the validator's read barrier.
func isUnprovenAnswer(request connect.AnyRequest, err error) bool {
	switch message := request.Any().(type) {
	case *pb.GetDecisionRequest:
		return connect.CodeOf(err) == connect.CodeNotFound && !message.GetAllowStale()
	case *pb.SearchRequest:
		return err == nil && message.GetEndIndex() == 0
	case interface{ GetRequireCurrent() bool }:
		return err == nil && message.GetRequireCurrent()
	default:
		return false
	}
}

// confirmResponse verifies the checkpoints in response, and links each to the pin, if possible without a request.
func (p *pool) confirmResponse(
	ctx context.Context, source declogv1connect.DecisionServiceClient, response connect.AnyResponse, attached *attachedChain,
) error {
	for _, signed := range rpc.ListCheckpoints(response) {
		if err := p.verifier.VerifyCheckpoint(signed); err != nil {
			if sourceErr := p.confirmSource(ctx, source); errors.Is(sourceErr, ErrForked) { // Such as a committee that continues an ended epoch.
				return sourceErr
			}
			return newVerificationError("%w", err)
		}
		if p.confirmByChain(signed.GetHeader(), attached) {
			continue
		}
		if err := p.confirmCheckpoint(ctx, source, signed.GetHeader()); err != nil {
			return err
		}
	}
	return nil
}

// proveCheckpoint returns nil once the pinned history is proved to contain the checkpoint of a certified header.
// A larger checkpoint becomes the pin.
func (p *pool) proveCheckpoint(ctx context.Context, source declogv1connect.DecisionServiceClient, header *pb.BlockHeader) error {
	for checkpoint := header.GetCheckpoint(); ; {
		pinned, err := p.pin.ReadCheckpoint()
		switch {
		case err != nil:
			return &provenError{err}
		case checkpoint.GetLogSize() == 0:
			return p.confirmSource(ctx, source)
		case checkpoint.GetLogSize() == pinned.GetLogSize() && bytes.Equal(checkpoint.GetLogRoot(), pinned.GetLogRoot()):
			return nil
		case checkpoint.GetLogSize() <= pinned.GetLogSize(): // Any later pin extends pinned, so this needs no lock.
			return p.requireConsistency(ctx, source, checkpoint, pinned)
		case pinned != nil:
			if err := p.requireConsistency(ctx, source, pinned, checkpoint); err != nil {
				return err
			}
		}
		if isSwapped, err := p.pin.CompareAndSwap(pinned, checkpoint); err != nil {
			return &provenError{err}
		} else if isSwapped {
			return nil
		}
	}
}

// confirmSource returns nil if source states that its log contains the pinned one. That suffices for an answer that counts only as its word.
func (p *pool) confirmSource(ctx context.Context, source declogv1connect.DecisionServiceClient) error {
	pinned, err := p.pin.ReadCheckpoint()
	if err != nil {
		return &provenError{err}
	} else if pinned == nil {
		return nil
	}
	return p.requireConsistency(ctx, source, pinned, pinned)
}

func (p *pool) requireConsistency(ctx context.Context, source declogv1connect.DecisionServiceClient, first, second *pb.Checkpoint) error {
	return checkConsistency(ctx, source, first, second, cmp.Or(p.pin.GetPath(), "the client's memory"))
}

// checkConsistency returns nil if source proves that second extends first. Its errors name origin as the location of the trusted checkpoint.
func checkConsistency(ctx context.Context, source declogv1connect.DecisionServiceClient, first, second *pb.Checkpoint, origin string) error {
	response, err := source.ProveConsistency(ctx, &pb.ProveConsistencyRequest{FirstSize: first.GetLogSize(), SecondSize: second.GetLogSize()})
	var cause string
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		cause = fmt.Sprintf("the validators have fewer than %d entries, although they are up to date or serve a backup", second.GetLogSize())
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return &unverifiedError{kind: ErrCheckpointExpired, text: fmt.Sprintf("%v, so the validators cannot prove that the log continues its %d entries; if that is the log_size in %s, discard it",
			ErrCheckpointExpired, first.GetLogSize(), origin)}
	case err != nil:
		return fmt.Errorf("compare the log with %s: %w", origin, err)
	default:
		if err = verify.VerifyConsistency(first, second, response); err == nil {
			return nil
		} else if errors.Is(err, ErrForked) {
			second = first
		}
		cause = fmt.Sprintf("they differ within the first %d entries", second.GetLogSize())
	}
	return &unverifiedError{kind: ErrForked, text: fmt.Sprintf("%v, which does not continue the checkpoint in %s: %s; "+
		"apply no change, and tell the operators that the log was rolled back or forked", ErrForked, origin, cause)}
}

// confirmCertificate returns nil once the pinned history is proved to contain a verified certificate.
// A claim names only an index, at which a second history has another entry.
func (c *Client) confirmCertificate(ctx context.Context, certificate *pb.Certificate) error {
	if certificate == nil || c.pool.proofs.isConfirmed(certificate.GetCheckpoint().GetHeader()) {
		return nil
	}
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (struct{}, error) {
		return struct{}{}, c.pool.confirmCheckpoint(ctx, target.getService(), certificate.GetCheckpoint().GetHeader())
	}
	_, err := execute(ctx, c.pool, operation[struct{}]{send: send, hedgeDelay: baseHedgeDelay, first: c.pool.getReadSource(time.Now()), rankEndpoint: c.pool.rankWitness})
	return err
}

// changesRegistration reports whether action may end the client's right to request a proof.
func (c *Client) changesRegistration(action *pb.Action) bool {
	return slices.ContainsFunc(action.GetChange().GetOperations(), func(operation *pb.Operation) bool {
		return operation.GetRevokeClient() == c.name || operation.GetRegisterClient().GetName() == c.name
	})
}
