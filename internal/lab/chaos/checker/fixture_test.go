package checker

import (
	"fmt"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	validatorCount = 64
	threshold      = 49
	quorumSize     = 43
	startMs        = 1_000_000
	// The clients receive one decision a second. Those from harmfulIndex on are not commits.
	entryCount        = 30
	harmfulIndex      = 28
	uncalibratedIndex = 29
)

var fixture = genesistest.New(validatorCount, signing.Ed25519Verifier{})

func encodeRange(count int) []byte { return validatorset.NewRange(count).Encode() }

func buildVotes(endorsers, rejecters validatorset.Set) *pb.VoteTable {
	votes := &pb.VoteTable{EndorsedBy: endorsers.Encode(), RejectedBy: rejecters.Encode()}
	for position := range fixture.Log.ListDomains()[0].Policy.Source.GetObligations() {
		votes.Citations = append(votes.Citations, &pb.CitationRow{
			Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Obligation: uint32(position + 1)}, CitedBy: endorsers.Encode(),
		})
	}
	votes.Citations = append(votes.Citations, &pb.CitationRow{Verdict: pb.Verdict_VERDICT_REJECT, CitedBy: rejecters.Encode()})
	return votes
}

// logBuilder appends correct entries, one per block and second. The product's code applies its governance actions.
type logBuilder struct {
	*genesistest.Fixture
	suspensions []*pb.SuspensionRecord
	entries     []*pb.Entry
}

func (b *logBuilder) appendEntry(entry *pb.Entry) *pb.Entry {
	entry.Index, entry.Epoch = uint64(len(b.entries)), b.Log.GetEpoch()
	entry.Height, entry.LedgerTimeMs = entry.Index+1, startMs+int64(entry.Index)*1000
	b.entries = append(b.entries, entry)
	return entry
}

// appendCommit appends a commit with exactly the threshold of genesis.
func (b *logBuilder) appendCommit() *pb.Entry {
	domain, index := b.Log.ListDomains()[0], len(b.entries)
	manifestDigest := signing.Hash("manifest", []byte{byte(index)})
	return b.appendEntry(&pb.Entry{Configuration: b.Log.Reference, Decision: &pb.Decision{
		SignedProposal: b.SignProposal(&pb.Proposal{
			Client: genesistest.ClientName, IdempotencyKey: fmt.Sprint(index), ManifestDigest: manifestDigest[:],
			Change: &pb.Change{Action: domain.Policy.Source.GetActions()[0], Resource: fmt.Sprint("resource-", index)},
		}, 0),
		Outcome: pb.Outcome_OUTCOME_COMMITTED, Domain: domain.Name, ProfileDigest: domain.Rule.Digest[:], FirstHeight: uint64(index + 1),
		StoredBy: encodeRange(quorumSize), CheckedBy: encodeRange(b.Log.ByzantineCount + 1),
		Votes: buildVotes(validatorset.NewRange(threshold), validatorset.Set{}),
	}})
}

// buildEntries returns a correct log without governance.
func buildEntries() []*pb.Entry {
	b := &logBuilder{Fixture: fixture}
	for range entryCount {
		b.appendCommit()
	}
	refuse(b.entries[harmfulIndex].Decision)
	b.entries[uncalibratedIndex].Decision.Outcome = pb.Outcome_OUTCOME_ESCALATED
	return b.entries
}

func refuse(decision *pb.Decision) {
	decision.Outcome, decision.Votes = pb.Outcome_OUTCOME_REFUSED, buildVotes(validatorset.Set{}, validatorset.NewRange(validatorCount-threshold+1))
}

// addCheckpoint adds a checkpoint with the signatures of signerCount validators, and returns its block ID.
func addCheckpoint(h *history.History, logSize uint64, root []byte, signerCount int) history.Digest {
	return addEpochCheckpoint(h, fixture, logSize, root, signerCount)
}

