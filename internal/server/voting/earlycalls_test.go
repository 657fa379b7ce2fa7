package voting

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/signing"
)

func TestEarlyCallsAreLimitedPerClient(t *testing.T) {
	calls := newEarlyCalls()
	buildID := func(number int) signing.Digest { return signing.Hash("proposal", fmt.Append(nil, number)) }
	checkCharge := func(name, client string, number int, expected bool) {
		t.Helper()
		if isCharged := calls.chargeCall(buildID(number), client, time.Second); isCharged != expected {
			t.Fatalf("%s: chargeCall returned %t, expected %t", name, isCharged, expected)
		}
	}
	for number := range maxEarlyCallsPerClient {
		checkCharge("within the limit", "busy", number, true)
	}
	calls.pruneCharges(time.Second)
	checkCharge("over the limit", "busy", -1, false)
	checkCharge("another client", "quiet", -2, true)
	checkCharge("a proposal that is charged", "quiet", -2, false)
	calls.removeCharge(buildID(0))
	checkCharge("after the ledger has counted one", "busy", -1, true)
	checkCharge("over the limit again", "busy", -3, false)
	calls.pruneCharges(2 * time.Second)
	checkCharge("after the expiry", "busy", -3, true)
}
