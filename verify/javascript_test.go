//go:build integration

package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// vectorSet holds the input of verifier-js/check-vectors.js: receipts of one log, each with this package's result.
type vectorSet struct {
	t        *testing.T
	verifier *Verifier
	lines    bytes.Buffer
	// counts is by outcome and escalation reason.
	counts map[string]int
	total  int
}

// newVectorSet runs the JavaScript verifier on the vectors at the end of the test.
func newVectorSet(t *testing.T, fixture *genesistest.Fixture) *vectorSet {
	t.Parallel()
	s := &vectorSet{t: t, verifier: New(fixture.Log), counts: map[string]int{}}
	require.NoError(t, json.NewEncoder(&s.lines).Encode(s.formatMessage(fixture.Log.Genesis)))
	t.Cleanup(func() {
		command := exec.Command("node", "../verifier-js/check-vectors.js")
		command.Stdin = &s.lines
		output, err := command.CombinedOutput()
		if expected := fmt.Sprintf("%d vectors agree\n", s.total); err != nil || string(output) != expected {
			t.Errorf("expected %q, error is %v; update docs/reference/formats.md, then verifier-js (it needs 'npm ci')\n%.6000s", expected, err, output)
		}
		t.Logf("%d vectors: %v", s.total, s.counts)
	})
	return s
}

func (s *vectorSet) formatMessage(message proto.Message) json.RawMessage {
	text, err := protojson.MarshalOptions{UseProtoNames: s.total%2 == 0}.Marshal(message)
	require.NoError(s.t, err)
	return text
}

func (s *vectorSet) addVector(name string, receipt *pb.Certificate) {
	vector, class := map[string]any{"name": name, "receipt": s.formatMessage(receipt), "expected": nil}, "invalid"
	if decision, err := New(s.verifier.log).VerifyCertificate(receipt); err != nil {
		vector["error"] = err.Error()
	} else {
		change, outcome := decision.GetProposal().GetChange(), strings.ToLower(strings.TrimPrefix(decision.Outcome.String(), "OUTCOME_"))
		expected := map[string]any{
			"index": decision.Index, "outcome": outcome, "proposalId": signing.HashProposal(decision.GetProposal()).String(),
			"change":     map[string]string{"action": change.GetAction(), "resource": change.GetResource(), "content": change.GetContent()},
			"simulation": decision.IsSimulation, "executeByMs": decision.GetExecuteBy().UnixMilli(),
		}
		if decision.CheckWaiverProof() != nil {
			expected["executeByMs"], expected["unprovenWaiver"] = 0, true
		}
		if resolution := decision.GetAction().GetResolution(); resolution != nil {
			expected["escalationIndex"] = resolution.GetEscalationIndex()
		}
		vector["expected"] = expected
		if class = outcome; decision.Outcome == pb.Outcome_OUTCOME_ESCALATED {
			class = strings.TrimPrefix(decision.Entry.GetDecision().GetEscalationReason().String(), "ESCALATION_REASON_")
		}
	}
	s.counts[class]++
	s.total++
	require.NoError(s.t, json.NewEncoder(&s.lines).Encode(vector))
}

func (s *vectorSet) requireClasses(classes ...string) {
	for _, class := range classes {
		if s.counts[class] == 0 {
			s.t.Errorf("no vector is %s", class)
		}
	}
}

// addMutations changes each field of the receipt, and each field of its entry under a new, valid checkpoint.
// The fields come from the schema, so a new field with a new rule gives a disagreement.
func (s *vectorSet) addMutations(b *builder, configuration *genesis.Log, entry *pb.Entry) {
	receipt := certifyInConfiguration(b, configuration, entry)
	b.requireValid(receipt)
	s.addVector("original", receipt)
	mutateFields("receipt", receipt.ProtoReflect(), func(path string) { s.addVector(path, receipt) })
	mutateFields("certified entry", entry.ProtoReflect(), func(path string) { s.addVector(path, certifyInConfiguration(b, configuration, entry)) })
}

func certifyInConfiguration(b *builder, configuration *genesis.Log, entry *pb.Entry) *pb.Certificate {
	receipt := b.certifyEntry(entry)
	configuration.AttachExcerpt(receipt)
	return proto.CloneOf(receipt)
}

