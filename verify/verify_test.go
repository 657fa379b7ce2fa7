package verify

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

var (
	// standard has q = 49, f = 5, a quorum of 43 and rejection budgets of 5.
	standard   = genesistest.New(64, signing.Ed25519Verifier{})
	rejection  = &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1}}}
	abstention = &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN}
)

func selectLastValidators(count int) validatorset.Set {
	return validatorset.NewRange(64).Subtract(validatorset.NewRange(64 - count))
}

func TestOnlyTheDerivedOutcomeVerifies(t *testing.T) {
	for _, test := range []struct {
		kind         workload.Kind
		edit         func(*builder)
		expectedText string
	}{
		{workload.Valid, func(b *builder) { b.setVotes(selectLastValidators(15), nil) }, "weigh 49 of 64 and the threshold is 49; no lineage"},
		{workload.Harmful, func(*builder) {}, "rejections weigh 64 of 64"},
		{workload.Unsupported, func(*builder) {}, "obligation"},
		{workload.Uncalibrated, func(*builder) {}, "no single domain covers"},
		{workload.Valid, func(b *builder) {
			b.setVotes(selectLastValidators(16), abstention)
			b.setEscalation(pb.EscalationReason_ESCALATION_REASON_DEADLINE)
		}, "too few endorsements: valid endorsements weigh 48"},
		{workload.Valid, func(b *builder) {
			b.setVotes(validatorset.New(7, 15, 23, 31, 39, 47), rejection)
			b.setEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, "lineage-7")
		}, "lineage-7 rejects with weight 6, above its budget of 5; 6 of 6 rejecters find no support"},
	} {
		b := newBuilder(t, standard, test.kind)
		test.edit(b)
		expected := b.outcome
		if receipt := b.requireValid(b.buildReceipt()); receipt.IsFull || receipt.Outcome != expected || !strings.Contains(receipt.Describe(), test.expectedText) {
			t.Errorf("receipt verifies as %v, %q; expected %v, %q", receipt.Outcome, receipt.Describe(), expected, test.expectedText)
		}
		if full := b.requireValid(b.buildFull()); !full.IsFull || !full.IsSimulation || full.Index != testIndex {
			t.Errorf("full certificate verifies as %+v", full)
		}
		for b.outcome = range pb.Outcome(5) {
			if b.outcome != expected {
				b.requireInvalid(b.buildReceipt(), "commit rule gives")
			}
		}
		b.outcome, b.reason, b.lineages = pb.Outcome_OUTCOME_COMMITTED, 0, nil
		if expected != b.outcome {
			b.requireInvalid(b.buildReceipt(), "commit rule gives")
		}
	}
}

func TestAttemptLimitOnlyEscalates(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	b.setEscalation(pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
	if text := b.requireValid(b.buildReceipt()).Describe(); !strings.HasPrefix(text, "attempt limit") {
		t.Errorf("description is %q", text)
	}
	b.outcome = pb.Outcome_OUTCOME_COMMITTED
	b.requireInvalid(b.buildReceipt(), "commit rule gives")
}

func TestLineageCannotCountBeyondItsShare(t *testing.T) {
	// Lineage 0 holds 30% of the configured weight, and its share budget is 18.75%.
	fixture := genesistest.New(64, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for index := 0; index < 64; index += 8 {
			source.Configuration.Validators[index].Weight = 3
		}
	})
	b := newBuilder(t, fixture, workload.Valid)
	rule := fixture.Log.FindDomain(b.labelled.Domain).Rule
	endorsers := validatorset.NewRange(64)
	for index := 63; rule.SumWeight(endorsers) >= rule.Threshold; index-- {
		if index%8 != 0 {
			endorsers.Remove(index)
		}
	}
	b.setVotes(validatorset.NewRange(64).Subtract(endorsers), nil)
	b.requireInvalid(b.buildFull(), "commit rule gives OUTCOME_ESCALATED (ESCALATION_REASON_SHARE_BUDGET")
	b.setEscalation(pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET, "lineage-0")
	if text := b.requireValid(b.buildFull()).Describe(); !strings.HasPrefix(text, "share budget exceeded by lineage lineage-0") {
		t.Errorf("description is %q", text)
	}
}

