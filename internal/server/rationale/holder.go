package rationale

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// acknowledgementFramingBytes bounds the tag and the length of an element of pb.RationaleAcknowledgements.
	acknowledgementFramingBytes = 4
)

// Outbox sends this validator's ballots.
type Outbox interface {
	// RequestBallot makes sure that queued content is sent.
	RequestBallot()
	// IsSettled reports whether the ballot with this sequence was finalized or given up.
	IsSettled(sequence uint64) bool
}

// HolderConfig holds the dependencies of a Holder.
type HolderConfig struct {
	*environment.Environment
	Speculative *execution.SpeculativeLedger
	Finalized   *execution.FinalizedLedger
	Syncer      *environment.Syncer
	Outbox      Outbox
	Send        SendFunc
	// IsParticipating reports whether the replica may send ballots.
	IsParticipating func() bool
}

// Holder stores this validator's shards of all authors' bundles, and acknowledges each in a ballot after its sync.
// It tracks only the latest bundle of each author:
//
//	Progress  Condition
//	MISSING   no shard was appended within the evidence timeout
//	STORED    a shard with a valid proof is appended
//	CHECKED   the shard was derived from content that codes to the root, so every set of shards restores the bundle
//	DURABLE   it is the author's last bundle in the finalized ledger
type Holder struct {
	config HolderConfig
	coder  *erasure.Coder
	// authors is indexed like Log.ListPeers.
	authors []author
	// handledHeight is the finalized height at the latest HandleFinalized.
	handledHeight uint64
}

type author struct {
	name   string
	budget budget
	// held is nil unless a shard awaits the durability of its bundle.
	held        *heldShard
	isVerifying bool
}

type heldShard struct {
	bundle    *pb.RationaleBundle
	isChecked bool
	// syncNumber is the sync that makes the shard durable, and sentSequence the latest ballot that acknowledged it.
	syncNumber, sentSequence uint64
	// expiresAt ends the acknowledgements long before the store may evict a shard that the ledger does not count on.
	expiresAt time.Duration
}

// NewHolder returns a Holder, whose methods are called on the loop.
func NewHolder(config HolderConfig) *Holder {
	h := &Holder{config: config, coder: newCoder(config.Log)}
	for _, validator := range config.Log.ListPeers() {
		h.authors = append(h.authors, author{name: validator.GetName()})
	}
	return h
}

func (h *Holder) sendReply(peer int, bundle *pb.RationaleBundle, progress pb.RationaleProgress) {
	h.config.Send(peer, &pb.RationaleMessage{Body: &pb.RationaleMessage_Reply{Reply: &pb.RationaleReply{ShardRoot: getShardRoot(bundle), Progress: progress}}})
}

func (h *Holder) getBudgetClock() budgetClock {
	return budgetClock{elapsed: h.config.GetElapsed(), logSize: h.config.Finalized.GetCheckpoint().GetLogSize(), oldLogSize: h.config.Speculative.GetOldHistory().LogSize}
}

// HandleOffer stores the data of an offer, or answers a poll. It asks for no data that it would refuse.
func (h *Holder) HandleOffer(peer int, offer *pb.RationaleOffer) {
	sender, offered := &h.authors[peer], offer.GetBundle()
	if !ledger.IsValidRationaleEncoding(offered.GetEncoding()) || sender.isVerifying {
		return
	}
	last := h.config.Speculative.GetLastRationaleBundle(sender.name)
	isPoll, isHeld := offer.GetShard() == nil && len(offer.GetPacked()) == 0, sender.held != nil && hasSameRoot(sender.held.bundle, offered)
	_, hasCapacity := h.config.Speculative.GetNextRationaleNumber(sender.name)
	charged, isWithinBudget := sender.budget.chargeBundle(offered, h.getBudgetClock())
	switch {
	case isPoll && hasSameRoot(last, offered):
		if last.GetHeight() <= h.config.Finalized.GetHeight() {
			h.sendReply(peer, offered, pb.RationaleProgress_RATIONALE_PROGRESS_DURABLE)
		}
	case isHeld && sender.held.isChecked:
		h.sendReply(peer, offered, pb.RationaleProgress_RATIONALE_PROGRESS_CHECKED)
	case isHeld && len(offer.GetPacked()) == 0:
		h.sendReply(peer, offered, pb.RationaleProgress_RATIONALE_PROGRESS_STORED)
	case !hasCapacity || !h.config.IsParticipating() || h.config.Finalized.IsCutOff():
	case !isWithinBudget:
		h.sendReply(peer, offered, pb.RationaleProgress_RATIONALE_PROGRESS_OVER_BUDGET)
	case isPoll:
		h.sendReply(peer, offered, pb.RationaleProgress_RATIONALE_PROGRESS_MISSING)
	default:
		sender.budget = charged
		h.storeShard(sender, offer)
	}
}

