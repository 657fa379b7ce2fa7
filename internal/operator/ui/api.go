package ui

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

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

var errInvalidSelector = errors.New("expected an entry index or a proposal ID of 64 hexadecimal digits")

type logPage struct {
	page[audit.Summary]
	LogName    string `json:"log_name"`
	LogID      string `json:"log_id"`
	Simulation bool   `json:"simulation"`
}

func (s *Server) getLog(context.Context, *http.Request) (any, error) {
	log, recent := s.cluster.GetLog(), s.follower.listRecent()
	recent.Gap = describeGap(s.health.Load(), recent.FirstIndex, recent.EndIndex)
	return logPage{recent, log.Genesis.GetName(), log.ID.String(), log.Genesis.GetSimulation()}, nil
}

func (s *Server) getEscalations(context.Context, *http.Request) (any, error) {
	escalations := s.follower.listEscalations()
	escalations.Gap = describeGap(s.health.Load(), escalations.FirstIndex, escalations.EndIndex)
	return escalations, nil
}

type entryDetail struct {
	*audit.Explanation
	// Content is the change's JSON as text, because JavaScript would round its large numbers.
	Content    string                `json:"content"`
	Validators []audit.ValidatorVote `json:"validators"`
	Resolution *audit.Summary        `json:"resolution,omitempty"`
	Label      *audit.Summary        `json:"label,omitempty"`
	IsHarmful  bool                  `json:"harmful"`
	// Warnings tell which parts could not be fetched.
	Warnings []string `json:"warnings,omitempty"`
}

func (s *Server) getEntry(ctx context.Context, request *http.Request) (any, error) {
	decision, err := s.fetchDecision(ctx, request.PathValue("selector"))
	if err != nil {
		return nil, err
	}
	detail := entryDetail{Validators: audit.ListValidatorVotes(decision), Content: string(pretty.Pretty([]byte(decision.GetProposal().GetChange().GetContent())))}
	if decision.Outcome == pb.Outcome_OUTCOME_ESCALATED {
		if resolution, err := s.cluster.GetResolution(ctx, decision.Index); err == nil {
			detail.Resolution = new(audit.SummarizeDecision(resolution))
		} else if !errors.Is(err, client.ErrNotFound) {
			detail.Warnings = append(detail.Warnings, fmt.Sprintf("It is unknown whether operators have resolved this: %v", err))
		}
	}
	if decision.Entry.GetDecision() != nil {
		if label, err := s.cluster.GetLabel(ctx, decision); err == nil {
			detail.Label, detail.IsHarmful = new(audit.SummarizeDecision(label)), label.GetAction().GetLabel().GetHarmful()
		} else if !errors.Is(err, client.ErrNotFound) {
			detail.Warnings = append(detail.Warnings, fmt.Sprintf("It is unknown whether operators have labelled this: %v", err))
		}
	}
	var evidence *bundle.Bundle
	if len(decision.Entry.GetDecision().GetVotes().GetCitations()) > 0 {
		if evidence, err = s.cluster.GetBundle(ctx, decision); err != nil {
			detail.Warnings = append(detail.Warnings, fmt.Sprintf("The evidence is unavailable: %v", err))
		}
	}
	if detail.Explanation, err = audit.ExplainDecision(decision, evidence); err == nil {
		detail.AddRationale(ctx, s.cluster, decision)
	}
	return detail, err
}

func (s *Server) fetchDecision(ctx context.Context, selector string) (*verify.Decision, error) {
	if proposalID, err := signing.ParseDigest(selector); err == nil {
		return s.cluster.GetByID(ctx, proposalID)
	}
	index, err := strconv.ParseUint(selector, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%w, not %.80q", errInvalidSelector, selector)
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
