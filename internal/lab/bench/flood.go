package bench

import (
	"cmp"
	"iter"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxOutstandingFlood bounds the memory of a flood in each generator, and keeps it from delaying the other arrivals.
const maxOutstandingFlood = 10_000

// flood is the load of one flood step.
type flood struct {
	Window
	capacityFactor float64
	clientCount    int
}

func (l Load) listFloods() (floods []flood) {
	isOpen := false
	for _, step := range l.Scenario.Steps {
		if step.Action != scenario.ActionFlood {
			continue
		}
		if isOpen {
			floods[len(floods)-1].To = step.GetOffset(l.Duration)
		}
		if isOpen = step.CapacityFactor > 0; isOpen {
			floods = append(floods, flood{Window{step.GetOffset(l.Duration), l.Duration}, step.CapacityFactor, step.ClientCount})
		}
	}
	return floods
}

// FitToCapacity sets Capacity to Rate. If the scenario has a flood,
// it is the lower of the validators' and the judges' capacity, and Rate falls to at most half of it.
func (l *Load) FitToCapacity(log *genesis.Log) {
	if len(l.listFloods()) == 0 {
		l.Capacity = l.Rate
		return
	}
	l.Capacity = min(cmp.Or(l.Capacity, l.Rate), l.Scenario.Judge.GetCallCapacity()/getPanelShare(log, log.Configuration.GetProfiles()...))
	l.goodputCapacity = min(l.Capacity, l.Scenario.Judge.GetCallCapacity()/getJudgeShare(log))
	l.Rate = min(l.Rate, l.Capacity/2)
}

// getJudgeShare returns the mean share of the validators that judge a proposal first. In a domain without panels, all do.
func getJudgeShare(log *genesis.Log) (share float64) {
	profiles := log.Configuration.GetProfiles()
	for _, profile := range profiles {
		share += getPanelShare(log, profile)
	}
	return cmp.Or(share/float64(max(len(profiles), 1)), 1)
}

// getPanelShare returns the mean share of the validators in the panels of profiles, or 1 if there is none.
func getPanelShare(log *genesis.Log, profiles ...*pb.Profile) float64 {
	memberCount, panelCount := 0, 0
	for _, profile := range profiles {
		for _, encoded := range profile.GetPanels().GetMembers() {
			members, _ := validatorset.Decode(encoded, len(log.Validators)) // genesis.New has decoded it.
			memberCount, panelCount = memberCount+members.Count(), panelCount+1
		}
	}
	if panelCount == 0 {
		return 1
	}
	return float64(memberCount) / float64(panelCount*len(log.Validators))
}

// floodLimiter skips the arrivals of a flood while maxOutstandingFlood of them wait.
type floodLimiter struct {
	outstandingCount atomic.Int64
	skippedCount     uint64
}

func (f *floodLimiter) filterArrivals(arrivals iter.Seq[Arrival]) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		for arrival := range arrivals {
			if arrival.isFlood() && f.outstandingCount.Add(1) > maxOutstandingFlood {
				f.endArrival(arrival)
				f.skippedCount++
			} else if !yield(arrival) {
				return
			}
		}
	}
}

func (f *floodLimiter) endArrival(arrival Arrival) {
	if arrival.isFlood() {
		f.outstandingCount.Add(-1)
	}
}
