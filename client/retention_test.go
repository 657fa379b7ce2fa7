package client

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestFirstRetainedIndexCountsBackupsOfAnEarlierEpoch(t *testing.T) {
	status := &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{FirstRetainedIndex: 7}}
	for backupCount, expected := range []uint64{0, 0, 7} {
		survey := Survey{Epoch: &genesis.Log{ByzantineCount: 1}, Statuses: make([]*pb.GetStatusResponse, 4), backupStatuses: make([]*pb.GetStatusResponse, 4)}
		for index := range backupCount {
			survey.backupStatuses[index] = status
		}
		if actual := survey.GetFirstRetainedIndex(); actual != expected {
			t.Errorf("the first retained index is %d with %d backups, expected %d", actual, backupCount, expected)
		}
	}
}
