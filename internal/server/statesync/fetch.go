package statesync

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// minHedgeDelay lets five silent peers in a row delay an urgent request by little more than a second.
const minHedgeDelay = 250 * time.Millisecond

type sentRequest struct {
	peer int
	done func(*pb.SyncResponse)
}

// fetchCall is one request, which hedges send to further peers.
type fetchCall struct {
	request *pb.SyncRequest
	accept  func(*pb.SyncResponse) bool
	done    func(isAccepted bool)
	// remainingHedgeCount more peers may be asked. unfinishedCount were asked, and have neither failed nor timed out.
	remainingHedgeCount, unfinishedCount int
	// verifications holds the one that runs and those that wait for it, because accept is not safe for concurrent use.
	verifications []func()
	isEnded       bool
}

// fetch sends request to the next peer in turn, so that a slow peer gets only its share.
// It runs accept on the response outside the loop, then done with whether accept took it.
func (t *Transfer) fetch(request *pb.SyncRequest, accept func(*pb.SyncResponse) bool, done func(isAccepted bool)) {
	t.sendCall(&fetchCall{request: request, accept: accept, done: done})
}

// fetchUrgently is fetch for a request that commits may wait for. While it has no response, it goes to up to f further peers, one of which is honest.
func (t *Transfer) fetchUrgently(request *pb.SyncRequest, accept func(*pb.SyncResponse) bool, done func(isAccepted bool)) {
	t.sendCall(&fetchCall{request: request, accept: accept, done: done, remainingHedgeCount: t.config.Log.ByzantineCount})
}

func (t *Transfer) sendCall(call *fetchCall) {
	call.unfinishedCount++
	peer, isFound := t.selectPeer()
	if !isFound {
		t.failRequest(call)
		return
	}
	t.requestID++
	requestID, sentAt, timeout := t.requestID, t.config.GetElapsed(), t.responseTimes.getTimeout(t.config.Log.ByzantineCount)
	t.requests[requestID] = sentRequest{peer: peer, done: func(response *pb.SyncResponse) {
		responseTime := t.config.GetElapsed() - sentAt
		if call.verifications = append(call.verifications, func() { t.verifyResponse(call, peer, response, responseTime) }); len(call.verifications) == 1 {
			call.verifications[0]()
		}
	}}
	request := proto.CloneOf(call.request)
	request.RequestId = requestID
	t.config.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
	t.config.Scheduler.RunAfter(timeout, func() {
		if _, isOutstanding := t.requests[requestID]; isOutstanding {
			delete(t.requests, requestID)
			t.responseTimes.recordTimeout(overdueRequest{requestID, peer, sentAt})
			t.failedPeers.Add(peer)
			t.failRequest(call)
		}
	})
	// A raised timeout shows a slow link, which hedges would only share.
	if hedgeDelay := max(minHedgeDelay, 2*t.acceptedTime); call.remainingHedgeCount > 0 && timeout == minTransferTimeout && hedgeDelay < timeout {
		t.config.Scheduler.RunAfter(hedgeDelay, func() {
			if !call.isEnded && len(call.verifications) == 0 {
				call.remainingHedgeCount--
				t.sendCall(call)
			}
		})
	}
}

func (t *Transfer) verifyResponse(call *fetchCall, peer int, response *pb.SyncResponse, responseTime time.Duration) {
	if call.isEnded {
		return
	}
	isAccepted := false
	t.config.Scheduler.RunJob(runloop.PoolDisk, func() { isAccepted = call.accept(response) }, func() {
		if isAccepted {
			t.responseTimes.recordAccepted(responseTime)
			call.isEnded, t.acceptedTime = true, responseTime
			call.done(true)
			return
		}
		t.failedPeers.Add(peer)
		if call.verifications = call.verifications[1:]; len(call.verifications) > 0 {
			call.unfinishedCount--
			call.verifications[0]()
			return
		}
		// The caller's next request goes on at once, because the peers that are still asked may be silent.
		call.unfinishedCount = 1
		t.failRequest(call)
	})
}

// failRequest ends call if none of its other requests can still succeed.
func (t *Transfer) failRequest(call *fetchCall) {
	if call.unfinishedCount--; call.unfinishedCount == 0 && !call.isEnded {
		call.isEnded = true
		t.config.Scheduler.RunAfter(failedRequestDelay, func() { call.done(false) })
	}
}
