package leadermonitor

import "time"

// referenceLifetime is the part of a term in which earlier terms can raise the age limit of ballots.
const referenceLifetime = 10 * time.Minute

// delayTracker detects a leader that finalizes this validator's ballots persistently late.
//
// A slow network looks the same, and no other leader helps there. So a ballot is late only at twice the
// mean age under the best of the last f+1 leaders, of which one was honest. See journal/slow-leaders.md.
type delayTracker struct {
	maxLateness time.Duration
	// referenceAges holds the mean ballot ages of the last f+1 measured terms, oldest first. They start at 0.
	referenceAges []time.Duration
	term          termSamples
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
func (d *delayTracker) enterTerm() {
	if ages := d.term.inFlight; ages.weight >= d.maxLateness {
		if d.term.lateness >= d.maxLateness/2 {
			ages = d.term.late
		}
		d.referenceAges = append(d.referenceAges[1:], ages.mean)
	}
	d.term = termSamples{}
}
