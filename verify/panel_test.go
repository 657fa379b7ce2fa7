package verify

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// newPanelBuilder returns a valid proposal on which only its panel has voted, and the members of that panel.
func newPanelBuilder(t testing.TB, fixture *genesistest.Fixture) (*builder, []int) {
	b := newBuilder(t, fixture, workload.Valid)
	b.attempt.Panel = 9
	members := fixture.Log.FindDomain(b.labelled.Domain).Rule.Panels[b.attempt.Panel-1].Members
	b.setVotes(validatorset.NewRange(len(fixture.Validators)).Subtract(members), nil)
	return b, slices.Collect(members.All())
}

func TestCommitByPanel(t *testing.T) {
	fixture := genesistest.NewWithPanels(64, signing.Ed25519Verifier{})
	b, members := newPanelBuilder(t, fixture)
	endorsement := b.statements[members[0]].Vote
	b.setVotes(validatorset.New(members[:2]...), abstention)
	const expected = "in a panel of 24 validators, valid endorsements weigh 22 of 24 and the threshold is 22"
	if decision := b.requireValid(b.buildReceipt()); !strings.HasPrefix(decision.Describe(), expected) {
		t.Errorf("description is %q, expected %q", decision.Describe(), expected)
	}
	if size := len(signing.Marshal(b.buildReceipt())); size > 8000 {
		t.Errorf("receipt has %d bytes, expected at most 8000", size)
	}
	b.requireValid(b.buildFull())

	// Endorsements from outside the panel do not replace a member's.
	b.setVotes(validatorset.New(members[2]), abstention)
	b.setVotes(validatorset.NewRange(24).Subtract(validatorset.New(members...)), endorsement)
	b.requireInvalid(b.buildReceipt(), "the commit rule gives OUTCOME_ESCALATED")
}

func TestPanelCannotCommitOverADissent(t *testing.T) {
	b, members := newPanelBuilder(t, genesistest.NewWithPanels(64, signing.Ed25519Verifier{}))
	rule := b.Log.FindDomain(b.labelled.Domain).Rule
	lineage := rule.Lineages[0].Members
	// Seven rejections are valid, and exceed r_l = 6. Only two are in the panel, and a waiver keeps the minimum out of it.
	inside := slices.Collect(lineage.Intersect(validatorset.New(members...)).All())
	buildWaivedReceipt := func() *pb.Certificate {
		entry := b.buildEntry()
		entry.Decision.WaivedLineage = rule.Lineages[0].Name
		return b.certifyEntry(entry)
	}
	b.setVotes(lineage.Subtract(validatorset.New(inside[1:]...)), rejection)
	b.requireValid(buildWaivedReceipt())
	b.setVotes(validatorset.New(inside[1]), rejection)
	b.requireInvalid(buildWaivedReceipt(), "ESCALATION_REASON_LINEAGE_DISSENT")
}

func TestEntryMustNameItsPanelAndMeetEveryMinimum(t *testing.T) {
	b, _ := newPanelBuilder(t, genesistest.NewWithPanels(64, signing.Ed25519Verifier{}))
	for expectedText, edit := range map[string]func(*pb.Entry){
		"the commit rule gives OUTCOME_ESCALATED": func(entry *pb.Entry) { entry.Decision.Panel = 1 },
		"the profile has 16 panels":               func(entry *pb.Entry) { entry.Decision.Panel = 17 },
		"the profile in force":                    func(entry *pb.Entry) { entry.Version = policy.Version1 },
	} {
		entry := b.buildEntry()
		edit(entry)
		b.requireInvalid(b.certifyEntry(entry), expectedText)
	}

	b = newBuilder(t, b.Fixture, workload.Valid)
	b.setVotes(b.Log.FindDomain(b.labelled.Domain).Rule.Lineages[7].Members.Subtract(validatorset.New(7)), nil)
	b.requireInvalid(b.buildReceipt(), "ESCALATION_REASON_LINEAGE_MINIMUM")
	entry := b.buildEntry()
	entry.Decision.WaivedLineage = "unknown"
	b.requireInvalid(b.certifyEntry(entry), "ESCALATION_REASON_LINEAGE_MINIMUM")
	b.setEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM, "lineage-7")
	const expected = "lineage lineage-7 endorses with weight 1, below its minimum of 2"
	if description := b.requireValid(b.buildReceipt()).Describe(); !strings.Contains(description, expected) {
		t.Errorf("description is %q, expected %q", description, expected)
	}
}
