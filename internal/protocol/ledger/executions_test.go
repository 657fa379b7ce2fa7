package ledger

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	keyOpen, keyClosed = pb.ClaimDenial_CLAIM_DENIAL_KEY_OPEN, pb.ClaimDenial_CLAIM_DENIAL_KEY_CLOSED
	keyNotClaimed      = pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED

	acquireKind, queryKind = pb.ClaimKind_CLAIM_KIND_ACQUIRE, pb.ClaimKind_CLAIM_KIND_QUERY
	executionWindowMs      = 10_000
)

func newExecutionHarness(t *testing.T) *harness {
	t.Parallel()
	addGatewayRole := func(source *pb.Genesis) {
		for _, client := range source.GetConfiguration().GetClients() {
			if client.GetName() == proposerName {
				client.Roles = append(client.Roles, pb.Role_ROLE_GATEWAY)
			}
		}
	}
	setWindow := editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs = executionWindowMs })
	return startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock, addClaimants, addGatewayRole, setWindow))
}

func (h *harness) signExclusiveClaim(kind pb.ClaimKind, client string, previousIndex *uint64, indexes ...uint64) *pb.SignedClaim {
	claim := &pb.Claim{
		Kind: kind, Client: client, ClaimId: "call", EntryIndexes: indexes, Nonce: []byte(rand.Text()[:genesis.ClaimNonceLength]), IsExclusive: true, PreviousIndex: previousIndex,
	}
	return signing.SignClaim(h.Log.ID, genesistest.DeriveKey(client), claim, h.nowMs+60_000)
}

// requireExclusive returns the index of the answer if that is accepted, and otherwise its blocking_index.
func (h *harness) requireExclusive(expected pb.ClaimDenial, kind pb.ClaimKind, previousIndex *uint64, indexes ...uint64) *uint64 {
	h.t.Helper()
	h.queueClaims(2, h.signExclusiveClaim(kind, proposerName, previousIndex, indexes...))
	entries := h.executeBlock(0).Entries
	entry := entries[len(entries)-1].Entry
	requireEqual(h.t, fmt.Sprint("denial of ", kind), entry.GetClaim().GetDenial(), expected)
	if expected == accepted {
		return new(entry.GetIndex())
	}
	return entry.GetClaim().BlockingIndex
}

func TestExclusiveClaimIDIsGrantedOnceAtAnyAge(t *testing.T) {
	h := newExecutionHarness(t)
	first := h.commitProposal()
	h.requireExclusive(keyNotClaimed, queryKind, nil, first)
	grant := h.requireExclusive(accepted, acquireKind, nil, first)
	h.runFor(3 * executionWindowMs)
	second := h.commitProposal()
	for _, indexes := range [][]uint64{{first}, {second}, nil} {
		requireEqual(t, "blocking index", *h.requireExclusive(keyOpen, acquireKind, nil, indexes...), *grant)
	}
	h.requireExclusive(keyOpen, acquireKind, grant, second)
	h.requireExclusive(keyNotClaimed, pb.ClaimKind_CLAIM_KIND_APPLIED, grant, second)
	h.requireExclusive(keyNotClaimed, pb.ClaimKind_CLAIM_KIND_APPLIED, nil, first)
	result := h.requireExclusive(accepted, pb.ClaimKind_CLAIM_KIND_APPLIED, grant, first)
	requireEqual(t, "open keys", h.ledger.getOpenExecutionCount(proposerName), 0)
	h.requireExclusive(keyNotClaimed, pb.ClaimKind_CLAIM_KIND_ABORTED, result, first)
	requireEqual(t, "blocking index", *h.requireExclusive(keyClosed, queryKind, grant), *result)
	h.requireExclusive(keyClosed, acquireKind, nil, second)
	h.requireExclusive(accepted, acquireKind, result, second)
}

func TestStaleResultDoesNotCloseALaterGrant(t *testing.T) {
	h := newExecutionHarness(t)
	first := h.requireExclusive(accepted, acquireKind, nil)
	h.requireExclusive(accepted, acquireKind, h.requireExclusive(accepted, pb.ClaimKind_CLAIM_KIND_UNSENT, first))
	h.requireExclusive(keyNotClaimed, pb.ClaimKind_CLAIM_KIND_UNSENT, first)
	h.queueClaims(2, h.signExclusiveClaim(acquireKind, "other", nil))
	requireEqual(t, "denial", h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial(), pb.ClaimDenial_CLAIM_DENIAL_NOT_PERMITTED)
}

