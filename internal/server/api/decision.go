package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxLagWaitMs is how long a validator waits for its log to reach known_log_size. It is below the client's hedge delay.
const maxLagWaitMs = 500

func (s *service) GetDecision(ctx context.Context, request *pb.GetDecisionRequest) (*pb.GetDecisionResponse, error) {
	if request.GetBeforeSubmit() && request.GetProposalId() != nil && !getCaller(ctx).client.IsReviewer() {
		return s.adviseSubmitter(ctx, request)
	}
	knownLogSize := request.GetKnownLogSize()
	_, view, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	response, err := s.findDecision(ctx, request, request.GetWaitMs())
	isNotFound, isPending := connect.CodeOf(err) == connect.CodeNotFound, err == nil && response.GetCertificate() == nil
	isLagging, needsBarrier := (isNotFound || isPending) && getLogSize(view) < knownLogSize, isNotFound && !request.GetAllowStale()
	if isLagging {
		if _, view, err = waitForLogSize(ctx, s.config, knownLogSize, maxLagWaitMs); err != nil {
			return nil, err
		}
		if getLogSize(view) < knownLogSize {
			return nil, newError(connect.CodeUnavailable, "validator is behind the reader: its log has %d entries, known_log_size is %d", getLogSize(view), knownLogSize)
		}
		request.WaitMs = 0
		return s.GetDecision(ctx, request)
	}
	if !needsBarrier {
		return response, err
	}
	if err := s.barrier.confirmAbsence(ctx, err); err != nil {
		return nil, err
	}
	return s.findDecision(ctx, request, 0)
}

// noProposalID is the proposal_id of a client that asks only for the hint and the load.
var noProposalID signing.Digest

// adviseSubmitter tells a client whether an upload of its proposal is needed and would be admitted.
func (s *service) adviseSubmitter(ctx context.Context, request *pb.GetDecisionRequest) (*pb.GetDecisionResponse, error) {
	backend, _, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	response := &pb.GetDecisionResponse{}
	if !bytes.Equal(request.GetProposalId(), noProposalID[:]) { // That answer does not wait for the loop.
		response, err = s.findDecision(ctx, &pb.GetDecisionRequest{Selector: request.GetSelector()}, 0)
	}
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return nil, err
	} else if err != nil { // An upload is always safe, and Submit reports a lasting error.
		response = &pb.GetDecisionResponse{}
	}
	if proposal := request.GetProposal(); proposal != nil && response.GetState() == pb.ProposalState_PROPOSAL_STATE_UNSPECIFIED {
		waiting, err := callOnLoop(ctx, backend, func(done func(ingress.WaitingDomains, error)) {
			done(backend.Replica.GetIngress().GetWaitingDomains(), nil)
		})
		if err = cmp.Or(err, waiting.CheckProposal(proposal)); err != nil {
			return nil, err
		}
	}
	if response.GetState() < pb.ProposalState_PROPOSAL_STATE_STORED && !response.GetEvidenceStored() {
		err := backend.Replica.GetIngress().CheckSubmission(getCaller(ctx).client.Name, 0, getRemainingTime(ctx))
		if overload, isOverload := errors.AsType[*load.OverloadError](err); isOverload {
			response.RetryAfterMs = uint32(overload.RetryAfter.Milliseconds())
		} else if err != nil {
			return nil, err
		}
	}
	response.IngressHint = backend.Replica.GetIngress().GetIngressHint()
	return response, nil
}

func (s *service) findDecision(ctx context.Context, request *pb.GetDecisionRequest, waitMs uint32) (*pb.GetDecisionResponse, error) {
	client := getCaller(ctx).client
	isReader := client.HasRole(pb.Role_ROLE_READER)
	if request.GetFull() && !isReader {
		return nil, newError(connect.CodePermissionDenied,
			"client %q needs the reader role for a full certificate, whose ballots contain other clients' proposals", client.Name)
	}

	index := request.GetIndex()
	switch selector := request.GetSelector().(type) {
	case nil:
		return nil, newError(connect.CodeInvalidArgument, "request has no index, proposal_id, idempotency_key or resolution_of")
	case *pb.GetDecisionRequest_ResolutionOf:
		var err error
		if index, err = s.waitForResolution(ctx, selector.ResolutionOf, waitMs); err != nil {
			return nil, err
		}
	case *pb.GetDecisionRequest_IdempotencyKey:
		var err error
		if index, err = s.waitForKey(ctx, client.Name, selector.IdempotencyKey, waitMs); err != nil {
			return nil, err
		}
	case *pb.GetDecisionRequest_ProposalId:
		proposalID, err := signing.DecodeDigest(selector.ProposalId)
		if err != nil {
			return nil, newError(connect.CodeInvalidArgument, "proposal_id: %w", err)
		}
		var pending *pb.GetDecisionResponse
		if pending, index, err = s.waitForProposal(ctx, proposalID, waitMs); err != nil || pending != nil {
			return pending, err
		}
	}

	backend, view, err := s.waitForEntry(ctx, index, waitMs)
	if err != nil {
		return nil, err
	}
	certificate, err := s.buildReceipt(ctx, backend, view, index)
	if err != nil {
		return nil, err
	}
	entry := certificate.GetEntry()
	proposal := cmp.Or(entry.GetDecision().GetSignedProposal().GetProposal(), entry.GetGovernance().GetAction().GetResolution().GetProposal())
	if err := checkReviewerAccess(client, entry); err != nil {
		return nil, err
	}
	if !isReader && !client.IsReviewer() && cmp.Or(proposal.GetClient(), entry.GetClaim().GetClaim().GetClient()) != client.Name {
		return nil, newError(connect.CodePermissionDenied, "client %q needs the reader role for another client's decision", client.Name)
	}
	if request.GetFull() && entry.GetDecision() != nil {
		if err := s.completeCertificate(ctx, backend, certificate); err != nil {
			return nil, err
		}
		if err := backend.checkNotRedacted(index, certificate.GetEvidence().GetManifest().GetItems()...); err != nil {
			return nil, err
		}
	}
	return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_DECIDED, Certificate: certificate}, nil
}