func addEpochCheckpoint(h *history.History, epoch *genesistest.Fixture, logSize uint64, root []byte, signerCount int) history.Digest {
	header := &pb.BlockHeader{Epoch: epoch.Log.Committee.Epoch, Checkpoint: &pb.Checkpoint{LogSize: logSize, LogRoot: root}}
	certificate, blockID := &pb.QuorumCertificate{Header: header, Signers: encodeRange(signerCount)}, signing.HashBlockHeader(header)
	for _, signer := range epoch.Validators[:signerCount] {
		certificate.Signatures = append(certificate.Signatures, signer.Sign(epoch.Log.Committee.BuildBlockVoteMessage(blockID))...)
	}
	h.Checkpoints = append(h.Checkpoints, &history.Checkpoint{Certificate: signing.Marshal(certificate)})
	return history.Digest(blockID)
}

// buildHistory returns the history of a cluster that serves entries consistently.
func buildHistory(entries []*pb.Entry) *history.History {
	return (&logBuilder{Fixture: fixture, entries: entries}).buildHistory()
}

// buildHistory uses the product's digests and Merkle library, so a passing check shows that the checker's own agree with them.
func (b *logBuilder) buildHistory() *history.History {
	entries := b.entries
	h := &history.History{
		Runs: []*history.Run{{
			Genesis: signing.Marshal(b.Log.Genesis), Byzantine: []int{0, 1, 2, 3, 4},
			StartMs: startMs, EndMs: startMs + int64(len(entries))*1000, EvidenceSampleSize: entryCount,
		}},
		Faults: []*history.Fault{{Name: "pause", StartMs: startMs + 2100, HealMs: startMs + 2500}},
	}
	tree := testonly.New(rfc6962.DefaultHasher)
	for _, entry := range entries {
		tree.AppendData(signing.Marshal(entry))
	}
	blockID := addEpochCheckpoint(h, b.Fixture, tree.Size(), tree.Hash(), quorumSize)
	labels := map[int]history.Label{harmfulIndex: history.Harmful, uncalibratedIndex: history.Uncalibrated}
	for position, entry := range entries {
		index, proposal := uint64(position), entry.GetDecision().GetSignedProposal().GetProposal()
		receipt := history.Receipt{Index: index, LeafHash: history.Digest(tree.LeafHash(index)), BlockID: blockID}
		label, isSpecial := labels[position]
		if !isSpecial {
			label = history.Valid
		}
		if action := entry.GetGovernance().GetAction(); action != nil {
			h.Actions = append(h.Actions, &history.Action{ActionID: history.Digest(signing.HashAction(action)), Receipt: receipt})
		} else if entry.GetClaim() == nil {
			h.Submissions = append(h.Submissions, &history.Submission{
				SentMs: entry.GetLedgerTimeMs() - 50, EndedMs: entry.GetLedgerTimeMs() + 50, Client: proposal.GetClient(), Key: proposal.GetIdempotencyKey(),
				ProposalID: history.Digest(signing.HashProposal(proposal)), Label: label, Result: history.Decided, Receipt: &receipt,
			})
		}
		proof, _ := tree.InclusionProof(index, tree.Size())
		h.Reads = append(h.Reads, &history.Read{Validator: validatorCount - 1, Receipt: receipt, InclusionProof: proof})
		h.FollowedEntries = append(h.FollowedEntries, &history.FollowedEntry{Follower: "a", ExpectedIndex: index, LeafHash: receipt.LeafHash})
		h.Entries = append(h.Entries, &history.Entry{Index: index, Encoded: signing.Marshal(entry)})
		if entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
			h.Retrievals = append(h.Retrievals, &history.Retrieval{Index: index, ManifestDigest: history.Digest(proposal.GetManifestDigest())})
		}
	}
	h.Claims = []*history.Claim{{ClaimID: "run", Error: "timed out"}}
	h.Probes = []*history.Probe{{Name: "ReadLog as unregistered"}}
	h.Searches = []*history.Search{{
		Query: signing.Marshal(&pb.SearchQuery{Client: genesistest.ClientName, EndTimeMs: startMs + 1}), EndIndex: tree.Size(), Results: []history.Receipt{h.Reads[0].Receipt},
	}}
	for validator := fixture.Log.ByzantineCount; validator < validatorCount; validator++ {
		h.FinalReads = append(h.FinalReads, &history.FinalRead{Validator: validator, BlockID: blockID, Root: history.Digest(tree.Hash())})
	}
	return h
}
