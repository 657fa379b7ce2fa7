package shadow

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxQueueLength = 1024
	// maxSampleAge keeps the retrievals in the hot tier, and the attestations about as fresh as they were for the judge in force.
	maxSampleAge = 2 * time.Minute
)

type sample struct {
	index      uint64
	proposalID signing.Digest
	// rank is uniform from 0 to below 1, and the same at all validators. A client cannot choose it, because it covers the index and the ledger time.
	rank      float64
	decidedAt time.Time
}

func newSample(proposalID signing.Digest, entry *pb.Entry) sample {
	position := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.GetIndex()), uint64(entry.GetLedgerTimeMs()))
	digest := signing.Hash("shadow-sample", proposalID[:], position)
	return sample{
		index: entry.GetIndex(), proposalID: proposalID, decidedAt: time.UnixMilli(entry.GetLedgerTimeMs()),
		rank: float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32),
	}
}

func (s sample) isExpired(now time.Time) bool { return now.Sub(s.decidedAt) > maxSampleAge }

// sampleQueue is in descending order of rank, and yields the lowest rank first. Validators whose candidates are too slow for
// the sample therefore drop mostly the same entries. The report needs several verdicts on one entry.
type sampleQueue []sample

// pushSample returns the number of samples that it drops.
func (q *sampleQueue) pushSample(added sample) (droppedCount int) {
	position, _ := slices.BinarySearchFunc(*q, added, func(a, b sample) int { return cmp.Compare(b.rank, a.rank) })
	if len(*q) < maxQueueLength {
		*q = slices.Insert(*q, position, added)
		return 0
	}
	if position > 0 {
		copy(*q, (*q)[1:position])
		(*q)[position-1] = added
	}
	return 1
}

func (q *sampleQueue) dropExpired(now time.Time) (droppedCount int) {
	length := len(*q)
	*q = slices.DeleteFunc(*q, func(s sample) bool { return s.isExpired(now) })
	return length - len(*q)
}

func (q *sampleQueue) popSample() (next sample, isFound bool) {
	if len(*q) == 0 {
		return sample{}, false
	}
	next, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return next, true
}
