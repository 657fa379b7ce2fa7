package sim

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// orphanScenario has f = 2 Byzantine leaders in a row, and a client that signs whatever they ask.
type orphanScenario struct {
	*simulation
	leaders          []*node
	template         *pb.Push
	earlierCallCount uint64
	// votedPositions holds, by validator, the attempts on which it has sent a vote since the last call of observeVotes.
	votedPositions map[int]map[ballot.Position]bool
}

func runOrphanScenario(t *testing.T, script func(*orphanScenario)) {
	runOrphanScenarioWithConfig(t, nil, script)
}

func runOrphanScenarioWithConfig(t *testing.T, editConfig func(*process, *replica.Config), script func(*orphanScenario)) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 16, byzantineCount: 2}, editConfig)
		scenario := &orphanScenario{simulation: s, leaders: []*node{s.getLeader(s.getTerm()), s.getLeader(s.getTerm() + 1)}}
		applyFault(scenario.leaders, func(n *node) { n.isByzantine = true }, nil)
		scenario.template = scenario.leaders[1].capturePush()
		s.runFor(time.Second)
		scenario.earlierCallCount = countJudgeCalls(s.listHonestNodes())
		scenario.observeVotes()
		script(scenario)
	})
}

// All validators vote for the attempt's block, but only the leader and one witness get its certificate. Lost disks could still revoke that block.
func TestCertifiedAttemptRevealsNoVerdictBeforeItsFinality(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		s.runFor(time.Second)
		leader, witness, isIsolated := s.getLeader(s.getTerm()), s.getLeader(s.getTerm()+3), false
		others := s.listOthers([]*node{leader, witness})
		for _, n := range others {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				isIsolated = isIsolated || leader.process.replica.GetStatus().GetPendingProposals() > 0
				if isIsolated && (sender == leader.validator || sender == witness.validator) {
					return nil
				}
				return message
			})
		}
		voteCount := 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			voteCount += len(listVotes(message.GetBallot()))
			return false
		}
		s.submit(requestOptions{ingress: leader, hedgeDelay: time.Minute})
		if s.runFor(150 * time.Millisecond); voteCount > 0 || witness.process.replica.GetStatus().GetPendingProposals() == 0 {
			s.failf("%d verdicts were sent, and %v has the status {%v}; expected none, and a pending proposal", voteCount, witness, witness.process.replica.GetStatus())
		}
	})
}

// orphanNextAttempt makes the leader propose the attempt that order sends, read the ballots, and lose its term.
func (s *orphanScenario) orphanNextAttempt(order func()) {
	term, isReceived := s.getTerm(), false
	// A block that is in flight when the attempt arrives must be certified, or the leader would never propose the attempt.
	var earlierHeight uint64
	leaderStore := s.getLeader(term).process.store
	s.getLeader(term).filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
		if signed := message.GetBallot(); signed != nil && !isReceived {
			earlierHeight = leaderStore.GetHighestBlockHeight()
			isReceived = len(require.Value(ballot.Decode(signed)).GetAttempts()) > 0
		}
		if isReceived && leaderStore.GetHighestBlockHeight() > earlierHeight && message.GetConsensus().GetVote() != nil {
			return nil
		}
		return message
	})
	order()
	if s.runFor(3 * time.Second); s.getTerm() != term+1 {
		s.failf("the term is %d, expected %d", s.getTerm(), term+1)
	}
}

// orderCopy orders the template's change under the idempotency key with this number.
func (s *orphanScenario) orderCopy(ingress *node, keyNumber int, lifetime time.Duration) *pb.Attempt {
	attempt := ingress.pushCopy(s.template, keyNumber, func(attempt *pb.Attempt) {
		attempt.SignedProposal.ExpiresAtMs = startTimeMs + (s.now + lifetime).Milliseconds()
		s.signUnavailable(attempt)
	})
	ingress.orderAttempts(ingress.process, attempt)
	return attempt
}

// exhaustAttempts orders the template's change under five further keys.
func (s *orphanScenario) exhaustAttempts() {
	for keyNumber := 10; keyNumber < 15; keyNumber++ {
		s.orderCopy(s.leaders[0], keyNumber, time.Minute)
		s.runFor(300 * time.Millisecond)
	}
}

