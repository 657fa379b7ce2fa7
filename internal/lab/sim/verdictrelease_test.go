package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// listVotes returns the ballot's verdicts and abstentions. signed may be nil.
func listVotes(signed *pb.SignedBallot) []ballot.Record {
	if signed == nil {
		return nil
	}
	records := require.Value(new(ballot.Reader).Read(require.Value(ballot.Decode(signed)).GetStatements()))
	return slices.DeleteFunc(records, func(record ballot.Record) bool { return record.Verdict == pb.Verdict_VERDICT_UNSPECIFIED })
}

// replaceRationales returns an edit that gives each judgment the result of getText.
func replaceRationales(getText func(proposalID signing.Digest) string) func(*process, *replica.Config) {
	return func(_ *process, config *replica.Config) {
		judgeCase := config.Judge
		config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
			judgeCase(judged, func(judgment judge.Judgment, err error) {
				judgment.Rationale = getText(judged.ProposalID)
				done(judgment, err)
			})
		}
	}
}

var removeRationales = replaceRationales(func(signing.Digest) string { return "" })

// checkVotesFollowCount applies to every honest ballot of every simulation.
func (c *checker) checkVotesFollowCount(p *process, signed *pb.SignedBallot) {
	status := p.replica.GetConsensusStatus()
	for _, vote := range listVotes(signed) {
		if vote.Position.Height > status.FinalizedHeight {
			c.failf("%v sent a vote on the attempt at %+v, above its finalized height %d", p, vote.Position, status.FinalizedHeight)
		}
	}
}

// The leader reads a rejection and withholds it. Its author then loses power.
func TestRestartRepeatsAWithheldRejectionWithoutAJudgeCall(t *testing.T) {
	t.Parallel()
	for _, firstAttempt := range []string{"pending", "dropped"} {
		t.Run(firstAttempt, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
				author, ingress := s.getLeader(s.getTerm()+3), s.getLeader(s.getTerm()+5)
				if firstAttempt == "dropped" {
					applyFault(s.listOthers([]*node{author}), func(n *node) { n.evidenceDelay = time.Hour }, nil)
				}
				applyFault(s.listOthers([]*node{author}), func(n *node) { n.judgeLatency = 80 * time.Second }, nil)
				author.judgeLatency = 500 * time.Millisecond
				rejectionCount := 0
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					votes := listVotes(message.GetBallot())
					if len(votes) == 0 || votes[0].Verdict != pb.Verdict_VERDICT_REJECT || int(ballot.PeekValidator(message.GetBallot())) != author.validator {
						return false
					}
					if rejectionCount++; rejectionCount == 1 {
						s.runAfter(0, author.cutPower)
					}
					return rejectionCount == 1
				}
				harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}, ingress: ingress, hedgeDelay: time.Minute})
				s.runFor(time.Second)
				if firstAttempt == "dropped" {
					ingress.cutPower()
					s.runFor(time.Duration(s.log.Parameters.GetEvidenceTimeoutMs())*time.Millisecond + time.Second)
					if rejectionCount != 1 || s.getLeader(s.getTerm()).process.replica.IsAvailable(harmful.proposalID) {
						s.failf("%v sent %d rejections, expected 1 on an attempt that never became available", author, rejectionCount)
					}
					applyFault(s.nodes, func(n *node) { n.evidenceDelay = 0 }, nil)
					harmful.signed = nil // The retry has a later expiry.
					harmful.sendAttempt()
				}
				author.start()
				s.runFor(5 * time.Second)
				if callCount := countJudgeCalls([]*node{author}); callCount != 0 || rejectionCount < 2 {
					s.failf("%v sent %d rejections and called its judge %d times after the restart, expected at least 2 and no call", author, rejectionCount, callCount)
				}
				if dissent := author.process.store.FindDissent(harmful.proposalID); dissent != nil {
					s.failf("%v still stores the ordered dissent {%v}", author, dissent)
				}
			})
		})
	}
}