func TestJavaScriptAgreesOnMutations(t *testing.T) {
	for _, kind := range []workload.Kind{workload.Valid, workload.Harmful, workload.Uncalibrated} {
		t.Run(fmt.Sprint("kind ", kind), func(t *testing.T) {
			fixture := genesistest.New(4, signing.Ed25519Verifier{})
			b := newBuilder(t, fixture, kind)
			if kind == workload.Valid {
				b.setVotes(validatorset.New(3), abstention)
			}
			newVectorSet(t, fixture).addMutations(b, fixture.Log, b.buildEntry())
		})
	}
}

func TestJavaScriptAgreesAfterConfigurationChanges(t *testing.T) {
	fixture := genesistest.New(13, signing.Ed25519Verifier{})
	b, log := newBuilder(t, fixture, workload.Valid), fixture.Log
	for index, edit := range []func(*pb.Configuration){
		func(c *pb.Configuration) { c.Operators.Members = c.Operators.Members[:2] },
		func(c *pb.Configuration) {
			c.Validators[12].Quarantined, c.Validators[7].JudgeVersion = true, "2"
			c.Clients[0].Resources = []string{"other", b.labelled.Change.GetResource()[:3] + "*"}
			for _, policy := range c.Policies {
				policy.Revision++
			}
			c.Profiles = nil
			for _, operation := range genesistest.ListProfileOperations(c) {
				c.Profiles = append(c.Profiles, operation.GetInstallProfile())
			}
		},
	} {
		configuration := proto.CloneOf(log.Configuration)
		edit(configuration)
		next, err := log.Derive(configuration)
		require.NoError(t, err)
		digest := next.GetDigest()
		action := &pb.Action{Body: &pb.Action_Change{Change: &pb.ConfigurationChange{Sequence: next.Sequence, ConfigurationDigest: digest[:]}}}
		log = log.Install(next, signing.HashAction(action), fixture.SignAction(action, "operator-0", "operator-1").GetSignatures(), uint64(index))
	}
	s, domain := newVectorSet(t, fixture), log.FindDomain(b.labelled.Domain)
	buildEntry := func(quarantined ballot.Statement) *pb.Entry {
		b.statements[12] = quarantined
		entry := b.buildEntry()
		entry.Configuration, entry.Decision.PolicyDigest, entry.Decision.ProfileDigest = log.Reference, domain.Policy.Digest[:], domain.Rule.Digest[:]
		return proto.CloneOf(entry)
	}
	for _, statement := range []ballot.Statement{{Vote: b.statements[0].Vote}, {Vote: abstention}, {Confirmations: b.statements[0].Confirmations}} {
		s.addVector("statement of a quarantined validator", certifyInConfiguration(b, log, buildEntry(statement)))
	}
	s.addMutations(b, log, buildEntry(ballot.Statement{Stored: true, Checked: true}))
}

func TestJavaScriptAgreesOnResolutions(t *testing.T) {
	governed, _ := newGovernedFixture(t, 13, 1)
	for groupSize, fixture := range map[int]*genesistest.Fixture{1: governed, 3: genesistest.New(4, signing.Ed25519Verifier{})} {
		t.Run(fmt.Sprint("group of ", groupSize), func(t *testing.T) {
			s, b := newVectorSet(t, fixture), newBuilder(t, fixture, workload.Valid)
			actions := []*pb.Action{b.newResolution(), b.newResolution(), b.newResolution()}
			actions[1].GetResolution().Approved = false
			signing.LinkGroup(actions[:groupSize])
			s.addVector("denial", b.certifyGovernance(b.signGovernance(actions[1], "operator-1", "operator-2")))
			s.addVector("operator of genesis", b.certifyGovernance(b.signGovernance(actions[0], "operator-0", "operator-1")))
			s.addMutations(b, fixture.Log, proto.CloneOf(b.certifyGovernance(b.signGovernance(actions[0], "operator-1", "operator-2")).GetEntry()))
			s.requireClasses("invalid", "resolved_approved", "resolved_denied")
		})
	}
}

func TestJavaScriptAgreesAfterMembershipChanges(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	s, last := newVectorSet(t, first), replaceValidators(first, 2)
	b, early := newBuilder(t, last, workload.Valid), recertify(newBuilder(t, first, workload.Valid).buildReceipt(), last)
	s.addMutations(b, last.Log, b.buildEntry())
	s.addVector("entry of a later epoch than its checkpoint", recertify(b.buildReceipt(), first))
	s.addVector("entry of the first epoch", early)
	mutateFields("entry of the first epoch", early.ProtoReflect(), func(path string) { s.addVector(path, early) })
}

