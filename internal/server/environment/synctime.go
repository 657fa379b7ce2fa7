package environment

import "time"

// GetRunningTime returns the time since the start of the running sync, or 0.
func (s *Syncer) GetRunningTime() time.Duration {
	if s.startedCount == s.completedCount {
		return 0
	}
	return s.environment.GetElapsed() - s.startedAt
}
