package audit

import (
	"context"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

// QueueFollower passes on the escalations that a list has omitted, beside those that FollowEscalations finds.
// A validator rebuilds its index of escalations after a restart, and a list from that time lacks the older ones.
//
// Invariant: an escalation is handled as open at most once, and never after its resolution.
type QueueFollower struct {
	// FirstIndex is where FollowEscalations begins.
	FirstIndex uint64
	// HandleChange is not called concurrently.
	HandleChange func(Escalation) error

	mutex sync.Mutex
	// isHandled has the escalations below FirstIndex that were listed or resolved.
	isHandled map[uint64]bool
}

// AddChange passes on a result of FollowEscalations.
func (f *QueueFollower) AddChange(changed Escalation) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.markHandled(changed.Index)
	return f.HandleChange(changed)
}

// markHandled reports whether index is below FirstIndex and was not handled before. The caller must hold f.mutex.
func (f *QueueFollower) markHandled(index uint64) (isNew bool) {
	if index >= f.FirstIndex || f.isHandled[index] {
		return false
	}
	if f.isHandled == nil {
		f.isHandled = map[uint64]bool{}
	}
	f.isHandled[index] = true
	return true
}

// CloseGap calls fetchOpen at each interval until that has no gap or ctx ends, and passes on the escalations that are
// not among the listed ones. It retries after an error of fetchOpen, because the validators are still starting.
func (f *QueueFollower) CloseGap(
	ctx context.Context, listed []Escalation, interval time.Duration,
	fetchOpen func(context.Context) (open []Escalation, hasGap bool, err error),
) error {
	for clock.Sleep(ctx, interval) {
		open, hasGap, err := fetchOpen(ctx)
		if err != nil {
			continue
		}
		if err := f.addOmitted(open, listed); err != nil || !hasGap {
			return err
		}
	}
	return nil
}

func (f *QueueFollower) addOmitted(open, listed []Escalation) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, escalation := range open {
		if _, isListed := findEscalation(listed, escalation.Index); !isListed && f.markHandled(escalation.Index) {
			if err := f.HandleChange(escalation); err != nil {
				return err
			}
		}
	}
	return nil
}
