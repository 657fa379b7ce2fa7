package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// commitDeadline is the promised time from a heal to a commit.
	commitDeadline = 10 * time.Second
	// settlingTimeout exceeds the decision deadline and the lifetime of a signature.
	settlingTimeout = 100 * time.Second
	repairTimeout   = 40 * time.Second
)

// checkCommitResumes submits a valid change, and fails unless its client has a verified commit within commitDeadline.
func (s *simulation) checkCommitResumes() time.Duration {
	submittedAt, probe := s.now, s.submit(requestOptions{hedgeDelay: 500 * time.Millisecond})
	s.runUntil(commitDeadline, 50*time.Millisecond, func() error {
		if probe.receipt.GetEntry().GetDecision().GetOutcome() != pb.Outcome_OUTCOME_COMMITTED {
			return errors.Join(fmt.Errorf("no commit after the heal: %v is not committed", probe), probe.lastError)
		}
		return nil
	})
	return probe.decidedAt - submittedAt
}

// getSettlingTimeout allows for a widening at the judge timeout, which restarts the decision deadline.
func (s *simulation) getSettlingTimeout() time.Duration {
	return max(settlingTimeout, commitDeadline+time.Duration(s.log.Parameters.GetJudgeTimeoutMs()+s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond)
}

func (s *simulation) runUntilAnswered() {
	timeout := s.getSettlingTimeout()
	if s.exceedsByzantineCount { // An available attempt may have no bundle, which looks like a backlog.
		timeout += ledger.MaxDeadlineFactor * time.Duration(s.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond
	}
	s.runUntil(timeout, pollInterval, s.findUnansweredRequest)
}

// findUnansweredRequest returns an error while a client waits, or the log lacks a decision that a client was promised.
func (s *simulation) findUnansweredRequest() error {
	if s.operator.pending != nil {
		return errors.New("the operator's action is not in the log")
	}
	for _, r := range s.requests {
		index, isKeyDecided := s.checker.indexesByKey[r.proposal.GetIdempotencyKey()]
		isDecided := isKeyDecided && s.checker.entries[index].ProposalID == r.proposalID
		switch {
		case !r.isAnswered():
			return errors.Join(fmt.Errorf("%v has no answer", r), r.lastError)
		case !isDecided && (r.receipt != nil || r.isStored):
			return fmt.Errorf("%v was confirmed, but the log has no decision", r)
		case r.receipt != nil && !proto.Equal(r.receipt.GetEntry(), s.checker.entries[index].Entry):
			s.failf("%v has a receipt for index %d that differs from the log", r, r.receipt.GetEntry().GetIndex())
		}
	}
	return nil
}

// checkHistoryIsComplete waits until every honest node holds every entry, block and shard.
func (s *simulation) checkHistoryIsComplete() {
	incomplete, entryCount, height := s.listHonestNodes(), len(s.checker.entries), uint64(len(s.checker.finalizedIDs))
	s.runUntil(repairTimeout, 250*time.Millisecond, func() (firstErr error) {
		incomplete = slices.DeleteFunc(incomplete, func(n *node) bool {
			err := n.findMissingHistory(entryCount, height)
			if err != nil && firstErr == nil {
				firstErr = fmt.Errorf("%v has incomplete history: %w", n, err)
			}
			return err == nil
		})
		return firstErr
	})
}

// findStatusError returns an error unless the node reports that it is ready and has all history.
// Like a handover, it ignores missing_shards, so the tests that wait for it check history_complete itself.
func (n *node) findStatusError() error {
	if n.process == nil {
		return errProcessStopped
	}
	// More than f Byzantine validators can make a shard root count from which no shard can be rebuilt.
	if status := n.process.replica.GetStatus(); !status.GetReady() || !status.GetHistoryComplete() && !n.exceedsByzantineCount {
		return fmt.Errorf("the status of %v is {%v}", n, status)
	}
	return nil
}

// findMissingHistory reads the first entryCount entries, their shards and the blocks up to height,
// as far as they are not archived.
// A failed read starts a repair.
func (n *node) findMissingHistory(entryCount int, height uint64) error {
	if err := n.findStatusError(); err != nil {
		return err
	}
	p := n.process
	status := p.replica.GetStatus()
	if count := status.GetMissingShards(); count > 0 && !n.exceedsByzantineCount {
		return fmt.Errorf("missing_shards is %d, expected 0", count)
	}
	if status.GetLogSize() < uint64(entryCount) || status.GetHeight() < height {
		return fmt.Errorf("it has %d of %d entries and %d of %d blocks", status.GetLogSize(), entryCount, status.GetHeight(), height)
	}
	var lastErr error
	lowWatermark := p.store.GetLowWatermark()
	for index, decision := range n.checker.entries[:entryCount] {
		if uint64(index) < lowWatermark.Index {
			continue
		}
		_, keyID := signing.IdentifyEntry(decision.Entry)
		if _, err := p.store.FindKey(keyID); err != nil {
			lastErr = fmt.Errorf("the key of entry %d: %w", index, err)
		}
		if uint64(index) < p.store.GetFirstRequiredIndex() {
			continue
		}
		if encoded, err := p.store.GetEntries(uint64(index), 1, math.MaxInt32); err != nil {
			lastErr = err
		} else if !slices.Equal(encoded[0], signing.Marshal(decision.Entry)) {
			n.failf("%v holds a wrong entry at index %d", n, index)
		}
		if _, err := p.proveInclusion(uint64(index), status.GetLogSize()); err != nil && !errors.Is(err, storage.ErrArchived) {
			lastErr = err
		}
		isSealed := uint64(index) < status.GetArchive().GetSealedLogSize()
		if record := decision.Entry.GetDecision(); record != nil && !isSealed && !n.isRedacted(decision.Entry) && !n.exceedsByzantineCount && !p.hasShard(p.store, decision.Entry.GetEpoch(), record.GetEncoding()) {
			lastErr = fmt.Errorf("the shard of entry %d is missing", index)
		}
	}
	for index, id := range n.checker.finalizedIDs[:height] {
		if uint64(index+1) < lowWatermark.Height {
			continue
		}
		if block, err := p.store.GetBlock(uint64(index + 1)); err != nil {
			lastErr = err
		} else if signing.HashBlockHeader(block.GetHeader()) != id || !slices.Equal(block.GetPayload(), n.checker.blocks[id].GetPayload()) {
			n.failf("%v holds a wrong block at height %d", n, index+1)
		}
	}
	if lastErr != nil && status.GetHistoryComplete() && status.GetMissingShards() == 0 && !n.disk.hasDamage {
		n.failf("%v reports a complete history, but %v", n, lastErr)
	}
	return lastErr
}

// isExpired reports whether the entry at index is older than the retention period.
func (s *simulation) isExpired(index uint64) bool {
	return startTimeMs+s.now.Milliseconds()-s.checker.entries[index].Entry.GetLedgerTimeMs() >= s.log.GetArchiveParameters().GetRetentionMs()
}

// checkEvidenceIsRetrievable restores the bundle of every entry through a random honest node.
func (s *simulation) checkEvidenceIsRetrievable() {
	outstandingCount := 0
	// A node that restarted with an empty disk has no entry to ask about until it has entered the latest epoch.
	s.runUntil(repairTimeout, 20*time.Millisecond, func() error {
		for _, n := range s.listHonestNodes() {
			if n.process != nil && n.process.epoch.GetEpoch() < s.checker.verifier.GetLatestEpoch().GetEpoch() {
				return fmt.Errorf("%v is still in epoch %d", n, n.process.epoch.GetEpoch())
			}
		}
		return nil
	})
	runningNodes := slices.DeleteFunc(s.listHonestNodes(), func(n *node) bool { return n.process == nil })
	for _, decision := range s.checker.entries {
		if decision.Entry.GetDecision() == nil || s.isRedacted(decision.Entry) {
			continue
		}
		outstandingCount++
		n, expected := drawElement(s, runningNodes), s.requestsByID[decision.ProposalID].source.Bundle
		n.process.replica.RetrieveBundle(decision.Entry, func(restored *bundle.Bundle, err error) {
			if outstandingCount--; errors.Is(err, archive.ErrPruned) && s.isExpired(decision.Index) {
				return
			} else if err != nil || !proto.Equal(restored.GetEvidence(), expected.GetEvidence()) {
				s.failf("the evidence of entry %d is lost or wrong at %v: %v", decision.Index, n, err)
			}
		})
	}
	s.runUntil(repairTimeout, 20*time.Millisecond, func() error {
		if outstandingCount > 0 {
			return fmt.Errorf("%d retrievals of evidence have not ended", outstandingCount)
		}
		return nil
	})
}
