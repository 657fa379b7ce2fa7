package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// randomBatches adds rationales to the votes of randomOperations. It checks each entry against the blocks,
// with its own count of the acknowledgements.
type randomBatches struct {
	*randomOperations
	blocks    map[uint64]*pb.Block
	announced []*announcedBatch
	// isDurable holds shard roots.
	isDurable map[signing.Digest]bool
	// rejecters holds, by proposal ID, those whose rejections the ledger showed before the latest block.
	rejecters map[signing.Digest]validatorset.Set
	observed  map[string]bool
}

type announcedBatch struct {
	OrderedRationales
	storedBy, checkedBy validatorset.Set
}

// queueRandomRationales follows the statements of the next block.
func (r *randomBatches) queueRandomRationales() {
	shared := signing.Hash("shared")
	for validator := range r.online.All() {
		for index := range r.statements[validator] {
			statement := &r.statements[validator][index]
			if statement.Vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE && index%2 == 0 {
				statement.SharedRationale = &shared
			} else if statement.Vote != nil {
				statement.Vote = addRationale(statement.Vote)
			}
		}
		switch mode := r.random.IntN(20); {
		case mode < 4:
			r.getQueuedRationales(validator).ciphertexts = []byte("ciphertext")
		case mode == 4:
			r.queueBatches(validatorset.New(validator), 0)
		default:
			r.queueBatches(validatorset.New(validator), 100)
		}
		if r.random.IntN(20) == 0 { // The validator's regular ballot then announces a second batch.
			r.extraBallots = append(r.extraBallots, r.signBallot(validator, r.height+uint64(r.random.IntN(2)), r.nowMs))
			r.queueBatches(validatorset.New(validator), 100)
		}
	}
	r.announced = slices.DeleteFunc(r.announced, func(batch *announcedBatch) bool {
		return batch.Position.Height+8 < r.height
	})
	for _, batch := range r.announced {
		if batch.ShardRoot[0]%4 != 0 {
			holders, checkers := r.drawSet(0.6).Intersect(r.online), r.drawSet(0.3)
			r.queueBatchAcknowledgements(holders, checkers, batch.OrderedRationales)
			batch.storedBy, batch.checkedBy = batch.storedBy.Union(holders),
				batch.checkedBy.Union(checkers.Intersect(holders))
			if batch.storedBy.Count() >= r.Log.Committee.GetQuorumSize() &&
				batch.checkedBy.Count() > r.Log.ByzantineCount {
				r.isDurable[batch.ShardRoot] = true
			}
		}
	}
}

func (r *randomBatches) checkBlock(payload []byte, result *Result) {
	r.blocks[r.height] = &pb.Block{Payload: payload}
	for _, ordered := range result.Rationales.Admitted {
		r.announced = append(r.announced, &announcedBatch{OrderedRationales: ordered})
	}
	for _, ordered := range result.Rationales.Durable {
		requireEqual(r.t, "durability by the acknowledgements", r.isDurable[ordered.ShardRoot], true)
	}
	r.observed[fmt.Sprint("expired ", len(result.Rationales.Expired) > 0)] = true
	for _, entry := range result.Entries {
		if decision := entry.Entry.GetDecision(); decision.GetVotes() != nil {
			r.checkDecision(entry)
			r.observed[fmt.Sprint("repeated ", len(decision.GetVotes().GetRepeatedBy()) > 0)] = true
			r.observed[decision.GetOutcome().String()], r.observed[decision.GetEscalationReason().String()] = true, true
		}
	}
	clear(r.rejecters)
	for attempt := range r.ledger.ListAttempts() {
		r.rejecters[attempt.ProposalID] = attempt.proposal.votes.getOrderedRejecters()
		r.checkValidVoters(&attempt.proposal.votes)
		for _, attached := range attempt.proposal.votes.deferred.attachments {
			pendingAuthors := r.ledger.findRationaleBlock(attached.height).getAuthors(attached.ordinal)
			allowed := pendingAuthors.Intersect(attempt.proposal.votes.deferred.getVoters())
			isValid := !attached.voters.IsEmpty() && attached.voters.Subtract(allowed).IsEmpty()
			requireEqual(r.t, "validity of an attachment", isValid, true)
		}
	}
}

// checkValidVoters compares the ledger's count with the one that verifiers use.
func (r *randomBatches) checkValidVoters(table *voteTable) {
	var supports []policy.CitationSupport
	for _, row := range table.listRows() {
		var support policy.CitationSupport
		row.decodeSupport(&support)
		support.CitedBy = support.CitedBy.Subtract(table.deferred.getFinalVoters())
		supports = append(supports, support)
	}
	expected := fmt.Sprint(policy.FindValidVoters(table.endorsedBy, table.rejectedBy, supports,
		int(table.obligationCount), table.byzantineCount))
	requireEqual(r.t, "valid voters", fmt.Sprint(table.findValidVoters()), expected)
}

