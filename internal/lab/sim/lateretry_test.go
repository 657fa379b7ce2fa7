package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestRetryAfterTheIdempotencyWindowGetsTheFirstDecision(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		s.requests[0].runUntilKeyIsEvicted() // Otherwise the ingress would answer without a search.
		admitter, result := s.nodes[0].process.replica.GetIngress(), errors.New("the retry has no answer")
		message := s.requests[0].buildMessage()
		admitter.Submit(require.Value(admitter.Prepare(message)), ingress.Waiter{OnDone: func(index uint64, err error) {
			if result = err; index != 0 {
				s.failf("the retry is decided at index %d, expected 0", index)
			}
		}})
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
	})
}

func TestLyingIngressCannotHaveALateRetryDecidedAgain(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		liar, recorded := s.getLeader(s.getTerm()+3), &pb.Push{}
		liar.recordFirstPush(recorded)
		liar.isByzantine = true
		retried := s.submit(requestOptions{ingress: s.getLeader(s.getTerm())})
		s.runUntilAnswered()
		retried.runUntilKeyIsEvicted()
		for _, undecidedAtMs := range []int64{retried.createdAtMs, liar.process.GetWallClockMs()} {
			attempt, message := &pb.Attempt{}, retried.buildMessage()
			requireNoError(signing.Unmarshal(recorded.GetAttempt(), attempt))
			attempt.SignedProposal, attempt.UndecidedAtMs = message.GetSignedProposal(), undecidedAtMs
			s.orderWithoutSearch(liar, attempt, recorded)
			// The checker of the log fails on a second entry with the key.
			retried.endorsedBy = validatorset.Set{}
			if s.runFor(commitDeadline); retried.endorsedBy.IsEmpty() {
				s.failf("no validator has judged the attempt with undecided_at_ms %d", undecidedAtMs)
			}
		}
	})
}

// recordFirstPush fills recorded, unless it is already filled.
func (n *node) recordFirstPush(recorded *pb.Push) {
	n.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
		if pushes := message.GetEvidence().GetPushBatch().GetPushes(); recorded.GetAttempt() == nil && len(pushes) > 0 {
			proto.Merge(recorded, pushes[0])
		}
		return message
	})
}

// orderWithoutSearch has liar push the recorded bundle with attempt to all validators, and order it.
func (s *simulation) orderWithoutSearch(liar *node, attempt *pb.Attempt, recorded *pb.Push) {
	batch := &pb.PushBatch{Pushes: []*pb.Push{{Attempt: signing.Marshal(attempt), Packed: recorded.GetPacked(), Salt: recorded.GetSalt(), Checker: true}}}
	liar.process.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: batch}}}})
	signed := ballot.Sign(s.log.Committee.Scope, liar.process, &pb.Ballot{Validator: uint32(liar.validator), Attempts: []*pb.Attempt{attempt}}, nil)
	liar.process.Send(s.getLeader(s.getTerm()).validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
}

func (r *request) runUntilKeyIsEvicted() {
	defer r.startSteadyLoad(archiveLoadInterval)()
	r.runUntil(settlingTimeout, pollInterval, func() error {
		for _, n := range r.nodes {
			if index, err := n.process.store.FindKey(signing.HashIdempotencyKey(r.proposal)); err == nil {
				return fmt.Errorf("%v still has the key of entry %d", n, index)
			}
		}
		return nil
	})
}

// submitAttestedAt submits as a client and attestors whose clocks show issuedAtMs.
func (s *simulation) submitAttestedAt(issuedAtMs int64) *request {
	return s.submitAttestedWithHedgeDelay(issuedAtMs, defaultHedgeDelay)
}

