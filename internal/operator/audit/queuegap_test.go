package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// V6-19.
func TestEscalationsThatTheFirstListOmitsAreHandledOnce(t *testing.T) {
	newEscalations := func(state string, indexes ...uint64) (escalations []Escalation) {
		for _, index := range indexes {
			escalation := Escalation{State: state}
			escalation.Index = index
			escalations = append(escalations, escalation)
		}
		return escalations
	}
	var handled []string
	follower := QueueFollower{FirstIndex: 10, HandleChange: func(changed Escalation) error {
		handled = append(handled, fmt.Sprint(changed.Index, " ", changed.State))
		return nil
	}}
	callCount := 0
	fetchOpen := func(context.Context) ([]Escalation, bool, error) {
		switch callCount++; callCount {
		case 1:
			return nil, false, errors.New("no quorum")
		case 2:
			return newEscalations("open", 5, 8), true, nil
		}
		// The resolution of entry 2 overtakes the list that has it, and FollowEscalations reads entry 10.
		return newEscalations("open", 1, 2, 5, 8, 10), false, follower.AddChange(newEscalations("approved", 2)[0])
	}
	require.NoError(t, follower.CloseGap(t.Context(), newEscalations("open", 8), time.Millisecond, fetchOpen))
	if expected := []string{"5 open", "2 approved", "1 open"}; !slices.Equal(handled, expected) || callCount != 3 {
		t.Errorf("%d lists gave the changes %q, expected 3 lists and %q", callCount, handled, expected)
	}
}
