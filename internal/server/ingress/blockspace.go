package ingress

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ChargeBlockSpace repeats by client what the mempool has charged and credited to this validator for a finalized block.
// It must precede HandleFinalized, also that of the ClaimSubmitter.
func (in *Ingress) ChargeBlockSpace(batch *ledger.Batch, result *ledger.Result) {
	netBytes := in.measureCosts(batch, result)
	for _, id := range result.Available {
		if attempt := in.config.Speculative.FindAttempt(id); attempt != nil {
			netBytes[getClient(attempt.Header)] -= len(attempt.Encoded)
		}
	}
	for _, entry := range result.Entries {
		client := cmp.Or(entry.Entry.GetDecision().GetSignedProposal().GetProposal().GetClient(), entry.Entry.GetClaim().GetClaim().GetClient())
		netBytes[client] -= len(entry.Encoded)
	}
	usedBytes, unusedBytes := in.config.Outbox.GetAttemptQuota()
	// Only blocks refund the quota, and an idle log has few.
	if in.config.BlockSpace.RecordBlock(netBytes, usedBytes, unusedBytes) || unusedBytes < 0 {
		in.config.Outbox.RequestHeartbeat()
	}
}

// measureCosts returns, by client, the size of this validator's claims and attempts. An admitted attempt counts
// only once it is available or closed, so that the wait for storage does not count as usage.
func (in *Ingress) measureCosts(batch *ledger.Batch, result *ledger.Result) map[string]int {
	costBytes := map[string]int{}
	for _, included := range batch.Ballots {
		if !included.IsValid || int(included.Ballot.GetValidator()) != in.config.Self {
			continue
		}
		for _, encoded := range included.Ballot.GetClaims() {
			if signed := (&pb.SignedClaim{}); signing.Unmarshal(encoded, signed) == nil {
				costBytes[signed.GetClaim().GetClient()] += len(encoded)
			}
		}
		for _, attempt := range included.Ballot.GetAttempts() {
			id := signing.HashAttempt(attempt)
			if admitted := in.config.Speculative.FindAttempt(id); admitted != nil && !admitted.IsAvailable() && in.uncharged[id] == nil {
				in.uncharged[id] = admitted.Header
			} else {
				costBytes[getClient(attempt)] += proto.Size(attempt)
			}
		}
	}
	for _, ids := range [...][]signing.Digest{result.Available, result.Closed} {
		for _, id := range ids {
			if attempt := in.uncharged[id]; attempt != nil {
				costBytes[getClient(attempt)] += proto.Size(attempt)
				delete(in.uncharged, id)
			}
		}
	}
	return costBytes
}
