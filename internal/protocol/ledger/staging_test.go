package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestIgnoredBatchBesideAnAdmittedOneAttachesNoVote(t *testing.T) {
	t.Parallel()
	h := startHarness(t, newFixture(16))
	id := h.startVoting("key", "network")
	h.queueDeferred(validatorset.New(0, 1), id, newEndorsement(""))
	h.getQueuedRationales(1).batch = []byte("malformed")
	requireEqual(t, "count of ignored batches", len(h.executeBlock(0).Rationales.Ignored), 1)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, true, true)
	h.requireDeferral(id, 1, pb.Verdict_VERDICT_ENDORSE, true, false)
}
