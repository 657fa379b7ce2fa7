package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This file connects the consensus core to the safety file and the watermark.

// SafetyFile is a safety.File, which documents the methods.
type SafetyFile interface {
	GetInitialState() (state *pb.SafetyState, minHeight uint64)
	Save(*pb.SafetyState) error
	Discard() error
}

// restoreSafetyFile gives consensus what earlier runs have recorded outside the data directory.
func (r *Replica) restoreSafetyFile() {
	r.safetyWriter = &safetyWriter{environment: r.environment}
	r.watermark = &watermark{
		environment: r.environment, bucket: r.config.Bucket, memory: cmp.Or(r.config.WatermarkMemory, &WatermarkMemory{}),
		owner: safety.Owner{LogID: r.config.Log.ID, Name: r.config.Log.Validators[r.config.Self].GetName()}, readError: errReadInProgress,
		requiresSignature: isUnsignedHeightInherited(r.config.Log, r.config.Self),
	}
	if r.config.IsReadOnly {
		return
	}
	state, minHeight := r.config.SafetyFile.GetInitialState()
	r.core.RestoreSafetyFile(state)
	r.holdState(state)
	setMinHeight := func() {
		height, err := r.watermark.getMinHeight()
		r.core.SetMinHeight(max(height, minHeight), err)
		r.core.DistrustMinHeightAbove(max(r.watermark.memory.height, minHeight))
	}
	r.watermark.onRead = func() {
		setMinHeight()
		r.Tick()
	}
	setMinHeight()
	r.watermark.startRead()
}

// runWhenPersisted syncs the data directory and the safety file in parallel, and runs callback after both.
// The file cannot get ahead of all disks, because a quorum has stored each block whose certificate it holds.
func (r *Replica) runWhenPersisted(effect consensus.Persist, callback func()) {
	pendingCount, startedAt := 2, r.environment.GetElapsed()
	finishWrite := func() {
		if pendingCount--; pendingCount == 0 {
			callback()
		}
	}
	switch file := r.config.SafetyFile; {
	case effect.FileState != nil:
		r.safetyWriter.saveState(file, effect.FileState, finishWrite)
	case effect.MaySign:
		r.safetyWriter.runWrite(file.Discard, finishWrite)
	default:
		finishWrite()
	}
	r.snapshots.RunWhenDurable(func() {
		r.environment.RecordStepSince(trace.VoterLogSync, startedAt)
		finishWrite()
	})
}

// checkRecovery returns the reason for which the replica signs nothing, or nil.
func (r *Replica) checkRecovery() error {
	if r.haltCause != nil {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, r.haltCause)
	}
	if err := r.core.CheckFork(); err != nil {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, addHaltRemedy(err))
	}
	err := r.core.CheckRecovery()
	if err == nil && r.core.GetStatus().IsTermAbandoned {
		err = r.core.CheckSafetyFile()
	}
	if errors.Is(err, consensus.ErrNoSafetyFile) {
		return fmt.Errorf("%w: %w; start the other validators, or if too few have a safety file, see 'declog format --help'", ingress.ErrUnavailable, err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, err)
	}
	return nil
}
