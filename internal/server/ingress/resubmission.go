package ingress

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxRetainedBytes bounds the evidence that an ingress keeps for the next epoch. Any further proposal is left to its client's retry.
	maxRetainedBytes = 64 << 20
	// maxResubmissionCount of them may await storage at a time.
	maxResubmissionCount = 16
)

// DroppedRequests passes the submissions that the end of an epoch has dropped to the next epoch's ingress, oldest first.
// Their judges have most probably answered, so they give that epoch its first commits. The zero value is ready.
type DroppedRequests struct{ requests []*pb.SubmitRequest }

// resubmitter only saves time and uploads: a client gets a retryable error for its dropped proposal in any case.
type resubmitter struct {
	// retained lists the admissions since the epoch's change was ordered.
	retained      []retainedRequest
	retainedBytes int
	// refused lists the prepared submissions that wait for capacity. startedCount includes them.
	refused      []*Submission
	startedCount int
}

type retainedRequest struct {
	admission *admission
	request   *pb.SubmitRequest
	byteCount int
}

// retainRequest copies the request of a proposal that the end of the epoch may drop.
func (in *Ingress) retainRequest(admitted *admission, evidence *pb.Evidence, salt []byte) {
	r := &in.resubmitter
	if in.config.DroppedRequests == nil || !in.config.Speculative.IsEpochEnding() || admitted.isClosed {
		return
	}
	if byteCount := proto.Size(evidence); r.retainedBytes+byteCount <= maxRetainedBytes {
		request := &pb.SubmitRequest{SignedProposal: admitted.attempt.GetSignedProposal(), Evidence: evidence, Salt: salt}
		r.retained, r.retainedBytes = append(r.retained, retainedRequest{admitted, proto.CloneOf(request), byteCount}), r.retainedBytes+byteCount
	}
}

// updateResubmissions follows each finalized block.
func (in *Ingress) updateResubmissions() {
	r, dropped := &in.resubmitter, in.config.DroppedRequests
	if dropped == nil {
		return
	}
	hasEpochEnded := in.config.Speculative.GetNextMembership() != nil
	r.retained = slices.DeleteFunc(r.retained, func(retained retainedRequest) bool {
		if retained.admission.isClosed {
			r.retainedBytes -= retained.byteCount
		} else if hasEpochEnded {
			dropped.requests = append(dropped.requests, retained.request)
		}
		return retained.admission.isClosed || hasEpochEnded
	})
	if in.CheckCapacity() != nil {
		return
	}
	refused := r.refused
	r.refused = nil
	for _, submission := range refused {
		in.resubmit(submission)
	}
	for ; len(dropped.requests) > 0 && r.startedCount < maxResubmissionCount; dropped.requests[0], dropped.requests = nil, dropped.requests[1:] {
		r.startedCount++
		request := dropped.requests[0]
		var submission *Submission
		var err error
		in.config.Scheduler.RunJob(runloop.PoolEvidence, func() { submission, err = in.Prepare(request) }, func() {
			if err != nil { // The client's retry gets the same error.
				r.startedCount--
			} else {
				in.resubmit(submission)
			}
		})
	}
}

func (in *Ingress) resubmit(submission *Submission) {
	r, isStored := &in.resubmitter, false
	in.Submit(submission, Waiter{
		OnStored: func() { isStored, r.startedCount = true, r.startedCount-1 },
		OnDone: func(_ uint64, err error) {
			switch {
			case isStored:
			case errors.Is(err, ErrOverloaded) && submission.encoded != nil:
				r.refused = append(r.refused, submission)
			default:
				r.startedCount--
			}
		},
	})
}
