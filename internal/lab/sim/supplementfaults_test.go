package sim

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

// supplementReadFailingBucket fails the first read of a part of each existing supplement.
type supplementReadFailingBucket struct {
	archive.Bucket
	failedKeys map[string]bool
}

func (b supplementReadFailingBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	data, err := b.Bucket.GetRange(key, offset, length)
	if err == nil && strings.Contains(key, "-supplement-") && !b.failedKeys[key] {
		b.failedKeys[key] = true
		return nil, errBucketDown
	}
	return data, err
}

func TestFailedReadBackOfTheLastSupplementLeavesNoError(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		spares, failedKeys := s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1), map[string]bool{}
		s.nodes[0].editConfig = func(_ *process, config *replica.Config) {
			config.Bucket = supplementReadFailingBucket{config.Bucket, failedKeys}
		}
		s.startNodes()
		s.checkCommitResumes()
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.runUntilSupplemented(s.nodes)
		if text := s.nodes[0].getArchiveStatus().GetObjectStoreError(); text != "" || len(failedKeys) == 0 {
			t.Errorf("object_store_error is %q after %d failed reads, expected none after at least one", text, len(failedKeys))
		}
	})
}
