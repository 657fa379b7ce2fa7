package consensus

import "testing"

func TestComplaintsResetOnlyAtTheFirstCheckpointCertificate(t *testing.T) {
	// The proposal of round roundCount+1 carries the certificate of round roundCount.
	for roundCount, expected := range map[int]bool{firstCheckpointRound - 1: true, firstCheckpointRound: false, firstCheckpointRound + 1: true} {
		r, chain := newVotingReplica(t, roundCount)
		r.deliver(2, SignComplaint(r.committee, r.signers[2], 1))
		r.requireVote(true, r.buildBlock(chain[roundCount-1], 1, ""), nil)
		r.deliver(3, SignComplaint(r.committee, r.signers[3], 1))
		if actual := r.core.isTermAbandoned(); actual != expected {
			t.Errorf("complaints before and after the certificate of round %d: isTermAbandoned = %t, expected %t", roundCount, actual, expected)
		}
		if r.deliver(2, SignComplaint(r.committee, r.signers[2], 1)); !r.core.isTermAbandoned() {
			t.Errorf("round %d: isTermAbandoned = false after a retransmitted complaint, expected true", roundCount)
		}
	}
}

func TestTimeoutCertificateOfRelease4WithPendingPayloadsIsValid(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	locked := getView(chain[2].GetHeader())
	certificate := r.buildTimeoutCertificate(1, locked)
	certificate.Signatures = nil
	for index, pending := range []pendingPayload{{digest: []byte("held")}, {digest: []byte("lost"), isLost: true}, {isLost: true}} {
		certificate.PendingPayloadDigests, certificate.IsPayloadLost = append(certificate.PendingPayloadDigests, pending.digest), append(certificate.IsPayloadLost, pending.isLost)
		certificate.Signatures = append(certificate.Signatures, r.signers[index+1].Sign(buildTimeoutMessage(r.committee, 1, locked, pending))...)
	}
	r.requireVote(true, r.buildBlock(chain[2], 2, "other"), certificate)
}
