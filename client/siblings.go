package client

import "sync"

// siblingRank exceeds every result of rankWitness, because a second answer of one validator does not count.
const siblingRank = 3

// siblingRequests steers parallel operations to distinct endpoints. A nil value stands for an operation without siblings.
type siblingRequests struct {
	mutex sync.Mutex
	// requestCounts holds, by endpoint, the number of requests that are in flight or were answered.
	requestCounts map[*endpoint]int
}

// selectEndpoint is pool.selectEndpoint, but ranks the endpoints of the other operations last.
func (s *siblingRequests) selectEndpoint(pool *pool, getRank func(*endpoint) int) *endpoint {
	if s == nil {
		return pool.selectEndpoint(getRank)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := pool.selectEndpoint(func(candidate *endpoint) int {
		rank := getRank(candidate)
		if rank < 0 {
			return rank
		}
		return rank + siblingRank*s.requestCounts[candidate]
	})
	if selected != nil {
		s.requestCounts[selected]++
	}
	return selected
}

// releaseEndpoint follows a request that has failed or was canceled.
func (s *siblingRequests) releaseEndpoint(target *endpoint) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.requestCounts[target]--
	}
}
