package archive

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestBackupAppliesTheRedactionsAndDeletionsOfALaterAnchor(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	service, item := v.services[0], &pb.Item{Digest: []byte("redacted")}
	catalog := service.env.GetCatalog()
	anchor := &pb.ArchiveAnchor{Catalog: catalog[1:], Redactions: &pb.RedactionList{ItemDigests: [][]byte{item.GetDigest()}}}
	require.NoError(t, service.env.Bucket.Put(service.env.FormatSealedAnchorKey(), format.EncodeAnchor(anchor)))
	loadCount := 0
	if service.SetCatalog(catalog[:3]); service.LoadLaterAnchor(catalog[2].GetEndIndex(), func() { loadCount++ }) {
		t.Fatal("LoadLaterAnchor returned true before the read")
	}
	if v.runFor(time.Minute); loadCount != 1 || !service.LoadLaterAnchor(0, nil) {
		t.Fatalf("onLoad ran %d times, expected once and a finished load", loadCount)
	}
	if actual, expected := service.GetStatus().GetFirstRetainedIndex(), catalog[1].GetFirstIndex(); actual != expected {
		t.Errorf("first_retained_index is %d, expected %d", actual, expected)
	}
	if !service.env.Store.GetRedactions().ContainsAnyItem(&pb.Manifest{Items: []*pb.Item{item}}) {
		t.Error("the store lacks the redaction of the anchor")
	}
}

func TestBackupWhoseSegmentsAreAllDeletedReportsThemAsExpired(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	service, catalog := v.services[0], v.services[0].env.GetCatalog()
	require.NoError(t, service.env.Bucket.Put(service.env.FormatSealedAnchorKey(), format.EncodeAnchor(&pb.ArchiveAnchor{Catalog: catalog[2:]})))
	logSize := catalog[0].GetEndIndex() + 1
	service.SetCatalog(catalog[:1])
	service.LoadLaterAnchor(logSize, func() {})
	v.runFor(time.Minute)
	if actual := service.GetStatus().GetFirstRetainedIndex(); actual != logSize {
		t.Errorf("first_retained_index is %d, expected the backup's log size %d", actual, logSize)
	}
	if err := v.checkEvidence(0, 0); !errors.Is(err, format.ErrPruned) {
		t.Errorf("the read of bundle 0 returned error %v, expected ErrPruned", err)
	}
}

func TestBackupReadsEvidenceThatWasSealedAfterIt(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	catalog := v.services[0].env.GetCatalog()
	for _, service := range v.services {
		require.NoError(t, service.env.Bucket.Put(service.env.FormatSealedAnchorKey(), format.EncodeAnchor(&pb.ArchiveAnchor{Catalog: catalog})))
		service.SetCatalog(nil)
		service.LoadLaterAnchor(1, func() {})
	}
	v.runFor(time.Minute)
	require.NoError(t, v.checkEvidence(0, 0))
}

func TestBackupWithoutAnAnchorAppliesThoseOfItsPeers(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	catalog, item := v.services[0].env.GetCatalog(), &pb.Item{Digest: []byte("redacted")}
	anchor := &pb.ArchiveAnchor{Catalog: catalog[1:], Redactions: &pb.RedactionList{ItemDigests: [][]byte{item.GetDigest()}}}
	for index, service := range v.services {
		encoded := format.EncodeAnchor(anchor)
		if index == 0 {
			encoded = []byte("corrupt")
		}
		require.NoError(t, service.env.Bucket.Put(service.env.FormatSealedAnchorKey(), encoded))
		service.SetCatalog(catalog[:3])
		service.LoadLaterAnchor(catalog[2].GetEndIndex(), func() {})
	}
	v.runFor(time.Minute)
	if actual, expected := v.services[0].GetStatus().GetFirstRetainedIndex(), catalog[1].GetFirstIndex(); actual != expected {
		t.Errorf("first_retained_index is %d, expected %d", actual, expected)
	}
	if !v.services[0].env.Store.GetRedactions().ContainsAnyItem(&pb.Manifest{Items: []*pb.Item{item}}) {
		t.Error("the store lacks the redaction of the peers' anchors")
	}
}

