package client

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSuccessiveEndpointsAreInDifferentZones(t *testing.T) {
	const zoneCount = 3
	log, endpoints, zones := &genesis.Log{}, []*endpoint(nil), map[*endpoint]int{}
	for _, index := range rand.Perm(21 * zoneCount) {
		target := &endpoint{address: fmt.Sprint("host-", index)}
		endpoints, zones[target] = append(endpoints, target), index%zoneCount
		log.Validators = append(log.Validators, &pb.Validator{ApiAddress: target.address, Zone: fmt.Sprint("zone-", zones[target])})
	}
	first := endpoints[0]
	if interleaveZones(log, endpoints); endpoints[0] != first {
		t.Errorf("the first endpoint is %s, expected the random %s", endpoints[0].address, first.address)
	}
	for index, target := range endpoints {
		for distance := 1; distance < zoneCount; distance++ {
			if other := endpoints[(index+distance)%len(endpoints)]; zones[other] == zones[target] {
				t.Fatalf("endpoints %d and %d are both in zone %d", index, index+distance, zones[target])
			}
		}
	}
}
