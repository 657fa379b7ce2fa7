package archive

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/signing"
)

// newSignedCluster returns a cluster whose validator 0 has rebuilt its objects and signed their digests. Its peers give
// no fingerprint, so an object whose digest it lacks stays unverified.
func newSignedCluster(t *testing.T, fixture *genesistest.Fixture, segmentCount uint64) *syntheticCluster {
	c := newSyntheticCluster(t, fixture, segmentCount)
	c.buckets[0].absent = format.NumberSet{{End: segmentCount}}
	c.replaceDisk()
	c.rebuildAll()
	c.runFor(5 * time.Second)
	return c
}

func (c *syntheticCluster) runForAtLeast(duration time.Duration) (own, peers requestCounts) {
	endTime := c.now + duration
	return c.runUntil("the time has passed", func() bool { return c.now >= endTime })
}

// signForgedDigest returns the object of signed digests that signer would store if it had built the forged object.
func (c *syntheticCluster) signForgedDigest(number uint64, signer signing.Signer) []byte {
	env := &environment.Environment{Config: c.services[0].env.Config}
	bucket := &syntheticBucket{history: c.history, overlay: map[string][]byte{}}
	env.Catalog.Store(&c.history.catalog)
	env.Bucket, env.Store, env.Signer = bucket, c.openStore(), signer
	bucket.forgeObject(number)
	env.RecordDigest(environment.HashObject(c.history.getRecord(number), bucket.overlay[bucket.formatKey(number)]))
	require.Value(env.PutSignedDigests(0, env.ReadDirectoryDigests(0), nil))
	return bucket.overlay[env.FormatSignedDigestsKey(0)]
}

func TestOnlyDigestsOfTheCurrentKeyVerifyAnObject(t *testing.T) {
	t.Parallel()
	const forged = 7
	previous := newEpochFixture(4, 1)
	fixture, _ := previous.ReplaceValidator(0, 0, 1)
	for name, forgeDigests := range map[string]func(c *syntheticCluster, genuine []byte) []byte{
		"genuine digests": func(_ *syntheticCluster, genuine []byte) []byte { return genuine },
		"an altered record": func(c *syntheticCluster, genuine []byte) []byte {
			altered := c.signForgedDigest(forged, fixture.Validators[0])
			return slices.Concat(altered[:len(altered)-signing.SignatureSize],
				genuine[len(genuine)-signing.SignatureSize:])
		},
		"a peer's key": func(c *syntheticCluster, _ []byte) []byte {
			return c.signForgedDigest(forged, fixture.Validators[1])
		},
		"the previous key": func(c *syntheticCluster, _ []byte) []byte {
			return c.signForgedDigest(forged, previous.Validators[0])
		},
	} {
		c := newSignedCluster(t, fixture, 20)
		bucket, key := c.buckets[0], c.services[0].env.FormatSignedDigestsKey(0)
		bucket.forgeObject(forged)
		bucket.overlay[key] = forgeDigests(c, bucket.overlay[key])
		c.replaceDisk()
		for _, peer := range c.services[1:] { // They give fingerprints from now on.
			peer.repairer.StartRepairs()
		}
		if own, _ := c.runUntil("all objects count", c.areAllCounted); !bucket.isIntact(0) || own.uploads != 1 {
			t.Errorf("with %s, the store counts after %d uploads, expected the repair of the forged object", name,
				own.uploads)
		}
	}
}

func TestSignedDigestCountsOnlyAfterAFullRead(t *testing.T) {
	t.Parallel()
	const segmentCount = 40
	c := newSignedCluster(t, newEpochFixture(4, 1), segmentCount)
	c.services[0].env.ScrubRate, c.bucketLatency = 2000, 100*time.Millisecond
	c.replaceDisk()
	c.runUntil("all objects count", func() bool {
		countedCount := segmentCount - int(c.services[0].repairer.GetUncountedSegments().CountNumbers())
		if readCount := c.buckets[0].counts.wholeReads; countedCount > readCount {
			t.Fatalf("%d objects count after %d full reads, expected a read of each", countedCount, readCount)
		}
		return countedCount == segmentCount
	})
}

