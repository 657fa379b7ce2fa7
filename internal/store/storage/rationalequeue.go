package storage

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
)

// maxRationaleQueueBytes holds more than a minute of one validator's rationales at peak load.
const maxRationaleQueueBytes = 32 << 20

// The payload of a kindQueuedRationale record has this layout:
//
//	sequence (8) | digest (32) | height (8) | is converted (1) | ciphertext
const (
	queuedDigestOffset     = 8
	queuedHeightOffset     = 40
	queuedFlagOffset       = 48
	queuedCiphertextOffset = 49
)

// QueuedRationale is an encrypted rationale that awaits its dispersal.
type QueuedRationale struct {
	// Digest is that of the text, and Height a block at which the proposal was pending.
	Digest signing.Digest
	Height uint64
	// IsConverted means that a release before protocol version 4 stored the text.
	IsConverted bool
	Ciphertext  []byte
}

// rationaleQueue is a FIFO queue in the write-ahead log, with a copy in memory. Each manifest's ScanStart precedes
// the queued records, so a start restores the queue without the index, and eviction cannot delete them.
type rationaleQueue struct {
	// records is in ascending order of sequence, which is the log's end at the first append of a record.
	records   []queueRecord
	byteCount uint64
}

type queueRecord struct {
	// address is that of the latest copy.
	address address
	payload []byte
}

func (r queueRecord) getSequence() uint64 { return binary.BigEndian.Uint64(r.payload) }

func (r queueRecord) getDigest() signing.Digest {
	return signing.Digest(r.payload[queuedDigestOffset:])
}

// applyRecord takes the records of the queue in the order of the log, and keeps payload.
func (q *rationaleQueue) applyRecord(kind recordKind, start address, payload []byte) {
	added := queueRecord{start, payload}
	position, isQueued := slices.BinarySearchFunc(q.records, added, func(a, b queueRecord) int { return cmp.Compare(a.getSequence(), b.getSequence()) })
	switch {
	case kind == kindDequeuedRationales:
		for ; len(q.records) > 0 && q.records[0].getSequence() <= added.getSequence(); q.records = q.records[1:] {
			q.byteCount, q.records[0] = q.byteCount-uint64(len(q.records[0].payload)), queueRecord{}
		}
	case isQueued:
		q.records[position] = added
	default:
		q.records, q.byteCount = slices.Insert(q.records, position, added), q.byteCount+uint64(len(payload))
	}
}

// findFirstAddress returns logEnd if the queue is empty.
func (q *rationaleQueue) findFirstAddress(logEnd address) address {
	for _, queued := range q.records {
		logEnd = min(logEnd, queued.address)
	}
	return logEnd
}

// appendQueueRecord requires s.mutex.
func (s *Store) appendQueueRecord(kind recordKind, payload []byte) {
	s.rationaleQueue.applyRecord(kind, s.appendBytes(kind, nil, payload).address, payload)
}

// copyQueuedRationalesForward appends again the records below endSegment. It requires s.mutex.
func (s *Store) copyQueuedRationalesForward(endSegment uint32) {
	for _, queued := range s.rationaleQueue.records {
		if queued.address.getSegment() < endSegment {
			s.appendQueueRecord(kindQueuedRationale, queued.payload)
		}
	}
}

// QueueRationale buffers a rationale. Once it is synced, it stays queued across restarts until DequeueRationales.
// It returns the argument of IsRationaleDequeued.
func (s *Store) QueueRationale(rationale QueuedRationale) (sequence uint64) {
	payload := append(make([]byte, queuedCiphertextOffset, queuedCiphertextOffset+len(rationale.Ciphertext)), rationale.Ciphertext...)
	copy(payload[queuedDigestOffset:], rationale.Digest[:])
	if binary.BigEndian.PutUint64(payload[queuedHeightOffset:], rationale.Height); rationale.IsConverted {
		payload[queuedFlagOffset] = 1
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence = uint64(s.log.getEnd())
	binary.BigEndian.PutUint64(payload, sequence)
	s.appendQueueRecord(kindQueuedRationale, payload)
	return sequence
}

// IsRationaleDequeued reports whether the record with sequence has left the queue. It does not block.
func (s *Store) IsRationaleDequeued(sequence uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.rationaleQueue.records) == 0 || s.rationaleQueue.records[0].getSequence() > sequence
}

// PeekRationales returns the oldest queued rationales, with at most maxBytes of ciphertext. It does not block.
func (s *Store) PeekRationales(maxBytes int) (rationales []QueuedRationale, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range s.rationaleQueue.records {
		payload := queued.payload
		if maxBytes -= len(payload) - queuedCiphertextOffset; maxBytes < 0 {
			return rationales, true
		}
		rationales = append(rationales, QueuedRationale{
			queued.getDigest(), binary.BigEndian.Uint64(payload[queuedHeightOffset:]), payload[queuedFlagOffset] != 0, payload[queuedCiphertextOffset:],
		})
	}
	return rationales, false
}

// DequeueRationales removes the oldest count rationales, at least one. A crash before the next sync queues them again.
func (s *Store) DequeueRationales(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appendQueueRecord(kindDequeuedRationales, s.rationaleQueue.records[count-1].payload[:queuedDigestOffset])
}

// IsRationaleQueued reports whether a text with digest awaits its dispersal. It does not block.
func (s *Store) IsRationaleQueued(digest signing.Digest) bool {
	return s.FindQueuedCiphertext(digest) != nil
}

// FindQueuedCiphertext returns the ciphertext of the queued record with digest, or nil. It does not block.
func (s *Store) FindQueuedCiphertext(digest signing.Digest) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range s.rationaleQueue.records {
		if queued.getDigest() == digest {
			return queued.payload[queuedCiphertextOffset:]
		}
	}
	return nil
}

// GetRationaleQueueUsage returns the used fraction of the queue's capacity. Callers queue nothing from 1 on. It does not block.
func (s *Store) GetRationaleQueueUsage() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return float64(s.rationaleQueue.byteCount) / float64(min(maxRationaleQueueBytes, s.hotBytes/(2*partitionsPerWindow)))
}
