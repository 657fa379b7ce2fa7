package blockstream

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// firstRoutedRound keeps relays out of a change of the leader. If its link is the limit, its blocks would grow with
	// each direct round, so they start after the first checkpoint, in firstLinkBoundRound.
	firstRoutedRound, firstLinkBoundRound = 16, 5
	// minRoutedBytes is the leader's traffic in one round from which sending it takes longer than a further hop.
	minRoutedBytes = 768 << 10
	// minRoutedPeers is the number of timely peers from which groups pay.
	minRoutedPeers = 24
	// maxRelayRoundTrip keeps relays in the leader's region. Their groups can be anywhere, and are at most that much
	// farther than from the leader.
	maxRelayRoundTrip = 8 * time.Millisecond
	// A validator that has voted on none of the last recentRoundCount blocks is excluded from the groups.
	recentRoundCount = 8
	// A relay has voted within the quorum on each of the last promptRoundCount blocks.
	promptRoundCount = 2
	// A loss excludes a relay or a member for minExclusionTime. That doubles with each further loss, and starts
	// again once there was none for maxExclusionTime.
	minExclusionTime, maxExclusionTime = time.Second, time.Minute
	// On average one round in probePeriod takes the route that the router does not prefer. It is compared with the
	// round before it, and comparedProbeCount such pairs give the slowdown by relays.
	probePeriod, comparedProbeCount = 16, 8
	// The period of direct probes grows by probePeriod for each directProbeBytes that one takes, which bounds their cost.
	directProbeBytes = 10 << 20
	// The router prefers relays below a slowdown of maxSlowdown. From linkBoundBytes in a round, the leader's link
	// limits the rate, and it prefers them below maxLinkBoundSlowdown.
	maxSlowdown, linkBoundBytes, maxLinkBoundSlowdown = 1.0, 5 << 20, 1.25
	// A proposal is sent again directly after resendFactor times the mean time to a quorum, but at least
	// minResendTimeout. The time for its two hops at slowLinkBytesPerSecond is added, because the mean does not cover
	// the first block of a burst, and needless copies of that would occupy the link for several rounds.
	resendFactor, minResendTimeout, slowLinkBytesPerSecond = 3, 30 * time.Millisecond, 125_000_000
	// averagedRoundCount is about the number of rounds in that mean.
	averagedRoundCount = 8
)

