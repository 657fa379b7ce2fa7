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
	// sequences holds the latest offer of each peer in offered or requested.
	sequences          map[int]uint64
	offered, requested validatorset.Set
	requestAt          time.Duration
	requestCount       int
}

func newBallotFetcher(timeout time.Duration) *ballotFetcher {
	return &ballotFetcher{timeout: timeout, fetches: map[int]*ballotFetch{}}
}

func (f *ballotFetcher) addOffer(peer, author int, sequence uint64) {
	if f.fetches[author] == nil {
		f.active.Add(author)
		f.fetches[author] = &ballotFetch{sequences: map[int]uint64{}, requestCount: 1}
	}
	f.fetches[author].sequences[peer] = sequence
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

// takeRequest ends the request to peer for a ballot of author, and returns the sequence that peer has offered.
func (f *ballotFetcher) takeRequest(peer, author int) (sequence uint64, isRequested bool) {
	fetch := f.fetches[author]
	if fetch == nil || !fetch.requested.Contains(peer) {
		return 0, false
	}
	fetch.requested.Remove(peer)
	return fetch.sequences[peer], true
}

// takeDueRequests forgets the offers that are no longer needed, and yields each peer to ask with its request.
func (f *ballotFetcher) takeDueRequests(now time.Duration, isNeeded func(author int, sequence uint64) bool) iter.Seq2[int, *pb.BallotReference] {
	return func(yield func(int, *pb.BallotReference) bool) {
		for author := range f.active.All() {
			fetch := f.fetches[author]
			for peer := range fetch.selectPeers(now, f.timeout, func(sequence uint64) bool { return isNeeded(author, sequence) }).All() {
				if !yield(peer, &pb.BallotReference{Author: uint32(author), Sequence: fetch.sequences[peer]}) {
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

func (f *ballotFetch) selectPeers(now, timeout time.Duration, isNeeded func(sequence uint64) bool) (selected validatorset.Set) {
	for peer := range f.offered.Union(f.requested).All() {
		if !isNeeded(f.sequences[peer]) {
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
