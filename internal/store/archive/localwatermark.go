package archive

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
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

// MigrateWatermark copies the record of a release before protocol version 3, which named no owner, and leaves it for other validators.
// It does so only once for owner, because that record does not cover later signatures. It copies nothing if the record
// may be only another validator's: if owner isReinstalled, and another owner in bucket has voted since the upgrade.
func MigrateWatermark(bucket Bucket, logID signing.Digest, owner *pb.Validator, isReinstalled bool) error {
	key, markerKey := FormatLocalWatermarkKey(logID, owner), formatWatermarkKey(logID)+".migrated"+formatOwnerSuffix(owner)
	if _, err := bucket.Get(markerKey); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	record, err := bucket.Get(formatWatermarkKey(logID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	isObsolete, err := hasHigherRecord(bucket, logID, record)
	if err != nil {
		return err
	}
	if !isObsolete || !isReinstalled {
		if _, err = bucket.Get(key); errors.Is(err, fs.ErrNotExist) {
			err = bucket.Put(key, record)
		}
	}
	if err != nil {
		return err
	}
	return bucket.Put(markerKey, []byte{0})
}

// hasHigherRecord reports whether bucket has a record of the log, of any owner, above the encoded record bound.
// Records begin with their big-endian height. Each is above nil.
func hasHigherRecord(bucket Bucket, logID signing.Digest, bound []byte) (bool, error) {
	directoryKeys, err := bucket.List("")
	if err != nil {
		return false, err
	}
	for _, directoryKey := range directoryKeys {
		if !strings.HasPrefix(directoryKey, formatLogKey(logID)) {
			continue
		}
		switch record, err := bucket.Get(path.Join(directoryKey, watermarkName)); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil || bound == nil || bytes.Compare(record, bound) > 0:
			return true, nil // An unreadable record may be higher.
		}
	}
	return false, nil
}

// CreateWatermark records that owner has signed nothing in the log, unless bucket has an intact record.
func CreateWatermark(bucket Bucket, logID signing.Digest, owner *pb.Validator) error {
	key := FormatLocalWatermarkKey(logID, owner)
	if _, isStored, err := readWatermarkRecord(bucket, key); isStored || err != nil && !errors.Is(err, errCorruptObject) {
		return err
	}
	return writeWatermark(bucket, key, watermarkRecord{})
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

// LacksWatermark reports whether bucket is known to have no record of the log, of any owner.
func LacksWatermark(bucket Bucket, logID signing.Digest) bool {
	hasRecord, err := hasHigherRecord(bucket, logID, nil)
	return err == nil && !hasRecord
}
