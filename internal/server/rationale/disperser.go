package rationale

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// bundleInterval is the minimum time between two bundles of an author, unless the first left a backlog. An idle log's budget covers that rate.
	bundleInterval = time.Second * minBundleCost / bytesPerSecond
	// While no segment is sealed, the interval doubles with each slowdownBundleCount bundles beyond a full segment, at most maxSlowdownCount times.
	slowdownBundleCount, maxSlowdownCount = 128, 3
	tickInterval                          = 100 * time.Millisecond
	// The time between two polls of the holders doubles from minPollInterval to maxPollInterval.
	minPollInterval, maxPollInterval = 500 * time.Millisecond, 2 * time.Second
	// Slow rounds must cause no polls and further copies. So the first poll waits up to firstAcknowledgementTimeout for any acknowledgement
	// in the ledger, and in all for slowRoundFactor times as long as that took, but at most maxPollInterval after it.
	firstAcknowledgementTimeout, slowRoundFactor = 4 * time.Second, 4
	// Checks are overdue both checkTimeout and checkBlockCount blocks after the ledger has shown a quorum of shards.
	checkTimeout, checkBlockCount = 200 * time.Millisecond, 2
)

// SendFunc delivers a message to a peer, which may be the sender itself, in a later turn of the loop.
type SendFunc func(peer int, message *pb.RationaleMessage)

// DisperserConfig holds the dependencies of a Disperser. Self is an index in Log.ListPeers.
type DisperserConfig struct {
	Log       *genesis.Log
	Self      int
	Store     *storage.Store
	Scheduler runloop.Scheduler
	Send      SendFunc
	// RunAfterSync runs a callback once the store's earlier appends are durable. A text reveals its verdict, whose dissent record must survive a restart.
	RunAfterSync func(callback func())
	// GetProgress is nil for a departed validator, which has no ledger.
	GetProgress func(*pb.Encoding) Progress
	// The other functions are nil then too. HandleChange follows each removal from the queue, and each refusal or timeout that sets IsStalled.
	FlushTexts, HandleChange func()
	// RequestBlock has a block ordered soon, even on an idle log.
	RequestBlock func()
}

// Disperser empties the store's queue of rationales, one bundle at a time. It needs no ledger and signs nothing,
// so it works alike after a restart, in a new epoch and after the validator's departure.
//
// It removes texts from the queue only after its own Holder, or more than t others, have replied that their bundle is durable.
// A poll carries no data, and data is sent again only to a holder that asks for it, once per poll.
type Disperser struct {
	config DisperserConfig
	coder  *erasure.Coder
	// current is nil unless a bundle is offered.
	current    *dispersal
	isEncoding bool
	// isScheduled is set while a timer of RequestBundle runs.
	isScheduled bool
	nextAt      time.Duration
	// unresponsive holds the validators that the ledger does not hear, or else that have not replied since the previous bundle began. They are the last choice for checkers.
	unresponsive validatorset.Set
	bundleCount  int
	// connected holds the validators that have sent a message since their latest disconnect.
	// interrupted holds those that may have missed an offer, until they reply to a poll.
	connected, interrupted validatorset.Set
	clock                  orderingClock
	terms                  termHistory
}

type dispersal struct {
	bundle    *pb.RationaleBundle
	packed    []byte
	shards    []*pb.Shard
	textCount int
	// checkers and confirmers have replied RATIONALE_PROGRESS_CHECKED and RATIONALE_PROGRESS_DURABLE.
	checkers, confirmers validatorset.Set
	// refusers holds the validators whose latest reply was RATIONALE_PROGRESS_OVER_BUDGET.
	refusers validatorset.Set
	// polled holds the validators that have not answered the latest poll, of which spareCheckerCount may become checkers.
	polled               validatorset.Set
	spareCheckerCount    int
	pollAt, pollInterval time.Duration
	// sentAt is the time of the first offers. isAcknowledged is set once the ledger has shown an acknowledgement.
	sentAt         time.Duration
	isAcknowledged bool
	// checksDueAt and checksDueHeight are 0 until a quorum has stored the bundle. checksDueHeight is math.MaxUint64 once spare checkers were asked.
	checksDueAt     time.Duration
	checksDueHeight uint64
	// probeAt is the time of the next poll of the interrupted validators, which has no backoff.
	probeAt time.Duration
	// orderingTime is the advance of the orderingClock since the first offers.
	orderingTime time.Duration
}