// The second disk has the digests of only the objects that it has read, and must keep the others in the store.
func TestSignedDigestsSurviveTheLossOfASecondDiskAndTheirOwnDeletion(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, newEpochFixture(4, 1), 100)
	env := c.services[0].env
	delete(c.buckets[0].overlay, env.FormatSignedDigestsKey(0))
	c.runForAtLeast(12 * time.Second) // The inventory restores them.
	env.ScrubRate = 2000
	c.replaceDisk()
	if c.runForAtLeast(5 * time.Second); c.areAllCounted() {
		t.Fatal("all objects count, expected the verification to be in progress")
	}
	c.replaceDisk()
	if own, peers := c.runUntil("all objects count", c.areAllCounted); own.uploads > 0 || peers.wholeReads > 0 {
		t.Errorf("the requests are %+v, and %+v at the peers, expected no rebuild and no proof", own, peers)
	}
}

// An object with zeros for a lost bundle is genuine until its refill. Its digest must not verify it afterwards.
func TestReplayedDigestsVerifyNoObjectWithLostRows(t *testing.T) {
	t.Parallel()
	v := newSealedCluster(t, 4, 40).restoreOldCopies(1)
	v.advanceFor(2 * time.Minute)
	env := v.services[3].env
	for _, segment := range env.GetCatalog()[:2] {
		digest := environment.HashObject(segment, require.Value(env.Bucket.Get(env.FormatOwnKey(segment))))
		hasLostRows := v.services[3].repairer.HasLostRows(segment.GetNumber())
		if isSigned := env.IsDigestSigned(digest); isSigned == hasLostRows ||
			hasLostRows != (segment.GetNumber() == 0) {
			t.Errorf("segment %d has lost rows: %t, and a signed digest: %t, expected only the former for segment 0",
				segment.GetNumber(), hasLostRows, isSigned)
		}
	}
}

func TestAllValidatorsVerifyTheirStoresAfterTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.advanceFor(time.Minute)
	originals := v.cluster.nodes[0].readBucket("-shard-")
	v.enterEpoch(v.cluster.fixture.Log, 0, 1, 2, 3)
	for peer := 1; peer < 4; peer++ {
		v.silentPeers.Add(peer)
	}
	v.advanceFor(10 * time.Second)
	v.checkVerified(0, originals)
}

func TestScatteredLossesAreFoundByListingAndNamed(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, newEpochFixture(4, 1), 100)
	c.services[0].repairer.Reconciler.Scrub.DueAt = time.Hour
	c.errorLog.Reset()
	c.buckets[0].absent = format.NumberSet{}.AddNumbers(0, 30, 60) // The probe reads only the first.
	own, _ := c.runForAtLeast(15 * time.Second)
	if !c.buckets[0].isIntact(0) || own.uploads != 3 ||
		!strings.Contains(c.errorLog.String(), c.buckets[0].formatKey(0)) {
		t.Errorf("the requests are %+v with the log %q, expected 3 repairs and the first one's key", own, &c.errorLog)
	}
}

func FuzzSignedDigests(f *testing.F) {
	f.Add(uint16(0), []byte{}, true)
	f.Add(uint16(32_000), []byte{1}, false)
	f.Add(uint16(40_000), []byte{1}, false)
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte, truncates bool) {
		c := newSignedCluster(t, newEpochFixture(4, 1), 2)
		env, bucket := c.services[0].env, c.buckets[0]
		original, key := maps.Clone(bucket.overlay), env.FormatSignedDigestsKey(0)
		bucket.overlay[key] = replaceBytes(original[key], int(offset), replacement, truncates)
		isSigned := env.IsDigestSigned(environment.HashObject(c.history.getRecord(1), bucket.generateObject(1)))
		if isOriginal := slices.Equal(bucket.overlay[key], original[key]); isSigned != isOriginal {
			t.Errorf("IsDigestSigned is %t, expected %t", isSigned, isOriginal)
		}
	})
}
