package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// FetchExplanation is ExplainDecision with the evidence, unless that is omitted or redacted.
func FetchExplanation(ctx context.Context, cluster *client.Client, decision *verify.Decision, omitsEvidence bool) (*Explanation, error) {
	if omitsEvidence || len(decision.Entry.GetDecision().GetVotes().GetCitations()) == 0 {
		return ExplainDecision(decision, nil)
	}
	evidence, err := cluster.GetBundle(ctx, decision)
	if errors.Is(err, client.ErrRedacted) {
		explanation, explainErr := ExplainDecision(decision, nil)
		if explainErr == nil {
			explanation.Redaction = err.Error()
		}
		return explanation, explainErr
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the evidence, which --no-evidence skips: %w", err)
	}
	return ExplainDecision(decision, evidence)
}

// FetchExecution returns the claim and the results of a decision or of its approval, or nil if neither authorizes a change.
func FetchExecution(ctx context.Context, cluster *client.Client, decision *verify.Decision) ([]Summary, error) {
	decision, err := cluster.FollowEscalation(ctx, decision)
	if err != nil || !IsAuthorization(decision) && decision.Outcome != pb.Outcome_OUTCOME_EMERGENCY {
		return nil, err
	}
	entries, err := cluster.ListExecution(ctx, decision)
	if err != nil {
		return nil, fmt.Errorf("search for the claim of entry %d: %w", decision.Index, err)
	}
	if len(entries) == 0 && !IsAuthorization(decision) { // An empty list means that nobody has claimed the entry.
		return nil, nil
	}
	summaries := []Summary{}
	for _, entry := range entries {
		summaries = append(summaries, SummarizeDecision(entry))
	}
	return summaries, nil
}

// Rationale is the free text behind one vote.
type Rationale struct {
	Validator string `json:"validator"`
	Lineage   string `json:"lineage"`
	Verdict   string `json:"verdict"`
	Text      string `json:"text,omitempty"`
	Error     string `json:"error,omitempty"`
	// Leaves, in hexadecimal, proves a recovered Text whose digest is shared.
	Leaves string `json:"leaves,omitempty"`
	// AwaitsDispersal means that Text is not yet durable.
	AwaitsDispersal bool `json:"awaits_dispersal,omitempty"`
}

// FetchRationales returns the rationale of each vote that has one, verified against the signed ballots.
// It waits for a text that is not yet durable until ctx ends.
func FetchRationales(ctx context.Context, cluster *client.Client, decision *verify.Decision) ([]Rationale, error) {
	references, err := cluster.ListRationales(ctx, decision)
	if err != nil {
		return nil, err
	}
	reports := make([]Rationale, len(references))
	var group sync.WaitGroup
	for index, reference := range references {
		group.Go(func() {
			validator := decision.Configuration.Validators[reference.Validator]
			rationale, err := cluster.ReadRationale(ctx, reference)
			reports[index] = Rationale{
				Validator: validator.GetName(), Lineage: validator.GetLineage(), Verdict: FormatEnum(reference.Verdict),
				Text: string(rationale.Text), AwaitsDispersal: rationale.AwaitsDispersal,
			}
			if err != nil {
				reports[index].Error = err.Error()
			}
		})
	}
	group.Wait()
	return reports, nil
}
