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
	// usabilityLifetime equals the interval at which the page polls an open entry.
	usabilityLifetime = 5 * time.Second
	usabilityTimeout  = 2 * time.Second
)

// fetchUsabilityMarks returns the marks that no entry names: expiries, and withdrawals by a suspension, a revocation or a refusal. With an error, it returns a part.
func (s *Server) fetchUsabilityMarks(ctx context.Context, decisions []*verify.Decision) (marks []mark, _ error) {
	addMarks := func(index uint64, usability audit.Usability) {
		if usability.IsExpired {
			marks = append(marks, mark{index, markExpired})
		}
		if usability.IsWithdrawn {
			marks = append(marks, mark{index, markWithdrawn})
		}
	}
	uncached := slices.DeleteFunc(slices.Clone(decisions), func(decision *verify.Decision) bool {
		usability, isCached := s.usabilities.Get(decision.Index)
		addMarks(decision.Index, usability)
		return isCached || !audit.IsAuthorization(decision)
	})
	if len(uncached) == 0 {
		return marks, nil
	}
	if cause := describeSearchUnavailability(s.health.Load()); cause != "" { // The latest page must not wait for a quorum.
		return marks, errors.New(cause)
	}
	ctx, cancel := context.WithTimeout(ctx, usabilityTimeout)
	defer cancel()
	usabilities, err := audit.FetchUsabilities(ctx, s.cluster, uncached)
	for position, usability := range usabilities {
		if addMarks(uncached[position].Index, usability); err == nil {
			s.usabilities.Add(uncached[position].Index, usability)
		}
	}
	return marks, err
}
