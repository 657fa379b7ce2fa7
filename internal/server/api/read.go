package api

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// Limits of one ReadLog response.
const (
	maxRangeCount = 4096
	maxRangeBytes = 2 << 20
	// maxRangeStripes archived stripes share one round trip to the object stores.
	maxRangeStripes = 12
)

// catchUpWaitMs covers the few blocks by which a healthy validator can trail the one that a reader last used.
const catchUpWaitMs = 250

func (s *service) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	if request.GetRequireCurrent() {
		if err := s.barrier.requireCurrent(ctx, "log"); err != nil {
			return nil, err
		}
	}
	firstIndex, knownSize := request.GetFirstIndex(), request.GetKnownLogSize()
	backend, view, err := waitForLogSize(ctx, s.config, max(firstIndex+1, knownSize), request.GetWaitMs())
	if err == nil && getLogSize(view) < knownSize {
		backend, view, err = waitForLogSize(ctx, s.config, knownSize, catchUpWaitMs)
	}
	if err != nil {
		return nil, err
	}
	logSize := getLogSize(view)
	if logSize < knownSize {
		return nil, fmt.Errorf("validator is behind the reader: its log has %d entries, known_log_size is %d", logSize, knownSize)
	}
	response := &pb.ReadLogResponse{Checkpoint: view.Certificate}
	if knownSize > 0 && knownSize < logSize {
		prove := func(r *archive.Reader) ([][]byte, error) { return r.ProveConsistency(knownSize, logSize) }
		if response.ConsistencyProof, err = readHistory(ctx, backend, prove); err != nil {
			return nil, fmt.Errorf("prove consistency from size %d: %w", knownSize, err)
		}
	}
	if firstIndex < logSize {
		release, err := getCaller(ctx).lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceReadLogProcedure)
		if err != nil {
			return nil, err
		}
		defer release()
		count := min(logSize-firstIndex, maxRangeCount)
		if maxCount := request.GetMaxCount(); maxCount > 0 {
			count = min(count, uint64(maxCount))
		}
		for _, stripeCount := range []int{maxRangeStripes, 1} { // An unavailable stripe must not hide those before it.
			read := func(r *archive.Reader) (*pb.EntryRange, error) {
				return r.GetEntryStripes(firstIndex, count, maxRangeBytes, logSize, stripeCount)
			}
			if response.Range, err = readHistory(ctx, backend, read); err == nil || ctx.Err() != nil {
				break
			}
		}
		if err != nil {
			return nil, fmt.Errorf("read entries from index %d: %w", firstIndex, err)
		}
	}
	return response, nil
}

// requireEntry returns a backend whose view covers index, or not_found if no validator had the entry before the call.
func (s *service) requireEntry(ctx context.Context, index uint64) (*Backend, *execution.View, error) {
	backend, view, err := s.waitForEntry(ctx, index, 0)
	if connect.CodeOf(err) == connect.CodeNotFound {
		if err = s.barrier.confirmAbsence(ctx, err); err == nil {
			backend, view, err = s.waitForEntry(ctx, index, 0)
		}
	}
	return backend, view, err
}

func (s *service) GetEvidence(ctx context.Context, request *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	if request.GetItemName() == "" && (request.GetOffset() != 0 || request.GetMaxBytes() != 0) {
		return nil, newError(connect.CodeInvalidArgument, "offset and max_bytes require item_name")
	}
	backend, _, err := s.requireEntry(ctx, request.GetIndex())
	if err != nil {
		return nil, err
	}
	entry, err := backend.readEntry(ctx, request.GetIndex())
	if err != nil {
		return nil, err
	}
	if err := checkReviewerAccess(getCaller(ctx).client, entry); err != nil {
		return nil, err
	}
	evidence, err := retrieveEvidence(ctx, backend, entry)
	if err != nil {
		return nil, err
	}
	response := &pb.GetEvidenceResponse{Manifest: evidence.GetManifest()}
	var items []*pb.Item
	switch name := request.GetItemName(); {
	case request.GetManifestOnly():
	case name == "":
		response.Contents, items = evidence.GetContents(), evidence.GetManifest().GetItems()
	default:
		position := slices.IndexFunc(evidence.GetManifest().GetItems(), func(item *pb.Item) bool { return item.GetName() == name })
		if position < 0 {
			return nil, newError(connect.CodeNotFound, "the evidence of entry %d has no item named %q", entry.GetIndex(), name)
		}
		content := evidence.GetContents()[position]
		if request.GetOffset() > uint64(len(content)) {
			return nil, newError(connect.CodeInvalidArgument, "offset is %d, but item %q has %d bytes", request.GetOffset(), name, len(content))
		}
		if content = content[request.GetOffset():]; request.GetMaxBytes() != 0 {
			content = content[:min(request.GetMaxBytes(), uint64(len(content)))]
		}
		response.Contents, items = [][]byte{content}, evidence.GetManifest().GetItems()[position:position+1]
	}
	if err := backend.checkNotRedacted(entry.GetIndex(), items...); err != nil {
		return nil, err
	}
	return response, nil
}

// retrieveEvidence restores an entry's bundle. The caller pays for its packed size during the retrieval.
func retrieveEvidence(ctx context.Context, backend *Backend, entry *pb.Entry) (*pb.Evidence, error) {
	if entry.GetDecision() == nil {
		return nil, newError(connect.CodeInvalidArgument, "entry %d is a claim or a governance action and has no evidence", entry.GetIndex())
	}
	if err := backend.checkBundleNotRedacted(entry); err != nil {
		return nil, err
	}
	lease := getCaller(ctx).lease
	release, err := lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceGetEvidenceProcedure)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := lease.addBytes(int64(entry.GetDecision().GetEncoding().GetPackedSize())); err != nil {
		return nil, err
	}
	defer lease.releaseBytes()
	// A retrieval cannot be canceled, so it keeps the slot and the lease until it ends.
	restored, err := callOnLoop(context.WithoutCancel(ctx), backend, func(done func(*bundle.Bundle, error)) {
		backend.Replica.RetrieveBundle(entry, done)
	})
	if err != nil {
		return nil, fmt.Errorf("restore the evidence of entry %d: %w", entry.GetIndex(), err)
	}
	pullBytes := shardRequestBytes * backend.Log.Committee.GetFaultTolerance()
	getPacedReader(ctx).chargeBytes(pullBytes + decodingFactor*int(restored.GetSize()))
	return restored.GetEvidence(), nil
}
