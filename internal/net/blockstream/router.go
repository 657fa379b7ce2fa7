package blockstream

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// firstRoutedRound keeps relays out of a change of the leader.
	firstRoutedRound = 16
	// minRoutedBytes is the leader's traffic in one round from which sending it takes longer than a further hop.
	minRoutedBytes = 768 << 10
	// minRoutedPeers is the number of near and timely peers from which groups pay.
	minRoutedPeers = 24
	// maxRelayRoundTrip keeps relays and their groups in the leader's region.
	maxRelayRoundTrip = 8 * time.Millisecond
	// A validator that has voted on none of the last recentRoundCount blocks is excluded from the groups.
	recentRoundCount = 8
	// A relay has voted within the quorum on each of the last promptRoundCount blocks.
	promptRoundCount = 2
	// A loss excludes a relay or a member for minExclusionTime. That doubles with each further loss, and starts
	// again once there was none for maxExclusionTime.
	minExclusionTime, maxExclusionTime = time.Second, time.Minute
	// One round in probePeriod has no relays. If the others need maxSlowdown times as long for a quorum in
	// comparedProbeCount periods, the next suspendedRoundCount rounds have none.
	probePeriod, comparedProbeCount, maxSlowdown, suspendedRoundCount = 32, 8, 1.25, 2048
	// A proposal is sent again directly after resendFactor times the mean time to a quorum, but at least
	// minResendTimeout.
	resendFactor, minResendTimeout = 3, 30 * time.Millisecond
	// averagedRoundCount is about the number of rounds in that mean.
	averagedRoundCount = 8
)

// router holds a leader's choice of relays. Nothing in it affects safety, and in the worst case it sends directly.
//
// It excludes a relay whose group reports a gap, or has not voted by the resend timeout. A liar can thus also exclude
// each honest relay that serves it. Shorter delays show only in the time to a quorum, so the router compares that with
// rounds that have no relays.
type router struct {
	config RelayConfig
	random *rand.Rand
	// next counts the messages up to the next proposal. recent holds the proposed rounds of the term, newest first.
	next   *round
	recent []*round
	// relayExclusions and memberExclusions are indexed by validator.
	relayExclusions, memberExclusions []exclusion
	quorumTime                        time.Duration
	// relayedTimes and probeTimes hold the times to a quorum since the last comparison.
	relayedTimes, probeTimes durationSum
	suspendedUntilRound      uint64
}

type exclusion struct{ duration, endsAt time.Duration }

// addLoss counts the losses during one exclusion as one.
func (e *exclusion) addLoss(now time.Duration) {
	if now < e.endsAt {
		return
	}
	if now-e.endsAt > maxExclusionTime {
		e.duration = 0
	}
	e.duration = min(max(2*e.duration, minExclusionTime), maxExclusionTime)
	e.endsAt = now + e.duration
}

type durationSum struct {
	total time.Duration
	count int
}

func (s *durationSum) addSample(sample time.Duration) { s.total, s.count = s.total+sample, s.count+1 }

func (s *durationSum) getMean() float64 { return float64(s.total) / float64(max(s.count, 1)) }

// round is the route of the messages that lead to one proposal, and the votes on that.
type round struct {
	term, number uint64
	// route is pb.RelayedMessage.route. It and relays are nil if the leader broadcasts the messages.
	route  []byte
	relays []int
	// isProbe is set if the round could have had relays.
	isProbe   bool
	byteCount int

	blockID    signing.Digest
	proposedAt time.Duration
	// promptVoters are those of voters that were part of the quorum.
	voters, promptVoters validatorset.Set
}

func (r *round) hasRelays() bool { return len(r.relays) > 0 }

func newRouter(config RelayConfig) router {
	return router{
		config: config, random: rand.New(rand.NewPCG(uint64(config.Self), 0)), next: &round{},
		relayExclusions:  make([]exclusion, config.Committee.GetSize()),
		memberExclusions: make([]exclusion, config.Committee.GetSize()),
	}
}

// addMessage returns the round whose route a message takes. header is nil unless that is a proposal.
func (r *router) addMessage(header *pb.BlockHeader, byteCount int) *round {
	if header != nil && header.GetTerm() != r.next.term {
		*r = newRouter(r.config)
	}
	r.next.byteCount += byteCount
	return r.next
}

// finishRound follows the proposal with header.
func (r *router) finishRound(header *pb.BlockHeader) {
	proposed := r.next
	proposed.blockID, proposed.proposedAt = signing.HashBlockHeader(header), r.config.Scheduler.GetElapsed()
	r.next = &round{term: header.GetTerm(), number: header.GetRound() + 1}
	isLarge := proposed.byteCount*r.config.Committee.GetSize() >= minRoutedBytes
	isDue := len(r.recent) > 0 && r.next.number >= max(firstRoutedRound, r.suspendedUntilRound)
	if isLarge && isDue && !r.config.SendsDirectly {
		r.routeNextRound()
	}
	r.recent = slices.Insert(r.recent[:min(len(r.recent), recentRoundCount-1)], 0, proposed)
}

