package ledger

import (
	"encoding/binary"
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
)

// The recorded histories of package protocol/ledger test this package. One with such a flood is too large to record.
func TestFloodOfDissentsInVersion2KeepsItsSummary(t *testing.T) {
	t.Parallel()
	const expected = "ee3370e31f3518286f029fa7561fd4797c21c32e806415c992e67016a4853ea4" // From commit d22e779.
	c := cooldown{exact: newDigestWindow(60_000)}
	for number := range uint32(maxExactCooldownBytes/len(shortDigest{})) + 1 {
		var changeID signing.Digest
		binary.LittleEndian.PutUint32(changeID[:], number)
		c.exact.addDigest(changeID, 0)
	}
	c.prune(0, false)
	if actual := c.summaries[0].getDigest().String(); actual != expected {
		t.Errorf("digest of the summary is %s, expected %s", actual, expected)
	}
}
