package read

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxCachedBlockBytes bounds the size of the blocks that a ballotChecker holds.
const maxCachedBlockBytes = 32 << 20

// ballotChecker finds the decisions whose ballots cannot be proved without a deleted block. The proof of a ballot's
// group needs the IDs of all attempts that the group names, also of those below the decision's first_height.
type ballotChecker struct {
	// firstHeight is the first block that retention has kept.
	firstHeight uint64
	verifier    *verify.Verifier
	// hasDeletedPosition tells, by height, whether a statement in the block names an attempt below firstHeight.
	hasDeletedPosition map[uint64]bool
	reader             ballot.Reader
	// decodedCount counts the decodings of blocks.
	decodedCount int
	// cachedBlocks holds blocks by height, because consecutive entries have their ballots in nearly the same blocks.
	cachedBlocks     map[uint64]*pb.Block
	cachedBlockBytes int
}

func newBallotChecker(env *environment.Environment, firstHeight uint64) *ballotChecker {
	return &ballotChecker{firstHeight: firstHeight, verifier: verify.New(env.Log), hasDeletedPosition: map[uint64]bool{}, cachedBlocks: map[uint64]*pb.Block{}}
}

func (c *ballotChecker) loadBlock(r *Reader, height uint64) (*pb.Block, error) {
	if block := c.cachedBlocks[height]; block != nil {
		return block, nil
	}
	block, err := r.GetBlock(height)
	if err != nil {
		return nil, err
	}
	size := proto.Size(block)
	if c.cachedBlockBytes += size; c.cachedBlockBytes > maxCachedBlockBytes {
		c.cachedBlocks, c.cachedBlockBytes = map[uint64]*pb.Block{}, size
	}
	c.cachedBlocks[height] = block
	return block, nil
}

// lacksBallots requires that the configuration of the entry is retained, and that checkpoint covers the entry.
func (c *ballotChecker) lacksBallots(r *Reader, entry []byte, checkpoint *pb.QuorumCertificate) (bool, error) {
	_, height := format.FindDependencies(entry)
	if height < c.firstHeight {
		return true, nil
	}
	for lastHeight := format.FindHeight(entry); height <= lastHeight; height++ {
		if err := c.examineBlock(r, height); err != nil {
			return false, err
		}
		if c.hasDeletedPosition[height] {
			return c.needsDeletedBlock(r, format.FindEntryIndex(entry), checkpoint)
		}
	}
	return false, nil
}

func (c *ballotChecker) examineBlock(r *Reader, height uint64) error {
	if _, isExamined := c.hasDeletedPosition[height]; isExamined {
		return nil
	}
	block, err := c.loadBlock(r, height)
	if err != nil {
		return err
	}
	c.hasDeletedPosition[height], c.decodedCount = false, c.decodedCount+1
	ballots, _ := ballot.DecodePayload(block.GetHeader().GetVersion(), block.GetPayload()) // No certificate uses what is malformed.
	for _, signed := range ballots {
		body, _ := ballot.Decode(signed)
		records, _ := c.reader.Read(body.GetStatements())
		for index := range records {
			if records[index].Position.Height < c.firstHeight {
				c.hasDeletedPosition[height] = true
				return nil
			}
		}
	}
	return nil
}

// needsDeletedBlock collects the ballots as a read does. A statement that the certificate does not need thus hides no entry.
func (c *ballotChecker) needsDeletedBlock(r *Reader, index uint64, checkpoint *pb.QuorumCertificate) (bool, error) {
	certificate, err := r.GetReceipt(index, checkpoint)
	if err != nil {
		return false, err
	}
	log, err := r.LoadConfiguration(certificate.GetEntry().GetConfiguration())
	if err != nil {
		return false, err
	}
	log.AttachExcerpt(certificate)
	var readErr error
	err = c.verifier.AttachBallots(certificate, func(height uint64) (*pb.Block, error) {
		if height < c.firstHeight { // The hot window may still have the block.
			return nil, format.ErrPruned
		}
		block, err := c.loadBlock(r, height)
		readErr, c.decodedCount = cmp.Or(readErr, err), c.decodedCount+1
		return block, err
	})
	return errors.Is(err, format.ErrPruned), readErr
}
