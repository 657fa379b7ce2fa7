package verify

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestCommitWithoutALineageNeedsItsSignedWaiver(t *testing.T) {
	t.Parallel()
	checkWaiverReceipts(t, func(*testing.T, *builder, map[string]*pb.Entry) {})
}

// checkWaiverReceipts verifies commits with valid and invalid waivers, in a new log and an upgraded one, and passes their entries to useEntries.
func checkWaiverReceipts(t *testing.T, useEntries func(*testing.T, *builder, map[string]*pb.Entry)) {
	for _, isNewLog := range []bool{true, false} {
		t.Run(fmt.Sprint("proves_waivers=", isNewLog), func(t *testing.T) {
			fixture := genesistest.New(32, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.ProvesWaivers = isNewLog })
			b, entries := newBuilder(t, fixture, workload.Valid), map[string]*pb.Entry{}
			lineage := fixture.Log.FindDomain(b.labelled.Domain).Rule.Lineages[7]
			b.setVotes(lineage.Members, nil)
			signWaiver := func(waiver *pb.Waiver, operators ...string) *pb.Governance {
				signed := fixture.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Waiver{Waiver: waiver}}, operators...)
				return &pb.Governance{Action: signed.GetAction(), Signatures: signed.GetSignatures()}
			}
			covering, operators := &pb.Waiver{Lineage: lineage.Name, Domains: []string{b.labelled.Domain}, ExpiresAtMs: testTimeMs + 1}, []string{"operator-0", "operator-1"}
			for name, test := range map[string]struct {
				proof                 *pb.Governance
				isValid, isAuthorized bool
			}{
				"signed":        {signWaiver(covering, operators...), true, true},
				"absent":        {nil, !isNewLog, false},
				"one signature": {signWaiver(covering, "operator-0"), false, false},
				"other lineage": {signWaiver(&pb.Waiver{Lineage: "lineage-0", ExpiresAtMs: testTimeMs + 1}, operators...), false, false},
				"other domain":  {signWaiver(&pb.Waiver{Lineage: lineage.Name, Domains: []string{"dns"}, ExpiresAtMs: testTimeMs + 1}, operators...), false, false},
				"expired":       {signWaiver(&pb.Waiver{Lineage: lineage.Name, ExpiresAtMs: testTimeMs}, operators...), false, false},
			} {
				entry := b.buildEntry()
				entry.Decision.WaivedLineage, entry.Decision.Waiver = lineage.Name, test.proof
				entries[name] = entry
				decision, err := New(fixture.Log).AuthorizeChange(b.certifyEntry(entry), b.labelled.Change, GateOptions{AllowSimulation: true}, time.UnixMilli(testTimeMs))
				if (decision != nil) != test.isValid || (err == nil) != test.isAuthorized || test.proof == nil && !errors.Is(err, ErrUnprovenWaiver) {
					t.Errorf("%s: valid is %t and the error %v, expected %t and authorization %t", name, decision != nil, err, test.isValid, test.isAuthorized)
				}
			}
			useEntries(t, b, entries)
		})
	}
}

func TestReceiptOfAnUpgradedLogNeedsItsSignedWaiver(t *testing.T) {
	t.Parallel()
	fixture := genesistest.New(32, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.ProvesWaivers = false })
	b := newBuilder(t, fixture, workload.Valid)
	lineage := fixture.Log.FindDomain(b.labelled.Domain).Rule.Lineages[7]
	b.setVotes(lineage.Members, nil)
	entry := b.buildEntry()
	entry.Decision.WaivedLineage = lineage.Name
	decision := require.Value(New(fixture.Log).VerifyCertificate(b.certifyEntry(entry)))
	require.ErrorIs(t, decision.CheckWaiverProof(), ErrUnprovenWaiver)
	if description := decision.Describe(); !strings.Contains(description, "no operator's signature proves the waiver") {
		t.Errorf("the description is %q, expected that it names the missing proof", description)
	}
}