func (h *Holder) storeShard(sender *author, offer *pb.RationaleOffer) {
	sender.isVerifying = true
	held := &heldShard{bundle: &pb.RationaleBundle{}, isChecked: len(offer.GetPacked()) > 0}
	var shard *pb.Shard
	var err error
	h.config.Scheduler.RunJob(runloop.PoolEvidence, func() {
		// The copy drops unknown fields, with which a liar could enlarge this validator's ballot.
		if err = signing.Unmarshal(signing.Marshal(offer.GetBundle()), held.bundle); err == nil {
			shard, err = h.verifyOffer(offer)
		}
	}, func() {
		if sender.isVerifying = false; err != nil {
			h.config.Logger.Debug("dropped an offer of rationales", "author", sender.name, "error", err)
			return
		}
		h.config.Store.AppendShard(shard)
		held.bundle.Author, held.syncNumber = sender.name, h.config.Syncer.GetNextSyncNumber()
		held.expiresAt = h.config.GetElapsed() + time.Duration(h.config.Log.Parameters.GetEvidenceTimeoutMs())*time.Millisecond
		if sender.held = held; h.needsAcknowledgement(held) {
			h.config.Outbox.RequestBallot()
		}
	})
}

// verifyOffer runs in a job, and returns this validator's shard.
func (h *Holder) verifyOffer(offer *pb.RationaleOffer) (*pb.Shard, error) {
	encoding, packed := offer.GetBundle().GetEncoding(), offer.GetPacked()
	if len(packed) == 0 {
		shard := &pb.Shard{ShardRoot: encoding.GetShardRoot(), Index: uint32(h.config.Self), Data: offer.GetShard().GetData(), Proof: offer.GetShard().GetProof()}
		return shard, h.coder.VerifyShard(encoding, shard, h.config.Self)
	}
	if packed[0] != formatByte || uint64(len(packed)) != encoding.GetPackedSize() {
		return nil, fmt.Errorf("packed has format %#x and %d bytes, expected %#x and %d", packed[0], len(packed), formatByte, encoding.GetPackedSize())
	}
	return h.coder.DeriveShard(encoding, packed, h.config.Self)
}

// needsAcknowledgement reports whether neither the ledger nor a ballot in flight has the acknowledgement of held, which may be nil.
func (h *Holder) needsAcknowledgement(held *heldShard) bool {
	if held == nil || !h.config.Outbox.IsSettled(held.sentSequence) {
		return false
	}
	state, name := h.config.Speculative, held.bundle.GetAuthor()
	_, hasCapacity := state.GetNextRationaleNumber(name)
	return hasCapacity && !hasSameRoot(state.GetLastRationaleBundle(name), held.bundle) && !state.HasRationaleAcknowledgement(h.config.Self, held.bundle, held.isChecked)
}

// HasUnsent reports whether a shard awaits its acknowledgement.
func (h *Holder) HasUnsent() bool {
	return slices.ContainsFunc(h.authors, func(sender author) bool { return h.needsAcknowledgement(sender.held) })
}

// TakeUnsent returns the encoded acknowledgements for the ballot with this sequence, or nil.
func (h *Holder) TakeUnsent(sequence uint64) []byte {
	acknowledged, size := &pb.RationaleAcknowledgements{}, 0
	for offset := range h.authors { // The start rotates, so that a full ballot starves no author.
		peer := int((sequence + uint64(offset)) % uint64(len(h.authors)))
		held := h.authors[peer].held
		if !h.needsAcknowledgement(held) || !h.config.Syncer.IsSynced(held.syncNumber) {
			continue
		}
		held.bundle.Number, _ = h.config.Speculative.GetNextRationaleNumber(held.bundle.GetAuthor())
		if size += proto.Size(held.bundle) + acknowledgementFramingBytes; size > ledger.MaxRationaleAcknowledgementBytes {
			break
		}
		if held.sentSequence = sequence; held.isChecked {
			acknowledged.Checked = append(acknowledged.Checked, held.bundle)
		} else {
			acknowledged.Stored = ledger.AppendStoredAcknowledgement(acknowledged.Stored, peer, held.bundle)
		}
	}
	if size == 0 {
		return nil
	}
	return signing.Marshal(acknowledged)
}

// HandleFinalized takes the unsealed bundles of a ledger that has executed only finalized blocks.
// It confirms the new ones of this validator.
func (h *Holder) HandleFinalized(unsealed []*pb.RationaleBundle) {
	firstNew := sort.Search(len(unsealed), func(position int) bool { return unsealed[position].GetHeight() > h.handledHeight })
	h.handledHeight = h.config.Finalized.GetHeight()
	for _, durable := range unsealed[firstNew:] {
		peer := slices.IndexFunc(h.authors, func(sender author) bool { return sender.name == durable.GetAuthor() })
		if peer < 0 || h.authors[peer].held == nil || !hasSameRoot(h.authors[peer].held.bundle, durable) {
			continue
		}
		if h.authors[peer].held = nil; peer == h.config.Self {
			h.sendReply(peer, durable, pb.RationaleProgress_RATIONALE_PROGRESS_DURABLE)
		}
	}
}

// RunMaintenance applies timeouts.
func (h *Holder) RunMaintenance() {
	now := h.config.GetElapsed()
	for peer := range h.authors {
		sender := &h.authors[peer]
		if sender.held != nil && now >= sender.held.expiresAt {
			sender.held = nil
		}
	}
}
