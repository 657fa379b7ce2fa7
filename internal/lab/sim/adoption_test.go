package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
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

func TestStatusNamesADepartedValidatorThatWasSilent(t *testing.T) {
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
			})
		})
	}
}
