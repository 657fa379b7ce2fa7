package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// listFirstMembers returns the first count of the 8 members of lineage-0.
func listFirstMembers(count int) validatorset.Set { return firstLineage.Intersect(newSpan(0, count*8)) }

func TestOutageBeginsOnlyBelowAMinimumThatLiarsCouldReach(t *testing.T) {
	t.Parallel()
	fixture := newFixture(validatorCount)
	for _, profile := range fixture.Log.Genesis.GetConfiguration().GetProfiles() {
		profile.Lineages[0].Minimum = 6
	}
	fixture.Log = require.Value(genesis.New(fixture.Log.Genesis, fixture.Log.Committee.Verifier))
	h := startHarness(t, fixture)
	h.requireOutageEntries(h.reportUnusable(listFirstMembers(2)))
	h.requireWaitingDomains()
	h.requireOutageEntries(h.reportUnusable(listFirstMembers(3)), "lineage-0 3 false")
	h.requireWaitingDomains("access", "deletion", "firewall")
}

func TestMinimumThatIsExactlyMetIsAtRiskOnlyBeyondTheLiars(t *testing.T) {
	t.Parallel()
	lineage := policy.Lineage{Weight: 8, ByzantineWeight: 5}
	for _, test := range []struct {
		unusableWeight, minimum uint64
		expected                bool
	}{{5, 2, false}, {6, 2, true}, {7, 2, true}, {5, 3, false}, {6, 3, true}, {8, 0, false}} {
		actual := isMinimumAtRisk(lineage, test.unusableWeight, test.minimum)
		requireEqual(t, fmt.Sprintf("risk of %+v", test), actual, test.expected)
	}
}

func TestOperatorsEndTheirWaiverBeforeItsExpiry(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.reportUnusable(firstLineage)
	h.applyAction(h.signWaiver("lineage-0", 60_000))
	h.requireWaitingDomains()
	h.applyAction(h.signWaiver("", 60_000))
	h.requireWaitingDomains("access", "deletion", "firewall")
	requireEqual(t, "absence of a waiver", h.ledger.GetOutageStatus().GetWaiver() == nil, true)
}

func TestWaiverOfARemovedLineageCoversNoDomain(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for lineage, expected := range map[string]bool{"lineage-0": true, "removed": false} {
		h.ledger.outage.waiver = &pb.Waiver{Lineage: lineage, ExpiresAtMs: h.nowMs + dayMs}
		for _, d := range h.ledger.current.domains {
			requireEqual(t, "coverage of "+d.Name+" by "+lineage, h.ledger.isNamedByWaiver(d), expected)
		}
	}
}