func TestResultOfAnExclusiveClaimDecidesOnItsDependents(t *testing.T) {
	for kind, expected := range map[pb.ClaimKind]pb.ClaimDenial{
		pb.ClaimKind_CLAIM_KIND_UNSENT: accepted, pb.ClaimKind_CLAIM_KIND_STARTED: conflictUnapplied, pb.ClaimKind_CLAIM_KIND_ENDED: conflict,
		pb.ClaimKind_CLAIM_KIND_APPLIED: conflict, pb.ClaimKind_CLAIM_KIND_FAILED: conflict, pb.ClaimKind_CLAIM_KIND_ABORTED: conflict,
	} {
		t.Run(kind.String(), func(t *testing.T) {
			h := newExecutionHarness(t)
			primary, replica := h.commitDependent("primary", "replica"), h.commitDependent("replica", "primary")
			result := h.requireExclusive(accepted, kind, h.requireExclusive(accepted, acquireKind, nil, primary), primary)
			h.requireClaim(expected, proposerName, replica)
			h.requireClaim(alreadyClaimed, "executor", primary)
			switch kind {
			case pb.ClaimKind_CLAIM_KIND_UNSENT:
				h.requireExclusive(conflictUnapplied, acquireKind, result, primary)
			case pb.ClaimKind_CLAIM_KIND_STARTED:
				h.requireExclusive(keyClosed, acquireKind, result, primary)
				h.requireExclusive(keyNotClaimed, pb.ClaimKind_CLAIM_KIND_UNSENT, result, primary)
				h.requireExclusive(accepted, pb.ClaimKind_CLAIM_KIND_APPLIED, result, primary)
				h.requireClaim(conflict, proposerName, replica)
			default:
				h.requireExclusive(alreadyClaimed, acquireKind, result, primary)
			}
		})
	}
}

func TestExclusiveClaimNeedsVersion5(t *testing.T) {
	testBothVersions(t, keyOpen, func(h *harness, expected pb.ClaimDenial) {
		h.queueClaims(2, h.signExclusiveClaim(queryKind, proposerName, nil))
		if result := h.executeBlock(0); expected == accepted {
			require.ErrorIs(h.t, result.RejectedClaims[0].Err, ErrInvalidClaim)
		} else {
			requireEqual(h.t, "number of entries", len(result.Entries), 1)
		}
	})
}

func TestFullTableForgetsOnlyOldClosedKeys(t *testing.T) {
	h := newExecutionHarness(t)
	l := h.ledger
	addKeys := func(name string, value int64) (key conflictKey) {
		for number := range 2 * keyShardCount * journalBucketRecords {
			key = getExecutionKey(&pb.Claim{Client: name, ClaimId: fmt.Sprint(number % 5000)})
			l.setExecutionRecord(keyRecord{key: key, value: value}, 1)
		}
		return key
	}
	oldKey, openKey := getExecutionKey(&pb.Claim{ClaimId: "old"}), getExecutionKey(&pb.Claim{ClaimId: "open"})
	h.commitProposal()
	l = h.ledger
	l.setExecutionRecord(keyRecord{key: oldKey, value: 1}, 1)
	l.setExecutionRecord(keyRecord{key: openKey, value: 1 | openValueFlag}, 1)
	addKeys("recent", 2)
	requireEqual(t, "value within the window", l.executions.findRecord(oldKey).value, 1)
	l.timeMs += l.log.GetIdempotencyWindowMs() + 1
	newKey := addKeys("new", 2)
	requireEqual(t, "value after the window", l.executions.findRecord(oldKey).value, 0)
	requireEqual(t, "value of the open key", l.executions.findRecord(openKey).value, 1|openValueFlag)
	requireEqual(t, "value of the new key", l.executions.findRecord(newKey).value, 2)
}

func TestWithdrawalIsReportedAfterARecordedFailure(t *testing.T) {
	h := newExecutionHarness(t)
	index := h.commitProposal()
	grant := h.requireExclusive(accepted, acquireKind, nil, index)
	h.applyAction(h.draftWithdrawal(index))
	h.requireExclusive(keyOpen, queryKind, nil, index)
	failure := h.requireExclusive(accepted, pb.ClaimKind_CLAIM_KIND_FAILED, grant, index)
	h.requireExclusive(pb.ClaimDenial_CLAIM_DENIAL_WITHDRAWN, queryKind, failure, index)
}

// V5-240.
func TestQueryNamesTheAuthorizationOfTheLastGrant(t *testing.T) {
	h := newExecutionHarness(t)
	h.commitProposal()
	authorization := h.commitProposal()
	h.requireExclusive(accepted, acquireKind, nil, authorization)
	h.queueClaims(2, h.signExclusiveClaim(queryKind, proposerName, nil))
	entries := h.executeBlock(0).Entries
	requireEqual(t, "denied_index", entries[len(entries)-1].Entry.GetClaim().GetDeniedIndex(), authorization)
	for _, index := range []uint64{0, acceptsResultFlag - 2, acceptsResultFlag - 1, 1 << 40} {
		last := &execution{lastIndex: index + 1000, authorizationBits: getAuthorizationBits(&pb.Claim{EntryIndexes: []uint64{index}})}
		requireEqual(t, "authorization", last.getAuthorizationIndex(), index)
	}
}
