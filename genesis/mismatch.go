package genesis

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/justification"
)

// DescribeMismatch returns the reason for which MatchDomain finds no domain for change.
func (l *Log) DescribeMismatch(change *justification.Change) string {
	parts := []string{fmt.Sprintf("no single domain covers this %q change", change.GetAction())}
	for _, domain := range l.domains {
		if !slices.Contains(domain.Policy.Source.GetActions(), change.GetAction()) {
			continue
		}
		switch err := domain.Policy.EvaluateMatch(change); {
		case errors.Is(err, justification.ErrCostLimit):
			return fmt.Sprintf("the match of domain %q cannot be evaluated on this change: %v", domain.Name, justification.ErrCostLimit)
		case err != nil:
			parts = append(parts, fmt.Sprintf("the match of domain %q fails (%.200v)", domain.Name, err))
		default:
			parts = append(parts, fmt.Sprintf("domain %q matches", domain.Name))
		}
	}
	return strings.Join(parts, "; ")
}
