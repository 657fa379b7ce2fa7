package load

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestBacklogOfOneDomainLeavesRoomForAnother(t *testing.T) {
	const hotWindowBytes, shardBytes = 8000, 10
	var backlog DiskBacklog
	fillDomain := func(domain string) (byteCount int64) {
		for ; backlog.CheckDomain(domain, hotWindowBytes) == nil; byteCount += shardBytes {
			backlog.AddBytes(domain, shardBytes)
		}
		return byteCount
	}
	if first, second := fillDomain("first"), fillDomain("second"); first != 2400 || second != 480 {
		t.Errorf("the domains hold %d and %d bytes, expected 2400 and 480", first, second)
	}
	backlog.AddBytes("second", -shardBytes)
	require.NoError(t, backlog.CheckDomain("second", hotWindowBytes))
	require.ErrorIs(t, backlog.CheckDomain("first", hotWindowBytes), ErrOverloaded)
}
