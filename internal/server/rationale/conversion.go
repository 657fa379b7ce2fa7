package rationale

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ConversionReporterConfig holds the dependencies of a ConversionReporter.
type ConversionReporterConfig struct {
	// IsRecorded returns the speculative ledger's record of this validator's conversion.
	IsRecorded func() bool
	// IsSettled reports whether the ballot with this sequence was finalized or given up.
	IsSettled     func(sequence uint64) bool
	RequestBallot func()
	RunAfterSync  func(callback func())
}

// ConversionReporter keeps the ledger's record of this validator's conversion equal to its actual state.
// A report follows the sync of the converted texts, because the ledger then lets the validator be removed.
type ConversionReporter struct {
	config ConversionReporterConfig
	// isFinished is nil until the state is known. It may be reported once synced is the same pointer.
	isFinished, synced *bool
	// sentSequence is the latest ballot with the report.
	sentSequence uint64
}

// NewConversionReporter returns a ConversionReporter, whose methods are called on the loop.
func NewConversionReporter(config ConversionReporterConfig) *ConversionReporter {
	return &ConversionReporter{config: config}
}

// ReportConversion takes whether this validator has queued all its rationales from before protocol version 4.
// It is called periodically, which repeats a lost report.
func (c *ConversionReporter) ReportConversion(isFinished bool) {
	if c.isFinished == nil || *c.isFinished != isFinished {
		markSynced := func() { c.synced = &isFinished }
		if c.isFinished = &isFinished; isFinished {
			c.config.RunAfterSync(markSynced)
		} else {
			markSynced()
		}
	}
	if c.needsReport() {
		c.config.RequestBallot()
	}
}

func (c *ConversionReporter) needsReport() bool {
	return c.synced != nil && c.synced == c.isFinished && c.config.IsSettled(c.sentSequence) &&
		*c.isFinished != c.config.IsRecorded()
}

// TakeUnsent returns the value of Ballot.segment for the ballot with this sequence, or nil.
func (c *ConversionReporter) TakeUnsent(sequence uint64) []byte {
	if !c.needsReport() {
		return nil
	}
	c.sentSequence = sequence
	return signing.Marshal(&pb.RationaleAcknowledgements{HasConverted: c.isFinished})
}
