package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// These tests check that a judge sees only proposals that are authentic and count toward the attempt limit.

func countJudgeCalls(nodes []*node) (callCount uint64) {
	for _, n := range nodes {
		if n.process != nil {
			callCount += n.process.replica.GetStatus().GetUsage().GetJudgeCalls()
		}
	}
	return callCount
}

// orderAttempts sends the leader a ballot of n that holds only the attempts.
func (n *node) orderAttempts(signer signing.Signer, attempts ...*pb.Attempt) {
	signed := ballot.Sign(n.log.Committee.Scope, signer, &pb.Ballot{Validator: uint32(n.validator), Attempts: attempts}, nil)
	n.process.Send(n.getLeader(n.getTerm()).validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
}

// pushCopy pushes the evidence of template under a new idempotency key, with an attempt that edit completes.
func (n *node) pushCopy(template *pb.Push, number int, edit func(*pb.Attempt)) *pb.Attempt {
	attempt, push := forgeAttempt(template, number)
	edit(attempt)
	push.Attempt = signing.Marshal(attempt)
	n.process.Broadcast(runloop.LaneBulk, wrapPushes(push))
	return attempt
}

// signUnavailable signs as a colluding client would. Its shard root keeps the attempt from becoming available.
func (s *simulation) signUnavailable(attempt *pb.Attempt) {
	root := signing.Hash("root", fmt.Append(nil, s.random.Uint64()))
	signed := attempt.GetSignedProposal()
	message := signing.BuildSignedProposalMessage(s.log.ID, signing.HashProposal(signed.GetProposal()), signed)
	signed.Signature = s.fixture.Client.Sign(message)
	attempt.Encoding.ShardRoot = root[:]
}

func TestFaultyIngressObtainsOnlyCountedVerdicts(t *testing.T) {
	t.Parallel()
	const validatorCount, attemptCount = 16, 30
	for name, attack := range map[string]struct {
		sendAttempt func(liar *node, template *pb.Push, number int)
		drawCount   uint64
	}{
		"unsigned": {func(liar *node, template *pb.Push, number int) {
			liar.orderAttempts(liar.process, liar.pushCopy(template, number, func(*pb.Attempt) {}))
		}, 0},
		"never ordered": {func(liar *node, template *pb.Push, number int) { liar.pushCopy(template, number, liar.signUnavailable) }, 0},
		"in a ballot with an invalid signature": {func(liar *node, template *pb.Push, number int) {
			liar.orderAttempts(liar.fixture.Client, liar.pushCopy(template, number, liar.signUnavailable))
		}, 0},
		"one proposal, replaced again and again": {func(liar *node, template *pb.Push, _ int) {
			liar.orderAttempts(liar.process, liar.pushCopy(template, 0, liar.signUnavailable))
		}, 1},
		"new keys, five in each ballot": {func(liar *node, template *pb.Push, number int) {
			var attempts []*pb.Attempt
			for offset := range 5 {
				attempts = append(attempts, liar.pushCopy(template, 5*number+offset, liar.signUnavailable))
			}
			liar.orderAttempts(liar.process, attempts...)
		}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: validatorCount, byzantineCount: 1})
				liar := s.getLeader(s.getTerm() + 9)
				liar.isByzantine = true
				template := liar.capturePush()
				s.runFor(time.Second)
				earlierCount := countJudgeCalls(s.listHonestNodes())
				for number := range attemptCount {
					attack.sendAttempt(liar, template, number)
					s.runFor(100 * time.Millisecond)
				}
				if count, expected := countJudgeCalls(s.listHonestNodes())-earlierCount, attack.drawCount*(validatorCount-1); count != expected {
					s.failf("the judges were called %d times, expected %d", count, expected)
				}
			})
		})
	}
}

// limitJudge applies the defaults of judge/remote: 64 concurrent calls, a first-in, first-out queue of 256, an
// immediate error beyond that, and cancellation. Each call takes latency.
func limitJudge(p *process, config *replica.Config, latency time.Duration) {
	const maxConcurrency, maxQueued = 64, 256
	type call struct {
		judged    *justification.Case
		done      func(judge.Judgment, error)
		isStarted bool
	}
	var calls []*call
	callJudge := config.Judge
	var startCalls func()
	removeCall := func(judged *justification.Case) (removed *call) {
		if index := slices.IndexFunc(calls, func(c *call) bool { return c.judged == judged }); index >= 0 {
			removed = calls[index]
			calls = slices.Delete(calls, index, index+1)
			startCalls()
		}
		return removed
	}
	startCalls = func() {
		for _, c := range calls[:min(len(calls), maxConcurrency)] {
			if !c.isStarted {
				c.isStarted = true
				p.RunAfter(latency, func() {
					if removeCall(c.judged) != nil {
						callJudge(c.judged, c.done)
					}
				})
			}
		}
	}
	config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
		if len(calls) >= maxConcurrency+maxQueued {
			p.RunAfter(0, func() { done(judge.Judgment{}, errors.New("max_queued cases are waiting")) })
			return
		}
		calls = append(calls, &call{judged: judged, done: done})
		startCalls()
	}
	config.CancelJudge = func(judged *justification.Case) {
		if removed := removeCall(judged); removed != nil {
			p.RunAfter(0, func() { removed.done(judge.Judgment{}, errors.New("canceled")) })
		}
	}
}

// One follower pushes 200 unsigned bundles per second to each member of a lineage, whose judges take 3 s per call.
func TestUnsignedPushesDoNotFillJudgeQueues(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithConfig(loadShippedCommittee("healthy"), func(p *process, config *replica.Config) { limitJudge(p, config, 3*time.Second) })
		follower, lineage := s.getLeader(s.getTerm()+9), s.listLineageOf(s.getLeader(s.getTerm()+4))
		follower.isByzantine = true
		template, pushCount := follower.capturePush(), 0
		var sendPushes func()
		sendPushes = func() {
			pushCount++
			_, push := forgeAttempt(template, pushCount)
			for _, n := range lineage {
				follower.process.Send(n.validator, runloop.LaneBulk, wrapPushes(push))
			}
			s.runAfter(5*time.Millisecond, sendPushes)
		}
		sendPushes()
		s.runFor(2 * time.Second)
		if delay := s.checkCommitResumes(); delay > 3500*time.Millisecond {
			s.failf("a valid change took %v, expected about one judge call of 3 s", delay)
		}
		s.checkVeto(lineage, s.getLeader(s.getTerm()+2))
	})
}
