package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const withdrawnByRefusal = pb.ClaimDenial_CLAIM_DENIAL_REFUSED

// The firewall policy has the obligations owner_approval, analysis_passed, no_public_exposure and total_exposure.
func TestOnlyACitationUnderItsObligationMakesAnItemAnObjection(t *testing.T) {
	for name, test := range map[string]struct {
		kind, attestor     string
		citation           *pb.Citation
		version4, version5 pb.ClaimDenial
	}{
		"approval of this change":    {"approval", "approval-service", &pb.Citation{Obligation: 1, Item: 1}, withdrawnByRefusal, withdrawnByRefusal},
		"approval of another change": {"approval", "approval-service", &pb.Citation{Item: 1}, withdrawnByRefusal, accepted},
		"approval under a rule":      {"approval", "approval-service", &pb.Citation{Obligation: 3, Item: 1}, withdrawnByRefusal, accepted},
		"item for no obligation":     {"audit", "approval-service", &pb.Citation{Item: 1}, withdrawnByRefusal, withdrawnByRefusal},
		"contrary rule set":          {"rule-set", "network-analyzer", &pb.Citation{Obligation: 4, Item: 1}, withdrawnByRefusal, withdrawnByRefusal},
		"no support":                 {"rule-set", "network-analyzer", &pb.Citation{Obligation: 4}, accepted, accepted},
	} {
		t.Run(name, func(t *testing.T) {
			for version, expected := range map[uint32]pb.ClaimDenial{version4: test.version4, signing.ProtocolVersion: test.version5} {
				h := newClaimHarnessInVersion(t, version)
				commit, item := h.commitDependent("orders"), h.attestResult("orders", "orders#public")
				item.Kind, item.Attestation.Attestor = test.kind, test.attestor
				refusal := h.decideWithEvidence(refused, &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{test.citation}}, "orders", item)
				h.requireClaim(expected, proposerName, commit)
				isWithdrawn := IsWithdrawnByRefusal(require.Value(h.verifier.VerifyEntry(h.entries[commit].Entry)), require.Value(h.verifier.VerifyEntry(h.entries[refusal].Entry)), version)
				requireEqual(t, "IsWithdrawnByRefusal", isWithdrawn, expected != accepted)
			}
		})
	}
}

func TestRejectionOfAProposalFromBeforeTheUpgradeStillWithdraws(t *testing.T) {
	h := newClaimHarnessInVersion(t, version4)
	commit := h.commitDependent("orders")
	id := h.admitWithEvidence("orders", h.attestItem("orders"))
	h.blockVersion = signing.ProtocolVersion
	h.queueVote(h.online, id, newCitingRejection(0, 1))
	h.requireDecision(h.executeBlock(0), refused, 0)
	h.requireClaim(withdrawnByRefusal, proposerName, commit)
}

func TestOnlyALaterRefusalOnANewerItemWithdrawsAnApproval(t *testing.T) {
	for _, test := range []struct {
		version     uint32
		isItemNewer bool
		expected    pb.ClaimDenial
	}{{version4, false, withdrawnByRefusal}, {signing.ProtocolVersion, false, accepted}, {signing.ProtocolVersion, true, withdrawnByRefusal}} {
		h := newClaimHarnessInVersion(t, test.version)
		older, approved, newer, overruled := h.attestItem("orders"), h.attestItem("orders"), h.attestItem("orders"), h.attestItem("orders")
		h.decideWithEvidence(refused, newItemRejection(1), "orders", overruled)
		approval := h.approveUnattested("orders", approved)
		refusal := h.decideWithEvidence(refused, newItemRejection(1), "orders", map[bool]*pb.Item{false: older, true: newer}[test.isItemNewer])
		if record := h.requireClaim(test.expected, proposerName, approval); test.expected != accepted {
			requireEqual(t, "withdrawal index", record.GetWithdrawalIndex(), refusal)
		}
	}
}

