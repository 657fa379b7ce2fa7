package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The successor's store is one of the t+1 that remain, so the recovery needs each of its bytes.
func TestHistoryIsRecoverableFromTheAdoptedStoreOfALyingPredecessor(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		successor := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)[0]
		leaked := s.decideLeak()
		sealedSize := s.sealEntries(60)
		leaked.redactBundle()
		for position, name := range s.nodes[3].listSegmentObjects() {
			object := readFile(s.nodes[3].bucket.files, name)
			if position%2 == 1 {
				object[s.random.IntN(len(object)/2)] ^= 1
				format.WriteChecksum(object)
			}
			requireNoError(storage.NewObjectDirectory(successor.bucket.files, "/").Put(name, object))
		}
		s.operator.changeMembership([]*node{successor}, s.nodes[3:4])
		s.runUntilHandedOver()
		s.nodes[3].retire()
		s.runFor(10 * time.Second)
		s.nodes[0].runUntilRedundancy(2)
		s.checkRecovery(t, listBuckets([]*node{s.nodes[0], successor}), sealedSize)
	})
}

func TestFalseHeightInAnAdoptedStoreDelaysNoSuccessor(t *testing.T) {
	t.Parallel()
	for name, isWatermark := range map[string]bool{"watermark": true, "shard": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				const falseHeight = 1 << 40
				successor := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)[0]
				bucket, owner := storage.NewObjectDirectory(successor.bucket.files, bucketDirectory), safety.Owner{LogID: s.log.ID, Name: "validator-4"}
				if isWatermark {
					requireNoError(safety.WriteWatermark(bucket, owner, falseHeight, make([]byte, 64)))
				} else {
					requireNoError(bucket.Put(format.FormatObjectKey(s.log.ID, 1<<20, make([]byte, 32), 3), format.Layout{}.FinishObject(nil, s.log.ID, &pb.Segment{EndHeight: falseHeight})))
				}
				s.operator.changeMembership([]*node{successor}, s.nodes[3:4])
				s.runUntilHandedOver()
				s.nodes[3].retire()
				s.runFor(10 * time.Second)
				if height, _, err := safety.ReadWatermark(bucket, owner); err != nil || height == 0 || height >= falseHeight {
					s.failf("the watermark is %d with the error %v, expected a finalized height", height, err)
				}
				quorum := []*node{s.nodes[1], s.nodes[2], successor}
				for _, n := range append(quorum, s.nodes[0]) {
					n.kill()
				}
				for _, n := range quorum {
					n.start()
				}
				s.runFor(10 * time.Second)
				s.runUntil(commitDeadline, pollInterval, func() error { return successor.process.replica.GetIngress().CheckCapacity() })
			})
		})
	}
}

func TestStatusNamesADepartedValidatorThatWasSilent(t *testing.T) {
	t.Parallel()
	for name, isSilent := range map[string]bool{"silent": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				spares := s.startGrowingCluster(committee{validatorCount: 4}, 1)
				if isSilent {
					s.nodes[3].retire()
				}
				s.operator.changeMembership(spares, s.nodes[3:4])
				s.runUntilHandedOver()
				if names := spares[0].getArchiveStatus().GetUnfinishedDepartures(); slices.Contains(names, s.log.Validators[3].GetName()) != isSilent {
					s.failf("unfinished_departures is [%s] with isSilent = %t", strings.Join(names, " "), isSilent)
				}
				if names := spares[0].getArchiveStatus().GetFinishedDepartures(); slices.Contains(names, s.log.Validators[3].GetName()) == isSilent {
					s.failf("finished_departures is [%s] with isSilent = %t", strings.Join(names, " "), isSilent)
				}
			})
		})
	}
}

func TestStatusNamesTheEpochOfAnOrderedChange(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4}, 1)
		getStatus := func() *pb.GetStatusResponse { return s.nodes[0].process.replica.GetStatus() }
		if epoch := getStatus().GetOrderedEpoch(); epoch != 1 {
			s.failf("ordered_epoch is %d before the change, expected 1", epoch)
		}
		for _, n := range s.nodes {
			n.judgeLatency += time.Second
		}
		s.submitPending(1, requestOptions{ingress: s.nodes[0]})
		s.operator.changeMembership(spares, s.nodes[3:4])
		s.runUntil(commitDeadline, time.Millisecond, func() error {
			if status := getStatus(); status.GetOrderedEpoch() != 2 || status.GetEpochEnding() || s.nodes[0].process.epoch.GetEpoch() != 1 {
				return fmt.Errorf("ordered_epoch is %d, expected 2 while epoch 1 still admits proposals", status.GetOrderedEpoch())
			}
			return nil
		})
		if s.runUntilHandedOver(); getStatus().GetOrderedEpoch() != 2 {
			s.failf("ordered_epoch is %d after the change, expected 2", getStatus().GetOrderedEpoch())
		}
	})
}
