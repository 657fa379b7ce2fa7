// Package audit explains and recounts verified decisions. Its results encode as JSON.
// Their strings may come from clients, so a caller must escape them for its output.
package audit

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxExcerptBytes = 2000

// Explanation adds to a Report the rules that applied to the decision and the text that its votes cite.
type Explanation struct {
	Report
	References
	// Policy is nil if no domain covered the change, and Profile if no profile was in force.
	Policy  *Policy  `json:"policy"`
	Profile *Profile `json:"profile"`
	// Citations lists rejections first, then endorsements by obligation.
	Citations []Citation `json:"citations"`
	// Execution has the granted claim and its results. It is nil if the entry authorizes no change.
	Execution []Summary `json:"execution,omitzero"`
	// ExecutionError replaces Execution if the client may not read it.
	ExecutionError string `json:"execution_error,omitempty"`
	// Redaction says why the citations have no excerpts, if operators have redacted evidence.
	Redaction string `json:"redaction,omitempty"`
}

// Policy is the policy that a decision pinned.
type Policy struct {
	Revision    uint32       `json:"revision"`
	Digest      string       `json:"digest"`
	Description string       `json:"description"`
	Obligations []Obligation `json:"obligations"`
}

// Obligation is one requirement of a Policy.
type Obligation struct {
	Name        string   `json:"name"`
	Description string   `json:"description"`
	Attestors   []string `json:"attestors"`
}

// Profile is the calibration that a decision pinned.
type Profile struct {
	Digest       string    `json:"digest"`
	Provenance   string    `json:"provenance"`
	ExpiresAt    time.Time `json:"expires_at"`
	Delta        float64   `json:"delta"`
	Epsilon      float64   `json:"epsilon"`
	HarmfulCases uint64    `json:"harmful_cases"`
	ValidCases   uint64    `json:"valid_cases"`
	// JudgeVersions maps each lineage to the versions that the profile was measured on.
	JudgeVersions map[string][]string `json:"judge_versions"`
	// ZeroMinimums names the lineages that have no guaranteed veto.
	ZeroMinimums []string `json:"zero_minimums,omitempty"`
}

// Citation is a location with the validators whose valid votes cite it.
type Citation struct {
	Verdict    string   `json:"verdict"`
	Obligation string   `json:"obligation,omitempty"`
	Validators []string `json:"validators"`
	Lineages   []string `json:"lineages"`
	// Item is 0 if the validators found no support for the obligation.
	Item     uint32 `json:"item"`
	Location string `json:"location"`

	// The remaining fields need the evidence.
	ItemName    string `json:"item_name,omitempty"`
	Attestor    string `json:"attestor,omitempty"`
	Excerpt     string `json:"excerpt,omitempty"`
	IsTruncated bool   `json:"truncated,omitempty"`
}

// ExplainDecision explains a decision that has a certificate. evidence is its verified bundle, or nil.
func ExplainDecision(decision *verify.Decision, evidence *bundle.Bundle) (*Explanation, error) {
	log, record := decision.Configuration, decision.Entry.GetDecision()
	explanation := &Explanation{Report: BuildReport(decision), Citations: []Citation{}}
	domain := log.FindDomainByPolicy(record.GetPolicyDigest())
	if domain == nil {
		return explanation, nil
	}
	explanation.Objections = ListObjections(decision, evidence)
	explanation.Policy = describePolicy(domain.Policy)
	if decision.Rule != nil {
		explanation.Profile = describeProfile(log, decision.Rule)
	}
	rows := slices.Clone(record.GetVotes().GetCitations())
	slices.SortStableFunc(rows, func(x, y *pb.CitationRow) int {
		return cmp.Or(cmp.Compare(y.GetVerdict(), x.GetVerdict()), cmp.Compare(x.GetCitation().GetObligation(), y.GetCitation().GetObligation()),
			cmp.Compare(findValidCiters(decision, y).Count(), findValidCiters(decision, x).Count()))
	})
	for _, row := range rows {
		citers, source := findValidCiters(decision, row), row.GetCitation()
		if citers.IsEmpty() {
			continue
		}
		citation := Citation{
			Verdict: FormatEnum(row.GetVerdict()), Item: source.GetItem(), Location: source.GetLocation(),
			Obligation: getByNumber(domain.Policy.Source.GetObligations(), source.GetObligation()).GetName(),
		}
		for index := range citers.All() {
			citation.Validators = append(citation.Validators, log.Validators[index].GetName())
			citation.Lineages = append(citation.Lineages, log.Validators[index].GetLineage())
		}
		citation.Lineages = slices.Compact(slices.Sorted(slices.Values(citation.Lineages)))
		if evidence != nil {
			if err := citation.addExcerpt(evidence); err != nil {
				return nil, err
			}
		}
		explanation.Citations = append(explanation.Citations, citation)
	}
	return explanation, nil
}

// findValidCiters returns the validators whose vote counted and makes the row's citation.
func findValidCiters(decision *verify.Decision, row *pb.CitationRow) validatorset.Set {
	if row.GetVerdict() == pb.Verdict_VERDICT_ENDORSE {
		return decodeBitmap(row.GetCitedBy()).Intersect(decision.Endorsers)
	}
	return decodeBitmap(row.GetCitedBy()).Intersect(decision.Rejecters)
}

func (c *Citation) addExcerpt(evidence *bundle.Bundle) error {
	item := getByNumber(evidence.Manifest.GetItems(), c.Item)
	if item == nil {
		return nil
	}
	text, err := justification.ReadLocation(evidence.Contents[c.Item-1], c.Location)
	c.ItemName, c.Attestor, c.IsTruncated = item.GetName(), item.GetAttestation().GetAttestor(), len(text) > maxExcerptBytes
	c.Excerpt = strings.ToValidUTF8(text[:min(len(text), maxExcerptBytes)], "\uFFFD")
	return err
}

func describePolicy(source *justification.Policy) *Policy {
	described := &Policy{Revision: source.Source.GetRevision(), Digest: source.Digest.String(), Description: source.Source.GetDescription()}
	for _, obligation := range source.Source.GetObligations() {
		described.Obligations = append(described.Obligations, Obligation{obligation.GetName(), obligation.GetDescription(), obligation.GetAttestors()})
	}
	return described
}

func describeProfile(log *genesis.Log, rule *policy.Rule) *Profile {
	countCases := func(histogram *pb.Histogram) (caseCount uint64) {
		for _, count := range histogram.GetCounts() {
			caseCount += count
		}
		return caseCount
	}
	profile := &Profile{
		Digest: hex.EncodeToString(rule.Digest[:]), Provenance: rule.Profile.GetProvenance(),
		ExpiresAt: time.UnixMilli(rule.Profile.GetExpiresAtMs()).UTC(),
		Delta:     float64(rule.Profile.GetDeltaPpb()) / policy.Billion, Epsilon: float64(rule.Profile.GetEpsilonPpb()) / policy.Billion,
		HarmfulCases: countCases(rule.Profile.GetWrongEndorsements()), ValidCases: countCases(rule.Profile.GetUnusableVotes()),
		JudgeVersions: map[string][]string{}, ZeroMinimums: rule.ListZeroMinimums(),
	}
	for _, validator := range log.Validators {
		if versions := profile.JudgeVersions[validator.GetLineage()]; !slices.Contains(versions, validator.GetJudgeVersion()) {
			profile.JudgeVersions[validator.GetLineage()] = append(versions, validator.GetJudgeVersion())
		}
	}
	return profile
}
