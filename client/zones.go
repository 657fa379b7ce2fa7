package client

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
)

// interleaveZones reorders shuffled endpoints so that they cycle through the zones. A request that fails over from a lost zone then reaches another.
func interleaveZones(log *genesis.Log, endpoints []*endpoint) {
	zonesByAddress := map[string]string{}
	for _, validator := range log.Validators {
		zonesByAddress[validator.GetApiAddress()] = validator.GetZone()
	}
	zoneRanks, zoneSizes, cycles := map[string]int{}, map[string]int{}, make(map[*endpoint]int, len(endpoints))
	for index, target := range endpoints {
		zone := zonesByAddress[target.address]
		if cycles[target] = zoneSizes[zone]; zoneSizes[zone] == 0 {
			zoneRanks[zone] = index
		}
		zoneSizes[zone]++
	}
	slices.SortFunc(endpoints, func(a, b *endpoint) int {
		return cmp.Or(cycles[a]-cycles[b], zoneRanks[zonesByAddress[a.address]]-zoneRanks[zonesByAddress[b.address]])
	})
}
