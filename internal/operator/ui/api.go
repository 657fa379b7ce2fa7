package ui

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// The results of these handlers are declared for the page in types.d.ts.

var errInvalidRequest = errors.New("invalid request")

// partTimeout bounds the optional parts of an entry while no validator is ready, because most need a quorum.
const partTimeout = 4 * time.Second

type entryDetail struct {
	*audit.Explanation
	// Content is the change's JSON as text, because JavaScript would round its large numbers.
	Content    string                `json:"content"`
	Validators []audit.ValidatorVote `json:"validators"`
	// Marks are those of the entry in a list, apart from its label.
	Marks []string `json:"marks,omitempty"`
	// Evidence has the items of an escalation that no vote cites. Operators decide on those too.
	Evidence []evidenceItem `json:"evidence,omitempty"`
	// Commands resolve an open escalation.
	Commands []string `json:"commands,omitempty"`
}

func (s *Server) getEntry(ctx context.Context, request *http.Request) (any, error) {
	decision, err := s.fetchDecision(ctx, request.PathValue("selector"))
	if err != nil {
		return nil, err
	}
	content := audit.SummarizeDecision(decision).Change.Content
	detail := entryDetail{Validators: audit.ListValidatorVotes(decision), Content: string(pretty.Pretty(content))}
	if describeUnavailability(s.health.Load()) != "" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, partTimeout)
		defer cancel()
	}
	var references audit.References
	var evidence *bundle.Bundle
	var execution []audit.Summary
	var evidenceErr, executionErr error
	var marked page
	var requests sync.WaitGroup
	requests.Go(func() { marked = s.fetchMarkedPage(ctx, 0, 0, []*verify.Decision{decision}) })
	requests.Go(func() { execution, executionErr = audit.FetchExecution(ctx, s.cluster, decision) })
	requests.Go(func() { references = audit.FetchReferences(ctx, s.cluster, decision) })
	isEscalation := decision.Outcome == pb.Outcome_OUTCOME_ESCALATED
	// Votes without citations have rationales, which a redaction also withholds.
	hasCitations := len(decision.Entry.GetDecision().GetVotes().GetCitations()) > 0
	if isEscalation || hasCitations || len(detail.Validators) > 0 {
		requests.Go(func() { evidence, evidenceErr = s.cluster.GetBundle(ctx, decision) })
	}
	requests.Wait()

	if references.Resolution == nil && isEscalation {
		detail.Commands = s.listResolveCommands(fmt.Sprint(decision.Index), references.Restriction != nil)
	}
	if detail.Marks = marked.Marks[decision.Index]; marked.Gap != "" {
		references.Warnings = append(references.Warnings, marked.Gap)
	}
	references.AddWarning("It is unknown whether this was claimed", executionErr)
	references.AddWarning("The evidence is unavailable", evidenceErr)
	if detail.Explanation, err = audit.ExplainDecision(decision, evidence); err == nil {
		detail.Execution, detail.References = execution, references
		if errors.Is(evidenceErr, client.ErrRedacted) || errors.Is(evidenceErr, client.ErrUnverifiableRedaction) {
			detail.Redaction = evidenceErr.Error()
		}
		detail.AddRationale(ctx, s.cluster, decision)
		if isEscalation && evidence != nil {
			detail.Evidence = listUncitedItems(evidence, detail.Citations)
		}
	}
	return detail, err
}

const maxItemExcerptBytes = 2000

// evidenceItem is the beginning of one item of a bundle.
type evidenceItem struct {
	Name        string `json:"name"`
	Kind        string `json:"kind"`
	Attestor    string `json:"attestor,omitempty"`
	Excerpt     string `json:"excerpt"`
	IsTruncated bool   `json:"truncated,omitempty"`
}

func listUncitedItems(evidence *bundle.Bundle, citations []audit.Citation) (items []evidenceItem) {
	for index, item := range evidence.ListItems() {
		if !slices.ContainsFunc(citations, func(citation audit.Citation) bool { return int(citation.Item) == index+1 }) {
			excerpt := item.Content[:min(len(item.Content), maxItemExcerptBytes)]
			items = append(items, evidenceItem{
				Name: item.Name, Kind: item.Kind, Attestor: item.Attestation.GetAttestor(),
				Excerpt: strings.ToValidUTF8(string(excerpt), "\uFFFD"), IsTruncated: len(excerpt) < len(item.Content),
			})
		}
	}
	return items
}

// rationalesTimeout bounds the wait for a voter that is down, whose rationale is not yet durable.
const rationalesTimeout = 5 * time.Second

func (s *Server) getRationales(ctx context.Context, request *http.Request) (any, error) {
	decision, err := s.fetchDecision(ctx, request.PathValue("selector"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, rationalesTimeout)
	defer cancel()
	return audit.FetchRationales(ctx, s.cluster, decision)
}

func (s *Server) fetchDecision(ctx context.Context, selector string) (*verify.Decision, error) {
	if proposalID, err := signing.ParseDigest(selector); err == nil {
		return s.cluster.GetByID(ctx, proposalID)
	}
	index, err := strconv.ParseUint(selector, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%w: expected an entry index or a proposal ID of 64 hexadecimal digits, not %.80q", errInvalidRequest, selector)
	}
	return s.cluster.GetByIndex(ctx, index)
}

type calibrationDetail struct {
	audit.Calibration
	Health health.Domain `json:"health"`
}

func (s *Server) getCalibration(ctx context.Context, _ *http.Request) (any, error) {
	cluster := health.CollectCluster(ctx, s.cluster, healthTimeout)
	if cluster.Err != nil {
		return nil, cluster.Err
	}
	calibrations, err := audit.DescribeCalibrations(cluster.Governance)
	details := make([]calibrationDetail, len(calibrations))
	for index, calibration := range calibrations {
		details[index] = calibrationDetail{calibration, cluster.Report.Domains[index]}
	}
	return details, err
}
