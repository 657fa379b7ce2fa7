package version1

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// buildMessage returns the table as it appears in an entry or a snapshot.
func (t *voteTable) buildMessage() *pb.VoteTable {
	table := &pb.VoteTable{EndorsedBy: t.endorsedBy.Encode(), RejectedBy: t.rejectedBy.Encode()}
	for _, row := range t.abstentions {
		table.Abstentions = append(table.Abstentions, &pb.AbstentionRow{Reason: row.reason, MissingObligation: row.missingObligation, Validators: row.validators.Encode()})
	}
	for index, key := range t.citations {
		table.Citations = append(table.Citations, &pb.CitationRow{
			Verdict: key.verdict, Citation: &pb.Citation{Obligation: key.obligation, Item: key.item, Location: key.location},
			CitedBy: t.supports[index].CitedBy.Encode(), ConfirmedBy: t.supports[index].ConfirmedBy.Encode(),
		})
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
		index := t.addCitation(citationKey{verdict: row.GetVerdict(), obligation: source.GetObligation(), item: source.GetItem(), location: source.GetLocation()})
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
