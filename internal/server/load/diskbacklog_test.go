package load

import (
	"slices"
	"strconv"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// testHotWindowBytes leaves 3000 bytes to undecided proposals.
const testHotWindowBytes, testShardBytes = 8000, 10

func fillBacklog(backlog *DiskBacklog, domain, client string) (byteCount int64) {
	for ; backlog.CheckProposal(domain, client, testHotWindowBytes) == nil; byteCount += testShardBytes {
		backlog.AddBytes(domain, client, testShardBytes)
	}
	return byteCount
}

func TestBacklogOfOneDomainLeavesRoomForAnother(t *testing.T) {
	var backlog DiskBacklog
	if first, second := fillBacklog(&backlog, "first", "client"), fillBacklog(&backlog, "second", "client"); first != 2400 || second != 480 {
		t.Errorf("the domains hold %d and %d bytes, expected 2400 and 480", first, second)
	}
	backlog.AddBytes("second", "client", -testShardBytes)
	require.NoError(t, backlog.CheckProposal("second", "client", testHotWindowBytes))
	require.ErrorIs(t, backlog.CheckProposal("first", "client", testHotWindowBytes), ErrOverloaded)
}

// V5-382
func TestBacklogOfOneClientLeavesRoomForOthersOfItsDomain(t *testing.T) {
	var backlog DiskBacklog
	var byteCounts []int64
	for index := range 40 {
		byteCounts = append(byteCounts, fillBacklog(&backlog, "domain", strconv.Itoa(index)))
	}
	expected := slices.Concat([]int64{2400, 300}, slices.Repeat([]int64{testShardBytes}, 30), make([]int64, 8))
	if !slices.Equal(byteCounts, expected) {
		t.Errorf("the clients hold %v bytes, expected %v", byteCounts, expected)
	}
	require.NoError(t, backlog.CheckProposal("other", "0", testHotWindowBytes))
}
