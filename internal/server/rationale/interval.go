package rationale

import (
	"slices"
	"time"
)

const (
	// validatorsPerIntervalBlock is the number of validators for which the interval of batches grows by one block.
	validatorsPerIntervalBlock = 32
	// regionalRoundTime is the length of the rounds for which that interval is meant.
	regionalRoundTime = 20 * time.Millisecond
	// distanceLifetime is the time for which the round trips to the peers are not read again.
	distanceLifetime = 2 * time.Second
)

// batchInterval holds the number of blocks from one batch of a busy author to its next. All authors cut theirs with the
// votes on the blocks whose heights are multiples of it, because a decision waits for its slowest voter.
//
// The interval bounds the messages per second, so rounds that distance makes long need fewer blocks. Rounds that load
// makes long do not shorten it, since further batches would add to that load. It is halved, so that the heights of
// authors at different distances mostly coincide.
type batchInterval struct {
	blockCount uint64
	expiresAt  time.Duration
}

func (i *batchInterval) getBlockCount(config Config) uint64 {
	if now := config.GetElapsed(); now >= i.expiresAt {
		regionalCount := max(config.Log.Committee.GetSize()/validatorsPerIntervalBlock, 1)
		blockCount, roundTrip := regionalCount, getQuorumRoundTrip(config)
		for blockCount > 1 && time.Duration(blockCount/2)*roundTrip >= time.Duration(regionalCount)*regionalRoundTime {
			blockCount /= 2
		}
		i.blockCount, i.expiresAt = uint64(blockCount), now+distanceLifetime
	}
	return i.blockCount
}

// getQuorumRoundTrip returns the network's round trip to the farthest member of the nearest quorum, or 0.
func getQuorumRoundTrip(config Config) time.Duration {
	if config.GetRoundTrip == nil {
		return 0
	}
	roundTrips := make([]time.Duration, config.Log.Committee.GetSize())
	for peer := range roundTrips {
		roundTrips[peer] = config.GetRoundTrip(peer)
	}
	slices.Sort(roundTrips)
	return roundTrips[config.Log.Committee.GetQuorumSize()-1]
}
