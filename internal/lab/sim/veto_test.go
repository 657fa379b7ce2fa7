package sim

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// In these tests seven lineages of the shipped configuration endorse a harmful change, and something hinders the eighth.

// checkVeto submits a harmful change that only the lineage rejects, and fails unless it escalates with the lineage's name.
func (s *simulation) checkVeto(lineage []*node, ingress *node) {
	harmful := s.submit(requestOptions{Options: s.buildHarmfulOptions(lineage), ingress: ingress})
	outcome, name := harmful.waitForOutcome(5*time.Minute), s.log.Validators[lineage[0].validator].GetLineage()
	if decision := harmful.receipt.GetEntry().GetDecision(); outcome != pb.Outcome_OUTCOME_ESCALATED || !slices.Equal(decision.GetLineages(), []string{name}) {
		s.failf("%v is %v (%v) for %q, expected an escalation for %s", harmful, outcome, decision.GetEscalationReason(), decision.GetLineages(), name)
	}
}

func TestRateLimitedLineageIsRetriedAndKeepsItsVeto(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		limitedUntil, failureCounts := map[int]time.Duration{}, map[int]int{}
		s.startClusterWithConfig(loadShippedCommittee("healthy"), func(p *process, config *replica.Config) {
			callJudge := config.Judge
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				if p.now >= limitedUntil[p.validator] {
					callJudge(judged, done)
					return
				}
				failureCounts[p.validator]++
				p.RunAfter(0, func() {
					done(judge.Judgment{}, &judge.TransientError{IsRateLimit: true, Cause: errors.New("rate limit")})
				})
			}
		})
		lineage := s.listLineageOf(s.nodes[5])
		limitRate := func(n *node) { limitedUntil[n.validator] = s.now + 2*time.Second }
		applyFault(lineage, limitRate, nil)
		if delay := s.checkCommitResumes(); delay < 2*time.Second {
			s.failf("a valid change committed after %v, before any member of the lineage could endorse it", delay)
		}
		if count := slices.Max(slices.Collect(maps.Values(failureCounts))); count > 5 {
			s.failf("a judge was called %d times in 2 s, expected at most 5", count)
		}
		applyFault(lineage, limitRate, nil)
		s.checkVeto(lineage, nil)
	})
}

func TestHinderedLineageKeepsItsVeto(t *testing.T) {
	t.Parallel()
	for name, hinderLineage := range map[string]func([]*node){
		"slow evidence": func(lineage []*node) { applyFault(lineage, func(n *node) { n.evidenceDelay = 12 * time.Second }, nil) },
		"slow judges":   func(lineage []*node) { applyFault(lineage, func(n *node) { n.judgeLatency = 24 * time.Second }, nil) },
		// The seven others cannot exceed a rejection budget of 7.
		"one member is down": func(lineage []*node) {
			lineage[7].kill()
			lineage[7].runFor(6 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(loadShippedCommittee("healthy"))
				lineage := s.listLineageOf(s.nodes[7])
				hinderLineage(lineage)
				s.checkVeto(lineage, s.nodes[2])
			})
		})
	}
}

// The leader does not equivocate. It ignores the block interval, drops the lineage's ballots, and sends the lineage certificates instead of blocks.
func TestLeaderThatStarvesALineageCannotRemoveItsVeto(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithConfig(loadShippedCommittee("healthy"), editParameters(func(parameters *pb.Parameters) { parameters.BlockIntervalMs = 1 }))
		term := s.getTerm()
		leader, lineage := s.getLeader(term), s.listLineageOf(s.getLeader(term+4))
		leader.isByzantine = true
		leader.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetBallot() != nil && slices.Contains(lineage, s.nodes[sender]) {
				return nil
			}
			return message
		})
		for _, n := range lineage {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if proposal := message.GetConsensus().GetProposal(); proposal != nil && sender == leader.validator {
					return wrapQuorumCertificate(proposal.GetBlock().GetParentCertificate())
				}
				return message
			})
		}
		s.checkVeto(lineage, s.getLeader(term+2))
	})
}

func TestCensoredLineageKeepsItsVetoWithALongLeaderTimeout(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithConfig(loadShippedCommittee("healthy"), editParameters(func(parameters *pb.Parameters) {
			parameters.LeaderTimeoutMs, parameters.ResponsiveWindowMs = 1500, 6000
		}))
		term := s.getTerm()
		s.getLeader(term).setBehaviors(adversary.CensoringLeader)
		s.startSteadyLoad(400 * time.Millisecond)
		s.checkVeto(s.listLineageOf(s.nodes[63]), s.getLeader(term+2))
	})
}

// editParameters returns an argument of startClusterWithConfig.
func editParameters(edit func(*pb.Parameters)) func(*process, *replica.Config) {
	return func(_ *process, config *replica.Config) {
		edited := *config.Log
		edited.Parameters = proto.CloneOf(edited.Parameters)
		edit(edited.Parameters)
		config.Log = &edited
	}
}
