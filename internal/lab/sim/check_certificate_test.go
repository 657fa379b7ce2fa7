package sim

import (
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// checkFullCertificates builds the full certificate of every decision from the finalized blocks, and verifies it.
func (c *checker) checkFullCertificates() {
	logSize, tree := c.checkpoint.GetHeader().GetCheckpoint().GetLogSize(), testonly.New(rfc6962.DefaultHasher)
	for _, decision := range c.entries {
		tree.AppendData(signing.Marshal(decision.Entry))
	}
	getBlock := func(height uint64) (*pb.Block, error) { return c.blocks[c.finalizedIDs[height-1]].Block, nil }
	for _, decision := range c.entries[:logSize] {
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
			c.failf("entry %d has no full certificate that verifies: %v", decision.Index, err)
		}
	}
}
