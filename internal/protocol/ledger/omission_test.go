package ledger

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const secondProposer = "second-proposer"

func addSecondProposer(source *pb.Genesis) { addProposer(source, secondProposer) }

func addProposer(source *pb.Genesis, name string) {
	added := proto.CloneOf(source.GetConfiguration().GetClients()[0])
	added.Name, added.PublicKey = name, genesistest.DeriveKey(name).GetPublicKey()
	source.Configuration.Clients = append(source.Configuration.Clients, added)
}

func newNote(kind, content string) *pb.Item {
	digest := signing.Hash("content", []byte(content))
	return &pb.Item{Kind: kind, Digest: digest[:]}
}

func newFact(kind, content, resource string, ageMs int64) *pb.Item {
	item := newNote(kind, content)
	item.Attestation = &pb.Attestation{Resource: resource, IssuedAtMs: startTimeMs - ageMs}
	return item
}

func newCitingRejection(obligation, item uint32) *pb.Vote {
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: obligation, Item: item}}}
}

// decideWithItems proposes the change to "edge". Validator i casts votes[i], or the last of them, and confirms all rejections.
func (h *harness) decideWithItems(client string, items []*pb.Item, votes ...*pb.Vote) *pb.Decision {
	h.t.Helper()
	source := newProposal(fmt.Sprint(h.height), "edge")
	source.Client = client
	attempt := h.newAttempt(source, 60_000)
	if signed := attempt.GetSignedProposal(); client != genesistest.ClientName {
		message := signing.BuildProposalMessage(h.Log.ID, signing.HashProposal(source), signed.GetExpiresAtMs())
		signed.Signature = signingtest.Signer(h.Log.FindClient(client).Key.Bytes).Sign(message)
	}
	if h.blockVersion > version3 { // An earlier block skips a ballot with this field.
		attempt.ItemFingerprints = bundle.EncodeFingerprints(&pb.Manifest{Items: items}, "edge")
	}
	id := h.admitAttempt(0, attempt)
	h.queueEvidence(id)
	var confirmations []ballot.Confirmation
	for validator := range validatorCount {
		vote := votes[min(validator, len(votes)-1)]
		h.queueVote(validatorset.New(validator), id, vote)
		if validator < len(votes) && vote.GetVerdict() == pb.Verdict_VERDICT_REJECT && (validator == 0 || vote != votes[validator-1]) {
			confirmations = append(confirmations, ballot.Confirmation{Verdict: vote.GetVerdict(), Citation: vote.GetCitations()[0]})
		}
	}
	entryCount := len(h.entries)
	h.executeBlock(0)
	h.queueStatement(everyone, id, ballot.Statement{Confirmations: confirmations})
	h.executeBlock(0)
	requireEqual(h.t, "entry count", len(h.entries), entryCount+1)
	return h.entries[entryCount].Entry.GetDecision()
}

func (h *harness) refuseWithItems(items []*pb.Item, votes ...*pb.Vote) {
	h.t.Helper()
	requireEqual(h.t, "outcome", h.decideWithItems(genesistest.ClientName, items, votes...).GetOutcome(), pb.Outcome_OUTCOME_REFUSED)
}

// requireOmission has all validators endorse the change, and requires EVIDENCE_OMITTED or a commit.
func (h *harness) requireOmission(client string, isExpected bool, items ...*pb.Item) {
	h.t.Helper()
	decision := h.decideWithItems(client, items, newEndorsement(""))
	requireEqual(h.t, "omission of "+client, decision.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED, isExpected)
	requireEqual(h.t, "commit of "+client, decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED, !isExpected)
}

