package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func (s *service) GetRationale(ctx context.Context, request *pb.GetRationaleRequest) (*pb.GetRationaleResponse, error) {
	digest, err := signing.DecodeDigest(request.GetDigest())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	backend, view, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	text, err := backend.Store.GetRationale(digest)
	if err != nil && request.Index != nil {
		text, err = s.findArchivedRationale(ctx, request.GetIndex(), digest)
	}
	if errors.Is(err, storage.ErrNotFound) && view.HasAllEntries {
		return nil, newError(connect.CodeNotFound, "this validator holds no rationale with digest %s", digest)
	}
	if err == nil {
		err = s.checkRationaleNotRedacted(ctx, backend, digest, request.Index)
	}
	if err != nil {
		return nil, err
	}
	return &pb.GetRationaleResponse{Text: text}, nil
}

// findArchivedRationale returns storage.ErrNotFound only if the validator signed no such digest for the entry.
func (s *service) findArchivedRationale(ctx context.Context, index uint64, digest signing.Digest) ([]byte, error) {
	backend, view, err := s.requireEntry(ctx, index)
	if err != nil {
		return nil, err
	}
	segmentNumbers, err := readHistory(ctx, backend, func(r *archive.Reader) ([]uint64, error) { return r.ListRationaleSegments(index) })
	if err != nil {
		return nil, err
	}
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, getCaller(ctx).procedure)
	if err != nil {
		return nil, err
	}
	text, findErr := backend.Replica.GetArchive().FindRationale(segmentNumbers, digest)
	release()
	if !errors.Is(findErr, storage.ErrNotFound) {
		return text, findErr
	}
	certificate, err := s.buildReceipt(ctx, backend, view, index)
	if err == nil && certificate.GetEntry().GetDecision() != nil {
		err = backend.attachBallots(ctx, certificate)
	}
	if err != nil {
		return nil, err
	}
	validators := backend.Log.FindEpoch(certificate.GetEntry().GetEpoch()).Validators
	hasDigest := func(statement ballot.Statement) bool {
		return bytes.Equal(statement.Vote.GetRationaleDigest(), digest[:])
	}
	for _, encoded := range certificate.GetBallots() {
		proof, err := ballot.DecodeProof(encoded)
		if err != nil {
			return nil, err
		}
		if validators[proof.Body.GetValidator()].GetName() == s.config.Name && slices.ContainsFunc(slices.Concat(proof.Groups...), hasDigest) {
			return nil, fmt.Errorf("this validator signed the rationale with digest %s, but its disk and its object store have lost the text", digest)
		}
	}
	return nil, findErr
}
