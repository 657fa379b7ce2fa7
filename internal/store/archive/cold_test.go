package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// newColdCluster has 100 segments, of which the last 10 are warm. A pass over those is due each minute.
func newColdCluster(t *testing.T, scrubInterval time.Duration) *syntheticCluster {
	c := newSignedCluster(t, newEpochFixture(4, 1), 100)
	env := c.services[0].env
	env.ColdAge, env.ColdScrubInterval, env.ScrubInterval = syntheticDuration*95/1000, scrubInterval, time.Minute
	c.restartAll(c.services[0].GetProgress())
	c.runForAtLeast(15 * time.Second)
	c.errorLog.Reset()
	return c
}

func TestOnlyWarmObjectsAreReadInEachPassOfTheScrub(t *testing.T) {
	t.Parallel()
	c := newColdCluster(t, 3650*24*time.Hour)
	readCounts := make([]int, c.history.segmentCount)
	c.buckets[0].onGet = func(number uint64) { readCounts[number]++ }
	c.runForAtLeast(150 * time.Second)
	for number, count := range readCounts {
		if (count >= 2) != (number >= 90) || count == 1 {
			t.Fatalf("the objects had %v reads, expected several of each of the last 10, and no other", readCounts)
		}
	}
}

func TestListingFindsReplacedAndAbsentColdObjectsWithoutReadingTheOthers(t *testing.T) {
	t.Parallel()
	c := newColdCluster(t, 3650*24*time.Hour)
	bucket := c.buckets[0]
	bucket.forgeObject(20)
	bucket.overlay[bucket.formatKey(40)] = bucket.generateObject(40)[:100]
	bucket.absent = bucket.absent.AddNumbers(60)
	var read format.NumberSet
	bucket.onGet = func(number uint64) { read = read.AddNumbers(number) }
	c.restartAll(c.services[0].GetProgress()) // The versions are in the data directory.
	c.runForAtLeast(30 * time.Second)
	if read = read.Intersect(format.NumberSet{{End: 90}}); !bucket.isIntact(0) || read.CountNumbers() != 3 {
		t.Errorf("the cold objects %v were read, and the store is intact: %t, expected 3 repairs", read,
			bucket.isIntact(0))
	}
	for _, name := range []string{bucket.formatKey(20), bucket.formatKey(40), "segment=60"} {
		if !strings.Contains(c.errorLog.String(), name) {
			t.Errorf("the log is %q, expected %s in it", &c.errorLog, name)
		}
	}
}

// constantVersionBucket hides changes from listings, as the corruption of a stored byte does.
type constantVersionBucket struct{ *syntheticBucket }

func (b constantVersionBucket) ListVersions(directoryKey string) (map[string]string, error) {
	versions, err := b.syntheticBucket.ListVersions(directoryKey)
	for key := range versions {
		versions[key] = ""
	}
	return versions, err
}

func TestColdScrubFindsACorruptObjectWithinACycle(t *testing.T) {
	t.Parallel()
	const cycleTime = 100 * time.Second
	c := newSignedCluster(t, newEpochFixture(4, 1), 100)
	bucket, env := c.buckets[0], c.services[0].env
	env.ColdAge, env.ColdScrubInterval, env.Bucket = time.Hour, cycleTime, constantVersionBucket{bucket}
	corrupt := bucket.generateObject(50)
	corrupt[0] ^= 1
	bucket.overlay[bucket.formatKey(50)] = corrupt
	c.restartAll(c.services[0].GetProgress())
	own, _ := c.runForAtLeast(cycleTime + 5*time.Second)
	if !bucket.isIntact(0) || own.uploads != 1 || !strings.Contains(c.errorLog.String(), bucket.formatKey(50)) {
		t.Errorf("the requests are %+v with the log %q, expected the repair and the key of segment 50", own,
			&c.errorLog)
	}
}
