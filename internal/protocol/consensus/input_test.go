package consensus

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

type countingVerifier struct {
	signing.Verifier
	claimCount int
}

func (v *countingVerifier) Verify(claims ...signing.Claim) []bool {
	v.claimCount += len(claims)
	return v.Verifier.Verify(claims...)
}

func TestEachCertificateIsVerifiedOnce(t *testing.T) {
	c := startStableCluster(t, 16)
	verifier := &countingVerifier{Verifier: c.committee.Verifier}
	c.committee.Verifier = verifier
	height := len(c.checker.finalized)
	c.runFor(2 * time.Second)
	// Each replica, and the checker, verifies one quorum of signatures per block.
	if limit := (len(c.checker.finalized) - height + 1) * 17 * c.committee.GetQuorumSize(); verifier.claimCount > limit {
		t.Errorf("verified %d signatures, expected at most %d", verifier.claimCount, limit)
	}
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestFloodLeavesNoState(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	next := r.buildBlock(chain[2], 1, "")
	r.requireVote(true, next, nil)
	heapBytes := measureHeap()
	for index := range uint64(20_000) {
		conflicting := proto.CloneOf(next)
		setPayload(conflicting, fmt.Append(nil, index))
		for _, message := range []*pb.ConsensusMessage{
			wrapProposal(conflicting, nil),
			SignVote(r.committee, r.signers[1], signing.HashBlockHeader(conflicting.GetHeader())),
			SignComplaint(r.committee, r.signers[1], index+2),
			wrapBlockResponse(nil, conflicting),
			{Body: &pb.ConsensusMessage_Progress{Progress: &pb.ProgressReport{Term: index + 2, CertifiedView: view{1 << 60, index}.encode()}}},
		} {
			r.deliver(1, message)
		}
	}
	if growth := measureHeap() - heapBytes; growth > 256<<10 || len(r.stored) != 4 || r.core.isMissingBlocks() {
		t.Errorf("heap grew by %d bytes, with %d stored blocks; expected no growth and 4 blocks", growth, len(r.stored))
	}
	r.requireVote(true, r.buildBlock(next, 1, ""), nil)
}

func TestInvalidInputSuspendsOnlyItsSender(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	verifier := &countingVerifier{Verifier: r.committee.Verifier}
	r.committee.Verifier = verifier
	forged := r.certifyBlock(chain[2])
	forged.Signatures[0]++
	for range 100 {
		r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: forged}, nil))
	}
	if verifier.claimCount != 3 {
		t.Errorf("verified %d signatures of 100 forged certificates, expected 3", verifier.claimCount)
	}
	r.requireVote(true, r.buildBlock(chain[2], 1, ""), nil)
}

func TestFetchStoresOnlyCertifiedBlocks(t *testing.T) {
	r := newScriptedReplica(t)
	chain := r.buildChain(40)
	conflicting := r.buildBlock(nil, 1, "conflicting")
	r.completeRecovery(&pb.CertificateSet{HighestCertificate: r.certifyBlock(chain[39])})
	answerRequest := func(response *pb.ConsensusMessage) {
		r.now += testLeaderTimeout
		r.runTick()
		r.deliver(r.core.peers.order[r.core.fetcher.cursor], response)
	}
	answerRequest(wrapBlockResponse(r.certifyBlock(chain[0]), conflicting))
	answerRequest(wrapBlockResponse(nil, conflicting, chain[1]))
	if len(r.stored) != 0 {
		t.Fatalf("stored %d uncertified blocks", len(r.stored))
	}
	answerRequest(wrapBlockResponse(nil, chain...))
	if len(r.stored) != maxBlocksPerTick {
		t.Fatalf("stored %d blocks before the first pause, expected %d", len(r.stored), maxBlocksPerTick)
	}
	for range len(chain) {
		r.now = r.runTick()
	}
	if len(r.finalized) != 39 {
		t.Errorf("finalized %d blocks, expected 39", len(r.finalized))
	}
}

