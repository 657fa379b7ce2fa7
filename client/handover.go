package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
		if observe(survey, incomplete, cause); cause == nil && c.pool.epochStore != nil && len(survey.ListDepartures()) > 0 {
			if err := c.pool.epochStore.SaveDepartures(survey.Epoch.GetEpoch()); err != nil {
				slog.Warn("the epoch store has no record of the finished departures", "epoch", survey.Epoch.GetEpoch(), "error", err)
			}
		}
		return cause
	})
}

// ReportUntilDeparturesFinish returns once the next epoch cannot cut off a departed validator that has rationales to hand over.
// It returns nil at once if epoch has ended, or a handover with the same epoch store has passed. It calls reportCause after each other survey.
func (c *Client) ReportUntilDeparturesFinish(ctx context.Context, epoch uint64, reportCause func(error)) error {
	if c.pool.epochStore != nil && c.pool.epochStore.HasDepartures(epoch) || len(Survey{Epoch: c.GetLatestEpoch()}.ListDepartures()) == 0 {
		return nil
	}
	return c.surveyUntil(ctx, func(survey Survey, _ validatorset.Set) error {
		cause := survey.checkDepartures()
		if cause == nil || survey.Epoch.GetEpoch() > epoch {
			return nil
		}
		reportCause(cause)
		return cause
	})
}

func (s Survey) checkDepartures() error {
	if names := s.ListUnfinishedDepartures(); len(names) > 0 {
		return fmt.Errorf("%w: start or keep running %q", ErrUnfinishedDeparture, names)
	}
	return nil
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
	if !accepted.Rationales {
		causes = append(causes, s.checkDepartures())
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

// ListDepartures returns the validators that the latest change removed. One that departed earlier may still be a peer,
// but that change has waited for it, and its report is not kept across epochs.
func (s Survey) ListDepartures() (names []string) {
	for _, validator := range s.Epoch.ListPeers()[len(s.Epoch.Validators):] {
		if _, wasMember := s.Epoch.FindEpoch(s.Epoch.GetEpoch() - 1).FindValidatorByName(validator.GetName()); wasMember {
			names = append(names, validator.GetName())
		}
	}
	return names
}

// ListUnfinishedDepartures returns the elements of ListDepartures for which HasFinishedDeparture is false.
func (s Survey) ListUnfinishedDepartures() []string {
	return slices.DeleteFunc(s.ListDepartures(), s.HasFinishedDeparture)
}

// HasFinishedDeparture reports whether more than f validators know that a departed one has dispersed its queued rationales,
// and its successor has converted those from before protocol version 4.
func (s Survey) HasFinishedDeparture(name string) bool {
	reportCount := 0
	for _, status := range s.Statuses {
		if slices.Contains(status.GetArchive().GetUnconvertedDepartures(), name) {
			return false
		}
		if slices.Contains(status.GetArchive().GetFinishedDepartures(), name) {
			reportCount++
		}
	}
	return reportCount > s.Epoch.ByzantineCount
}
