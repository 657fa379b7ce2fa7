package transport

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func newProposal(payload []byte) *pb.PeerMessage {
	digest := signing.HashPayload(payload)
	proposal := &pb.BlockProposal{
		Block:              &pb.Block{Header: &pb.BlockHeader{PayloadDigest: digest[:]}, ParentCertificate: &pb.QuorumCertificate{Signers: []byte{1}}, Payload: payload},
		TimeoutCertificate: &pb.TimeoutCertificate{Term: 7},
	}
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}}}}
}

func newEarlyPayload(payload []byte) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_EarlyPayload{EarlyPayload: payload}}
}

func TestProposalArrivesCompleteAndItsEarlyPayloadIsSentOnce(t *testing.T) {
	const payloadBytes = 100 << 10
	payload, oversized := bytes.Repeat([]byte{1}, payloadBytes), make([]byte, maxEarlyPayloadBytes+1)
	for name, testCase := range map[string]struct {
		early, proposed []byte
		maxSentBytes    uint64
	}{
		"same payload":    {payload, payload, payloadBytes * 3 / 2},
		"another payload": {payload, payload[1:], 3 * payloadBytes},
		"oversized":       {oversized, oversized, 3 * maxEarlyPayloadBytes},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startTestNodes(t, 2)
			expected := newProposal(testCase.proposed)
			nodes[0].Broadcast(runloop.LaneOrdering, newEarlyPayload(testCase.early))
			nodes[0].Broadcast(runloop.LaneOrdering, expected)
			select {
			case received := <-nodes[1].deliveries:
				if !proto.Equal(received.message, expected) {
					t.Error("the first delivery is not the complete proposal")
				}
			case <-time.After(testTimeout):
				t.Fatal("the proposal was not delivered")
			}
			if sentBytes := nodes[0].config.SentBytes.Load(); sentBytes > testCase.maxSentBytes {
				t.Errorf("the sender wrote %d bytes, expected at most %d", sentBytes, testCase.maxSentBytes)
			}
		})
	}
}

func TestProposalWhoseEarlyPayloadWasDroppedIsRetransmittedComplete(t *testing.T) {
	var sender, receiver connection
	receiver.restoreEarlyPayload(newEarlyPayload([]byte("stale")))
	proposal := newProposal([]byte("payload"))
	sender.omitEarlyPayload(newEarlyPayload([]byte("payload")))
	if delivered := receiver.restoreEarlyPayload(sender.omitEarlyPayload(proposal)); delivered != nil {
		t.Errorf("delivered %v, expected nothing", delivered)
	}
	if delivered := receiver.restoreEarlyPayload(sender.omitEarlyPayload(proposal)); delivered != proposal {
		t.Errorf("the retransmission delivered %v, expected %v", delivered, proposal)
	}
	if delivered := receiver.restoreEarlyPayload(&pb.PeerMessage{Body: &pb.PeerMessage_ProposalWithoutPayload{}}); delivered != nil {
		t.Errorf("an empty proposal delivered %v, expected nothing", delivered)
	}
}
