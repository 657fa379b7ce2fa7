package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// An assertion is something that an entry attributes to a validator, and that a signed ballot must back.
// Its text is canonical, so that the entry's form and the ballot's form of one assertion are equal.
type assertion struct {
	validator int
	text      string
}

const (
	storedText  = "storage acknowledgement"
	checkedText = "evidence check"
)

func formatCitation(citation *pb.Citation) string {
	return fmt.Sprintf("(obligation %d, item %d, location %q)", citation.GetObligation(), citation.GetItem(), citation.GetLocation())
}

func formatConfirmation(verdict pb.Verdict, citation *pb.Citation) string {
	return fmt.Sprintf("confirmation of %v %s", verdict, formatCitation(citation))
}

func formatVote(vote *pb.Vote) string {
	if vote.GetVerdict() == pb.Verdict_VERDICT_ABSTAIN {
		return fmt.Sprintf("abstention with %v on obligation %d", vote.GetAbstentionReason(), vote.GetMissingObligation())
	}
	var citations []string
	for _, citation := range vote.GetCitations() {
		citations = append(citations, formatCitation(citation))
	}
	slices.Sort(citations)
	return fmt.Sprintf("%v citing [%s]", vote.GetVerdict(), strings.Join(citations, " "))
}

// listEntryAssertions returns every storage acknowledgement, check, vote and confirmation in the entry.
func listEntryAssertions(decision *Decision) []assertion {
	var assertions []assertion
	addAll := func(validators validatorset.Set, text string) {
		for validator := range validators.All() {
			assertions = append(assertions, assertion{validator, text})
		}
	}
	table, rows := &decision.votes, decision.Entry.GetDecision().GetVotes()
	addAll(table.storedBy, storedText)
	addAll(table.checkedBy, checkedText)
	for index, row := range rows.GetAbstentions() {
		addAll(table.abstentions[index], formatVote(&pb.Vote{
			Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: row.GetReason(), MissingObligation: row.GetMissingObligation(),
		}))
	}
	for index, row := range rows.GetCitations() {
		addAll(table.citations[index].ConfirmedBy, formatConfirmation(row.GetVerdict(), row.GetCitation()))
	}
	for validator := range table.endorsedBy.Union(table.rejectedBy).All() {
		vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}
		if table.endorsedBy.Contains(validator) {
			vote.Verdict = pb.Verdict_VERDICT_ENDORSE
		}
		for index, row := range rows.GetCitations() {
			if table.citations[index].CitedBy.Contains(validator) {
				vote.Citations = append(vote.Citations, row.GetCitation())
			}
		}
		assertions = append(assertions, assertion{validator, formatVote(vote)})
	}
	return assertions
}

// listStatementTexts returns what a statement on one of the proposal's attempts asserts about the decided record.
func listStatementTexts(statement *ballot.Statement, attempt *pb.Attempt, entry *pb.Entry) []string {
	if attempt.GetConfigurationSequence() != entry.GetConfiguration().GetSequence() {
		return nil
	}
	record := entry.GetDecision()
	var texts []string
	if proto.Equal(attempt.GetEncoding(), record.GetEncoding()) {
		if statement.Stored {
			texts = append(texts, storedText)
		}
		if statement.Checked {
			texts = append(texts, checkedText)
		}
	}
	if bytes.Equal(attempt.GetPolicyDigest(), record.GetPolicyDigest()) {
		if statement.Vote != nil {
			texts = append(texts, formatVote(statement.Vote))
		}
		for _, confirmation := range statement.Confirmations {
			texts = append(texts, formatConfirmation(confirmation.Verdict, confirmation.Citation))
		}
	}
	return texts
}

// backingBallot is a decoded ballot with the assertions of the entry that it backs.
type backingBallot struct {
	proof *pb.BallotProof
	body  *pb.Ballot
	// attemptIDs maps each backed assertion to the attempt on which the ballot makes it.
	attemptIDs map[assertion]signing.Digest
}

// backing relates the assertions of one entry to ballots. It verifies no signature.
type backing struct {
	entry    *pb.Entry
	attempts map[signing.Digest]*pb.Attempt
	// ballotCounts has each assertion of the entry, with the number of ballots that back it.
	ballotCounts map[assertion]int
	ballots      []*backingBallot
}

