package read

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

const maxUnreadableUnits = 16

// Monitor is a runFetcher that repeats the failed fetch of a unit until it succeeds, so that the status shows
// unreadable history whatever the cause. It ignores evidence, which a redaction makes unreadable on purpose.
type Monitor struct {
	env     *environment.Environment
	fetcher runFetcher
	// unreadable is in the order of failure. Only the first is repeated, and failure concerns that one.
	unreadable []format.Run
	Failure    environment.FailureTracker
}

func NewMonitor(env *environment.Environment, fetcher runFetcher) *Monitor {
	return &Monitor{env: env, fetcher: fetcher}
}

func (m *Monitor) FetchRun(requested format.Run, done func(*format.DecodedRun, error)) {
	m.fetcher.FetchRun(requested, func(decoded *format.DecodedRun, err error) {
		isKnown := slices.ContainsFunc(m.unreadable, func(other format.Run) bool { return other.GetKey() == requested.GetKey() })
		if err != nil && requested.IsUnit && !isKnown && len(m.unreadable) < maxUnreadableUnits {
			if m.unreadable = append(m.unreadable, requested); len(m.unreadable) == 1 {
				m.handleResult(nil, err)
			}
		}
		done(decoded, err)
	})
}

func (m *Monitor) handleResult(_ *format.DecodedRun, err error) {
	delay := environment.RetryDelay
	if m.Failure.RecordResult(m.env.Scheduler.GetElapsed(), err); err == nil {
		m.unreadable, delay = slices.Delete(m.unreadable, 0, 1), 0
	}
	if len(m.unreadable) > 0 {
		m.env.Scheduler.RunAfter(delay, m.repeatFetch)
	}
}

func (m *Monitor) repeatFetch() {
	if firstNumber, _ := m.env.GetCatalog().GetFirstRetained(); m.unreadable[0].Segment.GetNumber() < firstNumber {
		m.handleResult(nil, nil)
	} else {
		m.fetcher.FetchRun(m.unreadable[0], m.handleResult)
	}
}