func TestObjectionListAgreesWithAllObjections(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, isDescending := range []bool{false, true} {
		l := newClaimHarness(t).ledger
		appendSyntheticCommits(l, 100) // expandIndex needs a log with these indexes.
		var timesMs []int64
		for index := range 200 {
			timesMs = append(timesMs, l.timeMs-random.Int64N(50))
			if isDescending {
				timesMs[index] = l.timeMs - int64(index)
			}
			l.addObjection(objection{timeMs: timesMs[index], entryIndex: uint64(index)})
			var expectedMs int64
			for firstIndex := index; firstIndex >= 0; firstIndex-- {
				expectedMs = max(expectedMs, timesMs[firstIndex])
				found := l.findObjection(conflictKey{}, uint64(firstIndex))
				if isExact := !isDescending || index < maxObjectionCount; found.timeMs < expectedMs || isExact && (found.timeMs != expectedMs || timesMs[found.entryIndex] != expectedMs) {
					t.Fatalf("the refusals %d to %d give %+v, expected the time %d", firstIndex, index, found, expectedMs)
				}
			}
		}
	}
}

func TestRevocationWithdrawsAnApprovalInTheSameBlock(t *testing.T) {
	const revoked = pb.ClaimDenial_CLAIM_DENIAL_ATTESTOR_REVOKED
	for _, test := range []struct {
		version  uint32
		attestor string
		expected pb.ClaimDenial
	}{{version4, "network-analyzer", accepted}, {signing.ProtocolVersion, "network-analyzer", revoked}, {signing.ProtocolVersion, "backup-service", accepted}} {
		h := newClaimHarnessInVersion(t, test.version)
		escalation := h.decideWithEvidence(escalated, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN), "orders")
		h.queueAction(0, h.draftResolution(escalation, true))
		h.queueAction(1, h.draftChange(&pb.Operation{Body: &pb.Operation_RevokeAttestor{RevokeAttestor: test.attestor}}))
		requireEqual(t, "number of entries", len(h.executeBlock(0).Entries), 2)
		h.requireClaim(test.expected, proposerName, escalation+1)
	}
}

func TestHoldWithdrawsEverySpellingOfItsResource(t *testing.T) {
	const prefix = "arn:aws:rds:eu-west-1:1:db"
	for _, test := range []struct {
		committed, held string
		expected        pb.ClaimDenial
	}{
		{prefix + "/orders", prefix + ":orders", withdrawnByRefusal},
		{prefix + ":orders", prefix + "/orders", withdrawnByRefusal},
		{prefix + ":orders", prefix + "/orders2", accepted},
		{secretARN, secretARN + "-AbC123", withdrawnByRefusal},
		{secretARN + "-AbC123", secretARN, withdrawnByRefusal},
		{secretARN + "-backup", secretARN + "-orders", accepted},
	} {
		h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
		}))
		commit := h.commitDependent(test.committed)
		h.decideWithEvidence(refused, newItemRejection(1), test.held, h.attestItem(test.held))
		h.requireClaim(test.expected, proposerName, commit)
	}
}

// The attestor signs every approval and denial for a single use, also under a stored policy that accepts one approval for all changes of its resource.
func TestSingleUseDenialWithdrawsTheOtherChangesThatItsObligationCovers(t *testing.T) {
	for isSingleUse, expected := range map[bool]pb.ClaimDenial{false: withdrawnByRefusal, true: accepted} {
		h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock, func(source *pb.Genesis) {
			for _, edited := range source.GetConfiguration().GetPolicies() {
				if approval := edited.GetObligations()[0]; edited.GetDomain() == "firewall" {
					approval.Predicate, approval.SingleUse = "value.decision == 'approved' && value.resource == change.resource", isSingleUse
				}
			}
		}))
		attestDecision := func(resource string) *pb.Item {
			item := h.attestSingleUse(resource, 0)
			item.Kind, item.Attestation.Attestor = "approval", "approval-service"
			return item
		}
		commit := h.commitWithEvidence("orders", attestDecision("orders"))
		h.decideWithEvidence(refused, newCitingRejection(1, 1), "orders/", attestDecision("orders/")) // Another change of the same resource.
		h.requireClaim(expected, proposerName, commit)
		if expected != accepted {
			h.requireClaim(accepted, proposerName, h.commitWithEvidence("orders", attestDecision("orders")))
		}
	}
}
