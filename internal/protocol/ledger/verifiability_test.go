package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// profileLifetimeMs is that of the profiles that randomOperations installs. Its clock jumps exceed it.
const profileLifetimeMs = dayMs

// randomOperations adds waivers, outages, quarantines, releases, membership changes and clock jumps to a randomLoad.
type randomOperations struct {
	*randomLoad
	joinedCount  int
	clockErrorMs int64
}

func enableAutomaticWaivers(source *pb.Genesis) {
	for _, policy := range source.GetConfiguration().GetPolicies() {
		policy.ContinueInOutage = true
	}
}

// runRandomOperations returns a harness, which has verified each entry, after 200 blocks of the given version.
func runRandomOperations(t *testing.T, seed uint64, blockVersion uint32) *harness {
	fixture := genesistest.New(10, signing.Ed25519Verifier{}, editParameters(setShortTimeouts), enableAutomaticWaivers)
	r := &randomOperations{randomLoad: &randomLoad{harness: startHarness(t, fixture), random: rand.New(rand.NewPCG(seed, 2))}}
	r.blockVersion = blockVersion
	for range 200 {
		r.queueRandomOperation()
		for attempt := range r.ledger.ListAttempts() {
			if !isForged(attempt.Header) && r.random.IntN(4) == 0 {
				r.queueEvidence(attempt.ID)
				r.queueVote(r.drawSet(0.9), attempt.ID, newEndorsement(""))
			}
		}
		if result := r.executeRandomBlock(); result.Checkpoint.GetEpochEnd() != nil {
			r.enterNextEpoch(result)
		}
	}
	return r.harness
}

func (r *randomOperations) queueRandomOperation() {
	log := r.ledger.log
	index := 5 + r.random.IntN(2)
	validator := log.Validators[index]
	switch r.random.IntN(36) {
	case 0, 1:
		r.queueAction(1, r.signWaiver(validator.GetLineage(), 1_000+r.random.Int64N(8_000)))
	case 2, 3:
		r.setReports(r.online, validatorset.New(index))
	case 4:
		r.reports = nil
	case 5, 6:
		operation := newQuarantine(validator.GetLineage())
		for quarantined := range log.Quarantined.All() {
			operation.Body = &pb.Operation_Release{Release: log.Validators[quarantined].GetName()}
		}
		next := require.Value(r.ledger.GetGovernance().ApplyOperations(operation))
		r.queueChange(append(genesistest.ListProfileOperations(next.Log.Configuration), operation))
	case 7:
		// The new validator is of another lineage, so that of the departing one may cease to exist.
		number := 16 + 8*r.joinedCount + 5 + r.random.IntN(3)
		r.joinedCount++
		member := r.NewMember(number, genesistest.DeriveKey(fmt.Sprint("validator-", number)))
		change := require.Value(governance.EditMembership(log, []*pb.Member{member}, []string{validator.GetName()}))
		r.queueChange(genesistest.ListMembershipOperations(log, change))
	case 8:
		r.nowMs, r.clockErrorMs = r.nowMs+2*profileLifetimeMs, r.clockErrorMs+2*profileLifetimeMs
	case 9, 10, 11, 12, 13, 14:
		r.nowMs, r.clockErrorMs = r.nowMs-r.clockErrorMs, 0
	}
}

func (r *randomOperations) queueChange(operations []*pb.Operation) {
	for _, operation := range operations {
		if profile := operation.GetInstallProfile(); profile != nil {
			profile.ExpiresAtMs = r.nowMs + profileLifetimeMs
		}
	}
	r.queueAction(1, r.draftChange(operations...))
}

func TestEveryEntryOfRandomOperationsVerifies(t *testing.T) {
	require.SkipIfShort(t)
	for _, version := range []uint32{version2, version3, version4, signing.ProtocolVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			observed := map[string]bool{}
			for seed := range uint64(8) {
				runRandomOperations(t, seed, version).classifyDecisions(observed)
			}
			for _, expected := range []string{committed.String(), refused.String(), "later epoch", "waiver", "uncalibrated before a correction"} {
				if !observed[expected] {
					t.Errorf("histories reached %q, but not %q", slices.Sorted(maps.Keys(observed)), expected)
				}
			}
			requireEqual(t, "occurrence of a waiver outside the profile", observed["waiver outside the profile"], version == version2)
		})
	}
}

func (h *harness) classifyDecisions(observed map[string]bool) {
	for index, entry := range h.entries {
		decision := entry.Entry.GetDecision()
		if decision == nil {
			continue
		}
		observed[decision.GetOutcome().String()] = true
		if entry.Entry.GetEpoch() > 1 {
			observed["later epoch"] = true
		}
		if decision.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED && len(decision.GetProfileDigest()) > 0 {
			observed["uncalibrated before a correction"] = true
		}
		if waived := decision.GetWaivedLineage(); waived != "" {
			observed["waiver"] = true
			if !require.Value(h.verifier.VerifyCertificate(h.buildReceipt(uint64(index)))).Rule.HasLineage(waived) {
				observed["waiver outside the profile"] = true
			}
		}
	}
}

func TestCommitThatWaivesAQuarantinedLineageCanBeLabelledFromVersion3(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version2
	h.applyAction(h.signWaiver("lineage-0", 60_000))
	h.applyAction(h.draftCalibratedChange(newQuarantine("lineage-0")))
	label := h.draftLabel(h.commitProposal())
	h.requireRejected(label, "no lineage of its profile")
	h.blockVersion = version6
	h.applyAction(label)
}
