package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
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
	departures := newDepartureTracker(c)
	return c.surveyUntil(ctx, func(survey Survey, incomplete validatorset.Set) error {
		if err := survey.checkEpoch(epoch); err != nil {
			return err
		}
		c.recordHandover(survey.Epoch, incomplete)
		if departures.addReleased(&survey); incomplete.IsEmpty() {
			departures.addDispersed(ctx, &survey)
		}
		cause := survey.checkHandover(incomplete, accepted)
		if observe(survey, incomplete, cause); cause == nil {
			c.recordDepartures(survey)
		}
		return cause
	})
}

// ReportUntilDeparturesFinish returns once next, the epoch after current, cannot cut off a departed validator that has rationales to hand over.
// It returns nil at once if current has ended, or a handover with the same epoch store has passed. It calls reportCause after each other survey.
func (c *Client) ReportUntilDeparturesFinish(ctx context.Context, current, next *genesis.Log, reportCause func(error)) error {
	if c.pool.epochStore != nil && c.pool.epochStore.HasDepartures(current.GetEpoch()) || len(Survey{Epoch: current}.ListDepartures()) == 0 {
		return nil
	}
	departures, remainingNames := newDepartureTracker(c), Survey{Epoch: next}.ListDepartures()
	return c.surveyUntil(ctx, func(survey Survey, _ validatorset.Set) error {
		if err := survey.checkEpoch(current.GetEpoch()); err != nil || survey.Epoch.GetEpoch() > current.GetEpoch() {
			return err
		}
		departures.addReleased(&survey)
		departures.addDispersed(ctx, &survey)
		unfinishedNames := survey.ListUnfinishedDepartures()
		if len(unfinishedNames) == 0 {
			c.recordDepartures(survey)
		}
		// The next handover waits for those that remain peers.
		cause := checkDepartures(slices.DeleteFunc(unfinishedNames, func(name string) bool { return slices.Contains(remainingNames, name) }))
		if cause != nil {
			reportCause(cause)
		}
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
	causes := []error{s.checkObjectStores(s.Epoch, s.Epoch, validatorset.Set{})}
	if !accepted.Rationales {
		causes = append(causes, checkDepartures(s.ListUnfinishedDepartures()))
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
