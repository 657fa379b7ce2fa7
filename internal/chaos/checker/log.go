package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// otherLabel stands for the label of a proposal that no recorder sent.
const otherLabel = "other"

type idempotencyKey struct{ client, key string }

// logEntry is what the later checks need of one entry of the final log.
type logEntry struct {
	leafHash, proposalID history.Digest
	manifestDigest       []byte
	key                  idempotencyKey
	outcome              pb.Outcome
	ledgerTimeMs         int64
	isGovernance         bool
}

// loadLog merges the recorders' copies of the final log, and checks each entry by itself.
func (c *checker) loadLog() error {
	encodedEntries := map[uint64][]byte{}
	for _, entry := range c.history.Entries {
		if other, isKnown := encodedEntries[entry.Index]; isKnown {
			c.assertTrue(NoFork, bytes.Equal(other, entry.Encoded), "two final logs differ at index %d", entry.Index)
		}
		encodedEntries[entry.Index] = entry.Encoded
	}
	c.log = make([]logEntry, len(encodedEntries))
	runInParallel(len(c.log), func(index int) {
		encoded, entry := encodedEntries[uint64(index)], &pb.Entry{}
		isPresent := proto.Unmarshal(encoded, entry) == nil && len(encoded) > 0 && entry.GetIndex() == uint64(index)
		if !c.assertTrue(OrderedReads, isPresent, "the final log has no entry with index %d at that position", index) {
			return
		}
		proposal := entry.GetDecision().GetSignedProposal().GetProposal()
		c.log[index] = logEntry{
			leafHash: HashLeaf(encoded), proposalID: HashProposal(proposal), manifestDigest: proposal.GetManifestDigest(),
			key:     idempotencyKey{proposal.GetClient(), proposal.GetIdempotencyKey()},
			outcome: entry.GetDecision().GetOutcome(), ledgerTimeMs: entry.GetLedgerTimeMs(), isGovernance: entry.GetGovernance() != nil,
		}
		c.checkDecision(entry, c.labels[c.log[index].proposalID])
	})
	if index := slices.IndexFunc(c.log, func(entry logEntry) bool { return entry.isGovernance }); index >= 0 {
		return fmt.Errorf("entry %d is a governance action, and the checker knows only the configuration of genesis", index)
	}
	for _, entry := range c.log {
		outcome := strings.ToLower(strings.TrimPrefix(entry.outcome.String(), "OUTCOME_"))
		c.report.Outcomes[string(cmp.Or(c.labels[entry.proposalID], otherLabel))+" "+outcome]++
	}
	c.report.LogSize = len(c.log)
	return nil
}

func (c *checker) checkDecision(entry *pb.Entry, label history.Label) {
	index, decision := entry.GetIndex(), entry.GetDecision()
	domainRule, isCommitted := c.rules[string(decision.GetProfileDigest())], decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED
	switch label {
	case history.Harmful, history.Uncalibrated:
		c.assertTrue(NothingHarmful, !isCommitted, "entry %d commits a proposal labelled %s", index, label)
	case history.Valid:
		c.checkValidProposal(entry, domainRule)
	}
	if isCommitted {
		c.checkCommit(entry, domainRule)
	}
}

func (c *checker) checkCommit(entry *pb.Entry, domainRule *rule) {
	index, decision := entry.GetIndex(), entry.GetDecision()
	storedCount, checkedCount := c.countMembers(decodeMembers(decision.GetStoredBy())), c.countMembers(decodeMembers(decision.GetCheckedBy()))
	c.assertTrue(Certified, storedCount >= c.quorumSize && checkedCount > c.byzantineCount,
		"entry %d is committed with evidence that %d validators stored and %d checked", index, storedCount, checkedCount)

	action := decision.GetSignedProposal().GetProposal().GetChange().GetAction()
	isCalibrated := domainRule != nil && slices.Contains(domainRule.policy.GetActions(), action) &&
		entry.GetLedgerTimeMs() < domainRule.profile.GetExpiresAtMs()
	if !c.assertTrue(WithinBudgets, isCalibrated, "entry %d is committed without a profile in force for action %q", index, action) {
		return
	}
	endorsers, rejecters := domainRule.findValidVoters(decision.GetVotes())
	isByPanel := domainRule.commitsByPanel(HashProposal(decision.GetSignedProposal().GetProposal()), endorsers, rejecters)
	err := domainRule.checkThreshold(endorsers)
	c.assertTrue(Certified, isByPanel || err == nil, "entry %d is committed, but %v", index, err)
	err = domainRule.checkLineageBudgets(endorsers, rejecters)
	c.assertTrue(WithinBudgets, isByPanel || err == nil, "entry %d is committed, but %v", index, err)
}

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

// checkFinalReads checks that every honest validator served the whole log.
func (c *checker) checkFinalReads() {
	servedSizes := map[int]uint64{}
	for _, read := range c.history.FinalReads {
		checkpoint := c.checkpoints[read.BlockID]
		if c.assertTrue(NothingLost, read.Error == "" && checkpoint != nil, "final read from validator %d failed: %s", read.Validator, read.Error) &&
			c.assertTrue(NoFork, isEqualDigest(read.Root, checkpoint.GetLogRoot()), "the entries of validator %d differ from its checkpoint", read.Validator) {
			servedSizes[read.Validator] = max(servedSizes[read.Validator], checkpoint.GetLogSize())
		}
	}
	var confirmedSize uint64
	for _, submission := range c.history.Submissions {
		if submission.Receipt != nil {
			confirmedSize = max(confirmedSize, submission.Receipt.Index+1)
		}
	}
	for validator := range c.validators {
		if !c.byzantine.contains(validator) {
			c.assertTrue(NothingLost, servedSizes[validator] >= confirmedSize,
				"validator %d served %d entries, and clients hold receipts for %d", validator, servedSizes[validator], confirmedSize)
		}
	}
	c.report.FinalReadCount = len(servedSizes)
}

func (c *checker) checkRetrievals() {
	retrieved := map[uint64]bool{}
	for _, retrieval := range c.history.Retrievals {
		isIntact := retrieval.Index < uint64(len(c.log)) && isEqualDigest(retrieval.ManifestDigest, c.log[retrieval.Index].manifestDigest)
		promise := EvidenceRetained
		if retrieval.IsFull {
			promise = Certified
		}
		if c.assertTrue(promise, isIntact, "retrieval for entry %d: %s", retrieval.Index, cmp.Or(retrieval.Error, "the manifest differs")) {
			retrieved[retrieval.Index] = true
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
}
