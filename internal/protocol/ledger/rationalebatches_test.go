package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

type queuedRationales struct {
	batch, ciphertexts []byte
	acknowledgements   []ballot.RationaleAcknowledgement
}

func (c *chain) getQueuedRationales(validator int) *queuedRationales {
	if c.rationales[validator] == nil {
		c.rationales[validator] = &queuedRationales{}
	}
	return c.rationales[validator]
}

// queueBatches makes each author announce a batch with a new root in its next ballot.
func (c *chain) queueBatches(authors validatorset.Set, packedSize uint64) {
	for author := range authors.All() {
		root := signing.Hash(fmt.Sprint("batch ", author, c.height, len(c.extraBallots)))
		c.getQueuedRationales(author).batch = ballot.RationaleBatch{ShardRoot: root, PackedSize: packedSize}.Encode()
	}
}

func (c *chain) queueBatchAcknowledgements(holders, checkers validatorset.Set, batches ...OrderedRationales) {
	for holder := range holders.All() {
		queued := c.getQueuedRationales(holder)
		for _, ordered := range batches {
			queued.acknowledgements = append(queued.acknowledgements, ballot.RationaleAcknowledgement{
				Position: ordered.Position, ListDigest: ordered.ListDigest, IsChecked: checkers.Contains(holder),
			})
		}
	}
}

// makeDurable executes a block in which all online validators acknowledge the batches.
func (h *harness) makeDurable(batches ...OrderedRationales) *Result {
	h.t.Helper()
	h.queueBatchAcknowledgements(h.online, h.online, batches...)
	result := h.executeBlock(0)
	requireEqual(h.t, "count of durable batches", len(result.Rationales.Durable), len(batches))
	return result
}

func (h *harness) admitBatch(author int, packedSize uint64) OrderedRationales {
	h.t.Helper()
	h.queueBatches(validatorset.New(author), packedSize)
	activity := h.executeBlock(0).Rationales
	if len(activity.Admitted) != 1 {
		h.t.Fatalf("batch was not admitted: %v", activity.Ignored)
	}
	return activity.Admitted[0]
}

func (h *harness) requireIgnoredBatch(expected error) {
	h.t.Helper()
	activity := h.executeBlock(0).Rationales
	if len(activity.Admitted) > 0 || len(activity.Ignored) != 1 || !errors.Is(activity.Ignored[0].Err, expected) {
		h.t.Fatalf("admitted %v and ignored %v, expected one batch with %q", activity.Admitted, activity.Ignored,
			expected)
	}
}

func TestBatchNeedsAQuorumOfHoldersAndMoreThanFCheckers(t *testing.T) {
	h := newHarness(t)
	quorumSize, liarCount := h.Log.Committee.GetQuorumSize(), h.Log.ByzantineCount
	first, second := h.admitBatch(0, 100), h.admitBatch(1, 200)
	for range 2 { // A repeated acknowledgement adds nothing.
		h.queueBatchAcknowledgements(newSpan(0, quorumSize-1), everyone, first)
		h.queueBatchAcknowledgements(newSpan(0, quorumSize), newSpan(0, liarCount), second)
		requireEqual(t, "count of durable batches", len(h.executeBlock(1).Rationales.Durable), 0)
	}
	requireIDs(t, "pending roots", h.ledger.ListPendingRationaleRoots(63), first.ShardRoot, second.ShardRoot)
	requireEqual(t, "checkers", h.ledger.FindPendingRationales(second.Position).CheckedBy, newSpan(0, liarCount))

	h.queueBatchAcknowledgements(validatorset.New(63), validatorset.Set{}, first)
	h.queueBatchAcknowledgements(validatorset.New(liarCount), everyone, second)
	result := h.executeBlock(1)
	requireEqual(t, "durable batches", slices.Equal(result.Rationales.Durable, []OrderedRationales{first, second}),
		true)
	requireEqual(t, "pending batch", h.ledger.FindPendingRationales(first.Position), nil)
	expected := &pb.RationaleBundle{Author: "validator-1", Encoding: second.BuildEncoding(), Epoch: 1, Height: h.height}
	requireEqual(t, "bundle", string(signing.Marshal(h.ledger.ListUnsealedRationaleBundles()[1])),
		string(signing.Marshal(expected)))

	h.queueBatchAcknowledgements(everyone, everyone, first)
	h.executeBlock(1)
	requireEqual(t, "count of bundles after late acknowledgements", len(h.ledger.ListUnsealedRationaleBundles()), 2)
}

