package evidence

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func newTestCodec() *codec { return &codec{maxBundleBytes: 1 << 20, cache: newItemCache(1 << 20)} }

// packSeparately returns b as version 1 packs it.
func packSeparately(b *bundle.Bundle) packedBundle {
	packed := packedBundle{version: 1, contentSize: b.GetSize(), manifest: signing.Marshal(b.Manifest)}
	for index, content := range b.Contents {
		packed.separateIndexes = append(packed.separateIndexes, byte(index)) // Only packedVersion encodes them.
		packed.items = append(packed.items, packContent(content, nil))
	}
	return packed
}

func TestPackedFormatIsPinned(t *testing.T) {
	for version, expected := range map[byte]string{
		1: "\x01\x00\x00\x00\x00\x00\x00\x01\x02" + "\x00\x00\x00\x01m" + "\x00\x00\x00\x02ab" + "\x00\x00\x00\x00",
		2: "\x02\x00\x00\x00\x00\x00\x00\x01\x02" + "\x00\x00\x00\x01m" + "\x00\x00\x00\x02\x00\x03" + "\x00\x00\x00\x01j" + "\x00\x00\x00\x02ab" + "\x00\x00\x00\x00",
	} {
		packed := packedBundle{version: version, contentSize: 258, manifest: []byte("m"), separateIndexes: []byte{0, 3}, joined: []byte("j"), items: [][]byte{[]byte("ab"), nil}}
		if actual := packed.marshal(); string(actual) != expected || packed.getSize() != len(expected) {
			t.Errorf("packed bundle is %q, expected %q", actual, expected)
		}
	}
}

func TestBundleOfVersion1IsReadable(t *testing.T) {
	b := newCluster(t, 4).newBundle(sharedItem)
	digest := b.GetDigest()
	_, unpacked, err := newTestCodec().unpackStoredBundle(packSeparately(b).marshal(), digest[:])
	if err != nil || !proto.Equal(unpacked.bundle.GetEvidence(), b.GetEvidence()) {
		t.Fatalf("unpacking gives another bundle, or the error %v", err)
	}
}

func TestOnlyCompressibleBundlesAreCompressed(t *testing.T) {
	for name, generate := range map[string]func(seed, size int) []byte{"text": generateText, "random": generateRandomBytes} {
		var items []bundle.Item
		for index := range bundle.MaxItems {
			items = append(items, bundle.Item{Name: strconv.Itoa(index), Kind: name, Content: generate(index, 200)})
		}
		b := mustCreate(bundle.New(items))
		verified, _ := newTestCodec().packBundle(b)
		if joined := verified.packed.joined; name == "text" && uint64(len(joined)) > b.GetSize()/2 || name == "random" && !bytes.Equal(joined, slices.Concat(b.Contents...)) {
			t.Errorf("%d bytes of %s are packed into %d", b.GetSize(), name, len(joined))
		}
	}
}

func TestUnpackRefusesMalformedBundles(t *testing.T) {
	b := newCluster(t, 4).newBundle(sharedItem)
	joined := slices.Concat(b.Contents[:3]...)
	for expectedText, alter := range map[string]func(*packedBundle){
		"version 1 to 2":                 func(p *packedBundle) { p.version = saltedVersion + 1 },
		"0 separate items, expected 1":   func(p *packedBundle) { p.items = nil },
		"indexes [4]":                    func(p *packedBundle) { p.separateIndexes = []byte{4} },
		"indexes [3 3]":                  func(p *packedBundle) { p.separateIndexes = []byte{3, 3} },
		"declares 1 bytes":               func(p *packedBundle) { p.contentSize = 1 },
		"more than 256 items":            func(p *packedBundle) { p.items = make([][]byte, 257) },
		"decode manifest":                func(p *packedBundle) { p.manifest = []byte{0xff} },
		`"audit" is not cached`:          func(p *packedBundle) { p.separateIndexes, p.items = []byte{0}, [][]byte{nil} },
		"1 bytes of content, expected 0": func(p *packedBundle) { p.separateIndexes, p.items = []byte{2, 3}, [][]byte{{0}, p.items[0]} },
		`"random" has digest`:            func(p *packedBundle) { p.joined = slices.Concat(b.Contents[0], make([]byte, 1500)) },
		"has 0 bytes":                    func(p *packedBundle) { p.joined = nil },
		"has 5499 bytes":                 func(p *packedBundle) { p.joined = packContent(joined[1:], nil) },
		"has 5501 bytes":                 func(p *packedBundle) { p.joined = packContent(generateText(0, 5501), nil) },
		"size exceeds":                   func(p *packedBundle) { p.joined = packContent(make([]byte, 8<<20), nil) },
		// The cached content must not stand in for bytes that do not decode to it.
		`"policy": decompress`: func(p *packedBundle) { p.items[0] = []byte("not a zstd frame") },
	} {
		codec := newTestCodec()
		for range 2 + omissionHitCount {
			codec.cache.observeItem(sha256.Sum256(sharedItem.Content), sharedItem.Content)
		}
		verified, _ := codec.packBundle(b)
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

type countingVerifier struct{ claimCount, batchCount int }

func (v *countingVerifier) Verify(claims ...signing.Claim) []bool {
	v.claimCount += len(claims)
	v.batchCount++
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
	f.Add(packSeparately(newCluster(f, 4).newBundle()).marshal())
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