func (r *router) routeNextRound() {
	members, candidates := r.listMembers()
	relayCount, next := int(math.Ceil(math.Sqrt(float64(len(members))))), r.next
	if len(members) < minRoutedPeers || len(candidates) < relayCount {
		return
	}
	if next.isProbe = next.number%probePeriod == 0; next.isProbe {
		return
	}
	r.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	next.route, next.relays = make([]byte, r.config.Committee.GetSize()), candidates[:relayCount]
	for peer := range next.route {
		next.route[peer] = byte(peer)
	}
	members = slices.DeleteFunc(members, func(peer int) bool { return slices.Contains(next.relays, peer) })
	for position, member := range members {
		next.route[member] = byte(next.relays[position%relayCount])
	}
}

// listMembers returns the peers that may get their messages through a relay, and those of them that may be one.
func (r *router) listMembers() (members, candidates []int) {
	var voters validatorset.Set
	prompt := validatorset.NewRange(r.config.Committee.GetSize())
	for age, earlier := range r.recent {
		if voters = voters.Union(earlier.voters); age < promptRoundCount {
			prompt = prompt.Intersect(earlier.promptVoters)
		}
	}
	now := r.config.Scheduler.GetElapsed()
	for peer, relay := range r.recent[0].route {
		if int(relay) != peer && !voters.Contains(peer) { // It may reach only the leader.
			r.memberExclusions[peer].addLoss(now)
		}
	}
	for peer := range voters.All() {
		if r.config.GetRoundTrip(peer) > maxRelayRoundTrip || now < r.memberExclusions[peer].endsAt {
			continue
		}
		if members = append(members, peer); prompt.Contains(peer) && now >= r.relayExclusions[peer].endsAt {
			candidates = append(candidates, peer)
		}
	}
	return members, candidates
}

// hasQuorum counts the leader's own vote.
func (r *router) hasQuorum(proposed *round) bool {
	return proposed.voters.Count()+1 >= r.config.Committee.GetQuorumSize()
}

func (r *router) handleVote(peer int, blockID []byte) {
	index := slices.IndexFunc(r.recent, func(proposed *round) bool { return bytes.Equal(proposed.blockID[:], blockID) })
	if index < 0 {
		return
	}
	proposed := r.recent[index]
	hadQuorum := r.hasQuorum(proposed)
	if proposed.voters.Add(peer); hadQuorum {
		return
	}
	if proposed.promptVoters.Add(peer); !r.hasQuorum(proposed) {
		return
	}
	elapsed := r.config.Scheduler.GetElapsed() - proposed.proposedAt
	r.quorumTime += (elapsed - r.quorumTime) / averagedRoundCount
	if proposed.hasRelays() {
		r.relayedTimes.addSample(elapsed)
	} else if proposed.isProbe {
		r.probeTimes.addSample(elapsed)
	}
	if r.probeTimes.count < comparedProbeCount {
		return
	}
	if r.relayedTimes.getMean() > maxSlowdown*r.probeTimes.getMean() {
		r.suspendedUntilRound = proposed.number + suspendedRoundCount
	}
	r.relayedTimes, r.probeTimes = durationSum{}, durationSum{}
}

func (r *router) handleGap(peer int, gap *pb.RelayGap) {
	for _, sent := range r.recent {
		isLost := sent.term == gap.GetTerm() && sent.number == gap.GetRound()
		if isLost && sent.hasRelays() && int(sent.route[peer]) != peer {
			r.excludeRelay(int(sent.route[peer]))
		}
	}
}

func (r *router) excludeRelay(relay int) {
	r.relayExclusions[relay].addLoss(r.config.Scheduler.GetElapsed())
}

func (r *router) getResendTimeout() time.Duration {
	return max(resendFactor*r.quorumTime, minResendTimeout)
}

// handleTimeout returns the members of groups to which the leader must send the proposal itself.
// It blames no relay if only the relays have voted, because the cause is then likely its own.
func (r *router) handleTimeout(proposed *round) (missing validatorset.Set) {
	if r.hasQuorum(proposed) {
		return missing
	}
	for _, relay := range proposed.relays {
		group := validatorset.New(listGroup(proposed.route, relay)...)
		silent := group.Subtract(proposed.voters)
		if missing = missing.Union(silent); silent == group && proposed.voters.Count() > len(proposed.relays) {
			r.excludeRelay(relay)
		}
	}
	return missing
}