func (s *simulation) submitAttestedWithHedgeDelay(issuedAtMs int64, hedgeDelay time.Duration) *request {
	source := require.Value(s.getGenerator(s.bundleShape, issuedAtMs).Generate(0, workload.Options{}))
	r := &request{
		simulation: s, requestOptions: requestOptions{hedgeDelay: hedgeDelay}, source: source, proposal: buildProposal(source, "retried"),
		createdAtMs: issuedAtMs, staleAtMs: issuedAtMs + evidenceLifetime.Milliseconds(),
	}
	r.proposalID, r.signed = signing.HashProposal(r.proposal), s.fixture.SignSaltedProposal(r.proposal, issuedAtMs+s.log.Parameters.GetMaxProposalLifetimeMs()/2)
	s.requests, s.requestsByID[r.proposalID] = append(s.requests, r), r
	r.sendAttempt()
	return r
}

func (s *simulation) offsetAllClocks(offset time.Duration) {
	for _, n := range s.nodes {
		n.clockOffset = offset
	}
}

// checkRetry submits r once more, with a new signature.
func (r *request) checkRetry() {
	admitter, result := r.nodes[0].process.replica.GetIngress(), errors.New("the retry has no answer")
	// The ledger time of an idle log can lag by more than half of the short lifetime.
	lifetimeMs, ledgerTimeMs := r.log.Parameters.GetMaxProposalLifetimeMs(), r.nodes[0].process.replica.GetLedgerTimeMs()
	r.signed = r.fixture.SignSaltedProposal(r.proposal, min(startTimeMs+r.now.Milliseconds()+lifetimeMs/2, ledgerTimeMs+lifetimeMs))
	admitter.Submit(require.Value(admitter.Prepare(r.buildMessage())), ingress.Waiter{OnDone: func(index uint64, err error) {
		if result = err; err == nil && index != r.receipt.GetEntry().GetIndex() {
			r.failf("the retry is decided at index %d, expected %d", index, r.receipt.GetEntry().GetIndex())
		}
	}})
	r.runUntil(commitDeadline, pollInterval, func() error { return result })
}

func TestRetryFindsADecisionFromBeforeACorrectionOfLedgerTime(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.offsetAllClocks(2 * time.Minute)
		s.runFor(2 * time.Second)
		attestedAt := s.now + 2*time.Minute
		retried := s.submitAttestedAt(startTimeMs + attestedAt.Milliseconds())
		s.runUntilAnswered()
		s.offsetAllClocks(0)
		s.runFor(15 * time.Second)
		retried.runUntilKeyIsEvicted()
		if s.now > attestedAt {
			s.failf("the key was evicted after the date of its attestations")
		}
		s.runFor(attestedAt - s.now)
		retried.checkRetry()
	})
}

func TestRetryFindsADecisionThatIsDatedBeforeItsAttestations(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.runFor(40 * time.Second)
		restoreJudges := applyFault(s.nodes, func(n *node) { n.judgeLatency = 7 * time.Second }, func(n *node) { n.judgeLatency = 0 })
		retried := s.submitAttestedAt(startTimeMs + s.now.Milliseconds())
		s.runFor(time.Second)
		s.offsetAllClocks(-30 * time.Second)
		s.runUntilAnswered()
		s.offsetAllClocks(0)
		restoreJudges()
		if timeMs := retried.receipt.GetEntry().GetLedgerTimeMs(); timeMs > retried.createdAtMs-s.log.GetIdempotencyWindowMs() {
			s.failf("the entry has the time %d, expected a window before %d", timeMs, retried.createdAtMs)
		}
		s.runFor(15 * time.Second)
		retried.runUntilKeyIsEvicted()
		retried.checkRetry()
	})
}

// isConfirmedUndecided returns a checker's answer for an attempt with the given idempotency key and undecided_at_ms.
func (s *simulation) isConfirmedUndecided(key string, undecidedAtMs, attestedAtMs int64) bool {
	return s.isProposalConfirmedUndecided(&pb.Proposal{IdempotencyKey: key}, undecidedAtMs, attestedAtMs)
}

