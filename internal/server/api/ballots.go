package api

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// completeCertificate turns a receipt into a full certificate.
func (s *service) completeCertificate(ctx context.Context, backend *Backend, certificate *pb.Certificate) error {
	evidence, err := retrieveEvidence(ctx, backend, certificate.GetEntry())
	if err != nil {
		return err
	}
	log, err := s.loadConfiguration(ctx, backend, certificate.GetEntry().GetConfiguration())
	if err != nil {
		return backend.reportIncompleteEntry(certificate.GetEntry(), err)
	}
	certificate.Evidence = evidence
	log.AttachExcerpt(certificate)
	lease := getCaller(ctx).lease
	defer lease.releaseBytes() // The finished response is charged as a whole.
	if err := lease.addBytes(int64(proto.Size(evidence)) + ballot.MaxPayloadBytes); err != nil {
		return err
	}
	return backend.reportIncompleteEntry(certificate.GetEntry(), s.slowCollections.attachBallots(ctx, certificate, backend.attachBallots))
}

// reportIncompleteEntry returns err, the result of reading a dependency of entry. If retention has deleted that,
// first_retained_index passes the entry before the caller is refused.
func (b *Backend) reportIncompleteEntry(entry *pb.Entry, err error) error {
	if errors.Is(err, archive.ErrPruned) {
		b.Replica.GetArchive().NewReader().SkipIncompleteEntry(entry)
	}
	return err
}

func (b *Backend) attachBallots(ctx context.Context, certificate *pb.Certificate) error {
	var batch []*pb.Block
	var batchHeight uint64
	entry := certificate.GetEntry()
	getBlock := func(height uint64) (*pb.Block, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-b.Stopped:
			return nil, ingress.ErrUnavailable
		default:
		}
		if height < entry.GetDecision().GetFirstHeight() { // Only the later blocks are read in sequence.
			return readHistory(ctx, b, func(r *archive.Reader) (*pb.Block, error) { return r.GetBlock(height) })
		}
		if height < batchHeight || height-batchHeight >= uint64(len(batch)) {
			blocks, err := readHistory(ctx, b, func(r *archive.Reader) ([]*pb.Block, error) {
				return r.GetBlocks(height, max(height, entry.GetHeight())+1)
			})
			if err != nil {
				return nil, err
			}
			batch, batchHeight = blocks, height
		}
		getPacedReader(ctx).chargeBytes(decodingFactor * proto.Size(batch[height-batchHeight]))
		return batch[height-batchHeight], nil
	}
	return verify.New(b.Log).AttachBallots(certificate, getBlock)
}
