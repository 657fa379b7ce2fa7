package leadermonitor

import (
	"math"
	"time"
)

// referenceLifetime is the part of a term in which earlier terms can raise the age limit of ballots.
const referenceLifetime = 10 * time.Minute

// delayTracker detects a leader that finalizes this validator's ballots persistently late.
//
// A slow network looks the same, and no other leader helps there. So a ballot is late only at twice the
// mean age under the best of the last f+1 leaders, of which one was honest. See journal/decisions/slow-leaders.md.
type delayTracker struct {
	maxLateness time.Duration
	// references holds the last f+1 measured terms, oldest first. They start at 0.
	references []reference
	term       termSamples
}

// reference is the mean ballot age of a term, and Monitor.getRoundCost at its end.
type reference struct{ age, roundCost time.Duration }

// getReferenceLimit returns the age that earlier terms excuse. Once roundCost is below half of a term's,
// that term's age shrinks in proportion, so that no leader keeps the allowance of a slow period that has ended.
func (d *delayTracker) getReferenceLimit(roundCost time.Duration) time.Duration {
	if d.term.duration >= referenceLifetime {
		return 0
	}
	minAge := math.Inf(1)
	for _, term := range d.references {
		minAge = min(minAge, float64(term.age)*min(2*float64(max(roundCost, 1))/float64(term.roundCost), 1))
	}
	return 2 * time.Duration(minAge)
}

type termSamples struct {
	duration time.Duration
	// inFlight covers the samples with a ballot in flight, and late the late ones since lateness was 0.
	inFlight, late meanAge
	// lateness is the time with a late ballot, less a quarter of the time without one.
	lateness time.Duration
}

// meanAge is weighted by time, so that many quick rounds cannot hide a long stall.
type meanAge struct{ mean, weight time.Duration }

func (m *meanAge) addSample(age, weight time.Duration) {
	if m.weight += weight; weight > 0 {
		m.mean += time.Duration(float64(age-m.mean) * float64(weight) / float64(m.weight))
	}
}

// recordSample takes the age of the oldest unfinalized ballot with content, or 0.
func (d *delayTracker) recordSample(age, ageLimit, elapsed, weight time.Duration) (shouldComplain bool) {
	term := &d.term
	if term.duration += elapsed; age > 0 {
		term.inFlight.addSample(age, weight)
	}
	if age <= ageLimit {
		if term.lateness = max(term.lateness-elapsed/4, 0); term.lateness == 0 {
			term.late = meanAge{}
		}
		return false
	}
	term.late.addSample(age, weight)
	return d.addLateness(weight)
}

func (d *delayTracker) addLateness(duration time.Duration) (shouldComplain bool) {
	d.term.lateness = min(d.term.lateness+duration, d.maxLateness)
	return d.term.lateness == d.maxLateness
}

// enterTerm records a term that ended late by its late samples, so that recurring bursts of latency become the reference too.
func (d *delayTracker) enterTerm(roundCost time.Duration) {
	if ages := d.term.inFlight; ages.weight >= d.maxLateness {
		if d.term.lateness >= d.maxLateness/2 {
			ages = d.term.late
		}
		d.references = append(d.references[1:], reference{age: ages.mean, roundCost: roundCost})
	}
	d.term = termSamples{}
}
