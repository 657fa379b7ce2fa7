package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"path"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The functions in this file prepare a watermark directory before a replica starts. They block.

// FormatLocalWatermarkKey names owner, because validators whose keys share a directory also share the default watermark directory.
func FormatLocalWatermarkKey(logID signing.Digest, owner *pb.Validator) string {
	return path.Join(formatLogKey(logID)+formatOwnerSuffix(owner), watermarkName)
}

func formatMigrationMarkerKey(logID signing.Digest, owner *pb.Validator) string {
	return formatWatermarkKey(logID) + ".migrated" + formatOwnerSuffix(owner)
}

// MigrateWatermark copies the record of a release before protocol version 3, which named no owner, and leaves it for other validators.
// It does so only once for owner, because that record does not cover later signatures. Later calls only raise an existing copy.
func MigrateWatermark(bucket Bucket, logID signing.Digest, owner *pb.Validator, isReinstalled bool) error {
	key, markerKey := FormatLocalWatermarkKey(logID, owner), formatMigrationMarkerKey(logID, owner)
	_, err := bucket.Get(markerKey)
	isMigrated := err == nil
	if !isMigrated && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := raiseToOwnerlessRecord(bucket, logID, key, isMigrated, isReinstalled); err != nil && !errors.Is(err, errCorruptObject) {
		return err
	}
	if isMigrated {
		return nil
	}
	encoded, err := bucket.Get(formatWatermarkKey(logID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err = bucket.Get(key); errors.Is(err, fs.ErrNotExist) {
		err = copyOwnerlessRecord(bucket, logID, key, encoded, isReinstalled)
	}
	if err != nil {
		return err
	}
	return bucket.Put(markerKey, []byte{0})
}

// raiseToOwnerlessRecord raises an existing record at key, because the earlier release may have run again after a failed upgrade.
// If the validator isReinstalled, the result is a lower bound as in copyOwnerlessRecord, unless that form would drop recorded votes.
func raiseToOwnerlessRecord(bucket Bucket, logID signing.Digest, key string, isMigrated, isReinstalled bool) error {
	ownerless, isStored, err := readWatermarkRecord(bucket, formatWatermarkKey(logID))
	if !isStored {
		return err
	}
	record, isStored, err := readWatermarkRecord(bucket, key)
	// After a migration, height 0 is a first start that an operator has declared since. It must survive a restart.
	if !isStored || record.height >= ownerless.height || isMigrated && record.height == 0 {
		return err
	}
	record.isLowerBound = record.isLowerBound || isReinstalled && record.lastVote == VotePosition{}
	record.height = ownerless.height
	return writeWatermark(bucket, key, record)
}

// copyOwnerlessRecord writes the encoded record to key. It may be another validator's, and it was written after the votes.
// So it is only a lower bound if the validator isReinstalled, or if another owner has voted since the upgrade.
// If both the data is gone and another owner has a higher record, the validator's own record counts as lost.
func copyOwnerlessRecord(bucket Bucket, logID signing.Digest, key string, encoded []byte, isReinstalled bool) error {
	record, _, err := readWatermarkRecord(bucket, formatWatermarkKey(logID))
	if errors.Is(err, errCorruptObject) {
		return bucket.Put(key, encoded)
	} else if err != nil {
		return err
	}
	highest, _, err := mergeLocalRecords(bucket, logID)
	if err != nil || isReinstalled && highest.height > record.height {
		return err
	}
	record.isLowerBound = isReinstalled || highest.lastVote != VotePosition{}
	return writeWatermark(bucket, key, record)
}

// mergeLocalRecords merges the records of the log in bucket, of all owners. An unreadable one counts as the highest possible.
func mergeLocalRecords(bucket Bucket, logID signing.Digest) (merged watermarkRecord, hasRecord bool, err error) {
	directoryKeys, err := bucket.List("")
	for _, directoryKey := range directoryKeys {
		if !strings.HasPrefix(directoryKey, formatLogKey(logID)) {
			continue
		}
		record, isStored, readErr := readWatermarkRecord(bucket, path.Join(directoryKey, watermarkName))
		if readErr != nil {
			record, isStored = watermarkRecord{height: math.MaxUint64, lastVote: VotePosition{math.MaxUint64}}, true
		}
		merged, hasRecord = merged.mergeRecord(record), hasRecord || isStored
	}
	return merged, hasRecord, err
}

// CreateWatermark records that owner has signed nothing in the log, or nothing above its lower bound, unless bucket has an intact record.
func CreateWatermark(bucket Bucket, logID signing.Digest, owner *pb.Validator) error {
	key := FormatLocalWatermarkKey(logID, owner)
	record, isStored, err := readWatermarkRecord(bucket, key)
	if isStored && !record.isLowerBound || err != nil && !errors.Is(err, errCorruptObject) {
		return err
	}
	return writeWatermark(bucket, key, watermarkRecord{height: record.height})
}

// CheckWatermarkIsWritable writes the record of owner again or, if it has none, another key.
func CheckWatermarkIsWritable(bucket Bucket, logID signing.Digest, owner *pb.Validator) error {
	key := FormatLocalWatermarkKey(logID, owner)
	record, err := bucket.Get(key)
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(bucket.Put(key+".probe", []byte{0}), bucket.Delete(key+".probe"))
	} else if err != nil {
		return err
	}
	return bucket.Put(key, record)
}

// LacksOwnWatermark reports whether bucket has neither a record of owner nor one that MigrateWatermark has yet to consider.
func LacksOwnWatermark(bucket Bucket, logID signing.Digest, owner *pb.Validator) bool {
	isAbsent := func(key string) bool {
		_, err := bucket.Get(key)
		return errors.Is(err, fs.ErrNotExist)
	}
	return isAbsent(FormatLocalWatermarkKey(logID, owner)) && (isAbsent(formatWatermarkKey(logID)) || !isAbsent(formatMigrationMarkerKey(logID, owner)))
}

// LacksWatermark reports whether bucket is known to have no record of the log, of any owner.
func LacksWatermark(bucket Bucket, logID signing.Digest) bool {
	_, hasRecord, err := mergeLocalRecords(bucket, logID)
	return err == nil && !hasRecord
}
