package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func (s *service) GetDecisionTiming(
	ctx context.Context, request *pb.GetDecisionTimingRequest,
) (*pb.GetDecisionTimingResponse, error) {
	backend, view, err := s.requireEntry(ctx, request.GetIndex())
	if err != nil {
		return nil, err
	}
	origin := getCaller(ctx)
	release, err := origin.lease.acquireScanSlot(ctx, origin.procedure)
	if err != nil {
		return nil, err
	}
	defer release()
	receipt, err := s.buildReceipt(ctx, backend, view, request.GetIndex())
	if err != nil {
		return nil, err
	}
	entry := receipt.GetEntry()
	if entry.GetDecision() == nil {
		return nil, newError(connect.CodeInvalidArgument, "entry %d is not the decision of a proposal", entry.GetIndex())
	}
	path, err := backend.findDecisionPath(ctx, receipt)
	if err != nil {
		return nil, backend.reportIncompleteEntry(entry, err)
	}
	return callOnLoop(ctx, backend, func(done func(*pb.GetDecisionTimingResponse, error)) {
		timeline := backend.Replica.FindTimeline(entry, path.GetLastVoteHeight())
		done(&pb.GetDecisionTimingResponse{Path: path, Timeline: timeline}, nil)
	})
}

// findDecisionPath locates the ballots that a full certificate would have, and attaches them to receipt.
func (b *Backend) findDecisionPath(ctx context.Context, receipt *pb.Certificate) (*pb.DecisionPath, error) {
	decision, path := receipt.GetEntry().GetDecision(), &pb.DecisionPath{}
	heightsBySignature := map[string]uint64{}
	err := verify.New(b.Log).AttachBallots(receipt, func(height uint64) (*pb.Block, error) {
		block, err := readHistory(ctx, b, func(r *archive.Reader) (*pb.Block, error) { return r.GetBlock(height) })
		if err != nil || height < decision.GetFirstHeight() {
			return block, err
		}
		for _, signed := range ballot.ListBallots(block) {
			if _, isRepeated := heightsBySignature[string(signed.GetSignature())]; !isRepeated {
				heightsBySignature[string(signed.GetSignature())] = height
			}
		}
		if height == decision.GetFirstHeight() {
			path.Ingress = findIngress(block, signing.HashProposal(decision.GetSignedProposal().GetProposal()))
		}
		return block, ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	voteHeights, err := findVoteHeights(receipt, heightsBySignature)
	for _, height := range voteHeights {
		path.LastVoteHeight = max(path.LastVoteHeight, height)
	}
	for voter, height := range voteHeights {
		if height == path.LastVoteHeight {
			path.LastVoters = append(path.LastVoters, voter)
		} else {
			path.EarlierVoteCount++
		}
	}
	slices.Sort(path.LastVoters)
	return path, err
}

func findIngress(block *pb.Block, proposalID signing.Digest) uint32 {
	for _, signed := range ballot.ListBallots(block) {
		body, _ := ballot.Decode(signed) // A malformed ballot has no body.
		for _, attempt := range body.GetAttempts() {
			if signing.HashProposal(attempt.GetSignedProposal().GetProposal()) == proposalID {
				return body.GetValidator()
			}
		}
	}
	return 0
}

// findVoteHeights returns the height of each counted vote, by voter. A verdict replaces an earlier abstention.
func findVoteHeights(certificate *pb.Certificate, heightsBySignature map[string]uint64) (map[uint32]uint64, error) {
	isOwnAttempt, voteHeights := map[signing.Digest]bool{}, map[uint32]uint64{}
	for _, attempt := range certificate.GetAttempts() {
		isOwnAttempt[signing.HashAttempt(attempt)] = true
	}
	table := certificate.GetEntry().GetDecision().GetVotes()
	for _, encoded := range certificate.GetBallots() {
		proof, err := ballot.DecodeProof(encoded)
		if err != nil {
			return nil, err
		}
		voter, height := proof.Body.GetValidator(), heightsBySignature[string(proof.Signed.GetSignature())]
		for _, statement := range slices.Concat(proof.Groups...) {
			if isOwnAttempt[statement.AttemptID] && verify.IsCountedVote(table, int(voter), statement.Vote) {
				voteHeights[voter] = max(voteHeights[voter], height)
			}
		}
	}
	return voteHeights, nil
}
