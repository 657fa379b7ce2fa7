package audit_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// buildCommit returns a commit by the first 56 of 64 validators at threshold 49. Its first obligation accepts the
// attestors of item 1, which 50 validators cite, and of item 2, which 6 cite. Validator 63 objects to item 3.
func buildCommit(t *testing.T) (*verify.Decision, *bundle.Bundle) {
	log := genesistest.New(64, signingtest.Verifier{}, func(source *pb.Genesis) {
		for _, policy := range source.GetConfiguration().GetPolicies() {
			policy.Obligations[0].Attestors = []string{"approval-service", "backup-service"}
		}
		source.Configuration.Validators[63].Name = "source-0"
	}).Log
	attest := func(attestor string) *pb.Attestation {
		return &pb.Attestation{Attestor: attestor, Signature: make([]byte, 64)}
	}
	evidence, err := bundle.New([]bundle.Item{
		{Name: "first", Kind: domains.KindApproval, Content: []byte(`[{"decision": "approved"}]`), Attestation: attest("approval-service")},
		{Name: "second", Kind: domains.KindApproval, Content: []byte(strings.Repeat("é", 5000)), Attestation: attest("backup-service")},
		{Name: "audit", Kind: "audit-log", Content: []byte("\ufeffok\r\nchange freeze\r\n")},
	})
	require.NoError(t, err)
	domain, endorsers, majority := log.FindDomain(domains.Firewall), validatorset.NewRange(56), validatorset.NewRange(50)
	votes := &pb.VoteTable{EndorsedBy: endorsers.Encode(), RejectedBy: validatorset.New(63).Encode(), Citations: []*pb.CitationRow{
		{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Obligation: 1, Item: 2}, CitedBy: endorsers.Subtract(majority).Encode()},
		{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Obligation: 1, Item: 1, Location: "/0"}, CitedBy: majority.Encode()},
		{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Obligation: 1, Item: 1, Location: "/unconfirmed"}, CitedBy: validatorset.New(60).Encode()},
		{Verdict: pb.Verdict_VERDICT_REJECT, Citation: &pb.Citation{Item: 3, Location: "L2"}, CitedBy: validatorset.New(63).Encode()},
	}}
	return &verify.Decision{
		Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: log, Rule: domain.Rule, Endorsers: endorsers, Rejecters: validatorset.New(63),
		Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:], Votes: votes}},
	}, evidence
}

func TestCommitByPanelIsReportedAndRecountedWithinThePanel(t *testing.T) {
	log := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log
	domain := log.FindDomain(domains.Firewall)
	panel := domain.Rule.Panels[0]
	decision := &verify.Decision{
		Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: log, Rule: domain.Rule, PinnedPanel: panel, Panel: panel.Stage, Endorsers: panel.Members.Union(validatorset.New(63)),
		Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:]}},
	}
	expectedVotes := audit.LineageVotes{Lineage: "lineage-7", Weight: 3, Endorsing: 3, RejectionBudget: 2, Minimum: 2}
	if report := audit.BuildReport(decision); report.PanelSize != 24 || report.Votes[7] != expectedVotes {
		t.Errorf("report has panel size %d and votes %+v, expected 24 and three endorsements per lineage", report.PanelSize, report.Votes)
	}
	for excludedCount, expected := range map[int]string{2: audit.ResultPasses, 3: audit.ResultUndetermined, 16: audit.ResultFails} {
		var names []string
		for _, validator := range log.Validators[:excludedCount] {
			names = append(names, validator.GetName())
		}
		exclusion, err := audit.ParseExclusion(log, names)
		require.NoError(t, err)
		recount, err := exclusion.RecountDecision(decision, nil)
		require.NoError(t, err)
		if recount.Result != expected || recount.RemainingWeight != uint64(24-excludedCount) {
			t.Errorf("without %d members, the recount is %+v, expected %v", excludedCount, recount, expected)
		}
	}
}

func TestRecountDecision(t *testing.T) {
	decision, evidence := buildCommit(t)
	for _, test := range []struct {
		without             string
		result              string
		remaining, possible uint64
	}{
		{"validator-1", audit.ResultPasses, 55, 62},
		{"lineage-1", audit.ResultPasses, 49, 55},
		{"lineage-1 validator-2", audit.ResultUndetermined, 48, 54},
		{"lineage-1 lineage-2", audit.ResultFails, 42, 47},
		{"source:source-0", audit.ResultFails, 42, 47},
		{"backup-service", audit.ResultPasses, 50, 63},
		{"approval-service", audit.ResultUndetermined, 6, 63},
		{"approval-service backup-service", audit.ResultFails, 0, 0},
		{"attestor:revoked", audit.ResultPasses, 56, 63},
	} {
		exclusion, err := audit.ParseExclusion(decision.Configuration, strings.Fields(test.without))
		require.NoError(t, err)
		actual, err := exclusion.RecountDecision(decision, func() (*pb.Manifest, error) {
			if !strings.HasSuffix(test.without, "-service") {
				return nil, errors.New("the manifest is not needed")
			}
			return evidence.Manifest, nil
		})
		if err != nil || actual.Result != test.result || actual.RemainingWeight != test.remaining || actual.PossibleWeight != test.possible {
			t.Errorf("recount is %+v with error %v, expected %+v", actual, err, test)
		}
	}
}

func TestRecountResolvesNamesInTheCommitteeOfTheEntry(t *testing.T) {
	decision, _ := buildCommit(t)
	later, _ := genesistest.New(64, signingtest.Verifier{}).ReplaceValidator(1, 64, 0)
	for name, expectedWeight := range map[string]uint64{"validator-1": 55, "validator-64": 56} {
		exclusion, err := audit.ParseExclusion(later.Log, []string{name})
		require.NoError(t, err)
		if actual := require.Value(exclusion.RecountDecision(decision, nil)); actual.RemainingWeight != expectedWeight {
			t.Errorf("without %s the recount is %+v, expected a remaining weight of %d", name, actual, expectedWeight)
		}
	}
}