// signFuzzedMessage makes the digests and the signatures of a message valid, as far as one faulty validator can.
func signFuzzedMessage(r *scriptedReplica, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
	signer := r.signers[peer]
	switch body := message.GetBody().(type) {
	case *pb.ConsensusMessage_Vote:
		id, _ := signing.DecodeDigest(body.Vote.GetBlockId())
		return SignVote(r.committee, signer, id)
	case *pb.ConsensusMessage_Complaint:
		return SignComplaint(r.committee, signer, body.Complaint.GetTerm())
	case *pb.ConsensusMessage_Timeout:
		return SignTimeout(r.committee, signer, body.Timeout.GetComplaintCertificate(), body.Timeout.GetHighestCertificate())
	}
	for _, block := range append(message.GetBlockResponse().GetBlocks(), message.GetProposal().GetBlock()) {
		if block.GetHeader() != nil {
			setPayload(block, block.GetPayload())
		}
	}
	return message
}

// FuzzHandleMessage sends two messages from one faulty validator, which alone can neither fork nor outrun the script.
func FuzzHandleMessage(f *testing.F) {
	r, _ := newVotingReplica(f, 3)
	chain := r.buildChain(6)
	complaints, timeouts := r.buildComplaintCertificate(1), r.buildTimeoutCertificate(1, view{1, 2})
	messages := []*pb.ConsensusMessage{
		{},
		wrapProposal(nil, nil),
		wrapProposal(chain[3], nil),
		wrapProposal(chain[5], nil),
		wrapProposal(r.buildBlock(chain[1], 2, ""), timeouts),
		SignVote(r.committee, r.signers[1], signing.Digest{}),
		SignComplaint(r.committee, r.signers[1], math.MaxUint64),
		SignTimeout(r.committee, r.signers[1], complaints, r.certifyBlock(chain[2])),
		wrapTimeout(&pb.Timeout{ComplaintCertificate: &pb.ComplaintCertificate{Term: 1, Signers: []byte{0, 0, 0, 0, 0, 0, 0, 0, 1}}}),
		wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(chain[5]), TimeoutCertificate: timeouts}, nil),
		wrapBlockResponse(r.certifyBlock(chain[5]), chain[2:]...),
		{Body: &pb.ConsensusMessage_BlockRequest{BlockRequest: &pb.BlockRequest{FirstHeight: math.MaxUint64}}},
		{Body: &pb.ConsensusMessage_RecoveryRequest{RecoveryRequest: &pb.RecoveryRequest{Nonce: make([]byte, 32)}}},
		{Body: &pb.ConsensusMessage_Progress{Progress: &pb.ProgressReport{}}},
	}
	for index, first := range messages {
		for _, second := range messages {
			f.Add(uint8(index%2), signing.Marshal(first), signing.Marshal(second))
		}
	}
	f.Fuzz(func(t *testing.T, peerSelector uint8, first, second []byte) {
		replica, _ := newVotingReplica(t, 3)
		peer := 1 + int(peerSelector%3)
		for _, encoded := range [][]byte{first, second} {
			message := &pb.ConsensusMessage{}
			if signing.Unmarshal(encoded, message) != nil {
				return
			}
			replica.core.fetcher.asked.Add(peer)
			replica.deliver(peer, signFuzzedMessage(replica, peer, message))
			replica.now += testLeaderTimeout
		}
		if status := replica.core.GetStatus(); status.Term > 2 || status.FinalizedHeight > 5 {
			t.Fatalf("status is %+v, beyond every certificate", status)
		}
		for index, block := range replica.finalized {
			if !proto.Equal(block, chain[index]) {
				t.Fatalf("finalized %v, expected %v", block, chain[index])
			}
		}
		restarted := newScriptedReplica(t)
		restarted.core.Restore(replica.stored, replica.state)
		restarted.applyEffects()
		if len(restarted.finalized) > len(replica.finalized) {
			t.Fatalf("finalized %d blocks after a restart, and %d before", len(restarted.finalized), len(replica.finalized))
		}
	})
}
