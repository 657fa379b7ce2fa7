package ledger

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// writeMessage encodes the table as a pb.VoteTable, for an entry or a snapshot.
func (t *voteTable) writeMessage(w *wire.Writer, field protowire.Number) {
	tableStart := w.BeginMessage(field)
	w.WriteSet(1, &t.endorsedBy)
	w.WriteSet(2, &t.rejectedBy)
	for index := range t.abstentions {
		row, rowStart := &t.abstentions[index], w.BeginMessage(3)
		w.WriteUint64(1, uint64(row.reason))
		w.WriteUint64(2, uint64(row.missingObligation))
		w.WriteSet(3, &row.validators)
		w.EndMessage(rowStart)
	}
	for _, row := range t.listRows() {
		key, rowStart := row.getKey(), w.BeginMessage(4)
		w.WriteUint64(1, uint64(key.getVerdict()))
		citationStart := w.BeginMessage(2)
		w.WriteUint64(1, uint64(key.getObligation()))
		w.WriteUint64(2, uint64(key.getItem()))
		w.WriteBytes(3, row.getLocation())
		w.EndMessage(citationStart)
		w.WriteBytes(3, bytes.TrimRight(row.getCitedBy(), "\x00"))
		w.WriteBytes(4, bytes.TrimRight(row.getConfirmedBy(), "\x00"))
		w.EndMessage(rowStart)
	}
	w.EndMessage(tableStart)
}

// restoreMessage fills an empty table from the result of writeMessage.
func (t *voteTable) restoreMessage(table *pb.VoteTable, bitmaps *bitmapDecoder) {
	t.endorsedBy, t.rejectedBy = bitmaps.decodeSet(table.GetEndorsedBy()), bitmaps.decodeSet(table.GetRejectedBy())
	for _, row := range table.GetAbstentions() {
		t.abstentions = append(t.abstentions, abstention{reason: row.GetReason(), missingObligation: row.GetMissingObligation(), validators: bitmaps.decodeSet(row.GetValidators())})
	}
	for _, row := range table.GetCitations() {
		source := row.GetCitation()
		location := []byte(source.GetLocation())
		added := t.addRow(buildCitationKey(row.GetVerdict(), source.GetObligation(), source.GetItem(), ballot.HashLocation(location)), location)
		copy(added.getCitedBy(), bitmaps.decodeSet(row.GetCitedBy()).Encode())
		copy(added.getConfirmedBy(), bitmaps.decodeSet(row.GetConfirmedBy()).Encode())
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
