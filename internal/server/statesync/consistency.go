package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// proofRefusalInterval is the time without a consistency proof after which a replica announces its refusal, and between announcements.
const proofRefusalInterval = 5 * time.Second

// RecordStoredCertificate takes a certificate from the store, or nil. A replica executes no block of an earlier epoch,
// so only their certificates show the entries that follow the stored snapshot.
func (s *Snapshots) RecordStoredCertificate(certificate *pb.QuorumCertificate) {
	header := certificate.GetHeader()
	if header.GetEpoch() < s.config.Log.GetEpoch() && header.GetCheckpoint().GetLogSize() > s.earlierCheckpoint.GetLogSize() {
		s.earlierCheckpoint = header.GetCheckpoint()
	}
}

// RecordStoredBlock takes a block from the store. Those of earlier epochs show the ledger time that the validator had reached.
func (s *Snapshots) RecordStoredBlock(block *pb.Block) {
	s.RecordStoredCertificate(block.GetParentCertificate())
	log := s.config.Log.FindEpoch(block.GetHeader().GetEpoch())
	if log == nil || log.GetEpoch() == s.config.Log.GetEpoch() {
		return
	}
	for _, record := range ledger.DecodeBatch(block.GetPayload()).Ballots {
		validator := record.Ballot.GetValidator()
		s.earlierTimestamps[validator] = max(s.earlierTimestamps[validator], record.Ballot.GetTimestampMs())
	}
	timestamps := slices.Sorted(maps.Values(s.earlierTimestamps))
	if index := len(timestamps) - 1 - log.Committee.GetFaultTolerance(); index >= 0 {
		s.earlierTimeMs = max(s.earlierTimeMs, timestamps[index])
	}
}

// hasOwnLogExpired reports that retention has deleted the first logSize entries of offered with their hashes, and that this validator's
// entries are as old. Younger entries with those indexes can be of a second history, which began after a rollback.
func (s *Snapshots) hasOwnLogExpired(logSize uint64, offered *ledger.Ledger) bool {
	catalog, ageMs := offered.GetCatalog(), offered.GetTimeMs()-max(s.config.Finalized.GetTimeMs(), s.earlierTimeMs)
	return len(catalog) > 0 && logSize <= catalog[0].GetSubtreeFirstIndex() && ageMs >= s.config.Log.GetArchiveParameters().GetRetentionMs()
}

// installIfConsistent installs a complete download once its log is proved to extend this validator's own.
func (s *Snapshots) installIfConsistent(download *snapshotDownload) {
	own, storedSize := s.config.Finalized.GetCheckpoint(), s.durableLogSize
	if s.earlierCheckpoint.GetLogSize() > own.GetLogSize() {
		own = s.earlierCheckpoint
	}
	if storedSize <= own.GetLogSize() {
		s.requireConsistency(own, download)
		return
	}
	// The ledger is a placeholder, because the stored snapshot is of an earlier epoch.
	s.config.Scheduler.RunJob(runloop.PoolDisk, func() {
		if root, err := s.readStoredRoot(storedSize); err == nil {
			own = &pb.Checkpoint{LogSize: storedSize, LogRoot: root}
		} else {
			s.config.Logger.Warn("the stored log is unreadable, so the snapshot replaces it like an empty one", "log_size", storedSize, "error", err)
		}
	}, func() { s.requireConsistency(own, download) })
}

func (s *Snapshots) readStoredRoot(logSize uint64) ([]byte, error) {
	hashes, err := s.config.Store.GetNodes(compact.RangeNodes(0, logSize, nil))
	if err != nil {
		return nil, err
	}
	frontier, err := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewRange(0, logSize, hashes)
	if err != nil {
		return nil, err
	}
	return frontier.GetRootHash(nil)
}

// requireConsistency asks peers until one proves that the download extends own, or that it does not. In the second case
// the replica stops with its data unchanged, because that may be the only copy of confirmed entries.
func (s *Snapshots) requireConsistency(own *pb.Checkpoint, download *snapshotDownload) {
	offered := download.ledger.GetCheckpoint()
	conclude := func(isConsistent bool) {
		if isConsistent {
			s.install(download.ledger, download.snapshot)
			return
		}
		s.refuseSnapshot(fmt.Errorf("%w: the snapshot at height %d has %d entries, which do not begin with this validator's %d entries; keep its data directory",
			consensus.ErrForked, offered.GetHeight(), offered.GetLogSize(), own.GetLogSize()))
	}
	switch size := own.GetLogSize(); {
	case download.snapshot.Height <= s.config.Finalized.GetHeight():
		s.target = nil
	case size == 0, s.hasOwnLogExpired(size, download.ledger):
		conclude(true)
	case size >= offered.GetLogSize():
		conclude(bytes.Equal(own.GetLogRoot(), offered.GetLogRoot()))
	default:
		request := &pb.ProveConsistencyRequest{FirstSize: size, SecondSize: offered.GetLogSize()}
		var err error
		s.transfer.fetch(&pb.SyncRequest{Body: &pb.SyncRequest_Consistency{Consistency: request}}, func(response *pb.SyncResponse) bool {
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
