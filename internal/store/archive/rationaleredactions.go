package archive

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// lateVoteBlocks follow the block of a decision, and have nearly all votes on it that were in flight.
const lateVoteBlocks = 64

func getVoteHeights(entry *pb.Entry) numberRange {
	return numberRange{entry.GetDecision().GetFirstHeight(), entry.GetHeight() + 1}
}

// redactedVotes is the result of getVoteHeights for a redacted entry.
type redactedVotes struct {
	numberRange
	redactionIndex uint64
}

func (v redactedVotes) addLateVotes() numberRange {
	return numberRange{v.first, v.end + lateVoteBlocks}
}

// getRedactionsEnd returns the value of RationaleShard.redactions_end_index for a part with firstAttemptHeight and without the votes in ranges.
func getRedactionsEnd(ranges []redactedVotes, firstAttemptHeight uint64) (endIndex uint64) {
	for _, votes := range ranges {
		if votes.end > firstAttemptHeight {
			endIndex = max(endIndex, votes.redactionIndex+1)
		}
	}
	return endIndex
}

// isShardWithheld reports whether the part of shard may have a vote in ranges.
func isShardWithheld(shard *pb.RationaleShard, ranges []redactedVotes) bool {
	return shard.GetRedactionsEndIndex() < getRedactionsEnd(ranges, shard.GetFirstAttemptHeight())
}

// listRedactedHeights omits the entries that retention has deleted.
func (r *Reader) listRedactedHeights(redacted []*pb.WithheldBundle) (ranges []redactedVotes, err error) {
	_, firstIndex := r.catalog.getFirstRetained()
	for _, withheld := range redacted {
		index := withheld.GetBundle().GetEntryIndex()
		if index < firstIndex {
			continue
		}
		heights, isCached := r.env.redactedHeights.Load(index)
		if !isCached {
			entry, err := r.GetEntry(index)
			if err != nil {
				return nil, err
			}
			heights = getVoteHeights(entry)
			r.env.redactedHeights.Store(index, heights)
		}
		ranges = append(ranges, redactedVotes{heights.(numberRange), withheld.GetBundle().GetRedactionIndex()})
	}
	return ranges, nil
}

// findRedactedHeights returns segment number, and the results of listRedactedHeights that may have votes in it.
// A vote can be ordered any number of blocks after its attempt.
func (r *Reader) findRedactedHeights(number uint64, redacted []*pb.WithheldBundle) (*pb.Segment, []redactedVotes, error) {
	segment, err := r.findSegmentByNumber(number)
	if err != nil {
		return nil, nil, err
	}
	ranges, err := r.listRedactedHeights(redacted)
	return segment, slices.DeleteFunc(ranges, func(heights redactedVotes) bool { return heights.first >= segment.GetEndHeight() }), err
}

// listRedactedSegments returns the numbers of the sealed segments from the first attempt of an entry of redacted to its lateVoteBlocks.
func (r *Reader) listRedactedSegments(redacted []*pb.WithheldBundle) (numbers []uint64, err error) {
	ranges, err := r.listRedactedHeights(redacted)
	if err != nil {
		return nil, err
	}
	firstNumber, _ := r.catalog.getFirstRetained()
	first, err := r.findSegmentByNumber(firstNumber)
	if err != nil {
		return nil, err
	}
	for _, heights := range ranges {
		overlapping, err := r.listSegmentsByHeights(numberRange{max(heights.first, first.GetFirstHeight()), heights.addLateVotes().end})
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, overlapping...)
	}
	return numbers, nil
}

// collectRedactedDigests returns the rationale digests of the votes in segment on the attempts at the heights of ranges.
func (r *Reader) collectRedactedDigests(segment *pb.Segment, ranges []redactedVotes) (digests map[string]bool, firstErr error) {
	var reader ballot.Reader
	digests = map[string]bool{}
	for height := segment.GetFirstHeight(); height < segment.GetEndHeight(); height++ {
		block, err := r.GetBlock(height)
		firstErr = cmp.Or(firstErr, err) // The loop goes on, so that all missing units are fetched at once.
		ballots, _ := ballot.DecodePayload(block.GetPayload())
		for _, signed := range ballots {
			body, _ := ballot.Decode(signed) // The rationaleArchiver skips what is malformed too.
			records, _ := reader.Read(body.GetStatements())
			for index, record := range records {
				if slices.ContainsFunc(ranges, func(heights redactedVotes) bool { return heights.contains(record.Position.Height) }) {
					digests[string(reader.GetRationaleDigest(&records[index]))] = true
				}
			}
		}
	}
	return digests, firstErr
}
