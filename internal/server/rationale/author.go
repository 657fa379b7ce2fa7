package rationale

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// A batch is late after lateTimeout, provided that lateBlockCount blocks after its own could have made it durable.
	// So neither slow rounds nor the loss of the quorum make it late.
	lateTimeout, lateBlockCount = 2 * time.Second, 2
	// quickLateTimeout replaces lateTimeout for a lone batch of so few texts that they cost the leader little.
	// Several batches show a load, under which slow holders are likelier than a lost push.
	quickLateTimeout = time.Second
	// maxFailedTermCount terms without a durable batch may leave no lateTimeout within the 10 s from a heal to a
	// commit, unless they have taken less than maxFailedTime.
	maxFailedTermCount, maxFailedTime = 2, 2 * time.Second

	// A text may have MaxTextBytes while the ledger's budget has minFullTextAllowanceBytes, and the votes that do not
	// count yet have less than maxFullTextBacklogBytes, so that all of them could go inline.
	minFullTextAllowanceBytes, maxFullTextBacklogBytes = 4 << 20, 1 << 20
	// grantedTextBytes is the limit otherwise. It leaves room for the framing of a batch with one text.
	grantedTextBytes = ledger.RationaleBytesPerVote - 128
	// minTextBytes is the limit while inline texts have used maxInlineUsageBytes of the block quota.
	// Each entry refunds that much.
	minTextBytes, maxInlineUsageBytes = 256, 1 << 20
)

// Author takes the texts of this validator's votes into its ballots. Its methods are called on the loop.
//
// Invariants:
//
//  1. A ballot with a vote's digest has the text, either in the batch that it announces or inline. See Selection.
//  2. Nothing about a text leaves before the ballot with its vote. The caller holds that until finality and any sync.
//  3. A batch is pushed once. If it is late, its votes are repeated inline, which needs only the link to the leader.
//     Its texts join the store's queue, whose batches show when the holders are reachable again.
//
// States, in both of which a smallCutLimiter can also let texts go inline:
//
//	State    Texts go     Ends
//	healthy  in batches   with a late or ignored batch that no later durable one outdates, or with failed terms
//	stalled  inline       when a finalized block makes a batch of this validator durable
type Author struct {
	config Config
	writer *writer
	pusher *pusher
	queue  *queueSender
	// batches has this run's batches with votes that are neither durable nor late, oldest first.
	batches   []*sentBatch
	isStalled bool
	// failedTermCount counts the terms that have ended since durableAt, the time of the latest durable batch.
	durableAt       time.Duration
	failedTermCount int
	hasEnteredTerm  bool
	// proposedHeight is that of the latest proposed block. cutHeight is its value at the latest batch with votes.
	proposedHeight, cutHeight uint64
	interval                  batchInterval
	// No busy author cuts a batch within cutDelay of cutAt, the time of the latest one with votes.
	cutAt, cutDelay time.Duration
	// isQueueNext reserves the next ballot for the queue, which would otherwise starve under load.
	isQueueNext    bool
	truncatedCount uint64
	smallCuts      smallCutLimiter
}

type sentBatch struct {
	root       signing.Digest
	packedSize int64
	sections   []*Section
	sequence   uint64
	sentAt     time.Duration
	// isAdmitted and isOvertaken are set once a finalized block has admitted it, and made a later batch durable.
	isAdmitted, isOvertaken bool
	// isOfTerm is set until the term in which it was announced has ended.
	isOfTerm bool
}

// NewAuthor restores the votes that an earlier run has stored.
func NewAuthor(config Config, holder *Holder) *Author {
	pusher := &pusher{config: config, holder: holder}
	return &Author{
		config: config, writer: newWriter(config), pusher: pusher,
		queue: &queueSender{config: config, pusher: pusher, textCounts: map[signing.Digest]int{}},
	}
}

// AddText stores a released vote, which must have no digest yet, and its text. It returns the text as readers get it.
func (a *Author) AddText(text *Encrypted, vote *pb.Vote, attemptID, keyID signing.Digest) (*Section, string) {
	if maxBytes := a.getMaxTextBytes(); len(text.Text) > maxBytes && len(text.ciphertext) > maxBytes {
		text = encryptWithin(text.key, text.proposalID, vote.GetVerdict(), text.Text, maxBytes)
	}
	if text.isTruncated {
		a.truncatedCount++
	}
	ids := &[...]signing.Digest{text.proposalID, keyID, attemptID} // A slice of text would keep its ciphertext alive.
	cast := &pb.CastVote{ProposalId: ids[0][:], KeyId: ids[1][:], AttemptId: ids[2][:], Vote: vote}
	return a.writer.addText(text, cast), text.Text
}

func (a *Author) getMaxTextBytes() int {
	switch usedBytes, _ := a.config.Outbox.GetAttemptQuota(); {
	case usedBytes >= maxInlineUsageBytes && (a.isStalled || a.getBatchCapacity() < maxSectionBytes):
		return minTextBytes
	case a.writer.byteCount >= maxFullTextBacklogBytes,
		a.config.Ledger.GetRationaleAllowance(a.config.Self).Bytes < minFullTextAllowanceBytes:
		return grantedTextBytes
	}
	return MaxTextBytes
}

// FindVote returns the latest stored vote on the proposal, unless a finalized block has counted it.
func (a *Author) FindVote(proposalID signing.Digest) (vote CastVote, isFound bool) {
	vote, isFound = a.writer.byProposal[proposalID]
	return vote, isFound
}

// CountTruncated returns the number of texts that this run has truncated.
func (a *Author) CountTruncated() uint64 { return a.truncatedCount }

