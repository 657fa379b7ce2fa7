package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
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
				certificate.Signatures = append(certificate.Signatures, r.signers[index+1].Sign(buildTimeoutMessage(r.committee, 1, locked, pendingPayload{digest: certificate.PendingPayloadDigests[index]}))...)
			}
			r.requireVote(payload == "pending" || holderCount < 2, r.buildBlock(chain[2], 2, payload), certificate)
		}
	}
}

func TestRequiredPayloadCountsLostVotesButNeedsAnHonestHolder(t *testing.T) {
	held, lost, rival, unknown := pendingPayload{digest: []byte("a")}, pendingPayload{[]byte("a"), true}, pendingPayload{digest: []byte("b")}, pendingPayload{isLost: true}
	committee, _, _ := newTestCommittee(10)
	core := &Core{committee: committee, config: Config{ByzantineCount: 1}}
	for name, test := range map[string]struct {
		payloads []pendingPayload
		expected string
	}{
		"lost blocks beside t rivals": {[]pendingPayload{rival, rival, rival, held, held, lost, lost}, "a"},
		"lost files beside a liar":    {[]pendingPayload{rival, held, held, unknown, unknown, unknown}, "a"},
		"only f holders":              {[]pendingPayload{held, lost, lost, lost, unknown}, ""},
		"only t possible voters":      {[]pendingPayload{held, held, lost, {}, {}}, ""},
	} {
		certificate, signers := &pb.TimeoutCertificate{}, validatorset.Set{}
		for signer, payload := range test.payloads {
			signers.Add(signer)
			certificate.CertifiedViews = append(certificate.CertifiedViews, view{}.encode())
			certificate.PendingPayloadDigests = append(certificate.PendingPayloadDigests, payload.digest)
			certificate.IsPayloadLost = append(certificate.IsPayloadLost, payload.isLost)
		}
		certificate.Signers = signers.Encode()
		if digest, _ := core.findRequiredPayload(certificate, view{}); string(digest) != test.expected {
			t.Errorf("%s: the required payload is %q, expected %q", name, digest, test.expected)
		}
	}
}

// runIrrevocableHandover crashes the leader of an irrevocable block, after injectFault has received the block's four other voters.
// The next two leaders miss the block, and nobody but its leader gets its certificate.
func runIrrevocableHandover(t *testing.T, injectFault func(voters []*simulatedNode)) {
	c := startStableCluster(t, 7)
	leader, lagging := c.getFutureLeader(0), []*simulatedNode{c.getFutureLeader(1), c.getFutureLeader(2)}
	height := leader.core.highest.getHeight() + 3
	c.isBlocked = func(from, to *simulatedNode, message *pb.ConsensusMessage) bool {
		isLast := message.GetProposal().GetBlock().GetHeader().GetHeight() == height
		return from == leader && (leader.core.highest.getHeight() >= height || isLast && slices.Contains(lagging, to))
	}
	if !c.runUntil(time.Second, func() bool { return c.checker.irrevocable[height] != nil }) {
		t.Fatalf("block %d is not irrevocable", height)
	}
	injectFault(slices.DeleteFunc(slices.Clone(c.nodes), func(node *simulatedNode) bool { return node == leader || slices.Contains(lagging, node) }))
	c.runFor(time.Millisecond)
	leader.crash()
	c.requireProgress(10 * time.Second)
	if finalized := c.checker.finalized[height-1].block.GetHeader(); finalized.GetRound() != 1 {
		t.Errorf("block %d has round %d, expected the first of a later term", height, finalized.GetRound())
	}
}

func TestIrrevocablePayloadSurvivesItsLeaderAndARestartOfAll(t *testing.T) {
	runIrrevocableHandover(t, func([]*simulatedNode) {})
	runIrrevocableHandover(t, func(voters []*simulatedNode) {
		c := voters[0].cluster
		leader := c.getFutureLeader(0)
		for _, node := range c.nodes {
			if node != leader {
				node.crash()
				node.start()
			}
		}
	})
}

func TestIrrevocablePayloadSurvivesLostDisks(t *testing.T) {
	for _, keepsSafetyFile := range [][2]bool{{true, true}, {true, false}} {
		t.Run(fmt.Sprint(keepsSafetyFile), func(t *testing.T) {
			runIrrevocableHandover(t, func(voters []*simulatedNode) {
				for index, node := range voters[:2] {
					node.crash()
					if node.disk = (simulatedDisk{safetyFile: node.disk.safetyFile}); !keepsSafetyFile[index] {
						node.disk.safetyFile = nil
					}
					node.start()
				}
			})
		})
	}
}

// Unlike TestRandomFaults, this has only f liars, so the checker compares each irrevocable block with the finalized one.
func TestIrrevocableBlocksUnderRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 7+int(seed%4), seed)
			c.byzantineCount, c.nodes[1].adversary, c.addNode(1).adversary = 1, twinAdversary, twinAdversary
			c.startAll()
			for range 30 {
				c.runFor(c.drawDuration(time.Second) >> c.random.IntN(4))
				injectFault(c)
				if node := c.nodes[2+c.random.IntN(c.committee.GetFaultTolerance()-1)]; seed%8 >= 4 && c.random.IntN(2) == 0 {
					node.crash()
					node.disk = simulatedDisk{safetyFile: node.disk.safetyFile}
					node.start()
				}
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
