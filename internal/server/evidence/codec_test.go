package evidence

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func newTestCodec() *codec { return &codec{maxBundleBytes: 1 << 20, cache: newItemCache(1 << 20)} }

func TestPackedFormatIsPinned(t *testing.T) {
	packed := packedBundle{contentSize: 258, manifest: []byte("m"), items: [][]byte{[]byte("ab"), nil}}
	const expected = "\x01\x00\x00\x00\x00\x00\x00\x01\x02" + "\x00\x00\x00\x01m" + "\x00\x00\x00\x02ab" + "\x00\x00\x00\x00"
	if actual := packed.marshal(); string(actual) != expected || packed.getSize() != len(expected) {
		t.Fatalf("packed bundle is %q, expected %q", actual, expected)
	}
}

func TestOnlyCompressibleItemsAreCompressed(t *testing.T) {
	b := newCluster(t, 4).newBundle()
	verified, _ := newTestCodec().packBundle(b)
	if items := verified.packed.items; len(items[0]) > len(b.Contents[0])/2 || !bytes.Equal(items[1], b.Contents[1]) {
		t.Fatalf("items of %d and %d bytes are packed into %d and %d", len(b.Contents[0]), len(b.Contents[1]), len(items[0]), len(items[1]))
	}
}

func TestUnpackRefusesMalformedBundles(t *testing.T) {
	b := newCluster(t, 4).newBundle(sharedItem)
	for expectedText, alter := range map[string]func(*packedBundle){
		"declares 3 items":      func(p *packedBundle) { p.items = p.items[:3] },
		"and 1 bytes":           func(p *packedBundle) { p.contentSize = 1 },
		"more than 256 items":   func(p *packedBundle) { p.items = make([][]byte, 257) },
		"decode manifest":       func(p *packedBundle) { p.manifest = []byte{0xff} },
		`"audit" is not cached`: func(p *packedBundle) { p.items[0] = nil },
		"is packed into 1":      func(p *packedBundle) { p.items[2] = []byte{0} },
		`"random" has digest`:   func(p *packedBundle) { p.items[1] = make([]byte, 1500) },
		"has 3999 bytes":        func(p *packedBundle) { p.items[0] = packItem(b.Contents[0][1:]) },
		"has 4001 bytes":        func(p *packedBundle) { p.items[0] = packItem(generateText(0, 4001)) },
		"size exceeds":          func(p *packedBundle) { p.items[0] = packItem(make([]byte, 8<<20)) },
		// The cached content must not stand in for bytes that do not decode to it.
		`"policy": decompress`: func(p *packedBundle) { p.items[3] = []byte("not a zstd frame") },
	} {
		codec := newTestCodec()
		for range 2 {
			codec.cache.observeItem(sha256.Sum256(sharedItem.Content), sharedItem.Content)
		}
		verified, _ := newTestCodec().packBundle(b)
		alter(&verified.packed)
		digest := signing.Hash("manifest", verified.packed.manifest)
		if _, _, err := codec.unpackBundle(verified.packed.marshal(), digest[:]); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}

func TestUniqueItemsDoNotEvictSharedOnes(t *testing.T) {
	cache := newItemCache(64 << 10)
	observeItem := func(seed, count int) signing.Digest {
		content := generateRandomBytes(seed, 1000)
		for range count {
			cache.observeItem(sha256.Sum256(content), content)
		}
		return sha256.Sum256(content)
	}
	shared := observeItem(0, 2)
	for seed := range 1000 {
		observeItem(1+seed, 1)
	}
	if _, isFound := cache.findItem(shared, 1000); !isFound || cache.items.Len() != 1 {
		t.Fatalf("cache has %d items, expected only the shared one", cache.items.Len())
	}
	if _, isFound := cache.findItem(shared, 1001); isFound {
		t.Fatal("cache returned an item of another size")
	}
	for seed := range 100 {
		observeItem(2000+seed, 2)
	}
	if _, isFound := cache.findItem(shared, 1000); isFound || cache.usedBytes > cache.capacity {
		t.Fatalf("cache holds %d bytes of %d and the oldest item: %t", cache.usedBytes, cache.capacity, isFound)
	}
}

type countingVerifier struct{ claimCount int }

func (v *countingVerifier) Verify(claims ...signing.Claim) []bool {
	v.claimCount += len(claims)
	return signingtest.Verifier{}.Verify(claims...)
}

func TestOnlyValidSignaturesAreCached(t *testing.T) {
	key := &signing.PublicKey{Bytes: []byte("key")}
	valid := signing.Claim{Key: key, Signature: signingtest.Signer(key.Bytes).Sign(signing.Digest{})}
	otherKey, otherMessage := valid, valid
	otherKey.Key, otherMessage.Message = &signing.PublicKey{Bytes: []byte("other")}, signing.Digest{1}
	counter := &countingVerifier{}
	verifier := newCachingVerifier(counter)
	for range 2 {
		if results := verifier.Verify(otherKey, valid, otherMessage); !slices.Equal(results, []bool{false, true, false}) {
			t.Fatalf("results are %v", results)
		}
	}
	if counter.claimCount != 5 {
		t.Fatalf("%d claims were verified, expected 5", counter.claimCount)
	}
}

func FuzzUnpackBundle(f *testing.F) {
	verified, _ := newTestCodec().packBundle(newCluster(f, 4).newBundle())
	f.Add(verified.complete)
	f.Add(verified.complete[:len(verified.complete)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		packed, err := parsePacked(data)
		if err != nil {
			return
		}
		if !bytes.Equal(packed.marshal(), data) {
			t.Fatal("parsing and marshaling are not inverse")
		}
		digest := signing.Hash("manifest", packed.manifest)
		if _, unpacked, err := newTestCodec().unpackBundle(data, digest[:]); err == nil {
			if _, err := bundle.Open(unpacked.bundle.GetEvidence(), digest[:], 1<<20); err != nil {
				t.Fatalf("unpacked bundle is invalid: %v", err)
			}
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	encoded := signing.Marshal(newCluster(f, 4).newBundle().Manifest)
	f.Add(encoded)
	f.Add(append(encoded, 0x08, 0x01))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := new(pb.Manifest)
		isCanonical := signing.Unmarshal(encoded, expected) == nil && bytes.Equal(signing.Marshal(expected), encoded)
		actual, err := decodeManifest(encoded)
		if (err == nil) != (isCanonical && len(expected.GetItems()) <= bundle.MaxItems) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("manifest is %v with error %v, expected %v; the input is canonical: %t", actual, err, expected, isCanonical)
		}
	})
}