func TestBackupAppliesOnlyWhatMoreThanFPeersRecord(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	v.cluster.fixture.Log.ByzantineCount = 1
	service, catalog, redacted, forged := v.services[0], v.services[0].env.GetCatalog(), []byte("redacted"), []byte("forged")
	honest := &pb.ArchiveAnchor{Catalog: catalog[1:], Redactions: &pb.RedactionList{ItemDigests: [][]byte{redacted}}}
	lie := &pb.ArchiveAnchor{Catalog: catalog[2:], Redactions: &pb.RedactionList{ItemDigests: [][]byte{forged, forged}}}
	for index, anchor := range []*pb.ArchiveAnchor{{Catalog: catalog[:3]}, lie, honest, honest} {
		require.NoError(t, v.services[index].env.Bucket.Put(v.services[index].env.FormatSealedAnchorKey(), format.EncodeAnchor(anchor)))
	}
	v.silentPeers.Add(3) // It starts later.
	service.SetCatalog(catalog[:3])
	service.LoadLaterAnchor(catalog[2].GetEndIndex(), func() {})
	v.runFor(time.Minute)
	v.silentPeers.Remove(3)
	v.runFor(2 * time.Second)
	if actual, expected := service.GetStatus().GetFirstRetainedIndex(), catalog[1].GetFirstIndex(); actual != expected {
		t.Errorf("first_retained_index is %d, expected %d", actual, expected)
	}
	if actual := service.env.Store.GetRedactions().GetList().GetItemDigests(); len(actual) != 1 || string(actual[0]) != string(redacted) {
		t.Errorf("the redacted items are %q, expected only %q", actual, redacted)
	}
}

// The anchors of f peers may be invented, to hide evidence from the audit of a backup.
func TestBackupWithoutItsAnchorAppliesOnlyRedactionsThatMoreThanFPeersRecord(t *testing.T) {
	t.Parallel()
	for anchorCount, isExpected := range map[int]bool{1: false, 2: true} {
		v, item := newVirtualCluster(newSealedCluster(t, 4, 20)), &pb.Item{Digest: []byte("redacted")}
		v.cluster.fixture.Log.ByzantineCount = 1
		for _, n := range v.cluster.nodes {
			n.eraseBucket()
		}
		anchor := &pb.ArchiveAnchor{Redactions: &pb.RedactionList{ItemDigests: [][]byte{item.GetDigest()}}}
		for _, peer := range v.services[1 : 1+anchorCount] {
			require.NoError(t, peer.env.Bucket.Put(peer.env.FormatSealedAnchorKey(), format.EncodeAnchor(anchor)))
		}
		v.services[0].LoadLaterAnchor(1, func() {})
		v.runFor(time.Minute)
		if isApplied := v.services[0].env.Store.GetRedactions().ContainsItem(item); isApplied != isExpected || !v.services[0].LoadLaterAnchor(1, nil) {
			t.Errorf("with %d anchors, the redaction is applied: %t, expected %t and a validator that serves", anchorCount, isApplied, isExpected)
		}
	}
}

