package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

func newWatermarkDirectory() Bucket { return storage.NewObjectDirectory(vfs.NewMem(), "/watermarks") }

func (v *virtualCluster) loadWatermark(validator int, local Bucket) *Watermark {
	watermark := LoadWatermark(v.services[validator].env.Config, local, nil, func() {})
	v.runFor(time.Second)
	return watermark
}

func TestValidatorsKeepSeparateRecordsInASharedWatermarkDirectory(t *testing.T) {
	t.Parallel()
	v, _ := newSharedBucketCluster(t)
	local := newWatermarkDirectory()
	current, stale := v.loadWatermark(0, local), v.loadWatermark(1, local)
	current.Raise(100)
	v.runFor(time.Second)
	stale.Raise(10)
	v.runFor(time.Second)
	if height := v.loadWatermark(0, local).local.storedRecord.height; height != 100 {
		t.Errorf("the local record of validator 0 has height %d, expected 100", height)
	}
	if !v.loadWatermark(2, local).IsLocalCopyMissing() {
		t.Error("validator 2 takes the record of another validator for its own")
	}
}

func TestRecordWithoutAnOwnerIsMigratedOnceForEachValidator(t *testing.T) {
	t.Parallel()
	v, _ := newSharedBucketCluster(t)
	local, log := newWatermarkDirectory(), v.cluster.fixture.Log
	require.NoError(t, writeWatermark(local, formatWatermarkKey(log.ID), watermarkRecord{height: 7}))
	for index, owner := range log.Validators {
		require.NoError(t, MigrateWatermark(local, log.ID, owner, false))
		if height, err := v.loadWatermark(index, local).GetLoadedHeight(); height != 7 || err != nil {
			t.Errorf("validator %d loaded height %d with error %v, expected 7", index, height, err)
		}
		require.NoError(t, local.Delete(FormatLocalWatermarkKey(log.ID, owner)))
		require.NoError(t, MigrateWatermark(local, log.ID, owner, false))
		if !v.loadWatermark(index, local).IsLocalCopyMissing() {
			t.Errorf("the record of the earlier release replaced a lost record of validator %d", index)
		}
	}
}

func TestLocalRecordsDoNotReplaceAnUnreadObjectStore(t *testing.T) {
	t.Parallel()
	v, bucket := newSharedBucketCluster(t)
	v.services[0].env.Bucket = unreadableBucket{bucket}
	_, err := v.loadWatermark(0, newWatermarkDirectory()).GetLoadedHeight()
	require.ErrorContains(t, err, "the object store is down")
}

type epochRecordRefusingBucket struct{ Bucket }

func (b epochRecordRefusingBucket) Put(key string, data []byte) error {
	if strings.HasSuffix(key, epochRecordSuffix) {
		return errors.New("bad sector")
	}
	return b.Bucket.Put(key, data)
}

func TestFailedWriteOfTheEpochRecordIsReported(t *testing.T) {
	t.Parallel()
	v, _ := newSharedBucketCluster(t)
	watermark := v.loadWatermark(0, epochRecordRefusingBucket{newWatermarkDirectory()})
	watermark.Raise(5)
	v.runFor(time.Second)
	require.ErrorContains(t, watermark.GetWriteError(), "bad sector")
}

func TestVoteWithoutEntriesDoesNotWaitForTheRecordOfItsTerm(t *testing.T) {
	t.Parallel()
	v, _ := newSharedBucketCluster(t)
	local := newWatermarkDirectory()
	watermark, vote, isReleased := v.loadWatermark(0, local), VotePosition{1, 9}, false
	watermark.Raise(5)
	v.runFor(time.Second)
	if watermark.RunWhenRecorded(5, VotePosition{}, vote, false, func() { isReleased = true }); !isReleased {
		t.Error("the vote waits for a write of the watermark")
	}
	v.runFor(time.Second)
	if _, lastVote := v.loadWatermark(0, local).GetRecordedVotes(); lastVote != vote {
		t.Errorf("the recorded vote is %v, expected %v", lastVote, vote)
	}
}

func TestMigratedLowerBoundCountsAsLostUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	v, _ := newSharedBucketCluster(t)
	local, log := newWatermarkDirectory(), v.cluster.fixture.Log
	checkRecord := func(validator int, expectedHeight uint64, isLowerBound bool) *Watermark {
		t.Helper()
		watermark := v.loadWatermark(validator, local)
		height, err := watermark.GetLoadedHeight()
		if err != nil || height != expectedHeight || watermark.IsLocalCopyMissing() != isLowerBound || watermark.IsLocalCopyLowerBound() != isLowerBound || watermark.IsLocalCopyAbsent() {
			t.Errorf("validator %d loaded %+v with error %v, expected height %d and isLowerBound %t", validator, watermark.local.storedRecord, err, expectedHeight, isLowerBound)
		}
		return watermark
	}
	require.NoError(t, writeWatermark(local, formatWatermarkKey(log.ID), watermarkRecord{height: 7}))
	for _, owner := range log.Validators[:2] {
		require.NoError(t, MigrateWatermark(local, log.ID, owner, true))
		require.NoError(t, MigrateWatermark(local, log.ID, owner, false))
	}
	watermark := checkRecord(0, 7, true)
	watermark.SetMinLocalRecord(9, VotePosition{1})
	watermark.Raise(7)
	v.runFor(time.Second)
	checkRecord(0, 7, true)
	watermark.Raise(9)
	v.runFor(time.Second)
	checkRecord(0, 9, false)

	checkRecord(1, 7, true)
	require.NoError(t, CreateWatermark(local, log.ID, log.Validators[1]))
	checkRecord(1, 7, false)
}

func TestLogSizeIsRecordedWithTheNextVoteOrAfterADelay(t *testing.T) {
	t.Parallel()
	v, _ := newSharedBucketCluster(t)
	local := newWatermarkDirectory()
	watermark := v.loadWatermark(0, local)
	checkLogSizeAfter := func(duration time.Duration, expected uint64) {
		t.Helper()
		v.runFor(duration)
		if record, _, err := readWatermarkRecord(local, watermark.local.key); err != nil || record.logSize != expected {
			t.Errorf("the record is %+v with error %v, expected logSize %d", record, err, expected)
		}
	}
	watermark.Raise(5)
	watermark.RaiseLogSize(2)
	checkLogSizeAfter(logSizeWriteDelay/4, 0)
	watermark.RunWhenRecorded(6, VotePosition{1}, VotePosition{1}, false, func() {})
	watermark.RaiseLogSize(3)
	checkLogSizeAfter(logSizeWriteDelay/4, 2)
	checkLogSizeAfter(logSizeWriteDelay, 3)
}