func (s *simulation) isProposalConfirmedUndecided(proposal *pb.Proposal, undecidedAtMs, attestedAtMs int64) (isConfirmed bool) {
	checker, result := s.nodes[0].process, errors.New("the check has no result")
	signed := &pb.SignedProposal{Proposal: proposal, ExpiresAtMs: checker.GetWallClockMs() + 1000}
	attempt := &pb.Attempt{SignedProposal: signed, UndecidedAtMs: undecidedAtMs}
	checker.replica.GetIngress().ConfirmUndecided(attempt, signing.HashProposal(signed.GetProposal()), attestedAtMs, func(isUndecided bool) { isConfirmed, result = isUndecided, nil })
	s.runUntil(settlingTimeout, pollInterval, func() error { return result })
	return isConfirmed
}

func TestCheckerConfirmsOnlyTheRetryBoundOfTheProposal(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.checkCommitResumes()
		nowMs := s.nodes[0].process.GetWallClockMs()
		futureMs, timedKey := nowMs+s.log.GetIdempotencyWindowMs(), client.BuildTimedKey(time.UnixMilli(nowMs), "a")
		for _, test := range []struct {
			name, key                   string
			undecidedAtMs, attestedAtMs int64
			isExpected                  bool
		}{
			{"time of the key", timedKey, nowMs, nowMs - 1, true},
			{"time of the attestation", timedKey, nowMs + 1, nowMs + 1, true},
			{"raised bound", "a", nowMs, nowMs - 1, false},
			{"omitted bound", timedKey, 0, 0, false},
			{"postdated key", client.BuildTimedKey(time.UnixMilli(futureMs), "a"), futureMs, nowMs, false},
			{"postdated attestation", "a", futureMs, futureMs, false},
		} {
			if isConfirmed := s.isConfirmedUndecided(test.key, test.undecidedAtMs, test.attestedAtMs); isConfirmed != test.isExpected {
				s.failf("%s: the checker's answer is %t, expected %t", test.name, isConfirmed, test.isExpected)
			}
		}
	})
}

func TestRetryFindsADecisionThatWasPendingDuringAPeriodWithoutEntries(t *testing.T) {
	const offset = 3 * time.Minute
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.checkCommitResumes()
		restoreJudges := applyFault(s.nodes, func(n *node) { n.judgeLatency = 7 * time.Second }, func(n *node) { n.judgeLatency = 0 })
		s.offsetAllClocks(offset)
		s.runFor(6 * time.Second)
		attestedAt := s.now + offset
		retried := s.submitAttestedWithHedgeDelay(startTimeMs+attestedAt.Milliseconds(), time.Minute)
		s.runFor(time.Second)
		s.offsetAllClocks(0)
		s.runUntilAnswered()
		restoreJudges()
		retried.runUntilKeyIsEvicted()
		s.runFor(attestedAt - s.now)
		retried.checkRetry()
		s.nodes[1].process.replica.GetIngress().ConfirmUndecided(&pb.Attempt{SignedProposal: retried.signed, UndecidedAtMs: retried.createdAtMs}, retried.proposalID, retried.createdAtMs, func(isUndecided bool) {
			if isUndecided {
				s.failf("a checker confirmed that the retry is undecided")
			}
		})
		s.runFor(time.Second)
	})
}

// restartWithoutArchive clears the caches of archived data, and stops the object stores.
func (s *simulation) restartWithoutArchive() {
	s.runUntilAnswered()
	applyFault(s.nodes, (*node).kill, (*node).start)()
	s.runFor(5 * time.Second)
	s.stopBuckets(s.nodes)
}

// checkNewProposalAfterACorrection returns an error if a checker needs the archive for a proposal with a new attestation.
func (s *simulation) checkNewProposalAfterACorrection(fastDuration time.Duration) error {
	s.startCluster(committee{validatorCount: 4, retention: longRetention})
	s.offsetAllClocks(time.Hour)
	s.runFor(6 * time.Second)
	decided := s.submitAttestedAt(startTimeMs + (s.now + time.Hour).Milliseconds())
	s.runUntilAnswered()
	s.runFor(fastDuration)
	s.offsetAllClocks(0)
	s.runFor(15 * time.Second)
	decided.runUntilKeyIsEvicted()
	s.restartWithoutArchive()
	if nowMs := s.nodes[0].process.GetWallClockMs(); !s.isConfirmedUndecided("new", nowMs, nowMs) {
		return errors.New("the checker did not confirm a new proposal while the object stores were down")
	}
	return nil
}