// waitForEntry returns a view that covers index.
func (s *service) waitForEntry(ctx context.Context, index uint64, waitMs uint32) (*Backend, *execution.View, error) {
	backend, view, err := waitForLogSize(ctx, s.config, index+1, waitMs)
	if err == nil && index >= getLogSize(view) {
		err = newError(connect.CodeNotFound, "no entry has index %d: the log has %d entries", index, getLogSize(view))
	}
	return backend, view, err
}

// waitForProposal returns the response for a pending proposal, or else nil and the index of its decision.
func (s *service) waitForProposal(ctx context.Context, proposalID signing.Digest, waitMs uint32) (*pb.GetDecisionResponse, uint64, error) {
	var index uint64
	var findErr error
	isCovered := func(backend *Backend, view *execution.View) bool {
		index, findErr = backend.Store.FindProposal(proposalID)
		return findErr == nil && index < getLogSize(view)
	}
	backend, view, err := waitForView(ctx, s.config, waitMs, isCovered)
	if err != nil {
		return nil, 0, err
	}
	if errors.Is(findErr, storage.ErrNotFound) {
		pending, err := callOnLoop(ctx, backend, func(done func(*pb.GetDecisionResponse, error)) {
			done(describePending(backend.Replica, proposalID), nil)
		})
		if err != nil || pending != nil {
			return pending, 0, err
		}
		// The proposal may have been decided between the lookup and the loop's answer.
		index, findErr = backend.Store.FindProposal(proposalID)
	}
	switch {
	case findErr == nil && index < getLogSize(view):
		return nil, index, nil
	case findErr == nil: // Decided, but no signed checkpoint covers the entry yet.
		return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_STORED}, 0, nil
	case !errors.Is(findErr, storage.ErrNotFound):
		return nil, 0, fmt.Errorf("find proposal %s: %w", proposalID, findErr)
	case !view.HasAllEntries:
		return nil, 0, fmt.Errorf("validator is restoring its history and cannot tell whether proposal %s exists", proposalID)
	case backend.Store.GetLowWatermark().Index > 0:
		return nil, 0, newError(connect.CodeNotFound, "proposal %s is neither pending nor decided from index %d on; Search covers earlier entries",
			proposalID, backend.Store.GetLowWatermark().Index)
	default:
		return nil, 0, newError(connect.CodeNotFound, "proposal %s is neither decided nor pending", proposalID)
	}
}

// describePending returns nil unless the proposal is pending. PROPOSAL_STATE_STORED promises a decision, so a proposal that may be dropped never has it.
func describePending(replica *replica.Replica, proposalID signing.Digest) *pb.GetDecisionResponse {
	switch isAvailable := replica.IsAvailable(proposalID); {
	case isAvailable && !replica.MayDropProposal(proposalID):
		return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_STORED}
	case isAvailable || replica.IsPending(proposalID):
		return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_ORDERED, EvidenceStored: isAvailable}
	default:
		return nil
	}
}

// buildReceipt returns the certificate of an entry that view covers.
func (s *service) buildReceipt(ctx context.Context, backend *Backend, view *execution.View, index uint64) (*pb.Certificate, error) {
	certificate, err := readHistory(ctx, backend, func(r *archive.Reader) (*pb.Certificate, error) { return r.GetReceipt(index, view.Certificate) })
	if err != nil {
		return nil, err
	}
	log, err := s.loadConfiguration(ctx, backend, certificate.GetEntry().GetConfiguration())
	if err != nil {
		return nil, backend.reportIncompleteEntry(certificate.GetEntry(), err)
	}
	log.AttachExcerpt(certificate)
	return certificate, nil
}
