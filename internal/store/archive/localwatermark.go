package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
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
// It does so only once for owner, because that record does not cover later signatures.
func MigrateWatermark(bucket Bucket, logID signing.Digest, owner *pb.Validator) error {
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
	if _, err = bucket.Get(key); errors.Is(err, fs.ErrNotExist) {
		err = bucket.Put(key, record)
	}
	if err != nil {
		return err
	}
	return bucket.Put(markerKey, []byte{0})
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
	directoryKeys, err := bucket.List("")
	return err == nil && !slices.ContainsFunc(directoryKeys, func(directoryKey string) bool {
		if !strings.HasPrefix(directoryKey, formatLogKey(logID)) {
			return false
		}
		_, err := bucket.Get(path.Join(directoryKey, watermarkName))
		return !errors.Is(err, fs.ErrNotExist)
	})
}
