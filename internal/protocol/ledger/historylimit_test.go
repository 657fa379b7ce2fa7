package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestWriteHistoryStaysWithinItsKeyLimit(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const maxKeyCount, writeCount = 400_000, 3 * keyShardCount * journalBucketRecords
	getKey := func(timeMs int64) conflictKey { return bundle.ComputeFingerprint(fmt.Append(nil, timeMs)) }
	var c conflictState
	forgottenMs := c.setBoundedWrite(keyRecord{key: getKey(0), value: 2 * writeCount}, 0, 0, maxKeyCount)
	for nowMs := int64(1); nowMs <= writeCount; nowMs++ {
		forgottenMs = c.setBoundedWrite(keyRecord{key: getKey(nowMs), value: nowMs}, forgottenMs, nowMs, maxKeyCount)
		if c.history.pageRecordCount > maxKeyCount {
			t.Fatalf("the history grows to %d keys, the limit is %d", c.history.pageRecordCount, maxKeyCount)
		}
	}
	if writeCount-forgottenMs < maxKeyCount/2 {
		t.Errorf("the history covers only the last %d writes, expected at least %d", writeCount-forgottenMs, maxKeyCount/2)
	}
	requireEqual(t, "date of the postdated write", c.history.findRecord(getKey(0)).value, 2*writeCount)
	for timeMs := forgottenMs + 1; timeMs <= writeCount; timeMs++ {
		if value := c.history.findRecord(getKey(timeMs)).value; value != timeMs {
			t.Fatalf("the write at %d ms has the date %d, although only those up to %d are forgotten", timeMs, value, forgottenMs)
		}
	}
}