func TestOmissionOfACitedItemEscalates(t *testing.T) {
	require.SkipIfShort(t)
	const kind, obligation = "policy-hash", 3
	note, failed := newNote("note", "hold"), newFact(kind, "fail", "edge", 2000)
	older, newer := newFact(kind, "old pass", "edge", 3000), newFact(kind, "new pass", "edge", 1000)
	citesItem, findsNoSupport, contradicts := newCitingRejection(0, 1), newCitingRejection(obligation, 0), newCitingRejection(obligation, 2)
	type items = []*pb.Item
	for name, test := range map[string]struct {
		refused                        items
		vote                           *pb.Vote
		returned                       items
		isOmission, isOmissionOfOthers bool
	}{
		"note omitted":                   {items{note, older}, citesItem, items{older}, true, false},
		"note edited":                    {items{note}, citesItem, items{newNote("note", "no hold")}, true, false},
		"note under another kind":        {items{note}, citesItem, items{newNote("other", "hold")}, true, false},
		"note kept":                      {items{note}, citesItem, items{newNote("note", "release"), note}, false, false},
		"note replaced by attested item": {items{note}, citesItem, items{newFact("note", "release", "edge", 0)}, false, false},
		"fact omitted":                   {items{failed}, citesItem, nil, true, true},
		"fact without its attestation":   {items{failed}, citesItem, items{newNote(kind, "fail")}, true, true},
		"fact of another resource":       {items{newFact(kind, "fail", "other", 0)}, citesItem, items{older}, true, false},
		"corrected fact":                 {items{failed}, citesItem, items{newer}, false, false},
		"correction of another resource": {items{failed}, citesItem, items{newFact(kind, "pass", "other", 0)}, true, true},
		"correction of a postdated fact": {items{newFact(kind, "fail", "edge", -1e9)}, citesItem, items{newFact(kind, "pass", "edge", -1)}, true, true},
		"older fact of a fast attestor":  {items{newFact(kind, "fail", "edge", -20_000)}, citesItem, items{newFact(kind, "pass", "edge", -17_000)}, true, true},
		"newer fact of a fast attestor":  {items{newFact(kind, "fail", "edge", -20_000)}, citesItem, items{newFact(kind, "pass", "edge", -21_000)}, false, false},
		"older fact":                     {items{failed}, citesItem, items{older}, true, true},
		"older fact beside a newer one":  {items{failed}, citesItem, items{older, newer}, true, true},
		"fact that the refusal had":      {items{failed, newer}, citesItem, items{newer}, true, true},
		"same facts":                     {items{failed, older}, citesItem, items{failed, older}, false, false},
		"unsupported, then corrected":    {items{note, failed}, findsNoSupport, items{newer}, false, false},
		"unsupported, then older":        {items{note, failed}, findsNoSupport, items{older}, true, true},
		"unsupported, then both":         {items{note, failed}, findsNoSupport, items{failed, older}, true, true},
		"contrary, then corrected":       {items{note, failed}, contradicts, items{newer}, false, false},
		"contrary, then older":           {items{note, failed}, contradicts, items{older}, true, true},
		"contrary, then both":            {items{note, failed, newer}, contradicts, items{failed, older}, true, true},
		"contrary, then the newest":      {items{newer, failed}, contradicts, items{newer}, true, true},
		"approval of another change":     {items{newFact("approval", "other", "edge", 0)}, newCitingRejection(1, 0), items{newFact("approval", "own", "edge", 1000)}, false, false},
		"missing in version 5":           {items{note}, newCitingRejection(obligation, 0), items{older}, false, false},
		"no contrary item in version 5":  {items{note, failed}, newCitingRejection(obligation, 0), items{older}, false, false},
		"missing, then supplied":         {items{note}, findsNoSupport, items{older}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, addSecondProposer, func(source *pb.Genesis) {
				// No record for this obligation can be about another change.
				source.GetConfiguration().GetPolicies()[1].Obligations[obligation-1] = &pb.Obligation{Name: "current", ItemKind: kind, Attestors: []string{"policy-registry"}, Predicate: "value.ok"}
			})
			if test.vote == findsNoSupport { // Validators of later versions cite the contrary item.
				h.blockVersion = version4
				h.ledger, h.restored, h.height = New(h.Log), New(h.Log), 0
				h.executeBlock(0)
			}
			h.refuseWithItems(test.refused, test.vote)
			h.requireOmission(secondProposer, test.isOmissionOfOthers, test.returned...)
			h.requireOmission(genesistest.ClientName, test.isOmission, test.returned...)
		})
	}
}

