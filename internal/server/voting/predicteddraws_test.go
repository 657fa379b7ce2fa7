package voting

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestPredictedDrawsAreBounded(t *testing.T) {
	draws := predictedDraws{charges: map[signing.Digest]predictedDraw{}}
	buildDraw := func(key, change int) ledger.Draw {
		return ledger.Draw{
			ProposalID: signing.Hash("proposal", fmt.Append(nil, key, change)),
			KeyID:      signing.Hash("key", fmt.Append(nil, key)), ChangeID: signing.Hash("change", fmt.Append(nil, change)),
		}
	}
	checkCharge := func(name string, key, change int, expected bool) {
		t.Helper()
		if isCharged := draws.chargeDraw(buildDraw(key, change), time.Second); isCharged != expected {
			t.Fatalf("%s: chargeDraw returned %t, expected %t", name, isCharged, expected)
		}
	}
	for number := range maxPredictedDrawsPerTerm {
		checkCharge("within the limit", number, number, true)
	}
	checkCharge("over the limit", -1, -1, false)
	draws.settleDraw(buildDraw(0, 0))
	checkCharge("a change that the ledger has counted", -1, 0, true)
	draws.enterTerm(time.Second)
	checkCharge("an uncounted change in a later term", -2, 1, false)
	checkCharge("an uncounted key in a later term", 1, -2, false)
	checkCharge("a new change in a later term", -2, -2, true)
	draws.enterTerm(2 * time.Second)
	checkCharge("after the cooldown", 1, 1, true)
}
