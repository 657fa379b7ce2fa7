package oldrationales

import (
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// cachedVoteBlocks exceeds the blocks for which a proposal is normally pending.
const cachedVoteBlocks = 4096

// oldVote locates a vote with a rationale.
type oldVote struct {
	height uint64
	// voter is an index in the epoch of the vote.
	voter  int
	digest signing.Digest
}

// orderedAttempt identifies an attempt of a block.
type orderedAttempt struct{ attemptID, proposalID signing.Digest }

// voteBlock is what an oldVoteFinder keeps of a block.
type voteBlock struct {
	attempts []orderedAttempt
	// ballots have a rationale and the valid signature of a voter in the custody of oldVoteFinder.custodian.
	ballots []*pb.Ballot
	// votes, by proposal ID, replaces ballots once their positions are resolved.
	votes map[signing.Digest][]oldVote
}

// oldVoteFinder finds the votes on an entry whose rationales are in the custody of one peer. It verifies each
// ballot and position, because a text that a forged one attributed to another entry would escape a redaction.
// It is not safe for concurrent use.
type oldVoteFinder struct {
	old       *Store
	custodian int
	blocks    *lru.Cache[uint64, *voteBlock]
}

func newOldVoteFinder(old *Store, custodian int) oldVoteFinder {
	blocks, _ := lru.New[uint64, *voteBlock](cachedVoteBlocks) // It fails only if the size is not positive.
	return oldVoteFinder{old: old, custodian: custodian, blocks: blocks}
}

// listVotes omits the blocks that retention has deleted.
func (f *oldVoteFinder) listVotes(r *read.Reader, entry *pb.Entry) (votes []oldVote, err error) {
	proposalID, heights := signing.HashProposal(entry.GetDecision().GetSignedProposal().GetProposal()), format.GetVoteHeights(entry)
	for height := heights.First; height < heights.End; height++ {
		block, err := f.loadBlock(r, height)
		if err == nil && len(block.ballots) > 0 {
			err = f.resolveVotes(r, block, height)
		}
		if err != nil {
			return nil, err
		}
		votes = append(votes, block.votes[proposalID]...)
	}
	return votes, nil
}

// loadBlock skips what is malformed, as the ledger does.
func (f *oldVoteFinder) loadBlock(r *read.Reader, height uint64) (*voteBlock, error) {
	if cached, isCached := f.blocks.Get(height); isCached {
		return cached, nil
	}
	stored, err := r.GetBlock(height)
	if err != nil && !errors.Is(err, format.ErrPruned) {
		return nil, err
	}
	// A vote from version 6 on counts only with a durable text.
	block, isOld := &voteBlock{}, stored.GetHeader().GetVersion() <= rules.LastVersion
	for _, signed := range ballot.ListBallots(stored) {
		body, attempts, err := ballot.DecodeWithBytes(signed, nil)
		for _, encoded := range attempts {
			block.attempts = append(block.attempts, orderedAttempt{signing.HashEncodedAttempt(encoded.Attempt), signing.HashEncodedProposal(encoded.Proposal)})
		}
		if err == nil && isOld && f.hasRationaleInCustody(r.Env.Log.FindEpoch(stored.GetHeader().GetEpoch()), signed, body) {
			block.ballots = append(block.ballots, body)
		}
	}
	f.blocks.Add(height, block)
	return block, nil
}

func (f *oldVoteFinder) hasRationaleInCustody(epoch *genesis.Log, signed *pb.SignedBallot, body *pb.Ballot) bool {
	if voter := int(body.GetValidator()); voter >= len(epoch.Validators) || !f.old.hasCustody(f.custodian, epoch.Validators[voter].GetName()) {
		return false
	}
	var reader ballot.Reader
	records, _ := reader.Read(body.GetStatements())
	if !slices.ContainsFunc(records, func(record ballot.Record) bool { return len(reader.GetRationaleDigest(&record)) > 0 }) {
		return false
	}
	_, err := ballot.Verify(epoch.Committee, signed)
	return err == nil
}

func (f *oldVoteFinder) resolveVotes(r *read.Reader, block *voteBlock, height uint64) error {
	votes := map[signing.Digest][]oldVote{}
	for _, body := range block.ballots {
		var reader ballot.Reader
		records, groups, _ := reader.ReadGroups(body)
		for _, group := range groups {
			members := records[group.Start:group.End]
			attemptIDs, proposalIDs := make([]signing.Digest, len(members)), make([]signing.Digest, len(members))
			for index, member := range members {
				if member.Position.Height == 0 || member.Position.Height >= height {
					continue
				}
				ordering, err := f.loadBlock(r, member.Position.Height)
				if err != nil {
					return err
				}
				if offset := int(member.Position.Offset); offset < len(ordering.attempts) {
					attemptIDs[index], proposalIDs[index] = ordering.attempts[offset].attemptID, ordering.attempts[offset].proposalID
				}
			}
			if !group.MatchesIDs(attemptIDs) {
				continue
			}
			for index, proposalID := range proposalIDs {
				if digest, err := signing.DecodeDigest(reader.GetRationaleDigest(&members[index])); err == nil {
					votes[proposalID] = append(votes[proposalID], oldVote{height, int(body.GetValidator()), digest})
				}
			}
		}
	}
	block.ballots, block.votes = nil, votes
	return nil
}
