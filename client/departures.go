package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/survey"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// ListDepartures returns the departed validators that are still peers. A survey of a handover omits those that an earlier epoch's record has released.
func (s Survey) ListDepartures() (names []string) {
	for _, validator := range s.Epoch.ListPeers()[len(s.Epoch.Validators):] {
		if !slices.Contains(s.releasedNames, validator.GetName()) {
			names = append(names, validator.GetName())
		}
	}
	return names
}

// ListUnfinishedDepartures returns the elements of ListDepartures for which HasFinishedDeparture is false.
func (s Survey) ListUnfinishedDepartures() []string {
	return slices.DeleteFunc(s.ListDepartures(), s.HasFinishedDeparture)
}

// HasFinishedDeparture reports whether more than f validators know that a departed one has dispersed its queued rationales, or serve the last of those,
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
	return reportCount > s.Epoch.ByzantineCount || slices.Contains(s.dispersedNames, name)
}

func checkDepartures(unfinishedNames []string) error {
	if len(unfinishedNames) > 0 {
		return fmt.Errorf("%w: start or keep running %q", ErrUnfinishedDeparture, unfinishedNames)
	}
	return nil
}

// findDepartureEpoch returns the first epoch after the latest one that has the departed validator.
func findDepartureEpoch(log *genesis.Log, name string) *genesis.Log {
	for {
		previous := log.FindEpoch(log.GetEpoch() - 1)
		if _, wasMember := previous.FindValidatorByName(name); wasMember {
			return log
		}
		log = previous
	}
}

// recordDepartures saves that no departure of the survey needs another wait.
func (c *Client) recordDepartures(survey Survey) {
	if c.pool.epochStore == nil || len(survey.ListDepartures()) == 0 {
		return
	}
	if err := c.pool.epochStore.SaveDepartures(survey.Epoch.GetEpoch()); err != nil {
		slog.Warn("the epoch store has no record of the finished departures", "epoch", survey.Epoch.GetEpoch(), "error", err)
	}
}

// departureTracker completes the validators' reports on departures, which a restart or the next epoch erases.
type departureTracker struct {
	client *Client
	scans  map[departureKey]*dispersalScan
}

type departureKey struct {
	name  string
	epoch uint64
}

func newDepartureTracker(c *Client) *departureTracker {
	return &departureTracker{client: c, scans: map[departureKey]*dispersalScan{}}
}

// addReleased omits from survey the departures that the epoch store records for an earlier epoch.
func (t *departureTracker) addReleased(survey *Survey) {
	store := t.client.pool.epochStore
	for _, name := range survey.ListDepartures() {
		for epoch := findDepartureEpoch(survey.Epoch, name).GetEpoch(); store != nil && epoch < survey.Epoch.GetEpoch(); epoch++ {
			if store.HasDepartures(epoch) {
				survey.releasedNames = append(survey.releasedNames, name)
			}
		}
	}
}

// addDispersed continues the scan of each unfinished departure, and adds the complete ones to survey.
func (t *departureTracker) addDispersed(ctx context.Context, survey *Survey) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for _, name := range survey.ListUnfinishedDepartures() {
		start := findDepartureEpoch(survey.Epoch, name)
		key := departureKey{name, start.GetEpoch()}
		if t.scans[key] == nil {
			t.scans[key] = &dispersalScan{name: name, endIndex: start.Committee.Origin.GetLogSize()}
		}
		if err := t.scans[key].checkEntries(ctx, t.client, survey.GetFirstRetainedIndex()); err == nil {
			survey.dispersedNames = append(survey.dispersedNames, name)
		} else {
			slog.Debug("the rationales of a departed validator are not known to be durable", "validator", name, "error", err)
		}
	}
}

// dispersalScan reads a departed validator's rationales, from its last entry downward.
// An author disperses its texts in the order of their votes. So a durable text proves the dispersal of those on all entries
// that were decided before its proposal was ordered.
type dispersalScan struct {
	name string
	// The entries from endIndex on, and those of the blocks below provenHeight, have no undispersed text.
	endIndex, provenHeight uint64
}

// checkEntries returns nil if no entry from firstIndex on has an undispersed text. A later call resumes at the entry that has failed.
func (s *dispersalScan) checkEntries(ctx context.Context, c *Client, firstIndex uint64) error {
	for ; s.endIndex > firstIndex; s.endIndex-- {
		decision, err := c.GetByIndex(ctx, s.endIndex-1)
		if err != nil {
			return err
		}
		voter, isMember := c.GetLatestEpoch().FindEpoch(decision.Entry.GetEpoch()).FindValidatorByName(s.name)
		if !isMember || decision.Entry.GetHeight() < s.provenHeight {
			return nil
		}
		if err := s.checkDecision(ctx, c, decision, voter); err != nil {
			return err
		}
	}
	return nil
}

func (s *dispersalScan) checkDecision(ctx context.Context, c *Client, decision *verify.Decision, voter int) error {
	if !hasVote(decision.Entry.GetDecision().GetVotes(), voter) {
		return nil
	}
	references, err := c.ListRationales(ctx, decision)
	if err != nil {
		return err
	}
	provenHeight := s.provenHeight
	for _, reference := range references {
		if reference.Validator != voter {
			continue
		}
		isDurable, err := c.confirmDurability(ctx, reference)
		if err != nil {
			return err
		}
		if isDurable {
			provenHeight = max(provenHeight, decision.Entry.GetDecision().GetFirstHeight())
		}
	}
	s.provenHeight = provenHeight
	return nil
}

func hasVote(votes *pb.VoteTable, voter int) bool {
	bitmaps := [][]byte{votes.GetEndorsedBy(), votes.GetRejectedBy()}
	for _, row := range votes.GetAbstentions() {
		bitmaps = append(bitmaps, row.GetValidators())
	}
	return slices.ContainsFunc(bitmaps, func(bitmap []byte) bool {
		voters, err := validatorset.Decode(bitmap, validatorset.MaxValidators)
		return err != nil || voters.Contains(voter)
	})
}

// confirmDurability returns an error unless more than f validators serve the text as durable, or report that its entry is redacted.
func (c *Client) confirmDurability(ctx context.Context, reference RationaleReference) (isDurable bool, err error) {
	endpoints, liarCount := c.pool.listEndpoints(), c.GetLatestEpoch().ByzantineCount
	var durableCount, redactedCount int
	for _, result := range survey.CollectResults(ctx, len(endpoints), survey.MinGracePeriod, func(ctx context.Context, index int) (*pb.GetRationaleResponse, error) {
		return endpoints[index].getService().GetRationale(ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &reference.Index})
	}) {
		switch response := result.Value; {
		case findRedactedItem(result.Err) != nil:
			redactedCount++
		case result.Err == nil && !response.GetAwaitsDispersal() && reference.MatchesText(response.GetText(), response.GetLeaves()):
			durableCount++
		default:
			err = errors.Join(err, result.Err)
		}
	}
	if durableCount <= liarCount && redactedCount <= liarCount {
		return false, errors.Join(fmt.Errorf("%d validators serve a durable rationale of entry %d, expected more than %d", durableCount, reference.Index, liarCount), err)
	}
	return durableCount > liarCount, nil
}
