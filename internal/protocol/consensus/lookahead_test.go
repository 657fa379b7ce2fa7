package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// recordEffect appends the name of the effect's type. It ignores certificates, and messages other than proposals.
func (r *scriptedReplica) recordEffect(effect Effect) {
	switch effect := effect.(type) {
	case Send, SendBlocks, Certify, BuildPayload:
	case Broadcast:
		if effect.Message.GetProposal() != nil {
			r.effectNames = append(r.effectNames, "Proposal")
		}
	default:
		r.effectNames = append(r.effectNames, strings.TrimPrefix(fmt.Sprintf("%T", effect), "consensus."))
	}
}

// requireEffects compares the effects since the last call.
func (r *scriptedReplica) requireEffects(expected ...string) {
	r.t.Helper()
	if !slices.Equal(r.effectNames, expected) {
		r.t.Fatalf("the effects are %v, expected %v", r.effectNames, expected)
	}
	r.effectNames = nil
}

func TestWriteOfAVotePrecedesTheExecutionOfItsParent(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	r.effectNames = nil
	r.requireVote(true, r.buildBlock(chain[3], 1, ""), nil)
	r.requireEffects("Finalize", "StoreBlock", "Persist", "Execute")
}

func TestProposalCanOvertakeTheExecutionAfterAnEarlyCertificate(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	r.effectNames = nil
	r.core.HandleMessage(r.now, 1, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(chain[3])}, nil))
	if next := r.runTick(); next != r.now {
		t.Errorf("the next tick is at %v, expected %v", next, r.now)
	}
	r.requireEffects("Finalize")
	r.runTick()
	r.requireEffects("Execute")
}

// The host may store GetSafetyState at any time, which must not take back the write that the vote relies on.
func TestSafetyStateKeepsTheReservedView(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	block := r.buildBlock(chain[3], 1, "")
	r.core.HandleMessage(r.now, 1, wrapProposal(block, nil))
	stored, expected := getView(r.core.GetSafetyState().GetVotedView()), getView(block.GetHeader())
	if stored != expected {
		t.Errorf("the safety state has view %v, expected %v", stored, expected)
	}
}

func TestReservedVoteWaitsForItsWrite(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	block, earlierToken := r.buildBlock(chain[3], 1, ""), r.token
	r.defersSync = true
	r.requireVote(false, block, nil)
	if vote := r.core.HandlePersisted(r.now, earlierToken, signing.Digest{}); vote != nil {
		t.Fatalf("the write with token %d released the vote, expected token %d", earlierToken, r.token)
	}
	if r.completeSync(); !hasVote(r.sent, block) {
		t.Error("the replica has not voted after the write")
	}
}

func TestVoteFollowsAnExecutionThatOutlastsItsWrite(t *testing.T) {
	c := startStableCluster(t, 4)
	for _, node := range c.nodes {
		node.executionTime = 3 * c.maxSyncDelay
	}
	term := c.getTerm()
	c.requireProgress(time.Second)
	c.runFor(time.Second)
	c.requireTerm(term)
}

// newLeadingReplica returns the leader of term 4, which collects the votes for its block of round 5.
func newLeadingReplica(t *testing.T) *scriptedReplica {
	r := newScriptedReplica(t)
	r.completeRecovery(nil)
	r.deliver(1, wrapUpdate(&pb.CertificateSet{TimeoutCertificate: r.buildTimeoutCertificate(3, view{})}, nil))
	for range 4 {
		r.certifyProposal(testBlockInterval)
	}
	r.effectNames = nil
	return r
}

func (r *scriptedReplica) getProposal() (signing.Digest, *pb.BlockHeader) {
	header := r.stored[len(r.stored)-1].GetHeader()
	return signing.HashBlockHeader(header), header
}

// certifyProposal delivers the votes of validators 1 to 3 after delay.
func (r *scriptedReplica) certifyProposal(delay time.Duration) {
	r.now += delay
	id, _ := r.getProposal()
	for peer := 1; peer <= 3; peer++ {
		r.core.HandleMessage(r.now, peer, signBallotVote(r.committee, r.signers[peer], id, signing.Digest{}))
	}
	r.runTick()
	r.runTick()
	r.completeSync()
}

func (r *scriptedReplica) deliverLookahead() {
	id, header := r.getProposal()
	r.core.HandleLookahead(id, executeBlock(header.GetCheckpoint(), id))
}

func (r *scriptedReplica) hasOwnVote() bool { return r.core.proposer.votes.signers.Contains(0) }