// StartDisperser is called on the loop.
func StartDisperser(config DisperserConfig) *Disperser {
	d := &Disperser{config: config, coder: newCoder(config.Log), connected: validatorset.New(config.Self)}
	config.Scheduler.RunAfter(tickInterval, d.runTick)
	return d
}

func (d *Disperser) listHolders() validatorset.Set {
	return validatorset.NewRange(d.config.Log.Committee.GetSize())
}

func (d *Disperser) sendOffer(holder int, offer *pb.RationaleOffer) {
	d.config.Send(holder, &pb.RationaleMessage{Body: &pb.RationaleMessage_Offer{Offer: offer}})
}

func (d *Disperser) runTick() {
	d.advanceClock()
	d.replaceOverdueCheckers()
	switch now := d.config.Scheduler.GetElapsed(); {
	case d.current != nil && !d.awaitsAcknowledgement(now) && now >= d.current.pollAt:
		d.pollHolders(now)
	case d.current != nil && now >= d.current.probeAt:
		d.current.probeAt = now + minPollInterval
		for holder := range d.interrupted.All() {
			d.sendOffer(holder, &pb.RationaleOffer{Bundle: d.current.bundle})
		}
	default:
		d.startBundle()
	}
	d.config.Scheduler.RunAfter(tickInterval, d.runTick)
}

// RequestBundle starts a bundle as soon as the previous one is durable and its interval has passed, because votes wait for it.
func (d *Disperser) RequestBundle() {
	if d.current == nil && !d.isEncoding && !d.isScheduled {
		d.isScheduled = true
		d.config.Scheduler.RunAfter(max(d.nextAt-d.config.Scheduler.GetElapsed(), 0), func() {
			d.isScheduled = false
			d.startBundle()
		})
	}
}

// IsRefused reports whether an honest holder has found the current bundle beyond this validator's budget.
func (d *Disperser) IsRefused() bool {
	return d.current != nil && d.current.refusers.Count() > d.config.Log.ByzantineCount
}

// getInterval defers the ledger's limit of unsealed bundles in an outage of the object stores.
func (d *Disperser) getInterval() time.Duration {
	if d.config.GetProgress == nil {
		return bundleInterval
	}
	excessCount := max(d.config.GetProgress(nil).UnsealedCount-ledger.MaxSegmentRationaleBundles, 0)
	return bundleInterval << min(excessCount/slowdownBundleCount, maxSlowdownCount)
}

// SetConnected takes each message and each disconnect of a member.
func (d *Disperser) SetConnected(holder int, isConnected bool) {
	if isConnected {
		d.connected.Add(holder)
		return
	}
	d.connected.Remove(holder)
	if d.interrupted.Add(holder); d.current != nil {
		d.current.restartPolls(d.config.Scheduler.GetElapsed() + minPollInterval)
	}
}

// restartPolls ends the wait for slow rounds and the backoff, because an outage of a holder explains the delay.
func (c *dispersal) restartPolls(pollAt time.Duration) {
	c.isAcknowledged, c.pollAt, c.pollInterval = true, min(c.pollAt, pollAt), minPollInterval
}

