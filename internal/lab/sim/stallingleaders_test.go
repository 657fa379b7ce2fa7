package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Each Byzantine leader follows the protocol for tenure, and then proposes nothing.
func TestCommitsResumeDespiteStallingLeadersAndALineageWithoutPower(t *testing.T) {
	t.Parallel()
	for _, tenure := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		t.Run(tenure.String(), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(loadShippedCommittee("healthy"))
				term := s.getTerm()
				lineage := s.listLineageOf(s.getLeader(term + 7))
				others := s.listOthers(lineage)
				s.waiveLineageOf(lineage[0])
				s.runFor(time.Second)
				applyFault(lineage, (*node).cutPower, nil)
				heal := s.partition(others[:28])
				s.runFor(6 * time.Second)
				heal()
				healedAt, firstIndex, stalled := s.now, len(s.requests), map[uint64]bool{}
				for step := 0; (countCommits(s.requests[firstIndex:]) == 0 || !s.hasOutageEntry()) && s.now < healedAt+time.Minute; step++ {
					if current := s.getTerm(); current > term && current <= term+5 && !stalled[current] {
						leader := s.getLeader(current)
						stalled[current], leader.isByzantine = true, true
						s.runAfter(tenure, func() { leader.proposalDelay = time.Hour })
					}
					if step%10 == 0 {
						s.submit(requestOptions{Options: workload.Options{Domain: domains.Firewall}, ingress: others[40]})
					}
					s.runFor(50 * time.Millisecond)
				}
				if s.now-healedAt > commitDeadline {
					s.failf("the first commit and the outage entry came %v after the heal, expected at most %v", s.now-healedAt, commitDeadline)
				}
				t.Logf("first commit and outage entry after %v", s.now-healedAt)
			})
		})
	}
}

// maximizeBackoff causes seven changes of the term.
func (s *simulation) maximizeBackoff() {
	for range 7 {
		term := s.getTerm()
		for s.getLeader(term).setPaused(true); s.getTerm() == term; {
			s.runFor(100 * time.Millisecond)
		}
		s.getLeader(term).setPaused(false)
		s.runFor(700 * time.Millisecond)
	}
}

// The backoff has its maximum, and the only proposal needs the censored lineage.
func TestCommitsResumeDespiteCensoringLeadersAndTheLargestBackoff(t *testing.T) {
	t.Parallel()
	for _, members := range []committee{
		{validatorCount: 64, byzantineCount: 5, leaderTimeoutMs: 700},
		{validatorCount: 64, byzantineCount: 5, leaderTimeoutMs: 987},
		{validatorCount: 16, byzantineCount: 1, leaderTimeoutMs: 2494},
	} {
		t.Run(fmt.Sprint(members.leaderTimeoutMs), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(members)
				s.maximizeBackoff()
				healPartition := s.partition(s.nodes[:len(s.nodes)/2])
				s.runFor(7 * time.Second)
				term, leaders := s.getTerm(), s.listLeaders(s.log.ByzantineCount+2)
				for _, liar := range leaders[1 : len(leaders)-1] {
					liar.setBehaviors(adversary.CensoringLeader)
				}
				healPartition()
				healedAt, r := s.now, s.submit(requestOptions{ingress: leaders[len(leaders)-1]})
				s.runUntilAnswered()
				if t.Logf("decision after %v, in terms %d to %d", r.decidedAt-healedAt, term, s.getTerm()); r.decidedAt-healedAt > commitDeadline || countCommits([]*request{r}) != 1 {
					s.failf("expected a commit within %v of the heal", commitDeadline)
				}
			})
		})
	}
}

func TestStoredLongLeaderTimeoutStillCoversSlowRounds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowDown func(*node)
		bugID    string
	}{
		"disks":            {slowDown: func(n *node) { n.drawSyncTime = func() time.Duration { return 1500 * time.Millisecond } }},
		"links of 30 KB/s": {slowDown: func(n *node) { n.resources.networkFactor = linkBytesPerSecond / 30_000 }},
		"links of 10 KB/s": {slowDown: func(n *node) { n.resources.networkFactor = linkBytesPerSecond / 10_000 }, bugID: "V5-350"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1, leaderTimeoutMs: 4000})
				applyFault(s.nodes, test.slowDown, nil)
				firstTerm := s.getTerm()
				s.getLeader(firstTerm).kill()
				ingress := s.getLeader(firstTerm + 2)
				for range 3 {
					s.submit(requestOptions{ingress: ingress, hedgeDelay: time.Minute})
					s.runFor(30 * time.Second)
				}
				if commitCount := countCommits(s.requests); commitCount != len(s.requests) {
					s.failf("%d of %d proposals committed, expected all", commitCount, len(s.requests))
				}
				var violation error
				if changeCount := s.getTerm() - firstTerm; changeCount != 1 {
					violation = fmt.Errorf("%d leader changes, expected only that of the killed leader", changeCount)
				}
				if test.bugID != "" {
					s.checker.checkReplicas() // ExpectFailure ends the test before the final check.
					knownbug.ExpectFailure(t, test.bugID, violation, "leader changes")
				}
				require.NoError(t, violation)
			})
		})
	}
}

func TestStoredLongLeaderTimeoutResumesWithinTenSeconds(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 64, byzantineCount: 5, leaderTimeoutMs: 4000})
		leaders, lastFaultyTerm := s.listLeaders(7), s.getTerm()+4
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
			return header.GetTerm() <= lastFaultyTerm && header.GetRound() >= 3
		}
		r := s.submit(requestOptions{ingress: leaders[6]})
		if s.runFor(commitDeadline); countCommits([]*request{r}) != 1 {
			s.failf("no commit within %v; the term is %d, expected more than %d", commitDeadline, s.getTerm(), lastFaultyTerm)
		}
	})
}