func TestAcknowledgementOfAnotherChainHasNoEffect(t *testing.T) {
	orphaned := newHarness(t).admitBatch(0, 100)
	h := newHarness(t)
	ordered := h.admitBatch(0, 101)
	requireEqual(t, "position", ordered.Position, orphaned.Position)
	h.queueBatchAcknowledgements(everyone, everyone, orphaned)
	requireEqual(t, "count of durable batches", len(h.executeBlock(1).Rationales.Durable), 0)
	requireEqual(t, "holders", h.ledger.FindPendingRationales(ordered.Position).StoredBy, validatorset.Set{})
}

func TestForgedBallotsNeitherAnnounceNorAcknowledge(t *testing.T) {
	h := newHarness(t)
	ordered := h.admitBatch(0, 100)
	h.queueBatches(everyone, 100)
	h.queueBatchAcknowledgements(everyone, everyone, ordered)
	for validator := range everyone.All() {
		forged := h.signBallot(validator, 1000, h.nowMs)
		forged.Signature[0]++
		h.extraBallots = append(h.extraBallots, forged)
	}
	genuine := h.admitBatch(1, 100)
	requireEqual(t, "offset after the forged announcements", genuine.Position.Offset, validatorCount)
	requireEqual(t, "batch is pending", h.ledger.FindPendingRationales(ordered.Position) != nil, true)
	requireEqual(t, "holders", h.ledger.FindPendingRationales(ordered.Position).StoredBy, validatorset.Set{})
}

func TestReplayedBallotAnnouncesNothing(t *testing.T) {
	h := newHarness(t)
	h.queueBatches(validatorset.New(0), MaxRationaleBundleBytes)
	signed := h.signBallot(0, h.height+1, h.nowMs)
	h.extraBallots = append(h.extraBallots, signed)
	h.executeBlock(0)
	allowance := h.ledger.GetRationaleAllowance(0)
	h.extraBallots = append(h.extraBallots, signed)
	h.requireIgnoredBatch(ErrStaleRationales)
	requireEqual(t, "allowance after the replay", h.ledger.GetRationaleAllowance(0), allowance)
}

func TestMalformedBatchIsIgnoredWithItsCause(t *testing.T) {
	h := newHarness(t)
	valid := ballot.RationaleBatch{PackedSize: 1}.Encode()
	for cause, encoded := range map[string][]byte{
		"ends inside a value":   valid[:len(valid)-1],
		"follow the last value": append(slices.Clone(valid), 0),
		"packed size 0":         ballot.RationaleBatch{}.Encode(),
		"expected 1 to 2097152": ballot.RationaleBatch{PackedSize: MaxRationaleBundleBytes + 1}.Encode(),
		"exceeds 184467440737095": ballot.RationaleBatch{PackedSize: 1,
			Signed: ballot.HeightRange{First: 2, End: 1}}.Encode(),
	} {
		h.getQueuedRationales(0).batch = encoded
		if ignored := h.executeBlock(0).Rationales.Ignored; len(ignored) != 1 ||
			!strings.Contains(ignored[0].Err.Error(), cause) {
			t.Errorf("ignored batches are %v, expected one with %q", ignored, cause)
		}
	}
	requireEqual(t, "count of pending batches", len(slices.Collect(h.ledger.ListPendingRationales())), 0)
}

func TestPendingBatchesAreBoundedAndExpire(t *testing.T) {
	h := startHarness(t, newFixture(4))
	for range MaxPendingRationaleBatches {
		h.admitBatch(0, 1)
	}
	h.queueBatches(validatorset.New(0), 1)
	h.requireIgnoredBatch(ErrRationaleLimit)
	other := h.admitBatch(1, 1)

	h.runFor(h.Log.Parameters.GetEvidenceTimeoutMs() - 1)
	h.online = newSpan(0, 2) // A partition uses up no more than the responsive window.
	h.executeBlock(h.Log.Parameters.GetResponsiveWindowMs() + 1)
	h.runFor(2 * h.Log.Parameters.GetEvidenceTimeoutMs())
	requireEqual(t, "batch is pending without a quorum", h.ledger.FindPendingRationales(other.Position) != nil, true)
	h.online = newSpan(0, 4)
	requireEqual(t, "count of expired batches", len(h.executeBlock(100).Rationales.Expired),
		MaxPendingRationaleBatches+1)
	h.queueBatchAcknowledgements(h.online, h.online, other)
	requireEqual(t, "count of durable batches", len(h.executeBlock(0).Rationales.Durable), 0)
	requireEqual(t, "allowed batches", h.ledger.GetRationaleAllowance(0).BatchCount, MaxPendingRationaleBatches)
}

