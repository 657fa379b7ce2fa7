package rationale

import (
	"bytes"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxBatchBytes bounds the time for which the coding of a batch delays its ballot.
	maxBatchBytes = 256 << 10
	// maxInlineQuotaBytes is the usage of the block quota from which no text goes inline.
	// The remainder is for the ballots in flight and for statements.
	maxInlineQuotaBytes = 3 << 20
	// Beside a slow judge, a vote may wait for its batch for a part of the judge's time, up to maxCutDelay.
	// Each batch costs a message and a stored shard at every validator.
	judgeTimeDivisor, maxCutDelay = 8, 100 * time.Millisecond
)

// Selection gathers the texts of one ballot.
type Selection struct {
	author   *Author
	isInline bool
	// freeBytes is 0 if the ballot takes no texts.
	freeBytes int
	sections  []*Section
}

// StartSelection decides how the next ballot carries texts. isUrgent means that a vote cannot wait for a batch.
func (a *Author) StartSelection(isUrgent bool) Selection {
	usedBytes, _ := a.config.Outbox.GetAttemptQuota()
	inlineBytes, batchBytes := min(ballot.MaxInlineRationaleBytes, maxInlineQuotaBytes-usedBytes), a.getBatchCapacity()
	switch {
	case a.isQueueNext && a.HasUnsent():
	case (isUrgent || a.isStalled || batchBytes < maxSectionBytes) && inlineBytes >= maxSectionBytes:
		return Selection{author: a, isInline: true, freeBytes: inlineBytes}
	case batchBytes >= maxSectionBytes && a.isCutDue():
		return Selection{author: a, freeBytes: batchBytes}
	}
	return Selection{author: a}
}

// SetJudgeTime takes the mean duration of this validator's judge calls.
func (a *Author) SetJudgeTime(judgeTime time.Duration) {
	a.cutDelay = min(judgeTime/judgeTimeDivisor, maxCutDelay)
}

// isCutDue also holds for the first batch of an interval, so a light load never waits.
func (a *Author) isCutDue() bool {
	interval := a.interval.getBlockCount(a.config)
	isCutHeight := a.proposedHeight%interval == 0 || a.proposedHeight/interval != a.cutHeight/interval
	return isCutHeight && a.config.GetElapsed() >= a.cutAt+a.cutDelay || !a.config.HasUnfinalizedContent()
}

// getBatchCapacity returns the bytes of ciphertext that the ledger would admit in a further batch.
func (a *Author) getBatchCapacity() int {
	allowance := a.config.Ledger.GetRationaleAllowance(a.config.Self)
	for _, batch := range a.batches {
		if !batch.isAdmitted {
			allowance.BatchCount, allowance.Bytes = allowance.BatchCount-1, allowance.Bytes-batch.packedSize
		}
	}
	if allowance.BatchCount <= 0 {
		return 0
	}
	return int(min(allowance.Bytes-int64(headerBytes), maxBatchBytes))
}

// TakesTexts reports whether the ballot has room for any text.
func (s *Selection) TakesTexts() bool { return s.freeBytes > 0 }

// AddSection reports whether the ballot may have the votes of section, and returns by how much that enlarges it.
// That is at most maxBallotBytes.
func (s *Selection) AddSection(section *Section, maxBallotBytes int) (ballotBytes int, isAdded bool) {
	if slices.Contains(s.sections, section) {
		return 0, true
	}
	if !s.TakesTexts() {
		return 0, false
	}
	if section == s.author.writer.open {
		s.author.writer.flushGroup()
	}
	size := len(section.record.GetCiphertext())
	if s.isInline {
		ballotBytes = size
	}
	if size > s.freeBytes || ballotBytes > maxBallotBytes {
		return 0, false
	}
	s.sections, s.freeBytes = append(s.sections, section), s.freeBytes-size
	return ballotBytes, true
}

// FinishBallot sets the inline texts or the batch of the ballot with this sequence. It must follow the last AddSection.
// It can add MaxSmallCutBytes beyond their results.
func (s *Selection) FinishBallot(body *pb.Ballot, sequence uint64) {
	a := s.author
	if len(s.sections) == 0 {
		if rationales := a.queue.findDue(); rationales != nil {
			body.RationaleBatch = a.queue.pushBatch(rationales).Encode()
		}
		a.isQueueNext = false
		return
	}
	ciphertexts, size := make([][]byte, len(s.sections)), 0
	for index, section := range s.sections {
		ciphertexts[index], size = section.record.GetCiphertext(), size+len(section.record.GetCiphertext())
	}
	if s.isInline || a.smallCuts.admitCut(a.config, size) {
		body.RationaleCiphertexts = bytes.Join(ciphertexts, nil)
		if a.isStalled && a.config.Store.GetRationaleQueueUsage() == 0 {
			a.queueSection(s.sections[0]) // Only a batch can end the stall.
		}
	} else {
		batch := a.pusher.pushBatch(ciphertexts, nil, a.isPushedInTerm)
		for _, section := range s.sections {
			section.batchCount++
		}
		body.RationaleBatch, a.cutHeight, a.cutAt = batch.Encode(), a.proposedHeight, a.config.GetElapsed()
		a.batches = append(a.batches, &sentBatch{
			root: batch.ShardRoot, packedSize: int64(batch.PackedSize), sections: s.sections,
			sequence: sequence, sentAt: a.config.GetElapsed(), isOfTerm: true,
		})
	}
	a.isQueueNext = a.HasUnsent()
}
