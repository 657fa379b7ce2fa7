package consensus

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

type observedBlock struct {
	id         signing.Digest
	block      *pb.Block
	proposedAt time.Duration
	// checkpoint is set when the block is finalized.
	checkpoint *pb.Checkpoint
}

type validatorView struct {
	validator int
	view      view
}

// checker asserts the invariants from the effects alone. Its records outlive crashes and lost disks.
type checker struct {
	cluster *cluster
	// blocks is indexed by the digest that a vote for the block signs.
	blocks map[signing.Digest]*observedBlock
	// finalized is indexed by height-1.
	finalized []*observedBlock
	votes     map[validatorView]signing.Digest
	proposals map[view]signing.Digest
	// minVotingTerm holds, by validator, the term after the last one for which it signed a timeout.
	minVotingTerm map[int]uint64
	// trace hashes the time and node of every signature and finalization.
	trace signing.Digest
}

func newChecker(c *cluster) *checker {
	return &checker{
		cluster: c, blocks: map[signing.Digest]*observedBlock{}, votes: map[validatorView]signing.Digest{},
		proposals: map[view]signing.Digest{}, minVotingTerm: map[int]uint64{},
	}
}

func (k *checker) extendTrace(node *simulatedNode, digest signing.Digest) {
	k.trace = signing.Hash("trace", k.trace[:], encodeUint64(uint64(k.cluster.now)), encodeUint64(uint64(node.validator)), digest[:])
}

func (k *checker) recordBlock(id signing.Digest, block *pb.Block) *observedBlock {
	key := k.cluster.committee.BuildBlockVoteMessage(id)
	if k.blocks[key] == nil {
		k.blocks[key] = &observedBlock{id: id, block: block, proposedAt: k.cluster.now}
	}
	return k.blocks[key]
}

func findSyncedState(disk simulatedDisk) *pb.SafetyState {
	for _, record := range slices.Backward(disk.records[:disk.syncedCount]) {
		if record.state != nil {
			return record.state
		}
	}
	return nil
}

func hasSyncedBlock(disk simulatedDisk, header *pb.BlockHeader) bool {
	for _, record := range slices.Backward(disk.records[:disk.syncedCount]) {
		if proto.Equal(record.block.GetHeader(), header) {
			return true
		}
	}
	return false
}

func (k *checker) checkSignature(node *simulatedNode, message signing.Digest) {
	k.extendTrace(node, message)
	if committee := k.cluster.committee; node.core != nil && message == committee.BuildBallotVoteMessage(node.core.voter.votedID, node.getBallotDigest()) {
		message = committee.BuildBlockVoteMessage(node.core.voter.votedID)
	}
	voted, t := k.blocks[message], k.cluster.t
	if voted == nil || !node.isHonest() {
		return
	}
	header := voted.block.GetHeader()
	key := validatorView{node.validator, getView(header)}
	if previous, hasVoted := k.votes[key]; hasVoted && previous != voted.id {
		t.Fatalf("validator %d voted for two blocks in view %v", node.validator, key.view)
	}
	k.votes[key] = voted.id
	if key.view.term < k.minVotingTerm[node.validator] {
		t.Fatalf("validator %d voted in view %v after its timeout", node.validator, key.view)
	}
	parentView := getView(voted.block.GetParentCertificate().GetHeader())
	if len(k.finalized) > 0 {
		finalView := getView(k.finalized[len(k.finalized)-1].block.GetHeader())
		if key.view.term > finalView.term && finalView.isAfter(parentView) {
			t.Fatalf("validator %d voted in view %v for a parent below the finalized view %v", node.validator, key.view, finalView)
		}
	}
	state := findSyncedState(node.disk)
	lockedView := getView(state.GetCertificates().GetHighestCertificate().GetHeader())
	if key.view.isAfter(getView(state.GetVotedView())) || parentView.isAfter(lockedView) || !hasSyncedBlock(node.disk, header) {
		t.Fatalf("validator %d voted in view %v before the block and the safety state were durable", node.validator, key.view)
	}
}

func (k *checker) checkBroadcast(node *simulatedNode, message *pb.ConsensusMessage) {
	if !node.isHonest() {
		return
	}
	if header := message.GetProposal().GetBlock().GetHeader(); header != nil {
		id := signing.HashBlockHeader(header)
		if previous, hasProposed := k.proposals[getView(header)]; hasProposed && previous != id {
			k.cluster.t.Fatalf("validator %d proposed two blocks in view %v", node.validator, getView(header))
		}
		k.proposals[getView(header)] = id
	}
	if timeout := message.GetTimeout(); timeout != nil {
		term := timeout.GetComplaintCertificate().GetTerm()
		durable := findSyncedState(node.disk).GetCertificates().GetComplaintCertificate()
		if durable == nil || durable.GetTerm() != term {
			k.cluster.t.Fatalf("validator %d sent a timeout for term %d before it was durable", node.validator, term)
		}
		if timeout.GetSignature() != nil {
			k.minVotingTerm[node.validator] = max(k.minVotingTerm[node.validator], term+1)
		}
	}
}

func (k *checker) checkFinalized(node *simulatedNode, id signing.Digest, block *pb.Block) {
	k.extendTrace(node, id)
	t, height := k.cluster.t, block.GetHeader().GetHeight()
	if expected := node.executed.Checkpoint.GetHeight() + 1; height != expected {
		t.Fatalf("validator %d finalized height %d, expected %d", node.validator, height, expected)
	}
	if height > uint64(len(k.finalized)) {
		if err := VerifyBlock(k.cluster.committee, block); err != nil {
			t.Fatalf("validator %d finalized an invalid block at height %d: %v", node.validator, height, err)
		}
		final := k.recordBlock(id, block)
		final.checkpoint = executeBlock(node.executed.Checkpoint, id)
		k.finalized = append(k.finalized, final)
	}
	if expected := k.finalized[height-1].id; id != expected {
		t.Fatalf("fork: validator %d finalized %s at height %d, another %s", node.validator, id, height, expected)
	}
}

func (k *checker) checkCertified(node *simulatedNode, certificate *pb.QuorumCertificate) {
	t, checkpoint := k.cluster.t, certificate.GetHeader().GetCheckpoint()
	height := checkpoint.GetHeight()
	if executedHeight := node.executed.Checkpoint.GetHeight(); height < node.certifiedHeight || height > executedHeight {
		t.Fatalf("validator %d received a checkpoint at height %d, expected %d to %d", node.validator, height, node.certifiedHeight, executedHeight)
	}
	if height > 0 && !proto.Equal(checkpoint, k.finalized[height-1].checkpoint) {
		t.Fatalf("validator %d received a certificate for a wrong checkpoint at height %d", node.validator, height)
	}
}
