package voting

import (
	"log/slog"
	"maps"
	"slices"
	"time"
)

// omissionCause is the cause for which a vote lacks the rationale that its judge gave.
type omissionCause string

const (
	omissionTextTooLong      omissionCause = "text_too_long"
	omissionTextUnavailable  omissionCause = "text_unavailable"
	omissionQueueFull        omissionCause = "queue_full"
	omissionBudgetExceeded   omissionCause = "budget_exceeded"
	omissionDispersalBlocked omissionCause = "dispersal_blocked"
	omissionDispersalTimeout omissionCause = "dispersal_timeout"
	omissionDecisionDue      omissionCause = "decision_due"
)

// omissionLogInterval is the minimum time between two warnings with one cause.
const omissionLogInterval = time.Second

// omissionCounter counts the votes that have lost their rationales. The zero value is empty.
type omissionCounter struct {
	totalCount     uint64
	unloggedCounts map[omissionCause]int
	nextLogAt      time.Duration
}

func (c *omissionCounter) addVote(cause omissionCause) {
	if c.unloggedCounts == nil {
		c.unloggedCounts = map[omissionCause]int{}
	}
	c.totalCount++
	c.unloggedCounts[cause]++
}

func (c *omissionCounter) logCounts(logger *slog.Logger, now time.Duration) {
	if len(c.unloggedCounts) == 0 || now < c.nextLogAt {
		return
	}
	for _, cause := range slices.Sorted(maps.Keys(c.unloggedCounts)) {
		logger.Warn("votes omit their rationales", "cause", string(cause), "vote_count", c.unloggedCounts[cause])
	}
	c.unloggedCounts, c.nextLogAt = nil, now+omissionLogInterval
}

// CountOmittedRationales returns the number of votes since the start that lack the rationale which the judge gave.
func (v *Voter) CountOmittedRationales() uint64 { return v.omissions.totalCount }