func TestCertifiedEntryThatBreaksARuleFails(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	other := slices.DeleteFunc(slices.Clone(b.Log.ListDomains()), func(d *genesis.Domain) bool { return d.Name == b.labelled.Domain })[0]
	for expectedText, edit := range map[string]func(*pb.Entry){
		"epoch is 2":                func(e *pb.Entry) { e.Epoch = 2 },
		"proposal has version 0":    func(e *pb.Entry) { e.Decision = nil },
		"not a registered proposer": func(e *pb.Entry) { e.Decision.SignedProposal.Proposal.Client = "unregistered" },
		"signature of client":       func(e *pb.Entry) { e.Decision.SignedProposal.ExpiresAtMs++ },
		"the change belongs to": func(e *pb.Entry) {
			e.Decision.Domain, e.Decision.PolicyDigest, e.Decision.ProfileDigest = other.Name, other.Policy.Digest[:], other.Rule.Digest[:]
		},
		"profile in force":           func(e *pb.Entry) { e.Decision.ProfileDigest = other.Rule.Digest[:] },
		"9223372036854775807 ms":     func(e *pb.Entry) { e.LedgerTimeMs = math.MaxInt64 }, // The profile's expiry.
		"42 validators stored":       func(e *pb.Entry) { e.Decision.StoredBy = validatorset.NewRange(42).Encode() },
		"and 5 checked":              func(e *pb.Entry) { e.Decision.CheckedBy = validatorset.NewRange(5).Encode() },
		"contains index 64":          func(e *pb.Entry) { e.Decision.Votes.EndorsedBy = validatorset.NewRange(65).Encode() },
		"also have another verdict":  func(e *pb.Entry) { e.Decision.Votes.RejectedBy = validatorset.New(3).Encode() },
		"without that verdict":       func(e *pb.Entry) { e.Decision.Votes.EndorsedBy = validatorset.NewRange(60).Encode() },
		"ESCALATION_REASON_DEADLINE": func(e *pb.Entry) { e.Decision.Votes.Citations = nil },
	} {
		entry := b.buildEntry()
		edit(entry)
		b.requireInvalid(b.certifyEntry(entry), expectedText)
	}
}

func TestCheckpointNeedsDistinctSigners(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	const size = signing.SignatureSize
	for expectedText, edit := range map[string]func(*pb.QuorumCertificate){
		"signature 1 ":  func(c *pb.QuorumCertificate) { c.Signatures = bytes.Repeat(c.Signatures[:size], 43) },
		"signature 42 ": func(c *pb.QuorumCertificate) { copy(c.Signatures[42*size:], c.Signatures[:size]) },
		"1 signers": func(c *pb.QuorumCertificate) {
			c.Signers, c.Signatures = validatorset.New(0).Encode(), bytes.Repeat(c.Signatures[:size], 43)
		},
		"42 signers": func(c *pb.QuorumCertificate) {
			c.Signers, c.Signatures = validatorset.NewRange(42).Encode(), c.Signatures[:42*size]
		},
	} {
		certificate := b.buildReceipt()
		edit(certificate.Checkpoint)
		b.requireInvalid(certificate, expectedText)
	}
}

func TestCertificateOfAnotherLogWithTheSameKeysFails(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	twin := genesistest.New(64, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Simulation = false })
	certificate := newBuilder(t, twin, workload.Valid).buildReceipt()
	b.requireInvalid(certificate, "certificate is for log")
	certificate.LogId = b.Log.ID[:]
	b.requireInvalid(certificate, "of the quorum certificate is invalid")
	b.requireInvalid(b.certifyEntry(certificate.Entry), "signature of client")
}

func TestDecisionIsBoundToItsProposal(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	decision, proposal := b.requireValid(b.buildReceipt()), proto.CloneOf(b.attempt.SignedProposal.Proposal)
	require.NoError(t, decision.CheckProposal(proposal))
	mutateFields("proposal", proposal.ProtoReflect(), func(path string) {
		if decision.CheckProposal(proposal) == nil || strings.HasPrefix(path, "proposal.change") && decision.CheckChange(proposal.Change) == nil {
			t.Errorf("%s: the decision still matches", path)
		}
	})
}

func TestReceiptSurvivesFileAndIsSmall(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, WriteCertificateFile(path, b.buildReceipt()))
	receipt, err := ReadCertificateFile(path)
	require.NoError(t, err)
	b.requireValid(receipt)
	if size := measureReceipt(receipt); size > 8000 {
		t.Errorf("receipt has %d bytes, expected at most 8000", size)
	}
}

// BenchmarkVerifyColdReceipt includes the expansion of the validators' keys, but not genesis.New.
func BenchmarkVerifyColdReceipt(b *testing.B) {
	receipt := newBuilder(b, standard, workload.Valid).buildReceipt()
	for b.Loop() {
		b.StopTimer()
		log, err := genesis.New(standard.Log.Genesis, signing.Ed25519Verifier{})
		require.NoError(b, err)
		b.StartTimer()
		_, err = New(log).VerifyCertificate(receipt)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(proto.Size(receipt)), "bytes")
}

func BenchmarkVerifyWithCachedCheckpoint(b *testing.B) {
	source := newBuilder(b, standard, workload.Valid)
	for name, certificate := range map[string]*pb.Certificate{"receipt": source.buildReceipt(), "full": source.buildFull()} {
		b.Run(name, func(b *testing.B) {
			verifier := New(standard.Log)
			for b.Loop() {
				_, err := verifier.VerifyCertificate(certificate)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkDecodeAndVerifyEntry(b *testing.B) {
	encoded, verifier := signing.Marshal(newBuilder(b, standard, workload.Valid).buildEntry()), New(standard.Log)
	for b.Loop() {
		entry := &pb.Entry{}
		require.NoError(b, signing.Unmarshal(encoded, entry))
		_, err := verifier.VerifyEntry(entry)
		require.NoError(b, err)
	}
}
