// Package probe decides which validators one validator reports as unusable. It does no I/O and reads no clock: time is the
// number of ticks, so a stall of the observer incriminates nobody. journal/decisions/lineage-outages.md#detection-in-detail has the rules.
package probe

import (
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// TickInterval is the time between two ticks.
const TickInterval = 200 * time.Millisecond

const (
	// maxBallotLag is the number of own ballots that may be ordered after a peer's latest before the peer is probed.
	maxBallotLag = 2
	// repeatTicks separates the probes of a connected peer that answers or is reported, and the statements of a failed judge.
	repeatTicks = 5
	// statementTicks is the lifetime of a peer's statement that its judge has failed.
	statementTicks = 3 * repeatTicks
	// minTimeoutTicks is the least time that a connected peer has to answer.
	minTimeoutTicks = 4
	// A probe shares the queue of the peer's link with the evidence. A connected peer also has the time that recent evidence
	// takes at minLinkBytesPerTick, which is 1 Mbit/s, up to maxQueueTicks.
	minLinkBytesPerTick, maxQueueTicks = 25_000, 30
	// maxQueuedBytes ends the effect of a burst after a minute.
	maxQueuedBytes = minLinkBytesPerTick * uint64(time.Minute/TickInterval)
)

// PeerDetector probes only the peers that are disconnected or whose ballots are missing from the blocks, so a healthy cluster
// sends no probe. A leader can thus cause probes, but only a peer's own silence or statement causes a report.
//
// A peer that is unusable by the ledger stays in the report until it answers. So an observer that has no observation of it,
// as after a restart or a partition, does not report a recovery.
type PeerDetector struct {
	self         int
	timeoutTicks int
	tickCount    int
	peers        []peerState
	// getLogged returns the validators that are unusable by the ledger. recovered holds those that have answered since, with a working judge.
	getLogged func() validatorset.Set
	recovered validatorset.Set
	// queuedBytes is the evidence that the slowest link has yet to deliver.
	queuedBytes uint64
}

type peerState struct {
	// sequence is that of the peer's latest ordered ballot, and ownSequence that of the observer when it saw the ballot.
	sequence, ownSequence uint64
	isDisconnected        bool
	// silentTicks counts the ticks from the first unanswered probe, which it includes.
	silentTicks int
	// queueTicks extends the timeout of the current silence.
	queueTicks    int
	nextProbeTick int
	// judgeFailedUntilTick is the end of the peer's statement that its judge has failed.
	judgeFailedUntilTick int
}

// NewPeerDetector returns the detector of validator self. A connected peer has at least timeout to answer.
func NewPeerDetector(self, validatorCount int, timeout time.Duration, getLogged func() validatorset.Set) *PeerDetector {
	return &PeerDetector{self: self, timeoutTicks: max(int((timeout+TickInterval-1)/TickInterval), minTimeoutTicks), peers: make([]peerState, validatorCount), getLogged: getLogged}
}

// HandleDisconnect shortens the peer's timeout to one tick, until it answers.
func (d *PeerDetector) HandleDisconnect(peer int) { d.peers[peer].isDisconnected = true }

// AddEvidenceBytes records the size of a bundle that is being sent to the validators.
func (d *PeerDetector) AddEvidenceBytes(size uint64) {
	d.queuedBytes += min(size, maxQueuedBytes-d.queuedBytes)
}

// HandleAnswer records an answer, solicited or not.
func (d *PeerDetector) HandleAnswer(peer int, hasJudgeFailed bool) {
	state := &d.peers[peer]
	*state = peerState{sequence: state.sequence, ownSequence: state.ownSequence, nextProbeTick: d.tickCount + repeatTicks}
	if d.recovered.Add(peer); hasJudgeFailed {
		d.recovered.Remove(peer)
		state.judgeFailedUntilTick = d.tickCount + statementTicks
	}
}

// Tick returns the peers to probe now. getSequence returns the sequence of a validator's latest ordered ballot.
func (d *PeerDetector) Tick(getSequence func(validator int) uint64) (targets validatorset.Set) {
	d.tickCount++
	d.queuedBytes -= min(d.queuedBytes, minLinkBytesPerTick)
	d.recovered = d.recovered.Intersect(d.getLogged())
	ownSequence, unrecovered := getSequence(d.self), d.getUnrecovered()
	for peer := range d.peers {
		state := &d.peers[peer]
		if sequence := getSequence(peer); sequence != state.sequence {
			state.sequence, state.ownSequence = sequence, ownSequence
		}
		isDue := d.tickCount >= state.nextProbeTick
		if state.silentTicks == 0 && !state.isDisconnected && (!isDue || ownSequence <= state.ownSequence+maxBallotLag && !unrecovered.Contains(peer)) {
			continue
		}
		if !d.isSilent(state) {
			state.queueTicks = max(state.queueTicks, min(int(d.queuedBytes/minLinkBytesPerTick), maxQueueTicks))
		}
		// Probes to a disconnected peer are dropped, whereas those to a paused one accumulate.
		if state.silentTicks++; isDue || state.isDisconnected || !d.isSilent(state) {
			state.nextProbeTick = d.tickCount + repeatTicks
			targets.Add(peer)
		}
	}
	return targets
}

func (d *PeerDetector) isSilent(state *peerState) bool {
	return state.silentTicks > d.timeoutTicks+state.queueTicks || state.isDisconnected && state.silentTicks > 1
}

// DiscardObservations is for an observer that has lost the quorum, and so cannot tell who is cut off. Each timeout starts anew.
func (d *PeerDetector) DiscardObservations() {
	for peer := range d.peers {
		d.HandleAnswer(peer, false)
		d.peers[peer].nextProbeTick = 0
	}
	d.recovered = validatorset.Set{}
}

func (d *PeerDetector) getUnrecovered() validatorset.Set {
	return d.getLogged().Subtract(d.recovered).Subtract(validatorset.New(d.self))
}

// GetUnusable returns the peers that have not answered in time, that state that their judge has failed, or that have not recovered.
func (d *PeerDetector) GetUnusable() (unusable validatorset.Set) {
	for peer := range d.peers {
		if state := &d.peers[peer]; d.isSilent(state) || d.tickCount < state.judgeFailedUntilTick {
			unusable.Add(peer)
		}
	}
	return unusable.Union(d.getUnrecovered())
}
