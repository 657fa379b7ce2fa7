package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxUnsealedRationaleBundles is the limit of version 5.
const maxUnsealedRationaleBundles = 8 * MaxSegmentRationaleBundles

// appendStoredAcknowledgement appends that of a bundle whose author has the index peer in genesis.Log.ListPeers.
func appendStoredAcknowledgement(encoded []byte, peer int, bundle *pb.RationaleBundle) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(peer)), bundle.GetNumber()),
		bundle.GetEncoding().GetShardRoot()...)
}

func (h *harness) newRationaleBundle(author int, number uint64, content string) *pb.RationaleBundle {
	root := sha256.Sum256([]byte(content))
	return &pb.RationaleBundle{Author: h.Log.Validators[author].GetName(), Number: number, Encoding: &pb.Encoding{ShardRoot: root[:], PackedSize: 100}}
}

// signRationaleAcknowledgements returns ballots for the next block from the first holderCount validators, of which the first checkerCount are checkers.
func (h *harness) signRationaleAcknowledgements(bundle *pb.RationaleBundle, holderCount, checkerCount int) (ballots []*pb.SignedBallot) {
	for validator := range holderCount {
		peer, isMember := h.Log.FindValidatorByName(bundle.GetAuthor())
		if !isMember {
			peer = len(h.Log.Validators)
		}
		acknowledged := &pb.RationaleAcknowledgements{Stored: appendStoredAcknowledgement(nil, peer, bundle)}
		if validator < checkerCount {
			acknowledged.Stored, acknowledged.Checked = nil, []*pb.RationaleBundle{bundle}
		}
		body := &pb.Ballot{Validator: uint32(validator), Sequence: h.height + 1, TimestampMs: h.nowMs, Segment: signing.Marshal(acknowledged)}
		ballots = append(ballots, ballot.Sign(h.Log.Committee.Scope, h.Validators[validator], body, nil))
	}
	return ballots
}

// orderRationaleBallots returns the number of unsealed bundles after a block with ballots.
func (h *harness) orderRationaleBallots(ballots []*pb.SignedBallot) int {
	h.extraBallots = ballots
	requireEqual(h.t, "entry count", len(h.executeBlock(1).Entries), 0)
	return len(h.ledger.ListUnsealedRationaleBundles())
}

func (h *harness) signDurableRationales(bundle *pb.RationaleBundle) []*pb.SignedBallot {
	return h.signRationaleAcknowledgements(bundle, h.Log.Committee.GetQuorumSize(), h.Log.ByzantineCount+1)
}

// The harness compares each checkpoint with that of a restored ledger.
func TestRationaleBundleNeedsAQuorumOfHoldersAndMoreThanFCheckers(t *testing.T) {
	h := startVersion5Harness(t)
	quorumSize, liarCount := h.Log.Committee.GetQuorumSize(), h.Log.ByzantineCount
	first, second := h.newRationaleBundle(0, 0, "first"), h.newRationaleBundle(1, 0, "second")
	requireEqual(t, "bundles without a quorum", h.orderRationaleBallots(h.signRationaleAcknowledgements(first, quorumSize-1, liarCount+1)), 0)
	requireEqual(t, "bundles with f checkers", h.orderRationaleBallots(h.signRationaleAcknowledgements(second, quorumSize, liarCount)), 0)
	requireEqual(t, "pending roots", len(h.ledger.ListPendingRationaleRoots(0)), 2)
	requireEqual(t, "bundles after the last holder", h.orderRationaleBallots(h.signDurableRationales(first)[quorumSize-1:]), 1)
	requireEqual(t, "bundles after the last checker", h.orderRationaleBallots(h.signDurableRationales(second)[liarCount:][:1]), 2)
	requireEqual(t, "bundles after a replay", h.orderRationaleBallots(h.signDurableRationales(first)), 2)
	requireEqual(t, "pending roots", len(h.ledger.ListPendingRationaleRoots(0)), 0)
	requireEqual(t, "segment acknowledgements", len(h.ledger.archive.acknowledgements), 0)
}

func TestLyingCheckersCannotChangeTheHeightsOfARationaleBundle(t *testing.T) {
	h := startVersion5Harness(t)
	genuine, forged := h.newRationaleBundle(0, 0, "texts"), h.newRationaleBundle(0, 0, "texts")
	forged.Heights = &pb.RationaleHeights{Signed: &pb.IndexRange{First: 7, End: 8}}
	liarCount := h.Log.ByzantineCount
	h.orderRationaleBallots(h.signDurableRationales(forged)[:liarCount])
	requireEqual(t, "bundles with one honest checker", h.orderRationaleBallots(h.signDurableRationales(genuine)[liarCount:]), 0)
	requireEqual(t, "bundles with f+1", h.orderRationaleBallots(h.signRationaleAcknowledgements(genuine, 2*liarCount+1, 2*liarCount+1)[liarCount:]), 1)
	requireEqual(t, "has heights", h.ledger.ListUnsealedRationaleBundles()[0].GetHeights() != nil, false)
}

func TestWithheldRationaleAcknowledgementsExpire(t *testing.T) {
	h := startVersion5Harness(t)
	ballots := h.signDurableRationales(h.newRationaleBundle(0, 0, "withheld"))
	h.runFor(h.Log.Parameters.GetEvidenceTimeoutMs() + 1000)
	requireEqual(t, "bundles", h.orderRationaleBallots(ballots), 0)
}

func TestRationaleStateIsBounded(t *testing.T) {
	require.SkipIfShort(t)
	h := startVersion5Harness(t)
	for number := range 10 {
		invented := h.newRationaleBundle(1, 0, fmt.Sprint(number))
		h.orderRationaleBallots(h.signRationaleAcknowledgements(invented, 1, 0))
		invented.Author = fmt.Sprint("invented-", number)
		h.orderRationaleBallots(h.signRationaleAcknowledgements(invented, 1, 0))
	}
	requireEqual(t, "candidates of one liar", len(h.ledger.ListPendingRationaleRoots(0)), 1)

	addBundle := func(number uint64) int {
		return h.orderRationaleBallots(h.signDurableRationales(h.newRationaleBundle(0, number, fmt.Sprint(number))))
	}
	for number := range uint64(maxUnsealedRationaleBundles) {
		addBundle(number)
	}
	requireEqual(t, "bundles at the limit", addBundle(maxUnsealedRationaleBundles), maxUnsealedRationaleBundles)
	validatorCount := len(h.Log.Validators)
	h.queueAcknowledgements(validatorset.NewRange(validatorCount), &pb.Segment{
		Version: 1, ShardCount: uint32(validatorCount), EndHeight: h.ledger.ListUnsealedRationaleBundles()[100].GetHeight(),
	})
	h.executeBlock(1)
	requireEqual(t, "bundles after a seal", addBundle(maxUnsealedRationaleBundles), maxUnsealedRationaleBundles-100+1)
}
