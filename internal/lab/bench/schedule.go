package bench

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// clientSkew is the exponent of the Zipf distribution of proposals over clients.
	clientSkew = 1.1
	// burstFraction of the proposals come in bursts, whose sizes are log-uniform between the two bounds.
	burstFraction = 0.2
	minBurstSize  = 10
	maxBurstSize  = 300
)

// arrivalGroup is the proposals that one client sends at one moment.
type arrivalGroup struct {
	offset, floodEnd time.Duration
	clientRank, size int
}

// scheduleGroups returns a Poisson process of single proposals, conditioned on an exact count in each second, and bursts
// that keep the total at the rate. The scenario's floods come on top.
func scheduleGroups(random *rand.Rand, load Load, clientCount int) iter.Seq[arrivalGroup] {
	drawClient := newClientDistribution(random, clientCount, load.Scenario.Load.BusiestClientShare)
	drawBurstSize := func() int { return int(minBurstSize * math.Pow(maxBurstSize/minBurstSize, random.Float64())) }
	drawOffset := func(from, to time.Duration) time.Duration { return from + time.Duration(random.Int64N(int64(to-from))) }
	return func(yield func(arrivalGroup) bool) {
		singleCount, burstCount, nextBurstSize := 0, 0, drawBurstSize()
		for start := time.Duration(0); start < load.Duration; start += time.Second {
			end := min(start+time.Second, load.Duration)
			var groups []arrivalGroup
			addGroup := func(size int) {
				group := arrivalGroup{offset: drawOffset(start, end), clientRank: drawClient(), size: size}
				groups = append(groups, group)
			}
			for _, f := range load.listFloods() {
				from, to := max(start, f.From), min(end, f.To)
				for range int(max(f.capacityFactor*load.Capacity-load.Rate, 0) * (to - from).Seconds()) {
					groups = append(groups, arrivalGroup{offset: drawOffset(from, to), floodEnd: f.To, clientRank: random.IntN(min(f.clientCount, clientCount)), size: 1})
				}
			}
			dueCount := int(load.Rate * end.Seconds())
			dueBurstCount := int(burstFraction * float64(dueCount))
			for ; singleCount < dueCount-dueBurstCount; singleCount++ {
				addGroup(1)
			}
			for ; burstCount+nextBurstSize <= dueBurstCount; nextBurstSize = drawBurstSize() {
				addGroup(nextBurstSize)
				burstCount += nextBurstSize
			}
			if end == load.Duration {
				addGroup(dueBurstCount - burstCount)
			}
			slices.SortFunc(groups, func(left, right arrivalGroup) int { return cmp.Compare(left.offset, right.offset) })
			for _, group := range groups {
				if !yield(group) {
					return
				}
			}
		}
	}
}

// newClientDistribution returns a function that draws the rank of a client.
// The first has busiestShare, unless that is 0.
func newClientDistribution(random *rand.Rand, clientCount int, busiestShare float64) func() int {
	if busiestShare == 0 || clientCount == 1 {
		all := rand.NewZipf(random, clientSkew, 1, uint64(clientCount-1))
		return func() int { return int(all.Uint64()) }
	}
	others := rand.NewZipf(random, clientSkew, 2, uint64(clientCount-2))
	return func() int {
		if random.Float64() < busiestShare {
			return 0
		}
		return 1 + int(others.Uint64())
	}
}

// assignGenerators returns a function that selects the generator of a client's next arrivals, such that all generators
// have about the same rate. If the first floodingCount clients flood, the others get a third of the generators to
// themselves, so that the lag of the flood is not in their latency.
func (l Load) assignGenerators(clientCount, floodingCount int) (selectGenerator func(clientRank int) int) {
	generators := make([][]int, clientCount)
	rates := make([]float64, max(l.GeneratorCount, 1)-l.ReadingGeneratorCount)
	getRate := func(rank int) float64 { return math.Pow(float64(rank+1), -clientSkew) }
	firstSender, quietCount, totalRate := 0, 0, 0.0
	if l.HasController {
		firstSender = 1
	}
	if floodingCount > 0 {
		quietCount = len(rates) / 3
	}
	for rank := range generators {
		totalRate += getRate(rank)
	}
	for rank := range generators {
		first, end := firstSender, len(rates)-quietCount
		if quietCount > 0 && rank >= floodingCount {
			first, end = end, len(rates)
		}
		if !l.SplitsBusyClients || getRate(rank) <= totalRate/float64(4*len(rates)) {
			first += slices.Index(rates[first:end], slices.Min(rates[first:end]))
			end = first + 1
		}
		for generator := first; generator < end; generator++ {
			generators[rank] = append(generators[rank], generator)
			rates[generator] += getRate(rank) / float64(end-first)
		}
	}
	turns := make([]int, clientCount)
	return func(rank int) int {
		turns[rank]++
		return generators[rank][turns[rank]%len(generators[rank])]
	}
}
