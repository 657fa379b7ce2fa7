package genesis

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// minRetentionMs is three years, one of which may be a leap year.
	minRetentionMs = int64((3*365 + 1) * 24 * time.Hour / time.Millisecond)
	maxRetentionMs = 100 * minRetentionMs
	// RetentionPerMargin is the ratio of the retention period to its margin.
	RetentionPerMargin = 32

	maxSegmentBytes = 64 << 20
)

var defaultArchiveParameters = NewDefaultArchiveParameters()

// NewDefaultArchiveParameters returns the parameters of a genesis that leaves them out. They are part of the format.
func NewDefaultArchiveParameters() *pb.ArchiveParameters {
	return &pb.ArchiveParameters{SegmentBytes: 16 << 20, IdempotencyWindowMs: time.Hour.Milliseconds(), RetentionMs: minRetentionMs}
}

// GetArchiveParameters returns the parameters of genesis, or the default ones. The caller must not modify them.
func (l *Log) GetArchiveParameters() *pb.ArchiveParameters {
	return cmp.Or(l.Parameters.GetArchive(), defaultArchiveParameters)
}

// GetIdempotencyWindowMs returns the time after a decision in which every validator recognizes its idempotency key.
func (l *Log) GetIdempotencyWindowMs() int64 {
	return max(l.GetArchiveParameters().GetIdempotencyWindowMs(), l.Parameters.GetMaxProposalLifetimeMs())
}

// GetRetentionMarginMs returns how much older than the retention period data must be before it is deleted.
func (l *Log) GetRetentionMarginMs() int64 {
	return l.GetArchiveParameters().GetRetentionMs() / RetentionPerMargin
}

func (l *Log) validateArchive() error {
	parameters, minMs := l.GetArchiveParameters(), minRetentionMs
	if l.Genesis.GetSimulation() {
		minMs = l.GetIdempotencyWindowMs()
	}
	if size := parameters.GetSegmentBytes(); size < 1 || size > maxSegmentBytes {
		return fmt.Errorf("parameter archive.segment_bytes is %d, expected 1 to %d", size, maxSegmentBytes)
	}
	if windowMs := parameters.GetIdempotencyWindowMs(); windowMs < 1 || windowMs > maxDurationMs {
		return fmt.Errorf("parameter archive.idempotency_window_ms is %d, expected 1 to %d", windowMs, maxDurationMs)
	}
	if retentionMs := parameters.GetRetentionMs(); retentionMs < minMs || retentionMs > maxRetentionMs {
		return fmt.Errorf("parameter archive.retention_ms is %d, expected %d to %d", retentionMs, minMs, maxRetentionMs)
	}
	for _, hold := range l.Configuration.GetLegalHolds() {
		if length := len(hold.GetName()); length == 0 || length > MaxNameLength {
			return fmt.Errorf("the name of a legal hold has %d bytes, expected 1 to %d", length, MaxNameLength)
		}
	}
	return nil
}