func TestOmissionEscalatesUntilTheCooldownEnds(t *testing.T) {
	require.SkipIfShort(t)
	const cooldownMs = 600_000
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.CooldownMs = cooldownMs }))
	h.refuseWithItems([]*pb.Item{newNote("note", "hold")}, newCitingRejection(0, 1))
	h.runFor(cooldownMs - 10_000)
	for range 2 * h.Log.Parameters.GetMaxAttemptsPerChange() {
		h.requireOmission(genesistest.ClientName, true)
	}
	h.runFor(20_000)
	h.requireOmission(genesistest.ClientName, false)
	table := h.ledger.cooldown.citedItems
	requireEqual(t, "size of the table", table.itemCount+len(table.itemsByKey)+len(table.buckets), 0)
}

func TestLyingJudgesNeitherAddNorHideACitedItem(t *testing.T) {
	var notes []*pb.Item
	var scattered []*pb.Vote
	h := newHarness(t, addSecondProposer)
	for len(scattered) < validatorCount {
		notes = append(notes, newFact(fmt.Sprint("note-", len(notes)), "hold", "edge", 0))
		scattered = append(scattered, slices.Repeat([]*pb.Vote{newCitingRejection(0, uint32(len(notes)))}, h.Log.ByzantineCount)...)
	}
	h.refuseWithItems(notes, scattered...)
	h.requireOmission(genesistest.ClientName, true, notes[1:]...)
	h.requireOmission(secondProposer, false)

	for _, honestVote := range []*pb.Vote{newCitingRejection(0, 2), newCitingRejection(1, 0)} {
		h = newHarness(t)
		h.refuseWithItems(notes, append(slices.Clone(scattered[:h.Log.ByzantineCount]), honestVote)...)
		h.requireOmission(genesistest.ClientName, honestVote.GetCitations()[0].GetItem() == 2, notes[0])
		h.requireOmission(genesistest.ClientName, false, notes[1])
	}
}

func TestVersion3RecordsNoCitedItem(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = 3
	h.refuseWithItems([]*pb.Item{newNote("note", "hold")}, newCitingRejection(0, 1))
	requireEqual(t, "item count", h.ledger.cooldown.citedItems.itemCount, 0)
	h.requireOmission(genesistest.ClientName, false)
}

func TestFloodOfRefusalsHidesNoOmission(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, addSecondProposer)
	h.refuseWithItems([]*pb.Item{newNote("note", "hold")}, newCitingRejection(0, 1))
	for _, l := range []*Ledger{h.ledger, h.restored} {
		for index := range maxCitedItems + 1 {
			key := signing.Hash("flood", fmt.Append(nil, index))
			l.cooldown.addCitedItem(shortDigest(key[:]), citedItem{}, l.getMonotonicTimeMs())
		}
	}
	if count := len(h.ledger.cooldown.citedItems.itemsByKey); count > maxCitedItems {
		t.Errorf("the table has %d keys, expected at most %d", count, maxCitedItems)
	}
	h.requireOmission(genesistest.ClientName, true)
	h.requireOmission(secondProposer, false)
}

// A validator of version 4 does not cite the item that fails an obligation.
func TestUnsupportedObligationThatIsPendingAtTheUpgradeCitesTheNewestItem(t *testing.T) {
	t.Parallel()
	const kind, obligation = "policy-hash", 3
	failed, older := newFact(kind, "fail", "edge", 2000), newFact(kind, "old pass", "edge", 3000)
	for returned, isOmission := range map[*pb.Item]bool{older: true, newFact(kind, "new pass", "edge", 1000): false} {
		h := newHarness(t, func(source *pb.Genesis) {
			source.GetConfiguration().GetPolicies()[1].Obligations[obligation-1] = &pb.Obligation{
				Name: "current", ItemKind: kind, Attestors: []string{"policy-registry"}, Predicate: "value.ok",
			}
		})
		h.blockVersion = version4
		h.observeBlock = func([]byte, *Result) { h.blockVersion = version6 } // Only the admission has version 4.
		h.refuseWithItems([]*pb.Item{older, failed}, newCitingRejection(obligation, 0))
		h.requireOmission(genesistest.ClientName, isOmission, returned)
	}
}