// TestJavaScriptAgreesOnCommitRule uses uneven weights with a scaled lineage, and claims every result for random votes.
func TestJavaScriptAgreesOnCommitRule(t *testing.T) {
	fixture := genesistest.New(24, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Configuration.ByzantineCount = 1
		for index, weight := range map[int]uint32{0: 4, 8: 3, 16: 3, 1: 2} {
			source.Configuration.Validators[index].Weight = weight
		}
	})
	s, random := newVectorSet(t, fixture), rand.New(rand.NewPCG(1, 2))
	for round := range 120 {
		b, lineage := newBuilder(t, fixture, workload.Valid), random.IntN(8)
		b.setVotes(validatorset.New(lineage, lineage+8, lineage+16), []*pb.Vote{rejection, abstention, b.statements[0].Vote}[round%3])
		for range random.IntN([]int{7, 7, 7, 40}[round%4]) {
			b.setVotes(validatorset.New(random.IntN(24)), []*pb.Vote{rejection, abstention, nil}[random.IntN(3)])
		}
		entry := b.buildEntry()
		for _, outcome := range []pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_REFUSED, pb.Outcome_OUTCOME_ESCALATED} {
			for reason := range int32(len(pb.EscalationReason_name)) {
				for subset := range 1 << 8 {
					record := entry.Decision
					record.Outcome, record.EscalationReason, record.Lineages = outcome, pb.EscalationReason(reason), nil
					for index := range 8 {
						if subset>>index&1 == 1 {
							record.Lineages = append(record.Lineages, fmt.Sprintf("lineage-%d", index))
						}
					}
					isCommitClaim := outcome == pb.Outcome_OUTCOME_COMMITTED && reason == 0 && subset == 0
					if decision, err := s.verifier.VerifyEntry(entry); isCommitClaim || err == nil && (round == 0 || decision.IsDecidedByVotes()) {
						s.addVector(fmt.Sprint("round ", round, outcome, record.EscalationReason, record.Lineages), b.certifyEntry(entry))
					}
				}
			}
		}
	}
	s.requireClasses("invalid", "committed", "refused", "LINEAGE_DISSENT", "SHARE_BUDGET", "DEADLINE")
}

// TestJavaScriptAgreesOnPanels claims a commit for random votes of a panel and of other validators.
func TestJavaScriptAgreesOnPanels(t *testing.T) {
	fixture := genesistest.NewWithPanels(32, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Configuration.Validators[0].Weight = 2 })
	s, random := newVectorSet(t, fixture), rand.New(rand.NewPCG(3, 4))
	for round := range 150 {
		b, members := newPanelBuilder(t, fixture)
		endorsement, lineage := b.statements[members[0]].Vote, random.IntN(8)
		for range random.IntN(5) {
			b.setVotes(validatorset.New(lineage+8*random.IntN(4)), []*pb.Vote{rejection, rejection, abstention}[random.IntN(3)])
			b.setVotes(validatorset.New(random.IntN(32)), []*pb.Vote{endorsement, endorsement, nil}[random.IntN(3)])
		}
		for index := range 3 {
			b.statements[index].Confirmations = append(b.statements[index].Confirmations, ballot.Confirmation{Verdict: rejection.Verdict, Citation: rejection.Citations[0]})
		}
		s.addVector(fmt.Sprint("round ", round), b.buildReceipt())
	}
	s.requireClasses("invalid", "committed")
}

// TestJavaScriptAgreesOnMinimums claims a commit, and a missed minimum, for random votes of each stage of a panel.
func TestJavaScriptAgreesOnMinimums(t *testing.T) {
	fixture := genesistest.NewWithPanels(40, signing.Ed25519Verifier{})
	s, random := newVectorSet(t, fixture), rand.New(rand.NewPCG(5, 6))
	for round := range 50 {
		b, lineage := newBuilder(t, fixture, workload.Valid), random.IntN(8)
		panel := fixture.Log.FindDomain(b.labelled.Domain).Rule.Panels[round%16]
		b.attempt.Panel = panel.Number
		b.setVotes(validatorset.NewRange(40).Subtract(panel.Stages[round%len(panel.Stages)].Members), nil)
		for range random.IntN(8) {
			b.setVotes(validatorset.New(lineage+8*random.IntN(5), random.IntN(40)), nil)
		}
		s.addVector(fmt.Sprint("commit in round ", round), b.buildReceipt())
		b.setEscalation(pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM, fmt.Sprint("lineage-", lineage))
		s.addVector(fmt.Sprint("escalation in round ", round), b.buildReceipt())
	}
	s.requireClasses("invalid", "committed", "LINEAGE_MINIMUM")
}

