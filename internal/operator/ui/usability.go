package ui

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// usabilityLifetime equals the interval at which the page polls an open entry. If a poll cannot renew all rows, maxUsabilityAge applies.
	usabilityLifetime, maxUsabilityAge = 5 * time.Second, 30 * time.Second
	usabilityTimeout                   = 2 * time.Second
)

type datedUsability struct {
	audit.Usability
	fetchedAt time.Time
}

// fetchUsabilityMarks returns the marks that no entry names: expiries, and withdrawals by a suspension, a revocation or
// a refusal.
// An authorization whose state is not known gets markUnknown, so that no list shows it as usable.
func (s *Server) fetchUsabilityMarks(ctx context.Context, decisions []*verify.Decision) (marks []mark, err error) {
	authorizations := slices.DeleteFunc(slices.Clone(decisions), func(decision *verify.Decision) bool { return !audit.IsAuthorization(decision) })
	renewalErr := s.renewUsabilities(ctx, authorizations)
	for _, authorization := range authorizations {
		usability, _ := s.usabilities.Get(authorization.Index)
		if !usability.IsFinal && time.Since(usability.fetchedAt) > maxUsabilityAge {
			marks, err = append(marks, mark{authorization.Index, markUnknown}), renewalErr
		}
		if usability.IsExpired {
			marks = append(marks, mark{authorization.Index, markExpired})
		}
		if usability.IsWithdrawn {
			marks = append(marks, mark{authorization.Index, markWithdrawn})
		}
	}
	return marks, err
}

// renewUsabilities begins with the oldest results, so that successive polls cover a list that one cannot.
func (s *Server) renewUsabilities(ctx context.Context, authorizations []*verify.Decision) error {
	fetchTimes, now := map[uint64]time.Time{}, time.Now()
	outdated := slices.DeleteFunc(slices.Clone(authorizations), func(authorization *verify.Decision) bool {
		usability, _ := s.usabilities.Get(authorization.Index)
		fetchTimes[authorization.Index] = usability.fetchedAt
		return usability.IsFinal || now.Sub(usability.fetchedAt) < usabilityLifetime
	})
	if len(outdated) == 0 {
		return nil
	}
	if cause := describeSearchUnavailability(s.health.Load()); cause != "" { // The latest page must not wait for a quorum.
		return errors.New(cause)
	}
	slices.SortStableFunc(outdated, func(a, b *verify.Decision) int { return fetchTimes[a.Index].Compare(fetchTimes[b.Index]) })
	ctx, cancel := context.WithTimeout(ctx, usabilityTimeout)
	defer cancel()
	usabilities, err := audit.FetchUsabilities(ctx, s.cluster, outdated)
	for position, usability := range usabilities {
		if usability != nil {
			s.usabilities.Add(outdated[position].Index, datedUsability{*usability, now})
		}
	}
	return err
}
