package ingress

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

func newPendingAttempt(id signing.Digest, packedBytes int64) *pendingAttempts {
	pending := &pendingAttempts{attempts: map[signing.Digest]pendingAttempt{}}
	pending.addAttempt(id, pendingAttempt{bundleBytes: packedBytes})
	return pending
}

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
	pending.updateSize(id, contentBytes)
	if err := checkSubmission(); err == nil {
		t.Errorf("a further bundle is admitted beside %d bytes, expected a refusal", contentBytes)
	}
	pending.removeAttempt(id)
	if err := checkSubmission(); err != nil {
		t.Errorf("after removeAttempt, a further bundle gets %v, expected nil", err)
	}
}
