package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkCheckpoints checks that each checkpoint that a client received is signed, and is a prefix of the final log.
func (c *checker) checkCheckpoints() {
	certificates := make([]*pb.QuorumCertificate, len(c.history.Checkpoints))
	runInParallel(len(certificates), func(position int) {
		certificate := &pb.QuorumCertificate{}
		err := cmp.Or(proto.Unmarshal(c.history.Checkpoints[position].Certificate, certificate), c.verifyCheckpoint(certificate))
		c.assertTrue(Certified, err == nil, "checkpoint at height %d: %v", certificate.GetHeader().GetHeight(), err)
		certificates[position] = certificate
	})
	slices.SortFunc(certificates, func(a, b *pb.QuorumCertificate) int {
		return cmp.Compare(a.GetHeader().GetCheckpoint().GetLogSize(), b.GetHeader().GetCheckpoint().GetLogSize())
	})
	c.checkpoints = map[history.Digest]*pb.Checkpoint{}
	var tree Tree
	for _, certificate := range certificates {
		checkpoint := certificate.GetHeader().GetCheckpoint()
		c.checkpoints[HashBlock(certificate)] = checkpoint
		size := checkpoint.GetLogSize()
		if !c.assertTrue(NothingLost, size <= uint64(len(c.log)), "a checkpoint covers %d entries, and the final log has %d", size, len(c.log)) {
			continue
		}
		for tree.GetSize() < size {
			tree.AppendLeaf(c.log[tree.GetSize()].leafHash)
		}
		c.assertTrue(NoFork, size == 0 || isEqualDigest(tree.ComputeRoot(), checkpoint.GetLogRoot()),
			"the checkpoint of %d entries is not a prefix of the final log", size)
	}
}

// verifyCheckpoint applies the committee of the checkpoint's epoch, which may certify no entry of a later one.
func (c *checker) verifyCheckpoint(certificate *pb.QuorumCertificate) error {
	header := certificate.GetHeader()
	first := slices.IndexFunc(c.configurations, func(candidate *configuration) bool { return candidate.epoch == header.GetEpoch() })
	if first < 0 {
		return fmt.Errorf("no entry begins its epoch %d", header.GetEpoch())
	}
	minSize, maxSize, size := c.configurations[first].firstIndex, uint64(math.MaxUint64), header.GetCheckpoint().GetLogSize()
	if next := slices.IndexFunc(c.configurations, func(candidate *configuration) bool { return candidate.epoch > header.GetEpoch() }); next >= 0 {
		maxSize = c.configurations[next].firstIndex
	}
	c.assertTrue(EpochsSeparate, minSize <= size && size <= maxSize, "a checkpoint of epoch %d covers %d entries, expected %d to %d", header.GetEpoch(), size, minSize, maxSize)
	return c.configurations[first].verifyQuorum(certificate)
}

// checkFinalReads checks that every honest validator served the whole log.
func (c *checker) checkFinalReads() {
	servedSizes, coldCounts := map[int]uint64{}, map[int]uint64{}
	for _, read := range c.history.FinalReads {
		checkpoint := c.checkpoints[read.BlockID]
		if c.assertTrue(NothingLost, read.Error == "" && checkpoint != nil, "final read from validator %d failed: %s", read.Validator, read.Error) &&
			c.assertTrue(NoFork, isEqualDigest(read.Root, checkpoint.GetLogRoot()), "the entries of validator %d differ from its checkpoint", read.Validator) {
			servedSizes[read.Validator] = max(servedSizes[read.Validator], checkpoint.GetLogSize())
			coldCounts[read.Validator] = max(coldCounts[read.Validator], read.ColdCount)
		}
	}
	var confirmedSize uint64
	for _, submission := range c.history.Submissions {
		if submission.Receipt != nil {
			confirmedSize = max(confirmedSize, submission.Receipt.Index+1)
		}
	}
	for validator, member := range c.getLatestConfiguration().validators {
		if !c.byzantineNames[member.GetName()] {
			c.report.ColdReadCount += coldCounts[validator]
			c.assertTrue(NothingLost, servedSizes[validator] >= confirmedSize,
				"validator %d served %d entries, and clients hold receipts for %d", validator, servedSizes[validator], confirmedSize)
		}
	}
	c.report.FinalReadCount = len(servedSizes)
}

func (c *checker) checkRetrievals() {
	retrieved := map[uint64]bool{} // The value is true for a cold retrieval.
	for _, retrieval := range c.history.Retrievals {
		isIntact := retrieval.Index < uint64(len(c.log)) && isEqualDigest(retrieval.ManifestDigest, c.log[retrieval.Index].manifestDigest)
		promise := EvidenceRetained
		if retrieval.IsFull {
			promise = Certified
		}
		if c.assertTrue(promise, isIntact, "retrieval for entry %d: %s", retrieval.Index, cmp.Or(retrieval.Error, "the manifest differs")) && !retrieval.IsUnderLoad {
			retrieved[retrieval.Index] = retrieved[retrieval.Index] || retrieval.IsCold
		}
	}
	committedCount := 0
	for _, entry := range c.log {
		if entry.outcome == pb.Outcome_OUTCOME_COMMITTED {
			committedCount++
		}
	}
	expectedCount := min(c.history.Runs[0].EvidenceSampleSize, committedCount)
	c.assertTrue(EvidenceRetained, len(retrieved) >= expectedCount, "the evidence of %d entries was retrieved, expected %d", len(retrieved), expectedCount)
	c.report.RetrievalCount = len(retrieved)
	for _, isCold := range retrieved {
		if isCold {
			c.report.ColdRetrievalCount++
		}
	}
}
