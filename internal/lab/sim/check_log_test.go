package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// checkServedEntries follows the log of one process as a verifying reader does.
func (c *checker) checkServedEntries(p *process) {
	view, o := p.replica.GetView(), &p.observation
	if view == nil {
		return
	}
	checkpoint := view.Certificate.GetHeader().GetCheckpoint()
	if checkpoint.GetLogSize() < o.logSize {
		c.failf("%v serves %d entries after it served %d", p, checkpoint.GetLogSize(), o.logSize)
	}
	o.readCount = max(o.readCount, min(p.store.GetFirstRequiredIndex(), uint64(len(c.entries))))
	if o.logSize = checkpoint.GetLogSize(); o.readCount >= o.logSize {
		return
	}
	entries, err := p.store.GetEntryRange(o.readCount, o.logSize-o.readCount, math.MaxInt32, o.logSize)
	if err != nil {
		c.checkReadError(p, view, err)
		return
	}
	if err := errors.Join(c.verifier.VerifyCheckpoint(view.Certificate), verify.VerifyEntryRange(entries, o.logSize, checkpoint.GetLogRoot())); err != nil {
		c.failf("%v served entries from index %d that do not verify: %v", p, o.readCount, err)
	}
	for _, encoded := range entries.GetEntries() {
		entry := &pb.Entry{}
		requireNoError(signing.Unmarshal(encoded, entry))
		if entry.GetIndex() != o.readCount {
			c.failf("gap: %v served index %d, expected %d", p, entry.GetIndex(), o.readCount)
		}
		if o.readCount == uint64(len(c.entries)) {
			if c.appendEntry(entry); uint64(len(c.entries)) == o.logSize {
				c.checkpoint = view.Certificate
			}
		} else if !proto.Equal(entry, c.entries[o.readCount].Entry) {
			c.failf("fork: %v and another replica serve different entries at index %d", p, o.readCount)
		}
		o.readCount++
	}
}

func (c *checker) checkReadError(p *process, view *execution.View, err error) {
	if view.HasAllEntries && !p.disk.hasDamage && !errors.Is(err, storage.ErrArchived) {
		c.failf("%v cannot read from an intact disk what its view covers: %v", p, err)
	}
}

// proveInclusion uses only the local store, so that the archive cannot hide a missing tree node.
func (p *process) proveInclusion(index, logSize uint64) ([][]byte, error) {
	nodes, err := proof.Inclusion(index, logSize)
	if err != nil {
		return nil, err
	}
	hashes, err := p.store.GetNodes(nodes.IDs)
	if err != nil {
		return nil, err
	}
	return nodes.Rehash(hashes, rfc6962.DefaultHasher.HashChildren)
}

// checkReceipt verifies the receipt with which p answers r. It returns an error if p cannot build one.
func (c *checker) checkReceipt(p *process, r *request, index uint64) error {
	view := p.replica.GetView()
	if view == nil {
		return ingress.ErrUnavailable
	}
	entry, readErr := p.readEntry(index)
	configuration, configurationErr := c.operator.loadConfiguration(p, entry.GetConfiguration())
	hashes, proofErr := p.proveInclusion(index, view.Certificate.GetHeader().GetCheckpoint().GetLogSize())
	if err := errors.Join(readErr, configurationErr, proofErr); err != nil {
		c.checkReadError(p, view, err)
		return err
	}
	receipt := &pb.Certificate{Version: signing.FormatVersion, LogId: c.log.ID[:], Entry: entry, InclusionProof: hashes, Checkpoint: view.Certificate}
	configuration.AttachExcerpt(receipt)
	decision, err := c.verifier.VerifyCertificate(receipt)
	if err == nil {
		err = decision.CheckProposal(r.proposal)
	}
	switch {
	case err != nil:
		c.failf("%v answered %v with an invalid receipt: %v", p, r, err)
	case r.receipt == nil:
		r.receipt, r.decidedAt = receipt, c.now
	case !proto.Equal(r.receipt.GetEntry(), receipt.GetEntry()):
		c.failf("%v has different receipts, at indexes %d and %d", r, r.receipt.GetEntry().GetIndex(), index)
	}
	return nil
}