// awaitsAcknowledgement also postpones the first poll when the first acknowledgement appears.
func (d *Disperser) awaitsAcknowledgement(now time.Duration) bool {
	current := d.current
	if d.config.GetProgress == nil || current.isAcknowledged || now >= current.sentAt+firstAcknowledgementTimeout {
		return false
	}
	if progress := d.config.GetProgress(current.bundle.GetEncoding()); progress.IsDurable || !progress.StoredBy.IsEmpty() {
		current.isAcknowledged, current.pollAt = true, max(current.pollAt, min(current.sentAt+slowRoundFactor*(now-current.sentAt), now+maxPollInterval))
	}
	return !current.isAcknowledged
}

// startBundle does nothing unless a bundle is due.
func (d *Disperser) startBundle() {
	now := d.config.Scheduler.GetElapsed()
	if d.current != nil || d.isEncoding || now < d.nextAt {
		return
	}
	if d.config.FlushTexts != nil {
		d.config.FlushTexts()
	}
	rationales, hasMore := d.config.Store.PeekRationales(ledger.MaxRationaleBundleBytes - headerBytes)
	if len(rationales) == 0 {
		return
	}
	if d.isEncoding = true; !hasMore {
		d.nextAt = now + d.getInterval()
	}
	next := &dispersal{bundle: &pb.RationaleBundle{CreatedAtMs: d.config.Scheduler.GetWallClockMs()}, textCount: len(rationales), pollInterval: minPollInterval}
	d.config.RunAfterSync(func() {
		d.config.Scheduler.RunJob(runloop.PoolEvidence, func() {
			next.packed, next.bundle.Heights = packBundle(rationales)
			next.bundle.Encoding, next.shards = d.coder.Encode(next.packed)
		}, func() {
			d.current, d.isEncoding, next.pollAt = next, false, d.config.Scheduler.GetElapsed()+minPollInterval
			if next.sentAt = d.config.Scheduler.GetElapsed(); d.config.GetProgress != nil {
				d.interrupted = d.interrupted.Union(d.listHolders().Subtract(d.connected))
				d.unresponsive = d.listHolders().Subtract(d.config.GetProgress(next.bundle.GetEncoding()).Responsive)
			}
			next.probeAt = next.pollAt
			checkers := d.chooseCheckers()
			d.unresponsive = d.listHolders()
			for holder := range d.listHolders().All() {
				d.sendData(holder, checkers.Contains(holder))
			}
		})
	})
}

// chooseCheckers returns 2f+1 checkers, so that liars cannot delay the f+1 checks that the ledger needs. They rotate, and include this validator if it is a member.
func (d *Disperser) chooseCheckers() (checkers validatorset.Set) {
	validatorCount, checkerCount := d.config.Log.Committee.GetSize(), 2*d.config.Log.ByzantineCount+1
	if d.bundleCount++; d.config.Self < validatorCount {
		checkers.Add(d.config.Self)
	}
	for offset := 0; offset < 2*validatorCount && checkers.Count() < checkerCount; offset++ {
		if holder := (d.config.Self + d.bundleCount*checkerCount + offset) % validatorCount; offset >= validatorCount || !d.unresponsive.Contains(holder) {
			checkers.Add(holder)
		}
	}
	return checkers
}

func (d *Disperser) sendData(holder int, isChecker bool) {
	if isChecker {
		d.sendOffer(holder, &pb.RationaleOffer{Bundle: d.current.bundle, Packed: d.current.packed})
	} else {
		d.sendOffer(holder, &pb.RationaleOffer{Bundle: d.current.bundle, Shard: d.current.shards[holder]})
	}
}

