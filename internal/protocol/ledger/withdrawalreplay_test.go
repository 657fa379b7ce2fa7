package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// replayWithdrawal answers as declog explain does. pinned is the configuration that the authorization at index names.
func (h *harness) replayWithdrawal(pinned *genesis.Log, index uint64) (isWithdrawn bool) {
	verifyEntry := func(index uint64) *verify.Decision {
		return require.Value(h.verifier.VerifyCertificate(h.buildReceipt(index)))
	}
	authorization, decided := h.entries[index].Entry, verifyEntry(index)
	if resolution := authorization.GetGovernance().GetAction().GetResolution(); resolution != nil {
		decided = verifyEntry(resolution.GetEscalationIndex())
	}
	var laterEntries []*pb.Entry
	for _, logged := range h.entries {
		entry := logged.Entry
		if entry.GetIndex() >= authorization.GetConfiguration().GetEntryIndex() {
			laterEntries = append(laterEntries, entry)
		}
		if entry.GetDecision().GetOutcome() == refused && entry.GetLedgerTimeMs() >= FindFirstObjectionTimeMs(decided) {
			isWithdrawn = isWithdrawn || IsWithdrawnByRefusal(decided, verifyEntry(entry.GetIndex()), signing.ProtocolVersion)
		}
	}
	_, withdrawalIndex := FindWithdrawal(pinned, authorization, laterEntries, true)
	return isWithdrawn || withdrawalIndex != nil
}

func TestReplayFindsAWithdrawalExactlyIfTheGateDoes(t *testing.T) {
	t.Parallel()
	const prefix = "arn:aws:rds:eu-west-1:1:db"
	denialCounts := map[pb.ClaimDenial]int{}
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
		}))
		h.applyAction(h.draftChange(newTeam("pay")))
		for range 16 { // The helpers derive their keys from the height and from the size of the log.
			h.executeBlock(0)
		}
		scope := []string{"arn:*", "pay/*", "a", "b", "c", "d"}
		narrowScope := func() {
			scope = scope[:len(scope)-1]
			h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: &pb.ClientScope{Client: proposerName, Resources: scope}}}))
		}
		refuseSpelling := func() {
			held := []string{prefix + "/orders", prefix + ":orders", prefix + "/users"}[random.IntN(3)]
			h.decideWithEvidence(refused, newItemRejection(1), held, h.attestItem(held))
		}
		resource, isTeamRevoked := prefix+"/orders", false
		evidence := h.attestItem(resource)
		if random.IntN(3) == 0 {
			refuseSpelling()
		}
		pinned := h.ledger.log
		switch random.IntN(3) {
		case 0:
			id := h.admitWithEvidence(resource, evidence, h.attestItem(resource))
			if random.IntN(2) == 0 {
				narrowScope()
			}
			h.queueVote(h.online, id, newEndorsement(""))
			h.executeBlock(0)
		case 1:
			h.approveUnattested(resource, evidence)
		default:
			h.applyAction(h.draftReview(h.escalateChange("pay/a"), true, "pay", "pay-0"))
		}
		index := uint64(len(h.entries) - 1)
		for step := range random.IntN(3) {
			switch choice := random.IntN(5); {
			case choice == 0:
				narrowScope()
			case choice == 1:
				refuseSpelling()
			case choice == 2 && !isTeamRevoked:
				isTeamRevoked = true
				h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RevokeTeam{RevokeTeam: "pay"}}))
			default:
				h.applyAction(h.draftChange(newTeam(fmt.Sprint("team", step))))
			}
		}
		if h.entries[index].Entry.GetDecision().GetOutcome() == escalated { // It omits the item of the earlier refusal.
			continue
		}
		isWithdrawn := h.replayWithdrawal(pinned, index)
		h.queueClaims(2, h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, index))
		denial := h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial()
		if denialCounts[denial]++; isWithdrawn != (denial != accepted) {
			t.Errorf("seed %d: the replay finds a withdrawal of entry %d: %t, and the gate answers %v", seed, index, isWithdrawn, denial)
		}
	}
	for _, denial := range []pb.ClaimDenial{accepted, withdrawnByRefusal, pb.ClaimDenial_CLAIM_DENIAL_CLIENT_REVOKED, pb.ClaimDenial_CLAIM_DENIAL_REVIEWER_REVOKED} {
		if denialCounts[denial] == 0 {
			t.Errorf("no history gives %v: %v", denial, denialCounts)
		}
	}
}
