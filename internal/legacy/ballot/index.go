package ballot

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Index decodes the statements of a block's ballots into a compact form, in which a citation is one word.
// It accepts exactly the ballots that Reader.ReadGroups accepts. The zero value is ready to use.
type Index struct {
	reader     Reader
	statements []IndexedStatement
	citations  []IndexedCitation
	// locations holds the locations of all ballots. It repeats one only after a collision of hashes.
	locations []indexedLocation
	// locationNumbers holds, by hash, one more than the index of the latest such location, or 0.
	locationNumbers [256]uint32
	// ballotLocations maps the table of the current ballot to indexes in locations.
	ballotLocations []uint32
}

type indexedLocation struct {
	text []byte
	hash byte
}

// IndexedStatement is a statement without its rationale.
type IndexedStatement struct {
	Position        Position
	Vote            IndexedVote
	Stored, Checked bool
}

// IndexedVote is the vote and the confirmations of a statement. Numbers that do not fit are replaced by the largest that does, which is invalid too.
type IndexedVote struct {
	start, confirmationCount            uint32
	verdict, citationCount              uint8
	abstentionReason, missingObligation uint8
}

// IsEmpty reports whether the statement has neither a verdict nor a confirmation.
func (v *IndexedVote) IsEmpty() bool { return uint32(v.verdict)|v.confirmationCount == 0 }

// GetVerdict returns VERDICT_UNSPECIFIED for a statement without a vote.
func (v *IndexedVote) GetVerdict() pb.Verdict { return pb.Verdict(v.verdict) }

// GetAbstention returns the fields of a vote with VERDICT_ABSTAIN.
func (v *IndexedVote) GetAbstention() (reason pb.AbstentionReason, missingObligation uint32) {
	return pb.AbstentionReason(v.abstentionReason), uint32(v.missingObligation)
}

// IndexedCitation holds the item, the index in Index.locations, the verdict and the obligation in 32, 25, 2 and 5 bits.
// Equal values denote equal citations, but not conversely.
type IndexedCitation uint64

const (
	citationVerdictShift, citationLocationShift, citationItemShift = 5, 7, 32

	citationObligationMask = 1<<citationVerdictShift - 1
)

func packCitation(verdict pb.Verdict, obligation, item, locationIndex uint32) IndexedCitation {
	low := locationIndex<<citationLocationShift | min(uint32(verdict), verdictMask)<<citationVerdictShift | min(obligation, citationObligationMask)
	return IndexedCitation(item)<<citationItemShift | IndexedCitation(low)
}

// GetItem returns the number of the cited item.
func (c IndexedCitation) GetItem() uint32 { return uint32(c >> citationItemShift) }

// GetVerdict returns the verdict that the citation supports.
func (c IndexedCitation) GetVerdict() pb.Verdict {
	return pb.Verdict(c >> citationVerdictShift & verdictMask)
}

// GetObligation returns the number of the obligation.
func (c IndexedCitation) GetObligation() uint32 { return uint32(c & citationObligationMask) }

// GetCitations returns the citations of the vote.
func (x *Index) GetCitations(vote *IndexedVote) []IndexedCitation {
	return x.citations[vote.start:][:vote.citationCount]
}

// GetConfirmations returns the citations that the statement confirms.
func (x *Index) GetConfirmations(vote *IndexedVote) []IndexedCitation {
	return x.citations[vote.start+uint32(vote.citationCount):][:vote.confirmationCount]
}

// GetLocation returns the citation's location, which is valid UTF-8, and its HashLocation.
func (x *Index) GetLocation(citation IndexedCitation) (text []byte, hash byte) {
	location := &x.locations[uint32(citation)>>citationLocationShift]
	return location.text, location.hash
}

// RemoveBallots invalidates all votes and citations, and releases the memory of the ballots.
func (x *Index) RemoveBallots() {
	for index := range x.locations {
		x.locationNumbers[x.locations[index].hash], x.locations[index].text = 0, nil
	}
	x.citations, x.locations, x.reader.encoded = x.citations[:0], x.locations[:0], nil
}

