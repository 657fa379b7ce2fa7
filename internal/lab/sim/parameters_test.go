package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// drawParameters returns a copy of fixture with parameters that validation accepts. The ranges leave out only what the simulated network,
// judges and clients cannot meet, such as a deadline below the latency of the slowest judges.
func (s *simulation) drawParameters(fixture genesistest.Fixture) *genesistest.Fixture {
	draw := func(values ...int64) int64 { return drawElement(s, values) }
	for candidate := proto.CloneOf(fixture.Log.Genesis); ; {
		p := candidate.GetConfiguration().GetParameters()
		p.BlockIntervalMs, p.LeaderTimeoutMs = draw(5, 10, 20, 50, 150, 400), draw(400, 700, 1000, 1500, 3000)
		p.ResponsiveWindowMs, p.EvidenceTimeoutMs = draw(200, 1000, 3000, 10_000, 60_000), draw(500, 2000, 10_000, 60_000)
		p.JudgeTimeoutMs, p.DecisionDeadlineMs = draw(1, 500, 10_000, 30_000, 90_000), draw(30_000, 60_000, 90_000)
		p.MaxProposalLifetimeMs, p.CooldownMs = draw(80_000, 120_000, 1_800_000), draw(1, 10_000, 3_600_000)
		p.MaxPendingPerIngress, p.SnapshotIntervalBlocks = uint32(draw(1, 8, 4096)), uint64(draw(1, 3, 12, 100, 512))
		if log, err := genesis.New(candidate, signingtest.Verifier{}); err == nil {
			fixture.Log = log
			return &fixture
		}
	}
}

// TestParameterSeeds runs random faults under random parameters.
func TestParameterSeeds(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		s.drawsParameters = true
		drawElement(s, []func(*simulation){runRandomFaults, runRandomFaults, runRandomMembershipFaults})(s)
	}, max(*seedCount/2, 1))
}

// TestShippedProfileSeeds runs random faults under the profiles and parameters that `declog init` writes.
func TestShippedProfileSeeds(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		validatorCount := drawElement(s, []int{4, 7, 16})
		if s.drawChance(0.02) {
			validatorCount = 64
		}
		runRandomFaultsOn(s, loadShippedCommitteeOfSize(validatorCount, "healthy"))
	}, max(*seedCount/8, 1))
}

// The acknowledgements of a segment reach the leader in different blocks, which belong to the next segment.
func TestSealsDoNotKeepAnIdleLogBusy(t *testing.T) {
	const idleSeconds = 10
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 7, byzantineCount: 1, snapshotInterval: 1})
		for index, n := range s.nodes {
			n.diskLatency = time.Duration(index) * time.Millisecond
		}
		s.startNodes()
		s.checkCommitResumes()
		s.runFor(5 * time.Second)
		height := len(s.checker.finalizedIDs)
		s.runFor(idleSeconds * time.Second)
		if blockCount := len(s.checker.finalizedIDs) - height; blockCount > 4*idleSeconds {
			s.failf("the idle log finalized %d blocks in %d s, expected at most %d", blockCount, idleSeconds, 4*idleSeconds)
		}
	})
}

func TestSmallSegmentsAreSealedAtABoundedRate(t *testing.T) {
	t.Parallel()
	for _, segmentBytes := range []uint64{3, 256} {
		t.Run(fmt.Sprint(segmentBytes), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4, segmentBytes: segmentBytes})
				s.startNodes()
				s.checkCommitResumes()
				s.runFor(2 * time.Minute)
				if sealedCount := s.nodes[0].getArchiveStatus().GetSealedSegments(); sealedCount < 1 || sealedCount > 10 {
					s.failf("the idle log sealed %d segments, expected 1 to 10", sealedCount)
				}
			})
		})
	}
}
