package ingress

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

func newPendingAttempt(id signing.Digest, packedBytes int64) *pendingAttempts {
	pending := &pendingAttempts{attempts: map[signing.Digest]pendingAttempt{}}
	pending.addAttempt(id, pendingAttempt{bundleBytes: packedBytes}, false)
	return pending
}

func getUnknownSize(signing.Digest) (uint64, bool) { return 0, false }

func TestBundleUnpackedAfterItsStorageIsCountedAndRefundedUncompressed(t *testing.T) {
	const contentBytes = 16 << 20
	id := signing.Digest{1}
	pending := newPendingAttempt(id, 1000)
	controller := load.NewController(load.ControllerConfig{
		MemoryBytes: 64 << 20, CoreCount: 4, ValidatorCount: 4, GetElapsed: func() time.Duration { return 0 },
	})
	checkSubmission := func() error {
		controller.RecordBlock(pending.takeChanges(), nil)
		return controller.CheckSubmission("", load.MinLargeBundleBytes, load.NoTimeout)
	}
	pending.updateSizes(0, getUnknownSize)
	pending.updateSizes(time.Second, func(signing.Digest) (uint64, bool) { return contentBytes, true })
	if err := checkSubmission(); err == nil {
		t.Errorf("a further bundle is admitted beside %d bytes, expected a refusal", contentBytes)
	}
	pending.removeAttempt(id)
	if err := checkSubmission(); err != nil {
		t.Errorf("after removeAttempt, a further bundle gets %v, expected nil", err)
	}
}

func TestSizeOfAnAbsentBundleIsNotPolledAfterTheTimeout(t *testing.T) {
	pending := newPendingAttempt(signing.Digest{1}, 1000)
	pending.updateSizes(contentSizeTimeout+1, getUnknownSize)
	if len(pending.unsizedIDs) != 0 || pending.attempts[signing.Digest{1}].bundleBytes != 1000 {
		t.Errorf(
			"len(unsizedIDs) = %d and bundleBytes = %d, expected 0 and 1000",
			len(pending.unsizedIDs),
			pending.attempts[signing.Digest{1}].bundleBytes,
		)
	}
}
