package rationale

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestTimelyValidatorsCheckTheBatchAndAllOthersGetTheirShards(t *testing.T) {
	const firstTimely = 21
	r, proposed := newScriptedReplica(t), &ledger.Batch{Ballots: make([]ledger.BatchBallot, 43)}
	for index := range proposed.Ballots {
		proposed.Ballots[index].Ballot = &pb.Ballot{Validator: uint32(firstTimely + index)}
	}
	r.author.HandleProposed(12, proposed)
	section, _ := r.addVote("first text")
	r.addVote("second text")
	batch := require.Value(ballot.DecodeRationaleBatch(r.buildBallot(false, section, section).GetRationaleBatch()))
	checkerCount := 1
	for peer, push := range r.pushes {
		if len(push.GetPacked()) == 0 {
			shard := &pb.Shard{
				ShardRoot: batch.ShardRoot[:],
				Index:     uint32(peer),
				Data:      push.GetShardData(),
				Proof:     push.GetShardProof(),
			}
			require.NoError(t, r.holder.coder.VerifyShard(batch.BuildEncoding(), shard, peer))
			continue
		}
		require.Value(r.holder.coder.DeriveShard(batch.BuildEncoding(), push.GetPacked(), peer))
		text := Key{}.findSharedText(getCiphertexts(push.GetPacked()), section.SharedDigest, makeProposalID(2))
		if checkerCount++; peer < firstTimely || string(text.Content) != "second text" {
			t.Errorf("the checker %d has the text %q, expected a timely one with the second text", peer, text.Content)
		}
	}
	if len(r.pushes) != 63 || checkerCount != 11 {
		t.Errorf("the batch has %d pushes and %d checkers, expected 63 and 11", len(r.pushes), checkerCount)
	}
}

func TestBusyAuthorCutsOnlyAtMultiplesOfTheInterval(t *testing.T) {
	r := newScriptedReplica(t)
	for _, step := range []struct {
		height  uint64
		carrier string
	}{{11, "batch"}, {12, "batch"}, {13, "nothing"}, {14, "batch"}, {15, "nothing"}, {17, "batch"}} {
		r.author.HandleProposed(step.height, &ledger.Batch{})
		r.requireCarrier(r.buildBallot(false, r.addSection()), step.carrier)
	}
}

func TestLateBatchMakesTextsInlineUntilABatchIsDurable(t *testing.T) {
	r := newScriptedReplica(t)
	section := r.addSection()
	r.admitBatch(r.buildBallot(false, section))
	r.now += time.Minute
	if r.author.RunMaintenance(); !section.AwaitsBatch() {
		t.Fatal("the batch is late although no block has followed it")
	}
	r.height += lateBlockCount
	if r.author.RunMaintenance(); section.AwaitsBatch() {
		t.Fatal("the batch is not late")
	}
	r.requireCarrier(r.buildBallot(false, section), "inline")
	probe := r.buildBallot(false, r.addSection())
	r.requireCarrier(probe, "batch")
	admitted := r.admitBatch(probe)
	if admitted[0].Signed == (ballot.HeightRange{}) {
		t.Fatal("the second ballot announces a batch with votes, expected the queue's batch")
	}
	r.requireCarrier(r.buildBallot(false, r.addSection()), "inline")
	r.finalizeBlock(ledger.RationaleActivity{Durable: admitted})
	r.requireCarrier(r.buildBallot(false, r.addSection()), "batch")
}

func TestBatchIsLateSoonerIfFewTextsWait(t *testing.T) {
	t.Parallel()
	for sectionCount, timeout := range map[int]time.Duration{1: quickLateTimeout, 200: lateTimeout} {
		r := newScriptedReplica(t)
		var sections []*Section
		for range sectionCount {
			sections = append(sections, r.addSection())
		}
		r.admitBatch(r.buildBallot(false, sections...))
		r.now, r.height = timeout-1, r.height+100
		if r.author.RunMaintenance(); !sections[0].AwaitsBatch() {
			t.Errorf("the batch of %d texts is late before %v", sectionCount, timeout)
		}
		r.now++
		if r.author.RunMaintenance(); sections[0].AwaitsBatch() {
			t.Errorf("the batch of %d texts is not late after %v", sectionCount, timeout)
		}
	}
}

func TestBatchOfAnOverdueBallotIsPushedAgainOnlyInANewTerm(t *testing.T) {
	t.Parallel()
	r := newScriptedReplica(t)
	section := r.addSection()
	first := r.buildBallot(false, section)
	r.requireCarrier(first, "batch")
	repeated := r.buildBallot(false, section)
	if !bytes.Equal(repeated.GetRationaleBatch(), first.GetRationaleBatch()) || len(r.pushes) > 0 {
		t.Fatalf("the repetition has the batch %x and %d pushes, expected %x and none",
			repeated.GetRationaleBatch(), len(r.pushes), first.GetRationaleBatch())
	}
	r.author.EnterTerm()
	r.requireCarrier(r.buildBallot(false, section), "batch")
}

