package checker

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkDecision checks the entry at index by itself, under the configuration that it pinned.
func (c *checker) checkDecision(index int) {
	summary := &c.log[index]
	if summary.isGovernance || summary.claim != nil || summary.encoded == nil {
		return
	}
	entry := summary.decodeEntry()
	decision, pinned := entry.GetDecision(), c.findPinnedConfiguration(entry, summary.current)
	domainRule, isCommitted := pinned.rules[string(decision.GetProfileDigest())], decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED
	c.checkProposer(entry, summary, pinned)
	c.checkWaiver(entry, summary.waiver)
	isAborted := c.checkAbortReason(entry, summary, pinned)
	switch label := c.labels[summary.id]; {
	case label == history.Harmful || label == history.Uncalibrated || label == history.Canary:
		c.assertTrue(NothingHarmful, !isCommitted, "entry %d commits a proposal labelled %s", index, label)
	case label == history.Valid && !isAborted:
		c.checkValidProposal(entry, domainRule)
	}
	if isCommitted {
		c.checkCommit(entry, summary, pinned, domainRule)
	}
	rejecters := newMembers()
	if domainRule != nil {
		_, rejecters = domainRule.findValidVoters(decision.GetVotes())
	}
	if decision.GetOutcome() == pb.Outcome_OUTCOME_REFUSED {
		c.assertTrue(Certified, domainRule != nil && domainRule.isRefused(rejecters), "entry %d is refused with too few valid rejections", index)
	}
	summary.hasVotes = decision.GetVotes() != nil
	summary.hasDissent = pinned.countMembers(rejecters) > 0 || pinned.countMembers(decodeMembers(decision.GetVotes().GetRejectedBy())) > pinned.byzantineCount
}

// findPinnedConfiguration returns the configuration that was in force at the admission, which the entry must name.
// A block's governance actions precede its admissions.
func (c *checker) findPinnedConfiguration(entry *pb.Entry, current *configuration) *configuration {
	pinned, firstHeight := current, entry.GetDecision().GetFirstHeight()
	for pinned.height > firstHeight {
		pinned = c.configurations[pinned.reference.GetSequence()-1]
	}
	c.assertTrue(Governed, proto.Equal(entry.GetConfiguration(), pinned.reference), "entry %d names configuration %d, and was admitted at height %d under configuration %d",
		entry.GetIndex(), entry.GetConfiguration().GetSequence(), firstHeight, pinned.reference.GetSequence())
	c.assertTrue(EpochsSeparate, pinned.epoch == current.epoch, "entry %d has votes of epoch %d in epoch %d", entry.GetIndex(), pinned.epoch, current.epoch)
	return pinned
}

func (c *checker) checkProposer(entry *pb.Entry, summary *logEntry, pinned *configuration) {
	signed := entry.GetDecision().GetSignedProposal()
	key, expiry := pinned.findProposerKey(signed.GetProposal()), binary.BigEndian.AppendUint64(nil, uint64(signed.GetExpiresAtMs()))
	kind, parts := "proposal", [][]byte{summary.id[:], expiry}
	if len(signed.GetSaltDigest()) > 0 {
		kind, parts = "salted-proposal", append(parts, signed.GetSaltDigest())
	}
	c.assertTrue(AccessControlled, pinned.verifySignature(key, signed.GetSignature(), kind, 0, parts...),
		"entry %d lacks the signature of a client that may propose its change", entry.GetIndex())
	isCanary := slices.Contains(pinned.clients[signed.GetProposal().GetClient()].GetRoles(), pb.Role_ROLE_CANARY)
	c.assertTrue(NothingHarmful, isCanary == (summary.outcome == pb.Outcome_OUTCOME_CANARY),
		"entry %d has %s, and its client has the canary role: %t", entry.GetIndex(), summary.outcome, isCanary)
}

// checkAbortReason reports whether a governance action ended the proposal, and checks that the log holds that action.
func (c *checker) checkAbortReason(entry *pb.Entry, summary *logEntry, pinned *configuration) bool {
	index, decision, sequence := entry.GetIndex(), entry.GetDecision(), summary.current.reference.GetSequence()
	switch decision.GetEscalationReason() {
	case pb.EscalationReason_ESCALATION_REASON_SUSPENDED:
		return c.assertTrue(SuspensionHolds, summary.isSuspended || summary.resumedAtHeight > decision.GetFirstHeight(),
			"entry %d escalates for a suspension that was not in force", index)
	case pb.EscalationReason_ESCALATION_REASON_RESTRICTED:
		return c.assertTrue(Governed, slices.Contains(summary.restrictions.listCovering(decision.GetSignedProposal().GetProposal().GetChange()), decision.GetRestrictionIndex()),
			"entry %d escalates for a restriction that does not cover it", index)
	case pb.EscalationReason_ESCALATION_REASON_REVOKED:
		return c.assertTrue(AccessControlled, slices.ContainsFunc(c.configurations[pinned.reference.GetSequence():sequence+1], func(later *configuration) bool {
			return later.hasRevoked(pinned, decision.GetSignedProposal().GetProposal())
		}), "entry %d escalates for a revocation that the log does not hold", index)
	case pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED:
		following := c.configurations[sequence+1:]
		return c.assertTrue(EpochsSeparate, len(following) > 0 && following[0].epoch > summary.epoch && following[0].height == entry.GetHeight(),
			"entry %d escalates for the end of its epoch, which its block does not end", index)
	default:
		return false
	}
}

func (c *checker) checkCommit(entry *pb.Entry, summary *logEntry, pinned *configuration, domainRule *rule) {
	index, decision, current := entry.GetIndex(), entry.GetDecision(), summary.current
	storedCount, checkedCount := pinned.countMembers(decodeMembers(decision.GetStoredBy())), pinned.countMembers(decodeMembers(decision.GetCheckedBy()))
	c.assertTrue(Certified, storedCount >= pinned.quorumSize && checkedCount > pinned.byzantineCount,
		"entry %d is committed with evidence that %d validators stored and %d checked", index, storedCount, checkedCount)
	proposal := decision.GetSignedProposal().GetProposal()
	c.assertTrue(AccessControlled, bytes.Equal(current.findProposerKey(proposal), pinned.findProposerKey(proposal)),
		"entry %d is committed after client %s lost its key or permission", index, proposal.GetClient())
	c.assertTrue(SuspensionHolds, !summary.isSuspended && summary.resumedAtHeight <= decision.GetFirstHeight(),
		"entry %d is committed, and domain %s was suspended while it was pending", index, summary.domain)

	action := proposal.GetChange().GetAction()
	isCalibrated := domainRule != nil && domainRule.policy.GetDomain() == summary.domain && slices.Contains(domainRule.policy.GetActions(), action) &&
		domainRule.profile.GetVersion() == ruleVersion && entry.GetLedgerTimeMs() < domainRule.profile.GetExpiresAtMs()
	if !c.assertTrue(WithinBudgets, isCalibrated, "entry %d is committed without a profile in force for action %q", index, action) {
		return
	}
	endorsers, rejecters := domainRule.findValidVoters(decision.GetVotes())
	endorsers = endorsers.subtract(current.quarantined)
	isByPanel := domainRule.commitsByPanel(decision, endorsers, rejecters)
	err := domainRule.checkThreshold(endorsers)
	c.assertTrue(Certified, isByPanel || err == nil, "entry %d is committed, but %v", index, err)
	err = domainRule.checkLineageBudgets(endorsers, rejecters, decision.GetWaivedLineage())
	c.assertTrue(WithinBudgets, isByPanel || err == nil, "entry %d is committed, but %v", index, err)
}
