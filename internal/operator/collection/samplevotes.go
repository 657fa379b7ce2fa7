package collection

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// EntryReader is the part of *client.Client that reads sampled cases.
type EntryReader interface {
	GetByIndex(ctx context.Context, index uint64) (*verify.Decision, error)
	GetBundle(ctx context.Context, decision *verify.Decision) (*bundle.Bundle, error)
}

// SampleCounts says what became of each sampled case.
type SampleCounts struct {
	// CaseCounts includes the near-duplicates and the redacted cases.
	CaseCounts
	NearDuplicates int `json:"near_duplicates"`
	Redacted       int `json:"redacted_cases"`
	// Unsupported counts the harmful cases that fail an obligation, and thus measure no judge.
	Unsupported int `json:"unsupported_cases"`
	// MissingVotes counts the votes that no judge gave.
	MissingVotes int `json:"missing_votes"`
}

// sampledCase is an observation with its label.
type sampledCase struct {
	*plannedCase
	isRedacted, isDistinct bool
	meetsObligations       string
	missingCount           int
}

// CountLabelledCases counts the sample's labelled cases that FormatVotes keeps and marks as distinct.
func (s *Sample) CountLabelledCases(ctx context.Context, cluster EntryReader) (distinct CaseCounts, err error) {
	indexes := slices.DeleteFunc(slices.Clone(s.Indexes), func(index uint64) bool {
		_, isLabelled := s.Labels[index]
		return !isLabelled
	})
	cases, _, err := s.readCases(ctx, cluster, indexes)
	for _, sampled := range cases {
		if sampled.isDistinct {
			distinct.countCase(sampled.plannedCase)
		}
	}
	return distinct, err
}

// readCases leaves out the unsupported cases. Its counts lack CaseCounts and MissingVotes.
func (s *Sample) readCases(ctx context.Context, cluster EntryReader, indexes []uint64) (_ []sampledCase, counts SampleCounts, err error) {
	cases := make([]sampledCase, len(indexes))
	err = visitObservations(ctx, cluster, indexes, func(offset int, observation *verify.Decision, request client.Request) (err error) {
		cases[offset], err = s.buildCase(observation, request)
		return err
	})
	if err != nil {
		return nil, counts, err
	}
	cases = slices.DeleteFunc(cases, func(sampled sampledCase) bool { return !sampled.IsValid() && len(sampled.unmetObligations) > 0 })
	counts.Unsupported = len(indexes) - len(cases)
	var readable []*plannedCase
	for _, sampled := range cases {
		if !sampled.isRedacted {
			readable = append(readable, sampled.plannedCase)
		}
	}
	distinct, _ := separateDuplicates(readable, DefaultMinDistance)
	counts.Redacted, counts.NearDuplicates = len(cases)-len(readable), len(readable)-len(distinct)
	for offset := range cases {
		if len(distinct) > 0 && distinct[0] == cases[offset].plannedCase {
			cases[offset].isDistinct, distinct = true, distinct[1:]
		}
	}
	return cases, counts, nil
}

// WriteVotes stores the result of FormatVotes.
func (s *Sample) WriteVotes(ctx context.Context, cluster EntryReader, path string) (SampleCounts, error) {
	text, counts, err := s.FormatVotes(ctx, cluster)
	if err != nil {
		return counts, err
	}
	return counts, durable.WriteFile(path, text, 0o644)
}

