package mempool

import (
	"maps"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOfferedBallotIsRequestedFromOnePeerAndThenFromMore(t *testing.T) {
	const author, timeout = 3, 50 * time.Millisecond
	fetcher, isNeeded := newBallotFetcher(timeout), true
	countRequests := func(now time.Duration) int {
		return len(maps.Collect(fetcher.takeDueRequests(now, func(*pb.BallotReference) bool { return isNeeded })))
	}
	for peer := range 63 {
		fetcher.addOffer(peer, &pb.BallotReference{Author: author, Sequence: 9})
	}
	for step, expectedCount := range []int{1, 0, 5, 0, 25} {
		if count := countRequests(time.Duration(step) * timeout / 2); count != expectedCount {
			t.Errorf("%d requests in step %d, expected %d", count, step, expectedCount)
		}
	}
	if _, isRequested := fetcher.takeRequest(62, author); isRequested {
		t.Error("the fetcher accepts a ballot from a peer that it has not asked")
	}
	isNeeded = false
	if count := countRequests(time.Second); count != 0 || len(fetcher.fetches) != 0 {
		t.Errorf("%d requests and %d fetches after the ballot has arrived, expected none", count, len(fetcher.fetches))
	}
}
