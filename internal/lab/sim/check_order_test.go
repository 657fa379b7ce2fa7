package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	pollInterval = 150 * time.Millisecond
	// maxCatchUpLag is the number of blocks by which a replica that counts as caught up may trail what was final
	// when it started: consensus tolerates four, and finality and checkpoints trail the chain by a few more.
	maxCatchUpLag = 12
)

// checker holds what the simulator has seen the replicas sign, finalize and serve.
type checker struct {
	*simulation
	verifier *verify.Verifier

	// blocks holds every proposed block by ID, and blocksByVote by the message that a vote for it signs.
	blocks, blocksByVote map[signing.Digest]*proposedBlock
	blocksByHeight       map[uint64][]*proposedBlock
	signedBlocks         map[signedView]signing.Digest
	// finalizedIDs holds the block of each height from 1 that an honest replica has finalized.
	finalizedIDs []signing.Digest

	// entries is the longest prefix of the log that an honest replica has served.
	entries      []*verify.Decision
	indexesByKey map[string]uint64
	// texts holds the rationales that the judges have given.
	texts map[judgedCase][]string
	// checkpoint certifies entries.
	checkpoint *pb.QuorumCertificate
}

type proposedBlock struct {
	id signing.Digest
	*pb.Block
}

type signedView struct {
	validator          int
	epoch, term, round uint64
}

// processObservation is the checker's state for one process.
type processObservation struct {
	// minHeight is the finalized height that the process must reach before it votes or answers.
	minHeight            uint64
	hasVoted, isCaughtUp bool
	height               uint64
	// readCount is the number of entries that a reader has taken from the process, and logSize the size of its last view.
	readCount, logSize uint64
}

func newChecker(s *simulation) *checker {
	return &checker{
		simulation: s, verifier: verify.New(s.log), texts: map[judgedCase][]string{},
		blocks: map[signing.Digest]*proposedBlock{}, blocksByVote: map[signing.Digest]*proposedBlock{},
		blocksByHeight: map[uint64][]*proposedBlock{}, signedBlocks: map[signedView]signing.Digest{}, indexesByKey: map[string]uint64{},
	}
}

func (c *checker) pollReplicas() {
	c.checkReplicas()
	c.runAfter(pollInterval, c.pollReplicas)
}

func (c *checker) checkReplicas() {
	for _, n := range c.nodes {
		if p := n.process; p != nil && !n.isByzantine {
			c.checkFinalizedChain(p)
			c.checkServedEntries(p)
		}
	}
}

func (c *checker) observeStart() processObservation {
	return processObservation{minHeight: uint64(max(len(c.finalizedIDs)-maxCatchUpLag, 0))}
}

// checkCatchUp runs after each callback. It fails if the process votes or answers while it is far behind.
func (c *checker) checkCatchUp(p *process) {
	o := &p.observation
	if o.isCaughtUp || p.isByzantine || p != p.process {
		return
	}
	view := p.replica.GetView()
	if !o.hasVoted && view == nil {
		return
	}
	height := p.replica.GetStatus().GetHeight()
	if view != nil {
		height, o.isCaughtUp = view.Certificate.GetHeader().GetCheckpoint().GetHeight(), true
	}
	if o.hasVoted = false; height < o.minHeight {
		c.failf("%v votes or answers before it has caught up: height %d, expected at least %d", p, height, o.minHeight)
	}
}

func (c *checker) observeMessage(p *process, message *pb.PeerMessage) {
	if block := message.GetConsensus().GetProposal().GetBlock(); block != nil {
		id := signing.HashBlockHeader(block.GetHeader())
		// A faulty leader can send one header with several payloads.
		if digest := signing.HashPayload(block.GetPayload()); c.blocks[id] == nil && slices.Equal(digest[:], block.GetHeader().GetPayloadDigest()) {
			proposed, height := &proposedBlock{id: id, Block: block}, block.GetHeader().GetHeight()
			c.blocks[id], c.blocksByVote[p.epoch.Committee.BuildBlockVoteMessage(id)] = proposed, proposed
			c.blocksByHeight[height] = append(c.blocksByHeight[height], proposed)
		}
		if !p.isByzantine {
			c.checkSingleBlockPerView(p, c.blocks[id])
			// A leader sends its own vote only in the certificate.
			signers, _ := validatorset.Decode(block.GetParentCertificate().GetSigners(), p.epoch.Committee.GetSize())
			if block.GetHeader().GetRound() > 1 && signers.Contains(p.self) {
				c.observeVote(p, c.blocks[signing.Digest(block.GetHeader().GetParentId())])
			}
		}
	}
	if vote := message.GetConsensus().GetVote(); vote != nil && !p.isByzantine {
		c.observeVote(p, c.blocks[signing.Digest(vote.GetBlockId())])
	}
	if signed := message.GetBallot(); signed != nil && !p.isByzantine {
		p.observation.hasVoted = true
		if id, err := signing.DecodeDigest(signed.GetVotedBlockId()); err == nil {
			c.observeVote(p, c.blocks[id])
		}
		c.checkShardsAreDurable(p, signed)
		c.checkRationaleShardsAreDurable(p, signed)
		c.checkVotesFollowCount(p, signed)
	}
}

// observeSignature recognizes only the votes that cover no ballot; observeMessage sees the others.
func (c *checker) observeSignature(p *process, message signing.Digest) {
	c.observeVote(p, c.blocksByVote[message])
}

func (c *checker) observeVote(p *process, block *proposedBlock) {
	if block != nil && !p.isByzantine && !p.isStopped {
		p.observation.hasVoted = true
		c.checkSingleBlockPerView(p, block)
		c.checkVoteIsDurable(p, block)
	}
}

