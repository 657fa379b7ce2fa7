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
	h.blockVersion++
	h.requireOutageEntries(h.executeBlock(10), "lineage-0 3 false")
	h.requirePending(id)
	h.requireWaitingDomains("access", "deletion", "firewall")
	requireEqual(t, "length of the budget", len(h.ledger.outage.budget), 0)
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
	h.requireWaitingDomains("deletion")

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
	h.requireWaitingDomains()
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

func TestAutomaticWaiversLastOneHourPerDay(t *testing.T) {
	require.SkipIfShort(t)
	h := newAutomaticWaiverHarness(t, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 100 }))
	h.online = newSpan(0, 43)
	h.reportUnusable(firstLineage)
	for range waiverLimitMs/3_000 - 1 {
		h.requireOutageEntries(h.executeBlock(3_000))
	}
	h.online = everyone
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.requireOutageEntries(h.executeBlock(3_000), "lineage-0 3 false")
	err := h.checkAdmission(h.newAttempt(newProposal("other", "other"), 60_000))
	require.ErrorIs(t, err, ErrLineageUnavailable)
	require.ErrorContains(t, err, "lineage-0")
	h.runFor(2 * h.Log.Parameters.GetDecisionDeadlineMs())
	h.executeBlock(2 * dayMs) // A jump renews nothing.
	h.advanceSteadily(dayMs - 2*waiverLimitMs)
	h.requirePending(id)
	h.advanceSteadily(3 * waiverLimitMs)
	requireEqual(t, "outcome on the next day", h.entries[len(h.entries)-1].Entry.GetDecision().GetOutcome(), committed)
}

func TestOperatorsWaiverExcludesAnyOtherAndIsNotReplayed(t *testing.T) {
	h := newAutomaticWaiverHarness(t)
	h.reportUnusable(firstLineage)
	waiver := h.signWaiver("lineage-0", 60_000)
	h.applyAction(waiver)
	h.requireWaitingDomains()
	h.applyAction(h.signWaiver("lineage-7", 60_000, "access"))
	h.requireWaitingDomains("access", "deletion", "firewall")
	h.applyAction(h.signWaiver("", 60_000))
	h.requireWaitingDomains("deletion")
	require.ErrorIs(t, h.rejectAction(waiver), governance.ErrSuperseded)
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

func TestWaiverOfARemovedLineageDoesNotPreventAnAutomaticWaiver(t *testing.T) {
	for version, expected := range map[uint32]string{version2: "lineage-7 3 false", version3: "lineage-7 3 true"} {
		h := newHarness(t, continueAccessAndFirewall)
		h.blockVersion = version
		h.executeBlock(10)
		for _, l := range []*Ledger{h.ledger, h.restored} {
			if l != nil {
				l.outage.waiver = &pb.Waiver{Lineage: "removed", ExpiresAtMs: h.nowMs + dayMs}
			}
		}
		h.setReports(everyone, lastLineage)
		h.requireOutageEntries(h.executeBlock(10), expected)
	}
}
