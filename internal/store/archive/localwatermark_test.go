package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

const upgradeHeight = 12

// upgradeFixture runs the watermark of validator 0, which was migrated at upgradeHeight, in virtual time.
type upgradeFixture struct {
	*virtualCluster
	localBucket Bucket
	config      Config
}

func newUpgradeFixture(t *testing.T) upgradeFixture {
	t.Helper()
	v, _ := newSharedBucketCluster(t)
	f := upgradeFixture{v, newWatermarkDirectory(), v.services[0].env.Config}
	f.writeOwnerlessRecords(t, upgradeHeight)
	f.startValidator(t, false)
	return f
}

// writeOwnerlessRecords records height in both locations as d22e779 does.
func (f upgradeFixture) writeOwnerlessRecords(t *testing.T, height uint64) {
	t.Helper()
	for _, bucket := range []Bucket{f.localBucket, f.config.Bucket} {
		require.NoError(t, writeWatermark(bucket, formatWatermarkKey(f.config.Log.ID), watermarkRecord{height: height}))
	}
}

func (f upgradeFixture) startValidator(t *testing.T, isReinstalled bool) *Watermark {
	t.Helper()
	require.NoError(t, MigrateWatermark(f.localBucket, f.config.Log.ID, f.config.Log.Validators[0], isReinstalled))
	return f.loadWatermark(0, f.localBucket)
}

func (f upgradeFixture) recordVote(t *testing.T, height uint64, entryVote, lastVote VotePosition) {
	t.Helper()
	watermark, isRecorded := f.loadWatermark(0, f.localBucket), false
	watermark.Raise(height)
	watermark.RunWhenRecorded(height, entryVote, lastVote, false, func() { isRecorded = true })
	if f.runFor(time.Second); !isRecorded {
		t.Fatalf("the vote at height %d was not recorded", height)
	}
}

func TestRecordsThatTheEarlierReleaseReadsCoverVotesAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	const entryHeight = upgradeHeight + 7
	f := newUpgradeFixture(t)
	f.recordVote(t, entryHeight, VotePosition{1}, VotePosition{1})
	var ownerlessHeight uint64
	for _, bucket := range []Bucket{f.localBucket, f.config.Bucket} {
		record, _, err := readWatermarkRecord(bucket, formatWatermarkKey(f.config.Log.ID))
		require.NoError(t, err)
		ownerlessHeight = max(ownerlessHeight, record.height)
	}
	var violation error
	if ownerlessHeight < entryHeight {
		violation = fmt.Errorf("d22e779 reads height %d, expected at least %d", ownerlessHeight, entryHeight)
	}
	knownbug.ExpectFailure(t, "FE1", violation)
}

func TestDataOfAnAbandonedUpgradeIsNoWitness(t *testing.T) {
	t.Parallel()
	f := newUpgradeFixture(t)
	f.recordVote(t, upgradeHeight, VotePosition{}, VotePosition{1})
	f.writeOwnerlessRecords(t, upgradeHeight+15)
	var violation error
	if watermark := f.startValidator(t, true); !watermark.IsLocalCopyMissing() {
		violation = fmt.Errorf("the validator is a witness once the abandoned chain's empty blocks reach height %d", require.Value(watermark.GetLoadedHeight()))
	}
	knownbug.ExpectFailure(t, "FE2", violation)
}

func TestDeclaredFirstStartSurvivesARestartAfterAVote(t *testing.T) {
	t.Parallel()
	const entryHeight = upgradeHeight - 5
	for name, isOwnerlessRecordDeleted := range map[string]bool{"ownerless record deleted": true, "ownerless record kept": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newUpgradeFixture(t)
			log := f.config.Log
			require.NoError(t, f.localBucket.Delete(FormatLocalWatermarkKey(log.ID, log.Validators[0])))
			if isOwnerlessRecordDeleted {
				require.NoError(t, f.localBucket.Delete(formatWatermarkKey(log.ID)))
			}
			require.NoError(t, CreateWatermark(f.localBucket, log.ID, log.Validators[0]))
			f.recordVote(t, entryHeight, VotePosition{1}, VotePosition{1})
			var violation error
			if height := f.startValidator(t, true).local.storedRecord.height; height != entryHeight {
				violation = fmt.Errorf("the local record has height %d after a restart, expected %d", height, entryHeight)
			}
			if isOwnerlessRecordDeleted {
				require.NoError(t, violation)
			} else {
				knownbug.ExpectFailure(t, "FE3", violation)
			}
		})
	}
}

func TestEarlyUpgradeInASharedWatermarkDirectoryRemainsAWitness(t *testing.T) {
	t.Parallel()
	f := newUpgradeFixture(t)
	if f.startValidator(t, true).IsLocalCopyMissing() {
		t.Fatal("the validator is no witness although the ownerless record is unchanged")
	}
	f.writeOwnerlessRecords(t, upgradeHeight+7)
	var violation error
	if watermark := f.startValidator(t, true); watermark.IsLocalCopyMissing() {
		violation = fmt.Errorf("the validator has signed nothing since its upgrade, but its record %+v makes it no witness", watermark.local.storedRecord)
	}
	knownbug.ExpectFailure(t, "FE4", violation)
}
