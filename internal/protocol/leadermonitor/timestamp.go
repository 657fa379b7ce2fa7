package leadermonitor

import "time"

// GetTime returns the argument of Monitor.GetTimestamp.
func (t Timestamp) GetTime() time.Duration { return t.time }
