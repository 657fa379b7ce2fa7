package rationale

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	maxSharedTextCount = 256
	// maxSharedTextBytes keeps a full group within one bundle. A longer text has its own digest.
	maxSharedTextBytes = 4 << 10
)

// Encrypted is a text that is ready for a Writer. It is immutable.
type Encrypted struct {
	Text string
	key  Key
	// id is the text's leaf if isShared, and otherwise its SHA-256.
	id         signing.Digest
	isShared   bool
	ciphertext []byte
}

// Encrypt returns nil if the text is empty or too long. Only endorsements share a digest, because a dissent is stored with its own.
func Encrypt(key Key, proposalID signing.Digest, verdict pb.Verdict, text string) *Encrypted {
	if text == "" || len(text) > MaxTextBytes {
		return nil
	}
	e, content := &Encrypted{Text: text, key: key, isShared: verdict == pb.Verdict_VERDICT_ENDORSE && len(text) <= maxSharedTextBytes}, []byte(text)
	if e.isShared {
		e.id = verify.HashRationaleLeaf(proposalID, content)
	} else {
		e.id = sha256.Sum256(content)
	}
	e.ciphertext = key.encryptText(content, e.id)
	return e
}

// Writer stores the texts of a validator's votes. The endorsements between two syncs form a group with one digest,
// because the leader sends every byte of a ballot to all validators. Its methods are called on the loop.
type Writer struct {
	store *storage.Store
	// The other fields describe the open group, whose proposals were all pending at height.
	texts     []*Encrypted
	firstVote *pb.Vote
	height    uint64
	record    *Record
}

// Record is the entry of the store's queue that has a text. Its fields are final after the Writer's next Flush.
type Record struct {
	// SharedDigest is zero unless the text shares its digest.
	SharedDigest signing.Digest
	sequence     uint64
	isQueued     bool
}

// IsDurable reports whether a finalized block has made the bundle with the record durable.
func (w *Writer) IsDurable(record *Record) bool {
	return record.isQueued && w.store.IsRationaleDequeued(record.sequence)
}

// NewWriter returns a Writer whose Flush must precede each sync of store.
func NewWriter(store *storage.Store) *Writer { return &Writer{store: store} }

// AddText stores the text of vote, whose proposal is pending at height. A ballot may have the vote only once IsDurable.
// By then either vote.RationaleDigest or Record.SharedDigest is set.
func (w *Writer) AddText(text *Encrypted, vote *pb.Vote, height uint64) *Record {
	if !text.isShared {
		sequence := w.storeSingle(text.Text, storage.QueuedRationale{Digest: text.id, Height: height, Ciphertext: text.ciphertext}, vote)
		return &Record{sequence: sequence, isQueued: true}
	}
	if height != w.height || len(w.texts) == maxSharedTextCount {
		w.Flush()
	}
	if len(w.texts) == 0 {
		w.firstVote, w.height, w.record = vote, height, &Record{}
	}
	w.texts = append(w.texts, text)
	return w.record
}

func (w *Writer) storeSingle(text string, queued storage.QueuedRationale, vote *pb.Vote) (sequence uint64) {
	w.store.AppendRationale(queued.Digest, []byte(text))
	vote.RationaleDigest = queued.Digest[:]
	return w.store.QueueRationale(queued)
}

// Flush ends the open group.
func (w *Writer) Flush() {
	switch len(w.texts) {
	case 0:
		return
	case 1:
		only := w.texts[0]
		w.record.sequence = w.storeSingle(only.Text, only.key.EncryptText([]byte(only.Text), w.height), w.firstVote)
	default:
		list, sections := make([]byte, ciphertextHeaderBytes, ciphertextHeaderBytes+len(w.texts)*sha256.Size), make([][]byte, 1, 1+len(w.texts))
		for _, text := range w.texts {
			list, sections = append(list, text.id[:]...), append(sections, text.ciphertext)
		}
		w.record.SharedDigest = verify.HashRationaleLeaves(list[ciphertextHeaderBytes:])
		binary.BigEndian.PutUint32(list[copy(list, w.record.SharedDigest[:tagBytes]):], uint32(len(list)-ciphertextHeaderBytes))
		sections[0] = list
		w.record.sequence = w.store.QueueRationale(storage.QueuedRationale{Digest: w.record.SharedDigest, Height: w.height, Ciphertext: bytes.Join(sections, nil)})
	}
	clear(w.texts)
	w.texts, w.record.isQueued = w.texts[:0], true
}