// pollHolders aims at 2f+1 checkers, because f of those that claim a check may never acknowledge it.
// With a ledger, the first poll asks only for what that lacks, and for one spare check.
func (d *Disperser) pollHolders(now time.Duration) {
	current := d.current
	isFirst := current.pollInterval == minPollInterval
	current.pollInterval = min(2*current.pollInterval, maxPollInterval)
	current.pollAt, current.polled = now+current.pollInterval, d.listHolders().Subtract(current.confirmers)
	if liarCount := d.config.Log.ByzantineCount; current.checkers.Count() <= 2*liarCount {
		current.spareCheckerCount = liarCount + 1
	}
	if isFirst && d.config.GetProgress != nil {
		if progress := d.config.GetProgress(current.bundle.GetEncoding()); progress.IsDurable {
			return
		} else if progress.StoredBy.Count() >= d.config.Log.Committee.GetQuorumSize() {
			d.sendMissingChecks(progress)
			return
		}
	}
	for holder := range current.polled.All() {
		d.sendOffer(holder, &pb.RationaleOffer{Bundle: current.bundle})
	}
}

// replaceOverdueCheckers does not wait for the first poll, which a change of the leader postpones like slow rounds.
func (d *Disperser) replaceOverdueCheckers() {
	current, now := d.current, d.config.Scheduler.GetElapsed()
	if current == nil || d.config.GetProgress == nil {
		return
	}
	switch progress := d.config.GetProgress(current.bundle.GetEncoding()); {
	case progress.StoredBy.Count() < d.config.Log.Committee.GetQuorumSize():
	case current.checksDueHeight == 0:
		current.checksDueAt, current.checksDueHeight = now+checkTimeout, progress.Height+checkBlockCount
	case now >= current.checksDueAt && progress.Height >= current.checksDueHeight:
		current.checksDueHeight = math.MaxUint64
		d.sendMissingChecks(progress)
	}
}

// sendMissingChecks sends the bundle to holders that have acknowledged only their shard.
func (d *Disperser) sendMissingChecks(progress Progress) {
	candidates := slices.Collect(progress.StoredBy.Subtract(progress.CheckedBy).All())
	for offset := range min(d.config.Log.ByzantineCount+2-progress.CheckedBy.Count(), len(candidates)) {
		d.sendData(candidates[(d.config.Self+d.bundleCount+offset)%len(candidates)], true)
	}
}

// HandleReply processes the reply of a peer.
func (d *Disperser) HandleReply(holder int, reply *pb.RationaleReply) {
	current, committee := d.current, d.config.Log.Committee
	if holder >= committee.GetSize() {
		return
	}
	if d.unresponsive.Remove(holder); current == nil || !bytes.Equal(reply.GetShardRoot(), getShardRoot(current.bundle)) {
		return
	}
	if d.interrupted.Contains(holder) {
		if d.interrupted.Remove(holder); reply.GetProgress() == pb.RationaleProgress_RATIONALE_PROGRESS_MISSING {
			current.restartPolls(d.config.Scheduler.GetElapsed())
		}
	}
	wasPolled := current.polled.Contains(holder)
	current.polled.Remove(holder)
	current.refusers.Remove(holder)
	switch progress := reply.GetProgress(); {
	case progress == pb.RationaleProgress_RATIONALE_PROGRESS_DURABLE:
		if current.confirmers.Add(holder); holder == d.config.Self || current.confirmers.Count() > committee.GetFaultTolerance() {
			d.config.Store.DequeueRationales(current.textCount)
			d.current = nil
			d.RequestBundle()
			d.reportChange()
		}
	case progress == pb.RationaleProgress_RATIONALE_PROGRESS_OVER_BUDGET:
		if current.refusers.Add(holder); d.IsStalled() {
			d.reportChange()
		}
	case progress == pb.RationaleProgress_RATIONALE_PROGRESS_CHECKED:
		current.checkers.Add(holder)
	case wasPolled:
		current.checkers.Remove(holder)
		if isChecker := current.spareCheckerCount > 0; isChecker || progress == pb.RationaleProgress_RATIONALE_PROGRESS_MISSING {
			current.spareCheckerCount--
			d.sendData(holder, isChecker)
		}
	}
}

func (d *Disperser) reportChange() {
	if d.config.HandleChange != nil {
		d.config.HandleChange()
	}
}