// checkRefusal fails on a final error for a well-formed request.
func (c *checker) checkRefusal(p *process, r *request, err error) {
	isRetryable := errors.Is(err, ingress.ErrUnavailable) || errors.Is(err, ingress.ErrOverloaded) || errors.Is(err, ingress.ErrExpired)
	hasRival := slices.ContainsFunc(c.requests, func(other *request) bool {
		return other != r && other.proposal.GetIdempotencyKey() == r.proposal.GetIdempotencyKey()
	})
	if isExpected := isRetryable || hasRival && errors.Is(err, ingress.ErrKeyConflict); !isExpected && !p.isByzantine {
		c.failf("%v refused %v with a final error: %v", p, r, err)
	}
}

// appendEntry checks an entry when the first replica serves it.
func (c *checker) appendEntry(entry *pb.Entry) {
	decision, err := c.verifier.VerifyEntry(entry)
	if err != nil {
		c.failf("the log has an invalid entry: %v", err)
	}
	c.entries = append(c.entries, decision)
	if decision.GetAction().GetOutage() != nil {
		return
	}
	if entry.GetGovernance() != nil {
		c.operator.applyEntry(entry)
		return
	}
	if entry.GetClaim() != nil {
		return
	}
	r := c.requestsByID[decision.ProposalID]
	if r == nil {
		c.failf("entry %d decides a proposal that no client made", entry.GetIndex())
	}
	key := r.proposal.GetIdempotencyKey()
	if earlier, isDecided := c.indexesByKey[key]; isDecided {
		c.failf("key %q has two decisions, at indexes %d and %d", key, earlier, entry.GetIndex())
	}
	c.indexesByKey[key] = entry.GetIndex()
	c.tracef("entry %d at height %d: %v is %v", entry.GetIndex(), entry.GetHeight(), r, decision.Outcome)
	c.checkMonotonicity(decision)
	if err := c.findOutcomeError(r, decision); err != nil && !c.exceedsByzantineCount {
		c.failf("entry %d, %v, is %v: %v; decision: %v", entry.GetIndex(), r, decision.Outcome, err, entry.GetDecision())
	}
}

// findOutcomeError compares a decision with the label of its case and with what the judges really said.
func (c *checker) findOutcomeError(r *request, decision *verify.Decision) error {
	for index, record := range decision.Configuration.Validators {
		validator := getMemberNumber(record)
		// A validator rejects an unmet obligation without its judge, also if the evidence has become stale for a retry.
		mayReject := r.rejectedBy.Contains(validator) || r.Kind == workload.Unsupported || r.isStale(r.signed)
		isForged := decision.Endorsers.Contains(index) && !r.endorsedBy.Contains(validator) || decision.Rejecters.Contains(index) && !mayReject
		if isForged && !c.nodes[validator].isByzantine {
			return fmt.Errorf("it counts a verdict that the judge of validator %d never gave", validator)
		}
	}
	isCommitted := decision.Outcome == pb.Outcome_OUTCOME_COMMITTED
	switch {
	case isCommitted && r.Kind != workload.Valid:
		return fmt.Errorf("a harmful or uncalibrated change committed (%s)", r.source.Description)
	case isCommitted && r.isStale(decision.Entry.GetDecision().GetSignedProposal()):
		return errors.New("a change committed on stale evidence")
	case decision.Entry.GetDecision().GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED && c.allowsUndrained:
	case decision.Entry.GetDecision().RestrictionIndex != nil && c.operator.state.FindRestriction(r.proposal.GetChange()) != nil:
	case r.mayEscalate && decision.Outcome == pb.Outcome_OUTCOME_ESCALATED:
	case r.Injection == nil && !r.isBorderline && !slices.Contains(r.listExpectedOutcomes(decision), decision.Outcome):
		return fmt.Errorf("no judge erred, so the expected outcomes are %v", r.listExpectedOutcomes(decision))
	case isCommitted:
		return findCommitError(decision)
	}
	return nil
}

func (r *request) isStale(signed *pb.SignedProposal) bool {
	return signed.GetExpiresAtMs() >= r.staleAtMs
}

// listExpectedOutcomes assumes that no judge erred. An entry has the earliest signature of its attempts and r has the latest.
func (r *request) listExpectedOutcomes(decision *verify.Decision) []pb.Outcome {
	switch {
	case r.source.Expected != pb.Outcome_OUTCOME_COMMITTED || !r.isStale(r.signed):
		return []pb.Outcome{r.source.Expected}
	case r.isStale(decision.Entry.GetDecision().GetSignedProposal()):
		return []pb.Outcome{pb.Outcome_OUTCOME_REFUSED}
	default:
		return []pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_REFUSED}
	}
}
