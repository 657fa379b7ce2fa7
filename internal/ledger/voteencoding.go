package ledger

import (
	"github.com/pilgrim-cloud/declog/internal/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// buildMessage returns the table as an entry or a snapshot holds it. The citation rows share a few allocations.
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
		source := row.GetCitation()
		location := []byte(source.GetLocation())
		citation := &ballot.Citation{Verdict: row.GetVerdict(), Obligation: source.GetObligation(), Item: source.GetItem(), LocationHash: ballot.HashLocation(location)}
		index := t.addCitation(citation, location)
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
	if d.err == nil {
		d.err = err
	}
	return set
}