func TestBudgetGrowsWithRequestedVotesAndTime(t *testing.T) {
	h := newHarness(t)
	for range maxRationaleUsageBytes / MaxRationaleBundleBytes {
		h.admitBatch(0, MaxRationaleBundleBytes)
	}
	h.queueBatches(validatorset.New(0), 1)
	h.requireIgnoredBatch(ErrRationaleLimit)

	h.startVoting("key", "network")
	requireEqual(t, "allowance of the other validators", h.ledger.GetRationaleAllowance(1).Bytes,
		maxRationaleUsageBytes+RationaleBytesPerVote)
	h.queueBatches(validatorset.New(0), RationaleBytesPerVote+1)
	h.requireIgnoredBatch(ErrRationaleLimit)
	h.admitBatch(0, RationaleBytesPerVote)
	h.executeBlock(100)
	h.admitBatch(0, 1)
	requireEqual(t, "allowance after 100 ms and a batch", h.ledger.GetRationaleAllowance(0).Bytes,
		100*rationaleBytesPerMs-MinRationaleBatchCostBytes)
}

func TestConvertedBatchesHaveABudgetOfTheirOwn(t *testing.T) {
	h := newHarness(t)
	for _, l := range []*Ledger{h.ledger, h.restored} {
		l.archive.rationales.old.LogSize = 3
	}
	converted := ballot.RationaleBatch{
		PackedSize: 2 * convertedBytesPerEntry, Converted: ballot.HeightRange{First: 1, End: 4},
	}
	for _, expectedUsage := range []int64{0, 2 * convertedBytesPerEntry} {
		h.getQueuedRationales(0).batch = converted.Encode()
		h.makeDurable(h.executeBlock(0).Rationales.Admitted...)
		expected := RationaleAllowance{
			MaxPendingRationaleBatches, maxRationaleUsageBytes - expectedUsage, convertedBytesPerEntry,
		}
		requireEqual(t, "allowance", h.ledger.GetRationaleAllowance(0), expected)
	}
	requireEqual(t, "end of the converted heights",
		h.ledger.ListUnsealedRationaleBundles()[0].GetHeights().GetConverted().GetEnd(), 4)
}

func (h *harness) sealRationales(endHeight uint64) {
	number := h.ledger.archive.getSealedCount()
	h.queueAcknowledgements(h.online,
		&pb.Segment{Version: 1, Number: number, ShardCount: uint32(len(h.Validators)), EndHeight: endHeight})
	h.executeBlock(1)
	requireEqual(h.t, "count of sealed segments", h.ledger.archive.getSealedCount(), number+1)
}

func TestUnsealedBatchesAreBoundedAndSharedBetweenSnapshots(t *testing.T) {
	require.SkipIfShort(t)
	h := startHarness(t, newFixture(4, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 50 })))
	for sequence := uint64(1000); len(h.ledger.ListUnsealedRationaleBundles()) < MaxUnsealedRationaleBatches; {
		for range MaxPendingRationaleBatches {
			h.queueBatches(validatorset.New(0), 1)
			sequence++
			h.extraBallots = append(h.extraBallots, h.signBallot(0, sequence, h.nowMs))
		}
		h.makeDurable(h.executeBlock(0).Rationales.Admitted...)
	}
	requireEqual(t, "allowed batches", h.ledger.GetRationaleAllowance(0).BatchCount, 0)
	before := h.ledger.buildSnapshot().Parts
	h.sealRationales(h.ledger.ListUnsealedRationaleBundles()[MaxPendingRationaleBatches].GetHeight())
	requireEqual(t, "allowed batches after a seal", h.ledger.GetRationaleAllowance(0).BatchCount,
		MaxPendingRationaleBatches)
	restored, snapshot, err := Restore(h.Log, h.ledger.buildSnapshot().Parts)
	require.NoError(t, err)
	requireEqual(t, "restored count", restored.CountUnsealedRationaleBundles("validator-0"),
		MaxUnsealedRationaleBatches-MaxPendingRationaleBatches)
	requireEqual(t, "address of the oldest bucket", &snapshot.Parts[len(snapshot.Parts)-2][0],
		&before[len(before)-2][0])
	requireEqual(t, "state has fewer than 1,000 bytes", len(snapshot.Parts[1]) < 1000, true)

	h.sealRationales(h.height)
	requireEqual(t, "count of buckets", len(h.ledger.archive.rationales.buckets), 0)
}

func TestBatchExpiresWithItsEpochAndIsAnnouncedAgain(t *testing.T) {
	h := newHarness(t)
	h.makeDurable(h.admitBatch(1, 100))
	pending := h.admitBatch(1, 100)
	h.queueAction(1, h.draftReplacement())
	result := h.executeBlock(0)
	requireEqual(t, "expired batches", slices.Equal(result.Rationales.Expired, []OrderedRationales{pending}), true)
	h.enterNextEpoch(result)
	h.getQueuedRationales(1).batch = pending.Encode()
	h.makeDurable(h.executeBlock(0).Rationales.Admitted...)
	unsealed := h.ledger.ListUnsealedRationaleBundles()
	requireEqual(t, "epochs of the bundles", fmt.Sprint(len(unsealed), unsealed[0].GetEpoch(), unsealed[1].GetEpoch()),
		"2 1 2")
}

