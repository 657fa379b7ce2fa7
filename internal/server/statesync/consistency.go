package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// proofRefusalInterval is the time without a consistency proof after which a replica announces its refusal, and between announcements.
const proofRefusalInterval = 5 * time.Second

// installIfConsistent installs a complete download once its log is proved to agree with the finalized and the trusted checkpoints.
func (s *Snapshots) installIfConsistent(download *snapshotDownload) {
	s.requireConsistency(append([]*pb.Checkpoint{s.config.Finalized.GetCheckpoint()}, s.config.ListTrustedCheckpoints()...), download)
}

// requireConsistency asks peers until they prove that the download extends each of held, or that it does not. In the second case
// the replica stops with its data unchanged, because that may be the only copy of confirmed entries.
func (s *Snapshots) requireConsistency(held []*pb.Checkpoint, download *snapshotDownload) {
	if len(held) == 0 {
		s.install(download.ledger, download.snapshot)
		return
	}
	own, offered := held[0], download.ledger.GetCheckpoint()
	conclude := func(isConsistent bool) {
		if isConsistent {
			s.requireConsistency(held[1:], download)
			return
		}
		s.refuseSnapshot(fmt.Errorf("%w: the snapshot at height %d has %d entries, which do not begin with this validator's %d entries; keep its data directory",
			consensus.ErrForked, offered.GetHeight(), offered.GetLogSize(), own.GetLogSize()))
	}
	switch size := own.GetLogSize(); {
	case download.snapshot.Height <= s.config.Finalized.GetHeight():
		s.target = nil
	case size == 0:
		conclude(true)
	case size > offered.GetLogSize(): // An earlier snapshot leaves own trusted, so the execution of the later blocks compares the two.
		conclude(offered.GetHeight() < own.GetHeight())
	case size == offered.GetLogSize():
		conclude(bytes.Equal(own.GetLogRoot(), offered.GetLogRoot()))
	default:
		request := &pb.ProveConsistencyRequest{FirstSize: size, SecondSize: offered.GetLogSize()}
		var err error
		s.transfer.fetchUrgently(&pb.SyncRequest{Body: &pb.SyncRequest_Consistency{Consistency: request}}, func(response *pb.SyncResponse) bool {
			err = verify.VerifyConsistency(own, offered, response.GetConsistency())
			return err == nil || errors.Is(err, verify.ErrForked)
		}, func(isProven bool) {
			if isProven {
				conclude(err == nil)
				return
			}
			if now := s.config.GetElapsed(); now >= download.refuseAt {
				download.refuseAt = now + proofRefusalInterval
				s.refuseSnapshot(fmt.Errorf("no peer has proved that the snapshot at height %d extends this validator's %d entries: %w", offered.GetHeight(), size, errUnproven))
				if s.target.GetSnapshotHeight() > download.snapshot.Height { // Retention may have advanced.
					s.fetchParts(&snapshotDownload{checkpoint: s.target})
					return
				}
			}
			s.installIfConsistent(download)
		})
	}
}

// serveConsistency runs done with the answer to a peer's request, or with nil. Each peer has at most one read in progress.
func (t *Transfer) serveConsistency(peer int, request *pb.ProveConsistencyRequest, done func(*pb.ProveConsistencyResponse)) {
	if read.ValidateConsistencyRequest(request) != nil || request.GetSecondSize() > t.config.Finalized.GetCheckpoint().GetLogSize() || t.provingPeers.Contains(peer) {
		done(nil)
		return
	}
	t.provingPeers.Add(peer)
	archive.Read(t.config.GetArchive(), func(r *archive.Reader) (*pb.ProveConsistencyResponse, error) {
		return r.AnswerConsistencyRequest(request)
	}, func(response *pb.ProveConsistencyResponse, _ error) { // The requester tries another peer, whatever the cause.
		t.provingPeers.Remove(peer)
		done(response)
	})
}
