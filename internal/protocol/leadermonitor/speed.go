package leadermonitor

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// minSlowdown is the multiple of the reference's work time from which a processor counts as slow.
const minSlowdown = 1.15

// speedComparison compares processors by the time that they need for a fixed computation.
//
// Invariant: the reference is the lower quartile of a quorum's reports, so the default f liars cannot make every
// honest leader look slow.
type speedComparison struct {
	// ownWorkTime is 0 if this host does not measure it. referenceWorkTime is 0 until a poll has had a quorum.
	ownWorkTime, referenceWorkTime time.Duration
}

// needsReports reports whether only a poll can show that this processor is slow.
func (c *speedComparison) needsReports() bool { return c.ownWorkTime > 0 && c.referenceWorkTime == 0 }

// recordReports takes the reports of a quorum, and nil for the other validators.
func (c *speedComparison) recordReports(reports []*pb.LostTimeReport) {
	workTimes := []time.Duration{c.ownWorkTime}
	for _, report := range reports {
		if report == nil {
			continue
		}
		if workTime := time.Duration(report.GetWorkTimeNs()); workTime > 0 {
			workTimes = append(workTimes, workTime)
		} else {
			workTimes = append(workTimes, c.ownWorkTime)
		}
	}
	slices.Sort(workTimes)
	c.referenceWorkTime = workTimes[len(workTimes)/4]
}

// addSlowdown returns the share of the reference's work that a host with lostShare and workTime fails to do.
func (c *speedComparison) addSlowdown(lostShare float64, workTime time.Duration) float64 {
	if c.referenceWorkTime == 0 || float64(workTime) < minSlowdown*float64(c.referenceWorkTime) {
		return lostShare
	}
	return 1 - (1-lostShare)*float64(c.referenceWorkTime)/float64(workTime)
}