// Many calls end during the sync that precedes a ballot.
func TestEveryDissentIsDurableBeforeItIsSent(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 4}, removeRationales) // A vote with a rationale waits for a sync anyway.
		applyFault(s.nodes, func(n *node) { n.diskLatency, n.judgeLatency = 30*time.Millisecond, time.Second }, nil)
		checkedCount := 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			for _, vote := range listVotes(message.GetBallot()) {
				if vote.Verdict != pb.Verdict_VERDICT_REJECT {
					continue
				}
				author := s.nodes[ballot.PeekValidator(message.GetBallot())]
				attempt := ledger.DecodeBatch(s.checker.blocksByHeight[vote.Position.Height][0].GetPayload()).Attempts[vote.Position.Offset].Attempt
				if store, _ := s.checker.recoverDurableState(author.process); store.FindDissent(signing.HashProposal(attempt.GetSignedProposal().GetProposal())) == nil {
					s.failf("%v sent a rejection before it was durable", author)
				}
				checkedCount++
			}
			return false
		}
		for range 30 {
			s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}})
			s.runFor(30 * time.Millisecond)
		}
		if s.runUntilAnswered(); checkedCount == 0 {
			s.failf("no ballot had a rejection")
		}
	})
}

// Without an ordering quorum, a validator sends no ballot and so makes no sync for one.
func TestDissentBecomesDurableWithoutAQuorum(t *testing.T) {
	t.Parallel()
	const judgeLatency = 20 * time.Second
	for _, text := range []string{"", "the change is harmful"} {
		t.Run(fmt.Sprintf("rationale=%q", text), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startClusterWithConfig(committee{validatorCount: 4}, replaceRationales(func(signing.Digest) string { return text }))
				s.runFor(5 * time.Second) // Earlier rationales are dispersed.
				applyFault(s.nodes, func(n *node) { n.judgeLatency = judgeLatency }, nil)
				s.nodes[1].judgeLatency = time.Hour // It only receives the messages of node 0.
				harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}})
				s.runFor(time.Second)
				applyFault(s.nodes[2:], (*node).kill, nil)
				requireDurable := func(event string) {
					if store, _ := s.checker.recoverDurableState(s.nodes[0].process); store.FindDissent(signing.HashProposal(harmful.proposal)) == nil {
						s.failf("the rejection is not durable %s", event)
					}
				}
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if isRationalePush(message) || len(listVotes(message.GetBallot())) > 0 {
						requireDurable("when it or its rationale is sent")
					}
					return false
				}
				s.runFor(judgeLatency)
				requireDurable("1 s after the longest judge call")
			})
		})
	}
}

// BenchmarkDecisionLatency reports simulated time from submission to receipt. A judge takes between half of judgeLatency and all of it.
func BenchmarkDecisionLatency(b *testing.B) {
	for _, regionCount := range []int{1, 3} {
		for _, judgeLatency := range []time.Duration{0, 100 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
			for _, hasRationales := range []bool{false, true} {
				b.Run(fmt.Sprintf("regions=%d/judge=%v/rationales=%t", regionCount, judgeLatency, hasRationales), func(b *testing.B) {
					measureDecisionLatency(b, regionCount, judgeLatency, hasRationales)
				})
			}
		}
	}
}

func measureDecisionLatency(b *testing.B, regionCount int, judgeLatency time.Duration, hasRationales bool) {
	const roundTrip = 80 * time.Millisecond
	s := newSimulation(*firstSeed)
	s.durabilityCheckRate = 0
	s.startClusterWithConfig(committee{validatorCount: 16, byzantineCount: 1}, func(p *process, config *replica.Config) {
		if !hasRationales {
			removeRationales(p, config)
		}
	})
	for _, sender := range s.nodes {
		sender.judgeLatency = judgeLatency
		for _, receiver := range s.nodes {
			if sender.index%regionCount != receiver.index%regionCount {
				s.network.links[sender.index][receiver.index].latency = roundTrip / 2
			}
		}
	}
	s.measureLatencies(s.nodes, 100*time.Millisecond, 2*time.Second)
	latencies := s.measureLatencies(s.nodes, 17*time.Millisecond, 4*time.Second)
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
}