func TestNewProposalNeedsNoArchiveAfterAShortClockError(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		if err := s.checkNewProposalAfterACorrection(3 * time.Second); err != nil {
			s.failf("%v", err)
		}
	})
}

func TestNewProposalNeedsNoArchiveAfterALongClockError(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		knownbug.ExpectFailure(t, "HA2", s.checkNewProposalAfterACorrection(3*time.Minute), "did not confirm a new proposal")
	})
}

func TestTimedKeyAvoidsTheSearchAfterACorrection(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.offsetAllClocks(time.Minute)
		s.runFor(6 * time.Second)
		s.offsetAllClocks(0)
		s.runFor(2 * time.Minute)
		first := s.submit(requestOptions{})
		s.runUntilAnswered()
		first.runUntilKeyIsEvicted()
		s.restartWithoutArchive()
		if !s.isConfirmedUndecided(s.buildTimedKey("new"), startTimeMs+s.now.Milliseconds(), startTimeMs) {
			s.failf("the checker did not confirm a recent timed key while the object stores were down")
		}
	})
}

func TestOldEvidenceNeedsTheArchiveOnlyWithoutATimedKey(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		s.restartWithoutArchive()
		timed := s.submit(requestOptions{})
		s.runUntilAnswered()

		untimed := &request{simulation: s, source: timed.source, proposal: buildProposal(timed.source, "untimed")}
		admitter, result := s.nodes[0].process.replica.GetIngress(), errors.New("the proposal has no answer")
		admitter.Submit(require.Value(admitter.Prepare(untimed.buildMessage())), ingress.Waiter{OnDone: func(_ uint64, err error) {
			if result = nil; !errors.Is(err, ingress.ErrUnavailable) || !strings.Contains(err.Error(), "declog-time:UNIX_MS:SUFFIX") {
				s.failf("error is %v, expected ErrUnavailable with the form of a timed key", err)
			}
		}})
		s.runUntil(settlingTimeout, pollInterval, func() error { return result })
	})
}

// The simulator has only blocks of version 4. So the test declares an entry old, and gives its proposal ID a recent retry bound.
func TestRetryFindsAPostdatedDecisionOfAnEarlierVersion(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		decided := s.submit(requestOptions{})
		s.runUntilAnswered()
		decided.runUntilKeyIsEvicted()
		checker, singleUse := s.nodes[0].process, signing.Marshal(&pb.EvidenceSummary{Items: []*pb.ItemSummary{{SingleUse: true}}})
		isLifetimeShort := s.log.Parameters.GetMaxProposalLifetimeMs() <= s.log.GetIdempotencyWindowMs()/2
		for _, test := range []struct {
			name                                     string
			proposalID                               signing.Digest
			summary                                  []byte
			isAttested, hasOnlyVersion3, isUndecided bool
		}{
			{name: "timed key", proposalID: decided.proposalID, hasOnlyVersion3: true},
			{name: "attestation in version 2", proposalID: decided.proposalID, isAttested: true},
			{name: "new proposal", isUndecided: true},
			{name: "attestation that version 3 refused", proposalID: decided.proposalID, isAttested: true, hasOnlyVersion3: true, isUndecided: isLifetimeShort},
			{name: "attestation of version 4", proposalID: decided.proposalID, isAttested: true, summary: singleUse, isUndecided: true},
		} {
			nowMs, attestedAtMs, result := checker.GetWallClockMs(), int64(0), errors.New("the check has no result")
			if test.isAttested {
				attestedAtMs = nowMs
			}
			signed := &pb.SignedProposal{Proposal: &pb.Proposal{IdempotencyKey: client.BuildTimedKey(time.UnixMilli(nowMs), "a")}, ExpiresAtMs: nowMs + 1000}
			checker.replica.GetIngress().SetOldEntries(ledger.OldEntries{EndIndex: decided.receipt.GetEntry().GetIndex() + 1, HasOnlyVersion3: test.hasOnlyVersion3})
			attempt := &pb.Attempt{SignedProposal: signed, UndecidedAtMs: nowMs, EvidenceSummary: test.summary}
			checker.replica.GetIngress().ConfirmUndecided(attempt, test.proposalID, attestedAtMs, func(isUndecided bool) {
				if result = nil; isUndecided != test.isUndecided {
					s.failf("%s: the checker's answer is %t, expected %t", test.name, isUndecided, test.isUndecided)
				}
			})
			s.runUntil(settlingTimeout, pollInterval, func() error { return result })
		}
	})
}