func (s *orphanScenario) checkCallsPerJudge(expected uint32) {
	honest := s.listHonestNodes()
	if count := countJudgeCalls(honest) - s.earlierCallCount; count != uint64(expected)*uint64(len(honest)) {
		s.failf("%d judges were called %d times, expected %d times each", len(honest), count, expected)
	}
}

func (s *orphanScenario) observeVotes() {
	s.votedPositions = map[int]map[ballot.Position]bool{}
	for _, n := range s.nodes {
		s.votedPositions[n.validator] = map[ballot.Position]bool{}
	}
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		ballots := require.Value(ballot.DecodePayload(signing.ProtocolVersion, message.GetConsensus().GetProposal().GetBlock().GetPayload()))
		for _, signed := range append(ballots, message.GetBallot(), message.GetOverdueBallot()) {
			for _, vote := range listVotes(signed) {
				s.votedPositions[int(ballot.PeekValidator(signed))][vote.Position] = true
			}
		}
		return false
	}
}

func (s *orphanScenario) checkVoteCounts(nodes []*node, expected uint32) {
	for _, n := range nodes {
		if count := len(s.votedPositions[n.validator]); count != int(expected) {
			s.failf("%v sent votes on %d attempts, expected %d", n, count, expected)
		}
	}
}

// The votes have no rationales, whose dispersal would delay them too.
func TestOrphanedAttemptsRevealNoVoteAndUseNoAttempt(t *testing.T) {
	runOrphanScenarioWithConfig(t, removeRationales, func(s *orphanScenario) {
		s.orphanNextAttempt(func() { s.orderCopy(s.leaders[1], 0, time.Minute) })
		s.orphanNextAttempt(func() { s.orderCopy(s.leaders[0], 1, time.Minute) })
		s.checkCallsPerJudge(2)
		s.checkVoteCounts(s.listHonestNodes(), 0)
		s.exhaustAttempts()
		s.orderCopy(s.leaders[0], 0, time.Minute) // Its verdicts are held, and it is now over the limit.
		s.runFor(time.Second)
		s.checkVoteCounts(s.listHonestNodes(), s.log.Parameters.GetMaxAttemptsPerChange())
	})
}

func TestOrphanedAttemptThatReturnsOverTheLimitRevealsNoVote(t *testing.T) {
	runOrphanScenario(t, func(s *orphanScenario) {
		var orphan *pb.Attempt
		s.orphanNextAttempt(func() { orphan = s.orderCopy(s.leaders[1], 0, time.Minute) })
		s.checkCallsPerJudge(1)
		s.exhaustAttempts()
		s.leaders[0].orderAttempts(s.leaders[0].process, orphan)
		s.runFor(time.Second)
		s.checkVoteCounts(s.listHonestNodes(), s.log.Parameters.GetMaxAttemptsPerChange())
	})
}

// orphanUnchargeableAttempt gives the orphan's key to another change, so that the ledger can never count the orphan.
func (s *orphanScenario) orphanUnchargeableAttempt() {
	s.orphanNextAttempt(func() {
		s.orderCopy(s.leaders[1], 0, time.Minute)
		s.runFor(200 * time.Millisecond)
		orphan, _ := forgeAttempt(s.template, 0)
		s.submit(requestOptions{reusedKey: orphan.GetSignedProposal().GetProposal().GetIdempotencyKey()})
	})
}

func TestOrphanThatTheLedgerCannotCountGivesNoFurtherDraw(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "restart", "absence"} {
		t.Run(fault, func(t *testing.T) {
			runOrphanScenario(t, func(s *orphanScenario) {
				absent := s.getLeader(s.getTerm() + 8)
				if fault == "absence" {
					absent.cutPower()
				}
				s.orphanUnchargeableAttempt()
				s.checkVoteCounts(s.listOthers(append([]*node{absent}, s.leaders...)), 1) // That of the other change.
				switch fault {
				case "absence":
					absent.start()
				case "restart":
					applyFault(s.listHonestNodes(), (*node).cutPower, (*node).start)()
				}
				s.runFor(4 * time.Second)
				s.observeVotes()
				s.exhaustAttempts()
				s.checkVoteCounts(s.listHonestNodes(), s.log.Parameters.GetMaxAttemptsPerChange())
			})
		})
	}
}

