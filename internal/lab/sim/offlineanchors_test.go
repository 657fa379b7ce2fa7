package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/recovery"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// anchorDamagingBucket flips one bit of each sealed anchor that is read.
type anchorDamagingBucket struct {
	archive.Bucket
	bit int
}

func (b anchorDamagingBucket) Get(key string) ([]byte, error) {
	content, err := b.Bucket.Get(key)
	if content = slices.Clone(content); err == nil && strings.Contains(key, "anchor-sealed") {
		content[b.bit/8] ^= 1 << (b.bit % 8)
	}
	return content, err
}

func TestFlippedBitOfAnAnchorOmitsNoEntry(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.sealEntries(10)
		s.sealEntries(10)
		s.runFor(archiveLoadInterval)
		buckets := listBuckets(s.nodes)
		var expectedEnd uint64
		s.runUntil(repairTimeout, archiveLoadInterval, func() error { // An upload may have reached only some stores.
			_, expectedEnd = s.openArchive(buckets).Archive.GetIndexRange()
			if _, end := s.openArchive(buckets[1:3]).Archive.GetIndexRange(); end != expectedEnd {
				return fmt.Errorf("the intact stores end at index %d, expected %d", end, expectedEnd)
			}
			return nil
		})
		checkFlips := func() {
			for bit := range 8 * 120 { // These bytes include the first record of the catalog.
				// The first store is given twice, like one that two validators share.
				damaged := anchorDamagingBucket{buckets[0], bit}
				source := s.openArchive([]archive.Bucket{damaged, damaged, buckets[1], buckets[2]})
				first, end := source.Archive.GetIndexRange()
				if _, err := source.Archive.GetReceipt(0); first != 0 || end != expectedEnd || err != nil {
					s.failf("after a flip of bit %d the range is [%d, %d) and entry 0 has error %v, expected [0, %d)", bit, first, end, err, expectedEnd)
				}
			}
		}
		checkFlips()
		for _, n := range s.nodes { // Releases before 0.5 wrote no checksum.
			n.editObjects("anchor", func(content []byte) []byte {
				anchor, _, err := format.DecodeAnchor(content)
				require.NoError(t, err)
				return signing.Marshal(anchor)
			})
		}
		checkFlips()
	})
}

// Validators that upload a segment under the same certificate write identical anchors, which count as one object.
func TestRecoveryOfVersion2IncludesTheLastSegmentOfIdenticalAnchors(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.sealEntries(10)
		buckets := s.copyVersion2Stores(nil)
		_, expectedEnd := s.openArchive(buckets).Archive.GetIndexRange()
		var lastAnchor *pb.ArchiveAnchor
		for _, bucket := range buckets {
			for slot := range uint64(2) {
				key := format.FormatAnchorKey(s.log.ID, slot)
				anchor, _, err := format.DecodeAnchor(require.Value(bucket.Get(key)))
				require.NoError(t, err)
				if format.Catalog(anchor.GetCatalog()).GetEnd().Index == expectedEnd {
					lastAnchor = anchor
				}
			}
		}
		lastKey := format.FormatAnchorKey(s.log.ID, format.Catalog(lastAnchor.GetCatalog()).GetLast().GetNumber())
		for _, bucket := range buckets { // The other slot keeps its checksum, so an earlier catalog is intact.
			require.NoError(t, bucket.Put(lastKey, signing.Marshal(lastAnchor)))
		}
		if _, end := s.openArchive(buckets).Archive.GetIndexRange(); end != expectedEnd {
			s.failf("the archive ends at index %d, expected %d", end, expectedEnd)
		}
	})
}

func TestRecoveryFromAStoreThatMissedADeletionNamesTheOmittedEntries(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, byzantineCount: 1, retention: offlineRetention})
		s.sealEntries(1)
		expiringNames := s.collectShardNames()
		s.runFor(offlineRetention / 2)
		sealedSize := s.sealEntries(20)
		stale := copyObjectStore(s.nodes[3])
		s.startSteadyLoad(archiveLoadInterval)
		s.runUntilPruned(expiringNames)
		opened := s.openArchive([]archive.Bucket{s.nodes[0].getObjectDirectory(), stale}).Archive
		first, end := opened.GetIndexRange()
		if _, err := opened.GetReceipt(sealedSize - 1); first == 0 || end < sealedSize || err != nil {
			s.failf("the range is [%d, %d) and its last entry has error %v, expected the retained entries below %d", first, end, err, sealedSize)
		}
		require.ErrorContains(t, opened.CheckStart(0), "from index 0 to")
		require.NoError(t, opened.CheckStart(first))
		require.NoError(t, s.openArchive(listBuckets(s.nodes)).Archive.CheckStart(0))
	})
}

func TestRecoveryWithholdsEvidenceThatOneStoreRecordsAsRedacted(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, byzantineCount: 1, retention: longRetention, hasLongSegments: true})
		leaked := s.decideLeak()
		s.sealEntries(1)
		stale := copyObjectStore(s.nodes[3])
		leaked.redactBundle()
		source := s.openArchive([]archive.Bucket{s.nodes[0].getObjectDirectory(), stale})
		index, directory := leaked.receipt.GetEntry().GetIndex(), t.TempDir()
		for _, source.IgnoresUnconfirmedRedactions = range []bool{true, false} {
			report := require.Value(source.WriteCertificates(t.Context(), directory, index, index+1, func(uint64) {}))
			kept := require.Value(verify.ReadCertificateFile(recovery.GetCertificatePath(directory, index)))
			if (len(report.Failures) == 0) != source.IgnoresUnconfirmedRedactions || kept.GetEvidence() == nil {
				s.failf("the report is %+v, expected a failure only in the second run, which keeps the full certificate", report)
			}
		}
		for _, source.IgnoresUnconfirmedRedactions = range []bool{false, true} {
			certificate, err := source.RecoverEntry(leaked.receipt.GetEntry().GetIndex())
			if isIgnored := source.IgnoresUnconfirmedRedactions; certificate == nil || (certificate.GetEvidence() != nil) != isIgnored || (err == nil) != isIgnored || errors.Is(err, client.ErrRedacted) {
				s.failf("with isIgnored = %t, the certificate has evidence: %t, and the error is %v", isIgnored, certificate.GetEvidence() != nil, err)
			}
		}
	})
}
