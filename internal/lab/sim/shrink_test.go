package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The last segments of the committee of 10 need 4 shards. Five validators upload theirs, and two of those lose them.
func TestShrinkWithTwoValidatorsDownSurvivesTwoLostDisks(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 10, retention: longRetention}, 0)
		s.startNodes()
		s.checkCommitResumes()
		stopped, lost := s.nodes[:2], s.nodes[2:4]
		for s.nodes[4].getArchiveStatus().GetSealedSegments() < format.CatalogFanout-1 { // The next header has children.
			s.decideOne()
			s.runFor(time.Second)
		}
		startBuckets := s.stopBuckets(stopped)
		index := s.decideOne().Index
		s.runFor(dispersalDeadline)
		s.operator.changeMembership(nil, s.nodes[7:])
		s.runUntil(s.getSettlingTimeout(), time.Millisecond, func() error {
			if slices.ContainsFunc(stopped, func(n *node) bool { return n.process == nil || n.process.epoch.GetEpoch() < 2 }) {
				return errors.New("the two have not entered epoch 2")
			}
			return nil
		})
		for _, n := range stopped {
			n.kill()
		}
		for _, n := range s.nodes[7:] {
			n.retire()
		}
		for range 120 { // Five validators order blocks, but are too few for a decision.
			for _, n := range s.nodes[2:7] {
				n.process.store.AppendShard(&pb.Shard{ShardRoot: make([]byte, len(signing.Digest{})), Data: make([]byte, tinyHotBytes/40)})
			}
			s.runFor(2 * time.Second)
		}
		s.runUntilEvicted(s.nodes[2:7])
		startBuckets()
		for _, n := range lost {
			n.eraseDisk()
			n.eraseBucket()
		}
		for _, n := range s.nodes[:4] {
			n.start()
		}
		s.runUntil(3*time.Minute, time.Second, func() error { // Each read first waits for the departed validators.
			_, err := readHistory(s.nodes[4], func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(index) })
			return err
		})
		s.checkHistoryIsComplete()
	})
}
