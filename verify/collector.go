package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// firstLookbackBlocks bounds the blocks below the proposal's first height that the first pass reads. It grows only
	// while an assertion has no ballot, so a faulty validator cannot cause reads far beyond what the ledger resolved.
	firstLookbackBlocks = 2048
	lookbackFactor      = 4
	// chunkBlocks consecutive blocks are read from one end of a proposal's blocks, and then from the other.
	chunkBlocks = 512
	// maxCollectedRepetitions bounds the ballots that a faulty validator can make the collector hold.
	maxCollectedRepetitions = 4 * maxRepeatedBallots
)

// AttachBallots sets the ballots and attempts of a full certificate from the finalized blocks that getBlock returns.
func (v *Verifier) AttachBallots(certificate *pb.Certificate, getBlock func(height uint64) (*pb.Block, error)) error {
	decision, err := v.verifyCertifiedEntry(certificate)
	if err != nil {
		return err
	}
	c := &ballotCollector{backing: newBacking(decision), decision: decision, getBlock: getBlock, attemptIDs: map[uint64][]signing.Digest{}}
	firstHeight := decision.Entry.GetDecision().GetFirstHeight()
	for lookback := uint64(firstLookbackBlocks); ; lookback *= lookbackFactor {
		c.minHeight = max(firstHeight, lookback+1) - lookback
		if err := c.collectRange(firstHeight, decision.Entry.GetHeight()+1); err != nil {
			return err
		}
		err := c.checkComplete()
		if err == nil {
			certificate.Ballots, certificate.Attempts = c.selectMinimal()
			return nil
		}
		if c.searchesAliases && (c.readErr != nil || c.minHeight == 1) {
			return cmp.Or(c.readErr, err)
		}
		c.searchesAliases = true
	}
}

// ballotCollector finds, for each assertion of an entry, a ballot that backs it.
type ballotCollector struct {
	*backing
	decision *Decision
	getBlock func(height uint64) (*pb.Block, error)
	// attemptIDs holds, for each block read so far, the IDs of its attempts by offset.
	attemptIDs map[uint64][]signing.Digest
	// minHeight is the lowest block whose positions are resolved.
	minHeight uint64
	// searchesAliases includes statements that name an attempt by an ignored copy below the proposal's first height.
	searchesAliases bool
	// readErr concerns a block below the proposal's first height, which may be needless.
	readErr error
	reader  ballot.Reader
}

// readBallots returns the well-formed ballots of a block, and records the IDs of their attempts.
func (c *ballotCollector) readBallots(height uint64) ([]*ballot.Proof, error) {
	c.attemptIDs[height] = nil
	block, err := c.getBlock(height)
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	var proofs []*ballot.Proof
	for _, signed := range ballot.ListBallots(block) {
		body, attempts, err := ballot.DecodeWithBytes(signed, nil)
		if err != nil {
			continue
		}
		proofs = append(proofs, &ballot.Proof{Signed: signed, Body: body})
		if height >= c.entry.GetDecision().GetFirstHeight() {
			c.addAttempts(body.GetAttempts())
		}
		for _, encoded := range attempts {
			c.attemptIDs[height] = append(c.attemptIDs[height], signing.HashEncodedAttempt(encoded.Attempt))
		}
	}
	return proofs, nil
}

