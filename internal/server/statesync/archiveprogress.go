package statesync

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ReadArchiveProgress returns the archive's progress in a stored snapshot of any epoch, or nil if that has no readable one.
func ReadArchiveProgress(storedParts [][]byte) *pb.ArchiveProgress {
	queue := &pb.ShardRepairQueue{}
	if len(storedParts) == 0 || signing.Unmarshal(storedParts[len(storedParts)-1], queue) != nil {
		return nil
	}
	return queue.GetArchive()
}
