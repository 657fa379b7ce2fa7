package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/operator/recovery"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func listBuckets(nodes []*node) (buckets []archive.Bucket) {
	for _, n := range nodes {
		buckets = append(buckets, n.getObjectDirectory())
	}
	return buckets
}

func (s *simulation) openArchive(buckets []archive.Bucket) *recovery.Source {
	verifier := verify.New(s.log)
	offline, err := offline.Open(verifier, buckets, func(int, error) {})
	if err != nil {
		s.failf("OpenOffline failed: %v", err)
	}
	return &recovery.Source{Verifier: verifier, Archive: offline}
}

func (s *simulation) recoverArchive(t *testing.T, buckets []archive.Bucket, outputDirectory string) *recovery.Report {
	source := s.openArchive(buckets)
	first, end := source.Archive.GetIndexRange()
	return require.Value(source.WriteCertificates(t.Context(), outputDirectory, first, end, func(uint64) {}))
}

// checkRecovery requires that buckets give the entries up to sealedSize without a failure.
func (s *simulation) checkRecovery(t *testing.T, buckets []archive.Bucket, sealedSize uint64) *recovery.Report {
	report := s.recoverArchive(t, buckets, t.TempDir())
	if report.EndIndex < sealedSize || len(report.Failures) > 0 {
		s.failf("expected %d entries and no failure, but the report is %+v", sealedSize, report)
	}
	return report
}

func TestInterruptedRecoveryNamesTheIndexThatContinuesIt(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		sealedSize, directory := s.sealEntries(20), t.TempDir()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := s.openArchive(listBuckets(s.nodes)).WriteCertificates(ctx, directory, 0, sealedSize, func(index uint64) {
			if index == 4 {
				cancel()
			}
		})
		require.ErrorContains(t, err, "continue with --from 5")
		for index := range uint64(5) {
			require.Value(verify.ReadCertificateFile(recovery.GetCertificatePath(directory, index)))
		}
	})
}

func TestRecoveryReplacesNoCertificateOfAnotherLogOrHistory(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.sealEntries(20)
		for expected, edit := range map[string]func(*pb.Certificate){
			"is a certificate of the log": func(certificate *pb.Certificate) { certificate.LogId[0]++ },
			"has another entry":           func(certificate *pb.Certificate) { certificate.Entry.LedgerTimeMs++ },
		} {
			directory := t.TempDir()
			s.recoverArchive(t, listBuckets(s.nodes), directory)
			path := recovery.GetCertificatePath(directory, 0)
			foreign := require.Value(verify.ReadCertificateFile(path))
			edit(foreign)
			require.NoError(t, verify.WriteCertificateFile(path, foreign))
			_, err := s.openArchive(listBuckets(s.nodes)).WriteCertificates(t.Context(), directory, 0, 1, func(uint64) {})
			require.ErrorContains(t, err, expected)
			if !proto.Equal(require.Value(verify.ReadCertificateFile(path)), foreign) {
				t.Errorf("the file that %s was replaced", expected)
			}
		}
	})
}

// sealEntries runs a load until the first node has sealed entryCount further entries, and returns the sealed size.
func (s *simulation) sealEntries(entryCount int) uint64 {
	stopLoad := s.startSteadyLoad(archiveLoadInterval)
	s.runUntilSealed(s.nodes[0], uint64(len(s.checker.entries)+entryCount))
	stopLoad()
	sealedSize := s.nodes[0].getArchiveStatus().GetSealedLogSize()
	s.runFor(time.Second)
	return sealedSize
}

func TestRebuiltObjectStoresAreRecoverableWithoutAnotherSeal(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongSegments: true})
		sealedSize := s.sealEntries(1)
		for _, n := range s.nodes[:2] {
			n.eraseDisk()
			n.eraseBucket()
			n.start()
			n.runUntilRepaired()
		}
		s.checkRecovery(t, listBuckets(s.nodes[:2]), sealedSize)
	})
}

func TestDamagedAnchorsAreReplaced(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongSegments: true})
		sealedSize := s.sealEntries(1)
		for _, n := range s.nodes {
			n.editObjects("anchor", reverseBytes)
		}
		s.runFor(s.nodes[0].getArchiveOptions().ScrubInterval + time.Second)
		s.checkRecovery(t, listBuckets(s.nodes), sealedSize)
	})
}

func TestRecoveryAppliesARedactionAfterTheLastSeal(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongSegments: true})
		leaked := s.decideLeak()
		sealedSize := s.sealEntries(1)
		leaked.redactBundle()
		if report := s.checkRecovery(t, listBuckets(s.nodes), sealedSize); !slices.Equal(report.Redacted, []uint64{leaked.receipt.GetEntry().GetIndex()}) {
			s.failf("the redacted entries are %v, expected only %d", report.Redacted, leaked.receipt.GetEntry().GetIndex())
		}
	})
}