// collectRange reads from both ends until every assertion has a ballot. A proposal that was pending
// for long has its votes before and after the outage or backlog that delayed it. A repeated vote can be in any block.
func (c *ballotCollector) collectRange(firstHeight, endHeight uint64) error {
	hasRepetitions := !c.decision.votes.repeatedBy.IsEmpty()
	for isFront := true; firstHeight < endHeight && (hasRepetitions || c.checkComplete() != nil); isFront = !isFront {
		chunkHeight, blockCount := firstHeight, min(endHeight-firstHeight, chunkBlocks)
		if isFront {
			firstHeight += blockCount
		} else {
			endHeight -= blockCount
			chunkHeight = endHeight
		}
		for offset := range blockCount {
			if err := c.collectBlock(chunkHeight + offset); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *ballotCollector) collectBlock(height uint64) error {
	proofs, err := c.readBallots(height)
	for _, proof := range proofs {
		if validator := int(proof.Body.GetValidator()); c.missingCounts[validator] > 0 || c.needsRepetition(proof) {
			c.collectBallot(proof, height)
		}
	}
	return err
}

// addAttempts omits forged attempts. The ledger counts no statement on those, and their expiry could not justify a citation.
func (c *ballotCollector) addAttempts(attempts []*pb.Attempt) {
	for _, attempt := range attempts {
		signed := attempt.GetSignedProposal()
		if signed.GetProposal().GetIdempotencyKey() == c.decision.GetProposal().GetIdempotencyKey() && c.decision.verifyClientSignature(signed) == nil {
			c.attempts[signing.HashAttempt(attempt)] = attempt
		}
	}
}

// collectBallot adds the valid groups of a ballot that back a missing assertion.
func (c *ballotCollector) collectBallot(proof *ballot.Proof, height uint64) {
	records, groups, err := c.reader.ReadGroups(proof.Body)
	if err != nil {
		return
	}
	isNeeded := func(record ballot.Record) bool { return c.isNeeded(int(proof.Body.GetValidator()), record) }
	for index, group := range groups {
		members := records[group.Start:group.End]
		if members[0].Position.Height < c.minHeight || members[len(members)-1].Position.Height >= height || !slices.ContainsFunc(members, isNeeded) {
			continue
		}
		if proof.Groups == nil {
			if _, err := ballot.Verify(c.decision.Configuration.Committee, proof.Signed); err != nil {
				return
			}
			proof.Signed, proof.Groups = ballot.StripCiphertexts(proof.Signed), make([][]ballot.Statement, len(groups))
		}
		if ids := c.resolvePositions(members...); ids != nil && group.MatchesIDs(ids) {
			proof.Groups[index] = c.reader.BuildStatements(members, ids)
		}
	}
	c.addBallot(proof)
}

func (c *ballotCollector) isNeeded(validator int, record ballot.Record) bool {
	if !c.searchesAliases && record.Position.Height < c.entry.GetDecision().GetFirstHeight() {
		return false
	}
	ids := c.resolvePositions(record)
	if ids == nil || c.attempts[ids[0]] == nil {
		return false
	}
	backed := c.listAssertions(validator, &c.reader.BuildStatements([]ballot.Record{record}, ids)[0])
	return slices.ContainsFunc(backed, func(required assertion) bool {
		return c.ballotCounts[required] == 0 ||
			required.text == repeatedText && c.ballotCounts[required] < maxCollectedRepetitions
	})
}

// needsRepetition reports whether a vote in the ballot would be a further one of a validator in repeated_by.
// Copies do not count, because a leader can order a ballot any number of times.
func (c *ballotCollector) needsRepetition(proof *ballot.Proof) bool {
	_, isRepeated := c.ballotCounts[assertion{int(proof.Body.GetValidator()), repeatedText}]
	return isRepeated && !slices.ContainsFunc(c.ballots, func(other *backingBallot) bool {
		return bytes.Equal(other.Signed.GetSignature(), proof.Signed.GetSignature())
	})
}

// resolvePositions returns the attempt ID of each record, or nil if a position names no attempt.
func (c *ballotCollector) resolvePositions(records ...ballot.Record) []signing.Digest {
	ids := make([]signing.Digest, len(records))
	for index, record := range records {
		if _, isRead := c.attemptIDs[record.Position.Height]; !isRead {
			_, err := c.readBallots(record.Position.Height)
			c.readErr = cmp.Or(c.readErr, err)
		}
		blockIDs := c.attemptIDs[record.Position.Height]
		if uint64(record.Position.Offset) >= uint64(len(blockIDs)) {
			return nil
		}
		ids[index] = blockIDs[record.Position.Offset]
	}
	return ids
}
