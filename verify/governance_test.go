package verify

import (
	"errors"
	"fmt"
	"slices"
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

// changeConfiguration returns a copy of the fixture under an edited and recalibrated configuration, with the content
// of the entry that installs it. Only the named operators sign, whether or not they suffice.
func changeConfiguration(t testing.TB, fixture *genesistest.Fixture, edit func(*pb.Configuration), operators ...string) (*genesistest.Fixture, *pb.Governance) {
	t.Helper()
	configuration := proto.CloneOf(fixture.Log.Configuration)
	edit(configuration)
	configuration.Profiles = nil
	for _, operation := range genesistest.ListProfileOperations(configuration) {
		configuration.Profiles = append(configuration.Profiles, operation.GetInstallProfile())
	}
	next, err := fixture.Log.Derive(configuration)
	require.NoError(t, err)
	digest := next.GetDigest()
	change := &pb.ConfigurationChange{Sequence: next.Sequence, ConfigurationDigest: digest[:]}
	signed := fixture.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Change{Change: change}}, operators...)
	changed := *fixture
	changed.Log = fixture.Log.Install(next, signing.HashAction(signed.GetAction()), signed.GetSignatures(), testIndex)
	return &changed, &pb.Governance{Action: signed.GetAction(), Signatures: signed.GetSignatures(), Installed: changed.Log.Version}
}

func removeFirstOperator(configuration *pb.Configuration) {
	configuration.Operators.Members = configuration.Operators.Members[1:]
}

// newGovernedFixture rotates the operators, then changes every policy and judge version, quarantines the last
// validator and registers further clients.
func newGovernedFixture(t testing.TB, validatorCount, clientCount int) (*genesistest.Fixture, *pb.Governance) {
	rotated, _ := changeConfiguration(t, genesistest.New(validatorCount, signing.Ed25519Verifier{}), removeFirstOperator, "operator-0", "operator-1")
	return changeConfiguration(t, rotated, func(configuration *pb.Configuration) {
		for _, source := range configuration.GetPolicies() {
			source.Obligations[0].Predicate += " && true"
		}
		for _, validator := range configuration.GetValidators() {
			validator.JudgeVersion = "model-2029-06-01"
		}
		configuration.Validators[validatorCount-1].Quarantined = true
		for index := range clientCount {
			name := fmt.Sprint("client-", index)
			configuration.Clients = append(configuration.Clients, &pb.Client{Name: name, PublicKey: genesistest.DeriveKey(name).GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_READER}})
		}
	}, "operator-1", "operator-2")
}

func (b *builder) certifyGovernance(record *pb.Governance) *pb.Certificate {
	entry := &pb.Entry{Version: signing.FormatVersion, Index: testIndex, Epoch: 1, Governance: record}
	if record.GetInstalled() == nil {
		entry.Configuration = b.Log.Reference
	}
	return b.certifyEntry(entry)
}

func (b *builder) signGovernance(action *pb.Action, operators ...string) *pb.Governance {
	action.Version = signing.FormatVersion
	return &pb.Governance{Action: action, Signatures: b.SignAction(action, operators...).GetSignatures()}
}

func (b *builder) newResolution() *pb.Action {
	return &pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{EscalationIndex: 7, Proposal: b.attempt.GetSignedProposal().GetProposal(), Approved: true}}}
}

func (b *builder) newSuspension() *pb.Action {
	return &pb.Action{Body: &pb.Action_Suspension{Suspension: &pb.Suspension{Sequence: b.Log.Sequence, Domain: "access"}}}
}

func TestChangingAnyFieldFailsAfterGovernance(t *testing.T) {
	require.SkipIfShort(t)
	fixture, _ := newGovernedFixture(t, 13, 4)
	b := newBuilder(t, fixture, workload.Valid)
	requireMutationsFail(t, fixture, map[string]*pb.Certificate{
		"receipt":              b.buildReceipt(),
		"full":                 b.buildFull(),
		"uncalibrated receipt": newBuilder(t, fixture, workload.Uncalibrated).buildReceipt(),
		"resolution":           b.certifyGovernance(b.signGovernance(b.newResolution(), "operator-1", "operator-2")),
		"suspension":           b.certifyGovernance(b.signGovernance(b.newSuspension(), "operator-2")),
	})
}

