// Package adversary makes a validator of a simulation log Byzantine.
//
// The replica itself stays honest. An Adversary stands between it and its network and judge, where it drops, delays,
// alters and forges messages with the validator's own key. It runs on the replica's loop and is deterministic for a
// seed, so the simulator and real processes use the same behaviors. internal/lab/scenario/README.md lists them.
package adversary

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// floodInterval is the time between the bursts of a flood.
const floodInterval = 20 * time.Millisecond

// ErrNotSimulation is returned for a log whose genesis does not have simulation set.
var ErrNotSimulation = errors.New("adversarial behaviors require a genesis with simulation set")

// Config holds the validator's identity and the environment that its replica would otherwise get.
type Config struct {
	Log       *genesis.Log
	Self      int
	Signer    signing.Signer
	Scheduler runloop.Scheduler
	Network   runloop.Network
	Judge     voting.JudgeFunc
	Seed      uint64
	// Mutator, if not nil, lets MutatedMessages use what the validator saw before a restart or in an earlier epoch.
	Mutator *Mutator
}

// Handler receives what the network delivers. *replica.Replica implements it.
type Handler interface {
	HandleMessage(peer int, message *pb.PeerMessage)
	HandleDisconnect(peer int)
}

// Adversary is the runloop.Network and the judge of one replica, and the Handler of the real network.
// Without behaviors it passes everything through. Its methods must be called on the loop.
type Adversary struct {
	config  Config
	replica Handler
	random  *rand.Rand

	behaviors  []Behavior
	strategies []strategy
	isFlooding bool

	// block is the latest proposal that the validator sent or received while it had a behavior, or nil.
	block *pb.Block
	// sequence is the highest sequence of the validator's ballots, forged or not, that the Adversary has seen.
	sequence uint64
}

// strategy implements one behavior. Each field is optional.
type strategy struct {
	// rewriteSent returns the message that peer gets instead of the replica's, or nil to drop it.
	rewriteSent func(peer int, lane runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage
	// dropsReceived reports whether the replica does not get the message.
	dropsReceived func(peer int, message *pb.PeerMessage) bool
	// handleBlock is called once for each proposed block.
	handleBlock func(block *pb.Block)
	// judge replaces the validator's judge.
	judge voting.JudgeFunc
	// sendBurst is called once per floodInterval, from the first proposed block on.
	sendBurst func()
}

// New returns an Adversary without behaviors, or ErrNotSimulation.
func New(config Config) (*Adversary, error) {
	if !config.Log.Genesis.GetSimulation() {
		return nil, ErrNotSimulation
	}
	if config.Mutator == nil {
		config.Mutator = NewMutator(config.Seed, nil)
	}
	return &Adversary{config: config, random: rand.New(rand.NewPCG(config.Seed, uint64(config.Self)))}, nil
}

// Attach sets the replica. It must precede the first message and the first behavior.
func (a *Adversary) Attach(replica Handler) { a.replica = replica }

// SetBehaviors replaces the behaviors. Their order has no effect.
func (a *Adversary) SetBehaviors(behaviors []Behavior) {
	if slices.Equal(behaviors, a.behaviors) {
		return
	}
	a.behaviors, a.strategies = slices.Clone(behaviors), nil
	for _, entry := range catalog {
		if entry.newStrategy != nil && slices.Contains(behaviors, entry.behavior) {
			a.strategies = append(a.strategies, entry.newStrategy(a))
		}
	}
	if !a.isFlooding {
		a.sendBursts()
	}
}

func (a *Adversary) sendBursts() {
	a.isFlooding = false
	for _, s := range a.strategies {
		if s.sendBurst == nil {
			continue
		}
		a.isFlooding = true
		if a.block != nil {
			s.sendBurst()
		}
	}
	if a.isFlooding {
		a.config.Scheduler.RunAfter(floodInterval, a.sendBursts)
	}
}

// Send implements runloop.Network.
func (a *Adversary) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	a.observeMessage(a.config.Self, message)
	for _, s := range a.strategies {
		if s.rewriteSent != nil {
			if message = s.rewriteSent(peer, lane, message); message == nil {
				return
			}
		}
	}
	a.config.Network.Send(peer, lane, message)
}

// Broadcast implements runloop.Network.
func (a *Adversary) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	if len(a.strategies) == 0 {
		a.config.Network.Broadcast(lane, message)
		return
	}
	for _, peer := range a.listPeers() {
		a.Send(peer, lane, message)
	}
}

// HandleMessage implements Handler.
func (a *Adversary) HandleMessage(peer int, message *pb.PeerMessage) {
	a.observeMessage(peer, message)
	for _, s := range a.strategies {
		if s.dropsReceived != nil && s.dropsReceived(peer, message) {
			return
		}
	}
	a.replica.HandleMessage(peer, message)
}

// HandleDisconnect implements Handler.
func (a *Adversary) HandleDisconnect(peer int) { a.replica.HandleDisconnect(peer) }

// Judge is a voting.JudgeFunc.
func (a *Adversary) Judge(judged *justification.Case, done func(judge.Judgment, error)) {
	for _, s := range a.strategies {
		if s.judge != nil {
			s.judge(judged, done)
			return
		}
	}
	a.config.Judge(judged, done)
}

// observeMessage follows the chain and the validator's ballot sequence.
func (a *Adversary) observeMessage(sender int, message *pb.PeerMessage) {
	if len(a.strategies) == 0 {
		return
	}
	if sender == a.config.Self {
		a.sequence = max(a.sequence, decodeBallot(message).GetSequence())
	}
	block := getProposedBlock(message)
	header, latest := block.GetHeader(), a.block.GetHeader()
	isNew := header.GetTerm() > latest.GetTerm() || (header.GetTerm() == latest.GetTerm() && header.GetRound() > latest.GetRound())
	// The test of the certificate skips the proposals of another validator's view-flood.
	if !isNew || sender != a.getLeader(header.GetTerm()) || block.GetParentCertificate() == nil {
		return
	}
	a.block = block
	for _, s := range a.strategies {
		if s.handleBlock != nil {
			s.handleBlock(block)
		}
	}
}

func (a *Adversary) getLeader(term uint64) int {
	return a.config.Log.Leaders[term%uint64(len(a.config.Log.Leaders))]
}

func (a *Adversary) getCurrentLeader() int { return a.getLeader(a.block.GetHeader().GetTerm()) }

func (a *Adversary) getLeaderTimeout() time.Duration {
	return time.Duration(a.config.Log.Parameters.GetLeaderTimeoutMs()) * time.Millisecond
}

func (a *Adversary) listPeers() []int {
	peers := make([]int, 0, a.config.Log.Committee.GetSize())
	for peer := range a.config.Log.Committee.GetSize() {
		if peer != a.config.Self {
			peers = append(peers, peer)
		}
	}
	return peers
}
