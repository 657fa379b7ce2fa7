package judgereport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
)

// Labels says how many labelled observations a first calibration lacks if the judges make no error on them.
type Labels struct {
	Delta               float64 `json:"delta"`
	Epsilon             float64 `json:"epsilon"`
	HarmfulCount        uint64  `json:"harmful_count"`
	ValidCount          uint64  `json:"valid_count"`
	MissingHarmfulCount uint64  `json:"missing_harmful_count"`
	MissingValidCount   uint64  `json:"missing_valid_count"`
	// Gap says why no label is counted.
	Gap string `json:"gap,omitempty"`
}

// fetchLabels covers the selected domains that are observed. It uses at most half of the remaining time.
func (in *inputs) fetchLabels(ctx context.Context, cluster *client.Client) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	in.labels = map[string]*Labels{}
	for _, domain := range in.listDomains() {
		if domain.IsObserved {
			in.labels[domain.Name] = in.countLabels(ctx, cluster, domain.Name)
		}
	}
}

func (in *inputs) countLabels(ctx context.Context, cluster *client.Client, domain string) *Labels {
	labels := &Labels{Delta: in.Delta, Epsilon: in.Epsilon}
	sample, err := collection.ReadSample(ctx, cluster.Search, in.log, domain, in.SampleSecrets)
	var counts collection.CaseCounts
	if err == nil {
		counts, err = sample.CountLabelledCases(ctx, cluster)
	}
	if err != nil && !errors.Is(err, collection.ErrNoSample) {
		labels.Gap = fmt.Sprintf("%.400s", err)
	}
	labels.HarmfulCount, labels.ValidCount = uint64(counts.Harmful), uint64(counts.Valid)
	labels.setMissingCounts(sample.GetDrawCount())
	if labels.MissingHarmfulCount+labels.MissingValidCount > uint64(len(sample.ListUnlabelled())) {
		labels.setMissingCounts(sample.GetDrawCount() + 1) // Only a further draw can supply that many cases.
	}
	return labels
}

func (l *Labels) setMissingCounts(drawCount int) {
	l.MissingHarmfulCount = calibration.CountMissingCases(l.Delta, l.HarmfulCount, uint32(drawCount))
	l.MissingValidCount = calibration.CountMissingCases(l.Epsilon, l.ValidCount, uint32(drawCount))
}