// matchBallots returns an error unless the certificate's ballots back every assertion of its entry.
func matchBallots(certificate *pb.Certificate, decision *Decision) (*backing, error) {
	b := &backing{entry: decision.Entry, attempts: map[signing.Digest]*pb.Attempt{}, ballotCounts: map[assertion]int{}}
	for _, attempt := range certificate.GetAttempts() {
		b.attempts[signing.HashAttempt(attempt)] = attempt
	}
	assertions := listEntryAssertions(decision)
	for _, required := range assertions {
		b.ballotCounts[required] = 0
	}
	for index, proof := range certificate.GetBallots() {
		if err := b.addBallot(proof); err != nil {
			return nil, fmt.Errorf("ballot %d: %w", index, err)
		}
	}
	for _, required := range assertions {
		if b.ballotCounts[required] == 0 {
			return nil, fmt.Errorf("no ballot of validator %d backs its %s", required.validator, required.text)
		}
	}
	return b, nil
}

func (b *backing) addBallot(proof *pb.BallotProof) error {
	body, err := ballot.Decode(proof.GetBallot())
	if err != nil {
		return err
	}
	statements, err := ballot.DecodeStatements(body)
	if err != nil {
		return err
	}
	if len(proof.GetAttemptIds()) != len(statements) {
		return fmt.Errorf("%d attempt IDs accompany %d statements", len(proof.GetAttemptIds()), len(statements))
	}
	added := &backingBallot{proof: proof, body: body, attemptIDs: map[assertion]signing.Digest{}}
	ids := make([]signing.Digest, len(statements))
	for index := range statements {
		if ids[index], err = signing.DecodeDigest(proof.GetAttemptIds()[index]); err != nil {
			return fmt.Errorf("attempt ID %d: %w", index, err)
		}
		attempt := b.attempts[ids[index]]
		if attempt == nil {
			continue // The statement concerns another proposal.
		}
		for _, text := range listStatementTexts(&statements[index], attempt, b.entry) {
			made := assertion{int(body.GetValidator()), text}
			_, isRequired := b.ballotCounts[made]
			if _, isRepeated := added.attemptIDs[made]; isRequired && !isRepeated {
				added.attemptIDs[made] = ids[index]
				b.ballotCounts[made]++
			}
		}
	}
	if digest := ballot.HashAttemptIDs(ids); !bytes.Equal(digest[:], body.GetAttemptIdsDigest()) {
		return errors.New("attempt IDs do not match the signed attempt_ids_digest")
	}
	b.ballots = append(b.ballots, added)
	return nil
}

// selectMinimal returns, in canonical order, ballots that back every assertion and of which none is redundant,
// and the attempts that they need. It prefers earlier ballots, and consumes the backing.
func (b *backing) selectMinimal() ([]*pb.BallotProof, []*pb.Attempt) {
	var selected []*backingBallot
	for _, candidate := range slices.Backward(b.ballots) {
		assertions := slices.Collect(maps.Keys(candidate.attemptIDs))
		if slices.ContainsFunc(assertions, func(backed assertion) bool { return b.ballotCounts[backed] == 1 }) {
			selected = append(selected, candidate)
			continue
		}
		for _, backed := range assertions {
			b.ballotCounts[backed]--
		}
	}
	slices.SortFunc(selected, func(x, y *backingBallot) int {
		return cmp.Or(
			cmp.Compare(x.body.GetValidator(), y.body.GetValidator()),
			cmp.Compare(x.body.GetSequence(), y.body.GetSequence()),
			bytes.Compare(x.proof.GetBallot().GetBody(), y.proof.GetBallot().GetBody()))
	})
	var proofs []*pb.BallotProof
	var ids []signing.Digest
	for _, kept := range selected {
		proofs, ids = append(proofs, kept.proof), slices.AppendSeq(ids, maps.Values(kept.attemptIDs))
	}
	slices.SortFunc(ids, func(x, y signing.Digest) int { return bytes.Compare(x[:], y[:]) })
	var attempts []*pb.Attempt
	for _, id := range slices.Compact(ids) {
		attempts = append(attempts, b.attempts[id])
	}
	return proofs, attempts
}
