package evidence

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// handlePullRequest answers with a bundle or a shard. A peer over its limits gets an
// empty response, so that it asks another validator without waiting for its hedge delay.
func (s *Service) handlePullRequest(peer int, request *pb.PullRequest) {
	response := &pb.PullResponse{RequestId: request.GetRequestId()}
	if attemptID, err := signing.DecodeDigest(request.GetAttemptId()); err == nil {
		s.serveBundle(peer, s.records[attemptID], response)
	} else if root, err := signing.DecodeDigest(request.GetShardRoot()); err == nil {
		s.serveRequest(peer, s.diskJobs, response, &job{work: func() {
			// An absent and a corrupt shard both give an empty response.
			if shard, err := s.config.Store.GetShard(root); err == nil && !s.isWithheld(shard, request) {
				response.Shard = shard
			}
		}})
	}
}

// isWithheld reports whether shard is part of a redacted bundle. It runs in a job.
// Another attempt of the same bundle can have another root, and is recognized by its manifest prefix.
// A faulty ingress can forge that prefix, so an entry with the root takes precedence.
func (s *Service) isWithheld(shard *pb.Shard, request *pb.PullRequest) bool {
	switch redactions := s.config.Store.GetRedactions(); {
	case redactions.ContainsShardRoot(shard.GetShardRoot()):
		return true
	case !redactions.ContainsManifestPrefix(shard.GetManifestPrefix()):
		return false
	case request.EntryIndex == nil:
		return true
	}
	entry := &pb.Entry{}
	encoded, err := s.config.Store.GetEntries(request.GetEntryIndex(), 1, 0)
	return err != nil || signing.Unmarshal(encoded[0], entry) != nil || s.isRedacted(entry) ||
		!bytes.Equal(entry.GetDecision().GetEncoding().GetShardRoot(), shard.GetShardRoot())
}

func (s *Service) isRedacted(entry *pb.Entry) bool {
	return s.config.Store.GetRedactions().FindBundle(governance.IdentifyBundle(entry).GetManifestDigest()) != nil
}

// serveBundle checks the items, not the manifest digest, because a push can take any item from the cache into a new bundle.
func (s *Service) serveBundle(peer int, r *record, response *pb.PullResponse) {
	if r == nil || !s.HasBundle(r.id) || r.hasWrongPacking {
		s.sendResponse(peer, response)
		return
	}
	var held *heldBundle
	queue := s.computeJobs
	if r.held.resident == nil {
		queue = s.diskJobs
	}
	s.serveRequest(peer, queue, response, &job{
		cost: uint64(r.held.packedSize),
		// A waiting request does not keep a released bundle alive.
		prepare: func() { held = r.held },
		work: func() {
			if held == nil {
				return
			}
			verified, _, err := held.loadBundle(s.codec.maxBundleBytes, false)
			if err == nil && !s.config.Store.GetRedactions().ContainsAnyItem(verified.manifest) {
				response.Packed, response.Salt = verified.getPackedBytes(), verified.salt
			}
		},
	})
}

// serveRequest runs j, whose work fills in response, within the peer's limits, and sends the response.
func (s *Service) serveRequest(peer int, queue *jobQueue, response *pb.PullResponse, j *job) {
	state := &s.peers[peer]
	if state.queuedRequestCount >= maxQueuedRequests || state.servedBytes >= maxServedBytes {
		s.sendResponse(peer, response)
		return
	}
	state.queuedRequestCount++
	state.servedBytes += j.cost + recordOverhead
	j.done = func() {
		state.queuedRequestCount--
		// The size of a shard is known only after the read.
		state.servedBytes += uint64(len(response.GetShard().GetData()))
		s.sendResponse(peer, response)
	}
	queue.submitJob(peer, j)
}

func (s *Service) sendResponse(peer int, response *pb.PullResponse) {
	s.sendMessage(peer, &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullResponse{PullResponse: response}})
}
