package verify

import (
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	testTimeMs = 1_800_000_000_000
	testIndex  = 21
)

// builder holds every key, so it can also produce properly signed certificates that break the rules.
type builder struct {
	*genesistest.Fixture
	t        testing.TB
	labelled *workload.Case
	attempt  *pb.Attempt
	// statements holds each validator's statement, from which buildEntry derives the vote table.
	statements []ballot.Statement
	// The entry states these values, whether or not the votes support them.
	outcome  pb.Outcome
	reason   pb.EscalationReason
	lineages []string
}

// newBuilder returns a proposal of the given kind on which error-free judges have voted.
func newBuilder(t testing.TB, fixture *genesistest.Fixture, kind workload.Kind) *builder {
	return newDomainBuilder(t, fixture, kind, "")
}

// newDomainBuilder lets the generator choose if domain is empty.
func newDomainBuilder(t testing.TB, fixture *genesistest.Fixture, kind workload.Kind, domain string) *builder {
	t.Helper()
	generator, err := workload.New(workload.Config{Seed: 1, LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: workload.Small, NowMs: testTimeMs, Policies: fixture.Log.Configuration.GetPolicies()})
	require.NoError(t, err)
	labelled, err := generator.Generate(1, workload.Options{Kind: kind, Domain: domain})
	require.NoError(t, err)
	manifestDigest := labelled.Bundle.GetDigest()
	proposal := &pb.Proposal{
		Version: signing.FormatVersion, Client: genesistest.ClientName, IdempotencyKey: "key", Change: labelled.Change, ManifestDigest: manifestDigest[:],
	}
	b := &builder{Fixture: fixture, t: t, labelled: labelled, outcome: labelled.Expected, attempt: &pb.Attempt{
		SignedProposal:        fixture.SignProposal(proposal, testTimeMs+60_000),
		Encoding:              &pb.Encoding{ShardRoot: make([]byte, 32), PackedSize: 1000},
		ConfigurationSequence: fixture.Log.Sequence,
		EvidenceSummary:       bundle.SummarizeEvidence(labelled.Bundle.Manifest, labelled.Change.GetResource()),
	}}
	b.statements = slices.Repeat([]ballot.Statement{{Stored: true, Checked: true}}, len(fixture.Validators))
	if kind == workload.Uncalibrated {
		b.reason = pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
		return b
	}
	judged, err := generator.BuildJudgeCase(labelled)
	require.NoError(t, err)
	judged.Policy = fixture.Log.FindDomain(labelled.Domain).Policy
	b.attempt.PolicyDigest = judged.Policy.Digest[:]
	for index := range b.statements {
		judgment, _ := simulated.New(simulated.Config{}, fixture.Log.Validators, index).Decide(judged)
		b.statements[index].Vote = judgment.Vote
	}
	b.setVotes(fixture.Log.Quarantined, nil)
	// Validators 0 to f confirm every citation of the others, so that all votes are valid.
	for _, row := range b.buildEntry().Decision.Votes.Citations {
		for index := range fixture.Log.ByzantineCount + 1 {
			b.statements[index].Confirmations = append(b.statements[index].Confirmations, ballot.Confirmation{Verdict: row.Verdict, Citation: row.Citation})
		}
	}
	return b
}

// setVotes replaces the votes of the given validators; nil means that they did not vote.
func (b *builder) setVotes(validators validatorset.Set, vote *pb.Vote) {
	for index := range validators.All() {
		b.statements[index].Vote = vote
	}
}

func (b *builder) setEscalation(reason pb.EscalationReason, lineages ...string) {
	b.outcome, b.reason, b.lineages = pb.Outcome_OUTCOME_ESCALATED, reason, lineages
}

func (b *builder) addValidator(bitmap *[]byte, validator int) {
	set, err := validatorset.Decode(*bitmap, len(b.Validators))
	require.NoError(b.t, err)
	*bitmap = set.Union(validatorset.New(validator)).Encode()
}

func (b *builder) buildEntry() *pb.Entry {
	votes := &pb.VoteTable{}
	record := &pb.Decision{
		SignedProposal: b.attempt.SignedProposal, Outcome: b.outcome, EscalationReason: b.reason, Lineages: b.lineages,
		Domain: b.labelled.Domain, PolicyDigest: b.attempt.PolicyDigest, FirstHeight: 3, Encoding: b.attempt.Encoding, Votes: votes, Panel: b.attempt.Panel,
		EvidenceSummary: b.attempt.EvidenceSummary,
	}
	if domain := b.Log.FindDomain(b.labelled.Domain); domain != nil {
		record.ProfileDigest = domain.Rule.Digest[:]
	}
	findRow := func(verdict pb.Verdict, citation *pb.Citation) *pb.CitationRow {
		for _, row := range votes.Citations {
			if row.Verdict == verdict && proto.Equal(row.Citation, citation) {
				return row
			}
		}
		votes.Citations = append(votes.Citations, &pb.CitationRow{Verdict: verdict, Citation: citation})
		return votes.Citations[len(votes.Citations)-1]
	}
	for index, statement := range b.statements {
		if statement.Stored {
			b.addValidator(&record.StoredBy, index)
		}
		if statement.Checked {
			b.addValidator(&record.CheckedBy, index)
		}
		switch vote := statement.Vote; vote.GetVerdict() {
		case pb.Verdict_VERDICT_ENDORSE:
			b.addValidator(&votes.EndorsedBy, index)
		case pb.Verdict_VERDICT_REJECT:
			b.addValidator(&votes.RejectedBy, index)
		case pb.Verdict_VERDICT_ABSTAIN:
			votes.Abstentions = append(votes.Abstentions, &pb.AbstentionRow{Reason: vote.AbstentionReason, Validators: validatorset.New(index).Encode()})
		}
		for _, citation := range statement.Vote.GetCitations() {
			b.addValidator(&findRow(statement.Vote.Verdict, citation).CitedBy, index)
		}
		for _, confirmation := range statement.Confirmations {
			b.addValidator(&findRow(confirmation.Verdict, confirmation.Citation).ConfirmedBy, index)
		}
	}
	entry := &pb.Entry{Version: policy.Version, Index: testIndex, Epoch: b.Log.GetEpoch(), Height: 5, LedgerTimeMs: testTimeMs, Decision: record, Configuration: b.Log.Reference}
	return proto.CloneOf(entry)
}

