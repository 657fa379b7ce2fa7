package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	archiveLoadInterval = 200 * time.Millisecond
	longRetention       = 1000 * time.Hour
)

// runArchiveFaults is the script of the seeds with a tiny hot window. It lasts long enough to delete local data.
func runArchiveFaults(s *simulation) {
	runArchiveFaultsOn(s, drawElement(s, []committee{{validatorCount: 4, retention: longRetention}, {validatorCount: 7, byzantineCount: 1, retention: longRetention}}))
}

func TestLongIdempotencySeeds(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		runArchiveFaultsOn(s, committee{validatorCount: 4, retention: longRetention, hasLongIdempotency: true})
	}, max(*seedCount/20, 1))
}

func runArchiveFaultsOn(s *simulation, members committee) {
	s.createCluster(members)
	faulty := drawSubset(s, s.nodes, s.log.Committee.GetFaultTolerance())
	injector := faultInjector{simulation: s, byzantine: faulty[:s.log.ByzantineCount], expendable: faulty[s.log.ByzantineCount:]}
	for _, n := range injector.byzantine {
		n.setBehaviors(s.drawBehaviors()...)
	}
	s.startNodes()
	s.startSteadyLoad(archiveLoadInterval)
	duration := s.drawDuration(30*time.Second, 60*time.Second)
	kinds := append(injector.listKinds(), injector.failBuckets, injector.damageBuckets, injector.eraseDisk)
	for range 1 + s.random.IntN(16) {
		s.runAfter(s.drawDuration(0, duration), func() { s.runAfter(s.drawDuration(0, 4*time.Second), s.trackFault(drawElement(s, kinds)())) })
	}
	s.runAfter(s.drawDuration(0, duration), s.operator.changeConfiguration)
	s.runFor(duration)
}

func (n *node) measureDisk() (size int) {
	for _, name := range listFiles(n.disk.files, dataDirectory) {
		size += len(readFile(n.disk.files, name))
	}
	return size
}

func (n *node) readObjects() map[string]string {
	objects := map[string]string{}
	for _, name := range n.listSegmentObjects() {
		objects[name] = string(readFile(n.bucket.files, name))
	}
	return objects
}

// runUntilEvicted waits until none of nodes has the first entry on its disk.
func (s *simulation) runUntilEvicted(nodes []*node) {
	s.runUntil(3*time.Minute, time.Second, func() error {
		for _, n := range nodes {
			if _, err := n.process.readEntry(0); err == nil {
				return fmt.Errorf("%v still has entry 0; its status is {%v}", n, n.getArchiveStatus())
			}
		}
		return nil
	})
}

func (n *node) runUntilRedundancy(expected int32) {
	n.runUntil(repairTimeout, pollInterval, func() error {
		if status := n.getArchiveStatus(); status.LeastRedundancy == nil || status.GetLeastRedundancy() != expected {
			return fmt.Errorf("the status of %v is {%v}, expected least_redundancy %d", n, status, expected)
		}
		return nil
	})
}

func TestHotWindowBoundsTheDisk(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.startSteadyLoad(archiveLoadInterval)
		s.nodes[0].checkDiskIsBounded(3 * tinyHotBytes)
	})
}

// checkDiskIsBounded runs until the node has written totalBytes, and requires that it admits proposals throughout.
func (n *node) checkDiskIsBounded(totalBytes uint64) {
	for ; n.process.store.GetStoredBytes() < totalBytes; n.runFor(2 * time.Second) {
		// The slot files are deleted in units that such a short log never fills.
		if size := n.measureDisk(); size > tinyHotBytes*9/8 || n.process.replica.GetIngress().CheckCapacity() != nil {
			n.failf("%v uses %d bytes of disk for a window of %d, and admission gives %v", n, size, tinyHotBytes, n.process.replica.GetIngress().CheckCapacity())
		}
	}
}

func TestObjectStoreOutage(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		n, restart := s.nodes[0], s.stopBuckets(s.nodes)
		for n.process.replica.GetIngress().CheckCapacity() == nil {
			// The window can fill before the proposal arrives. It is then answered after the outage.
			probe := s.submit(requestOptions{hedgeDelay: 500 * time.Millisecond})
			s.runUntil(commitDeadline, 50*time.Millisecond, func() error {
				if probe.receipt.GetEntry().GetDecision().GetOutcome() != pb.Outcome_OUTCOME_COMMITTED && n.process.replica.GetIngress().CheckCapacity() == nil {
					return fmt.Errorf("%v is not committed although the window has room: %w", probe, probe.lastError)
				}
				return nil
			})
		}
		err, status := n.process.replica.GetIngress().CheckCapacity(), n.getArchiveStatus()
		if !errors.Is(err, ingress.ErrUnavailable) || !status.GetHotWindowFull() || status.GetHotBytes() < tinyHotBytes*7/8 || !strings.Contains(status.GetObjectStoreError(), errBucketDown.Error()) {
			s.failf("admission gives %v at the status {%v}, expected a full window", err, status)
		}
		s.runFor(20 * time.Second)
		s.checkEvidenceIsRetrievable()
		restart()
		// The backlog is older than the idempotency window, so it can be deleted as soon as it is sealed.
		timeout := time.Duration(s.log.GetIdempotencyWindowMs()) * time.Millisecond
		s.runUntil(timeout, pollInterval, func() error { return n.process.replica.GetIngress().CheckCapacity() })
	})
}

