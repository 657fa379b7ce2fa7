package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkCommitDespiteStallingLeaders lets f leaders in a row propose only the first two blocks of their terms.
func (s *simulation) checkCommitDespiteStallingLeaders() error {
	leaders, lastFaultyTerm := s.listLeaders(s.log.ByzantineCount+2), s.getTerm()+uint64(s.log.ByzantineCount)-1
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
		return header.GetTerm() <= lastFaultyTerm && header.GetRound() >= 3
	}
	r := s.submit(requestOptions{ingress: leaders[len(leaders)-1]})
	if s.runFor(commitDeadline); countCommits([]*request{r}) != 1 {
		return fmt.Errorf("no commit within %v", commitDeadline)
	}
	return nil
}

// The next two tests differ from this one only in their timing.
func TestCommitsResumeDespiteStallingLeadersWithDefaultTiming(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 5})
		require.NoError(t, s.checkCommitDespiteStallingLeaders())
	})
}

func TestStoredLongBlockIntervalResumesWithinTenSeconds(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 5, blockIntervalMs: 1000, leaderTimeoutMs: 4000})
		require.NoError(t, s.checkCommitDespiteStallingLeaders())
	})
}

func TestCommitsResumeWithinTenSecondsWithALongRoundTrip(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 16, byzantineCount: 5})
		s.network.baseLatency = 300 * time.Millisecond
		s.startUntilCommit()
		knownbug.ExpectFailure(t, "L23", s.checkCommitDespiteStallingLeaders(), "no commit within")
	})
}

// The window holds 3 s of this load, which is less than two early seals take.
func TestWindowBelowSixEvidenceTimeoutsKeepsAdmitting(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.bundleShape = workload.Incompressible
		s.startSteadyLoad(archiveLoadInterval / 4)
		var violation error
		for end := s.now + 30*time.Second; violation == nil && s.now < end; s.runFor(100 * time.Millisecond) {
			violation = s.nodes[0].process.replica.GetIngress().CheckCapacity()
		}
		knownbug.ExpectFailure(t, "V4-1", violation, "hot window of")
	})
}

func TestVotesOfABacklogKeepTheDiskWithinTheHotWindow(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		require.NoError(t, s.checkDiskDuringBacklog(tinyHotBytes, false))
	})
}