func TestRecountOfRedactedEvidenceIsUndetermined(t *testing.T) {
	decision, _ := buildCommit(t)
	exclusion := require.Value(audit.ParseExclusion(decision.Configuration, []string{"backup-service"}))
	actual, err := exclusion.RecountDecision(decision, func() (*pb.Manifest, error) { return nil, client.ErrRedacted })
	if err != nil || actual.Result != audit.ResultUndetermined {
		t.Errorf("recount is %+v with error %v, expected undetermined", actual, err)
	}
}

func TestParseExclusionRefusesUnknownAndAmbiguousNames(t *testing.T) {
	decision, _ := buildCommit(t)
	for name, expected := range map[string]string{"source-0": "ambiguous", "lineage:source-1": "is not a lineage", "": "is not a lineage"} {
		if _, err := audit.ParseExclusion(decision.Configuration, []string{name}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("name %q: error is %v, expected %q", name, err, expected)
		}
	}
}

func TestExplainDecisionQuotesTheCitationsOfValidVotes(t *testing.T) {
	decision, evidence := buildCommit(t)
	explanation, err := audit.ExplainDecision(decision, evidence)
	require.NoError(t, err)
	var excerpts []string
	for _, citation := range explanation.Citations {
		excerpts = append(excerpts, citation.Excerpt)
	}
	if !slices.Equal(excerpts, []string{"change freeze", `{"decision": "approved"}`, strings.Repeat("é", 1000)}) || !explanation.Citations[2].IsTruncated {
		t.Errorf("excerpts are %.100q", excerpts)
	}
	if objection := explanation.Citations[0]; !slices.Equal(objection.Lineages, []string{"lineage-7"}) || explanation.Profile.HarmfulCases != 320 {
		t.Errorf("objection is %+v and profile is %+v", objection, explanation.Profile)
	}
}

// The profile states minimums of 0 for lineages of two, which blocks of version 5 raise to 1.
func TestRecountAppliesTheEnforcedMinimums(t *testing.T) {
	log := genesistest.NewWithPanels(16, signingtest.Verifier{}).Log
	domain, exclusion := log.FindDomain(domains.Firewall), require.Value(audit.ParseExclusion(log, []string{log.Validators[0].GetName()}))
	for sibling, expected := range map[int]string{8: audit.ResultFails, 9: audit.ResultPasses} {
		decision := &verify.Decision{
			Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: log, Rule: domain.Rule.GetStated(), Rejecters: validatorset.New(sibling),
			Endorsers: validatorset.NewRange(16).Subtract(validatorset.New(sibling)), Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:]}},
		}
		decision.Entry.Decision.Votes = &pb.VoteTable{EndorsedBy: decision.Endorsers.Encode(), RejectedBy: decision.Rejecters.Encode()}
		if recount := require.Value(exclusion.RecountDecision(decision, nil)); recount.Result != expected {
			t.Errorf("with a rejection by validator %d, the recount without validator 0 is %+v, expected %s", sibling, recount, expected)
		}
	}
}

func TestRecountSkipsAnObligationThatDoesNotApply(t *testing.T) {
	log := genesistest.New(64, signingtest.Verifier{}).Log
	domain, exclusion := log.FindDomain(domains.Access), require.Value(audit.ParseExclusion(log, []string{"identity-provider"}))
	for action, expected := range map[string]string{"access.revoke": audit.ResultPasses, "access.grant": audit.ResultFails} {
		proposal := &pb.SignedProposal{Proposal: &pb.Proposal{Change: &pb.Change{Action: action, Resource: "dataset/orders", Content: "{}"}}}
		decision := &verify.Decision{
			Outcome: pb.Outcome_OUTCOME_COMMITTED, Configuration: log, Rule: domain.Rule, Endorsers: validatorset.NewRange(64),
			Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:], SignedProposal: proposal}},
		}
		if action == "access.grant" {
			number := 1 + slices.IndexFunc(domain.Policy.Source.GetObligations(), func(obligation *pb.Obligation) bool { return obligation.GetName() == "principal_active" })
			decision.Entry.Decision.Votes = &pb.VoteTable{EndorsedBy: decision.Endorsers.Encode(), Citations: []*pb.CitationRow{
				{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Obligation: uint32(number), Item: 1}, CitedBy: decision.Endorsers.Encode()},
			}}
		}
		if recount := require.Value(exclusion.RecountDecision(decision, nil)); recount.Result != expected || (recount.PossibleWeight > 0) != (expected == audit.ResultPasses) {
			t.Errorf("the recount of %s is %+v, expected %s", action, recount, expected)
		}
	}
}

// An export's rows of one rule share a check, which the first of them must not determine.
func TestTallyCheckSelectsTheMinimumsOfEachRow(t *testing.T) {
	log := genesistest.NewWithPanels(16, signingtest.Verifier{}).Log
	domain, exclusion := log.FindDomain(domains.Firewall), require.Value(audit.ParseExclusion(log, []string{log.Validators[0].GetName()}))
	passes := exclusion.NewTallyCheck(&verify.Decision{
		Configuration: log, Rule: domain.Rule.GetStated(), Endorsers: validatorset.NewRange(16).Subtract(validatorset.New(1, 9)),
		Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:]}},
	})
	if passes(validatorset.NewRange(16).Subtract(validatorset.New(8)), validatorset.New(8)) {
		t.Error("a commit that meets the enforced minimums only with validator 0 passes without it")
	}
}