// HandleProposed takes each proposed block.
func (a *Author) HandleProposed(height uint64, batch *ledger.Batch) {
	a.proposedHeight = height
	a.pusher.handleProposed(batch)
}

// EnterTerm takes the start of each term.
func (a *Author) EnterTerm() {
	if a.hasEnteredTerm {
		a.failedTermCount++
	}
	for _, batch := range a.batches {
		batch.isOfTerm = false
	}
	hasFailed := a.failedTermCount >= maxFailedTermCount && a.config.GetElapsed()-a.durableAt >= maxFailedTime
	a.hasEnteredTerm, a.isStalled = true, a.isStalled || hasFailed
}

// HandleFinalized takes the result of each finalized block.
func (a *Author) HandleFinalized(result *ledger.Result) {
	for _, admitted := range result.Rationales.Admitted {
		if index := a.findBatch(admitted); index >= 0 {
			a.batches[index].isAdmitted = true
		}
	}
	for _, ignored := range result.Rationales.Ignored {
		if index := a.findBatch(ignored.OrderedRationales); index >= 0 {
			a.failBatch(index, ignored.Err.Error())
		}
	}
	for _, expired := range result.Rationales.Expired {
		if index := a.findBatch(expired); index >= 0 {
			a.failBatch(index, "it has expired")
		}
	}
	for _, durable := range result.Rationales.Durable {
		if durable.Author == a.config.Self {
			a.handleDurable(durable, result.Checkpoint.GetHeight())
		}
	}
	a.writer.pruneSections(result)
}

func (a *Author) handleDurable(durable ledger.OrderedRationales, height uint64) {
	if a.isStalled {
		a.config.Logger.Info("batches of rationales become durable again")
	}
	a.isStalled, a.failedTermCount, a.durableAt = false, 0, a.config.GetElapsed()
	index := a.findBatch(durable)
	if index < 0 {
		if a.queue.handleDurable(durable.ShardRoot); a.HasUnsent() {
			a.config.Outbox.RequestBallot()
		}
		return
	}
	step := trace.BatchDurableAfter1Block + trace.Step(max(height-durable.Position.Height, 1)-1)
	a.config.RecordStepSince(min(step, trace.BatchDurableAfterMoreBlocks), a.batches[index].sentAt)
	for _, earlier := range a.batches[:index] {
		earlier.isOvertaken = true
	}
	a.removeBatch(index)
}

// isPushedInTerm finds a batch whose ballot was given up as overdue. The leader may order that ballot all the same.
// A new term is a sign of lost messages, so its ballots push their batches again.
func (a *Author) isPushedInTerm(root signing.Digest) bool {
	return slices.ContainsFunc(a.batches, func(batch *sentBatch) bool { return batch.root == root && batch.isOfTerm })
}

// findBatch returns an index in batches, or -1.
func (a *Author) findBatch(ordered ledger.OrderedRationales) int {
	if ordered.Author != a.config.Self {
		return -1
	}
	return slices.IndexFunc(a.batches, func(batch *sentBatch) bool { return batch.root == ordered.ShardRoot })
}

func (a *Author) removeBatch(index int) {
	for _, section := range a.batches[index].sections {
		section.batchCount--
	}
	a.batches = slices.Delete(a.batches, index, index+1)
}

func (a *Author) failBatch(index int, cause string) {
	batch := a.batches[index]
	if !a.isStalled && !batch.isOvertaken {
		a.isStalled = true
		a.config.Logger.Warn("a batch of rationales is not durable, so ballots carry the texts", "cause", cause)
	}
	for _, section := range batch.sections {
		a.queueSection(section)
	}
	a.removeBatch(index)
}

// queueSection may drop the copy, because no vote counts on it.
func (a *Author) queueSection(section *Section) {
	if a.config.Store.GetRationaleQueueUsage() < 1 {
		record := section.record
		queued := storage.QueuedRationale{Height: record.GetHeight(), Ciphertext: record.GetCiphertext()}
		a.config.Store.QueueRationale(queued)
	}
}

// RunMaintenance ends the batches that are late, or whose ballots were lost.
func (a *Author) RunMaintenance() {
	a.writer.flushGroup() // No ballot takes a group whose proposals have ended.
	now, height := a.config.GetElapsed(), a.config.Ledger.GetCheckpoint().GetHeight()
	timeout, validatorCount := lateTimeout, a.config.Log.Committee.GetSize()
	if len(a.batches) == 1 &&
		a.writer.byteCount <= min(leaderBytesPerSecond/(validatorCount*validatorCount), maxOrderingPushBytes) {
		timeout = quickLateTimeout
	}
	for index, batch := range slices.Backward(a.batches) {
		if now < batch.sentAt+timeout || !a.config.Outbox.IsSettled(batch.sequence) {
			continue
		}
		if pending := a.findPending(batch.root); pending == nil {
			if now >= batch.sentAt+lateTimeout {
				a.removeBatch(index)
			}
		} else if height >= pending.Position.Height+lateBlockCount {
			a.failBatch(index, "too few holders have acknowledged it within "+timeout.String())
		}
	}
}

// findPending returns the latest announcement of root by this validator that is pending, or nil.
func (a *Author) findPending(root signing.Digest) (latest *ledger.PendingRationales) {
	for pending := range a.config.Ledger.ListPendingRationales() {
		if pending.Author == a.config.Self && pending.ShardRoot == root {
			latest = pending
		}
	}
	return latest
}

// HasUnsent reports whether a batch without votes is due.
func (a *Author) HasUnsent() bool { return a.queue.findDue() != nil }
