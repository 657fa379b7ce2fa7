package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/survey"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	surveyTimeout  = 3 * time.Second
	surveyInterval = 250 * time.Millisecond
	// maxReportAge is the time for which a report of a complete history counts, because under load each validator lacks a recent shard at times.
	maxReportAge = 10 * time.Second
)

// Survey is the validators' own, unverified accounts of their state.
type Survey struct {
	// Epoch is the start of the latest epoch.
	Epoch *genesis.Log
	// Statuses is parallel to its validators. An element is nil if that validator gave no answer in this epoch.
	Statuses []*pb.GetStatusResponse
	// backupStatuses is parallel too, and holds the answers of validators that serve a backup of an earlier epoch.
	backupStatuses []*pb.GetStatusResponse
	// releasedNames and dispersedNames are departed validators. A departureTracker sets them.
	releasedNames, dispersedNames []string
}

// SurveyValidators asks each validator once. It waits only briefly for the last third.
func (c *Client) SurveyValidators(ctx context.Context) Survey {
	return c.collectSurvey(ctx, survey.MinGracePeriod)
}

func (c *Client) collectSurvey(ctx context.Context, minGracePeriod time.Duration) Survey {
	epoch, endpoints := c.GetLatestEpoch(), c.pool.listEndpoints()
	requestCtx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers := survey.CollectResults(requestCtx, len(endpoints), minGracePeriod, func(ctx context.Context, index int) (*pb.GetStatusResponse, error) {
		return c.fetchStatus(ctx, endpoints[index])
	})
	if c.GetLatestEpoch() != epoch { // The endpoints have changed.
		return c.collectSurvey(ctx, minGracePeriod)
	}
	survey := Survey{Epoch: epoch, Statuses: make([]*pb.GetStatusResponse, len(epoch.Validators)), backupStatuses: make([]*pb.GetStatusResponse, len(epoch.Validators))}
	for _, answer := range answers {
		status := answer.Value
		switch index, isFound := epoch.FindValidatorByName(status.GetValidator()); {
		case !isFound:
		case status.GetEpoch() == epoch.GetEpoch():
			survey.Statuses[index] = status
		case status.GetEpoch() < epoch.GetEpoch() && status.GetReadOnly():
			survey.backupStatuses[index] = status
		}
	}
	return survey
}

// ListHistoryStatuses is Statuses with the answers of validators that serve a backup of an earlier epoch.
// Those describe the stored entries, but not the state of the current committee.
func (s Survey) ListHistoryStatuses() []*pb.GetStatusResponse {
	statuses := slices.Clone(s.Statuses)
	for index, status := range s.backupStatuses {
		statuses[index] = cmp.Or(statuses[index], status)
	}
	return statuses
}

// FindIncomplete returns the validators that did not report that they are ready and hold all history.
func (s Survey) FindIncomplete() (incomplete validatorset.Set) {
	for index, status := range s.Statuses {
		if !status.GetReady() || !status.GetHistoryComplete() {
			incomplete.Add(index)
		}
	}
	return incomplete
}

// findStoppedAfterHandover returns the validators without a status whose complete handover more than f others have recorded.
func (s Survey) findStoppedAfterHandover() (stopped validatorset.Set) {
	for index := range s.Epoch.FindJoinedValidators().All() {
		recordCount := 0
		for _, status := range s.Statuses {
			if slices.Contains(status.GetCompletedHandovers(), s.Epoch.Validators[index].GetName()) {
				recordCount++
			}
		}
		if s.Statuses[index] == nil && recordCount > s.Epoch.ByzantineCount {
			stopped.Add(index)
		}
	}
	return stopped
}

// checkConversion refuses the removal of a validator that may have the only copy of rationales from before protocol version 4.
func (s Survey) checkConversion(next *genesis.Log) error {
	for index, validator := range s.Epoch.Validators {
		name := validator.GetName()
		if _, isContinuing := next.FindValidatorByName(name); isContinuing {
			continue
		}
		if entryCount := s.Statuses[index].GetArchive().GetUnconvertedEntries(); entryCount > 0 {
			return fmt.Errorf("the removal of %s could lose rationales: it has yet to convert those of %d entries from before the upgrade", name, entryCount)
		}
		recordCount := s.countConversionRecords(name)
		if recordCount <= s.Epoch.ByzantineCount {
			return fmt.Errorf("the removal of %s could lose rationales: it has not reported that it converted those from before the upgrade, so start it with its object store if those exist", name)
		}
	}
	return nil
}

// checkVerification refuses a change that would rely on adopted objects that are not verified.
func (s Survey) checkVerification(current, next *genesis.Log, incomplete validatorset.Set) error {
	var verifying validatorset.Set
	for index, status := range s.Statuses {
		if status.GetArchive().GetUnverifiedSegments() > 0 {
			verifying.Add(index)
		}
	}
	if err := current.CheckRedundancy(next, incomplete.Union(verifying)); err != nil {
		return fmt.Errorf("the validators %q have not verified the objects that they adopted: %w", s.ListNames(verifying), err)
	}
	if len(Survey{Epoch: next}.ListDepartures()) == 0 {
		return nil // No object store is given up, and a key rotation must not wait.
	}
	return s.checkObjectStores(current, next, incomplete)
}

