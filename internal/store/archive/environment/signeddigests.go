package environment

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

// This file keeps a signed copy of the digests in the object store, so that a validator with an empty data directory
// verifies its objects without peers. All functions of Environment block, and are safe for concurrent use.
//
//	object = record of each of format.SegmentsPerDirectory segments | signature of the object's key and the records
//
// Invariants:
//
//  1. A signed record states that the holder of the current key has built or proven an object with that digest, which
//     has no zeros for a lost bundle. That stays true, so a replay of an earlier copy proves nothing false.
//  2. A signed record can only save a proof. An object that differs from it is still proven with peers, and the record
//     enters the data directory only after a full read of its object has matched it.
const signedRecordBytes = format.SegmentsPerDirectory * digestRecordBytes

// directoryQueue holds the numbers of the directories whose signed digests may be outdated. It is safe for concurrent
// use.
type directoryQueue struct {
	mutex   sync.Mutex
	numbers format.NumberSet
}

func (q *directoryQueue) AddDirectory(directory uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.numbers = q.numbers.AddNumbers(directory)
}

func (q *directoryQueue) TakeNewest() (directory uint64, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.numbers.IsEmpty() {
		return 0, false
	}
	directory = q.numbers.GetBounds().End - 1
	q.numbers = q.numbers.RemoveNumber(directory)
	return directory, true
}

func (e *Environment) FormatSignedDigestsKey(directory uint64) string {
	suffix := format.FormatOwnerSuffix(e.Log.Validators[e.Self])
	return fmt.Sprintf("%s/digests%s/%09d", format.FormatLogKey(e.Log.ID), suffix, directory)
}

func (e *Environment) buildDigestsMessage(key string, records []byte) signing.Digest {
	return signing.Scope{LogID: e.Log.ID}.BuildMessage("object-digests", []byte(key), records)
}

// loadSignedDigests returns zeros if the object is absent, or lacks this validator's signature.
func (e *Environment) loadSignedDigests(directory uint64) (records []byte, err error) {
	key, committee := e.FormatSignedDigestsKey(directory), e.Log.Committee
	object, err := e.Bucket.Get(key)
	if err == nil && len(object) == signedRecordBytes+signing.SignatureSize {
		records = object[:signedRecordBytes]
		if committee.Verifier.Verify(signing.Claim{
			Key: committee.Keys[e.Self], Message: e.buildDigestsMessage(key, records), Signature: object[len(records):],
		})[0] {
			return records, nil
		}
	}
	if objectstore.IsLoss(err) || storage.IsReadFault(err) {
		err = nil
	}
	return make([]byte, signedRecordBytes), err
}

// IsDigestSigned also returns false if the object store refuses the read.
func (e *Environment) IsDigestSigned(digest ObjectDigest) bool {
	records, _ := e.loadSignedDigests(digest.segmentNumber / format.SegmentsPerDirectory)
	return bytes.Equal(selectRecord(records, digest.segmentNumber), digest.record[:])
}

// ReadDirectoryDigests returns the records that the data directory has.
func (e *Environment) ReadDirectoryDigests(directory uint64) (records []byte) {
	file, _ := e.readDigests(directory * format.SegmentsPerDirectory)
	return file[:signedRecordBytes]
}

// PutSignedDigests adds the nonzero records to the signed ones, and removes those of zeroFilled.
func (e *Environment) PutSignedDigests(
	directory uint64, records []byte, zeroFilled format.NumberSet,
) (isChanged bool, err error) {
	signed, err := e.loadSignedDigests(directory)
	if err != nil {
		return false, err
	}
	numbers := format.MakeDirectoryRange(directory)
	for number := numbers.First; number < numbers.End; number++ {
		if record := selectRecord(records, number); zeroFilled.Contains(number) {
			clear(record)
		} else if format.IsZeroFilled(record) {
			copy(record, selectRecord(signed, number))
		}
	}
	if bytes.Equal(records, signed) {
		return false, nil
	}
	key := e.FormatSignedDigestsKey(directory)
	return true, e.uploadIfRetained(numbers.End-1, func() error {
		return e.Bucket.Put(key, append(records, e.Signer.Sign(e.buildDigestsMessage(key, records))...))
	})
}
