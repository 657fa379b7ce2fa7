package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

const (
	maxSearchCount = 64
	// searchTime is the time after which a search returns what it has found so far.
	searchTime = 500 * time.Millisecond
)

func (s *service) Search(ctx context.Context, request *pb.SearchRequest) (*pb.SearchResponse, error) {
	query := cmp.Or(request.GetQuery(), &pb.SearchQuery{})
	if err := search.ValidateQuery(query); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if client := getCaller(ctx).client; !client.HasRole(pb.Role_ROLE_READER) {
		if query.GetClient() != "" && query.GetClient() != client.Name {
			return nil, newError(connect.CodePermissionDenied, "client %q needs the reader role for another client's decisions", client.Name)
		}
		query.Client = client.Name
	}
	if request.GetEndIndex() == 0 && !s.hasIndexedMatch(ctx, query) {
		if err := s.barrier.requireCurrent(ctx, "log"); err != nil {
			return nil, err
		}
	}
	isKeyPending := false
	if query.GetClient() != "" && query.GetIdempotencyKey() != "" {
		var err error
		if isKeyPending, _, err = s.checkKeyPending(ctx, query); err != nil {
			return nil, err
		}
	}
	backend, view, err := waitForLogSize(ctx, s.config, request.GetEndIndex(), catchUpWaitMs)
	if err != nil {
		return nil, err
	}
	endIndex := cmp.Or(request.GetEndIndex(), getLogSize(view))
	if endIndex > getLogSize(view) {
		return nil, newError(connect.CodeUnavailable, "validator is behind the reader: its log has %d entries, end_index is %d", getLogSize(view), endIndex)
	}
	if timeMs := backend.Replica.GetLedgerTimeMs(); timeMs < request.GetMinLedgerTimeMs() {
		return nil, newError(connect.CodeUnavailable, "validator is behind the reader: its ledger time is %d, min_ledger_time_ms is %d", timeMs, request.GetMinLedgerTimeMs())
	}
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceSearchProcedure)
	if err != nil {
		return nil, err
	}
	defer release()
	maxCount := int(min(cmp.Or(request.GetMaxCount(), maxSearchCount), maxSearchCount))
	result, err := backend.searchLog(ctx, query, request.GetFirstIndex(), endIndex, maxCount, time.Now().Add(searchTime))
	if err != nil {
		return nil, err
	}
	if isKeyPending && len(result.Indexes) > 0 { // The caller would take the earlier decision for that of the pending proposal.
		return nil, newError(connect.CodeUnavailable, "a later proposal with the idempotency key of entry %d is pending", result.Indexes[0])
	}
	response := &pb.SearchResponse{NextIndex: result.NextIndex, EndIndex: endIndex, IncludesUnmatched: query.GetIncludesUnmatched()}
	if index := backend.Replica.GetArchive().NewReader().GetFirstRetainedIndex(); index > request.GetFirstIndex() {
		if oldest, err := backend.readEntry(ctx, index); err != nil || query.GetFirstTimeMs() <= oldest.GetLedgerTimeMs() ||
			backend.Replica.GetArchive().MayHaveMisdatedEntry(request.GetFirstIndex(), index, query.GetFirstTimeMs()) {
			response.FirstRetainedIndex = index
		}
	}
	buildReceipt := func(index uint64) (*pb.Certificate, error) { return s.buildReceipt(ctx, backend, view, index) }
	if err := appendReceipts(response, result.Indexes, time.Now().Add(searchTime), buildReceipt); err != nil {
		return nil, err
	}
	return response, nil
}

// hasIndexedMatch reports whether the only entry that can match query is known, so that later ones do not matter.
func (s *service) hasIndexedMatch(ctx context.Context, query *pb.SearchQuery) bool {
	backend, view, err := getView(s.config)
	if err != nil {
		return false
	}
	entry, _, err := backend.findIndexedCandidate(ctx, query, getLogSize(view))
	return err == nil && entry != nil && entry.GetClaim() == nil
}

// findIndexedCandidate returns the entry below endIndex that the store's index has for query, or nil, and the end of the
// entries that a search must examine. Unless the entry is a claim, no other one can match.
func (b *Backend) findIndexedCandidate(ctx context.Context, query *pb.SearchQuery, endIndex uint64) (_ *pb.Entry, searchEndIndex uint64, _ error) {
	index, isFound, err := b.Replica.GetArchive().NewReader().FindIndexed(query, math.MaxUint64)
	if err != nil || !isFound || index >= endIndex {
		return nil, min(index, endIndex), err
	}
	entry, err := b.readEntry(ctx, index)
	if errors.Is(err, archive.ErrPruned) || entry.GetClaim() != nil { // Equal claims, such as two failures of one attempt, share an ID.
		return entry, endIndex, nil
	}
	return entry, 0, err
}

// appendReceipts ends the page after maxRangeBytes or at deadline, but not before its first match, because each receipt can take several
// reads of the object stores.
func appendReceipts(response *pb.SearchResponse, indexes []uint64, deadline time.Time, buildReceipt func(index uint64) (*pb.Certificate, error)) error {
	byteCount := 0
	for position, index := range indexes {
		if byteCount > maxRangeBytes || position > 0 && time.Now().After(deadline) {
			response.NextIndex = index
			break
		}
		switch certificate, err := buildReceipt(index); {
		case errors.Is(err, archive.ErrPruned): // Retention has just deleted the entry or its configuration.
			response.FirstRetainedIndex = max(response.FirstRetainedIndex, index+1)
		case err != nil:
			return err
		default:
			response.Certificates, byteCount = append(response.Certificates, certificate), byteCount+proto.Size(certificate)
		}
	}
	return nil
}

// searchLog examines entries from firstIndex until it has maxCount matches, reaches endIndex, or deadline has passed.
// A paced read also ends when its client has used its quota.
func (b *Backend) searchLog(ctx context.Context, query *pb.SearchQuery, firstIndex, endIndex uint64, maxCount int, deadline time.Time) (archive.SearchResult, error) {
	total := archive.SearchResult{NextIndex: endIndex}
	entry, limit, err := b.findIndexedCandidate(ctx, query, endIndex)
	if err != nil {
		return total, err
	}
	switch {
	case entry == nil || entry.GetIndex() < firstIndex:
	case entry.GetClaim() != nil: // A gate needs only the first match, so the later entries are left to the next page.
		limit = entry.GetIndex() + 1
		total.NextIndex = limit
	case search.Matches(query, entry):
		total.Indexes = []uint64{entry.GetIndex()}
	}
	for next := firstIndex; next < limit; {
		remainingCount := maxCount - len(total.Indexes)
		step, err := readHistory(ctx, b, func(r *archive.Reader) (archive.SearchResult, error) {
			return r.Search(query, next, limit, remainingCount)
		})
		if errors.Is(err, archive.ErrUnavailable) {
			if local, localErr := b.Replica.GetArchive().NewReader().SearchLocally(query, next, limit, remainingCount); localErr == nil {
				step, err = local, nil
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return total, err
		}
		total.Indexes, next = append(total.Indexes, step.Indexes...), step.NextIndex
		reader := getPacedReader(ctx)
		reader.chargeBytes(decodingFactor*step.ScannedBytes + foundReceiptBytes*len(step.Indexes))
		if next < limit && (len(total.Indexes) >= maxCount || time.Now().After(deadline) || reader.getDelay() > 0) {
			total.NextIndex = next
			break
		}
	}
	return total, nil
}