// router holds a leader's choice of relays. Nothing in it affects safety, and in the worst case it sends directly.
//
// It excludes a relay whose group reports a gap, or has not voted by the resend timeout. A liar can thus also exclude
// each honest relay that serves it. Shorter delays show only in the time to a quorum, so the router compares that
// between rounds with and without relays.
type router struct {
	config RelayConfig
	random *rand.Rand
	// next counts the messages up to the next proposal. recent holds the proposed rounds of the term, newest first.
	next   *round
	recent []*round
	// relayExclusions and memberExclusions are indexed by validator.
	relayExclusions, memberExclusions []exclusion
	quorumTime                        time.Duration
	ranking                           voterRanking
	// relayedTime and directTime add up the times to a quorum of pairCount pairs. slowdown is their last ratio.
	relayedTime, directTime time.Duration
	pairCount               int
	slowdown                float64
	hasCompared             bool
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

// round is the route of the messages that lead to one proposal, and the votes on that.
type round struct {
	term, number uint64
	// route is pb.RelayedMessage.route. It and relays are nil if the leader broadcasts the messages.
	route  []byte
	relays []int
	// isProbe is set if the round takes the route that the router does not prefer.
	isProbe   bool
	byteCount int

	blockID    signing.Digest
	proposedAt time.Duration
	// quorumTime is 0 until the quorum.
	quorumTime time.Duration
	// promptVoters are those of voters that were part of the quorum.
	voters, promptVoters validatorset.Set
	// arrivals lists voters in the order of their votes.
	arrivals []int
}

func (r *round) hasRelays() bool { return len(r.relays) > 0 }

func newRouter(config RelayConfig) router {
	return router{
		config: config, random: rand.New(rand.NewPCG(uint64(config.Self), 0)), next: &round{}, slowdown: 1,
		relayExclusions:  make([]exclusion, config.Committee.GetSize()),
		memberExclusions: make([]exclusion, config.Committee.GetSize()),
		ranking:          newVoterRanking(config.Committee.GetSize()),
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
	byteCount := proposed.byteCount * r.config.Committee.GetSize()
	isLinkBound := byteCount >= cmp.Or(r.config.LinkBoundBytes, linkBoundBytes)
	isEstablished := r.next.number >= firstRoutedRound || isLinkBound && r.next.number >= firstLinkBoundRound
	if byteCount >= minRoutedBytes && len(r.recent) > 0 && isEstablished && !r.config.SendsDirectly {
		prefersRelays := r.slowdown < maxSlowdown || isLinkBound && r.slowdown < maxLinkBoundSlowdown
		r.routeNextRound(prefersRelays, r.drawProbe(proposed, prefersRelays))
	}
	if len(r.recent) >= rankedRoundAge && r.config.SetBroadcastOrder != nil {
		order := r.ranking.addRound(r.recent[rankedRoundAge-1].arrivals)
		r.config.SetBroadcastOrder(r.deferNearPeers(order))
	}
	r.recent = slices.Insert(r.recent[:min(len(r.recent), recentRoundCount-1)], 0, proposed)
}

// drawProbe reports whether the round after previous takes the route that is not preferred. Until the first comparison
// every second one tries relays, so that a slow link soon gets them.
func (r *router) drawProbe(previous *round, prefersRelays bool) bool {
	switch {
	case prefersRelays:
		return r.random.IntN(probePeriod*(1+previous.byteCount*r.config.Committee.GetSize()/directProbeBytes)) == 0
	case !r.hasCompared:
		return !previous.hasRelays()
	}
	return r.random.IntN(probePeriod) == 0
}

func (r *router) routeNextRound(prefersRelays, isProbe bool) {
	members, candidates := r.listMembers()
	relayCount, next := int(math.Ceil(math.Sqrt(float64(len(members))))), r.next
	if len(members) < minRoutedPeers || len(candidates) < relayCount {
		return
	}
	if next.isProbe = isProbe; isProbe == prefersRelays {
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
		if now < r.memberExclusions[peer].endsAt {
			continue
		}
		members = append(members, peer)
		if prompt.Contains(peer) && now >= r.relayExclusions[peer].endsAt && r.isNear(peer) {
			candidates = append(candidates, peer)
		}
	}
	return members, candidates
}

func (r *router) isNear(peer int) bool { return r.config.GetRoundTrip(peer) <= maxRelayRoundTrip }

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
	if proposed.voters.Contains(peer) {
		return
	}
	proposed.arrivals = append(proposed.arrivals, peer)
	hadQuorum := r.hasQuorum(proposed)
	if proposed.voters.Add(peer); hadQuorum {
		return
	}
	if proposed.promptVoters.Add(peer); !r.hasQuorum(proposed) {
		return
	}
	proposed.quorumTime = r.config.Scheduler.GetElapsed() - proposed.proposedAt
	r.quorumTime += (proposed.quorumTime - r.quorumTime) / averagedRoundCount
	if proposed.isProbe && index+1 < len(r.recent) {
		r.compareRounds(proposed, r.recent[index+1])
	}
}

// compareRounds takes successive rounds, which have about the same load.
func (r *router) compareRounds(probe, previous *round) {
	if probe.hasRelays() == previous.hasRelays() || previous.quorumTime == 0 {
		return
	}
	relayed, direct := probe, previous
	if previous.hasRelays() {
		relayed, direct = previous, probe
	}
	r.relayedTime, r.directTime = r.relayedTime+relayed.quorumTime, r.directTime+direct.quorumTime
	if r.pairCount++; r.pairCount == comparedProbeCount {
		r.slowdown, r.hasCompared = float64(r.relayedTime)/float64(r.directTime), true
		r.relayedTime, r.directTime, r.pairCount = 0, 0, 0
	}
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

func (r *router) getResendTimeout(proposed *round) time.Duration {
	transferTime := time.Duration(2*len(proposed.relays)*proposed.byteCount) * time.Second / slowLinkBytesPerSecond
	return max(resendFactor*r.quorumTime, minResendTimeout) + transferTime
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
