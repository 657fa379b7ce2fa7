// Package capacity estimates the disk, object storage and network that a load needs. It measures the bytes of a sample
// of generated proposals with the encoders, the ledger and the store of a validator. docs/operations/capacity.md has the model.
package capacity

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// The limits of Options.
const (
	MinRate = 0.01
	MaxRate = 20_000
)

// hotWindowFactor leaves room, beside the idempotency window, for whole partitions and the margin of admission.
const hotWindowFactor = 2

const (
	// storedRationaleFraction is the size of a short English text after its compression and encryption.
	storedRationaleFraction = 0.7
	// indexBytesPerEntry is from journal/measurements/search-index.md. Each validator has its own index.
	indexBytesPerEntry = 28
)

// Options describes a cluster under a steady load.
type Options struct {
	ValidatorCount int
	// ReaderCount validators receive each bundle. All receive a shard.
	ReaderCount int
	// Rate is in decisions per second.
	Rate float64
	// Shape determines how well bundles compress. BundleBytes, unless 0, replaces its mean size.
	Shape       workload.Shape
	BundleBytes uint64
	// Retention, unless 0, replaces the default retention period.
	Retention time.Duration
	// RationaleBytes is the length of the text with each reader's vote.
	RationaleBytes uint64
	// Shards move to the cold class at ColdAge, unless it is 0, and are then read once per ColdScrubInterval.
	ColdAge, ColdScrubInterval time.Duration
	Prices                     Prices
}

// Estimate is in bytes, without the overhead of TLS, TCP and file systems.
type Estimate struct {
	// The sizes of one decision. Those after the first two are sums over all validators.
	BundleBytes     float64 `json:"bundle_bytes"`
	CompressedBytes float64 `json:"compressed_bundle_bytes"`
	NetworkBytes    float64 `json:"network_bytes_per_decision"`
	HotBytes        float64 `json:"hot_bytes_per_decision"`
	SealedBytes     float64 `json:"sealed_bytes_per_decision"`
	// RationaleBytes and IndexBytes are parts of SealedBytes.
	RationaleBytes float64 `json:"rationale_bytes_per_decision"`
	IndexBytes     float64 `json:"index_bytes_per_decision"`

	// The needs of one validator.
	SentBytesPerSecond       float64 `json:"sent_bytes_per_second"`
	LeaderSentBytesPerSecond float64 `json:"leader_sent_bytes_per_second"`
	ReceivedBytesPerSecond   float64 `json:"received_bytes_per_second"`
	DiskBytesPerSecond       float64 `json:"disk_bytes_per_second"`
	HotWindowBytes           float64 `json:"hot_window_bytes"`
	ObjectBytesPerSecond     float64 `json:"object_bytes_per_second"`
	ObjectBytes              float64 `json:"object_storage_bytes"`

	// The retention period with its margin, and what the cluster holds at its end.
	RetentionDays      float64 `json:"retention_days"`
	EntryCount         float64 `json:"entries"`
	ClusterObjectBytes float64 `json:"cluster_object_storage_bytes"`
	MonthlyStorageCost float64 `json:"monthly_storage_cost"`
	// MonthlyCost is at the end of that period, and TotalCost the sum from its start.
	MonthlyCost Cost `json:"monthly_cost"`
	TotalCost   Cost `json:"total_cost"`
}

// Measure takes about a second. Its result depends only on the options.
func Measure(options Options) (*Estimate, error) {
	s, err := newSample(options)
	if err == nil {
		err = s.measureEvidence()
	}
	if err == nil {
		err = s.measureChain()
	}
	if err != nil {
		return nil, fmt.Errorf("measure a sample: %w", err)
	}
	return s.buildEstimate(), nil
}

func (s *sample) buildEstimate() *Estimate {
	log, rate, validatorCount := s.fixture.Log, s.Rate, float64(s.ValidatorCount)
	scale := 1.0
	if s.BundleBytes > 0 {
		scale = float64(s.BundleBytes) / s.evidence.contentBytes
	}
	dataShardCount := float64(genesis.NewShardLayout(s.ValidatorCount).DataCount)
	packedBytes := s.evidence.manifestBytes + scale*(s.evidence.packedBytes-s.evidence.manifestBytes)
	rationaleBytes := storedRationaleFraction * float64(s.RationaleBytes) * float64(s.ReaderCount)
	shardBytes := (packedBytes + rationaleBytes) / dataShardCount
	pushBytes := s.evidence.pushHeaderBytes + packedBytes/s.evidence.packedBytes*s.evidence.pushDataBytes + (validatorCount-1)*rationaleBytes/dataShardCount
	uploadBytes := scale * s.evidence.contentBytes
	broadcastBytesPerSecond := (validatorCount - 1) * s.chain.blockBytes

	e := &Estimate{
		BundleBytes: uploadBytes, CompressedBytes: packedBytes,
		NetworkBytes:           pushBytes + (broadcastBytesPerSecond+s.chain.ballotBytes)/rate,
		SentBytesPerSecond:     (rate*pushBytes + s.chain.ballotBytes) / validatorCount,
		ReceivedBytesPerSecond: rate*(pushBytes+uploadBytes)/validatorCount + s.chain.blockBytes,
		DiskBytesPerSecond:     rate*(shardBytes+s.evidence.shardRecordBytes) + s.chain.storedBytes,
		ObjectBytesPerSecond:   rate*(shardBytes+indexBytesPerEntry) + s.chain.sealedBytes/dataShardCount,
		RationaleBytes:         validatorCount * rationaleBytes / dataShardCount,
		IndexBytes:             validatorCount * indexBytesPerEntry,
	}
	e.LeaderSentBytesPerSecond = e.SentBytesPerSecond + broadcastBytesPerSecond
	e.HotBytes, e.SealedBytes = validatorCount*e.DiskBytesPerSecond/rate, validatorCount*e.ObjectBytesPerSecond/rate

	parameters := log.GetArchiveParameters()
	e.HotWindowBytes = hotWindowFactor * e.DiskBytesPerSecond * float64(parameters.GetIdempotencyWindowMs()) / 1000
	retentionSeconds := float64(parameters.GetRetentionMs()+log.GetRetentionMarginMs()) / 1000
	if s.Retention > 0 {
		retentionSeconds *= float64(s.Retention.Milliseconds()) / float64(parameters.GetRetentionMs())
	}
	e.RetentionDays, e.EntryCount = retentionSeconds/(24*time.Hour).Seconds(), rate*retentionSeconds
	e.ObjectBytes = e.ObjectBytesPerSecond * retentionSeconds
	e.ClusterObjectBytes = validatorCount * e.ObjectBytes

	model := costModel{Options: s.Options, indexBytesPerSecond: rate * indexBytesPerEntry,
		dataShardCount: dataShardCount}
	model.shardBytesPerSecond = e.ObjectBytesPerSecond - model.indexBytesPerSecond
	blocksPerSegment := float64(format.SnapshotsPerSegment * log.Parameters.GetSnapshotIntervalBlocks())
	model.segmentsPerSecond = max(model.shardBytesPerSecond/float64(parameters.GetSegmentBytes()),
		rate/format.MaxSegmentEntries, s.chain.blockCount/blocksPerSegment)
	e.MonthlyCost, e.TotalCost = model.getMonthlyCost(retentionSeconds), model.getTotalCost(retentionSeconds)
	e.MonthlyStorageCost = e.MonthlyCost.Storage
	return e
}