func TestVotesOfASlowJudgeShareFewerBatches(t *testing.T) {
	t.Parallel()
	for judgeTime, delay := range map[time.Duration]time.Duration{
		400 * time.Millisecond: 50 * time.Millisecond, time.Minute: maxCutDelay,
	} {
		r := newScriptedReplica(t)
		r.now = time.Second
		r.author.SetJudgeTime(judgeTime)
		r.requireCarrier(r.buildBallot(false, r.addSection()), "batch")
		section := r.addSection()
		r.now += delay - 1
		r.requireCarrier(r.buildBallot(false, section), "nothing")
		r.now++
		r.requireCarrier(r.buildBallot(false, section), "batch")
	}
}

func TestLostBallotAndOvertakenBatchCauseNoStall(t *testing.T) {
	r := newScriptedReplica(t)
	overtaken, lost := r.addSection(), r.addSection()
	r.admitBatch(r.buildBallot(false, overtaken))
	r.finalizeBlock(ledger.RationaleActivity{Durable: r.admitBatch(r.buildBallot(false, r.addSection()))})
	r.buildBallot(false, lost)
	r.finalizeBlock(ledger.RationaleActivity{})
	r.now += lateTimeout
	if r.author.RunMaintenance(); overtaken.AwaitsBatch() || lost.AwaitsBatch() {
		t.Fatal("a section still awaits its batch")
	}
	r.requireCarrier(r.buildBallot(false, lost), "batch")
}

func TestTextsGoInlineWhenNoBatchCanHelp(t *testing.T) {
	for cause, apply := range map[string]func(r *scriptedReplica){
		"failed terms": func(r *scriptedReplica) {
			r.now += maxFailedTime
			r.author.EnterTerm()
			r.author.EnterTerm()
		},
		"no batch count": func(r *scriptedReplica) { r.allowance.BatchCount = 0 },
		"no budget":      func(r *scriptedReplica) { r.allowance.Bytes = 1 << 10 },
		"batch in flight": func(r *scriptedReplica) {
			r.allowance.BatchCount = 1
			r.buildBallot(false, r.addSection())
		},
		"ignored batch": func(r *scriptedReplica) {
			body := r.buildBallot(false, r.addSection())
			batch := require.Value(ballot.DecodeRationaleBatch(body.GetRationaleBatch()))
			r.finalizeBlock(ledger.RationaleActivity{Ignored: []ledger.IgnoredRationales{{
				OrderedRationales: ledger.OrderedRationales{RationaleBatch: batch, Author: testSelf},
				Err:               errors.ErrUnsupported,
			}}})
		},
	} {
		t.Run(cause, func(t *testing.T) {
			r := newScriptedReplica(t)
			apply(r)
			r.requireCarrier(r.buildBallot(false, r.addSection()), "inline")
		})
	}
}

func TestOneTermOrShortTermsCauseNoStall(t *testing.T) {
	for termCount, duration := range map[int]time.Duration{1: time.Hour, 5: maxFailedTime - 1} {
		r := newScriptedReplica(t)
		r.now += duration
		for range termCount {
			r.author.EnterTerm()
		}
		r.requireCarrier(r.buildBallot(false, r.addSection()), "batch")
	}
}

func TestInlineTextsStayWithinTheBlockQuota(t *testing.T) {
	r := newScriptedReplica(t)
	r.quotaBytes = maxInlineQuotaBytes
	r.requireCarrier(r.buildBallot(true, r.addSection()), "batch")
	r.allowance.BatchCount = 0
	r.requireCarrier(r.buildBallot(true, r.addSection()), "nothing")
}

func TestRestartedAuthorHasTheSameVotesUntilTheyCount(t *testing.T) {
	r := newScriptedReplica(t)
	section, _ := r.addVote("first text")
	r.addVote("second text")
	expected := r.buildBallot(true, section).GetRationaleCiphertexts()
	r.syncStore()
	r.restartAfterPowerLoss()
	r.answered[makeProposalID(2)] = true
	r.finalizeBlock(ledger.RationaleActivity{})
	cast, isFound := r.author.FindVote(makeProposalID(1))
	if !isFound || cast.Section.SharedDigest != section.SharedDigest ||
		cast.Section.SharedDigest == (signing.Digest{}) {
		t.Fatalf("FindVote returned %v and %t, expected the digest %v", cast, isFound, section.SharedDigest)
	}
	if !bytes.Equal(r.buildBallot(true, cast.Section).GetRationaleCiphertexts(), expected) {
		t.Error("the repeated ballot has other ciphertexts")
	}
	r.answered[makeProposalID(1)] = true
	r.finalizeBlock(ledger.RationaleActivity{})
	for range r.store.ListCastVotes() {
		t.Error("the store keeps votes that count")
	}
	if _, isFound = r.author.FindVote(makeProposalID(1)); isFound || r.author.writer.byteCount != 0 {
		t.Errorf("isFound is %t and byteCount %d after the votes count", isFound, r.author.writer.byteCount)
	}
}

