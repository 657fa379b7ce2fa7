package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestHandoverWaitsWhileTheDepartedValidatorAwaitsTheCommittee(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithFastJudge()
		decisions, answersAt := s.checker.entries, s.now+30*time.Second
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return s.now < answersAt && message.GetArchive().GetReadResponse().GetWithheldHeights() != nil
		}
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntil(repairTimeout, pollInterval, spares[0].findStatusError)
		s.nodes[0].retire()
		s.checkRationales(decisions, s.nodes[0], spares)
	})
}

func TestHandoverIsRepeatedAfterTheSuccessorLosesItsObjectStore(t *testing.T) {
	checkHandoverIsRepeated(t, (*node).eraseBucket)
}

func TestHandoverIsRepeatedAfterTheSuccessorLosesOnlyTheCopiedParts(t *testing.T) {
	checkHandoverIsRepeated(t, func(successor *node) {
		names := slices.DeleteFunc(successor.listSegmentObjects(), func(name string) bool { return !strings.HasSuffix(name, "-restored") })
		if len(names) == 0 {
			successor.failf("the successor has no copied part")
		}
		for _, name := range names {
			requireNoError(successor.bucket.files.Remove(name))
		}
	})
}

// checkHandoverIsRepeated calls damageBucket between the copy of the rationales and the holders' confirmations.
func checkHandoverIsRepeated(t *testing.T, damageBucket func(successor *node)) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(8, 0)
		departed, successor := s.nodes[7], s.nodes[0]
		for _, n := range s.nodes[:7] {
			n.judgeLatency += 200 * time.Millisecond // The next entry has the vote of departed.
		}
		s.checkCommitResumes()
		decisions := s.checker.entries
		s.operator.changeMembership(nil, []*node{departed})
		s.runUntilEpochEnds(successor)
		isCopied := false
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			set := message.GetArchive().GetReadRequest().GetRationaleSet()
			if set == pb.RationaleSet_RATIONALE_SET_REVISED && !isCopied {
				isCopied = true
				damageBucket(successor)
				if progress := successor.process.replica.GetArchive().GetProgress(); progress.GetFinishedHandoverEpoch() > 0 || progress.GetAwaitedHandoverEpoch() > 0 {
					s.failf("the progress before the confirmations is {%v}, so a restart would end the handover", progress)
				}
			}
			return set == pb.RationaleSet_RATIONALE_SET_ENCODED && !isCopied
		}
		s.runUntil(repairTimeout, time.Millisecond, func() error {
			if !isCopied {
				return errors.New("the successor has not copied the rationales")
			}
			return successor.findStatusError()
		})
		departed.retire()
		s.runFor(time.Minute)
		s.checkRationales(decisions, departed, []*node{successor})
	})
}

func TestFinishedHandoverStaysFinishedAfterTheSuccessorIsReplaced(t *testing.T) {
	var violation error
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithRationales(4, 2)
		for index, departed := range []*node{s.nodes[0], spares[0]} {
			s.operator.changeMembership(spares[index:index+1], []*node{departed})
			s.runUntilHandedOver()
			departed.retire()
		}
		if names := spares[1].getArchiveStatus().GetUnfinishedHandovers(); len(names) > 0 {
			violation = fmt.Errorf("unfinished_handovers is %q", names)
		}
	})
	knownbug.ExpectFailure(t, "AE6", violation)
}

func TestFinishedHandoverStaysFinishedAfterTheSuccessorRestarts(t *testing.T) {
	if err := checkRestartAfterHandover(t, time.Second); err != nil {
		t.Error(err)
	}
}

func TestFinishedHandoverStaysFinishedAfterAnImmediateRestart(t *testing.T) {
	knownbug.ExpectFailure(t, "AG2", checkRestartAfterHandover(t, 0))
}

func checkRestartAfterHandover(t *testing.T, restartDelay time.Duration) (violation error) {
	runScenario(t, func(s *simulation) {
		successor := s.startClusterWithRationales(4, 1)[0]
		s.operator.changeMembership([]*node{successor}, s.nodes[:1])
		s.runUntilHandedOver()
		s.nodes[0].retire()
		s.runFor(restartDelay)
		successor.stop()
		successor.start()
		s.runFor(time.Minute)
		if names := successor.getArchiveStatus().GetUnfinishedHandovers(); len(names) > 0 {
			violation = fmt.Errorf("unfinished_handovers is %q", names)
		}
	})
	return violation
}
