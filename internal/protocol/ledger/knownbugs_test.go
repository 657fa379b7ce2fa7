package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestStoredBudgetBelowOneMemberCommitsWithoutOneValidator(t *testing.T) {
	fixture := editLineages(newFixture(validatorCount), func(lineage *pb.LineageProfile) { lineage.RejectionBudget = 0 })
	h := startInVersion(t, fixture, signing.ProtocolVersion)
	h.queueVote(newSpan(1, validatorCount), h.startVoting("key", "network"), newEndorsement(""))
	var violation error
	if len(h.executeBlock(0).Entries) == 0 {
		violation = errors.New("the proposal waits for the last validator")
	}
	knownbug.ExpectFailure(t, "V5-168", violation, "waits for the last validator")
}

func TestBurstOfValidVariantsIsAdmitted(t *testing.T) {
	h := newVariantHarness(t, signing.ProtocolVersion)
	burstCount := int(h.Log.Parameters.GetMaxAttemptsPerChange()) + 1
	for number := range burstCount {
		h.queueAttempt(0, h.newVariant("edge", number))
	}
	var violation error
	if admittedCount := len(h.executeBlock(0).Admitted); admittedCount < burstCount {
		violation = fmt.Errorf("%d of %d variants are admitted", admittedCount, burstCount)
	}
	knownbug.ExpectFailure(t, "V5-361", violation, "3 of 4 variants")
}

func TestFavorableNoteBeyondTheLimitBlocksNoAuthorization(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	h.useUpAttempts("orders")
	escalation := h.decideWithEvidence(escalated, newAbstention(noObjectionReason), "orders", h.attestItem("orders"))
	note := h.attestItem("orders")
	note.Kind = "note"
	h.decideWithEvidence(escalated, newAbstention(noObjectionReason), "orders", note)
	h.queueClaims(2, h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, h.approveEscalation(escalation)))
	var violation error
	if h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial() == evidenceTooOld {
		violation = errors.New("the gate denies the approval as too old")
	}
	knownbug.ExpectFailure(t, "V5-362", violation, "as too old")
}