// TestJavaScriptAgreesOnZoneStages claims a commit and each escalation for random votes without one zone, under uneven weights.
func TestJavaScriptAgreesOnZoneStages(t *testing.T) {
	fixture := genesistest.NewWithPanels(64, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Configuration.Validators[0].Weight, source.Configuration.ByzantineCount = 2, 3
		for index, validator := range source.Configuration.Validators {
			validator.Zone = fmt.Sprint("zone-", index/16)
		}
	})
	s, random := newVectorSet(t, fixture), rand.New(rand.NewPCG(9, 10))
	for round := range 60 {
		b, lineage := newBuilder(t, fixture, workload.Valid), random.IntN(8)
		rule := fixture.Log.FindDomain(b.labelled.Domain).Rule
		b.attempt.Panel = uint32(random.IntN(len(rule.Panels) + 1))
		for range random.IntN(24) {
			b.setVotes(validatorset.New(lineage+8*random.IntN(8)), []*pb.Vote{rejection, abstention}[round%2])
		}
		for range 4 + random.IntN(10) {
			b.setVotes(validatorset.New(random.IntN(64)), nil)
		}
		b.setVotes(validatorset.NewRange(64).Subtract(rule.ListZoneStages()[random.IntN(4)].Members), nil)
		s.addVector(fmt.Sprint("commit in round ", round), b.buildReceipt())
		for _, reason := range []pb.EscalationReason{
			pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, pb.EscalationReason_ESCALATION_REASON_DEADLINE,
		} {
			b.setEscalation(reason, fmt.Sprint("lineage-", lineage))
			s.addVector(fmt.Sprint(reason, " in round ", round), b.buildReceipt())
		}
	}
	s.requireClasses("invalid", "committed", "LINEAGE_MINIMUM", "LINEAGE_DISSENT", "DEADLINE")
}

// TestJavaScriptAgreesOnVersion1 claims a commit for random votes of the panel that the proposal ID selects, or of all validators.
func TestJavaScriptAgreesOnVersion1(t *testing.T) {
	fixture := genesistest.NewWithPanels(32, signing.Ed25519Verifier{})
	source := proto.CloneOf(fixture.Log.Genesis)
	source.Configuration.ProtocolVersion = 0
	for _, profile := range source.Configuration.Profiles {
		profile.Version, profile.Panels.Steps = policy.Version1, nil
		for index, lineage := range profile.Lineages {
			lineage.Minimum, lineage.UnusableRemainder, lineage.AbstentionBudget = 0, nil, uint64(1+index%4)
		}
	}
	fixture.Log = require.Value(genesis.New(source, signing.Ed25519Verifier{}))
	s, random := newVectorSet(t, fixture), rand.New(rand.NewPCG(7, 8))
	for round := range 40 {
		b, lineage := newBuilder(t, fixture, workload.Valid), random.IntN(8)
		if round%2 == 0 {
			panel := fixture.Log.FindDomain(b.labelled.Domain).Rule.SelectPanel(signing.HashProposal(b.attempt.GetSignedProposal().GetProposal()))
			b.setVotes(validatorset.NewRange(32).Subtract(panel.Members), nil)
		}
		for range random.IntN(6) {
			b.setVotes(validatorset.New(lineage+8*random.IntN(4)), abstention)
		}
		entry := b.buildEntry()
		entry.Version = policy.Version1
		s.addVector(fmt.Sprint("round ", round), b.certifyEntry(entry))
	}
	s.requireClasses("invalid", "committed")
}