// countConversionRecords counts the validators whose ledger tracks conversions, and has that of the named validator.
func (s Survey) countConversionRecords(name string) (count int) {
	for _, status := range s.Statuses {
		if status.GetFirstVersion4Height() > 0 && !slices.Contains(status.GetArchive().GetUnconvertedValidators(), name) {
			count++
		}
	}
	return count
}

// ListNames returns the names of some of the validators.
func (s Survey) ListNames(validators validatorset.Set) (names []string) {
	for index := range validators.All() {
		names = append(names, s.Epoch.Validators[index].GetName())
	}
	return names
}

// completenessReports holds the time of each validator's latest report of a complete history in epoch.
type completenessReports struct {
	epoch      *genesis.Log
	reportedAt []time.Time
}

// addSurvey returns the validators without a recent report. One that is unreachable or not ready may have lost its data, so its report is void.
func (r *completenessReports) addSurvey(survey Survey, now time.Time) (incomplete validatorset.Set) {
	if survey.Epoch != r.epoch {
		r.epoch, r.reportedAt = survey.Epoch, make([]time.Time, len(survey.Statuses))
	}
	for index, status := range survey.Statuses {
		if !status.GetReady() {
			r.reportedAt[index] = time.Time{}
		} else if status.GetHistoryComplete() {
			r.reportedAt[index] = now
		}
		if now.Sub(r.reportedAt[index]) > maxReportAge {
			incomplete.Add(index)
		}
	}
	return incomplete
}

// surveyUntil repeats the survey until findObstacle returns nil, or returns its last error when ctx ends.
func (c *Client) surveyUntil(ctx context.Context, findObstacle func(survey Survey, incomplete validatorset.Set) error) error {
	var reports completenessReports
	for minGracePeriod := survey.MinGracePeriod; ; minGracePeriod = surveyTimeout {
		survey := c.collectSurvey(ctx, minGracePeriod)
		incomplete := reports.addSurvey(survey, time.Now())
		err := findObstacle(survey, incomplete)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(surveyInterval):
		}
	}
}

// WaitForEpoch returns once the client has the proof of the given epoch. It makes no call if it has that already.
func (c *Client) WaitForEpoch(ctx context.Context, epoch uint64) error {
	if c.GetLatestEpoch().GetEpoch() >= epoch {
		return nil
	}
	return c.surveyUntil(ctx, func(survey Survey, _ validatorset.Set) error { return survey.checkEpoch(epoch) })
}

func (s Survey) checkEpoch(epoch uint64) error {
	if s.Epoch.GetEpoch() < epoch {
		return fmt.Errorf("epoch %d has not begun", epoch)
	}
	return nil
}

// recordHandover reports whether the validators that joined in epoch are complete, or were so in an earlier survey.
// It saves a positive result in the epoch store, so that a later outage of one of them is no incomplete handover.
func (c *Client) recordHandover(epoch *genesis.Log, incomplete validatorset.Set) (isComplete bool) {
	store, joined := c.pool.epochStore, epoch.FindJoinedValidators()
	if joined.IsEmpty() || store != nil && store.HasHandover(epoch.GetEpoch()) {
		return true
	}
	isComplete = incomplete.Intersect(joined).IsEmpty()
	if isComplete && store != nil {
		if err := store.SaveHandover(epoch.GetEpoch()); err != nil {
			slog.Warn("the epoch store has no record of the complete handover", "epoch", epoch.GetEpoch(), "error", err)
		}
	}
	return isComplete
}

// WaitUntilSafeToChange returns once the validators' reports show that the membership change from current to next
// endangers neither stored data nor ordering. It returns nil at once if the epoch of current has ended.
func (c *Client) WaitUntilSafeToChange(ctx context.Context, current, next *genesis.Log) error {
	return c.ReportUntilSafeToChange(ctx, current, next, func(error) {})
}

// ReportUntilSafeToChange is WaitUntilSafeToChange, and calls reportCause after each survey that blocks the change.
func (c *Client) ReportUntilSafeToChange(ctx context.Context, current, next *genesis.Log, reportCause func(error)) error {
	if err := current.CheckHandover(next, validatorset.Set{}); err != nil {
		return err
	}
	return c.surveyUntil(ctx, func(survey Survey, incomplete validatorset.Set) (cause error) {
		defer func() {
			if cause != nil {
				reportCause(cause)
			}
		}()
		if survey.Epoch.GetEpoch() > current.GetEpoch() {
			return nil
		}
		if survey.Epoch.GetEpoch() < current.GetEpoch() {
			return fmt.Errorf("no validator of epoch %d answers", current.GetEpoch())
		}
		err := current.CheckHandover(next, incomplete)
		awaited := incomplete.Subtract(survey.findStoppedAfterHandover())
		if isComplete := c.recordHandover(current, awaited); err == nil && !isComplete {
			err = current.CheckJoinedValidators(next, awaited)
		}
		if err != nil {
			return fmt.Errorf("the validators %q are unreachable or lack history: %w", survey.ListNames(incomplete), err)
		}
		return cmp.Or(survey.checkVerification(current, next, incomplete), survey.checkConversion(next))
	})
}