// TestValidatorsCannotAlterGovernance certifies each mutation, as a quorum of faulty validators could.
func TestValidatorsCannotAlterGovernance(t *testing.T) {
	require.SkipIfShort(t)
	fixture, change := newGovernedFixture(t, 8, 1)
	b := newBuilder(t, fixture, workload.Valid)
	groupMember := b.newResolution()
	groupMember.GetResolution().Approved = false
	signing.LinkGroup([]*pb.Action{b.newResolution(), b.newResolution(), groupMember})
	for expected, record := range map[pb.Outcome]*pb.Governance{
		pb.Outcome_OUTCOME_RESOLVED_DENIED:   b.signGovernance(groupMember, "operator-1", "operator-2"),
		pb.Outcome_OUTCOME_CONFIGURED:        proto.CloneOf(change),
		pb.Outcome_OUTCOME_RESOLVED_APPROVED: b.signGovernance(b.newResolution(), "operator-1", "operator-2"),
		pb.Outcome_OUTCOME_SUSPENDED:         b.signGovernance(b.newSuspension(), "operator-2"),
	} {
		verifier, entry := New(fixture.Log), b.certifyGovernance(record).GetEntry()
		_, err := verifier.VerifyCertificate(b.certifyGovernance(change))
		require.NoError(t, err)
		if outcome := b.requireValid(b.certifyGovernance(record)).Outcome; outcome != expected {
			t.Errorf("outcome is %v, expected %v", outcome, expected)
		}
		mutateFields(expected.String(), entry.GetGovernance().ProtoReflect(), func(path string) {
			if _, err := verifier.VerifyEntry(entry); err == nil {
				t.Errorf("%s: verification succeeded", path)
			}
		})
	}
}

func TestConfigurationNeedsTheOperatorsOfItsTime(t *testing.T) {
	original := genesistest.New(13, signing.Ed25519Verifier{})
	rotated, _ := changeConfiguration(t, original, removeFirstOperator, "operator-0", "operator-1")
	weakenPolicies := func(configuration *pb.Configuration) {
		for _, source := range configuration.GetPolicies() {
			source.Obligations[0].Predicate = "true"
		}
	}
	lowerThreshold := func(configuration *pb.Configuration) { configuration.Operators.Threshold = 1 }
	for name, testCase := range map[string]struct {
		base      *genesistest.Fixture
		edit      func(*pb.Configuration)
		operators []string
		expected  string
	}{
		"unsigned":         {original, weakenPolicies, nil, "0 operators signed"},
		"one operator":     {original, weakenPolicies, []string{"operator-0"}, "1 operators signed"},
		"one signs twice":  {original, weakenPolicies, []string{"operator-0", "operator-0"}, "repeated"},
		"own threshold":    {original, lowerThreshold, []string{"operator-0"}, "1 operators signed"},
		"removed operator": {rotated, weakenPolicies, []string{"operator-0", "operator-1"}, `"operator-0" is not an operator`},
	} {
		t.Run(name, func(t *testing.T) {
			forged, change := changeConfiguration(t, testCase.base, testCase.edit, testCase.operators...)
			b := newBuilder(t, forged, workload.Valid)
			b.requireInvalid(b.buildReceipt(), testCase.expected)
			b.requireInvalid(b.certifyGovernance(change), testCase.expected)
		})
	}
}

func TestCertifiedDecisionCannotUsePartsOfAnotherConfiguration(t *testing.T) {
	fixture, _ := newGovernedFixture(t, 13, 1)
	b, earlier := newBuilder(t, fixture, workload.Valid), fixture.Log.GetRoot()

	entry, domain := b.buildEntry(), earlier.FindDomain(b.labelled.Domain)
	entry.Decision.PolicyDigest, entry.Decision.ProfileDigest = domain.Policy.Digest[:], domain.Rule.Digest[:]
	certificate := b.certifyEntry(entry)
	certificate.Profile = domain.Rule.Profile
	b.requireInvalid(certificate, "is not in the route")

	certificate = b.buildReceipt()
	certificate.Configuration.Route, certificate.Configuration.RouteProof, certificate.Configuration.Policies, certificate.Profile = nil, nil, nil, nil
	b.requireInvalid(certificate, `the change belongs to ""`)

	b.setVotes(validatorset.New(12), b.statements[0].Vote)
	b.requireInvalid(b.buildReceipt(), "1 quarantined validators")
	b.setVotes(validatorset.New(12), nil)

	b.attempt.ConfigurationSequence--
	b.requireInvalid(b.buildFull(), "ballot")
}

