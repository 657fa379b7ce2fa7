package bundle_test

import (
	"bytes"
	"errors"
	"math"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var (
	logID       = signing.Hash("test-log")
	attestorKey = signing.DeriveKey(signing.Hash("test-attestor"))
)

func newTestBundle(t testing.TB) *bundle.Bundle {
	t.Helper()
	backup := []byte(`{"verified":true}`)
	b, err := bundle.New([]bundle.Item{
		{Name: "backup.json", Kind: "backup", Content: backup, Attestation: bundle.Attest(logID, attestorKey, "backups", "backup", "db/orders", backup, 1000)},
		{Name: "notes.txt", Kind: "note", Content: []byte("migrated")},
		{Name: "empty", Kind: "note"},
	})
	require.NoError(t, err)
	return b
}

func TestOpenAcceptsBundleAtTheLimit(t *testing.T) {
	original := newTestBundle(t)
	digest := original.GetDigest()
	opened, err := bundle.Open(original.GetEvidence(), digest[:], original.GetSize())
	if err != nil || opened.GetDigest() != digest || opened.GetSize() != 25 {
		t.Fatalf("Open returned %v, %v", opened, err)
	}
	if _, err := bundle.Open(original.GetEvidence(), digest[:], 24); !errors.Is(err, bundle.ErrTooLarge) {
		t.Errorf("error over the limit is %v, expected ErrTooLarge", err)
	}
	if _, err := bundle.Open(original.GetEvidence(), digest[1:], 25); !errors.Is(err, bundle.ErrWrongDigest) {
		t.Errorf("error for another digest is %v, expected ErrWrongDigest", err)
	}
}

func TestOpenRefusesMalformedEvidence(t *testing.T) {
	for expectedText, alter := range map[string]func(*pb.Evidence, []*pb.Item){
		"has no manifest":            func(e *pb.Evidence, _ []*pb.Item) { e.Manifest = nil },
		"has version 2":              func(e *pb.Evidence, _ []*pb.Item) { e.Manifest.Version = 2 },
		"has 2 contents":             func(e *pb.Evidence, _ []*pb.Item) { e.Contents = e.Contents[:2] },
		`"notes.txt" has digest`:     func(e *pb.Evidence, _ []*pb.Item) { e.Contents[1][0] ^= 1 },
		"has 8 bytes, expected 9":    func(_ *pb.Evidence, items []*pb.Item) { items[1].Size++ },
		"too large":                  func(_ *pb.Evidence, items []*pb.Item) { items[1].Size = math.MaxUint64 - 3 },
		`have the name "empty"`:      func(_ *pb.Evidence, items []*pb.Item) { items[0].Name = "empty" },
		"item 2: name has 0 bytes":   func(_ *pb.Evidence, items []*pb.Item) { items[1].Name = "" },
		"kind has 65 bytes":          func(_ *pb.Evidence, items []*pb.Item) { items[1].Kind = strings.Repeat("k", 65) },
		"control character":          func(_ *pb.Evidence, items []*pb.Item) { items[1].Name = "a\x1b[2J" },
		"digest has 31 bytes":        func(_ *pb.Evidence, items []*pb.Item) { items[1].Digest = items[1].Digest[1:] },
		"signature has 0 bytes":      func(_ *pb.Evidence, items []*pb.Item) { items[0].Attestation.Signature = nil },
		"attestor has 0 bytes":       func(_ *pb.Evidence, items []*pb.Item) { items[0].Attestation.Attestor = "" },
		"resource has 1025 bytes":    func(_ *pb.Evidence, items []*pb.Item) { items[0].Attestation.Resource = strings.Repeat("r", 1025) },
		"257 items, the limit is 25": func(e *pb.Evidence, _ []*pb.Item) { e.Manifest.Items = make([]*pb.Item, 257) },
	} {
		evidence := newTestBundle(t).GetEvidence()
		alter(evidence, evidence.GetManifest().GetItems())
		digest := signing.HashManifest(evidence.GetManifest())
		if _, err := bundle.Open(evidence, digest[:], 1000); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}

func TestNewRefusesInvalidUTF8(t *testing.T) {
	if _, err := bundle.New([]bundle.Item{{Name: "caf\xe9", Kind: "note"}}); err == nil {
		t.Fatal("a name in Latin-1 was accepted")
	}
}

func TestLargestManifestFitsMaxManifestBytes(t *testing.T) {
	manifest := &pb.Manifest{Version: signing.FormatVersion}
	for index := range bundle.MaxItems {
		manifest.Items = append(manifest.Items, &pb.Item{
			Name: strconv.Itoa(100+index) + strings.Repeat("n", bundle.MaxNameLength-3), Kind: strings.Repeat("k", bundle.MaxKindLength),
			Digest: make([]byte, 32), Size: math.MaxUint64 / bundle.MaxItems,
			Attestation: &pb.Attestation{
				Attestor: strings.Repeat("a", bundle.MaxAttestorLength), Resource: strings.Repeat("r", bundle.MaxResourceLength),
				IssuedAtMs: -1, Signature: make([]byte, signing.SignatureSize),
			},
		})
	}
	for _, item := range manifest.GetItems()[:bundle.MaxDependencies] {
		item.Attestation.DependsOn, item.Attestation.DescribesResult = []string{item.GetAttestation().GetResource()}, true
	}
	if err := bundle.ValidateManifest(manifest, math.MaxUint64); err != nil || proto.Size(manifest) > bundle.MaxManifestBytes {
		t.Fatalf("manifest has %d bytes and error %v, expected at most %d", proto.Size(manifest), err, bundle.MaxManifestBytes)
	}
}

func TestAttestationCoversEveryField(t *testing.T) {
	key, err := signing.ParsePublicKey(attestorKey.GetPublicKey())
	require.NoError(t, err)
	findKey := func(attestor string) *signing.PublicKey {
		return map[string]*signing.PublicKey{"backups": key, "alias": key}[attestor]
	}
	require.NoError(t, newTestBundle(t).VerifyAttestations(logID, signing.Ed25519Verifier{}, findKey))
	if newTestBundle(t).VerifyAttestations(signing.Hash("other-log"), signing.Ed25519Verifier{}, findKey) == nil {
		t.Error("attestation is valid in another log")
	}
	for field, alter := range map[string]func(*pb.Item){
		"kind":             func(item *pb.Item) { item.Kind = "approval" },
		"digest":           func(item *pb.Item) { item.Digest[0] ^= 1 },
		"attestor":         func(item *pb.Item) { item.Attestation.Attestor = "alias" },
		"unknown attestor": func(item *pb.Item) { item.Attestation.Attestor = "nobody" },
		"resource":         func(item *pb.Item) { item.Attestation.Resource = "db/users" },
		"time":             func(item *pb.Item) { item.Attestation.IssuedAtMs++ },
		"signature":        func(item *pb.Item) { item.Attestation.Signature[0] ^= 1 },
	} {
		b := newTestBundle(t)
		alter(b.Manifest.GetItems()[0])
		if err := b.VerifyAttestations(logID, signing.Ed25519Verifier{}, findKey); err == nil || !strings.Contains(err.Error(), "backup.json") {
			t.Errorf("altered %s: error is %v, expected one that names the item", field, err)
		}
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(signing.Marshal(newTestBundle(f).GetEvidence()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		evidence := new(pb.Evidence)
		if signing.Unmarshal(encoded, evidence) != nil {
			return
		}
		digest := signing.HashManifest(evidence.GetManifest())
		opened, err := bundle.Open(evidence, digest[:], 100)
		if err != nil {
			return
		}
		var items []bundle.Item
		for index, item := range opened.Manifest.GetItems() {
			items = append(items, bundle.Item{Name: item.GetName(), Kind: item.GetKind(), Content: opened.Contents[index], Attestation: item.GetAttestation()})
		}
		rebuilt, err := bundle.New(items)
		if err != nil || opened.GetSize() > 100 || !bytes.Equal(signing.Marshal(rebuilt.Manifest), signing.Marshal(opened.Manifest)) {
			t.Fatalf("accepted evidence %v is not the bundle of its contents: %v", evidence, err)
		}
	})
}