// checkDecision requires that the full certificate has a durable rationale for each vote and none for any other
// validator, and that no ordered rejection forbids a commit.
func (r *randomBatches) checkDecision(entry Entry) {
	certificate := r.buildReceipt(entry.Entry.GetIndex())
	decision := require.Value(r.verifier.VerifyCertificate(certificate))
	require.NoError(r.t, r.verifier.AttachBallots(certificate, func(height uint64) (*pb.Block, error) {
		return r.blocks[height], nil
	}))
	ballotCount := len(certificate.GetBallots())
	require.NoError(r.t, r.verifier.PruneCertificate(certificate))
	requireEqual(r.t, "count of ballots after pruning", len(certificate.GetBallots()), ballotCount)

	table := entry.Entry.GetDecision().GetVotes()
	voters := decodeVoters(table.GetEndorsedBy()).Union(decodeVoters(table.GetRejectedBy()))
	for _, row := range table.GetAbstentions() {
		voters = voters.Union(decodeVoters(row.GetValidators()))
	}
	var readable validatorset.Set
	for _, encoded := range certificate.GetBallots() {
		body := require.Value(ballot.DecodeProof(encoded)).Body
		requireEqual(r.t, "presence of a ciphertext",
			bytes.Contains(encoded.GetBallot().GetBody(), []byte("ciphertext")), false)
		announced, _ := ballot.DecodeRationaleBatch(body.GetRationaleBatch())
		single := &pb.Certificate{
			Entry: entry.Entry, Attempts: certificate.GetAttempts(), Ballots: []*pb.BallotProof{encoded},
		}
		hasRationale := len(require.Value(verify.ListRationales(single))) > 0
		if hasRationale && len(body.GetRationaleBatch()) > 0 && !voters.Contains(int(body.GetValidator())) {
			r.t.Fatalf("entry %d lists a rationale of validator %d, whose vote it omits", entry.Entry.GetIndex(),
				body.GetValidator())
		}
		if hasRationale && (len(body.GetRationaleCiphertextsDigest()) > 0 || r.isDurable[announced.ShardRoot]) {
			readable.Add(int(body.GetValidator()))
		}
	}
	requireEqual(r.t, "voters without a durable rationale", voters.Subtract(readable), validatorset.Set{})

	if decision.Outcome == committed {
		tally := policy.Tally{
			Endorsers: decision.Endorsers, Rejecters: r.rejecters[entry.ProposalID].Subtract(r.ledger.log.Quarantined),
			IsPastDeadline: true, Panel: decision.PinnedPanel,
			WaivedLineage: entry.Entry.GetDecision().GetWaivedLineage(),
		}
		requireEqual(r.t, "outcome with all ordered rejections", decision.Rule.EvaluateTally(tally).Outcome, committed)
	}
}

func runRandomBatches(t *testing.T, seed uint64, observed map[string]bool) *harness {
	fixture := genesistest.New(10, signing.Ed25519Verifier{}, editParameters(setShortTimeouts), enableAutomaticWaivers,
		editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 1 + seed%3 }))
	load := &randomLoad{harness: startHarness(t, fixture), random: rand.New(rand.NewPCG(seed, 3))}
	r := &randomBatches{
		randomOperations: &randomOperations{randomLoad: load}, observed: observed,
		blocks: map[uint64]*pb.Block{}, isDurable: map[signing.Digest]bool{},
		rejecters: map[signing.Digest]validatorset.Set{},
	}
	r.observeBlock, load.completeBallots = r.checkBlock, r.queueRandomRationales
	for range 200 {
		if seed%2 == 0 {
			r.queueRandomOperation()
		}
		for attempt := range r.ledger.ListAttempts() {
			if !isForged(attempt.Header) && r.random.IntN(3) == 0 {
				r.queueEvidence(attempt.ID)
				r.queueVote(r.drawSet(0.9), attempt.ID, newEndorsement(""))
			}
		}
		if result := r.executeRandomBlock(); result.Checkpoint.GetEpochEnd() != nil {
			r.enterNextEpoch(result)
			r.announced, observed["later epoch"] = nil, true
		}
	}
	return r.harness
}

func TestRandomBatchesLeaveNoVoteWithoutADurableRationale(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	observed := map[string]bool{}
	for seed := range uint64(12) {
		runRandomBatches(t, seed, observed)
	}
	expectedCases := []string{committed.String(), refused.String(), "later epoch", "expired true", "repeated true"}
	for _, expected := range expectedCases {
		if !observed[expected] {
			t.Errorf("histories reached %q, but not %q", slices.Sorted(maps.Keys(observed)), expected)
		}
	}
}