func TestDamagedAnchorDeletesNothingFromABackup(t *testing.T) {
	t.Parallel()
	for name, encodeAnchor := range map[string]func(*pb.ArchiveAnchor) []byte{
		"checksum": format.EncodeAnchor, "earlier release": func(anchor *pb.ArchiveAnchor) []byte { return signing.Marshal(anchor) },
	} {
		v := newVirtualCluster(newSealedCluster(t, 4, 40))
		catalog := v.services[0].env.GetCatalog()
		encoded := encodeAnchor(&pb.ArchiveAnchor{Version: signing.FormatVersion, Catalog: catalog[1:]})
		firstRecord := signing.Marshal(catalog[1])
		for bit := -1; bit < 8*(bytes.Index(encoded, firstRecord)+len(firstRecord)); bit += 1 + bit/64*6 {
			v.restartServices(discardProgress)
			for index, service := range v.services {
				stored := slices.Clone(encoded)
				if index == 0 && bit >= 0 {
					stored[bit/8] ^= 1 << (bit % 8)
				}
				require.NoError(t, service.env.Bucket.Put(service.env.FormatSealedAnchorKey(), stored))
			}
			for _, service := range v.services {
				service.SetCatalog(catalog[:3])
				service.LoadLaterAnchor(catalog[2].GetEndIndex(), func() {})
			}
			v.runFor(5 * time.Second)
			for index, service := range v.services {
				if actual, expected := service.GetStatus().GetFirstRetainedIndex(), catalog[1].GetFirstIndex(); actual != expected {
					t.Fatalf("%s: after a flip of bit %d, first_retained_index of validator %d is %d, expected %d", name, bit, index, actual, expected)
				}
			}
		}
	}
}

func TestBackupWithholdsWhatOnePeerRedactsWithoutStoringIt(t *testing.T) {
	t.Parallel()
	for _, isIgnored := range []bool{false, true} {
		v, item := newVirtualCluster(newSealedCluster(t, 4, 20)), &pb.Item{Digest: []byte("redacted")}
		v.cluster.fixture.Log.ByzantineCount = 1
		for index, service := range v.services {
			anchor := &pb.ArchiveAnchor{}
			if index == 3 {
				anchor.Redactions = &pb.RedactionList{ItemDigests: [][]byte{item.GetDigest()}}
			}
			require.NoError(t, service.env.Bucket.Put(service.env.FormatSealedAnchorKey(), format.EncodeAnchor(anchor)))
		}
		service, isWithheldAtLoad := v.services[0], isIgnored
		service.env.IgnoresUnconfirmedRedactions = isIgnored
		v.silentPeers.Add(3) // It answers after the own anchor is read.
		service.LoadLaterAnchor(1, func() {
			isWithheldAtLoad = slices.ContainsFunc(service.ListPeerRedactions(), func(r *storage.Redactions) bool { return r.ContainsItem(item) })
		})
		v.runFor(500 * time.Millisecond)
		v.silentPeers.Remove(3)
		v.runFor(time.Minute)
		if isStored := service.env.Store.GetRedactions().ContainsItem(item); isWithheldAtLoad == isIgnored || isStored {
			t.Errorf("with isIgnored = %t, the item is withheld from the start: %t, and its redaction is stored: %t", isIgnored, isWithheldAtLoad, isStored)
		}
	}
}

func TestObjectsConfirmTheDeletionInAnAnchorWithoutAChecksum(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	env := v.services[0].env
	catalog := env.GetCatalog()
	for peer := 1; peer < len(v.services); peer++ {
		v.silentPeers.Add(peer)
	}
	loadFirstIndex := func(encoded []byte) uint64 {
		require.NoError(t, env.Bucket.Put(env.FormatSealedAnchorKey(), encoded))
		v.restartServices(discardProgress)
		v.services[0].SetCatalog(catalog[:3])
		v.services[0].LoadLaterAnchor(catalog[2].GetEndIndex(), func() {})
		v.runFor(3 * time.Second)
		return v.services[0].GetStatus().GetFirstRetainedIndex()
	}
	encoded, expected := signing.Marshal(&pb.ArchiveAnchor{Version: signing.FormatVersion, Catalog: catalog[1:]}), catalog[1].GetFirstIndex()
	if actual := loadFirstIndex(encoded); actual != 0 {
		t.Errorf("first_retained_index is %d while the object store has segment 0, expected 0", actual)
	}
	require.NoError(t, env.Bucket.Delete(env.FormatOwnKey(catalog[0])))
	if actual := loadFirstIndex(encoded); actual != expected {
		t.Errorf("first_retained_index is %d after the deletion, expected %d", actual, expected)
	}
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual := loadFirstIndex(damaged); actual > expected {
			t.Fatalf("first_retained_index is %d after a flip of bit %d, expected at most %d", actual, bit, expected)
		}
	}
}