// certifyEntry returns a receipt for any entry.
func (b *builder) certifyEntry(entry *pb.Entry) *pb.Certificate {
	tree := testonly.New(rfc6962.DefaultHasher)
	tree.AppendData(slices.Repeat([][]byte{[]byte("earlier")}, testIndex)...)
	tree.AppendData(signing.Marshal(entry), []byte("later"))
	proof, err := tree.InclusionProof(testIndex, tree.Size())
	require.NoError(b.t, err)
	digest, checkpointHeight := signing.Hash("unrelated"), max(entry.GetDecision().GetFirstHeight()+2, 5)
	header := &pb.BlockHeader{
		Version: signing.FormatVersion, Epoch: b.Log.GetEpoch(), Term: 1, Round: 7, Height: checkpointHeight + 2, ParentId: digest[:], PayloadDigest: digest[:],
		Checkpoint: &pb.Checkpoint{Height: checkpointHeight, LogSize: tree.Size(), LogRoot: tree.Hash(), SnapshotDigest: digest[:]},
	}
	certificate := &pb.Certificate{
		Version: signing.FormatVersion, LogId: b.Log.ID[:], Entry: entry, InclusionProof: proof,
		Checkpoint: b.CertifyHeader(header), Epochs: b.Log.ListEpochProofs(),
	}
	if entry.GetConfiguration() == nil {
		b.Log.GetRoot().AttachExcerpt(certificate)
	} else {
		b.Log.AttachExcerpt(certificate)
	}
	return proto.CloneOf(certificate)
}

func (b *builder) buildReceipt() *pb.Certificate { return b.certifyEntry(b.buildEntry()) }

// signBallot returns a ballot with the statement on attempt, and a statement on another proposal.
func (b *builder) signBallot(validator int, sequence uint64, attempt *pb.Attempt, statement ballot.Statement) *pb.BallotProof {
	statement.Position, statement.AttemptID = ballot.Position{Height: 3}, signing.HashAttempt(attempt)
	unrelated := ballot.Statement{Position: ballot.Position{Height: 4}, AttemptID: signing.Hash("unrelated"), Stored: true}
	body := &pb.Ballot{Validator: uint32(validator), Sequence: sequence, TimestampMs: testTimeMs}
	committee, signer := b.Log.Committee, b.Validators[validator]
	signed := ballot.Sign(committee.Scope, signer, body, []ballot.Statement{statement, unrelated})
	if validator%2 == 0 { // The signature is also a block vote.
		blockID := signing.Hash("voted")
		signed.VotedBlockId, signed.Signature = blockID[:], signer.Sign(committee.BuildBallotVoteMessage(blockID, ballot.BuildMessage(committee.Scope, signed.GetBody())))
	}
	return &pb.BallotProof{Ballot: signed, AttemptIds: [][]byte{statement.AttemptID[:], unrelated.AttemptID[:]}}
}

// buildFull returns a full certificate with one ballot per validator.
func (b *builder) buildFull() *pb.Certificate {
	certificate := b.buildReceipt()
	certificate.Evidence, certificate.Attempts = b.labelled.Bundle.GetEvidence(), []*pb.Attempt{b.attempt}
	b.Log.AttachExcerpt(certificate)
	for index, statement := range b.statements {
		certificate.Ballots = append(certificate.Ballots, b.signBallot(index, 2, b.attempt, statement))
	}
	return proto.CloneOf(certificate)
}

func (b *builder) requireValid(certificate *pb.Certificate) *Decision {
	b.t.Helper()
	decision, err := New(b.Log).VerifyCertificate(certificate)
	require.NoError(b.t, err)
	b.requirePagesAgree(certificate, nil)
	return decision
}

func (b *builder) requireInvalid(certificate *pb.Certificate, expectedText string) {
	b.t.Helper()
	_, err := New(b.Log).VerifyCertificate(certificate)
	require.ErrorContains(b.t, err, expectedText)
	b.requirePagesAgree(certificate, err)
}
