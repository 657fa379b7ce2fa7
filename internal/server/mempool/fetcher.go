package mempool

import (
	"iter"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// requestGrowthFactor multiplies the number of peers that are asked after each timeout, so that false offers cost few timeouts.
const requestGrowthFactor = 5

// ballotFetcher selects the peers from which a leader requests the overdue ballots that they offer.
type ballotFetcher struct {
	timeout time.Duration
	// active holds the authors with an element in fetches.
	active  validatorset.Set
	fetches map[int]*ballotFetch
}

type ballotFetch struct {
	// offers holds the latest offer of each peer in offered or requested.
	offers             map[int]*pb.BallotReference
	offered, requested validatorset.Set
	requestAt          time.Duration
	requestCount       int
}

func newBallotFetcher(timeout time.Duration) *ballotFetcher {
	return &ballotFetcher{timeout: timeout, fetches: map[int]*ballotFetch{}}
}

func (f *ballotFetcher) addOffer(peer int, offer *pb.BallotReference) {
	author := int(offer.GetAuthor())
	if f.fetches[author] == nil {
		f.active.Add(author)
		f.fetches[author] = &ballotFetch{offers: map[int]*pb.BallotReference{}, requestCount: 1}
	}
	f.fetches[author].offers[peer] = offer
	f.fetches[author].offered.Add(peer)
}

// hasOffers reports whether a peer that has made an offer has yet to be asked.
func (f *ballotFetcher) hasOffers() bool {
	for _, fetch := range f.fetches {
		if !fetch.offered.IsEmpty() {
			return true
		}
	}
	return false
}

// takeRequest ends the request to peer for a ballot of author, and returns what peer has offered.
func (f *ballotFetcher) takeRequest(peer, author int) (offer *pb.BallotReference, isRequested bool) {
	fetch := f.fetches[author]
	if fetch == nil || !fetch.requested.Contains(peer) {
		return nil, false
	}
	fetch.requested.Remove(peer)
	return fetch.offers[peer], true
}

// takeDueRequests forgets the offers that are no longer needed, and yields each peer to ask with its request.
func (f *ballotFetcher) takeDueRequests(now time.Duration, isNeeded func(*pb.BallotReference) bool) iter.Seq2[int, *pb.BallotReference] {
	return func(yield func(int, *pb.BallotReference) bool) {
		for author := range f.active.All() {
			fetch := f.fetches[author]
			for peer := range fetch.selectPeers(now, f.timeout, isNeeded).All() {
				if !yield(peer, fetch.offers[peer]) {
					return
				}
			}
			if fetch.offered.Union(fetch.requested).IsEmpty() {
				f.active.Remove(author)
				delete(f.fetches, author)
			}
		}
	}
}

func (f *ballotFetch) selectPeers(now, timeout time.Duration, isNeeded func(*pb.BallotReference) bool) (selected validatorset.Set) {
	for peer := range f.offered.Union(f.requested).All() {
		if !isNeeded(f.offers[peer]) {
			f.offered.Remove(peer)
			f.requested.Remove(peer)
		} else if now >= f.requestAt && f.offered.Contains(peer) && selected.Count() < f.requestCount {
			selected.Add(peer)
		}
	}
	if !selected.IsEmpty() {
		f.offered, f.requested = f.offered.Subtract(selected), f.requested.Union(selected)
		f.requestAt, f.requestCount = now+timeout, min(f.requestCount*requestGrowthFactor, validatorset.MaxValidators)
	}
	return selected
}
