package storage

import (
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Store.castVotes is a second rationaleQueue, whose records leave in any order and only in memory.

const sequenceBytes = 8

// AppendCastVotes buffers votes with their texts. Once they are synced, ListCastVotes has them after a restart.
// It returns the argument of DeleteCastVotes.
func (s *Store) AppendCastVotes(votes *pb.CastVotes) (sequence uint64) {
	payload := make([]byte, sequenceBytes, sequenceBytes+proto.Size(votes))
	payload, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(payload, votes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.recordFailure(err)
	}
	sequence = uint64(s.log.getEnd())
	binary.BigEndian.PutUint64(payload, sequence)
	s.appendCastVotesRecord(payload)
	return sequence
}

// appendCastVotesRecord requires s.mutex.
func (s *Store) appendCastVotesRecord(payload []byte) {
	s.castVotes.applyRecord(kindCastVotes, s.appendBytes(kindCastVotes, nil, payload).address, payload)
}

// copyCastVotesForward appends again the records below endSegment. It requires s.mutex.
func (s *Store) copyCastVotesForward(endSegment uint32) {
	for _, stored := range s.castVotes.records {
		if stored.address.getSegment() < endSegment {
			s.appendCastVotesRecord(stored.payload)
		}
	}
}

// ListCastVotes iterates over the records and their sequences, oldest first. It does no I/O.
func (s *Store) ListCastVotes() iter.Seq2[uint64, *pb.CastVotes] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := slices.Clone(s.castVotes.records)
	return func(yield func(uint64, *pb.CastVotes) bool) {
		for _, stored := range records {
			votes := &pb.CastVotes{}
			if err := signing.Unmarshal(stored.payload[sequenceBytes:], votes); err != nil {
				s.logger.Error("skipped a record of votes that cannot be decoded", "error", err)
				s.DeleteCastVotes(stored.getSequence())
			} else if !yield(stored.getSequence(), votes) {
				return
			}
		}
	}
}

// DeleteCastVotes is not durable: Open can return the deleted record until a later snapshot is saved.
func (s *Store) DeleteCastVotes(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.castVotes
	index := slices.IndexFunc(queue.records, func(r queueRecord) bool { return r.getSequence() == sequence })
	if index >= 0 {
		queue.byteCount -= uint64(len(queue.records[index].payload))
		queue.records = slices.Delete(queue.records, index, index+1)
	}
}
