package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FirstStartFileName names the marker by which an operator lets a validator without a watermark create one.
const FirstStartFileName = "first-start"

// ErrRolledBack means that no validator has the end of the history. Continuing would give old indexes to new entries.
var ErrRolledBack = errors.New("refusing to begin a second history")

var errReadOnly = fmt.Errorf("%w: it runs with --read-only", ingress.ErrUnavailable)

// loadWatermark keeps consensus from signing until it knows how far earlier runs have come.
func (r *Replica) loadWatermark() {
	isPredated, hasSafetyState := predatesWatermark(r.config.Recovered.Safety), r.config.Recovered.Safety != nil
	updateCore := func() {
		height, err := r.watermark.GetLoadedHeight()
		if r.config.IsReadOnly {
			height = math.MaxUint64
		}
		entryVote, lastVote := r.watermark.GetRecordedVotes()
		r.core.SetWatermark(consensus.Watermark{
			Height: height, LogSize: r.watermark.GetRecordedLogSize(), EntryVote: entryVote, LastVote: lastVote, IsIncomplete: err != nil,
			Local: r.classifyLocalRecord(isPredated, hasSafetyState), IsReadOnly: r.config.IsReadOnly,
		})
	}
	r.watermark = archive.LoadWatermark(newArchiveConfig(r.config), r.config.WatermarkBucket, r.config.WatermarkMemory, func() {
		updateCore()
		r.Tick()
	})
	updateCore()
}

// predatesWatermark reports whether the release that wrote state may have left no watermark.
// Version 1 had none, and version 2 wrote the first one with the first entry.
func predatesWatermark(state *pb.SafetyState) bool {
	header := state.GetCertificates().GetHighestCertificate().GetHeader()
	return header.GetVersion() == 1 || header.GetVersion() == 2 && header.GetCheckpoint().GetLogSize() == 0
}

func (r *Replica) classifyLocalRecord(isPredated, hasSafetyState bool) consensus.LocalRecord {
	switch {
	case r.watermark.IsLocalCopyCorrupt() && r.watermark.HasEpochRecord():
		return consensus.RecordEpochsOnly
	case r.watermark.IsLocalCopyCorrupt() && hasSafetyState:
		return consensus.RecordCorrupt
	case r.watermark.IsLocalCopyInitial(), r.watermark.IsLocalCopyAbsent() && isPredated:
		return consensus.RecordAssumed
	case r.watermark.IsLocalCopyLowerBound():
		return consensus.RecordLowerBound
	case r.watermark.IsLocalCopyMissing():
		return consensus.RecordMissing
	default:
		return consensus.RecordPresent
	}
}

// trackVote returns the checkpoint that the local watermark must cover before the replica signs voted, which may be nil.
// Blocks without entries do not raise it, so they outdate no backup.
func (r *Replica) trackVote(voted *pb.Checkpoint) *pb.Checkpoint {
	minHeight, _ := r.core.GetMinRecord()
	replacesLostRecord := r.votedCheckpoint.GetHeight() < minHeight && voted.GetHeight() >= minHeight
	if r.votedCheckpoint == nil || voted.GetLogSize() > r.votedCheckpoint.GetLogSize() || voted.GetEpochEnd() != nil || replacesLostRecord {
		r.votedCheckpoint = voted
	}
	return r.votedCheckpoint
}

// resetVotedLogSize follows the end of a term. A later one certifies its unfinalized entries, or others in their place, at a greater height.
func (r *Replica) resetVotedLogSize() {
	if r.votedCheckpoint.GetHeight() > r.finalized.GetHeight() {
		r.votedCheckpoint = &pb.Checkpoint{Height: r.votedCheckpoint.GetHeight(), EpochEnd: r.votedCheckpoint.GetEpochEnd()}
	}
}

// runAfterWatermark runs callback once the local watermark covers checkpoint, a result of trackVote, and a vote on entries that waits for effect.
// A receipt or an epoch proof thus implies the watermarks of a quorum.
func (r *Replica) runAfterWatermark(checkpoint *pb.Checkpoint, effect consensus.Persist, callback func()) {
	if checkpoint == nil {
		callback()
		return
	}
	entryVote, lastVote := effect.GetVotePositions()
	r.watermark.SetMinLocalRecord(r.core.GetMinRecord())
	r.watermark.RunWhenRecorded(checkpoint.GetHeight(), entryVote, lastVote, checkpoint.GetEpochEnd() != nil, callback)
}

// checkWatermark returns the reason for which the watermark holds up recovery, or nil.
func (r *Replica) checkWatermark() error {
	if r.config.IsReadOnly {
		return errReadOnly
	}
	if _, err := r.core.CheckWatermark(); err != nil {
		return fmt.Errorf("%w: %w; it waits for a validator that has the rest", ingress.ErrUnavailable, err)
	}
	if _, err := r.watermark.GetLoadedHeight(); err != nil && !r.core.GetStatus().IsRecovered {
		return fmt.Errorf("%w: it has not read its watermark: %w", ingress.ErrUnavailable, err)
	}
	if err := r.core.CheckWitnesses(); err != nil && !r.watermark.IsLocalCopyMissing() {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, err)
	} else if err != nil {
		return fmt.Errorf("%w: it has no watermark, and %w; create the empty file %s in its watermark_directory and restart it, "+
			"but only if its key has never signed in this log, or its data is current, such as a backup from after the cluster's last stop (docs/operations/backup.md)", ingress.ErrUnavailable, err, FirstStartFileName)
	}
	return nil
}

// stopIfWatermarkFails stops a replica that cannot write its watermark, or whose log ends below it.
func (r *Replica) stopIfWatermarkFails() {
	if err := r.watermark.GetLocalError(); err != nil {
		r.environment.Fail(fmt.Errorf("watermark_directory: %w", err))
	}
	if isFinal, err := r.core.CheckWatermark(); isFinal && !r.config.IsReadOnly && !r.config.HasLaterMembers {
		r.config.Fail(fmt.Errorf("%w: %w; if validators joined after this copy was taken, start them first and then restart this one; "+
			"otherwise restore a later copy of the data directories, read this one with --read-only, or read the archive with 'declog recover'", ErrRolledBack, err))
	}
}