func TestLookaheadLetsTheProposalPrecedeFinalizationAndExecution(t *testing.T) {
	r := newLeadingReplica(t)
	r.certifyProposal(testBlockInterval)
	r.requireEffects("Finalize", "Execute", "Proposal", "StoreBlock", "Persist")
	r.deliverLookahead()
	r.certifyProposal(testBlockInterval)
	r.requireEffects("Proposal", "Finalize", "StoreBlock", "Persist", "Execute")
	if !r.hasOwnVote() {
		t.Error("the leader has not voted for its block")
	}
}

func TestFinalizationDoesNotWaitForADistantProposal(t *testing.T) {
	r := newLeadingReplica(t)
	r.deliverLookahead()
	r.certifyProposal(testBlockInterval / 4)
	r.requireEffects("Finalize", "Execute")
}

func TestEndOfTheTermEndsTheDeferral(t *testing.T) {
	r := newLeadingReplica(t)
	r.deliverLookahead()
	r.certifyProposal(testBlockInterval * 3 / 4)
	r.requireEffects()
	r.deliver(1, wrapUpdate(&pb.CertificateSet{ComplaintCertificate: r.buildComplaintCertificate(5)}, nil))
	r.requireEffects("Finalize", "EnterTerm", "Persist")
}

func TestLeaderDoesNotSignAWrongLookahead(t *testing.T) {
	r := newLeadingReplica(t)
	id, _ := r.getProposal()
	wrong := executeBlock(&pb.Checkpoint{Height: 4}, id)
	r.core.HandleLookahead(id, wrong)
	r.certifyProposal(testBlockInterval)
	if _, header := r.getProposal(); !proto.Equal(header.GetCheckpoint(), wrong) || r.hasOwnVote() {
		t.Errorf("the proposal has the checkpoint {%v} and the leader's vote is %t, expected {%v} and false",
			header.GetCheckpoint(), r.hasOwnVote(), wrong)
	}
}

func TestLookaheadOfAnEarlierBlockOrOfTheEndOfTheEpochIsNotUsed(t *testing.T) {
	for name, endsEpoch := range map[string]bool{"earlier block": false, "end of the epoch": true} {
		t.Run(name, func(t *testing.T) {
			r := newLeadingReplica(t)
			if id, header := r.getProposal(); endsEpoch {
				r.core.HandleLookahead(id, &pb.Checkpoint{Height: header.GetHeight(), EpochEnd: &pb.EpochEnd{}})
			} else {
				r.core.HandleLookahead(signing.Digest(header.GetParentId()), header.GetCheckpoint())
			}
			r.certifyProposal(testBlockInterval)
			r.requireEffects("Finalize", "Execute", "Proposal", "StoreBlock", "Persist")
		})
	}
}

// announceCertificate has the replica expect a block, and then delivers the certificate of block ahead of it.
func (r *scriptedReplica) announceCertificate(block *pb.Block) {
	r.core.Tick(r.now, Demand{HasWork: true, ExpectsBlock: true})
	r.core.HandleMessage(r.now, 1, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(block)}, nil))
}

func TestEarlyCertificatePreparesTheFileStateOfTheNextVote(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	r.announceCertificate(chain[3])
	var prepared *pb.SafetyState
	for effect := range r.core.TakeEffects() {
		prepared = effect.(PrepareSafetyFile).FileState
		break
	}
	if r.requireVote(true, r.buildBlock(chain[3], 1, ""), nil); !proto.Equal(prepared, r.fileState) {
		t.Errorf("the prepared state is {%v}, expected {%v}", prepared, r.fileState)
	}
}

// The prepared state has the view of the next vote, but not its block.
func TestVoteAfterAPreparedFileAwaitsTheWriteOfItsBlock(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	r.announceCertificate(chain[3])
	r.runTick()
	r.runTick()
	r.defersSync, r.effectNames = true, nil
	r.requireVote(false, r.buildBlock(chain[3], 1, ""), nil)
	r.requireEffects("StoreBlock", "Persist")
}

func TestLeaderWithALookaheadSendsTheCertificateOnlyWithItsProposal(t *testing.T) {
	t.Parallel()
	for _, hasLookahead := range []bool{false, true} {
		r := newLeadingReplica(t)
		r.core.proposer.node.block.Payload = make([]byte, minEarlyCertificatePayloadBytes)
		if r.sent = nil; hasLookahead {
			r.deliverLookahead()
		}
		r.certifyProposal(testBlockInterval)
		isAnnounced := slices.ContainsFunc(r.sent, func(sent *pb.ConsensusMessage) bool { return sent.GetUpdate() != nil })
		if isAnnounced == hasLookahead {
			t.Errorf("isAnnounced is %t with hasLookahead %t, expected the opposite", isAnnounced, hasLookahead)
		}
	}
}
