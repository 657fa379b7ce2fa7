package node

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/store/safety"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// LocateSafetyFile returns the location of the named validator's safety file.
func (c *Config) LocateSafetyFile(fileSystem vfs.FS, logID signing.Digest, name string) safety.Location {
	return safety.Location{FS: fileSystem, Directory: c.GetWatermarkDirectory(), Owner: safety.Owner{LogID: logID, Name: name}}
}

// checkWatermarkDisk returns an error while the watermark directory is stalled.
func (n *node) checkWatermarkDisk() error {
	if err := n.watermarkQueue.checkProgress(); err != nil {
		return fmt.Errorf("watermark_directory: %w", err)
	}
	return nil
}

// openQueuedSafetyFile is openSafetyFile for a session, whose end a stalled disk must not delay. A read-only node has no file.
func (n *node) openQueuedSafetyFile(ctx context.Context, dataState *pb.SafetyState) (queuedSafetyFile, error) {
	if n.config.IsReadOnly {
		return queuedSafetyFile{}, nil
	}
	if err := n.checkWatermarkDisk(); err != nil {
		n.logger.Error("the replica waits for a stalled disk", "error", err)
	}
	file := queuedSafetyFile{runOperation: func(operation func() error) error { return n.watermarkQueue.runOperation(ctx, operation) }}
	err := file.runOperation(func() (err error) {
		file.File, err = n.openSafetyFile(dataState)
		return err
	})
	if err != nil {
		return queuedSafetyFile{}, fmt.Errorf("watermark_directory: %w", err)
	}
	return file, nil
}

// openSafetyFile also deletes the key's blank safety file, which takes effect only if the validator never had another one here.
func (n *node) openSafetyFile(dataState *pb.SafetyState) (*safety.File, error) {
	location := n.config.LocateSafetyFile(n.fileSystem, n.log.ID, n.record.GetName())
	file, err := safety.Open(location, n.log, dataState)
	if err != nil {
		return nil, err
	}
	isTaken, err := n.config.takeBlankSafetyFile(n.key)
	if err != nil {
		n.logger.Warn("ignoring a blank safety file that the validator cannot delete", "error", err)
	}
	if isTaken && location.IsEmpty() && !hasVoted(dataState) {
		return safety.Create(location, n.log, safety.NewState(n.log))
	}
	if state, _ := file.GetInitialState(); state == nil {
		n.logger.Warn("the safety file is missing or corrupt, so the validator signs nothing until enough peers confirm the history", "path", location.GetPath())
	}
	return file, nil
}

// hasVoted reports whether the owner of state has completed a recovery, after which it may have signed.
func hasVoted(state *pb.SafetyState) bool { return state.GetVotedView().GetRound() > 0 }

// queuedSafetyFile runs the writes of a safety file through a diskQueue.
type queuedSafetyFile struct {
	*safety.File
	runOperation func(func() error) error
}

func (f queuedSafetyFile) Save(state *pb.SafetyState) error {
	return f.runOperation(func() error { return f.File.Save(state) })
}

func (f queuedSafetyFile) Discard() error { return f.runOperation(f.File.Discard) }
