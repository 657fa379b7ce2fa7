package consensus

import (
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
)

// Stored safety states hold signatures on these messages. docs/reference/formats.md defines them.
func TestGoldenSignedMessages(t *testing.T) {
	committee := &signing.Committee{Scope: signing.Scope{LogID: signing.Digest{1}, Epoch: 2}}
	for expected, actual := range map[string]signing.Digest{
		"0b800d7d165238b0fa999cfc8d57dc7ad3008c94817d6b7f0e5edda021f63560": buildComplaintMessage(committee, 3),
		"34e6ff1dd257de853b7c3f9986e68345101602d71c03871a3316748246b24df3": buildTimeoutMessage(committee, 3, view{term: 4, round: 5}, pendingPayload{}),
	} {
		if actual.String() != expected {
			t.Errorf("signed message is %s, expected %s", actual, expected)
		}
	}
}