func TestRecoveryBeginsAtTheFirstRetainedEntry(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: 30 * time.Second})
		s.sealEntries(1)
		s.startSteadyLoad(archiveLoadInterval)
		expiring := s.nodes[0].listSegmentObjects()
		s.runUntil(2*time.Minute, time.Millisecond, func() error {
			if _, err := s.nodes[0].bucket.files.Stat(expiring[len(expiring)-1]); err == nil {
				return errors.New("the first objects are not deleted")
			}
			return nil
		})
		status := s.nodes[0].getArchiveStatus()
		report := s.checkRecovery(t, listBuckets(s.nodes[:2]), 1)
		firstIndex := report.FirstIndex
		for _, index := range report.Expired {
			firstIndex = index + 1
		}
		if firstIndex != status.GetFirstRetainedIndex() {
			s.failf("the complete entries begin at index %d, expected %d", firstIndex, status.GetFirstRetainedIndex())
		}
	})
}

// faultyBucket calls injectFault before each read.
type faultyBucket struct {
	archive.Bucket
	injectFault func(key string, offset uint64) error
}

func (b faultyBucket) Get(key string) ([]byte, error) {
	if err := b.injectFault(key, 0); err != nil {
		return nil, err
	}
	return b.Bucket.Get(key)
}

func (b faultyBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	if err := b.injectFault(key, offset); err != nil {
		return nil, err
	}
	return b.Bucket.GetRange(key, offset, length)
}

func (b faultyBucket) List(directoryKey string) ([]string, error) {
	if err := b.injectFault(directoryKey, 0); err != nil {
		return nil, err
	}
	return b.Bucket.List(directoryKey)
}

func runWithArchive(t *testing.T, members committee, script func(s *simulation, buckets []archive.Bucket, sealedSize uint64)) {
	runWithoutHeal(t, func(s *simulation) {
		members.retention = longRetention
		s.startCluster(members)
		script(s, listBuckets(s.nodes), s.sealEntries(10))
	})
}

func TestRecoveryRetriesTransientErrors(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 4}, func(s *simulation, buckets []archive.Bucket, sealedSize uint64) {
		var failedReads sync.Map
		s.checkRecovery(t, []archive.Bucket{buckets[0], faultyBucket{buckets[1], func(key string, offset uint64) error {
			if _, isRetry := failedReads.LoadOrStore(fmt.Sprint(key, " ", offset), true); !isRetry {
				return errBucketDown
			}
			return nil
		}}}, sealedSize)
	})
}

func TestRecoveryDoesNotWaitForAnUnresponsiveStore(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 4}, func(s *simulation, buckets []archive.Bucket, sealedSize uint64) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		buckets[0] = faultyBucket{buckets[0], func(key string, _ uint64) error {
			if strings.Contains(key, "/") && !strings.Contains(key, "anchor") { // The listing of the anchors succeeds too.
				<-ctx.Done()
			}
			return nil
		}}
		if s.checkRecovery(t, buckets, sealedSize); ctx.Err() != nil {
			s.failf("the recovery waited until the unresponsive store answered")
		}
	})
}

func TestRecoveryDoesNotWaitForTheAnchorsOfAnUnresponsiveStore(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 4}, func(s *simulation, buckets []archive.Bucket, sealedSize uint64) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		buckets[0] = faultyBucket{buckets[0], func(string, uint64) error {
			<-ctx.Done()
			return nil
		}}
		if s.checkRecovery(t, buckets, sealedSize); ctx.Err() != nil {
			s.failf("the recovery waited until the unresponsive store answered")
		}
	})
}

func copyObjectStore(n *node) archive.Bucket {
	backup := storage.NewObjectDirectory(vfs.NewMem(), bucketDirectory)
	for _, name := range listFiles(n.bucket.files, bucketDirectory) {
		requireNoError(backup.Put(strings.TrimPrefix(name, bucketDirectory), readFile(n.bucket.files, name)))
	}
	return backup
}

func TestRecoveryWaitsForSlowCurrentStoresBesideStaleOnes(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 4}, func(s *simulation, buckets []archive.Bucket, _ uint64) {
		stale := []archive.Bucket{copyObjectStore(s.nodes[0]), copyObjectStore(s.nodes[1])}
		for endCount := s.nodes[0].getArchiveStatus().GetSealedSegments() + 4; s.nodes[0].getArchiveStatus().GetSealedSegments() < endCount; {
			s.sealEntries(10)
		}
		_, expectedEnd := s.openArchive(buckets[2:]).Archive.GetIndexRange()
		answerTime := time.Now().Add(7 * time.Second) // OpenOffline's timeout is 5 s.
		delayRequest := func(string, uint64) error {
			time.Sleep(time.Until(answerTime))
			return nil
		}
		if _, end := s.openArchive(append(stale, faultyBucket{buckets[2], delayRequest}, faultyBucket{buckets[3], delayRequest})).Archive.GetIndexRange(); end != expectedEnd {
			s.failf("the archive ends at entry %d, expected %d", end, expectedEnd)
		}
	})
}