// AddBallot decodes a ballot's statements. The slices are valid until the next call, and copies of the votes until RemoveBallots.
func (x *Index) AddBallot(ballot *pb.Ballot) ([]IndexedStatement, []Group, error) {
	r, encoded := &x.reader, ballot.GetStatements()
	r.beginStatements(encoded)
	x.addLocations()
	limit := min(len(encoded), MaxStatements)
	x.statements = slices.Grow(x.statements[:0], limit)[:limit]
	var position Position
	count := 0
	for ; r.cursor < len(encoded); count++ {
		if count == limit {
			r.setError(errTooManyStatements)
			break
		}
		flags := encoded[r.cursor]
		if r.cursor++; flags&(flagHeight|flagOffset) == 0 && position.Offset < math.MaxUint32 {
			position.Offset++
		} else {
			r.readPosition(flags, &position)
		}
		statement := &x.statements[count]
		statement.Position.Height, statement.Position.Offset, statement.Vote = position.Height, position.Offset, IndexedVote{}
		statement.Stored, statement.Checked = flags&flagStored != 0, flags&flagChecked != 0
		if content := flags & flagsContent; content != 0 && (content != flagsEndorsement || !x.addShortEndorsement(&statement.Vote)) {
			x.addVote(flags, &statement.Vote)
		}
	}
	if r.err != nil {
		return nil, nil, fmt.Errorf("decode ballot statements: %w", r.err)
	}
	groups, err := r.decodeGroups(ballot.GetAttemptIdsDigest(), count)
	return x.statements[:count], groups, err
}

func (x *Index) addLocations() {
	x.ballotLocations = x.ballotLocations[:0]
	for _, location := range x.reader.locations {
		text, number := x.reader.encoded[location.start:location.end], &x.locationNumbers[location.hash]
		if *number == 0 || !bytes.Equal(x.locations[*number-1].text, text) {
			x.locations = append(x.locations, indexedLocation{text: text, hash: location.hash})
			*number = uint32(len(x.locations))
		}
		x.ballotLocations = append(x.ballotLocations, *number-1)
	}
}

// addShortEndorsement decodes the usual vote, whose citations have two bytes each. If it reports false, it has changed nothing.
func (x *Index) addShortEndorsement(vote *IndexedVote) bool {
	next := x.reader.encoded[x.reader.cursor:]
	if len(next) == 0 || next[0] > justification.MaxObligations || len(next) <= 2*int(next[0]) {
		return false
	}
	count, start := int(next[0]), len(x.citations)
	citations, pairs := slices.Grow(x.citations, count)[:start+count], next[1:]
	for index := range count {
		item, tableIndex := pairs[2*index], pairs[2*index+1]
		if item|tableIndex >= 0x80 || int(tableIndex) >= len(x.ballotLocations) {
			return false
		}
		citations[start+index] = packCitation(pb.Verdict_VERDICT_ENDORSE, uint32(index+1), uint32(item), x.ballotLocations[tableIndex])
	}
	vote.start, vote.verdict, vote.citationCount = uint32(start), uint8(pb.Verdict_VERDICT_ENDORSE), uint8(count)
	x.citations, x.reader.cursor = citations, x.reader.cursor+1+2*count
	return true
}

func (x *Index) addVote(flags byte, vote *IndexedVote) {
	r := &x.reader
	var record Record
	r.citations = r.citations[:0]
	r.readContent(flags, &record)
	*vote = IndexedVote{
		start: uint32(len(x.citations)), verdict: uint8(record.Verdict),
		citationCount: uint8(len(r.GetCitations(&record))), confirmationCount: uint32(len(r.GetConfirmations(&record))),
		abstentionReason: uint8(min(uint32(record.AbstentionReason), math.MaxUint8)), missingObligation: uint8(min(record.MissingObligation, math.MaxUint8)),
	}
	for index := range r.citations {
		citation := &r.citations[index]
		x.citations = append(x.citations, packCitation(citation.Verdict, citation.Obligation, citation.Item, x.ballotLocations[citation.tableIndex]))
	}
}