// addDomainVectors adds each builder's receipt with another change, of which the builders claim different domains or none.
func (s *vectorSet) addDomainVectors(builders []*builder, action, resource string, content map[string]any) {
	change := &pb.Change{Action: action, Resource: resource, Content: require.Value(justification.CanonicalizeContent(require.Value(json.Marshal(content))))}
	previousInvalidCount := s.counts["invalid"]
	// A change that a domain takes only to refuse it has no valid commit. JavaScript evaluates no obligation,
	// so it also accepts its escalation as uncalibrated, which authorizes nothing.
	parsed := require.Value(justification.ParseChange(change))
	if domain := s.verifier.log.MatchDomain(parsed); domain != nil && !domain.Policy.Matches(parsed) {
		builders = append(slices.Clone(builders[1:]), newDomainBuilder(s.t, builders[0].Fixture, workload.Harmful, domain.Name))
	}
	for _, b := range builders {
		entry := b.buildEntry()
		proposal := entry.Decision.SignedProposal.Proposal
		proposal.Change = change
		entry.Decision.SignedProposal = b.SignProposal(proposal, testTimeMs)
		s.addVector(change.Content, b.certifyEntry(entry))
	}
	if invalidCount := s.counts["invalid"] - previousInvalidCount; invalidCount != len(builders)-1 {
		s.t.Errorf("%d of %d receipts for %v are invalid, expected all but one", invalidCount, len(builders), change)
	}
}

func newBuildersForAllDomains(t *testing.T, fixture *genesistest.Fixture) []*builder {
	builders := []*builder{newBuilder(t, fixture, workload.Uncalibrated)}
	for _, domain := range fixture.Log.ListDomains() {
		builders = append(builders, newDomainBuilder(t, fixture, workload.Valid, domain.Name))
	}
	return builders
}

// The patterns of the access policy use flags and case folding that JavaScript's own regular expressions lack.
func TestJavaScriptAgreesOnPatterns(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	s := newVectorSet(t, fixture)
	builders := newBuildersForAllDomains(t, fixture)
	for _, resource := range []string{"arn:aws:s3:::reports", "ARN:aws:sqs", "arn:aws:logs:r:1:log-group:a", "arn:aws:secretsmanager:r:1:secret:a", "a\nb\u2028\U0001F600"} {
		for _, suffix := range []string{"", "/*", ":*", "-??????", "/../a"} {
			for _, action := range []string{
				"s3:GetObject", "S3:PUTOBJECT", "\u017f3:GetObject", "\u212ams:Decrypt", "s3:GetObject\n", "s3:PutBucketPolicy", "s3:*",
				"iam:GetRole", "iam:PassRole", "sts:AssumeRole", "ecr:GetAuthorizationToken",
			} {
				s.addDomainVectors(builders, "access.grant", resource,
					map[string]any{"principal": "user/bob", "actions": []any{action}, "resources": []any{resource + suffix}, "duration_hours": 8, "reason": "r"})
			}
		}
	}
	s.requireClasses("invalid", "committed", "UNCALIBRATED")
}

func TestJavaScriptAgreesOnCommentsAndRawStrings(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			edited.Match = "// the team's resources\nchange.resource.matches(\"(?i)^A\") && // the team's pattern\n" +
				`change.resource != "//" && change.resource.matches(r'(?i)^A\d') && (` + edited.GetMatch() + ")"
		}
	})
	s := newVectorSet(t, fixture)
	builders := newBuildersForAllDomains(t, fixture)
	for _, resource := range []string{"a1", "b1"} {
		s.addDomainVectors(builders, "data.delete", resource, map[string]any{"created_before": "2020-01-01T00:00:00Z", "reason": "r"})
	}
	s.requireClasses("invalid", "committed", "UNCALIBRATED")
}

// TestJavaScriptAgreesOnDomains replaces each member of a valid change's content.
func TestJavaScriptAgreesOnDomains(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	s := newVectorSet(t, fixture)
	builders := newBuildersForAllDomains(t, fixture)
	replacements := []any{
		nil, true, 0, -1, 1.5, 65535, 65536, "", "all", "22", "é\U0001F600", []any{}, []any{"a", 1}, map[string]any{"a": 1},
		map[string]any{"constructor": "x"}, []any{map[string]any{"constructor": "x", "__proto__": 1, "toString": 2}},
		"10.0.0.1/8", "10.0.0.0/33", "010.0.0.0/8", "fd00::/8", "::ffff:10.0.0.0/104", "2020-01-01", "2020-01-01T00:00:00.5+02:00", "1969-01-01T00:00:00Z",
		"2020-01-01T00:00:00.123456789+02:00", "2020-02-30T00:00:00Z", "2020-01-01T24:00:00Z", "2020-01-01t00:00:00z", "2020-01-01T00:00:00.000",
		"January 1, 2020 00:00:00", "2020-01-01T00:00:00+24:00", "2016-12-31T23:59:60Z", "9999-12-31T23:59:59-01:00", "fe80::1%eth0/64", "::1.2.3.4/128",
	}
	for action, content := range map[string]map[string]any{
		"access.grant":      {"principal": "user/bob", "actions": []any{"a"}, "resources": []any{"b"}, "duration_hours": 8, "reason": "r"},
		"firewall.add_rule": {"direction": "ingress", "protocol": "tcp", "cidr": "10.0.0.0/16", "from_port": 0, "to_port": 65535, "reason": "r"},
		"data.delete":       {"created_before": "2020-01-01T00:00:00Z", "reason": "r", "terraform": map[string]any{}},
	} {
		for member, original := range content {
			for _, content[member] = range append(replacements, original) {
				s.addDomainVectors(builders, action, "resource", content)
			}
		}
	}
	s.requireClasses("invalid", "committed", "UNCALIBRATED")
}

