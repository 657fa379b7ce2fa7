package archive

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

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
		var latest copiedPart
		copyTexts := func(texts string) (rollBack func()) {
			earlier := successor.readBucket("-restored")
			for _, text := range []byte(texts) {
				latest = require.Value(env.putCopiedPart(latest, 0, packRationales([][]byte{{text}}, 1)))
			}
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
		if hasLoss := require.Value(env.detectPartLoss(latest)); hasLoss != (test.lostTexts != "") {
			t.Errorf("detectPartLoss is %t for %+v", hasLoss, test)
		}
		deleteParts()
	}
}
