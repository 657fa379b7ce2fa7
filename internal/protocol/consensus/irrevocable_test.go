package consensus

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestIrrevocableVoteCountLeavesOneRequiredPayload(t *testing.T) {
	for size := 1; size <= 128; size++ {
		committee, _, _ := newTestCommittee(size)
		for liarCount := range committee.GetFaultTolerance() + 1 {
			voteCount := (&Core{committee: committee, config: Config{ByzantineCount: liarCount}}).getIrrevocableVoteCount()
			minHolderCount, maxRivalCount := voteCount-liarCount-(size-committee.GetQuorumSize()), size-voteCount+liarCount
			if voteCount > size || minHolderCount <= committee.GetFaultTolerance() || maxRivalCount > committee.GetFaultTolerance() {
				t.Errorf("with N=%d and f=%d, %d votes leave %d holders and %d rivals", size, liarCount, voteCount, minHolderCount, maxRivalCount)
			}
		}
	}
}

func TestOnlyValidDistinctVotesMakeABlockIrrevocable(t *testing.T) {
	for name, test := range map[string]struct {
		roundCount, signer   int
		isForged, isExpected bool
	}{
		"fourth vote": {roundCount: 3, isExpected: true}, "repeated vote": {roundCount: 3, signer: 1},
		"forged vote": {roundCount: 3, isForged: true}, "first round": {roundCount: 1},
	} {
		r, chain := newVotingReplica(t, test.roundCount)
		r.core.config.ByzantineCount = 1
		parent, further := chain[len(chain)-1], &pb.QuorumCertificate{}
		parentID, message := signing.HashBlockHeader(parent.GetHeader()), wrapProposal(r.buildBlock(parent, 1, ""), nil)
		if further.Signers, further.Signatures = r.signAll(r.committee.BuildBlockVoteMessage(parentID), test.signer); test.isForged {
			further.Signatures[0] ^= 1
		}
		message.GetProposal().FurtherParentVotes = further
		if r.deliver(1, message); (r.core.GetStatus().IrrevocableID == parentID) != test.isExpected {
			t.Errorf("%s: the block is irrevocable: %t, expected %t", name, !test.isExpected, test.isExpected)
		}
	}
}

func TestFirstBlockMustRepeatTheRequiredPayload(t *testing.T) {
	for holderCount := range 4 {
		for _, payload := range []string{"pending", "other"} {
			r, chain := newVotingReplica(t, 3)
			locked, digest := getView(chain[2].GetHeader()), signing.HashPayload([]byte("pending"))
			certificate := r.buildTimeoutCertificate(1, locked)
			certificate.Signatures, certificate.PendingPayloadDigests = nil, make([][]byte, 3)
			for index := range 3 {
				if index < holderCount {
					certificate.PendingPayloadDigests[index] = digest[:]
				}
				certificate.Signatures = append(certificate.Signatures, r.signers[index+1].Sign(buildTimeoutMessage(r.committee, 1, locked, certificate.PendingPayloadDigests[index]))...)
			}
			r.requireVote(payload == "pending" || holderCount < 2, r.buildBlock(chain[2], 2, payload), certificate)
		}
	}
}

// The next leader and one other follower miss the block, and nobody but its leader gets its certificate.
func TestIrrevocablePayloadSurvivesItsLeaderAndARestartOfAll(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		c := startStableCluster(t, 7)
		leader, lagging := c.getFutureLeader(0), []*simulatedNode{c.getFutureLeader(1), c.getFutureLeader(2)}
		height := leader.core.highest.getHeight() + 3
		c.isBlocked = func(from, to *simulatedNode, message *pb.ConsensusMessage) bool {
			isLast := message.GetProposal().GetBlock().GetHeader().GetHeight() == height
			return from == leader && (leader.core.highest.getHeight() >= height || isLast && (to == lagging[0] || to == lagging[1]))
		}
		if !c.runUntil(time.Second, func() bool { return c.checker.irrevocable[height] != nil }) {
			t.Fatalf("block %d is not irrevocable", height)
		}
		for _, node := range c.nodes {
			if restartsAll && node != leader {
				node.crash()
				node.start()
			}
		}
		c.runFor(time.Millisecond)
		leader.crash()
		c.requireProgress(10 * time.Second)
		if finalized := c.checker.finalized[height-1].block.GetHeader(); finalized.GetRound() != 1 {
			t.Errorf("block %d has round %d, expected the first of a later term", height, finalized.GetRound())
		}
	}
}

// Unlike TestRandomFaults, this has only f faulty validators, so the checker compares each irrevocable block with the finalized one.
func TestIrrevocableBlocksUnderRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 7+int(seed%4), seed)
			c.byzantineCount, c.nodes[1].adversary, c.addNode(1).adversary = 1, twinAdversary, twinAdversary
			c.startAll()
			for range 30 {
				c.runFor(c.drawDuration(time.Second) >> c.random.IntN(4))
				injectFault(c)
			}
			c.healFaults()
			c.requireProgress(10 * time.Second)
		})
	}
}

func (k *checker) recordIrrevocable(node *simulatedNode, id signing.Digest) {
	header := k.blocks[k.cluster.committee.BuildBlockVoteMessage(id)].block.GetHeader()
	if node.isHonest() && !k.cluster.exceedsByzantineCount {
		k.checkIrrevocable(header)
		k.irrevocable[header.GetHeight()] = header
		if header.GetHeight() <= uint64(len(k.finalized)) {
			k.checkIrrevocable(k.finalized[header.GetHeight()-1].block.GetHeader())
		}
	}
}

func (k *checker) checkIrrevocable(header *pb.BlockHeader) {
	expected := k.irrevocable[header.GetHeight()]
	if expected != nil && (!bytes.Equal(expected.GetParentId(), header.GetParentId()) || !bytes.Equal(expected.GetPayloadDigest(), header.GetPayloadDigest())) {
		k.cluster.t.Fatalf("view %v revokes the block of view %v at height %d", getView(header), getView(expected), header.GetHeight())
	}
}
