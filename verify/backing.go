package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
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
	// repeatedText is made by each ballot with the verdict of a validator in repeated_by.
	// The entry does not say which of them has the durable rationale, so a certificate keeps up to maxRepeatedBallots.
	// It needs none beside the vote's own.
	repeatedText       = "repeated vote"
	maxRepeatedBallots = 16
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

// backingBallot is a ballot with only the groups that back assertions of the entry.
type backingBallot struct {
	*ballot.Proof
	// attemptIDs maps each backed assertion to the attempt on which the ballot makes it.
	attemptIDs map[assertion]signing.Digest
}

// backing relates the assertions of one entry to ballots. It verifies no signature.
type backing struct {
	entry      *pb.Entry
	assertions []assertion
	attempts   map[signing.Digest]*pb.Attempt
	// ballotCounts has each assertion of the entry, with the number of ballots that back it.
	ballotCounts map[assertion]int
	// missingCounts holds, by validator, the number of assertions without a ballot.
	missingCounts map[int]int
	ballots       []*backingBallot
}

func newBacking(decision *Decision) *backing {
	b := &backing{
		entry: decision.Entry, assertions: listEntryAssertions(decision),
		attempts: map[signing.Digest]*pb.Attempt{}, ballotCounts: map[assertion]int{}, missingCounts: map[int]int{},
	}
	for _, required := range b.assertions {
		b.ballotCounts[required] = 0
		b.missingCounts[required.validator]++
	}
	for validator := range decision.votes.repeatedBy.All() {
		b.ballotCounts[assertion{validator, repeatedText}] = 0
	}
	return b
}

// matchBallots returns an error unless the certificate's ballots back every assertion of its entry.
func matchBallots(certificate *pb.Certificate, decision *Decision) (*backing, error) {
	b := newBacking(decision)
	for _, attempt := range certificate.GetAttempts() {
		b.attempts[signing.HashAttempt(attempt)] = attempt
	}
	for index, encoded := range certificate.GetBallots() {
		proof, err := ballot.DecodeProof(encoded)
		if err != nil {
			return nil, fmt.Errorf("ballot %d: %w", index, err)
		}
		b.addBallot(proof)
	}
	return b, b.checkComplete()
}

func (b *backing) checkComplete() error {
	for _, required := range b.assertions {
		if b.ballotCounts[required] == 0 {
			return fmt.Errorf("no ballot of validator %d backs its %s", required.validator, required.text)
		}
	}
	return nil
}

// listAssertions returns the assertions of the entry that a validator's statement makes.
func (b *backing) listAssertions(validator int, statement *ballot.Statement) []assertion {
	attempt := b.attempts[statement.AttemptID]
	if attempt == nil {
		return nil // The statement concerns another proposal.
	}
	var assertions []assertion
	texts := listStatementTexts(statement, attempt, b.entry)
	if table := b.entry.GetDecision().GetVotes(); len(table.GetRepeatedBy()) > 0 && len(texts) > 0 &&
		IsCountedVote(table, validator, statement.Vote) {
		texts = append(texts, repeatedText)
	}
	for _, text := range texts {
		if _, isRequired := b.ballotCounts[assertion{validator, text}]; isRequired {
			assertions = append(assertions, assertion{validator, text})
		}
	}
	return assertions
}

// addBallot omits from proof each group that adds no assertion to the earlier ones, and ignores a ballot that backs none.
func (b *backing) addBallot(proof *ballot.Proof) {
	added := &backingBallot{Proof: proof, attemptIDs: map[assertion]signing.Digest{}}
	for groupIndex, statements := range proof.Groups {
		previousCount := len(added.attemptIDs)
		for index := range statements {
			for _, made := range b.listAssertions(int(proof.Body.GetValidator()), &statements[index]) {
				if _, isRepeated := added.attemptIDs[made]; !isRepeated {
					added.attemptIDs[made] = statements[index].AttemptID
				}
			}
		}
		if len(added.attemptIDs) == previousCount {
			proof.Groups[groupIndex] = nil
		}
	}
	for made := range added.attemptIDs {
		if b.ballotCounts[made]++; b.ballotCounts[made] == 1 && made.text != repeatedText {
			b.missingCounts[made.validator]--
		}
	}
	if len(added.attemptIDs) > 0 {
		b.ballots = append(b.ballots, added)
	}
}

// selectMinimal returns, in canonical order, ballots that back every assertion and of which none is redundant,
// those of listRepetitions, and the attempts that they need. It prefers earlier ballots, and consumes the backing.
func (b *backing) selectMinimal() ([]*pb.BallotProof, []*pb.Attempt) {
	var selected []*backingBallot
	repetitions := b.listRepetitions()
	for _, candidate := range slices.Backward(b.ballots) {
		assertions := slices.Collect(maps.Keys(candidate.attemptIDs))
		isOnlyBacking := func(backed assertion) bool { return b.ballotCounts[backed] == 1 }
		if slices.Contains(repetitions, candidate) || slices.ContainsFunc(assertions, isOnlyBacking) {
			selected = append(selected, candidate)
			continue
		}
		for _, backed := range assertions {
			b.ballotCounts[backed]--
		}
	}
	slices.SortFunc(selected, compareBallots)
	var proofs []*pb.BallotProof
	var ids []signing.Digest
	for _, kept := range selected {
		proofs, ids = append(proofs, kept.Encode()), slices.AppendSeq(ids, maps.Values(kept.attemptIDs))
	}
	slices.SortFunc(ids, func(x, y signing.Digest) int { return bytes.Compare(x[:], y[:]) })
	var attempts []*pb.Attempt
	for _, id := range slices.Compact(ids) {
		attempts = append(attempts, b.attempts[id])
	}
	return proofs, attempts
}

func compareBallots(x, y *backingBallot) int {
	return cmp.Or(
		cmp.Compare(x.Body.GetValidator(), y.Body.GetValidator()),
		cmp.Compare(x.Body.GetSequence(), y.Body.GetSequence()),
		bytes.Compare(x.Signed.GetBody(), y.Signed.GetBody()))
}

// listRepetitions returns, for each validator in repeated_by, its latest distinct ballots with its verdict.
func (b *backing) listRepetitions() (repetitions []*backingBallot) {
	byValidator := map[int][]*backingBallot{}
	for _, candidate := range b.ballots {
		validator := int(candidate.Body.GetValidator())
		if _, isRepetition := candidate.attemptIDs[assertion{validator, repeatedText}]; isRepetition {
			byValidator[validator] = append(byValidator[validator], candidate)
		}
	}
	for _, ballots := range byValidator {
		slices.SortStableFunc(ballots, compareBallots)
		ballots = slices.CompactFunc(ballots, func(x, y *backingBallot) bool { return compareBallots(x, y) == 0 })
		repetitions = append(repetitions, ballots[max(len(ballots)-maxRepeatedBallots, 0):]...)
	}
	return repetitions
}