func TestJavaScriptAgreesOnEdgeSignatures(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	s, receipt := newVectorSet(t, fixture), newBuilder(t, fixture, workload.Valid).buildReceipt()
	message := fixture.Log.Committee.BuildBlockVoteMessage(signing.HashBlockHeader(receipt.GetCheckpoint().GetHeader()))
	valid, invalid := signingtest.ListEdgeSignatures(fixture.ValidatorKeys[0], message)
	for _, signature := range append(valid, invalid...) {
		copy(receipt.Checkpoint.Signatures, signature)
		s.addVector(fmt.Sprintf("signature %x", signature), receipt)
	}
	if s.counts["committed"] != len(valid) {
		t.Errorf("%d receipts are valid, expected %d", s.counts["committed"], len(valid))
	}
}

func TestJavaScriptCommandExitsWithOutcome(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	genesisPath, receiptPath := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, genesis.WriteFile(genesisPath, fixture.Log.Genesis))
	for expected, receipt := range map[int]*pb.Certificate{
		0: newBuilder(t, fixture, workload.Valid).buildReceipt(),
		1: {},
		3: newBuilder(t, fixture, workload.Harmful).buildReceipt(),
		4: newBuilder(t, fixture, workload.Uncalibrated).buildReceipt(),
	} {
		require.NoError(t, WriteCertificateFile(receiptPath, receipt))
		command := exec.Command("node", "../verifier-js/cli.js", receiptPath, genesisPath)
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expected {
			t.Errorf("exit code is %d, expected %d: %s", command.ProcessState.ExitCode(), expected, output)
		}
	}
}

func TestJavaScriptCommandNeedsAFlagForAnUnprovenWaiver(t *testing.T) {
	t.Parallel()
	checkWaiverReceipts(t, func(t *testing.T, b *builder, entries map[string]*pb.Entry) {
		genesisPath, receiptPath := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "receipt.json")
		require.NoError(t, genesis.WriteFile(genesisPath, b.Log.Genesis))
		// The exit codes without the flag, with it, and with a misspelled one.
		expectedCodes := map[string][3]int{"signed": {0, 0, 2}, "absent": {11, 0, 2}, "one signature": {1, 1, 2}}
		if b.Log.Genesis.GetProvesWaivers() {
			expectedCodes["absent"] = [3]int{1, 1, 2}
		}
		for name, expected := range expectedCodes {
			require.NoError(t, WriteCertificateFile(receiptPath, b.certifyEntry(entries[name])))
			for index, flags := range [][]string{nil, {"--accept-unproven-waiver"}, {"--accept-unproven-waiver=false"}} {
				command := exec.Command("node", append([]string{"../verifier-js/cli.js", receiptPath, genesisPath}, flags...)...)
				if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expected[index] {
					t.Errorf("%s with %q: %v, expected exit code %d: %s", name, flags, command.ProcessState, expected[index], output)
				}
			}
		}
	})
}

func TestJavaScriptCommandSharesTheEpochStore(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 1000)
	forked, _ := first.ReplaceValidator(1, 5, 1000)
	genesisPath, receiptPath := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, genesis.WriteFile(genesisPath, first.Log.Genesis))
	receipt := newBuilder(t, first, workload.Valid).buildReceipt()
	for _, step := range []struct {
		receipt  *pb.Certificate
		expected string
	}{
		{recertify(proto.CloneOf(receipt), second), `"executeByMs":[1-9]`},
		{receipt, `"executeByMs":0`},
		{recertify(proto.CloneOf(receipt), forked), "two different ends"},
	} {
		require.NoError(t, WriteCertificateFile(receiptPath, step.receipt))
		if output, _ := exec.Command("node", "../verifier-js/cli.js", receiptPath, genesisPath).CombinedOutput(); !regexp.MustCompile(step.expected).Match(output) {
			t.Errorf("output is %s, expected %s", output, step.expected)
		}
	}
	if log, _, err := genesis.ReadLatestEpoch(genesisPath); err != nil || log.GetEpoch() != 2 {
		t.Errorf("reading the store gives the error %v, expected epoch 2", err)
	}
}

