package judgereport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// maxLabelAge is the default validity of calibration votes.
	maxLabelAge = 30 * 24 * time.Hour
	// maxLabelCount exceeds what the default risks need.
	maxLabelCount  = 50_000
	labelBatchSize = 512
)

// Labels says how many labelled observations a first calibration lacks. The missing counts are lower bounds,
// because calibration counts near-duplicates once, and judges' errors call for more cases.
type Labels struct {
	Delta               float64 `json:"delta"`
	Epsilon             float64 `json:"epsilon"`
	HarmfulCount        uint64  `json:"harmful_count"`
	ValidCount          uint64  `json:"valid_count"`
	MissingHarmfulCount uint64  `json:"missing_harmful_count"`
	MissingValidCount   uint64  `json:"missing_valid_count"`
	// Gap says why some labels are not counted.
	Gap string `json:"gap,omitempty"`
}

type labelKey struct {
	policyDigest string
	isHarmful    bool
}

// labelSet counts labelled observations.
type labelSet struct {
	counts map[labelKey]uint64
	gap    string
}

// fetchLabels does nothing unless a selected domain is observed. It uses at most half of the remaining time.
func (in *inputs) fetchLabels(ctx context.Context, cluster *client.Client, firstIndex uint64) {
	if !slices.ContainsFunc(in.listDomains(), func(domain *genesis.Domain) bool { return domain.IsObserved }) {
		return
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	in.labels.counts = map[labelKey]uint64{}
	if err := in.countLabels(ctx, cluster, firstIndex); err != nil {
		in.labels.gap = fmt.Sprintf("%.200s", err)
	}
}

func (in *inputs) countLabels(ctx context.Context, cluster *client.Client, firstIndex uint64) (limitErr error) {
	isHarmful := map[uint64]bool{}
	query := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_LABELLED, StartTimeMs: time.Now().Add(-maxLabelAge).UnixMilli()}
	for found, err := range cluster.Search(ctx, query, firstIndex) {
		if err != nil {
			return err
		}
		if len(isHarmful) == maxLabelCount {
			limitErr = fmt.Errorf("the report reads at most %d labels", maxLabelCount)
			break
		}
		label := found.GetAction().GetLabel()
		isHarmful[label.GetEntryIndex()] = label.GetHarmful()
	}
	countLabel := func(decision *verify.Decision) {
		if decision.GetRuleOutcome() == pb.Outcome_OUTCOME_OBSERVED {
			in.labels.counts[labelKey{string(decision.Entry.GetDecision().GetPolicyDigest()), isHarmful[decision.Index]}]++
		}
	}
	var missingIndexes []uint64
	for index := range maps.Keys(isHarmful) {
		if decision := in.decisions[index]; decision != nil {
			countLabel(decision)
		} else {
			missingIndexes = append(missingIndexes, index)
		}
	}
	for batch := range slices.Chunk(missingIndexes, labelBatchSize) {
		decisions, err := cluster.WaitByIndexes(ctx, batch)
		if err != nil {
			return err
		}
		for _, decision := range decisions {
			countLabel(decision)
		}
	}
	return limitErr
}

func (in *inputs) summarizeLabels(domain *genesis.Domain) *Labels {
	digest := string(domain.GetPolicyDigest())
	harmfulCount, validCount := in.labels.counts[labelKey{digest, true}], in.labels.counts[labelKey{digest, false}]
	return &Labels{
		Delta: in.Delta, HarmfulCount: harmfulCount, MissingHarmfulCount: calibration.CountMissingCases(in.Delta, harmfulCount),
		Epsilon: in.Epsilon, ValidCount: validCount, MissingValidCount: calibration.CountMissingCases(in.Epsilon, validCount), Gap: in.labels.gap,
	}
}