// submitOnce returns the answer of n to one submission.
func (n *node) submitOnce(message *pb.SubmitRequest) (index uint64, answer error) {
	obstacle := errors.New("the submission has no answer")
	admitter := n.process.replica.GetIngress()
	submission, err := admitter.Prepare(message)
	if err != nil {
		return 0, err
	}
	admitter.Submit(submission, ingress.Waiter{OnDone: func(decidedIndex uint64, err error) { index, answer, obstacle = decidedIndex, err, nil }})
	n.runUntil(commitDeadline, pollInterval, func() error { return obstacle })
	return index, answer
}

func TestRetryWhoseDecisionRetentionHasDeletedIsRefused(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: offlineRetention})
		deleted := s.requireCommit()
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runFor(3 * offlineRetention)
		stopLoad()
		s.runUntilAnswered()
		for _, n := range s.nodes {
			_, err := n.submitOnce(deleted.buildMessage())
			require.ErrorIs(t, err, ingress.ErrInvalid)
			require.ErrorContains(t, err, "retention has deleted")
		}
		oldMs, retainedMs := deleted.createdAtMs, startTimeMs+(s.now-offlineRetention/2).Milliseconds()
		if s.isConfirmedUndecided("a", oldMs, oldMs) || !s.isConfirmedUndecided("a", retainedMs, retainedMs) {
			s.failf("a checker must confirm the bound %d, and not %d", retainedMs, oldMs)
		}
	})
}

// isChangeConfirmedUndecided asks a checker about a proposal of change that has neither a timed key nor an attestation.
func (s *simulation) isChangeConfirmedUndecided(change *pb.Change) bool {
	proposal := proto.CloneOf(s.requests[0].proposal)
	proposal.IdempotencyKey, proposal.Change = "undated", change
	return s.isProposalConfirmedUndecided(proposal, 0, 0)
}

// V5-490. A checker has the same inputs for a new proposal and for the retry of one whose entry retention has deleted.
func TestUndatedProposalIsRefusedAfterADeletion(t *testing.T) {
	t.Parallel()
	for _, acceptsAnyApproval := range []bool{true, false} {
		t.Run(fmt.Sprint("acceptsAnyApproval=", acceptsAnyApproval), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, retention: offlineRetention, acceptsAnyApproval: acceptsAnyApproval})
				changes := []*pb.Change{s.requireCommit().proposal.GetChange(), unmatchedChange}
				for _, change := range changes {
					if !s.isChangeConfirmedUndecided(change) {
						s.failf("a checker refuses an undated proposal of %s before the first deletion", change.GetAction())
					}
				}
				s.runUntilFirstDeletion()
				for _, change := range changes {
					if s.isChangeConfirmedUndecided(change) {
						s.failf("a checker confirms an undated proposal of %s as undecided after a deletion", change.GetAction())
					}
				}
			})
		})
	}
}

var unmatchedChange = &pb.Change{Action: "unknown.action", Resource: "a", Content: "{}"}

func (s *simulation) runUntilFirstDeletion() {
	stopLoad := s.startSteadyLoad(archiveLoadInterval)
	s.runFor(3 * offlineRetention)
	stopLoad()
	s.runUntilAnswered()
}