// TestLossOfDisksAndObjectStores destroys t validators at a time, until no original copy of anything remains.
func TestLossOfDisksAndObjectStores(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, retention: longRetention})
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		for targets := range slices.Chunk(s.nodes, 2) {
			intactNode, original := s.listOthers(targets)[0], targets[0].readObjects()
			intactNode.runUntilRedundancy(4)
			restart := applyFault(targets, func(n *node) { n.eraseDisk(); n.eraseBucket() }, (*node).start)
			intactNode.runUntilRedundancy(int32(4 - len(targets)))
			restart()
			for _, n := range targets {
				n.runUntilRepaired()
			}
			restored := targets[0].readObjects()
			for _, name := range slices.Sorted(maps.Keys(original)) {
				if restored[name] != original[name] {
					s.failf("%v restored %s with other content", targets[0], name)
				}
			}
		}
	})
}

// TestSealedEvidenceIsRetrievableDuringReplay asks a node that has kept its low watermark but has lost the catalog with its snapshots.
func TestSealedEvidenceIsRetrievableDuringReplay(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		s.runFor(10 * time.Second) // Until then, the log files may still have the first shards.
		n, first := s.nodes[0], s.checker.entries[0]
		n.kill()
		for _, name := range listFiles(n.disk.files, dataDirectory) {
			if strings.Contains(name, "/snapshots/part-") {
				n.invertBits(name, 1)
			}
		}
		n.start()
		if lowWatermark, status := n.process.store.GetLowWatermark(), n.getArchiveStatus(); lowWatermark.Index == 0 || status.GetSealedSegments() > 0 {
			s.failf("%v has the low watermark %v and the status {%v}, expected a low watermark without a catalog", n, lowWatermark, status)
		}
		result := errors.New("the retrieval has not ended")
		n.process.replica.RetrieveBundle(first.Entry, func(restored *bundle.Bundle, err error) {
			if result = nil; err != nil || !proto.Equal(restored.GetEvidence(), s.requestsByID[first.ProposalID].source.Bundle.GetEvidence()) {
				s.failf("the evidence of entry 0 is lost or wrong at %v: %v", n, err)
			}
		})
		s.runUntil(repairTimeout, pollInterval, func() error { return result })
	})
}

func TestScrubRepairsObjects(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.startSteadyLoad(archiveLoadInterval)
		s.runFor(10 * time.Second)
		n := s.nodes[1]
		for _, damage := range []func(){n.corruptObject, n.eraseBucket} {
			original := n.readObjects()
			damage()
			s.runUntil(repairTimeout, time.Second, func() error {
				current := n.readObjects()
				for name, content := range original {
					if current[name] != content {
						return errors.New("an object is not repaired")
					}
				}
				return nil
			})
		}
	})
}

func (s *simulation) applyOperation(operation *pb.Operation) {
	o := s.operator
	o.pending = s.fixture.SignAction(require.Value(o.state.DraftChange("simulation", operation)).GetAction(), "operator-0", "operator-1")
	o.repeatSubmission(o.pending)
	s.runUntil(commitDeadline, pollInterval, func() error {
		if o.pending != nil {
			return errors.New("the action has no entry")
		}
		return nil
	})
}

// TestRetention runs with t clocks that are a year ahead.
func TestRetention(t *testing.T) {
	const retention = 30 * time.Second
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: retention})
		s.nodes[3].clockOffset = 365 * 24 * time.Hour
		s.startSteadyLoad(archiveLoadInterval)
		n := s.nodes[3]
		runAndCheck := func(duration time.Duration) (firstIndex uint64) {
			for end := s.now + duration; s.now < end; s.runFor(time.Second) {
				if firstIndex = n.getArchiveStatus().GetFirstRetainedIndex(); firstIndex == 0 {
					continue
				}
				if ageMs := startTimeMs + s.now.Milliseconds() - s.checker.entries[firstIndex-1].Entry.GetLedgerTimeMs(); ageMs < retention.Milliseconds() {
					s.failf("entry %d was deleted after %d ms", firstIndex-1, ageMs)
				}
			}
			return firstIndex
		}
		s.runFor(10 * time.Second)
		const heldIndex = 30
		s.applyOperation(&pb.Operation{Body: &pb.Operation_PlaceHold{PlaceHold: &pb.LegalHold{Name: "case-1", FirstIndex: heldIndex}}})
		if firstIndex := runAndCheck(retention + 15*time.Second); firstIndex == 0 || firstIndex > heldIndex {
			s.failf("the first retained index is %d under a hold from index %d", firstIndex, heldIndex)
		}
		s.applyOperation(&pb.Operation{Body: &pb.Operation_ReleaseHold{ReleaseHold: "case-1"}})
		// The entries after the first change need its configuration until they expire too.
		installedIndex := s.checker.entries[len(s.checker.entries)-1].Entry.GetIndex()
		if firstIndex := runAndCheck(retention + 10*time.Second); firstIndex <= 2*heldIndex || firstIndex > installedIndex {
			s.failf("the first retained index is %d after the release at index %d", firstIndex, installedIndex)
		}
		if _, err := readHistory(n, func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(heldIndex) }); !errors.Is(err, archive.ErrPruned) {
			s.failf("reading a deleted entry gives %v", err)
		}
		if objects, sealedCount := n.readObjects(), n.getArchiveStatus().GetSealedSegments(); uint64(len(objects)) > sealedCount*2/3 {
			s.failf("%v keeps %d objects of %d sealed segments", n, len(objects), sealedCount)
		}
	})
}

// TestArchiveSeeds runs fewer seeds than TestSeeds, because each is about ten times as long.
func TestArchiveSeeds(t *testing.T) { runSeeds(t, runArchiveFaults, max(*seedCount/10, 1)) }
