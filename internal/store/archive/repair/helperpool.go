package repair

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	noHelper = -1
	// After maxPeerAttempts peers, a validator decodes a part itself.
	maxPeerAttempts = 3
	// A part also goes to the next helper after hedgeFactor times the median time of a part, within these limits.
	hedgeFactor       = 4
	minPartHedgeDelay = 250 * time.Millisecond
	partTimeout       = time.Minute
	// A helper is suspended for these times after it has refused a part, exceeded the hedge delay or sent a wrong row.
	refusalSuspension = time.Second
	overdueSuspension = 30 * time.Second
	forgerySuspension = 10 * time.Minute
)

// helperPool assigns the parts of this validator's rebuilds to helpers.
//
// Invariants:
//
//  1. No helper has more than getMaxHelperLoad parts, and at most maxLaneCount parts of each restoration wait.
//  2. Suspensions apply only while they leave half of a part's peers. Otherwise their cause is not in those peers.
//  3. The hedge delay follows the median, which a minority of slow helpers cannot raise without bound.
type helperPool struct {
	env     *environment.Environment
	fetcher *read.Fetcher
	helpers []helperState
	// waiting holds the requests whose candidates are all busy.
	waiting    []*partRequest
	medianTime time.Duration
	// lastHelper rotates the choice among equally busy helpers.
	lastHelper int
}

type helperState struct {
	partCount      int
	suspendedUntil time.Duration
}

// partRequest asks successive helpers until one response is verified, or this validator has failed too.
type partRequest struct {
	message *pb.SegmentReadRequest
	// peers are the candidates besides this validator.
	peers           []int
	preferredHelper int
	asked           validatorset.Set
	verify          func(data []byte, report func(*partRows, error))
	// done is nil after its only call.
	done func(rows *partRows, helper int)
}

func (r *partRequest) finishRequest(rows *partRows, helper int) {
	if done := r.done; done != nil {
		r.done, r.verify = nil, nil
		done(rows, helper)
	}
}

func newHelperPool(env *environment.Environment, fetcher *read.Fetcher) *helperPool {
	return &helperPool{
		env: env, fetcher: fetcher, helpers: make([]helperState, len(env.Log.ListPeers())),
		medianTime: minPartHedgeDelay, lastHelper: env.Self,
	}
}

func (p *helperPool) askNextHelper(request *partRequest) {
	if request.done == nil {
		return
	}
	if helper := p.selectHelper(request); helper != noHelper {
		p.askHelper(request, helper)
	} else {
		p.waiting = append(p.waiting, request)
	}
}

// listCandidates returns this validator if no peer remains.
func (p *helperPool) listCandidates(request *partRequest) []int {
	now := p.env.Scheduler.GetElapsed()
	candidates := slices.DeleteFunc(slices.Clone(request.peers), func(peer int) bool {
		return now < p.helpers[peer].suspendedUntil
	})
	if 2*len(candidates) < len(request.peers) {
		candidates = slices.Clone(request.peers)
	}
	candidates = slices.DeleteFunc(candidates, request.asked.Contains)
	if len(candidates) == 0 || request.asked.Count() >= maxPeerAttempts {
		return []int{p.env.Self}
	}
	return candidates
}

// selectHelper returns the preferred or else the least busy candidate, or noHelper if all have their maximum load.
func (p *helperPool) selectHelper(request *partRequest) int {
	selected, leastCount := noHelper, getMaxHelperLoad(p.env)
	candidates := p.listCandidates(request)
	if preferred := request.preferredHelper; slices.Contains(candidates, preferred) &&
		p.helpers[preferred].partCount < leastCount {
		return preferred
	}
	start, _ := slices.BinarySearch(candidates, p.lastHelper+1)
	for offset := range candidates {
		if candidate := candidates[(start+offset)%len(candidates)]; p.helpers[candidate].partCount < leastCount {
			selected, leastCount, p.lastHelper = candidate, p.helpers[candidate].partCount, candidate
		}
	}
	return selected
}

func (p *helperPool) askHelper(request *partRequest, helper int) {
	scheduler, state := p.env.Scheduler, &p.helpers[helper]
	request.asked.Add(helper)
	state.partCount++
	suspend := func(duration time.Duration) {
		state.suspendedUntil = max(state.suspendedUntil, scheduler.GetElapsed()+duration)
	}
	replaceHelper := sync.OnceFunc(func() {
		if helper == p.env.Self {
			request.finishRequest(nil, noHelper)
		} else {
			p.askNextHelper(request)
		}
	})
	startedAt, hasEnded := scheduler.GetElapsed(), false
	if helper != p.env.Self {
		scheduler.RunAfter(min(max(hedgeFactor*p.medianTime, minPartHedgeDelay), partTimeout), func() {
			if !hasEnded {
				suspend(overdueSuspension)
				replaceHelper()
			}
		})
	}
	message := proto.CloneOf(request.message)
	p.fetcher.QueryPeerWithTimeout(helper, message, partTimeout, func(response *pb.SegmentReadResponse) {
		duration := scheduler.GetElapsed() - startedAt
		hasEnded = true
		state.partCount--
		switch {
		case len(response.GetData()) == 0:
			suspend(refusalSuspension)
			replaceHelper()
		case request.done == nil:
			p.updateMedian(duration)
		default:
			request.verify(response.GetData(), func(rows *partRows, err error) {
				if err == nil {
					p.updateMedian(duration)
					request.finishRequest(rows, helper)
					return
				}
				p.env.Logger.Warn("a validator has rebuilt a wrong part of an object, and another one replaces it",
					"validator", p.env.Log.Validators[helper].GetName(), "segment", message.GetNumber(), "error", err)
				suspend(forgerySuspension)
				replaceHelper()
			})
		}
		p.admitWaiting()
	})
}

// admitWaiting follows the release of one slot.
func (p *helperPool) admitWaiting() {
	p.waiting = slices.DeleteFunc(p.waiting, func(request *partRequest) bool { return request.done == nil })
	for position, request := range p.waiting {
		if helper := p.selectHelper(request); helper != noHelper {
			p.waiting = slices.Delete(p.waiting, position, position+1)
			p.askHelper(request, helper)
			return
		}
	}
}

// updateMedian moves the estimate by a constant factor, so it settles where half of the samples are larger.
func (p *helperPool) updateMedian(sample time.Duration) {
	if sample > p.medianTime {
		p.medianTime = p.medianTime * 9 / 8
	} else {
		p.medianTime = max(p.medianTime*8/9, minPartHedgeDelay/hedgeFactor)
	}
}
