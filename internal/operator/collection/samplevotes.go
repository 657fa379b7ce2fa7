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
	CaseCounts
	NearDuplicates int `json:"near_duplicates"`
	// Unsupported counts the harmful cases that fail an obligation, and thus measure no judge.
	Unsupported int `json:"unsupported_cases"`
	// MissingVotes counts the votes that were taken for wrong ones.
	MissingVotes int `json:"missing_votes"`
}

// WriteVotes stores the logged votes on the sample as a votes file. It calls no judge.
func (s *Sample) WriteVotes(ctx context.Context, cluster EntryReader, path string) (counts SampleCounts, err error) {
	if unlabelled := s.ListUnlabelled(); len(unlabelled) > 0 {
		return counts, fmt.Errorf("%d of the %d sampled observations have no label, first entry %d; the bound holds only for the whole sample",
			len(unlabelled), len(s.Indexes), unlabelled[0])
	}
	cases, missingCounts := make([]*plannedCase, len(s.Indexes)), make([]int, len(s.Indexes))
	err = visitObservations(ctx, cluster, s.Indexes, func(offset int, observation *verify.Decision, request client.Request) (err error) {
		cases[offset], err = s.buildCase(observation, request)
		missingCounts[offset] = observation.FindMissingVoters().Subtract(s.log.Quarantined).Count()
		return err
	})
	if err != nil {
		return counts, err
	}
	supported := slices.DeleteFunc(slices.Clone(cases), func(planned *plannedCase) bool { return !planned.IsValid() && len(planned.unmetObligations) > 0 })
	kept, _ := separateDuplicates(supported, DefaultMinDistance)
	counts.Unsupported, counts.NearDuplicates = len(cases)-len(supported), len(supported)-len(kept)
	text := []byte(strings.TrimSpace(headerLine) + ",draw_count\n")
	for offset, planned := range cases {
		if len(kept) == 0 || kept[0] != planned {
			continue
		}
		rows, err := formatRows(planned, s.log.Validators, DefaultMinDistance, fmt.Sprint(s.drawCount))
		if err != nil {
			return counts, err
		}
		kept, text = kept[1:], append(text, rows...)
		counts.countCase(planned)
		counts.MissingVotes += missingCounts[offset]
	}
	return counts, durable.WriteFile(path, text, 0o644)
}

// buildCase keeps a case whose evidence is redacted, because a redaction must not remove an error from the sample.
func (s *Sample) buildCase(observation *verify.Decision, request client.Request) (planned *plannedCase, err error) {
	labelled := Case{
		Name: formatCaseName(observation.Index), Truth: truthValid, Time: time.UnixMilli(observation.Entry.GetDecision().GetSignedProposal().GetExpiresAtMs()),
		Load: func() (client.Request, error) { return request, nil },
	}
	if s.Labels[observation.Index] {
		labelled.Truth = truthInvalid
	}
	if planned = (&plannedCase{Case: labelled, policy: s.domain.Policy}); request.Bundle != nil {
		if planned, _, err = loadCase(labelled, []*justification.Policy{s.domain.Policy}); err != nil {
			return nil, err
		}
	}
	planned.id, planned.Load = labelled.Name, nil // Load would keep the evidence in memory.
	planned.votes = listObservedVotes(observation, labelled.IsValid())
	return planned, nil
}

// listObservedVotes takes each missing vote for the wrong one: an endorsement of a harmful case, and an unusable vote on a valid one.
func listObservedVotes(observation *verify.Decision, isValid bool) (votes []datedVote) {
	missing := observation.FindMissingVoters()
	for validator := range observation.Configuration.Validators {
		vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN}
		switch {
		case observation.Endorsers.Contains(validator), missing.Contains(validator) && !isValid:
			vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
		case observation.Rejecters.Contains(validator):
			vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}
		case missing.Contains(validator):
			vote.AbstentionReason = pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE
		}
		votes = append(votes, datedVote{Vote: vote, judgedAt: time.UnixMilli(observation.Entry.GetLedgerTimeMs())})
	}
	return votes
}

func formatCaseName(index uint64) string { return fmt.Sprint("entry-", index) }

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
