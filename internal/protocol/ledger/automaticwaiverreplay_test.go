package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func continueAccessAndFirewall(source *pb.Genesis) {
	for _, policy := range source.GetConfiguration().GetPolicies() {
		policy.ContinueInOutage = policy.GetDomain() != domains.Deletion
	}
}

func newAutomaticWaiverHarness(t *testing.T, edits ...func(*pb.Genesis)) *harness {
	h := newHarness(t, append(edits, continueAccessAndFirewall)...)
	h.blockVersion = version3
	return h
}

func TestFirstBlockOfVersion4EndsTheAutomaticWaiver(t *testing.T) {
	h := newAutomaticWaiverHarness(t)
	h.requireOutageEntries(h.reportUnusable(firstLineage), "lineage-0 3 true")
	id := h.startVoting("key", "network")
	h.runFor(1_000)
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.blockVersion = version6
	h.requireOutageEntries(h.executeBlock(10), "lineage-0 3 false")
	h.requirePending(id)
	h.requireWaitingDomains("access", "deletion", "firewall")
}

func TestStaleReportsGiveNoAutomaticWaiver(t *testing.T) {
	h := newAutomaticWaiverHarness(t)
	h.reportOutageWithSlowClocks()
	h.requireOutageEntries(h.executeBlock(10), "lineage-7 3 false")
}

func TestOutageCommitsThePendingProposalAndEndsWithItsReports(t *testing.T) {
	h := newAutomaticWaiverHarness(t)
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.setReports(newSpan(0, 42), firstLineage)
	h.requireOutageEntries(h.executeBlock(10))
	h.requirePending(id)

	h.setReports(newSpan(0, 43), firstLineage)
	h.requireOutageEntries(h.executeBlock(10), "lineage-0 3 true")
	decision := h.entries[1].Entry.GetDecision()
	requireEqual(t, "outcome", decision.GetOutcome(), committed)
	requireEqual(t, "waived_lineage", decision.GetWaivedLineage(), "lineage-0")

	// The ballots with the endorsements withdraw the reports, so no leader can order the one without the other.
	id = h.startVoting("later", "other")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.requireOutageEntries(h.reportUnusable(validatorset.Set{}), "lineage-0 0 false")
	h.requirePending(id)
	h.requireWaitingDomains()
}

func TestOutageBeginsWhenNoMoreThanTheMinimumIsUsable(t *testing.T) {
	h := startInVersion(t, setMinimums(newFixture(validatorCount, continueAccessAndFirewall), 2), version3)
	h.requireOutageEntries(h.reportUnusable(validatorset.New(0, 8, 16, 24, 32)))
	h.requireOutageEntries(h.reportUnusable(validatorset.New(0, 8, 16, 24, 32, 40)), "lineage-0 3 true")
	// The waiver passes to the lineage that stops the commits.
	h.requireOutageEntries(h.reportUnusable(lastLineage.Union(validatorset.New(0, 8, 16, 24, 32, 40))), "lineage-0 3 false", "lineage-7 3 true")
	h.requireOutageEntries(h.reportUnusable(lastLineage.Union(firstLineage)), "lineage-7 3 false")
	h.requireWaitingDomains("access", "deletion", "firewall")
}

func TestClockErrorEndsTheAutomaticWaiverButNotTheOutage(t *testing.T) {
	h := newAutomaticWaiverHarness(t)
	h.requireOutageEntries(h.reportUnusable(firstLineage), "lineage-0 3 true")
	h.requireOutageEntries(h.executeBlockWithFastClocks(), "lineage-0 3 false")
	for range 20 {
		h.requireOutageEntries(h.executeBlockWithFastClocks())
	}
	h.requireWaitingDomains("access", "deletion", "firewall")
	h.setReports(newSpan(0, 42), firstLineage)
	h.requireOutageEntries(h.executeBlockWithFastClocks(), "lineage-0 0 false")
}

func TestSilentLiarsCannotWaiveARaisedMinimum(t *testing.T) {
	fixture := newFixture(validatorCount, continueAccessAndFirewall)
	for _, profile := range fixture.Log.Genesis.GetConfiguration().GetProfiles() {
		profile.Lineages[0].Minimum = 6
	}
	fixture.Log = require.Value(genesis.New(fixture.Log.Genesis, fixture.Log.Committee.Verifier))
	h := startHarness(t, fixture)
	h.blockVersion = version3
	h.requireOutageEntries(h.reportUnusable(firstLineage.Intersect(newSpan(0, 3*8))), "lineage-0 3 false")
	h.requireWaitingDomains("access", "deletion", "firewall")
	h.requireOutageEntries(h.reportUnusable(firstLineage.Intersect(newSpan(0, 6*8))), "lineage-0 3 true")
}

func TestOperatorsWaiverReplacesTheLastAndIsNotReplayed(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.reportUnusable(firstLineage)
	waiver := h.signWaiver("lineage-0", 60_000)
	h.applyAction(waiver)
	h.requireWaitingDomains()
	h.applyAction(h.signWaiver("lineage-7", 60_000, "access"))
	h.requireWaitingDomains("access", "deletion", "firewall")
	require.ErrorIs(t, h.rejectAction(waiver), governance.ErrSuperseded)
}
