package ledger

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// typicalCitationCount sizes a new citation table.
const typicalCitationCount = 8

// voteTable holds the votes on one proposal. Only a validator's one final vote adds citations, which bounds its size.
type voteTable struct {
	obligationCount        uint32
	byzantineCount         int
	endorsedBy, rejectedBy validatorset.Set
	// citations and supports have one element per distinct citation, in order of first use.
	citations   []citationKey
	supports    []policy.CitationSupport
	locations   []byte
	abstentions []abstention
}

// citationKey identifies a citation. Its location is a range of voteTable.locations.
type citationKey struct {
	citationTarget
	locationStart, locationEnd uint32
}

type citationTarget struct {
	verdict          pb.Verdict
	obligation, item uint32
}

type abstention struct {
	reason            pb.AbstentionReason
	missingObligation uint32
	validators        validatorset.Set
}

// applyRecord applies the vote and the confirmations of a statement, and reports whether the table changed.
func (t *voteTable) applyRecord(validator int, reader *ballot.Reader, record *ballot.Record) (isChanged bool) {
	if record.Verdict != pb.Verdict_VERDICT_UNSPECIFIED && !t.endorsedBy.Contains(validator) && !t.rejectedBy.Contains(validator) {
		if record.Verdict == pb.Verdict_VERDICT_ABSTAIN {
			isChanged = t.applyAbstention(validator, record)
		} else {
			isChanged = t.applyFinalVote(validator, reader, record)
		}
	}
	for _, citation := range reader.GetConfirmations(record) {
		if index := t.findCitation(getTarget(&citation), reader.GetLocation(&citation)); index >= 0 {
			if support := &t.supports[index]; !support.CitedBy.Contains(validator) && !support.ConfirmedBy.Contains(validator) {
				support.ConfirmedBy.Add(validator)
				isChanged = true
			}
		}
	}
	return isChanged
}

func getTarget(citation *ballot.Citation) citationTarget {
	return citationTarget{verdict: citation.Verdict, obligation: citation.Obligation, item: citation.Item}
}

// applyFinalVote ignores an endorsement or a rejection whose form could not pass the justification check.
func (t *voteTable) applyFinalVote(validator int, reader *ballot.Reader, record *ballot.Record) bool {
	citations := reader.GetCitations(record)
	if record.Verdict == pb.Verdict_VERDICT_ENDORSE {
		if len(citations) != int(t.obligationCount) || slices.ContainsFunc(citations, func(c ballot.Citation) bool { return c.Item == 0 }) {
			return false
		}
		t.endorsedBy.Add(validator)
	} else {
		if len(citations) != 1 || citations[0].Obligation > t.obligationCount {
			return false
		}
		t.rejectedBy.Add(validator)
	}
	t.removeAbstention(validator)
	for index := range citations {
		target, location := getTarget(&citations[index]), reader.GetLocation(&citations[index])
		row := t.findCitation(target, location)
		if row < 0 {
			row = t.addCitation(target, location)
		}
		t.supports[row].CitedBy.Add(validator)
	}
	return true
}

// applyAbstention keeps a validator's first abstention, except that the judge's own answer replaces a failure to get one.
// The result therefore does not depend on how often, or in which order, the validator's ballots are ordered.
func (t *voteTable) applyAbstention(validator int, record *ballot.Record) bool {
	reason := record.AbstentionReason
	if reason == pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED || pb.AbstentionReason_name[int32(reason)] == "" || record.MissingObligation > t.obligationCount {
		return false
	}
	if index := t.findAbstention(validator); index >= 0 && (t.abstentions[index].reason == uncertain || reason != uncertain) {
		return false
	}
	t.removeAbstention(validator)
	index := slices.IndexFunc(t.abstentions, func(a abstention) bool { return a.reason == reason && a.missingObligation == record.MissingObligation })
	if index < 0 {
		index = len(t.abstentions)
		t.abstentions = append(t.abstentions, abstention{reason: reason, missingObligation: record.MissingObligation})
	}
	t.abstentions[index].validators.Add(validator)
	return true
}

const uncertain = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN

func (t *voteTable) findAbstention(validator int) int {
	return slices.IndexFunc(t.abstentions, func(a abstention) bool { return a.validators.Contains(validator) })
}

func (t *voteTable) removeAbstention(validator int) {
	if index := t.findAbstention(validator); index >= 0 {
		if t.abstentions[index].validators.Remove(validator); t.abstentions[index].validators.IsEmpty() {
			t.abstentions = slices.Delete(t.abstentions, index, index+1)
		}
	}
}

func (t *voteTable) findCitation(target citationTarget, location []byte) int {
	for index := range t.citations {
		if key := &t.citations[index]; key.citationTarget == target && string(t.locations[key.locationStart:key.locationEnd]) == string(location) {
			return index
		}
	}
	return -1
}

