package consensus

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// scriptedReplica is validator 0 of 4, with a host that records effects. The test plays the other three.
type scriptedReplica struct {
	t         testing.TB
	core      *Core
	committee *signing.Committee
	signers   []signing.Signer
	now       time.Duration
	// defersSync stops deliver from completing writes.
	defersSync bool

	// effectNames is described at recordEffect.
	effectNames []string

	sent       []*pb.ConsensusMessage
	stored     []*pb.Block
	finalized  []*pb.Block
	certified  []*pb.QuorumCertificate
	state      *pb.SafetyState
	fileState  *pb.SafetyState
	token      uint64
	checkpoint *pb.Checkpoint
	// rollbackCount counts the calls of RollBack, which the test completes.
	rollbackCount int
	// results holds the checkpoint after each block that buildBlock made.
	results map[signing.Digest]*pb.Checkpoint
}

func (r *scriptedReplica) applyEffects() {
	for effect := range r.core.TakeEffects() {
		r.recordEffect(effect)
		switch effect := effect.(type) {
		case Send:
			r.sent = append(r.sent, effect.Message)
		case Broadcast:
			r.sent = append(r.sent, effect.Message)
		case SendBlocks:
			r.sent = append(r.sent, r.core.BuildBlockResponse(effect.Request, nil))
		case StoreBlock:
			r.stored = append(r.stored, effect.Block)
		case Persist:
			r.state, r.fileState, r.token = effect.State, effect.FileState, effect.Token
		case BuildPayload:
			r.core.Propose(nil)
		case Execute:
			r.core.HandleExecuted(effect.ID, executeBlock(r.checkpoint, effect.ID))
		case Finalize:
			r.finalized, r.checkpoint = append(r.finalized, effect.Block), executeBlock(r.checkpoint, effect.ID)
		case RollBack:
			r.rollbackCount++
		case Certify:
			r.certified = append(r.certified, effect.Certificate)
		}
	}
}

func (r *scriptedReplica) runTick() (next time.Duration) {
	r.applyEffects()
	defer r.applyEffects()
	return r.core.Tick(r.now, Demand{HasWork: true, HasRecords: true})
}

// newScriptedReplica returns a replica with an empty disk that has not recovered.
func newScriptedReplica(t testing.TB) *scriptedReplica {
	r := &scriptedReplica{t: t, checkpoint: &pb.Checkpoint{}}
	var leaders []int
	r.committee, r.signers, leaders = newTestCommittee(4)
	r.results = map[signing.Digest]*pb.Checkpoint{r.committee.LogID: r.checkpoint}
	r.core = New(Config{
		Committee: r.committee, Signer: r.signers[0], Leaders: leaders, Nonce: [32]byte{1}, Logger: slog.New(slog.DiscardHandler),
		BlockInterval: testBlockInterval, LeaderTimeout: testLeaderTimeout, SnapshotInterval: testSnapshotInterval,
	}, Base{Checkpoint: r.checkpoint})
	r.core.RestoreSafetyFile(stateWithoutVotes)
	return r
}

// newVotingReplica returns a replica that has voted for the returned blocks, rounds 1 to roundCount of term 1.
func newVotingReplica(t testing.TB, roundCount int) (*scriptedReplica, []*pb.Block) {
	r := newScriptedReplica(t)
	r.completeRecovery(nil)
	chain := r.buildChain(roundCount)
	for _, block := range chain {
		r.requireVote(true, block, r.buildTimeoutCertificate(0, view{}))
	}
	return r, chain
}

// deliver handles one message and returns the messages that it caused.
func (r *scriptedReplica) deliver(peer int, message *pb.ConsensusMessage) []*pb.ConsensusMessage {
	r.sent = nil
	r.core.HandleMessage(r.now, peer, message)
	r.runTick()
	if !r.defersSync {
		r.completeSync()
	}
	return r.sent
}

func (r *scriptedReplica) completeSync() {
	r.core.HandlePersisted(r.now, r.token, signing.Digest{})
	r.runTick()
}

func wrapUpdate(certificates *pb.CertificateSet, nonce []byte) *pb.ConsensusMessage {
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Update{Update: &pb.CertificateUpdate{Certificates: certificates, Nonce: nonce, IsWitness: true}}}
}