func TestVerifyEntryLearnsConfigurationsFromTheLog(t *testing.T) {
	fixture, change := newGovernedFixture(t, 13, 1)
	b, verifier := newBuilder(t, fixture, workload.Valid), New(fixture.Log.GetRoot())
	_, err := verifier.VerifyEntry(b.buildEntry())
	if missing, isMissing := errors.AsType[*MissingConfigurationError](err); !isMissing || missing.EntryIndex != testIndex {
		t.Fatalf("error is %v, expected a missing configuration at index %d", err, testIndex)
	}
	for _, entry := range []*pb.Entry{b.certifyGovernance(change).GetEntry(), b.buildEntry()} {
		_, err := verifier.VerifyEntry(entry)
		require.NoError(t, err)
	}
}

// ballotDigestBytes is the size of the field ballot_digests with 43 signers.
const ballotDigestBytes = 3 + 43*32

// revisionBytes is what revisions 4 and 5 of each policy add to a receipt that holds it: their growth, and 24 bytes for one more citation row.
var revisionBytes = map[string]int{"access": 1212 + 1171 + 24, "firewall": 2068 + 421 + 24, "deletion": 537 + 119 + 24}

// measureReceipt returns the size after three years at the peak rate, which need an inclusion proof of 38 hashes.
// It leaves out revisionBytes.
func measureReceipt(receipt *pb.Certificate) int {
	receipt = proto.CloneOf(receipt)
	receipt.Entry.Decision.EvidenceSummary = nil // It has its own limit.
	receipt.InclusionProof = slices.Repeat(receipt.InclusionProof[:1], 38)
	size := proto.Size(receipt)
	for _, source := range receipt.GetConfiguration().GetPolicies() {
		size -= revisionBytes[source.GetDomain()]
	}
	return size
}

func TestReceiptStaysSmallAfterGovernance(t *testing.T) {
	fixture, _ := newGovernedFixture(t, 64, 1000)
	b := newBuilder(t, fixture, workload.Valid)
	b.requireValid(b.buildReceipt())
	size := measureReceipt(b.buildReceipt())
	if limit := 8<<10 + ballotDigestBytes; size > limit {
		t.Errorf("receipt has %d bytes, expected at most %d", size, limit)
	}
	for range 5 {
		fixture, _ = changeConfiguration(t, fixture, func(*pb.Configuration) {}, "operator-1", "operator-2")
	}
	if laterSize := measureReceipt(newBuilder(t, fixture, workload.Valid).buildReceipt()); laterSize != size {
		t.Errorf("receipt has %d bytes after further changes, expected %d", laterSize, size)
	}
}

func TestReceiptOfEachDomainFitsItsLimitWithAMeasuredProfile(t *testing.T) {
	const maxReceiptBytes, maxProfileBytes = 14_950 + ballotDigestBytes, 2_500
	fixture, _ := newGovernedFixture(t, 64, 1000)
	for _, domain := range fixture.Log.ListDomains() {
		receipt := newDomainBuilder(t, fixture, workload.Valid, domain.Name).buildReceipt()
		size := measureReceipt(receipt) - proto.Size(receipt.GetProfile())
		t.Logf("%s: %d bytes without the profile", domain.Name, size)
		if summaryBytes := len(receipt.GetEntry().GetDecision().GetEvidenceSummary()); summaryBytes > 128 {
			t.Errorf("%s: evidence summary has %d bytes, expected at most 128", domain.Name, summaryBytes)
		}
		if size+maxProfileBytes > maxReceiptBytes {
			t.Errorf("%s: receipt has %d bytes without its profile, expected at most %d", domain.Name, size, maxReceiptBytes-maxProfileBytes)
		}
	}
}

// BenchmarkVerifyGovernedReceipt compiles the policy and derives the rule in each cold iteration.
func BenchmarkVerifyGovernedReceipt(b *testing.B) {
	fixture, _ := newGovernedFixture(b, 64, 1000)
	receipt := newBuilder(b, fixture, workload.Valid).buildReceipt()
	b.Run("cold", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			log, err := genesis.New(fixture.Log.Genesis, signing.Ed25519Verifier{})
			require.NoError(b, err)
			b.StartTimer()
			_, err = New(log).VerifyCertificate(receipt)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(measureReceipt(receipt)), "bytes")
	})
	b.Run("compiled", func(b *testing.B) {
		for b.Loop() {
			_, err := New(fixture.Log).VerifyCertificate(receipt)
			require.NoError(b, err)
		}
	})
	b.Run("cached", func(b *testing.B) {
		verifier := New(fixture.Log)
		for b.Loop() {
			_, err := verifier.VerifyCertificate(receipt)
			require.NoError(b, err)
		}
	})
}
