package ledger

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// writeMessage encodes the table as a pb.VoteTable, for an entry or a snapshot.
func (t *voteTable) writeMessage(w *wire.Writer, field protowire.Number) {
	tableStart := w.BeginMessage(field)
	t.writeVerdicts(w)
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
	w.WriteSet(5, &t.repeatedBy)
	w.EndMessage(tableStart)
}

// writeVerdicts encodes the first three fields of a pb.VoteTable.
func (v *verdicts) writeVerdicts(w *wire.Writer) {
	w.WriteSet(1, &v.endorsedBy)
	w.WriteSet(2, &v.rejectedBy)
	for index := range v.abstentions {
		row, rowStart := &v.abstentions[index], w.BeginMessage(3)
		w.WriteUint64(1, uint64(row.reason))
		w.WriteUint64(2, uint64(row.missingObligation))
		w.WriteSet(3, &row.validators)
		w.EndMessage(rowStart)
	}
}

func decodeVerdicts(table *pb.VoteTable, bitmaps *bitmapDecoder) verdicts {
	v := verdicts{
		endorsedBy: bitmaps.decodeSet(table.GetEndorsedBy()), rejectedBy: bitmaps.decodeSet(table.GetRejectedBy()),
	}
	for _, row := range table.GetAbstentions() {
		v.abstentions = append(v.abstentions, abstention{
			reason: row.GetReason(), missingObligation: row.GetMissingObligation(),
			validators: bitmaps.decodeSet(row.GetValidators()),
		})
	}
	return v
}

// writeFields encodes the fields of a pb.SnapshotProposal that hold the deferred votes.
func (d *deferredVotes) writeFields(w *wire.Writer) {
	if d.getVoters().IsEmpty() {
		return
	}
	tableStart := w.BeginMessage(26)
	d.writeVerdicts(w)
	w.EndMessage(tableStart)
	for index := range d.attachments {
		attached, start := &d.attachments[index], w.BeginMessage(27)
		w.WriteUint64(1, attached.height)
		w.WriteUint64(2, uint64(attached.ordinal))
		w.WriteSet(3, &attached.voters)
		w.EndMessage(start)
	}
	if !d.getFinalVoters().IsEmpty() { // Otherwise the time has no effect, and may be stale.
		w.WriteUint64(28, uint64(d.awaitedUntilMs))
	}
}

// restoreMessage fills an empty table from the result of writeMessage.
func (t *voteTable) restoreMessage(table *pb.VoteTable, bitmaps *bitmapDecoder) {
	t.verdicts, t.repeatedBy = decodeVerdicts(table, bitmaps), bitmaps.decodeSet(table.GetRepeatedBy())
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