func wrapProposal(block *pb.Block, certificate *pb.TimeoutCertificate) *pb.ConsensusMessage {
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: &pb.BlockProposal{Block: block, TimeoutCertificate: certificate}}}
}

func wrapBlockResponse(certificate *pb.QuorumCertificate, blocks ...*pb.Block) *pb.ConsensusMessage {
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_BlockResponse{BlockResponse: &pb.BlockResponse{Blocks: blocks, Certificate: certificate}}}
}

func (r *scriptedReplica) completeRecovery(certificates *pb.CertificateSet) {
	for _, peer := range []int{1, 2} {
		r.deliver(peer, wrapUpdate(certificates, r.core.config.Nonce[:]))
	}
}

func (r *scriptedReplica) signAll(message signing.Digest, validators ...int) (signers, signatures []byte) {
	for _, validator := range validators {
		signatures = append(signatures, r.signers[validator].Sign(message)...)
	}
	return validatorset.New(validators...).Encode(), signatures
}

func (r *scriptedReplica) certifyBlock(block *pb.Block) *pb.QuorumCertificate {
	if block == nil {
		return nil
	}
	certificate := &pb.QuorumCertificate{Header: block.GetHeader()}
	certificate.Signers, certificate.Signatures = r.signAll(r.committee.BuildBlockVoteMessage(signing.HashBlockHeader(block.GetHeader())), 1, 2, 3)
	return certificate
}

func (r *scriptedReplica) buildComplaintCertificate(term uint64) *pb.ComplaintCertificate {
	certificate := &pb.ComplaintCertificate{Term: term}
	certificate.Signers, certificate.Signatures = r.signAll(buildComplaintMessage(r.committee, term), 2, 3)
	return certificate
}

func (r *scriptedReplica) buildTimeoutCertificate(term uint64, locked view) *pb.TimeoutCertificate {
	certificate := &pb.TimeoutCertificate{Term: term, CertifiedViews: []*pb.ConsensusView{locked.encode(), locked.encode(), locked.encode()}}
	certificate.Signers, certificate.Signatures = r.signAll(buildTimeoutMessage(r.committee, term, locked, pendingPayload{}), 1, 2, 3)
	return certificate
}

// buildBlock returns a valid child of parent, which is nil for genesis.
func (r *scriptedReplica) buildBlock(parent *pb.Block, term uint64, payload string) *pb.Block {
	certified := identifyCertificate(r.committee, r.certifyBlock(parent))
	header := &pb.BlockHeader{
		Version: signing.ProtocolVersion, Epoch: r.committee.Epoch, Term: term, Round: certified.getView().getSuccessor(term).round,
		Height: certified.getHeight() + 1, ParentId: certified.id[:], Checkpoint: parent.GetHeader().GetCheckpoint(),
	}
	if parent == nil {
		header.Checkpoint = &pb.Checkpoint{}
	} else if header.GetRound() >= 3 {
		header.Checkpoint = r.results[certified.id]
	}
	block := &pb.Block{Header: header, ParentCertificate: certified.certificate}
	setPayload(block, []byte(payload))
	id := signing.HashBlockHeader(header)
	r.results[id] = executeBlock(r.results[certified.id], id)
	return block
}

func (r *scriptedReplica) buildChain(roundCount int) []*pb.Block {
	var chain []*pb.Block
	var parent *pb.Block
	for range roundCount {
		parent = r.buildBlock(parent, 1, "")
		chain = append(chain, parent)
	}
	return chain
}

func hasVote(messages []*pb.ConsensusMessage, block *pb.Block) bool {
	id := signing.HashBlockHeader(block.GetHeader())
	return slices.ContainsFunc(messages, func(message *pb.ConsensusMessage) bool { return slices.Equal(message.GetVote().GetBlockId(), id[:]) })
}

// requireVote proposes block and checks whether the replica votes for it.
func (r *scriptedReplica) requireVote(expected bool, block *pb.Block, certificate *pb.TimeoutCertificate) {
	r.t.Helper()
	sent := r.deliver(r.core.getLeader(block.GetHeader().GetTerm()), wrapProposal(block, certificate))
	if hasVote(sent, block) != expected {
		r.t.Fatalf("vote in view %v is %t, expected %t", getView(block.GetHeader()), !expected, expected)
	}
}
