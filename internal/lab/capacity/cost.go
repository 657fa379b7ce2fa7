package capacity

import (
	"math"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
)

const (
	secondsPerDay   = 24 * 3600
	secondsPerMonth = 365.25 / 12 * secondsPerDay
)

// The requests of one validator. journal/decisions/cold-storage-class.md has their measurements. A listing counts as a
// write, because it has that price.
const (
	writesPerSegment, readsPerSegment = 7.4, 9
	writesPerSecond, readsPerSecond   = 0.21, 0.45
	// coldProbesPerSecond of those reads are of the oldest object.
	coldProbesPerSecond = 0.12
	// For each group of format.CatalogFanout objects, the scrub reads up to headersPerGroup headers from
	// t+1 stores, and
	// from an eighth more. Each has about headerBytes.
	headersPerGroup, headerBytes = 3, 100e3
)

// Prices are in any one currency.
type Prices struct {
	// Storage and ColdStorage are for 1 GB and a month. Retrieval is for 1 GB that is read from the cold class.
	Storage, ColdStorage, Retrieval float64
	// The others are for 1,000 requests. Transition is that of moving objects to the cold class.
	Write, Read, ColdRead, Transition float64
}

// Cost is that of all object stores, without transfers and without the reads of clients and rebuilds.
type Cost struct {
	Storage   float64 `json:"storage"`
	Retrieval float64 `json:"retrieval"`
	Requests  float64 `json:"requests"`
	Total     float64 `json:"total"`
}

// costModel holds the rates of one validator.
type costModel struct {
	Options
	shardBytesPerSecond, indexBytesPerSecond, segmentsPerSecond float64
	dataShardCount                                              float64
}

// getMonthlyCost returns the cost of a month at the rates of a log that has the given age.
func (m costModel) getMonthlyCost(ageSeconds float64) (cost Cost) {
	var coldSeconds, coldFraction, coldPassesPerSecond float64
	if m.ColdAge > 0 && ageSeconds > m.ColdAge.Seconds() {
		coldSeconds, coldFraction, coldPassesPerSecond = ageSeconds-m.ColdAge.Seconds(), 1,
			1/m.ColdScrubInterval.Seconds()
	}
	warmSeconds, prices := ageSeconds-coldSeconds, m.Prices
	coldBytes, warmBytes := m.shardBytesPerSecond*coldSeconds, m.shardBytesPerSecond*warmSeconds
	cost.Storage = (prices.Storage*(warmBytes+m.indexBytesPerSecond*ageSeconds) + prices.ColdStorage*coldBytes) / 1e9

	warmPassTime := min(max(warmBytes/repair.MinScrubRate, secondsPerDay), repair.MaxScrubPassTime.Seconds())
	warmScrubRate := m.segmentsPerSecond * warmSeconds / warmPassTime
	coldScrubRate := m.segmentsPerSecond * coldSeconds * coldPassesPerSecond
	headersPerObject := float64(headersPerGroup) / format.CatalogFanout * 9 / 8
	readsPerObject := 1 + headersPerObject*m.dataShardCount
	retrievalRate := coldBytes*coldPassesPerSecond + coldScrubRate*headersPerObject*headerBytes
	cost.Retrieval = prices.Retrieval * retrievalRate * secondsPerMonth / 1e9

	// The monthly inventory makes a listing and reads the signed digests for each directory.
	inventoryRate := m.segmentsPerSecond * ageSeconds / format.SegmentsPerDirectory / secondsPerMonth
	writeRate := writesPerSecond + writesPerSegment*m.segmentsPerSecond + inventoryRate
	readRate := readsPerSecond + readsPerSegment*m.segmentsPerSecond + inventoryRate + readsPerObject*warmScrubRate
	coldReadRate := coldFraction*coldProbesPerSecond + readsPerObject*coldScrubRate
	cost.Requests = secondsPerMonth / 1000 * (prices.Write*writeRate + prices.Read*readRate +
		prices.ColdRead*coldReadRate +
		prices.Transition*coldFraction*m.segmentsPerSecond)
	return Cost{}.addCost(cost, float64(m.ValidatorCount))
}

func (c Cost) addCost(added Cost, factor float64) Cost {
	c.Storage, c.Retrieval = c.Storage+factor*added.Storage, c.Retrieval+factor*added.Retrieval
	c.Requests += factor * added.Requests
	c.Total = c.Storage + c.Retrieval + c.Requests
	return c
}

// getTotalCost sums the days from the start of a log to the given age.
func (m costModel) getTotalCost(ageSeconds float64) (cost Cost) {
	stepCount := math.Ceil(ageSeconds / secondsPerDay)
	stepSeconds := ageSeconds / stepCount
	for step := range int(stepCount) {
		cost = cost.addCost(m.getMonthlyCost((float64(step)+0.5)*stepSeconds), stepSeconds/secondsPerMonth)
	}
	return cost
}
