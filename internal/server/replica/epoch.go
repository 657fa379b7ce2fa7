package replica

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// lingerBlocks is the number of block intervals for which a replica keeps running after it has the proof of the next
// epoch. The leader's next proposal takes the proof to the others, and waiting clients get their receipts.
const lingerBlocks = 3

// ErrLaterEpoch means that the store has been used in an epoch whose proof is lost. Start again with that proof.
var ErrLaterEpoch = errors.New("data directory belongs to a later epoch")

var errEpochEnding = fmt.Errorf("%w: %w", ErrUnavailable, ledger.ErrEpochEnding)

func (r *Replica) hasEpochEnded() bool {
	return r.chain.speculated == nil && r.ledger.GetNextMembership() != nil
}

// endEpoch takes a certificate of the ledger's last checkpoint.
func (r *Replica) endEpoch(certificate *pb.QuorumCertificate) {
	proof := &pb.EpochProof{Membership: r.ledger.GetNextMembership(), Certificate: certificate}
	r.config.Scheduler.RunAfter(lingerBlocks*r.getBlockInterval(), func() { r.config.EndEpoch(proof) })
}

// runWhenDurable is runAfterSync, but at the end of an epoch it also waits until the last snapshot is saved.
// Votes wait for it, so the existence of an epoch's proof implies that a quorum has the state from which it starts.
func (s *snapshots) runWhenDurable(callback func()) {
	if s.hasEpochEnded() && s.durableHeight < s.getFinalizedHeight() {
		s.blocked = append(s.blocked, callback)
	} else {
		s.syncer.runAfterSync(callback)
	}
}

func (s *snapshots) recordDurable(snapshot *ledger.Snapshot) {
	s.durableHeight, s.durableLogSize = max(s.durableHeight, snapshot.Height), max(s.durableLogSize, snapshot.LogSize)
	blocked := s.blocked
	s.blocked = nil
	for _, callback := range blocked {
		s.runWhenDurable(callback)
	}
}

// verifyBlock checks a block of any epoch under the committee of that epoch.
func (r *Replica) verifyBlock(block *pb.Block) error {
	start := r.config.Log.FindEpoch(block.GetHeader().GetEpoch())
	if start == nil {
		return fmt.Errorf("block is of unknown epoch %d", block.GetHeader().GetEpoch())
	}
	return consensus.VerifyBlock(start.Committee, block)
}

// Departed is a validator that the last membership change removed. It serves its shards to the committee.
type Departed struct {
	evidence *evidence.Service
	archive  *archive.Service
}

// StartDeparted uses the log, store, bucket, scheduler, network and logger of config. Self is an index in Log.ListPeers.
func StartDeparted(config Config) *Departed {
	return &Departed{archive: archive.NewService(newArchiveConfig(config), nil), evidence: evidence.NewService(evidence.Config{
		Log: config.Log, Self: config.Self, Scheduler: config.Scheduler, Network: config.Network, Store: config.Store, Logger: config.Logger,
	})}
}

// HandleMessage answers a request for a shard, and ignores all other messages.
func (d *Departed) HandleMessage(peer int, message *pb.PeerMessage) {
	if message.GetEvidence().GetPullRequest() != nil {
		d.evidence.HandleMessage(peer, message.GetEvidence())
	} else if message.GetArchive().GetReadRequest() != nil {
		d.archive.HandleMessage(peer, message.GetArchive())
	}
}

// HandleDisconnect does nothing, because a departed validator takes no part in ordering.
func (*Departed) HandleDisconnect(int) {}
