package environment

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This file keeps, in the data directory, the digest of each object that this validator has built or proven. An object's
// own checksum can be forged by whoever writes to the object store. The digests are derived data: an absent one costs
// a proof, and an outdated one a rebuild. All functions block, and are safe for concurrent use.
//
//	file   = record of each of format.SegmentsPerDirectory segments | CRC-32C
//	record = prefix of the header's root | prefix of the object's SHA-256
const (
	rootPrefixBytes   = 4
	digestRecordBytes = 32
	digestFileBytes   = format.SegmentsPerDirectory*digestRecordBytes + format.ChecksumBytes
)

// ObjectDigest is a record.
type ObjectDigest struct {
	segmentNumber uint64
	record        [digestRecordBytes]byte
}

func HashObject(segment *pb.Segment, object []byte) ObjectDigest {
	digest, hash := ObjectDigest{segmentNumber: segment.GetNumber()}, sha256.Sum256(object)
	copy(digest.record[:rootPrefixBytes], format.GetHeaderRoot(segment))
	copy(digest.record[rootPrefixBytes:], hash[:])
	return digest
}

func formatDigestKey(segmentNumber uint64) string {
	return fmt.Sprintf("object-digests/%09d", segmentNumber/format.SegmentsPerDirectory)
}

// readDigests returns zeros for an absent or corrupt file. record is a part of file.
func (e *Environment) readDigests(segmentNumber uint64) (file, record []byte) {
	file, _ = e.Store.GetRationaleSpool().Get(formatDigestKey(segmentNumber))
	if len(file) != digestFileBytes || !format.HasValidChecksum(file) {
		file = make([]byte, digestFileBytes)
	}
	return file, selectRecord(file, segmentNumber)
}

func selectRecord(records []byte, segmentNumber uint64) []byte {
	return records[segmentNumber%format.SegmentsPerDirectory*digestRecordBytes:][:digestRecordBytes]
}

// CompareDigest ignores the record of another build of the segment.
func (e *Environment) CompareDigest(digest ObjectDigest) (isRecorded, isEqual bool) {
	_, record := e.readDigests(digest.segmentNumber)
	return bytes.HasPrefix(record, digest.record[:rootPrefixBytes]), bytes.Equal(record, digest.record[:])
}

// HasDigest reports whether a digest of this validator's object of segment is recorded.
func (e *Environment) HasDigest(segment *pb.Segment) bool {
	isRecorded, _ := e.CompareDigest(HashObject(segment, nil))
	return isRecorded
}

func (e *Environment) RecordDigest(digest ObjectDigest) {
	e.digestMutex.Lock()
	defer e.digestMutex.Unlock()
	defer e.OutdatedDigests.AddDirectory(digest.segmentNumber / format.SegmentsPerDirectory)
	file, record := e.readDigests(digest.segmentNumber)
	if bytes.Equal(record, digest.record[:]) {
		return
	}
	copy(record, digest.record[:])
	format.WriteChecksum(file)
	if err := e.Store.GetRationaleSpool().Put(formatDigestKey(digest.segmentNumber), file); err != nil {
		e.Logger.Warn("the digest of an archived object is not stored", "segment", digest.segmentNumber, "error", err)
	}
}

// DeleteDigests deletes the files and the signed object that have segmentNumber. A remaining one only takes space.
func (e *Environment) DeleteDigests(segmentNumber uint64) {
	_ = e.Store.GetRationaleSpool().Delete(formatDigestKey(segmentNumber))
	_ = e.Store.GetRationaleSpool().Delete(formatVersionsKey(segmentNumber / format.SegmentsPerDirectory))
	_ = e.Bucket.Delete(e.FormatSignedDigestsKey(segmentNumber / format.SegmentsPerDirectory))
}
