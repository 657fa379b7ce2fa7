package api

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// Limits of one GetEvidenceBatch call.
const (
	maxBatchIndexes = 256
	// maxBatchPackedBytes is below the least limit of one read of the archive.
	maxBatchPackedBytes   = 2 << 20
	maxBatchResponseBytes = 5 << 20
)

func (s *service) GetEvidenceBatch(ctx context.Context, request *pb.GetEvidenceBatchRequest) (*pb.GetEvidenceBatchResponse, error) {
	indexes := request.GetIndexes()
	if len(indexes) == 0 || len(indexes) > maxBatchIndexes || !slices.IsSorted(indexes) || len(slices.Compact(slices.Clone(indexes))) < len(indexes) {
		return nil, newError(connect.CodeInvalidArgument, "indexes has %d elements, expected 1 to %d distinct ones in ascending order", len(indexes), maxBatchIndexes)
	}
	backend, _, err := s.requireEntry(ctx, indexes[len(indexes)-1])
	if err != nil {
		return nil, err
	}
	origin := getCaller(ctx)
	release, err := origin.lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceGetEvidenceBatchProcedure)
	if err != nil {
		return nil, err
	}
	defer release()
	defer origin.lease.releaseBytes() // The finished response is charged as a whole.
	entries, err := backend.selectBatchEntries(ctx, indexes)
	if err != nil {
		return nil, err
	}
	packed, err := backend.retrievePackedBundles(ctx, entries)
	if err != nil {
		return nil, err
	}
	response := &pb.GetEvidenceBatchResponse{}
	if err := s.batchQueue.runTask(ctx, origin.client.Name, func() (err error) {
		response.Evidence, err = backend.unpackBatch(origin.lease, entries, packed, request.GetManifestOnly())
		return err
	}); err != nil {
		return nil, err
	}
	for position, evidence := range response.GetEvidence() { // A redaction may have taken effect during the retrieval.
		entry, servedItems := entries[position], evidence.GetManifest().GetItems()[:len(evidence.GetContents())]
		if entry != nil && (backend.checkBundleNotRedacted(entry) != nil || backend.checkNotRedacted(entry.GetIndex(), servedItems...) != nil) {
			response.Evidence[position] = &pb.Evidence{}
		}
	}
	return response, nil
}

// selectBatchEntries returns an element for each of a nonempty prefix of indexes, which is nil if the batch leaves the entry out.
// It charges the packed sizes to the caller.
func (b *Backend) selectBatchEntries(ctx context.Context, indexes []uint64) (entries []*pb.Entry, err error) {
	var totalBytes uint64
	var page [][]byte
	var firstIndex uint64
	for _, index := range indexes {
		if index-firstIndex >= uint64(len(page)) {
			nearCount, _ := slices.BinarySearch(indexes, index+maxBatchIndexes)
			read := func(r *archive.Reader) ([][]byte, error) {
				return r.GetEntries(index, indexes[nearCount-1]+1-index, maxRangeBytes)
			}
			if page, err = readHistory(ctx, b, read); err != nil {
				return nil, fmt.Errorf("read entries from index %d: %w", index, err)
			}
			firstIndex = index
		}
		entry := &pb.Entry{}
		if err := signing.Unmarshal(page[index-firstIndex], entry); err != nil {
			return nil, fmt.Errorf("decode entry %d: %w", index, err)
		}
		packedSize := entry.GetDecision().GetEncoding().GetPackedSize()
		if entry.GetDecision() == nil || packedSize > maxBatchPackedBytes || b.checkBundleNotRedacted(entry) != nil {
			entry, packedSize = nil, 0
		}
		if totalBytes+packedSize > maxBatchPackedBytes {
			break
		}
		entries, totalBytes = append(entries, entry), totalBytes+packedSize
	}
	return entries, getCaller(ctx).lease.addBytes(int64(totalBytes))
}

// retrievePackedBundles returns the bundles by index, without the unavailable ones. It takes sealed ones from the archive
// even within the hot window, because adjacent bundles need only one request for each shard there.
func (b *Backend) retrievePackedBundles(ctx context.Context, entries []*pb.Entry) (map[uint64][]byte, error) {
	var sealedIndexes []uint64
	var unsealed []*pb.Entry
	sealedSize := b.Replica.GetArchive().NewReader().Catalog.GetEnd().Index
	for _, entry := range entries {
		if entry != nil && entry.GetIndex() < sealedSize {
			sealedIndexes = append(sealedIndexes, entry.GetIndex())
		} else if entry != nil {
			unsealed = append(unsealed, entry)
		}
	}
	packed := map[uint64][]byte{}
	// GetEvidence also tries the hot tier, and reports the error.
	if sealed, err := readHistory(ctx, b, func(r *archive.Reader) ([][]byte, error) { return r.GetPackedBundles(sealedIndexes) }); err == nil {
		for position, index := range sealedIndexes {
			packed[index] = sealed[position]
		}
	}
	if len(unsealed) == 0 || ctx.Err() != nil {
		return packed, ctx.Err()
	}
	// A retrieval cannot be canceled, so it keeps the slot and the lease until it ends.
	return callOnLoop(context.WithoutCancel(ctx), b, func(done func(map[uint64][]byte, error)) {
		outstandingCount := len(unsealed)
		for _, entry := range unsealed {
			b.Replica.GetEvidenceService().RetrievePacked(entry, func(restored []byte, err error) {
				if err == nil {
					packed[entry.GetIndex()] = restored
				}
				if outstandingCount--; outstandingCount == 0 {
					done(packed, nil)
				}
			})
		}
	})
}

// unpackBatch returns the evidence of a nonempty prefix of entries. It charges each bundle before it decompresses that.
func (b *Backend) unpackBatch(charged *lease, entries []*pb.Entry, packed map[uint64][]byte, isManifestOnly bool) (batch []*pb.Evidence, _ error) {
	service, totalBytes := b.Replica.GetEvidenceService(), 0
	for position, entry := range entries {
		if batch = append(batch, &pb.Evidence{}); entry == nil || packed[entry.GetIndex()] == nil {
			continue
		}
		data, digest := packed[entry.GetIndex()], governance.IdentifyBundle(entry).GetManifestDigest()
		manifest, err := service.UnpackManifest(data, digest)
		byteCount := proto.Size(manifest)
		for _, item := range manifest.GetItems() {
			if !isManifestOnly {
				byteCount += int(item.GetSize())
			}
		}
		if err != nil || byteCount > maxBatchResponseBytes {
			continue
		}
		if totalBytes += byteCount; totalBytes > maxBatchResponseBytes {
			return batch[:position], nil
		}
		if err := charged.addBytes(int64(byteCount)); err != nil {
			return nil, err
		}
		if isManifestOnly {
			batch[position].Manifest = manifest
		} else if unpacked, err := service.Unpack(data, digest); err == nil {
			batch[position] = unpacked.GetEvidence()
		}
	}
	return batch, nil
}
