package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const offlineRetention = 30 * time.Second

// copyVersion2Stores copies the object stores without the anchors that version 2 did not write, and without the objects in lostNames.
func (s *simulation) copyVersion2Stores(lostNames map[string]bool) (buckets []archive.Bucket) {
	for _, n := range s.nodes {
		bucket := copyObjectStore(n)
		for _, name := range listFiles(n.bucket.files, bucketDirectory) {
			if lostNames[name] || strings.Contains(name, "anchor-sealed") {
				requireNoError(bucket.Delete(strings.TrimPrefix(name, bucketDirectory)))
			}
		}
		buckets = append(buckets, bucket)
	}
	return buckets
}

// runUntilPruned returns as soon as no object store has any of names, or another segment that the same seal has deleted.
func (s *simulation) runUntilPruned(names map[string]bool) {
	s.runUntil(5*time.Minute, time.Millisecond, func() error {
		firstNumber, _ := s.nodes[0].process.replica.GetArchive().NewReader().Catalog.GetFirstRetained()
		for name := range s.collectShardNames() {
			if number, _, _ := format.ParseObjectKey(name); names[name] || number < firstNumber {
				return fmt.Errorf("object %s is not deleted", name)
			}
		}
		return nil
	})
}

func (s *simulation) collectShardNames() map[string]bool {
	names := map[string]bool{}
	for _, n := range s.nodes {
		for _, name := range n.listSegmentObjects() {
			if strings.Contains(name, "-shard-") {
				names[name] = true
			}
		}
	}
	return names
}

// checkUnrecordedDeletion follows a deletion that no anchor of version 2 records. The stores are the same as after the loss of those
// segments under a legal hold that is not yet sealed, so the recovery must report their entries, and restore all others.
func (s *simulation) checkUnrecordedDeletion(t *testing.T) {
	expected := s.recoverArchive(t, listBuckets(s.nodes), t.TempDir())
	checkRecovery := func(buckets []archive.Bucket, maxFirstIndex uint64) {
		report := s.recoverArchive(t, buckets, t.TempDir())
		if report.FirstIndex > maxFirstIndex || report.EndIndex <= expected.FirstIndex {
			s.failf("the recovery has the range [%d, %d), expected one from at most index %d to beyond index %d",
				report.FirstIndex, report.EndIndex, maxFirstIndex, expected.FirstIndex)
		}
		for index := report.FirstIndex; index < report.EndIndex; index++ {
			cause, hasFailed := report.Failures[index]
			if hasFailed != (index < expected.FirstIndex) && !slices.Contains(expected.Expired, index) {
				s.failf("entry %d has the failure %q, expected failures exactly below index %d", index, cause, expected.FirstIndex)
			}
		}
	}
	if expected.FirstIndex == 0 {
		s.failf("the recovery begins at index 0, expected a deletion")
	}
	buckets := s.copyVersion2Stores(nil)
	checkRecovery(buckets, expected.FirstIndex)
	// The upload of the next segment runs concurrently with the deletion, and its anchor records the deletion.
	for _, bucket := range buckets {
		for slot := range uint64(2) {
			key := format.FormatAnchorKey(s.log.ID, slot)
			anchor, _, err := format.DecodeAnchor(require.Value(bucket.Get(key)))
			require.NoError(t, err)
			if _, firstIndex := format.Catalog(anchor.GetCatalog()).GetFirstRetained(); firstIndex >= expected.FirstIndex {
				require.NoError(t, bucket.Delete(key))
			}
		}
	}
	checkRecovery(buckets, expected.FirstIndex-1)
}

func TestRecoveryOfVersion2ReportsOnlyTheSegmentsThatTheLastSealDeleted(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		const retention = 2 * time.Minute // Half of its margin must exceed the duration of a seal.
		s.startCluster(committee{validatorCount: 4, retention: retention})
		s.sealEntries(1)
		expiringNames := s.collectShardNames()
		s.runFor(retention - 5*time.Second)
		s.startSteadyLoad(archiveLoadInterval)
		s.runUntilPruned(expiringNames)
		s.checkUnrecordedDeletion(t)
	})
}

func TestRecoveryOfVersion2ReportsALossAfterFastClocks(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: time.Hour})
		s.sealEntries(1)
		lostNames := s.collectShardNames()
		s.sealEntries(10)
		// After a configuration change, no later entry depends on the lost segments.
		s.applyOperation(genesistest.ListProfileOperations(s.log.Configuration)[0])
		s.sealEntries(10)
		s.runUntilAnswered()
		const clockOffset = 24 * time.Hour
		s.offsetAllClocks(clockOffset)
		s.runFor(2 * time.Second)
		postdated := s.submitAttestedAt(startTimeMs + (s.now + clockOffset).Milliseconds())
		s.runUntilAnswered()
		s.runUntilSealed(s.nodes[0], postdated.receipt.GetEntry().GetIndex())
		s.runFor(time.Second)
		if report := s.recoverArchive(t, s.copyVersion2Stores(lostNames), t.TempDir()); report.FirstIndex != 0 || len(report.Failures) == 0 {
			s.failf("the recovery begins at index %d with %d failures, expected index 0 and a failure", report.FirstIndex, len(report.Failures))
		}
	})
}

func TestRecoveryOfVersion2ReportsTheLossOfRetainedSegments(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: offlineRetention})
		s.sealEntries(1)
		lostNames := s.collectShardNames()
		checkLoss := func(description string) {
			s.sealEntries(10)
			if firstIndex, _ := s.openArchive(s.copyVersion2Stores(lostNames)).Archive.GetIndexRange(); firstIndex != 0 {
				s.failf("%s: the recovery begins at index %d, expected 0", description, firstIndex)
			}
		}
		checkLoss("within the retention period")
		s.applyOperation(&pb.Operation{Body: &pb.Operation_PlaceHold{PlaceHold: &pb.LegalHold{Name: "case-1"}}})
		s.runFor(offlineRetention + 5*time.Second)
		checkLoss("under a legal hold")
	})
}

func TestRecoveryOfVersion2ReportsOnlyTheDeletedSegmentsBelowALegalHold(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: offlineRetention})
		s.sealEntries(1)
		expiringNames := s.collectShardNames()
		s.startSteadyLoad(archiveLoadInterval)
		s.runFor(offlineRetention / 2)
		s.applyOperation(&pb.Operation{Body: &pb.Operation_PlaceHold{PlaceHold: &pb.LegalHold{Name: "case-1", FirstIndex: uint64(len(s.checker.entries) - 1)}}})
		s.runUntilPruned(expiringNames)
		s.checkUnrecordedDeletion(t)
	})
}