func TestBlockOfVersion5SkipsABallotWithAFieldOfVersion6(t *testing.T) {
	for _, queued := range []*queuedRationales{
		{batch: ballot.RationaleBatch{PackedSize: 1}.Encode()}, {ciphertexts: []byte{1}},
		{acknowledgements: make([]ballot.RationaleAcknowledgement, 1)},
	} {
		h := startVersion5Harness(t)
		h.rationales[0] = queued
		h.queueAttempt(0, h.newAttempt(newProposal("skipped", "skipped"), 60_000))
		id := h.queueAttempt(1, h.newAttempt(newProposal("key", "network"), 60_000))
		requireIDs(t, "admitted attempts", h.executeBlock(0).Admitted, id)
		requireEqual(t, "offset", h.requirePending(id).Position.Offset, 0)
	}
}

func startVersion5Harness(t *testing.T) *harness {
	h := newEmptyHarness(t, newFixture(validatorCount))
	h.blockVersion = version5
	h.executeBlock(0)
	return h
}

func TestUpgradeKeepsBundlesAndVotesOfVersion5(t *testing.T) {
	h := startVersion5Harness(t)
	for number := range uint64(3) {
		h.orderRationaleBallots(h.signDurableRationales(h.newRationaleBundle(0, number, fmt.Sprint(number))))
	}
	h.sealRationales(h.ledger.ListUnsealedRationaleBundles()[1].GetHeight())
	candidate := h.newRationaleBundle(1, 0, "candidate")
	h.orderRationaleBallots(h.signRationaleAcknowledgements(candidate, 30, 10))
	id := h.startVoting("key", "network")
	h.queueVote(newSpan(0, 20), id, addRationale(newEndorsement("")))
	h.executeBlock(0)

	h.blockVersion = signing.ProtocolVersion
	// Release 0.5 signed these after their texts were durable.
	h.queueVote(newSpan(20, 40), id, addRationale(newEndorsement("")))
	h.getQueuedRationales(1).batch = ballot.NewRationaleBatch(candidate.GetEncoding(), nil).Encode()
	h.makeDurable(h.executeBlock(0).Rationales.Admitted...)
	h.orderRationaleBallots(h.signDurableRationales(h.newRationaleBundle(2, 0, "ignored in version 6")))
	requireIDs(t, "pending roots", h.ledger.ListPendingRationaleRoots(0))
	requireEqual(t, "count of bundles", len(h.restored.ListUnsealedRationaleBundles()), 3)
	decision := h.requireDecision(h.makeDurable(h.orderDeferred(newSpan(40, 64), id, newEndorsement(""))...), committed,
		0)
	requireEqual(t, "endorsers", decodeVoters(decision.GetVotes().GetEndorsedBy()), everyone)
}

// FuzzRationaleFields orders arbitrary fields of one faulty validator beside the batches of the others.
func FuzzRationaleFields(f *testing.F) {
	fixture := newFixture(12, editParameters(setShortTimeouts))
	orderVotes := func(h *harness) (signing.Digest, []OrderedRationales) {
		id := h.admitAttempt(0, h.newAttempt(newProposal("key", "network"), 5_000))
		h.queueEvidence(id)
		return id, h.orderDeferred(newSpan(1, 12), id, newEndorsement(""))
	}
	seed := startHarness(f, fixture)
	_, batches := orderVotes(seed)
	seed.queueBatchAcknowledgements(validatorset.New(0), everyone, batches...)
	f.Add(batches[0].Encode(), ballot.EncodeRationaleAcknowledgements(seed.rationales[0].acknowledgements))
	f.Fuzz(func(t *testing.T, announcement, acknowledgements []byte) {
		h := startHarness(t, fixture)
		id, batches := orderVotes(h)
		body := &pb.Ballot{
			Sequence: 99, TimestampMs: h.nowMs, RationaleBatch: announcement,
			RationaleAcknowledgements: acknowledgements,
		}
		statement := ballot.Statement{Position: h.positions[id], AttemptID: id, Vote: addRationale(newEndorsement(""))}
		h.extraBallots = append(h.extraBallots,
			ballot.Sign(h.Log.Committee.Scope, h.Validators[0], body, []ballot.Statement{statement}))
		requireEqual(t, "count of durable batches", len(h.executeBlock(20).Rationales.Durable), 0)
		h.requireDecision(h.makeDurable(batches...), committed, 0)
	})
}