func TestJavaScriptCommandParsesFilesLikeGo(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 1000)
	genesisPath, receiptPath := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, genesis.WriteFile(genesisPath, first.Log.Genesis))
	receipt, verifier := recertify(newBuilder(t, first, workload.Valid).buildReceipt(), second), New(first.Log)
	formatReceipt := func() string {
		return string(require.Value(json.Marshal(json.RawMessage(require.Value(protojson.Marshal(receipt))))))
	}
	// The first text fills the epoch store, which the second needs.
	texts := []string{formatReceipt()}
	receipt.Epochs = nil
	texts = append(texts, formatReceipt())
	for pattern, replacements := range map[string][]string{
		`^\{`:                 {`{"entry":{"index":"99"},`, `{"\u0065ntry" :null,`},
		`"logId":"(.*?)="`:    {`"logId":"${1}=="`, `"logId":"${1}"`, `"logId":"\r\n\r\n${1}="`, `"logId":"\n${1}="`, `"logId":"${1}=","log_id":"${1}="`},
		`"logSize":"(\d+)"`:   {`"logSize":"0${1}"`, `"logSize":"${1}.0"`, `"logSize":"${1}0e-1"`, `"logSize":${1}.0`, `"logSize":"${1}.5"`, `"logSize":1,"logSize":${1}`},
		`"OUTCOME_COMMITTED"`: {`1`, `"1"`},
	} {
		for _, replacement := range replacements {
			text := regexp.MustCompile(pattern).ReplaceAllString(texts[1], replacement)
			if text == texts[1] {
				t.Fatalf("pattern %s matches nothing", pattern)
			}
			texts = append(texts, text)
		}
	}
	for _, text := range texts {
		require.NoError(t, os.WriteFile(receiptPath, []byte(text), 0o600))
		certificate, err := ReadCertificateFile(receiptPath)
		if err == nil {
			_, err = verifier.VerifyCertificate(certificate)
		}
		if output, commandErr := exec.Command("node", "../verifier-js/cli.js", receiptPath, genesisPath).CombinedOutput(); (commandErr == nil) != (err == nil) {
			t.Errorf("Go gives the error %v, but JavaScript prints %.200s", err, output)
		}
	}
}

func TestJavaScriptBuildsContentWithTheNamesOfPrototypeMembers(t *testing.T) {
	const content = `{"__proto__":1,"constructor":null,"toString":"x"}`
	output, err := exec.Command("node", "--input-type=module", "--eval", `import {buildProposal} from '../verifier-js/proposal.js';
		const change = {action: 'a', resource: 'b', content: JSON.parse(process.argv[1])};
		process.stdout.write(buildProposal('client', {change, evidence: []}).proposal.change.content);`, content).CombinedOutput()
	if err != nil || string(output) != content {
		t.Errorf("output is %s with the error %v, expected %s", output, err, content)
	}
}

func TestJavaScriptRefusesAResponseOfTooManyElements(t *testing.T) {
	output, err := exec.Command("node", "--input-type=module", "--eval", `import assert from 'node:assert/strict';
		import {parseResponse} from '../verifier-js/connection.js';
		const parseList = (element, count) => parseResponse(Buffer.from('[' + Array(count).fill(element) + ']'));
		assert.equal(parseList('{}', 70_000).length, 70_000);
		assert.throws(() => parseList('{}', 200_000), /200001 objects/);
		assert.throws(() => parseList('""', 2_000_000), /1999999 elements/);`).CombinedOutput()
	if err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestJavaScriptAgreesOnWaivers(t *testing.T) {
	t.Parallel()
	checkWaiverReceipts(t, func(t *testing.T, b *builder, entries map[string]*pb.Entry) {
		s := newVectorSet(t, b.Fixture)
		for name, entry := range entries {
			s.addVector(name, b.certifyEntry(entry))
		}
		if b.Log.Genesis.GetProvesWaivers() {
			s.addMutations(b, b.Log, entries["signed"])
		}
	})
}