// submitUnattested returns the first validator's answer to unmatchedChange without evidence.
func (s *simulation) submitUnattested(key string, proposedAtMs int64) (answer error) {
	source := &workload.Case{Change: unmatchedChange, Bundle: require.Value(bundle.New(nil))}
	source.Expected = pb.Outcome_OUTCOME_ESCALATED
	r := &request{simulation: s, source: source, proposal: buildProposal(source, key)}
	r.proposal.ProposedAtMs = proposedAtMs
	r.proposalID = signing.HashProposal(r.proposal)
	s.requestsByID[r.proposalID] = r
	admitter, pending := s.nodes[0].process.replica.GetIngress(), errors.New("the proposal has no answer")
	submission, err := admitter.Prepare(r.buildMessage())
	if err != nil {
		return err
	}
	admitter.Submit(submission, ingress.Waiter{OnDone: func(_ uint64, err error) { answer, pending = err, nil }})
	s.runUntil(settlingTimeout, pollInterval, func() error { return pending })
	return answer
}

func TestUnattestedEscalationIsNotDecidedAgainAfterRetention(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: offlineRetention})
		s.requireCommit()
		firstMs := startTimeMs + s.now.Milliseconds()
		if err := errors.Join(s.submitUnattested("undated", 0), s.submitUnattested("dated", firstMs)); err != nil {
			s.failf("before the first deletion: %v", err)
		}
		s.runUntilFirstDeletion()
		nowMs := startTimeMs + s.now.Milliseconds()
		for _, test := range []struct {
			key, expected string
			proposedAtMs  int64
		}{
			{"undated", "set proposed_at_ms", 0},
			{"declog-time:0:a", "set proposed_at_ms", 0},
			{"declog-time:-1:a", "set proposed_at_ms", 0},
			{"dated", "retention has deleted", firstMs},
			{"ancient", "retention has deleted", 1},
			{"negative", "proposed_at_ms is -1", -1},
			{"postdated", "after ledger time", nowMs + 24*time.Hour.Milliseconds()},
		} {
			err := s.submitUnattested(test.key, test.proposedAtMs)
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				s.failf("key %q: error is %v, expected %q", test.key, err, test.expected)
			}
		}
		if err := s.submitUnattested("new", startTimeMs+s.now.Milliseconds()); err != nil {
			s.failf("a proposal with a recent proposed_at_ms: %v", err)
		}
	})
}

func TestOldEvidenceIsAdmittedAfterAnIdlePeriod(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: offlineRetention})
		deleted := s.requireCommit()
		s.runFor(6 * offlineRetention)
		idleMs := startTimeMs + s.now.Milliseconds()
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runFor(offlineRetention / 2)
		stopLoad()
		s.runUntilAnswered()
		if s.isConfirmedUndecided("a", deleted.createdAtMs, deleted.createdAtMs) || !s.isConfirmedUndecided("a", idleMs, idleMs) {
			s.failf("a checker must confirm the bound %d, and not %d", idleMs, deleted.createdAtMs)
		}
	})
}

func TestValidatorThatRestoresItsEntriesGivesNoFinalRefusal(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, snapshotInterval: 8})
		committed, n := s.requireCommit(), s.nodes[3]
		s.runFor(10 * time.Second)
		s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetSyncRequest().GetEntries() != nil }
		n.eraseDisk()
		n.blockDelay = time.Second
		n.start()
		s.runFor(5 * time.Second)
		message := committed.buildMessage()
		message.Evidence.Contents = nil // Like the signature of a former attestor, this fails the admission of the evidence.
		_, err := n.submitOnce(message)
		require.ErrorContains(t, err, "restoring entries")
		s.network.dropsMessage = nil
		n.runUntilRepaired()
		if index, err := n.submitOnce(message); err != nil || index != committed.receipt.GetEntry().GetIndex() {
			s.failf("the retry gave index %d with error %v, expected its decision", index, err)
		}
	})
}
