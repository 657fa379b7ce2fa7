package api

import (
	"cmp"
	"context"
	"errors"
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
	if request.GetEndIndex() == 0 && !s.hasIndexedMatch(query) {
		if err := s.barrier.requireCurrent(ctx, "log"); err != nil {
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
func (s *service) hasIndexedMatch(query *pb.SearchQuery) bool {
	backend, view, err := getView(s.config)
	if err != nil {
		return false
	}
	_, isFound, err := backend.Replica.GetArchive().NewReader().FindIndexed(query, getLogSize(view))
	return err == nil && isFound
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
func (b *Backend) searchLog(ctx context.Context, query *pb.SearchQuery, firstIndex, endIndex uint64, maxCount int, deadline time.Time) (archive.SearchResult, error) {
	total := archive.SearchResult{NextIndex: endIndex}
	limit, isFound, err := b.Replica.GetArchive().NewReader().FindIndexed(query, endIndex)
	if err != nil {
		return total, err
	} else if isFound {
		entry, err := b.readEntry(ctx, limit)
		if err == nil && limit >= firstIndex && search.Matches(query, entry) {
			total.Indexes = []uint64{limit}
		}
		return total, err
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
		if next < limit && (len(total.Indexes) >= maxCount || time.Now().After(deadline)) {
			total.NextIndex = next
			break
		}
	}
	return total, nil
}
