package statesync

import (
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Only the validator that downloads a snapshot compares two logs. It announces a refusal, so that the holders of the other log report it too.

// peerRefusalLifetime ends a refusal for a missing proof that the peer no longer repeats.
const peerRefusalLifetime = 4 * proofRefusalInterval

var errUnproven = errors.New("the log has a second history, or the object stores are unreadable, or retention has deleted the hashes; check it with 'declog audit --receipt' (docs/operations/backup.md)")

type peerRefusal struct {
	isForked   bool
	receivedAt time.Duration
}

// refuseSnapshot reports cause here and at the peers. A proven fork also stops the replica.
func (s *Snapshots) refuseSnapshot(cause error) {
	s.refusal = cause
	s.config.Logger.Error("refusing a certified snapshot", "error", cause)
	refusal := &pb.SnapshotRefusal{IsForked: errors.Is(cause, consensus.ErrForked)}
	request := &pb.SyncRequest{Body: &pb.SyncRequest_SnapshotRefusal{SnapshotRefusal: refusal}}
	s.config.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
	if refusal.GetIsForked() {
		s.config.Halt(cause)
	}
}

func (s *Snapshots) recordPeerRefusal(peer int, refusal *pb.SnapshotRefusal) {
	wasReported := s.checkPeerRefusals() != nil
	s.peerRefusals[peer] = peerRefusal{isForked: refusal.GetIsForked(), receivedAt: s.config.GetElapsed()}
	if err := s.checkPeerRefusals(); err != nil && (!wasReported || refusal.GetIsForked()) {
		s.config.Logger.Error("peers refuse a certified snapshot", "error", err)
	}
}

// CheckRefusals returns the cause for which this validator or an honest peer refuses a snapshot, or nil.
func (s *Snapshots) CheckRefusals() error {
	if s.target != nil && s.refusal != nil {
		return s.refusal
	}
	return s.checkPeerRefusals()
}

func (s *Snapshots) checkPeerRefusals() error {
	forkedCount, unprovenCount := 0, 0
	for _, refusal := range s.peerRefusals {
		if refusal.isForked {
			forkedCount++
		} else if s.config.GetElapsed()-refusal.receivedAt < peerRefusalLifetime {
			unprovenCount++
		}
	}
	switch byzantineCount := s.config.Log.ByzantineCount; {
	case forkedCount > byzantineCount:
		return fmt.Errorf("%w: %d validators have entries that a certified snapshot lacks", consensus.ErrForked, forkedCount)
	case forkedCount+unprovenCount > byzantineCount:
		return fmt.Errorf("%d validators have no proof that a certified snapshot extends their entries: %w", forkedCount+unprovenCount, errUnproven)
	default:
		return nil
	}
}
