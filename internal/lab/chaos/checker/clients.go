package checker

import "github.com/pilgrim-cloud/declog/internal/lab/chaos/history"

// checkSubmissions compares the answers to proposers with the final log.
func (c *checker) checkSubmissions() {
	decidedProposals := map[idempotencyKey]history.Digest{}
	for index, entry := range c.log {
		if entry.isGovernance || entry.claim != nil {
			continue
		}
		_, isRepeated := decidedProposals[entry.key]
		c.assertTrue(OneDecisionPerKey, !isRepeated, "entry %d is a second decision on key %q of client %s", index, entry.key.key, entry.key.client)
		decidedProposals[entry.key] = entry.id
	}
	sentProposals, reusedKeys := map[idempotencyKey]history.Digest{}, map[idempotencyKey]bool{}
	for _, submission := range c.history.Submissions {
		key := idempotencyKey{submission.Client, submission.Key}
		if other, isKnown := sentProposals[key]; isKnown && other != submission.ProposalID {
			reusedKeys[key] = true
		}
		sentProposals[key] = submission.ProposalID
	}

	for _, submission := range c.history.Submissions {
		c.report.Results[submission.Result]++
		key := idempotencyKey{submission.Client, submission.Key}
		decidedID, isDecided := decidedProposals[key]
		switch submission.Result {
		case history.Decided:
			c.checkDecidedSubmission(submission)
		case history.Stored:
			c.assertTrue(NothingLost, isDecided && decidedID == submission.ProposalID, "proposal %s was confirmed as stored, and has no entry", submission.ProposalID)
		case history.KeyConflict:
			c.assertTrue(OneDecisionPerKey, reusedKeys[key] || (isDecided && decidedID != submission.ProposalID),
				"key %q of client %s received a conflict, and no other proposal has it", key.key, key.client)
		case history.Denied:
			c.assertTrue(AccessControlled, c.wasRevoked(submission), "client %s was denied at %d, when it was registered: %s", submission.Client, submission.EndedMs, submission.Error)
		case history.TimedOut, history.Throttled: // See checkThrottling.
		default:
			c.assertTrue(CommitsResume, false, "proposal %s received an error that is not retryable: %s", submission.ProposalID, submission.Error)
		}
	}
	for _, action := range c.history.Actions {
		if c.checkReceipt(&action.Receipt) {
			c.assertTrue(Governed, c.log[action.Receipt.Index].id == action.ActionID, "action %s received the receipt of entry %d", action.ActionID, action.Receipt.Index)
		}
	}
}

// wasRevoked reports whether the client had no key during the submission, or within ResumeDeadline before it.
func (c *checker) wasRevoked(submission *history.Submission) bool {
	for sequence, candidate := range c.configurations {
		isReplaced := sequence+1 < len(c.configurations) && c.configurations[sequence+1].installedAtMs+resumeDeadlineMs < submission.SentMs
		if candidate.clients[submission.Client] == nil && candidate.installedAtMs <= submission.EndedMs && !isReplaced {
			return true
		}
	}
	return false
}

// checkProbes checks that no probe was served, and that each validator denied each kind of probe at least once.
func (c *checker) checkProbes() {
	type probeKey struct {
		validator int
		name      string
	}
	isDenied := map[probeKey]bool{}
	for _, probe := range c.history.Probes {
		if !probe.IsServed && probe.Error == "" {
			isDenied[probeKey{probe.Validator, probe.Name}] = true
		}
	}
	for _, probe := range c.history.Probes {
		if probe.Error != "" {
			c.assertTrue(AccessControlled, isDenied[probeKey{probe.Validator, probe.Name}], "validator %d never denied the request %q: %s", probe.Validator, probe.Name, probe.Error)
			continue
		}
		c.assertTrue(AccessControlled, !probe.IsServed, "validator %d served the request %q at %d", probe.Validator, probe.Name, probe.TimeMs)
	}
}

func (c *checker) checkDecidedSubmission(submission *history.Submission) {
	receipt := submission.Receipt
	if c.assertTrue(Certified, receipt != nil, "proposal %s was decided without a receipt", submission.ProposalID) && c.checkReceipt(receipt) {
		c.assertTrue(Certified, c.log[receipt.Index].id == submission.ProposalID,
			"proposal %s received the receipt of entry %d, which decides another proposal", submission.ProposalID, receipt.Index)
	}
}

// checkReceipt reports whether a signed checkpoint covers the receipt's entry, and the final log holds it.
func (c *checker) checkReceipt(receipt *history.Receipt) bool {
	index := receipt.Index
	return c.assertTrue(Certified, index < c.checkpoints[receipt.BlockID].GetLogSize(), "no checkpoint covers the receipt of entry %d", index) &&
		c.assertTrue(NothingLost, index < uint64(len(c.log)), "entry %d has a receipt, and the final log has %d entries", index, len(c.log)) &&
		c.assertTrue(NoFork, c.log[index].leafHash == receipt.LeafHash, "a receipt of entry %d differs from the final log", index)
}

// checkReads compares the answers to followers and random readers with the final log.
func (c *checker) checkReads() {
	nextIndexes := map[string]uint64{}
	for _, followed := range c.history.FollowedEntries {
		follower, index := followed.Follower, followed.ExpectedIndex
		isNext := index == nextIndexes[follower] && index < uint64(len(c.log)) && followed.LeafHash == c.log[index].leafHash
		c.assertTrue(OrderedReads, isNext, "follower %s did not receive entry %d next %s", follower, nextIndexes[follower], followed.Error)
		nextIndexes[follower] = index + 1
	}
	for _, miss := range c.history.Misses {
		c.assertTrue(NothingLost, false, "validator %d answered a request for entry %d at %d with: %s", miss.Validator, miss.Index, miss.TimeMs, miss.Error)
	}
	for _, read := range c.history.Reads {
		if c.checkReceipt(&read.Receipt) {
			checkpoint := c.checkpoints[read.BlockID]
			root, isWellFormed := computeRootFromProof(read.LeafHash, read.Index, checkpoint.GetLogSize(), read.InclusionProof)
			c.assertTrue(OrderedReads, isWellFormed && isEqualDigest(root, checkpoint.GetLogRoot()),
				"validator %d served a wrong inclusion proof for entry %d", read.Validator, read.Index)
		}
	}
}