func TestRecoveryUsesTheAnchorOfTheOnlyLaggingStore(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 7, byzantineCount: 1}, func(s *simulation, buckets []archive.Bucket, sealedSize uint64) {
		backup := copyObjectStore(s.nodes[0])
		for endCount := s.nodes[0].getArchiveStatus().GetSealedSegments() + 4; s.nodes[0].getArchiveStatus().GetSealedSegments() < endCount; {
			s.sealEntries(10)
		}
		buckets = []archive.Bucket{backup, buckets[1], buckets[2]}
		if s.checkRecovery(t, buckets, sealedSize); s.openArchive(buckets).Archive.CheckEnd() == nil {
			s.failf("CheckEnd returned nil, expected an error for the later segments")
		}
	})
}

func TestRecoveryReadsEveryShardOfASharedStore(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 4}, func(s *simulation, _ []archive.Bucket, sealedSize uint64) {
		files := vfs.NewMem()
		for _, n := range s.nodes {
			for _, name := range listFiles(n.bucket.files, bucketDirectory) {
				requireNoError(storage.NewObjectDirectory(files, "/").Put(name, readFile(n.bucket.files, name)))
			}
		}
		for _, argumentCount := range []int{1, len(s.nodes)} {
			s.checkRecovery(t, slices.Repeat([]archive.Bucket{storage.NewObjectDirectory(files, bucketDirectory)}, argumentCount), sealedSize)
		}
		// One validator's upload cannot have sealed a segment.
		s.sealEntries(10)
		for _, name := range s.nodes[0].listSegmentObjects() {
			requireNoError(storage.NewObjectDirectory(files, "/").Put(name, readFile(s.nodes[0].bucket.files, name)))
		}
		if err := s.openArchive(slices.Repeat([]archive.Bucket{storage.NewObjectDirectory(files, bucketDirectory)}, len(s.nodes))).Archive.CheckEnd(); err != nil {
			s.failf("CheckEnd returned %v, expected nil", err)
		}
	})
}

func TestRecoveryKeepsTheFullCertificateOfAnEarlierRun(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 4}, func(s *simulation, buckets []archive.Bucket, _ uint64) {
		outputDirectory := t.TempDir()
		s.recoverArchive(t, buckets, outputDirectory)
		for _, n := range s.nodes {
			n.editObjects("shard", func(content []byte) []byte { // An object begins with the evidence of its first entry.
				content[0] ^= byte(1 + n.index)
				return content
			})
		}
		if report := s.recoverArchive(t, buckets, t.TempDir()); report.Failures[0] == "" {
			s.failf("the report is %+v, expected a failure of entry 0", report)
		}
		s.recoverArchive(t, buckets, outputDirectory)
		if require.Value(verify.ReadCertificateFile(recovery.GetCertificatePath(outputDirectory, 0))).GetEvidence() == nil {
			s.failf("a receipt has replaced the full certificate of entry 0")
		}
	})
}

func TestSegmentsAfterTheAnchorAreReportedIfMoreThanFStoresHaveThem(t *testing.T) {
	runWithArchive(t, committee{validatorCount: 7, byzantineCount: 1}, func(s *simulation, buckets []archive.Bucket, _ uint64) {
		var backups []*storage.ObjectDirectory
		copyObjects := func(n *node, names []string) {
			for _, name := range names {
				requireNoError(backups[n.index].Put(strings.TrimPrefix(name, bucketDirectory), readFile(n.bucket.files, name)))
			}
		}
		sources := s.nodes[:3]
		s.runUntil(repairTimeout, pollInterval, func() error {
			for _, n := range sources {
				shards := slices.DeleteFunc(n.listSegmentObjects(), func(name string) bool { return !strings.Contains(name, "shard") })
				if n.findStatusError() != nil || uint64(len(shards)) != sources[0].getArchiveStatus().GetSealedSegments() {
					return fmt.Errorf("%v has %d objects, expected those of the sealed segments", n, len(shards))
				}
			}
			return nil
		})
		for _, n := range sources {
			backups = append(backups, storage.NewObjectDirectory(vfs.NewMem(), bucketDirectory))
			copyObjects(n, listFiles(n.bucket.files, bucketDirectory))
			buckets[n.index] = backups[n.index]
		}
		s.sealEntries(10)
		for index, n := range sources {
			copyObjects(n, n.listSegmentObjects())
			if err := s.openArchive(buckets[:len(sources)]).Archive.CheckEnd(); (err != nil) != (index+1 > s.log.ByzantineCount) {
				s.failf("with later segments in %d object stores, CheckEnd returned %v", index+1, err)
			}
		}
	})
}
