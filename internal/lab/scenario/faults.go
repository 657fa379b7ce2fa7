package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/signing"
)

// Fault is the onset of one fault, for the report of a run.
//
// Invariant: QuorumTime is not before StartTime. Between the two, no quorum of validators runs and is connected.
type Fault struct {
	Name                  string
	StartTime, QuorumTime time.Time
}

// ParseFault parses NAME=START or NAME=START-END, where END is the return of the quorum.
// A time is an offset from runStart, such as 90s, or a Unix time in seconds.
func ParseFault(text string, runStart time.Time) (Fault, error) {
	parseTime := func(text string) (time.Time, error) {
		if offset, err := time.ParseDuration(text); err == nil {
			return runStart.Add(offset), nil
		}
		seconds, err := strconv.ParseFloat(text, 64)
		return time.UnixMilli(int64(1000 * seconds)), err
	}
	name, times, _ := strings.Cut(text, "=")
	start, end, hasEnd := strings.Cut(times, "-")
	if !hasEnd {
		end = start
	}
	startTime, startErr := parseTime(start)
	quorumTime, endErr := parseTime(end)
	if name == "" || startErr != nil || endErr != nil || startTime.Before(runStart) || quorumTime.Before(startTime) {
		return Fault{}, fmt.Errorf("fault is %q, expected NAME=START or NAME=START-END with ascending "+
			"offsets such as 90s, or Unix times from %d on", text, runStart.Unix())
	}
	return Fault{name, startTime, quorumTime}, nil
}

// ListFaults returns the faults that Run has begun after its start, in their order.
func (r *Runner) ListFaults() []Fault { return r.faults }

// recordFault notes a step that began at appliedAt.
// A lost quorum counts as absent until endTime, unless a step restores it.
func (r *Runner) recordFault(step Step, appliedAt, endTime time.Time) {
	if step.At > 0 && slices.Contains(targetedActions, step.Action) {
		name := string(step.Action)
		if behaviors := step.listBehaviors(); len(behaviors) > 0 {
			name = strings.Join(behaviors, ", ")
		}
		r.faults = append(r.faults, Fault{fmt.Sprintf("%s %s", name, step.Targets), appliedAt, appliedAt})
	}
	if len(r.faults) == 0 {
		return
	}
	running, quorumSize := r.getRunning(), signing.GetQuorumSize(len(r.target.Log.Validators))
	hasQuorum := max(running.Intersect(r.isolated).Count(), running.Subtract(r.isolated).Count()) >= quorumSize
	for index := range r.faults {
		if fault := &r.faults[index]; fault.QuorumTime.After(appliedAt) {
			fault.QuorumTime = appliedAt
		}
	}
	if !hasQuorum {
		r.faults[len(r.faults)-1].QuorumTime = endTime
	}
}
