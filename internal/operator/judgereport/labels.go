package judgereport

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// maxLabelCount exceeds what the default risks need.
	maxLabelCount  = 50_000
	labelBatchSize = 512
)

// Labels says how many labelled observations a first calibration lacks. The missing counts are lower bounds,
// because calibration leaves out near-duplicates and entries that no draw has selected, and judges' errors call for more cases.
// The exact sample would take a replay of all observations.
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

// sampleLabels counts the labels on the observations from which a domain's draws have selected.
type sampleLabels struct {
	startIndex, lastDrawIndex uint64
	harmfulCount, validCount  uint64
	drawCount                 uint32
	// totalDrawSize is at least the number of drawn cases.
	totalDrawSize uint64
}

type labelSet struct {
	// byDomain has the selected domains that are observed.
	byDomain map[string]*sampleLabels
	gap      string
}

// fetchLabels uses at most half of the remaining time.
func (in *inputs) fetchLabels(ctx context.Context, cluster *client.Client, firstIndex uint64) {
	in.labels.byDomain = map[string]*sampleLabels{}
	for _, domain := range in.listDomains() {
		if domain.IsObserved {
			in.labels.byDomain[domain.Policy.Source.GetDomain()] = &sampleLabels{}
		}
	}
	if len(in.labels.byDomain) == 0 {
		return
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	err := in.readDraws(ctx, cluster, firstIndex)
	var startIndexes []uint64
	for _, sample := range in.labels.byDomain {
		if sample.drawCount > 0 {
			startIndexes = append(startIndexes, max(sample.startIndex, firstIndex))
		}
	}
	if err == nil && len(startIndexes) > 0 { // A label may precede the draw.
		err = in.readLabels(ctx, cluster, slices.Min(startIndexes))
	}
	if err != nil {
		in.labels.gap = fmt.Sprintf("%.200s", err)
	}
}

func (in *inputs) readDraws(ctx context.Context, cluster *client.Client, firstIndex uint64) error {
	query := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CONFIGURED}
	for found, err := range cluster.Search(ctx, query, firstIndex) {
		if err != nil {
			return err
		}
		for _, operation := range found.GetAction().GetChange().GetOperations() {
			if sample := in.labels.byDomain[operation.GetStartObservation()]; sample != nil {
				*sample = sampleLabels{startIndex: found.Index}
			} else if sample := in.labels.byDomain[operation.GetDrawSample().GetDomain()]; sample != nil {
				sample.lastDrawIndex = found.Index
				sample.drawCount++
				sample.totalDrawSize += uint64(operation.GetDrawSample().GetSize())
			}
		}
	}
	return nil
}

func (in *inputs) readLabels(ctx context.Context, cluster *client.Client, firstIndex uint64) (limitErr error) {
	labels := map[uint64]bool{}
	for found, err := range cluster.Search(ctx, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_LABELLED}, firstIndex) {
		if err != nil {
			return err
		}
		if len(labels) == maxLabelCount {
			limitErr = fmt.Errorf("the report reads at most %d labels", maxLabelCount)
			break
		}
		labels[found.GetAction().GetLabel().GetEntryIndex()] = found.GetAction().GetLabel().GetHarmful()
	}
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(labels)), labelBatchSize) {
		observations, err := cluster.WaitByIndexes(ctx, batch)
		if err != nil {
			return err
		}
		for _, observation := range observations {
			in.countLabel(observation, labels[observation.Index])
		}
	}
	return limitErr
}

func (in *inputs) countLabel(labelled *verify.Decision, isHarmful bool) {
	record := labelled.Entry.GetDecision()
	switch sample := in.labels.byDomain[record.GetDomain()]; {
	case sample == nil || labelled.Outcome != pb.Outcome_OUTCOME_OBSERVED:
	case labelled.Index < sample.startIndex || labelled.Index >= sample.lastDrawIndex:
	case !bytes.Equal(record.GetPolicyDigest(), in.log.FindDomain(record.GetDomain()).GetPolicyDigest()):
	case policy.HashCommittee(labelled.Configuration.Validators) != policy.HashCommittee(in.log.Validators):
	case isHarmful:
		sample.harmfulCount++
	default:
		sample.validCount++
	}
}

// summarizeLabels returns nil unless the domain is observed.
func (in *inputs) summarizeLabels(domain string) *Labels {
	sample := in.labels.byDomain[domain]
	if sample == nil {
		return nil
	}
	labels := &Labels{Delta: in.Delta, Epsilon: in.Epsilon, HarmfulCount: sample.harmfulCount, ValidCount: sample.validCount, Gap: in.labels.gap}
	labels.setMissingCounts(sample.drawCount)
	if labels.HarmfulCount+labels.MissingHarmfulCount+labels.ValidCount+labels.MissingValidCount > sample.totalDrawSize {
		labels.setMissingCounts(sample.drawCount + 1) // Only a further draw can supply that many cases.
	}
	return labels
}

func (l *Labels) setMissingCounts(drawCount uint32) {
	l.MissingHarmfulCount = calibration.CountMissingCases(l.Delta, l.HarmfulCount, drawCount)
	l.MissingValidCount = calibration.CountMissingCases(l.Epsilon, l.ValidCount, drawCount)
}
