package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestCommitThatTheOfflineGateRefusesIsUnusable(t *testing.T) {
	log, now := genesistest.New(4, signing.Ed25519Verifier{}).Log, time.Now()
	for expected, entry := range map[string]*pb.Entry{
		verify.ErrUnprovenWaiver.Error(): {LedgerTimeMs: now.UnixMilli(), Decision: &pb.Decision{WaivedLineage: "lineage-0"}},
		verify.ErrFutureDated.Error():    {LedgerTimeMs: now.AddDate(0, 0, 1).UnixMilli(), Decision: &pb.Decision{}},
	} {
		commit := &verify.Decision{Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: log, Entry: entry}
		if text := require.Value(describeUnusability(t.Context(), nil, commit)); !strings.Contains(text, expected) {
			t.Errorf("the description is %q, expected %q", text, expected)
		}
	}
}

func TestSuspensionSelectsOnlyTheCommitsOfItsDomain(t *testing.T) {
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	commit := &verify.Decision{Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: log, Entry: &pb.Entry{Decision: &pb.Decision{Domain: "firewall"}}}
	for domain, expected := range map[string]bool{"firewall": true, "access": false} {
		action := &pb.Action{Body: &pb.Action_Suspension{Suspension: &pb.Suspension{Domain: domain}}}
		suspension := &verify.Decision{Index: 1, Outcome: pb.Outcome_OUTCOME_SUSPENDED,
			Entry: &pb.Entry{Index: 1, Governance: &pb.Governance{Action: action}}}
		entries := selectGovernanceEntries([]*verify.Decision{suspension}, commit)
		if _, index := ledger.FindWithdrawal(log, commit.Entry, entries, true); index != nil != expected {
			t.Errorf("the commit is withdrawn = %t by a suspension of %s, expected %t", !expected, domain, expected)
		}
	}
}
