package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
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
		admitter, result := s.nodes[0].process.replica.GetIngress(), errors.New("the retry has no answer")
		message := s.requests[0].buildMessage()
		message.UndecidedAtMs, message.UndecidedSignature = 0, nil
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
		for _, forgedTimeMs := range []int64{0, liar.process.GetWallClockMs()} {
			attempt, message := &pb.Attempt{}, retried.buildMessage()
			requireNoError(signing.Unmarshal(recorded.GetAttempt(), attempt))
			if attempt.SignedProposal, attempt.UndecidedAtMs = message.GetSignedProposal(), forgedTimeMs; forgedTimeMs == 0 {
				attempt.UndecidedSignature = nil
			}
			s.orderWithoutSearch(liar, attempt, recorded)
			// The checker of the log fails on a second entry with the key.
			retried.endorsedBy = validatorset.Set{}
			if s.runFor(commitDeadline); retried.endorsedBy.IsEmpty() {
				s.failf("no validator has judged the attempt with undecided_at_ms %d", forgedTimeMs)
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
	batch := &pb.PushBatch{Pushes: []*pb.Push{{Attempt: signing.Marshal(attempt), Packed: recorded.GetPacked(), Checker: true}}}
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
	r.proposalID, r.signed = signing.HashProposal(r.proposal), s.fixture.SignProposal(r.proposal, issuedAtMs+s.log.Parameters.GetMaxProposalLifetimeMs()/2)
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
	r.signed = r.fixture.SignProposal(r.proposal, min(startTimeMs+r.now.Milliseconds()+lifetimeMs/2, ledgerTimeMs+lifetimeMs))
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

func newExpiringAttempt(expiresAtMs int64) *pb.Attempt {
	return &pb.Attempt{SignedProposal: &pb.SignedProposal{ExpiresAtMs: expiresAtMs}}
}

func TestCheckerDoesNotConfirmAPostdatedUndecidedTime(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.checkCommitResumes()
		checker, result := s.nodes[0].process, errors.New("the check has no result")
		attempt := newExpiringAttempt(checker.GetWallClockMs() + s.log.GetIdempotencyWindowMs())
		attempt.UndecidedAtMs = attempt.GetSignedProposal().GetExpiresAtMs()
		checker.replica.GetIngress().ConfirmUndecided(attempt, signing.Digest{}, checker.GetWallClockMs(), func(isUndecided bool) {
			if result = nil; isUndecided {
				s.failf("the checker confirmed an attempt whose undecided_at_ms is one idempotency window ahead")
			}
		})
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
	})
}

func TestCheckerDoesNotConfirmAPostdatedAttestation(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.checkCommitResumes()
		checker, result := s.nodes[0].process, errors.New("the check has no result")
		attestedAtMs := checker.GetWallClockMs() + s.log.GetIdempotencyWindowMs()
		checker.replica.GetIngress().ConfirmUndecided(newExpiringAttempt(attestedAtMs), signing.Digest{}, attestedAtMs, func(isUndecided bool) {
			if result = nil; isUndecided {
				s.failf("the checker confirmed an attempt whose attestation is one idempotency window ahead")
			}
		})
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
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
		s.nodes[1].process.replica.GetIngress().ConfirmUndecided(&pb.Attempt{SignedProposal: retried.signed}, retried.proposalID, retried.createdAtMs, func(isUndecided bool) {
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
	checker, result := s.nodes[0].process, errors.New("the checker did not confirm a new proposal while the object stores were down")
	checker.replica.GetIngress().ConfirmUndecided(newExpiringAttempt(checker.GetWallClockMs()+1000), signing.Digest{}, checker.GetWallClockMs(), func(isUndecided bool) {
		if isUndecided {
			result = nil
		}
	})
	s.runFor(commitDeadline)
	return result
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
		knownbug.ExpectFailure(t, "HA2", s.checkNewProposalAfterACorrection(3*time.Minute))
	})
}

func TestRecentUndecidedTimeAvoidsTheSearchAfterACorrection(t *testing.T) {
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
		checker, result := s.nodes[0].process, errors.New("the checker did not accept a recent undecided_at_ms while the object stores were down")
		attempt := &pb.Attempt{SignedProposal: s.fixture.SignProposal(first.proposal, checker.GetWallClockMs()+1000), UndecidedAtMs: checker.GetWallClockMs()}
		attempt.UndecidedSignature = s.fixture.Client.Sign(signing.BuildUndecidedMessage(s.log.ID, signing.Digest{}, attempt.GetUndecidedAtMs()))
		checker.replica.GetIngress().ConfirmUndecided(attempt, signing.Digest{}, startTimeMs, func(isUndecided bool) {
			if isUndecided {
				result = nil
			}
		})
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
	})
}
