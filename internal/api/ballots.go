package api

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/archive"
	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/ledger"
	"github.com/pilgrim-cloud/declog/internal/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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
		return err
	}
	certificate.Evidence = evidence
	log.AttachExcerpt(certificate)
	lease := getCaller(ctx).lease
	defer lease.releaseBytes() // The finished response is charged as a whole.
	if err := lease.addBytes(int64(proto.Size(evidence)) + ballot.MaxPayloadBytes); err != nil {
		return err
	}
	getBlock := func(height uint64) (*pb.Block, error) {
		return readHistory(ctx, backend, func(r *archive.Reader) (*pb.Block, error) { return r.GetBlock(height) })
	}
	if err := collectBallots(ctx, log, getBlock, certificate); err != nil {
		return err
	}
	return verify.New(backend.Log).PruneCertificate(certificate)
}

// ballotCollector finds the ballots about one proposal in finalized blocks.
type ballotCollector struct {
	log      *genesis.Log
	getBlock func(height uint64) (*pb.Block, error)
	// attemptIDs holds, for each block read so far, the IDs of its attempts by offset.
	attemptIDs map[uint64][]signing.Digest
	// positions are those of the proposal's attempts.
	positions map[ballot.Position]bool
}

// collectBallots adds to certificate the proposal's attempts and each ballot up to the decision that has a
// statement about one of them, a valid signature and a matching attempt_ids_digest.
func collectBallots(ctx context.Context, log *genesis.Log, getBlock func(uint64) (*pb.Block, error), certificate *pb.Certificate) error {
	collector := &ballotCollector{
		log: log, getBlock: getBlock,
		attemptIDs: map[uint64][]signing.Digest{}, positions: map[ballot.Position]bool{},
	}
	decision := certificate.GetEntry().GetDecision()
	seenAttempts, seenSignatures := map[signing.Digest]bool{}, map[string]bool{}
	proofBytes := 0
	for height := decision.GetFirstHeight(); height <= certificate.GetEntry().GetHeight(); height++ {
		batch, err := collector.readBatch(ctx, height)
		if err != nil {
			return err
		}
		for offset, attempt := range batch.Attempts {
			if proto.Equal(attempt.Attempt.GetSignedProposal().GetProposal(), decision.GetSignedProposal().GetProposal()) {
				collector.positions[ballot.Position{Height: height, Offset: uint32(offset)}] = true
				if !seenAttempts[attempt.ID] {
					seenAttempts[attempt.ID] = true
					certificate.Attempts = append(certificate.Attempts, attempt.Attempt)
				}
			}
		}
		for _, candidate := range batch.Ballots {
			signature := string(candidate.Signed.GetSignature())
			if seenSignatures[signature] {
				continue
			}
			proof, err := collector.buildProof(ctx, candidate.Signed, candidate.Ballot, height)
			if err != nil {
				return err
			}
			if proof == nil {
				continue
			}
			if proofBytes += proto.Size(proof); proofBytes > rpc.MaxBallotProofBytes {
				return fmt.Errorf("the ballots of entry %d exceed %d bytes", certificate.GetEntry().GetIndex(), rpc.MaxBallotProofBytes)
			}
			seenSignatures[signature] = true
			certificate.Ballots = append(certificate.Ballots, proof)
		}
	}
	return nil
}

func (c *ballotCollector) readBatch(ctx context.Context, height uint64) (*ledger.Batch, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	block, err := c.getBlock(height)
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	batch := ledger.DecodeBatch(block.GetPayload())
	ids := make([]signing.Digest, len(batch.Attempts))
	for offset, attempt := range batch.Attempts {
		ids[offset] = attempt.ID
	}
	c.attemptIDs[height] = ids
	return batch, nil
}

// buildProof returns nil for a ballot that says nothing about the proposal or whose statements the ledger ignored.
func (c *ballotCollector) buildProof(ctx context.Context, signed *pb.SignedBallot, body *pb.Ballot, blockHeight uint64) (*pb.BallotProof, error) {
	var reader ballot.Reader
	records, err := reader.Read(body.GetStatements())
	if err != nil || !slices.ContainsFunc(records, func(record ballot.Record) bool { return c.positions[record.Position] }) {
		return nil, nil
	}
	if _, err := ballot.Verify(c.log.Committee, signed); err != nil {
		return nil, nil
	}
	ids := make([]signing.Digest, len(records))
	proof := &pb.BallotProof{Ballot: signed, AttemptIds: make([][]byte, len(records))}
	for index, record := range records {
		position := record.Position
		if position.Height == 0 || position.Height >= blockHeight {
			return nil, nil
		}
		if _, isRead := c.attemptIDs[position.Height]; !isRead {
			if _, err := c.readBatch(ctx, position.Height); err != nil {
				return nil, err
			}
		}
		blockIDs := c.attemptIDs[position.Height]
		if uint64(position.Offset) >= uint64(len(blockIDs)) {
			return nil, nil
		}
		ids[index] = blockIDs[position.Offset]
		proof.AttemptIds[index] = ids[index][:]
	}
	if digest := ballot.HashAttemptIDs(ids); !bytes.Equal(digest[:], body.GetAttemptIdsDigest()) {
		return nil, nil
	}
	return proof, nil
}