func TestRetryOfAnOrphanedAttemptInheritsItsVerdicts(t *testing.T) {
	runOrphanScenario(t, func(s *orphanScenario) {
		var harmful *request
		s.orphanNextAttempt(func() {
			ingress := s.getLeader(s.getTerm() + 5)
			s.earlierCallCount -= countJudgeCalls([]*node{ingress})
			harmful = s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}, ingress: ingress, hedgeDelay: time.Minute})
			s.runFor(200 * time.Millisecond)
			ingress.cutPower()
		})
		callCount := countJudgeCalls(s.listHonestNodes())
		if callCount == s.earlierCallCount || harmful.receipt != nil {
			s.failf("%v has the receipt {%v} after %d judge calls, expected calls and no receipt", harmful, harmful.receipt, callCount-s.earlierCallCount)
		}
		for _, n := range s.listHonestNodes() {
			if n.process == nil {
				continue
			}
			if _, err := n.process.store.GetRationale(sha256.Sum256([]byte(formatRationale(n.validator, harmful.proposalID)))); err == nil {
				s.failf("%v has stored its rationale on the orphaned attempt", n)
			}
		}
		harmful.signed = nil // The retry has a later expiry.
		harmful.sendAttempt()
		if outcome := harmful.waitForOutcome(time.Second); outcome != pb.Outcome_OUTCOME_REFUSED || countJudgeCalls(s.listHonestNodes()) != callCount {
			s.failf("the retry is %v after %d further judge calls, expected a refusal after none", outcome, countJudgeCalls(s.listHonestNodes())-callCount)
		}
	})
}

func TestDrawThatWasDecidedDuringAStateTransferDoesNotCountTwice(t *testing.T) {
	runOrphanScenario(t, func(s *orphanScenario) {
		absent := s.getLeader(s.getTerm() + 8)
		s.cutPowerAtNextJudgeCall(absent)
		s.leaders = s.leaders[1:] // The current leader cannot be the ingress of exhaustAttempts.
		s.template = s.leaders[0].capturePush()
		s.restartWithStateTransfer(absent)
		s.exhaustAttempts()
		if count, limit := countJudgeCalls([]*node{absent}), s.log.Parameters.GetMaxAttemptsPerChange(); count != uint64(limit) {
			s.failf("%v judged %d further attempts, expected %d", absent, count, limit)
		}
	})
}

func TestDrawThatExpiredDuringAStateTransferDoesNotCountTwice(t *testing.T) {
	runOrphanScenario(t, func(s *orphanScenario) {
		absent := s.getLeader(s.getTerm() + 8)
		s.cutPowerAtNextJudgeCall(absent)
		s.leaders = s.leaders[1:]
		s.orderCopy(s.leaders[0], 0, 3*time.Second)
		s.restartWithStateTransfer(absent)
		s.exhaustAttempts()
		if count, expected := countJudgeCalls([]*node{absent}), s.log.Parameters.GetMaxAttemptsPerChange()-1; count != uint64(expected) {
			s.failf("%v judged %d further attempts, expected %d", absent, count, expected)
		}
	})
}

func (s *orphanScenario) cutPowerAtNextJudgeCall(absent *node) {
	earlierCount := countJudgeCalls([]*node{absent})
	var cutPowerAtJudgeCall func()
	cutPowerAtJudgeCall = func() {
		if countJudgeCalls([]*node{absent}) > earlierCount {
			absent.cutPower()
		} else {
			s.runAfter(100*time.Microsecond, cutPowerAtJudgeCall)
		}
	}
	cutPowerAtJudgeCall()
}

func (s *orphanScenario) restartWithStateTransfer(absent *node) {
	for range 4 {
		s.leaders[0].runUntilSnapshot()
	}
	s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetConsensus().GetBlockResponse() != nil }
	absent.start()
	s.runFor(5 * time.Second)
	s.network.dropsMessage = nil
	s.runFor(10 * time.Second)
}

func TestOrphanedAttemptReachesNoJudgeWithDependentCalls(t *testing.T) {
	runOrphanScenarioWithConfig(t, func(_ *process, config *replica.Config) { config.HasDependentJudgeCalls = true }, func(s *orphanScenario) {
		s.orphanNextAttempt(func() { s.orderCopy(s.leaders[1], 0, time.Minute) })
		s.checkCallsPerJudge(0)
		s.orderCopy(s.leaders[0], 1, time.Minute)
		s.runFor(time.Second)
		s.checkCallsPerJudge(1)
	})
}
