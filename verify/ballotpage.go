package verify

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// BallotPage holds the ballots of consecutive blocks, so that VerifyWithPages verifies each once for all entries.
//
// The blocks are untrusted. A statement counts only if its ballot has a valid signature and its group's digest
// matches the attempt IDs, as in a full certificate. Wrong blocks can thus only leave an assertion without a ballot.
//
//	State       pending      statements
//	unresolved  the ballots  nil         only ResolveStatements changes the page
//	resolved    nil          not nil     the page is immutable
type BallotPage struct {
	committee   *signing.Committee
	firstHeight uint64
	// attemptIDs is indexed by block and offset, and attempts by proposal ID. Both are immutable.
	attemptIDs [][]signing.Digest
	attempts   map[signing.Digest][]encodedAttempt
	pending    []*ballot.Proof
	// statements is indexed by attempt ID.
	statements map[signing.Digest]*signedStatement
}

type encodedAttempt struct {
	id      signing.Digest
	encoded []byte
}

// signedStatement is an element of the linked list of the distinct statements on one attempt.
type signedStatement struct {
	// content has only the fields that listStatementTexts reads.
	content *ballot.Statement
	signers validatorset.Set
	next    *signedStatement
}

// NewBallotPage returns an unresolved page, in which only the signatures of committee count. It ignores malformed ballots, as the ledger does.
func NewBallotPage(committee *signing.Committee, firstHeight uint64, blocks []*pb.Payload) *BallotPage {
	p := &BallotPage{committee: committee, firstHeight: firstHeight, attemptIDs: make([][]signing.Digest, len(blocks)), attempts: map[signing.Digest][]encodedAttempt{}}
	for offset, block := range blocks {
		for _, signed := range block.GetBallots() {
			body, attempts, err := ballot.DecodeServed(signed, nil)
			if err != nil {
				continue
			}
			for _, parts := range attempts {
				id, proposalID := signing.HashEncodedAttempt(parts.Attempt), signing.HashEncodedProposal(parts.Proposal)
				p.attemptIDs[offset], p.attempts[proposalID] = append(p.attemptIDs[offset], id), append(p.attempts[proposalID], encodedAttempt{id, parts.Attempt})
			}
			if body.Attempts = nil; len(body.GetStatements()) > 0 {
				p.pending = append(p.pending, &ballot.Proof{Signed: signed, Body: body})
			}
		}
	}
	return p
}

// GetEndHeight returns the height after the page's last block.
func (p *BallotPage) GetEndHeight() uint64 { return p.firstHeight + uint64(len(p.attemptIDs)) }

// GetAttemptIDs returns the IDs of the attempts in the block at height, or nil if the page lacks it.
func (p *BallotPage) GetAttemptIDs(height uint64) []signing.Digest {
	if height < p.firstHeight || height >= p.GetEndHeight() {
		return nil
	}
	return p.attemptIDs[height-p.firstHeight]
}

// ListEarlierHeights returns, in ascending order, the heights that the statements of an unresolved page name among the maxCount blocks before it.
func (p *BallotPage) ListEarlierHeights(maxCount uint64) []uint64 {
	var reader ballot.Reader
	isNamed := map[uint64]bool{}
	for _, proof := range p.pending {
		records, _ := reader.Read(proof.Body.GetStatements()) // Malformed statements give no records.
		for index := range records {
			if height := records[index].Position.Height; height > 0 && height < p.firstHeight && p.firstHeight-height <= maxCount {
				isNamed[height] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isNamed))
}

// ResolveStatements verifies the ballots of an unresolved page. getEarlierIDs is GetAttemptIDs for the blocks before it.
func (p *BallotPage) ResolveStatements(getEarlierIDs func(height uint64) []signing.Digest) {
	var claims []signing.Claim
	proofs := slices.DeleteFunc(p.pending, func(proof *ballot.Proof) bool {
		claim, err := ballot.BuildClaim(p.committee, proof.Signed, proof.Body)
		if err == nil {
			claims = append(claims, claim)
		}
		return err != nil
	})
	p.pending, p.statements = nil, map[signing.Digest]*signedStatement{}
	r := &statementResolver{page: p, getEarlierIDs: getEarlierIDs, contents: map[string]*ballot.Statement{}}
	for index, isValid := range p.committee.Verifier.Verify(claims...) {
		if isValid {
			r.addBallot(proofs[index].Body)
		}
	}
}

type statementResolver struct {
	page          *BallotPage
	getEarlierIDs func(height uint64) []signing.Digest
	reader        ballot.Reader
	// contents has one value for all statements that differ only in their attempts and rationales.
	contents map[string]*ballot.Statement
	key      []byte
}

func (r *statementResolver) addBallot(body *pb.Ballot) {
	records, groups, err := r.reader.ReadGroups(body)
	if err != nil {
		return
	}
	for _, group := range groups {
		members := records[group.Start:group.End]
		ids := r.resolvePositions(members)
		if ids == nil || !group.MatchesIDs(ids) {
			continue
		}
		for index, id := range ids {
			content, statement := r.internContent(members[index:index+1]), r.page.statements[id]
			for statement != nil && statement.content != content {
				statement = statement.next
			}
			if statement == nil {
				statement = &signedStatement{content: content, next: r.page.statements[id]}
				r.page.statements[id] = statement
			}
			statement.signers.Add(int(body.GetValidator()))
		}
	}
}

// resolvePositions returns the attempt ID of each record, or nil if a position names no known attempt.
func (r *statementResolver) resolvePositions(records []ballot.Record) []signing.Digest {
	ids := make([]signing.Digest, len(records))
	for index := range records {
		position := records[index].Position
		blockIDs := r.page.GetAttemptIDs(position.Height)
		if position.Height < r.page.firstHeight {
			blockIDs = r.getEarlierIDs(position.Height)
		}
		if uint64(position.Offset) >= uint64(len(blockIDs)) {
			return nil
		}
		ids[index] = blockIDs[position.Offset]
	}
	return ids
}

// internContent takes one record.
func (r *statementResolver) internContent(records []ballot.Record) *ballot.Statement {
	record := &records[0]
	key := strconv.AppendBool(strconv.AppendBool(r.key[:0], record.Stored), record.Checked)
	appendNumbers := func(numbers ...uint32) {
		for _, number := range numbers {
			key = binary.AppendUvarint(key, uint64(number))
		}
	}
	appendNumbers(uint32(record.Verdict), uint32(record.AbstentionReason), record.MissingObligation)
	for _, citations := range [][]ballot.Citation{r.reader.GetCitations(record), r.reader.GetConfirmations(record)} {
		appendNumbers(uint32(len(citations)))
		for _, citation := range citations {
			location := r.reader.GetLocation(&citation)
			appendNumbers(uint32(citation.Verdict), citation.Obligation, citation.Item, uint32(len(location)))
			key = append(key, location...)
		}
	}
	content := r.contents[string(key)]
	if r.key = key; content == nil {
		built := r.reader.BuildStatements(records, make([]signing.Digest, 1))[0]
		content = &ballot.Statement{Stored: built.Stored, Checked: built.Checked, Vote: built.Vote, Confirmations: built.Confirmations}
		r.contents[string(key)] = content
	}
	return content
}
