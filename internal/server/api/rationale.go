package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/oldrationales"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// GetRationale answers from this validator's own texts if it can, and otherwise from the durable bundles.
func (s *service) GetRationale(ctx context.Context, request *pb.GetRationaleRequest) (*pb.GetRationaleResponse, error) {
	digest, err := signing.DecodeDigest(request.GetDigest())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	backend, view, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	ownText, ownErr := backend.Store.GetRationale(digest)
	hasRedaction := len(backend.Replica.GetGovernance().RedactedItems) > 0 || backend.isWithheld(func(r *storage.Redactions) bool { return len(r.ListBundles()) > 0 })
	switch {
	case request.Index != nil:
	case ownErr == nil && !hasRedaction:
		return describeOwnRationale(ctx, backend, ownText, request)
	case ownErr == nil:
		return nil, newError(connect.CodeInvalidArgument, "request has no index, which is required because the log has a redaction")
	case errors.Is(ownErr, storage.ErrNotFound) && view.HasAllEntries:
		return nil, newError(connect.CodeNotFound, "this validator's hot window has no rationale with digest %s, and the request has no index", digest)
	default:
		return nil, ownErr
	}
	queries, err := s.buildRationaleQueries(ctx, request.GetIndex(), digest)
	if err != nil && ownErr == nil && !hasRedaction { // The text may be durable only for another entry.
		return &pb.GetRationaleResponse{Text: ownText, AwaitsDispersal: true}, nil
	} else if err != nil {
		return nil, err
	}
	// Plain texts are stored by digest, and a lying voter can sign the digest of this validator's text on a redacted entry.
	isVoter, isCustodian := false, false
	for _, query := range queries {
		position := slices.Index(oldrationales.ListCustodians(backend.Log, query.Entry.GetEpoch(), query.Voter), s.config.Name)
		isVoter, isCustodian = isVoter || position == 0, isCustodian || position >= 0
	}
	if ownErr == nil && isVoter {
		return describeOwnRationale(ctx, backend, ownText, request)
	}
	return findStoredRationale(ctx, backend, queries, digest, isCustodian)
}

func describeOwnRationale(ctx context.Context, backend *Backend, text []byte, request *pb.GetRationaleRequest) (*pb.GetRationaleResponse, error) {
	awaitsConversion, err := callOnLoop(ctx, backend, func(done func(bool, error)) {
		done(backend.Replica.AwaitsRationaleConversion(request.GetIndex()), nil) // Without an index, it asks for entry 0, which is converted last.
	})
	if err != nil {
		return nil, err
	}
	return &pb.GetRationaleResponse{Text: text, AwaitsDispersal: awaitsConversion || backend.Store.IsRationaleQueued(signing.Digest(request.GetDigest()))}, nil
}

// buildRationaleQueries fails unless a vote on the entry at index has the digest, and no item of its evidence is redacted.
// The result also covers the other texts with which the same votes were repeated.
func (s *service) buildRationaleQueries(ctx context.Context, index uint64, digest signing.Digest) ([]rationale.Query, error) {
	if _, _, err := s.requireEntry(ctx, index); err != nil {
		return nil, err
	}
	response, err := s.findDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}, Full: true}, 0)
	if err != nil {
		return nil, err
	}
	references, listErr := verify.ListRationales(response.GetCertificate())
	all, err := rationale.ListQueries(response.GetCertificate())
	if err = cmp.Or(listErr, err); err != nil {
		return nil, err
	}
	var queries []rationale.Query
	for _, reference := range references {
		if slices.Contains(reference.ListDigests(), digest) {
			queries = append(queries, rationale.SelectQueries(all, reference)...)
		}
	}
	if len(queries) == 0 {
		return nil, newError(connect.CodeNotFound, "no vote on entry %d has the rationale with digest %s", index, digest)
	}
	return queries, nil
}

// findStoredRationale takes the result of buildRationaleQueries. If isCustodian, it falls back to what an earlier release archived.
func findStoredRationale(ctx context.Context, backend *Backend, queries []rationale.Query, digest signing.Digest, isCustodian bool) (*pb.GetRationaleResponse, error) {
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, getCaller(ctx).procedure)
	if err != nil {
		return nil, err
	}
	defer release()
	var readErr error
	for _, query := range queries {
		query.Queued = backend.Store.FindQueuedCiphertext(query.Digest)
		// A search cannot be canceled, so it keeps the slot until it ends.
		text, err := callOnLoop(context.WithoutCancel(ctx), backend, func(done func(rationale.Text, error)) { backend.Replica.FindRationale([]rationale.Query{query}, done) })
		if err == nil {
			return &pb.GetRationaleResponse{Text: text.Content, Leaves: text.Leaves, AwaitsDispersal: text.IsQueued}, nil
		}
		if !errors.Is(err, rationale.ErrNotDurable) {
			readErr = err
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	entry := queries[0].Entry
	if isCustodian {
		if text := findOldRationale(ctx, backend, entry.GetIndex(), digest); text != nil {
			return &pb.GetRationaleResponse{Text: text, AwaitsDispersal: true}, nil
		}
	}
	if readErr != nil {
		return nil, newError(connect.CodeUnavailable, "restore the rationale with digest %s: %s", digest, readErr.Error())
	}
	voter := backend.Log.FindEpoch(entry.GetEpoch()).Validators[queries[0].Voter]
	return nil, newError(connect.CodeUnavailable, "%w: %s has not dispersed the text with digest %s", rationale.ErrNotDurable, voter.GetName(), digest)
}

// findOldRationale returns nil unless this validator can read the text from the objects of a release before protocol version 4.
func findOldRationale(ctx context.Context, backend *Backend, index uint64, digest signing.Digest) []byte {
	if isOld, _ := callOnLoop(ctx, backend, func(done func(bool, error)) { done(backend.Replica.MayHaveOldRationales(index), nil) }); !isOld {
		return nil
	}
	segmentNumbers, _ := readHistory(ctx, backend, func(r *archive.Reader) ([]uint64, error) { return r.ListRationaleSegments(index) })
	text, _ := backend.Replica.GetArchive().FindOldRationale(segmentNumbers, digest)
	return text
}