// FormatVotes returns the logged votes on the sample as a votes file. It calls no judge.
// Near-duplicates stay, because they are traffic: without them, a frequent error of the judges would count once.
func (s *Sample) FormatVotes(ctx context.Context, cluster EntryReader) (text []byte, counts SampleCounts, err error) {
	if unlabelled := s.ListUnlabelled(); len(unlabelled) > 0 {
		return nil, counts, fmt.Errorf("%d of the %d sampled observations have no label, first entry %d; the bound holds only for the whole sample",
			len(unlabelled), len(s.Indexes), unlabelled[0])
	}
	cases, counts, err := s.readCases(ctx, cluster, s.Indexes)
	if err != nil {
		return nil, counts, err
	}
	text = []byte(strings.TrimSpace(headerLine) + ",draw_count,distinct\n")
	for _, sampled := range cases {
		rows, err := formatRows(sampled.plannedCase, s.log.Validators, sampled.meetsObligations, "", fmt.Sprint(s.drawCount), fmt.Sprint(sampled.isDistinct))
		if err != nil {
			return nil, counts, err
		}
		text = append(text, rows...)
		counts.countCase(sampled.plannedCase)
		counts.MissingVotes += sampled.missingCount
	}
	return text, counts, nil
}

// buildCase keeps a case whose evidence is redacted, because a redaction must not remove an error from the sample.
// Such a case is known to meet the obligations only if more than f validators, and so an honest one, have endorsed it.
func (s *Sample) buildCase(observation *verify.Decision, request client.Request) (sampled sampledCase, err error) {
	labelled := Case{
		Name: formatCaseName(observation.Index), Truth: truthValid, Time: time.UnixMilli(observation.Entry.GetDecision().GetSignedProposal().GetExpiresAtMs()),
		Load: func() (client.Request, error) { return request, nil },
	}
	if s.Labels[observation.Index] {
		labelled.Truth = truthInvalid
	}
	sampled = sampledCase{plannedCase: &plannedCase{Case: labelled, policy: s.domain.Policy}, isRedacted: request.Bundle == nil}
	if !sampled.isRedacted {
		if sampled.plannedCase, _, err = loadCase(labelled, []*justification.Policy{s.domain.Policy}); err != nil {
			return sampled, err
		}
	}
	if sampled.meetsObligations = sampled.formatMeetsObligations(); sampled.isRedacted && observation.Endorsers.Count() <= observation.Configuration.ByzantineCount {
		sampled.meetsObligations = calibration.UnknownSupport
	}
	sampled.id, sampled.Load = labelled.Name, nil // Load would keep the evidence in memory.
	sampled.votes, sampled.missingCount = listObservedVotes(observation, labelled.IsValid()), observation.FindMissingVoters().Subtract(s.log.Quarantined).Count()
	return sampled, nil
}

// listObservedVotes gives a missing vote on a harmful case no reason, because a failed call there would prevent a profile. Calibration counts it
// as an endorsement, except in the baseline of its lineage's drift test. A missing vote on a valid case is a failed call.
func listObservedVotes(observation *verify.Decision, isValid bool) (votes []datedVote) {
	missing := observation.FindMissingVoters()
	for validator := range observation.Configuration.Validators {
		vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN}
		switch {
		case observation.Rejecters.Contains(validator):
			vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}
		case observation.Endorsers.Contains(validator):
			vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
		case missing.Contains(validator) && !isValid:
			vote.AbstentionReason = pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED
		case missing.Contains(validator):
			vote.AbstentionReason = pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE
		}
		votes = append(votes, datedVote{Vote: vote, judgedAt: time.UnixMilli(observation.Entry.GetLedgerTimeMs())})
	}
	return votes
}

func formatCaseName(index uint64) string { return fmt.Sprint(calibration.SampleItemPrefix, index) }

// visitObservations calls visit concurrently. The request has no bundle if the evidence is redacted.
func visitObservations(ctx context.Context, cluster EntryReader, indexes []uint64, visit func(offset int, observation *verify.Decision, request client.Request) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportConcurrency)
	for offset, index := range indexes {
		group.Go(func() error {
			observation, err := cluster.GetByIndex(ctx, index)
			if err == nil {
				request := client.Request{Change: observation.GetProposal().GetChange()}
				if request.Bundle, err = cluster.GetBundle(ctx, observation); errors.Is(err, client.ErrRedacted) {
					request.Bundle, err = nil, nil
				}
				if err == nil {
					err = visit(offset, observation, request)
				}
			}
			if err != nil {
				return fmt.Errorf("entry %d: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}
