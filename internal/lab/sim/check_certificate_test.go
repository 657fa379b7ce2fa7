package sim

import (
	"fmt"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// checkFullCertificates builds the full certificate of every decision from the finalized blocks, and verifies it.
func (c *checker) checkFullCertificates() {
	if err := c.verifyFullCertificates(0, 0); err != nil {
		c.failf("%v", err)
	}
}

// verifyFullCertificates covers the decisions from firstIndex on, and uses only the blocks from firstHeight on.
func (c *checker) verifyFullCertificates(firstIndex, firstHeight uint64) error {
	return c.visitFullCertificates(c.listCertifiedEntries()[firstIndex:], firstHeight, func(*pb.Certificate) {})
}

func (c *checker) listCertifiedEntries() []*verify.Decision {
	return c.entries[:c.checkpoint.GetHeader().GetCheckpoint().GetLogSize()]
}

func (c *checker) visitFullCertificates(decisions []*verify.Decision, firstHeight uint64, visit func(*pb.Certificate)) error {
	logSize, tree := c.checkpoint.GetHeader().GetCheckpoint().GetLogSize(), testonly.New(rfc6962.DefaultHasher)
	for _, decision := range c.entries {
		tree.AppendData(signing.Marshal(decision.Entry))
	}
	getBlock := func(height uint64) (*pb.Block, error) {
		if height < firstHeight {
			return nil, fmt.Errorf("height %d is below firstHeight %d", height, firstHeight)
		}
		return c.blocks[c.finalizedIDs[height-1]].Block, nil
	}
	for _, decision := range decisions {
		if decision.Entry.GetDecision() == nil {
			continue
		}
		certificate := &pb.Certificate{
			Version: signing.FormatVersion, LogId: c.log.ID[:], Entry: decision.Entry, Checkpoint: c.checkpoint,
			InclusionProof: require.Value(tree.InclusionProof(decision.Index, logSize)), Evidence: c.requestsByID[decision.ProposalID].source.Bundle.GetEvidence(),
		}
		decision.Configuration.AttachExcerpt(certificate)
		err := c.verifier.AttachBallots(certificate, getBlock)
		if err == nil {
			_, err = c.verifier.VerifyCertificate(certificate)
		}
		if err != nil {
			return fmt.Errorf("entry %d has no full certificate that verifies: %w", decision.Index, err)
		}
		visit(certificate)
	}
	return nil
}
