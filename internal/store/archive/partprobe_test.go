package archive

import (
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// copyParts stores one part of segment 0 for each byte of texts.
func copyParts(t *testing.T, handover *rationaleHandover, texts string) {
	for _, text := range []byte(texts) {
		packed := packRationales([][]byte{{text}}, 1)
		require.NoError(t, handover.env.putRestoredPart(0, packed))
		handover.probe.addPart(0, sha256.Sum256(packed))
	}
}

func (v *virtualCluster) runPartProbe(handover *rationaleHandover) (hasLoss bool) {
	handover.probe.requestProbe()
	handover.probeParts(func() { hasLoss = true })
	v.runFor(time.Second)
	return hasLoss
}

func TestLaterCopiesDoNotHideALostPart(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	env, successor := v.services[1].env, v.cluster.nodes[1]
	for _, test := range []struct {
		// Each byte is the text of a part. The rollback loses the parts that lostTexts adds.
		keptTexts, lostTexts, laterTexts string
	}{
		{"ab", "", ""}, {"ab", "", "abc"},
		{"a", "b", ""}, {"a", "b", "a"}, {"a", "b", "cd"}, {"a", "bc", "c"},
	} {
		handover := &rationaleHandover{env: env}
		copyTexts := func(texts string) (rollBack func()) {
			earlier := successor.readBucket("-restored")
			copyParts(t, handover, texts)
			return func() {
				for key := range successor.readBucket("-restored") {
					if earlier[key] == "" {
						require.NoError(t, successor.bucket.Delete(key))
					}
				}
			}
		}
		deleteParts := copyTexts(test.keptTexts)
		copyTexts(test.lostTexts)()
		copyTexts(test.laterTexts)
		if hasLoss := v.runPartProbe(handover); hasLoss != (test.lostTexts != "") {
			t.Errorf("detectPartLoss is %t for %+v", hasLoss, test)
		}
		deleteParts()
	}
}

func TestDeletionOfAnEarlierCopiedPartIsDetected(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	handover, successor := &rationaleHandover{env: v.services[1].env}, v.cluster.nodes[1]
	copyParts(t, handover, "abc")
	require.NoError(t, successor.bucket.Delete(slices.Min(slices.Collect(maps.Keys(successor.readBucket("-restored"))))))
	if copyParts(t, handover, "d"); !v.runPartProbe(handover) {
		t.Error("probeParts has not called onLoss")
	}
}
