package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/validatorset"
)

var (
	// ErrUnfinishedDeparture means that a departed validator's disk may have the only copy of some rationales.
	ErrUnfinishedDeparture = errors.New("a departed validator has not handed over its rationales")
	// ErrLostEvidence means that a validator has archived entries without its shard of their evidence.
	ErrLostEvidence = errors.New("evidence is lost")
)

// AcceptedLosses selects the conditions that a handover does not wait for. The zero value accepts no loss.
type AcceptedLosses struct {
	// Rationales waives ErrUnfinishedDeparture, and Evidence waives ErrLostEvidence.
	Rationales, Evidence bool
}

// WaitForHandover returns once every validator of the given or a later epoch has reported a complete history, no change is pending,
// and the departed validators are no longer needed. It calls observe with each survey and the validators that lack history.
func (c *Client) WaitForHandover(ctx context.Context, epoch uint64, observe func(survey Survey, incomplete validatorset.Set)) error {
	return c.ReportUntilHandover(ctx, epoch, AcceptedLosses{}, func(survey Survey, incomplete validatorset.Set, _ error) { observe(survey, incomplete) })
}

// ReportUntilHandover is WaitForHandover with accepted losses. It also passes observe the cause for which it waits, or nil.
func (c *Client) ReportUntilHandover(ctx context.Context, epoch uint64, accepted AcceptedLosses, observe func(survey Survey, incomplete validatorset.Set, cause error)) error {
	return c.surveyUntil(ctx, func(survey Survey, incomplete validatorset.Set) error {
		if err := survey.checkEpoch(epoch); err != nil {
			return err
		}
		c.recordHandover(survey.Epoch, incomplete)
		cause := survey.checkHandover(incomplete, accepted)
		observe(survey, incomplete, cause)
		return cause
	})
}

// checkHandover needs a current status of each validator, because any one may be the first to know of an obstacle.
func (s Survey) checkHandover(incomplete validatorset.Set, accepted AcceptedLosses) error {
	var outdated validatorset.Set
	for index, status := range s.Statuses {
		switch orderedEpoch := status.GetOrderedEpoch(); {
		case status == nil:
			incomplete.Add(index)
		case orderedEpoch == 0:
			outdated.Add(index)
		case orderedEpoch != s.Epoch.GetEpoch():
			return fmt.Errorf("a change is ordered, and its epoch %d has not begun", orderedEpoch)
		}
	}
	if !incomplete.IsEmpty() {
		return fmt.Errorf("the validators %q are unreachable or lack history", s.ListNames(incomplete))
	}
	if !outdated.IsEmpty() {
		return fmt.Errorf("the validators %q run a release that reports neither ordered changes nor the handover of rationales; upgrade them, and keep the disks of departed validators", s.ListNames(outdated))
	}
	var causes []error
	if names := s.ListUnfinishedDepartures(); len(names) > 0 && !accepted.Rationales {
		causes = append(causes, fmt.Errorf("%w: start or keep running %q", ErrUnfinishedDeparture, names))
	}
	if reporters := s.FindLossReporters(); !reporters.IsEmpty() && !accepted.Evidence {
		causes = append(causes, fmt.Errorf("%w according to the validators %q; 'declog status' lists the entries", ErrLostEvidence, s.ListNames(reporters)))
	}
	return errors.Join(causes...)
}

// FindLossReporters returns the validators that have archived a retained entry without its evidence.
func (s Survey) FindLossReporters() (reporters validatorset.Set) {
	for index, status := range s.Statuses {
		if status.GetArchive().GetLostEvidence() != nil {
			reporters.Add(index)
		}
	}
	return reporters
}

// ListUnfinishedDepartures returns the departed validators for which HasFinishedDeparture is false.
func (s Survey) ListUnfinishedDepartures() (names []string) {
	for _, validator := range s.Epoch.ListPeers()[len(s.Epoch.Validators):] {
		if !s.HasFinishedDeparture(validator.GetName()) {
			names = append(names, validator.GetName())
		}
	}
	return names
}

// HasFinishedDeparture reports whether more than f validators know that a departed one has dispersed its queued rationales,
// and its successor has converted those from before protocol version 4. It is false unless every validator has answered.
func (s Survey) HasFinishedDeparture(name string) bool {
	reportCount := 0
	for _, status := range s.Statuses {
		if status == nil || slices.Contains(status.GetArchive().GetUnconvertedDepartures(), name) {
			return false
		}
		if slices.Contains(status.GetArchive().GetFinishedDepartures(), name) {
			reportCount++
		}
	}
	return reportCount > s.Epoch.ByzantineCount
}
