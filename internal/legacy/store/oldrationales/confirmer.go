package oldrationales

import (
	"bytes"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// VoteConfirmer tells a departed validator whether it may serve a text. That one cannot read the archive, and misses later redactions.
type VoteConfirmer struct {
	old *Store
	// mutex guards findersByPeer and its values, which jobs use.
	mutex         sync.Mutex
	findersByPeer map[int]oldVoteFinder
}

func NewVoteConfirmer(old *Store) *VoteConfirmer {
	return &VoteConfirmer{old: old, findersByPeer: map[int]oldVoteFinder{}}
}

// ConfirmVote passes done whether the requested entry is not redacted, and has a vote in the custody of peer with the requested digest.
func (c *VoteConfirmer) ConfirmVote(peer int, request *pb.SegmentReadRequest, done func(isConfirmed bool)) {
	read.Run(c.old.readers, func(r *read.Reader) (*pb.Entry, error) {
		entry, err := r.GetEntry(request.GetOldRationaleEntryIndex())
		if err != nil || entry.GetDecision() == nil {
			return nil, err
		}
		votes, err := c.listVotes(r, peer, entry)
		if !slices.ContainsFunc(votes, func(vote oldVote) bool { return bytes.Equal(vote.digest[:], request.GetOldRationaleDigest()) }) {
			return nil, err
		}
		return entry, nil
	}, func(entry *pb.Entry, err error) {
		done(err == nil && entry != nil && !c.old.env.IsRedacted(signing.Marshal(entry)))
	})
}

func (c *VoteConfirmer) listVotes(r *read.Reader, peer int, entry *pb.Entry) ([]oldVote, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	finder, isFound := c.findersByPeer[peer]
	if !isFound {
		finder = newOldVoteFinder(c.old, peer)
		c.findersByPeer[peer] = finder
	}
	return finder.listVotes(r, entry)
}
