package replica

import (
	"encoding/binary"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// pollIntervalPerPeer paces the polls, so that any number of readers causes at most 3,300 requests per second.
	pollIntervalPerPeer = 300 * time.Microsecond
	// pollTimeout covers a round trip between any two regions.
	pollTimeout = 400 * time.Millisecond
)

// configurationPoll finds out in one round trip, and without a clock, that no client has been revoked unnoticed.
//
// Invariant: a configuration with a receipt was executed by the quorum that signed its checkpoint. Any N - quorum + f + 1 validators
// include an honest one of those. So if that many report no later configuration after a request arrived, none had a receipt then.
//
//	running  waiting  State
//	empty    empty    Idle
//	empty    some     The next poll starts at nextStartAt
//	some     any      A poll is in flight. Later callers wait, because its answers may precede them
type configurationPoll struct {
	running, waiting []func(isCurrent bool)
	id               uint64
	nextStartAt      time.Duration
	current, ahead   validatorset.Set
}

// PollConfiguration runs done on the loop. It passes true once GetGovernance has every configuration that had a receipt before the call.
// It also passes true if the replica follows no chain, too few peers answer, and at most f report a later configuration:
// the log may then have lost its quorum, and only the read lease bounds the age of the configuration.
func (r *Replica) PollConfiguration(done func(isCurrent bool)) {
	p := &r.configurationPoll
	if p.waiting = append(p.waiting, done); len(p.waiting) == 1 && len(p.running) == 0 {
		r.schedulePoll()
	}
}

func (r *Replica) schedulePoll() {
	r.config.Scheduler.RunAfter(max(r.configurationPoll.nextStartAt-r.environment.GetElapsed(), 0), r.startPoll)
}

func (r *Replica) startPoll() {
	p := &r.configurationPoll
	id := max(p.id, binary.BigEndian.Uint64(r.config.Nonce[:])>>1) + 1 // No answer to an earlier run matches.
	*p = configurationPoll{running: p.waiting, id: id, nextStartAt: r.environment.GetElapsed() + time.Duration(r.config.Log.Committee.GetSize())*pollIntervalPerPeer}
	r.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_ConfigurationPoll{ConfigurationPoll: &pb.ConfigurationPoll{PollId: id}}})
	r.config.Scheduler.RunAfter(pollTimeout, func() {
		if p.id == id {
			r.finishPoll(r.finalized.IsCutOff() && p.ahead.Count() <= r.config.Log.ByzantineCount)
		}
	})
	r.handleConfigurationAnswer(r.config.Self, r.buildConfigurationAnswer(id))
}

// buildConfigurationAnswer returns nil while the replica may not yet have executed again what it voted on before a restart.
func (r *Replica) buildConfigurationAnswer(id uint64) *pb.ConfigurationPoll {
	if !r.IsParticipating() {
		return nil
	}
	return &pb.ConfigurationPoll{PollId: id, Sequence: r.speculative.GetGovernance().Log.Sequence}
}

func (r *Replica) handleConfigurationPoll(peer int, poll *pb.ConfigurationPoll) {
	if answer := r.buildConfigurationAnswer(poll.GetPollId()); answer != nil {
		r.config.Network.Send(peer, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_ConfigurationAnswer{ConfigurationAnswer: answer}})
	}
}

func (r *Replica) handleConfigurationAnswer(peer int, answer *pb.ConfigurationPoll) {
	p, committee := &r.configurationPoll, r.config.Log.Committee
	switch {
	case answer == nil || answer.GetPollId() != p.id:
	case answer.GetSequence() > r.GetGovernance().Log.Sequence:
		p.ahead.Add(peer)
	default:
		if p.current.Add(peer); p.current.Count() > committee.GetSize()-committee.GetQuorumSize()+r.config.Log.ByzantineCount {
			r.finishPoll(true)
		}
	}
}

func (r *Replica) finishPoll(isCurrent bool) {
	p := &r.configurationPoll
	finished := p.running
	if p.running = nil; len(finished) > 0 && len(p.waiting) > 0 {
		r.schedulePoll()
	}
	for _, done := range finished {
		done(isCurrent)
	}
}