func TestReplayOfEarlierBlocksDeletesNoVote(t *testing.T) {
	r := newScriptedReplica(t)
	r.addSection()
	r.syncStore()
	r.restartAfterPowerLoss()
	r.height, r.answered[makeProposalID(1)] = 0, true // The ledger does not have the proposal yet.
	r.finalizeBlock(ledger.RationaleActivity{})
	if _, isFound := r.author.FindVote(makeProposalID(1)); !isFound {
		t.Error("the vote was deleted")
	}
}

func TestQueuedTextsAreAnnouncedUntilTheyAreDurable(t *testing.T) {
	r := newScriptedReplica(t)
	for height := range uint64(3) {
		r.store.QueueRationale(
			storage.QueuedRationale{Height: 5 + height, IsConverted: true, Ciphertext: []byte{byte(height)}},
		)
	}
	first := r.admitBatch(r.buildBallot(false))
	if expected := (ballot.HeightRange{First: 5, End: 8}); first[0].Converted != expected {
		t.Fatalf("the batch has the converted heights %v, expected %v", first[0].Converted, expected)
	}
	r.requireCarrier(r.buildBallot(false), "nothing")
	r.now += lateTimeout
	r.finalizeBlock(ledger.RationaleActivity{Durable: r.admitBatch(r.buildBallot(false))})
	if queue, _ := r.store.PeekRationales(maxBatchBytes); len(queue) != 2 {
		t.Fatalf("the queue has %d texts after a repetition with the first, expected 2", len(queue))
	}
	r.finalizeBlock(ledger.RationaleActivity{Durable: first})
	r.finalizeBlock(ledger.RationaleActivity{Durable: r.admitBatch(r.buildBallot(false))})
	if r.store.GetRationaleQueueUsage() != 0 || r.author.HasUnsent() {
		t.Error("the queue is not empty")
	}
}

func TestTextBeyondItsLimitIsTruncatedAndMarked(t *testing.T) {
	var text strings.Builder
	for random := rand.New(rand.NewPCG(1, 1)); text.Len() < 2*MaxTextBytes; {
		text.WriteRune(0x4e00 + random.Int32N(0x5000))
	}
	for expectedBytes, apply := range map[int]func(r *scriptedReplica){
		MaxTextBytes:     func(*scriptedReplica) {},
		grantedTextBytes: func(r *scriptedReplica) { r.allowance.Bytes = minFullTextAllowanceBytes - 1 },
		minTextBytes:     func(r *scriptedReplica) { r.allowance.BatchCount, r.quotaBytes = 0, maxInlineUsageBytes },
	} {
		r := newScriptedReplica(t)
		apply(r)
		section, stored := r.addVote(text.String())
		prefix, isMarked := strings.CutSuffix(stored, TruncationMarker)
		isInRange := len(stored) <= expectedBytes && len(stored) > expectedBytes-utf8.UTFMax
		if !isMarked || !isInRange || !utf8.ValidString(stored) || !strings.HasPrefix(text.String(), prefix) ||
			r.author.CountTruncated() != 1 {
			t.Errorf(
				"the text has %d bytes and isMarked = %t, expected a marked prefix of %d",
				len(stored),
				isMarked,
				expectedBytes,
			)
		}
		inline := r.buildBallot(true, section).GetRationaleCiphertexts()
		cast, _ := r.author.FindVote(makeProposalID(1))
		if found := (Key{}).findText(
			inline,
			signing.Digest(cast.GetVote().GetRationaleDigest()),
		); string(
			found,
		) != stored {
			t.Errorf("the ballot has a text of %d bytes, expected %d", len(found), len(stored))
		}
	}
}

func TestFewTextsGoInlineWithinTheShareOfTheLeadersLink(t *testing.T) {
	r := newScriptedReplica(t)
	r.author.config.InlinesSmallCuts, r.now = true, time.Minute
	inlineBytes := 0
	for body := (&pb.Ballot{}); len(body.GetRationaleBatch()) == 0; {
		body = r.buildBallot(false, r.addSection())
		inlineBytes += len(body.GetRationaleCiphertexts())
	}
	if expectedBytes := leaderBytesPerSecond / (64 * 64); inlineBytes > expectedBytes ||
		inlineBytes < expectedBytes*9/10 {
		t.Errorf("%d bytes went inline at once, expected about %d", inlineBytes, expectedBytes)
	}
	r.now += time.Second
	var sections []*Section
	for range MaxSmallCutBytes / ciphertextHeaderBytes {
		sections = append(sections, r.addSection())
	}
	r.requireCarrier(r.buildBallot(false, sections...), "batch")
	r.requireCarrier(r.buildBallot(false, r.addSection()), "inline")
	r.quotaBytes = maxSmallCutQuotaBytes
	r.requireCarrier(r.buildBallot(false, r.addSection()), "batch")
}
