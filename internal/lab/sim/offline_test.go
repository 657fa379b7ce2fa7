package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/recovery"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func (n *node) getObjectDirectory() *storage.ObjectDirectory {
	return storage.NewObjectDirectory(n.bucket.files, bucketDirectory)
}

// editObjects replaces the content of each object whose name contains part.
func (n *node) editObjects(part string, edit func(content []byte) []byte) {
	for _, name := range listFiles(n.bucket.files, bucketDirectory) {
		if strings.Contains(name, part) {
			requireNoError(storage.NewObjectDirectory(n.bucket.files, "/").Put(name, edit(readFile(n.bucket.files, name))))
		}
	}
}

func reverseBytes(content []byte) []byte {
	slices.Reverse(content)
	return content
}

// Of seven object stores, one lies, one is corrupt and two are lost.
func TestObjectStoresAloneGiveEveryFullCertificate(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention}, 0)
		s.startSteadyLoad(archiveLoadInterval)
		leaked := s.decideLeak()
		s.operator.changeMembership(s.nodes[:2], nil)
		s.runUntilChanged()
		leaked.redactBundle()
		s.runUntilSealed(s.nodes[0], uint64(len(s.checker.entries)))
		sealedSize := s.nodes[0].getArchiveStatus().GetSealedLogSize()
		s.runFor(200 * time.Millisecond)
		var buckets []archive.Bucket
		for _, n := range s.nodes {
			n.replaceDisk(vfs.NewCrashableMem())
			buckets = append(buckets, n.getObjectDirectory())
		}
		s.nodes[0].editObjects("anchor", func(content []byte) []byte {
			anchor, _, err := format.DecodeAnchor(content)
			requireNoError(err)
			last := anchor.GetCatalog()[len(anchor.GetCatalog())-1]
			last.Number, last.EndIndex = last.GetNumber()+2, 0
			return format.EncodeAnchor(anchor)
		})
		s.nodes[0].editObjects("shard", reverseBytes)
		s.nodes[1].editObjects("", reverseBytes)
		s.nodes[2].eraseBucket()
		s.nodes[3].eraseBucket()

		verifier, warned := verify.New(s.log), map[int]bool{}
		source := &recovery.Source{Verifier: verifier, Archive: require.Value(offline.Open(verifier, buckets, func(index int, _ error) { warned[index] = true }))}
		first, end := source.Archive.GetIndexRange()
		directory, redactedIndex := t.TempDir(), leaked.receipt.GetEntry().GetIndex()
		report := require.Value(source.WriteCertificates(t.Context(), directory, first, end, func(uint64) {}))
		if first > 0 || end < sealedSize || len(report.Failures) > 0 || !slices.Equal(report.Redacted, []uint64{redactedIndex}) || len(warned) != 3 {
			s.failf("the report is %+v with warnings for %v, expected %d entries of which %d is redacted, and 3 warnings", report, warned, sealedSize, redactedIndex)
		}
		for _, expected := range s.checker.entries[:end] {
			decision := require.Value(verify.New(s.log).VerifyCertificate(require.Value(verify.ReadCertificateFile(recovery.GetCertificatePath(directory, expected.Index)))))
			if !proto.Equal(decision.Entry, expected.Entry) || decision.IsFull != (expected.Entry.GetDecision() != nil && expected.Index != redactedIndex) {
				s.failf("the certificate of entry %d has another entry, or IsFull %t", expected.Index, decision.IsFull)
			}
		}
		if _, err := offline.Open(verifier, buckets[:6], func(int, error) {}); !errors.Is(err, archive.ErrUnavailable) {
			s.failf("two intact object stores give error %v, expected ErrUnavailable", err)
		}
	})
}

func TestCorruptWatermarksDoNotAdmitAnOldBackup(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		for index, backup := range s.takeBackups(8 * time.Second) {
			s.nodes[index].replaceDisk(backup)
			s.nodes[index].formatSafetyFile()
			s.nodes[index].editObjects("watermark", reverseBytes)
		}
		s.startNodes()
		s.runFor(10 * time.Second)
		if status := s.nodes[0].process.replica.GetStatus(); status.GetReady() || !strings.Contains(status.GetUnreadyCause(), "watermark: object is corrupt") {
			s.failf("the status is {%v}, expected a wait because of the watermark", status)
		}
	})
}

func TestCorruptWatermarkIsReplacedOnceThePeersHaveVouched(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		for _, n := range s.nodes {
			n.kill()
			n.editObjects("watermark", reverseBytes)
			n.start()
			s.runFor(3 * time.Second)
		}
		applyFault(s.nodes, (*node).cutPower, (*node).start)()
	})
}

// Each epoch has one liar, and the successors adopt the stores of both.
func TestRecoveryIgnoresTheAnchorsOfPredecessors(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		successors := s.startGrowingCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention}, 2)
		entry := s.decideLeak().receipt.GetEntry()
		sealedSize := s.sealEntries(1)
		for index, successor := range successors {
			set, _ := offline.ReadAnchors(verify.New(s.log), &offline.OfflineStore{Bucket: s.nodes[0].getObjectDirectory()})
			anchor, bucket := set.Anchors[0].ArchiveAnchor, successor.getObjectDirectory()
			anchor.Redactions = &pb.RedactionList{Bundles: []*pb.WithheldBundle{{Bundle: governance.IdentifyBundle(entry)}}}
			requireNoError(bucket.Put(format.FormatSealedAnchorPrefix(s.log.ID)+"-redaction", format.EncodeAnchor(anchor)))
			anchor.Certificate.Header.Epoch = s.log.GetEpoch() + uint64(len(successors))
			requireNoError(bucket.Put(format.FormatSealedAnchorPrefix(s.log.ID)+"-false-epoch", format.EncodeAnchor(anchor)))
			s.operator.changeMembership([]*node{successor}, s.nodes[5+index:6+index])
			s.runUntilHandedOver()
			s.nodes[5+index].retire()
			s.runFor(2 * time.Second)
		}
		if report := s.checkRecovery(t, listBuckets(slices.Concat(s.nodes[:5], successors)), sealedSize); len(report.Redacted) > 0 {
			s.failf("the redacted entries are %v, expected none", report.Redacted)
		}
	})
}
