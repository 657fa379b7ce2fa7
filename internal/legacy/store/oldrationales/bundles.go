package oldrationales

import (
	"errors"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// This file has the Converter's steps that write or search bundles of rationales. Both need the entry's evidence, from which the key derives.

func (c *Converter) queueDecisions(decisions []*oldDecision, done func()) {
	outstandingCount := 1
	finishDecision := func() {
		if outstandingCount--; outstandingCount == 0 {
			done()
		}
	}
	for _, decision := range decisions {
		if len(decision.texts) > 0 {
			outstandingCount++
			c.runWithEvidence(decision.entry, func(report func(error)) { c.env.QueueOldRationales(decision.entry, decision.texts, report) }, finishDecision)
		}
	}
	finishDecision()
}

// checkNeeded passes done false if a durable bundle has the text, or if it can never be converted.
func (c *Converter) checkNeeded(entry *pb.Entry, text archivedText, done func(isNeeded bool)) {
	var isNeeded bool
	c.runWithEvidence(entry, func(report func(error)) {
		c.env.HasDurableRationale(entry, text.voter, text.digest, func(isDurable bool, err error) {
			isNeeded = !isDurable && err == nil
			report(err)
		})
	}, func() { done(isNeeded) })
}

// runWithEvidence retries operation by itself, because a repeated step would queue the texts of its other decisions again.
// It gives up if the evidence is redacted, deleted or confirmed lost, because nobody could decrypt a text on it.
func (c *Converter) runWithEvidence(entry *pb.Entry, operation func(report func(error)), done func()) {
	operation(func(operationErr error) {
		if operationErr == nil || errors.Is(operationErr, format.ErrPruned) || c.env.IsRedacted(signing.Marshal(entry)) {
			done()
			return
		}
		handleLoss := func(isLost bool) {
			if isLost {
				done()
				return
			}
			c.env.Logger.Warn("the rationales of an earlier release cannot be converted yet", "entry", entry.GetIndex(), "error", operationErr)
			c.env.Scheduler.RunAfter(read.FetchTimeout, func() { c.runWithEvidence(entry, operation, done) })
		}
		read.Run(c.readers, func(r *read.Reader) (format.Run, error) {
			_, row, err := r.FindEvidenceRun(entry.GetIndex())
			return row, err
		}, func(row format.Run, err error) {
			if err != nil {
				handleLoss(false)
			} else {
				c.losses.ConfirmLoss(row, handleLoss)
			}
		})
	})
}
