package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// rationaleTimeout bounds the delay that an optional rationale adds to a report.
	rationaleTimeout = 3 * time.Second
	maxQuotedLength  = 600
)

// Objection is a citation of valid rejections.
type Objection struct {
	ValidatorCount int    `json:"validator_count"`
	Obligation     string `json:"obligation,omitempty"`
	Item           uint32 `json:"item,omitempty"`
	// ItemName needs the evidence.
	ItemName string `json:"item_name,omitempty"`
	Location string `json:"location,omitempty"`
	// Cause names the broken rule or, given the evidence, each faulty item and its fault.
	Cause string `json:"cause"`
	// Rationale is one rejecter's free text. It is fetched only if the policy's predicates do not show the cause.
	Rationale string `json:"rationale,omitempty"`

	rejecters  validatorset.Set
	isVerified bool
}

// RationaleSource gives the free text behind votes. A *client.Client is one.
type RationaleSource interface {
	FindRationale(ctx context.Context, decision *verify.Decision, voters validatorset.Set) (string, error)
}

// AddRationale completes the main objection to a change that did not commit. It does nothing if source fails,
// as it does for a client without the reader role.
func (r *Report) AddRationale(ctx context.Context, source RationaleSource, decision *verify.Decision) {
	if len(r.Objections) == 0 || r.Objections[0].isVerified || decision.Outcome == pb.Outcome_OUTCOME_COMMITTED {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rationaleTimeout)
	defer cancel()
	if text, err := source.FindRationale(ctx, decision, r.Objections[0].rejecters); err == nil {
		firstParagraph, _, _ := strings.Cut(strings.TrimSpace(text), "\n\n")
		r.Objections[0].Rationale = fmt.Sprintf("%.*s", maxQuotedLength, firstParagraph)
	}
}

// ListObjections returns the citations of the valid rejections, the most frequent first. evidence may be nil.
func ListObjections(decision *verify.Decision, evidence *bundle.Bundle) []Objection {
	objections := []Objection{}
	if full := decision.Certificate.GetEvidence(); evidence == nil && full != nil {
		evidence = &bundle.Bundle{Manifest: full.GetManifest(), Contents: full.GetContents()}
	}
	for _, row := range decision.Entry.GetDecision().GetVotes().GetCitations() {
		if row.GetVerdict() == pb.Verdict_VERDICT_REJECT && !findValidCiters(decision, row).IsEmpty() {
			objections = append(objections, buildObjection(decision, evidence, row))
		}
	}
	slices.SortStableFunc(objections, func(a, b Objection) int { return b.ValidatorCount - a.ValidatorCount })
	return objections
}

func buildObjection(decision *verify.Decision, evidence *bundle.Bundle, row *pb.CitationRow) Objection {
	citation, rejecters := row.GetCitation(), findValidCiters(decision, row)
	policy := decision.Configuration.FindDomainByPolicy(decision.Entry.GetDecision().GetPolicyDigest()).Policy
	obligation := getByNumber(policy.Source.GetObligations(), citation.GetObligation())
	o := Objection{
		ValidatorCount: rejecters.Count(), Obligation: obligation.GetName(), Item: citation.GetItem(), Location: citation.GetLocation(), rejecters: rejecters,
	}
	if evidence != nil {
		o.ItemName = getByNumber(evidence.Manifest.GetItems(), o.Item).GetName()
	}
	location := DescribeLocation(o.Item, o.ItemName, o.Location)
	if obligation == nil {
		o.Cause = location + " is cited against the change"
		return o
	}
	subject := fmt.Sprintf("%s (%s)", o.Obligation, strings.TrimSuffix(obligation.GetDescription(), "."))
	change, _ := justification.ParseChange(decision.GetProposal().GetChange()) // Verification has parsed it.
	if o.isVerified = policy.BreaksRule(citation.GetObligation(), change); o.isVerified {
		o.Cause = "the change breaks the rule " + subject
		return o
	}
	if o.Cause = location + " is cited against " + subject; o.Item == 0 {
		o.Cause = "no evidence supports " + subject
	}
	if evidence == nil {
		return o
	}
	expiresAtMs := decision.Entry.GetDecision().GetSignedProposal().GetExpiresAtMs()
	faults := justification.ListFaults(&justification.Case{Change: change, Bundle: evidence, Policy: policy, ExpiresAtMs: expiresAtMs}, citation)
	if o.isVerified = len(faults) > 0; o.isVerified {
		o.Cause = subject + " is not met"
		for _, fault := range faults {
			o.Cause += fmt.Sprintf("; %.*v", maxQuotedLength, fault)
		}
	} else if o.Item != 0 {
		o.Cause = fmt.Sprintf("%s satisfies the predicate of %s, so the objection rests on the policy's text: %s", location, o.Obligation, policy.Source.GetDescription())
	}
	return o
}