func (c *checker) checkSingleBlockPerView(p *process, block *proposedBlock) {
	key := signedView{p.validator, block.GetHeader().GetEpoch(), block.GetHeader().GetTerm(), block.GetHeader().GetRound()}
	if earlier, hasSigned := c.signedBlocks[key]; hasSigned && earlier != block.id {
		c.failf("%v signed two blocks in term %d, round %d", p, key.term, key.round)
	}
	c.signedBlocks[key] = block.id
}

// recoverDurableState opens a copy of the disk as it would be after a power loss now.
func (c *checker) recoverDurableState(p *process) (*storage.Store, *storage.Recovered) {
	store, recovered, err := p.openStore(p.disk.cloneDurableState())
	if err != nil {
		c.failf("%v would not restart after a power loss: %v", p, err)
	}
	return store, recovered
}

func (c *checker) checkVoteIsDurable(p *process, block *proposedBlock) {
	if p.disk.hasDamage || !c.drawChance(c.durabilityCheckRate) {
		return
	}
	_, recovered := c.recoverDurableState(p)
	header, voted := block.GetHeader(), recovered.Safety.GetVotedView()
	if slices.Compare([]uint64{recovered.Safety.GetEpoch(), voted.GetTerm(), voted.GetRound()}, []uint64{header.GetEpoch(), header.GetTerm(), header.GetRound()}) < 0 {
		c.failf("%v voted in term %d, round %d before that was durable: the disk has view {%v}", p, header.GetTerm(), header.GetRound(), voted)
	}
	c.checkSafetyFileCoversVote(p.node, p.readDurableSafetyFile(), block.Block)
	// The replica can finalize the block and save a snapshot above it while the vote waits for the disk.
	isStored := slices.Contains(recovered.BlockIDs, block.id)
	if !isStored && header.GetHeight() > p.replica.GetStatus().GetHeight() {
		c.failf("%v voted for the block at height %d before the block was durable", p, header.GetHeight())
	}
}

func (c *checker) checkShardsAreDurable(p *process, signed *pb.SignedBallot) {
	records := require.Value(new(ballot.Reader).Read(require.Value(ballot.Decode(signed)).GetStatements()))
	records = slices.DeleteFunc(records, func(record ballot.Record) bool { return !record.Stored })
	if len(records) == 0 || p.disk.hasDamage || !c.drawChance(5*c.durabilityCheckRate) {
		return
	}
	store, _ := c.recoverDurableState(p)
	for _, record := range records {
		// Conflicting blocks can have different attempts at one position.
		isDurable := slices.ContainsFunc(c.blocksByHeight[record.Position.Height], func(block *proposedBlock) bool {
			attempts := ledger.DecodeBatch(block.GetPayload()).Attempts
			if int(record.Position.Offset) >= len(attempts) {
				return false
			}
			// A faulty leader's attempt can name a real root with another size, which no stored shard matches.
			isOwn, err := p.checkShard(store, p.epoch.GetEpoch(), attempts[record.Position.Offset].Attempt.GetEncoding())
			return isOwn && err == nil
		})
		if !isDurable {
			c.failf("%v acknowledged the shard at %+v before it was durable", p, record.Position)
		}
	}
}

// hasShard fails if the store returns a shard that does not match its root.
func (p *process) hasShard(store *storage.Store, epoch uint64, encoding *pb.Encoding) bool {
	isOwn, err := p.checkShard(store, epoch, encoding)
	if err != nil {
		p.failf("%v holds a wrong shard for root %x: %v", p, encoding.GetShardRoot(), err)
	}
	return isOwn
}

// checkShard returns an error if the store has a shard of the root that it should not have.
func (p *process) checkShard(store *storage.Store, epoch uint64, encoding *pb.Encoding) (isOwn bool, err error) {
	root, err := signing.DecodeDigest(encoding.GetShardRoot())
	if err != nil {
		return false, nil
	}
	shard, err := store.GetShard(root)
	if err != nil {
		return false, nil
	}
	layout := genesis.NewShardLayout(len(p.epoch.FindEpoch(epoch).Validators))
	coder := loadOrBuild(&coders, layout, func() *erasure.Coder { return require.Value(erasure.NewCoder(layout.Count, layout.DataCount)) })
	// A validator whose index has changed keeps its earlier shard until it has the new one.
	isOwn = int(shard.GetIndex()) == layout.GetShardIndex(p.self)
	if !isOwn && epoch == p.epoch.GetEpoch() {
		return false, fmt.Errorf("it has index %d", shard.GetIndex())
	}
	return isOwn, coder.VerifyShard(encoding, shard, int(shard.GetIndex()))
}

// checkFinalizedChain fails if the last block that the process finalized conflicts with any that another did.
func (c *checker) checkFinalizedChain(p *process) {
	height := p.replica.GetStatus().GetHeight()
	if height == p.observation.height {
		return
	}
	p.observation.height = height
	last, err := p.store.GetBlock(height)
	if err != nil {
		return // The block is in a gap.
	}
	knownCount := uint64(len(c.finalizedIDs))
	if height > knownCount {
		c.finalizedIDs = append(c.finalizedIDs, make([]signing.Digest, height-knownCount)...)
	}
	id := signing.HashBlockHeader(last.GetHeader())
	if c.blocks[id] == nil {
		c.failf("%v holds a wrong block at height %d: no leader proposed %s", p, height, id)
	}
	for ; height > knownCount; height-- {
		c.finalizedIDs[height-1], id = id, signing.Digest(c.blocks[id].GetHeader().GetParentId())
	}
	if height > 0 && c.finalizedIDs[height-1] != id {
		c.failf("fork: %v finalized block %s at height %d, another replica %s", p, id, height, c.finalizedIDs[height-1])
	}
}