func (t *voteTable) addCitation(target citationTarget, location []byte) int {
	if t.citations == nil {
		t.citations = make([]citationKey, 0, typicalCitationCount)
		t.supports = make([]policy.CitationSupport, 0, typicalCitationCount)
		t.locations = make([]byte, 0, typicalCitationCount*16)
	}
	start := uint32(len(t.locations))
	t.locations = append(t.locations, location...)
	t.citations = append(t.citations, citationKey{citationTarget: target, locationStart: start, locationEnd: uint32(len(t.locations))})
	t.supports = append(t.supports, policy.CitationSupport{Verdict: target.verdict, Obligation: target.obligation})
	return len(t.citations) - 1
}

func (t *voteTable) getVerdict(validator int) pb.Verdict {
	switch {
	case t.endorsedBy.Contains(validator):
		return pb.Verdict_VERDICT_ENDORSE
	case t.rejectedBy.Contains(validator):
		return pb.Verdict_VERDICT_REJECT
	case t.findAbstention(validator) >= 0:
		return pb.Verdict_VERDICT_ABSTAIN
	default:
		return pb.Verdict_VERDICT_UNSPECIFIED
	}
}

// getAnswered returns the validators whose judge has answered: with a final vote, or that it is uncertain.
func (t *voteTable) getAnswered() validatorset.Set {
	answered := t.endorsedBy.Union(t.rejectedBy)
	for _, row := range t.abstentions {
		if row.reason == uncertain {
			answered = answered.Union(row.validators)
		}
	}
	return answered
}

func (t *voteTable) findValidVoters() (endorsers, rejecters validatorset.Set) {
	return policy.FindValidVoters(t.endorsedBy, t.rejectedBy, t.supports, int(t.obligationCount), t.byzantineCount)
}

// hasDissent reports whether a rejection is valid, or whether so many validators reject that one of them is honest.
func (t *voteTable) hasDissent() bool {
	_, rejecters := t.findValidVoters()
	return !rejecters.IsEmpty() || t.rejectedBy.Count() > t.byzantineCount
}

func (t *voteTable) listUnconfirmed(validator int) []ballot.Confirmation {
	var unconfirmed []ballot.Confirmation
	for index := range t.supports {
		support, key := &t.supports[index], &t.citations[index]
		if !support.IsConfirmed(t.byzantineCount) && !support.CitedBy.Union(support.ConfirmedBy).Contains(validator) {
			citation := &pb.Citation{Obligation: key.obligation, Item: key.item, Location: string(t.locations[key.locationStart:key.locationEnd])}
			unconfirmed = append(unconfirmed, ballot.Confirmation{Verdict: key.verdict, Citation: citation})
		}
	}
	return unconfirmed
}

// buildMessage returns the table as an entry holds it. The rows share a few allocations.
func (t *voteTable) buildMessage() *pb.VoteTable {
	table := &pb.VoteTable{EndorsedBy: t.endorsedBy.Encode(), RejectedBy: t.rejectedBy.Encode(), Citations: make([]*pb.CitationRow, len(t.citations))}
	for _, row := range t.abstentions {
		table.Abstentions = append(table.Abstentions, &pb.AbstentionRow{Reason: row.reason, MissingObligation: row.missingObligation, Validators: row.validators.Encode()})
	}
	rows, citations, locations := make([]pb.CitationRow, len(t.citations)), make([]pb.Citation, len(t.citations)), string(t.locations)
	for index, key := range t.citations {
		row, citation := &rows[index], &citations[index]
		citation.Obligation, citation.Item, citation.Location = key.obligation, key.item, locations[key.locationStart:key.locationEnd]
		row.Verdict, row.Citation = key.verdict, citation
		row.CitedBy, row.ConfirmedBy = t.supports[index].CitedBy.Encode(), t.supports[index].ConfirmedBy.Encode()
		table.Citations[index] = row
	}
	return table
}

// restoreMessage fills an empty table from the result of buildMessage.
func (t *voteTable) restoreMessage(table *pb.VoteTable, bitmaps *bitmapDecoder) {
	t.endorsedBy, t.rejectedBy = bitmaps.decodeSet(table.GetEndorsedBy()), bitmaps.decodeSet(table.GetRejectedBy())
	for _, row := range table.GetAbstentions() {
		t.abstentions = append(t.abstentions, abstention{reason: row.GetReason(), missingObligation: row.GetMissingObligation(), validators: bitmaps.decodeSet(row.GetValidators())})
	}
	for _, row := range table.GetCitations() {
		citation := row.GetCitation()
		index := t.addCitation(citationTarget{verdict: row.GetVerdict(), obligation: citation.GetObligation(), item: citation.GetItem()}, []byte(citation.GetLocation()))
		t.supports[index].CitedBy, t.supports[index].ConfirmedBy = bitmaps.decodeSet(row.GetCitedBy()), bitmaps.decodeSet(row.GetConfirmedBy())
	}
}

// bitmapDecoder decodes a series of validator bitmaps and keeps the first error.
type bitmapDecoder struct {
	validatorCount int
	err            error
}

func (d *bitmapDecoder) decodeSet(bitmap []byte) validatorset.Set {
	set, err := validatorset.Decode(bitmap, d.validatorCount)
	if err != nil && d.err == nil {
		d.err = fmt.Errorf("decode bitmap %.32x: %w", bitmap, err)
	}
	return set
}
