package judgereport

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// FetchReport needs the reader role, and for candidates the operator role too. It reads options.EntryCount entries,
// at most maxSampleCount more for each candidate, and the sample of each observed domain.
func FetchReport(ctx context.Context, cluster *client.Client, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	state, err := cluster.GetReportedGovernance(ctx)
	if err != nil {
		return nil, err
	}
	if options.Domain != "" && state.Log.FindDomain(options.Domain) == nil {
		return nil, fmt.Errorf("--domain is %q, but the log has no such domain", options.Domain)
	}
	endIndex, err := cluster.GetLogSize(ctx)
	if err != nil {
		return nil, err
	}
	in := &inputs{Options: options, log: state.Log, decisions: map[uint64]*verify.Decision{}}
	firstIndex := endIndex - min(options.EntryCount, endIndex)
	var firstRetainedIndex uint64
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		in.statements, err = cluster.CollectJudgeReports(groupCtx, &pb.GetJudgeReportRequest{FirstIndex: firstIndex, EndIndex: endIndex, Domain: options.Domain})
		return err
	})
	group.Go(func() error {
		firstRetainedIndex = cluster.SurveyValidators(groupCtx).GetFirstRetainedIndex()
		return in.readWindow(groupCtx, cluster, max(firstIndex, firstRetainedIndex), endIndex)
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	in.candidates = in.groupCandidates(firstRetainedIndex, endIndex)
	for _, candidate := range in.candidates {
		if err := in.fetchDecisions(ctx, cluster, candidate.indexes); err != nil {
			return nil, fmt.Errorf("read the sample of lineage %s: %w", candidate.lineage, err)
		}
	}
	in.fetchLabels(ctx, cluster)
	return in.computeReport(), nil
}

func (in *inputs) readWindow(ctx context.Context, cluster *client.Client, firstIndex, endIndex uint64) error {
	if firstIndex >= endIndex {
		return nil
	}
	for decision, err := range cluster.ReadLog(ctx, firstIndex) {
		if err != nil {
			return err
		}
		if in.window, in.decisions[decision.Index] = append(in.window, decision), decision; decision.Index+1 == endIndex {
			break
		}
	}
	return nil
}

// fetchDecisions adds the entries that in.decisions lacks.
func (in *inputs) fetchDecisions(ctx context.Context, cluster *client.Client, indexes []uint64) error {
	fetched, err := cluster.WaitByIndexes(ctx, slices.DeleteFunc(slices.Clone(indexes), func(index uint64) bool { return in.decisions[index] != nil }))
	if err != nil {
		return err
	}
	for _, decision := range fetched {
		in.decisions[decision.Index] = decision
	}
	return nil
}

func listSortedKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
