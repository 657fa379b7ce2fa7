package rationale

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	maxSharedTextCount = 256
	// maxGroupBytes keeps a group within the first ballot of a term.
	maxGroupBytes = 12 << 10
	// maxSectionBytes bounds the ciphertext of a text with MaxTextBytes, and so that of any Section.
	maxSectionBytes = MaxTextBytes + 1<<10
)

// Section is one text with its own digest, or a group of endorsements with a shared one, together with the votes.
// It is the unit that a batch or a ballot carries.
type Section struct {
	// SharedDigest is zero unless the texts share it. It is final once a Selection has the Section.
	SharedDigest signing.Digest
	record       *pb.CastVotes
	// storeSequence identifies the record in the store.
	storeSequence uint64
	// openCount is the number of the first votes that may not count yet.
	openCount int
	// batchCount is the number of this run's batches that have the Section, and are neither durable nor late.
	batchCount int
}

// AwaitsBatch reports whether a batch with the Section may still become durable in time.
func (s *Section) AwaitsBatch() bool { return s.batchCount > 0 }

// CastVote is a vote with a rationale that no finalized block has counted.
type CastVote struct {
	*pb.CastVote
	Section *Section
}

// writer stores votes together with their texts. The endorsements between two cuts form a group with one digest,
// because the leader sends every byte of a ballot to all validators.
//
// Invariant: a Section is appended before a ballot has one of its votes, and stays in the store until they all count or
// their proposals have ended. The first ordered verdict is final, so a restarted validator repeats the same vote and
// text. Only a dissent waits for the sync. If a crash loses an endorsement, the judge is called again, which cannot
// improve on it.
type writer struct {
	config Config
	// sections has those in the store, oldest first. byteCount is the size of their ciphertexts and the open group's.
	sections   []*Section
	byteCount  int
	byProposal map[signing.Digest]CastVote
	// open is nil unless texts has the members of a group.
	open      *Section
	texts     []*Encrypted
	openBytes int
}

func newWriter(config Config) *writer {
	w := &writer{config: config, byProposal: map[signing.Digest]CastVote{}}
	for sequence, record := range config.Store.ListCastVotes() {
		section := &Section{record: record, storeSequence: sequence, openCount: len(record.GetVotes())}
		copy(section.SharedDigest[:], record.GetSharedDigest())
		w.sections, w.byteCount = append(w.sections, section), w.byteCount+len(record.GetCiphertext())
		for _, cast := range record.GetVotes() {
			w.byProposal[signing.Digest(cast.GetProposalId())] = CastVote{cast, section}
		}
	}
	return w
}

// addText sets the digest of cast.Vote or the Section's SharedDigest, at the latest in flushGroup.
func (w *writer) addText(text *Encrypted, cast *pb.CastVote) *Section {
	size := len(text.ciphertext) + sha256.Size
	if !text.isShared || len(w.texts) == maxSharedTextCount || w.openBytes+size > maxGroupBytes {
		w.flushGroup()
	}
	if w.open == nil {
		w.open = &Section{record: &pb.CastVotes{}}
	}
	section := w.open
	section.record.Votes = append(section.record.Votes, cast)
	section.record.Height = w.config.Ledger.GetCheckpoint().GetHeight()
	w.texts, w.openBytes, w.byteCount = append(w.texts, text), w.openBytes+size, w.byteCount+size
	if w.byProposal[text.proposalID] = (CastVote{cast, section}); !text.isShared {
		w.flushGroup()
	}
	return section
}

// flushGroup appends the open Section to the store.
func (w *writer) flushGroup() {
	if w.open == nil {
		return
	}
	section, record := w.open, w.open.record
	if only := w.texts[0]; len(w.texts) == 1 {
		content := []byte(only.Text)
		digest := signing.Digest(sha256.Sum256(content))
		if record.Ciphertext = only.ciphertext; only.isShared {
			record.Ciphertext = only.key.encryptText(content, digest)
		}
		record.Votes[0].Vote.RationaleDigest = digest[:]
		w.config.Store.AppendRationale(digest, content)
	} else {
		section.SharedDigest, record.Ciphertext = joinGroup(w.texts)
		record.SharedDigest = section.SharedDigest[:]
	}
	section.storeSequence, section.openCount = w.config.Store.AppendCastVotes(record), len(record.Votes)
	w.sections, w.byteCount = append(w.sections, section), w.byteCount-w.openBytes+len(record.Ciphertext)
	clear(w.texts)
	w.open, w.texts, w.openBytes = nil, w.texts[:0], 0
}

// joinGroup returns the digest that texts share, and the list of their leaves followed by their ciphertexts.
func joinGroup(texts []*Encrypted) (digest signing.Digest, group []byte) {
	list := make([]byte, ciphertextHeaderBytes, ciphertextHeaderBytes+len(texts)*sha256.Size)
	parts := make([][]byte, 1, 1+len(texts))
	for _, text := range texts {
		list, parts = append(list, text.id[:]...), append(parts, text.ciphertext)
	}
	digest, parts[0] = verify.HashRationaleLeaves(list[ciphertextHeaderBytes:]), list
	binary.BigEndian.PutUint32(list[copy(list, digest[:tagBytes]):], uint32(len(list)-ciphertextHeaderBytes))
	return digest, bytes.Join(parts, nil)
}

// pruneSections needs the ledger at the finalized block. A restarted validator executes earlier blocks again,
// which may precede the admission of a vote's proposal.
func (w *writer) pruneSections(result *ledger.Result) {
	w.sections = slices.DeleteFunc(w.sections, func(section *Section) bool {
		for ; section.openCount > 0 && result.Checkpoint.GetHeight() > section.record.GetHeight(); section.openCount-- {
			cast := section.record.GetVotes()[section.openCount-1]
			proposalID := signing.Digest(cast.GetProposalId())
			if w.byProposal[proposalID].Section != section {
				continue // A later vote has replaced it.
			}
			if w.config.Ledger.LacksAnswerOf(proposalID, signing.Digest(cast.GetKeyId()), w.config.Self) {
				break
			}
			delete(w.byProposal, proposalID)
		}
		if section.openCount == 0 {
			w.config.Store.DeleteCastVotes(section.storeSequence)
			w.byteCount -= len(section.record.GetCiphertext())
		}
		return section.openCount == 0
	})
}
