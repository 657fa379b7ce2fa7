package verify

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestGatePassesOnlyACommitOfThisChangeInTime(t *testing.T) {
	fixture := genesistest.New(8, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Simulation = false })
	verifier := New(fixture.Log)
	valid := newBuilder(t, fixture, workload.Valid)
	receipt := valid.buildReceipt()
	decidedAt := time.UnixMilli(receipt.GetEntry().GetLedgerTimeMs())
	for elapsed, expected := range map[time.Duration]string{
		0: "", time.Hour: "", -time.Minute: "", time.Hour + time.Millisecond: "execute-by time has passed", -2 * time.Minute: "local time",
	} {
		_, err := verifier.AuthorizeChange(receipt, valid.labelled.Change, GateOptions{}, decidedAt.Add(elapsed))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error after %s is %v, expected %q", elapsed, err, expected)
		}
	}
	widest := GateOptions{AcceptResolution: true, AllowSimulation: true}
	for _, kind := range []workload.Kind{workload.Harmful, workload.Uncalibrated} {
		other := newBuilder(t, fixture, kind)
		if _, err := verifier.AuthorizeChange(other.buildReceipt(), other.labelled.Change, widest, decidedAt); !errors.Is(err, ErrNotCommitted) {
			t.Errorf("error for the outcome %s is %v, expected %v", other.outcome, err, ErrNotCommitted)
		}
		if _, err := verifier.AuthorizeChange(receipt, other.labelled.Change, widest, decidedAt); err == nil {
			t.Error("a commit authorizes another change")
		}
	}
	otherLog := genesistest.New(8, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Name = "other" })
	if _, err := New(otherLog.Log).AuthorizeChange(receipt, valid.labelled.Change, widest, decidedAt); err == nil {
		t.Error("a commit authorizes its change in another log")
	}
}

func TestEntryWithoutItsClientsSignatureIsNotExecutable(t *testing.T) {
	fixture := genesistest.New(8, signing.Ed25519Verifier{})
	entry := newBuilder(t, fixture, workload.Valid).buildReceipt().GetEntry()
	entry.Decision.SignedProposal.Signature[0] ^= 1
	decision := require.Value(New(fixture.Log).VerifyEntry(entry))
	require.ErrorContains(t, decision.CheckExecutable(GateOptions{AllowSimulation: true}, time.UnixMilli(entry.GetLedgerTimeMs())), "signature of client")
}

func TestGateAcceptsResolutionsAndSimulationsOnlyByChoice(t *testing.T) {
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	for _, test := range []struct {
		outcome      pb.Outcome
		isSimulation bool
		options      GateOptions
		expected     error
	}{
		{pb.Outcome_OUTCOME_COMMITTED, true, GateOptions{AcceptResolution: true}, ErrSimulation},
		{pb.Outcome_OUTCOME_COMMITTED, true, GateOptions{AllowSimulation: true}, nil},
		{pb.Outcome_OUTCOME_RESOLVED_APPROVED, false, GateOptions{AllowSimulation: true}, ErrResolution},
		{pb.Outcome_OUTCOME_RESOLVED_APPROVED, true, GateOptions{AcceptResolution: true}, ErrSimulation},
		{pb.Outcome_OUTCOME_RESOLVED_APPROVED, false, GateOptions{AcceptResolution: true}, nil},
		{pb.Outcome_OUTCOME_RESOLVED_DENIED, false, GateOptions{AcceptResolution: true}, ErrNotCommitted},
	} {
		entry := &pb.Entry{LedgerTimeMs: testTimeMs, Governance: &pb.Governance{Action: &pb.Action{}}}
		decision := &Decision{Outcome: test.outcome, IsSimulation: test.isSimulation, Configuration: log, Entry: entry}
		if err := decision.CheckExecutable(test.options, time.UnixMilli(testTimeMs)); !errors.Is(err, test.expected) {
			t.Errorf("error for %+v is %v", test, err)
		}
	}
}

// The forged checkpoint is small enough to be a prefix of its epoch, so VerifyCertificate cannot refute it.
func TestGateRefusesACheckpointOfRetiredKeys(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 1000)
	forger, verifier := newBuilder(t, first, workload.Valid), New(second.Log)
	receipt := forger.buildReceipt()
	authorize := func() error {
		_, err := verifier.AuthorizeChange(receipt, forger.labelled.Change, GateOptions{AllowSimulation: true}, time.UnixMilli(testTimeMs))
		return err
	}
	if err := authorize(); !errors.Is(err, ErrRetiredEpoch) {
		t.Errorf("error is %v, expected %v", err, ErrRetiredEpoch)
	}
	receipt = recertify(receipt, second)
	if err := authorize(); err != nil {
		t.Errorf("the same entry under a checkpoint of the current epoch gives %v", err)
	}
}

// Operators sign each profile for one committee, so retired keys cannot extend it.
func TestRetiredKeysAuthorizeNothingAfterTheirProfileExpires(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	forger := newBuilder(t, fixture, workload.Valid)
	entry := forger.buildEntry()
	entry.LedgerTimeMs = fixture.Log.FindDomain(forger.labelled.Domain).Rule.Profile.GetExpiresAtMs()
	forger.requireInvalid(forger.certifyEntry(entry), "the profile in force")
}
