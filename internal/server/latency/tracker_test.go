package latency

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protoenum"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const validatorCount, byzantineCount, lineageSize = 16, 2, 4

// hostModel holds the median durations of one validator.
type hostModel struct {
	judge, disk time.Duration
	// distance is added to each round trip from or to the validator.
	distance time.Duration
	// pause alternates with as long a time in which the process runs.
	pause    time.Duration
	isSilent bool
	// falseReport replaces the validator's own.
	falseReport *pb.LatencyReport
}

// testCluster runs the trackers of a committee on one scripted clock.
type testCluster struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Duration
	hosts    [validatorCount]hostModel
	trackers []*Tracker
	state    OrderingState
	// regionTrip is the round trip between validators with different indexes modulo 3.
	regionTrip time.Duration
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Minute}
	var validators []*pb.Validator
	for index := range validatorCount {
		validators = append(validators, &pb.Validator{Name: fmt.Sprint(index), Lineage: fmt.Sprint(index / lineageSize)})
		c.hosts[index] = hostModel{judge: 300 * time.Millisecond, disk: 2 * time.Millisecond, distance: time.Millisecond}
	}
	for index := range validators {
		c.trackers = append(c.trackers, NewTracker(Config{Validators: validators, Self: index, ByzantineCount: byzantineCount}))
	}
	return c
}

func (c *testCluster) drawDuration(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*c.random.NormFloat64()))
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += TickInterval {
		for index, tracker := range c.trackers {
			host := c.hosts[index]
			if host.isSilent || host.pause > 0 && c.now/host.pause%2 == 0 {
				continue
			}
			tracker.RecordLogSync(c.now, c.drawDuration(host.disk, 0.5))
			if c.now/TickInterval%8 == 0 {
				tracker.RecordJudgeCall(c.now, c.drawDuration(host.judge, 0.5), "model")
			}
			if _, peer, probe := tracker.Tick(c.now, c.state); probe != nil && !c.hosts[peer].isSilent {
				c.exchangeProbe(index, peer, probe)
			}
		}
	}
}

func (c *testCluster) exchangeProbe(sender, peer int, probe *pb.TimingProbe) {
	roundTrip := c.hosts[sender].distance + c.hosts[peer].distance
	if sender%3 != peer%3 {
		roundTrip += c.regionTrip
	}
	answer := c.trackers[peer].HandleProbe(c.now, sender, probe)
	if answer.SentAtNs -= int64(c.drawDuration(roundTrip, 0.05)); c.hosts[peer].falseReport != nil {
		answer.Report = c.hosts[peer].falseReport
	}
	c.trackers[sender].HandleProbe(c.now, peer, answer)
}

// requireFindings compares the findings of each correct validator that expected does not name.
func (c *testCluster) requireFindings(expected ...string) {
	c.t.Helper()
	for index, tracker := range c.trackers {
		var actual []string
		for _, slow := range tracker.GetStatus(c.now).GetSlowValidators() {
			actual = append(actual, slow.GetValidator()+" "+protoenum.FormatName(slow.GetPhase()))
		}
		isNamed := slices.Contains(expected, fmt.Sprint(index, " link"))
		if host := c.hosts[index]; !slices.Equal(actual, expected) && !host.isSilent && host.falseReport == nil && !isNamed {
			c.t.Fatalf("at %v, validator %d finds %q, expected %q", c.now, index, actual, expected)
		} else if isNamed && len(actual) > 0 {
			c.t.Fatalf("validator %d, whose own link is slow, finds %q, expected nothing", index, actual)
		}
	}
}

func (c *testCluster) requireNoFindingsFor(duration time.Duration) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; {
		c.runFor(2 * time.Second)
		c.requireFindings()
	}
}

func TestEachDelayNamesItsValidatorAndPhaseUntilItEnds(t *testing.T) {
	t.Parallel()
	for phase, delay := range map[string]func(*hostModel){
		"judge": func(host *hostModel) { host.judge = 4 * time.Second },
		"disk":  func(host *hostModel) { host.disk = 100 * time.Millisecond },
		"link":  func(host *hostModel) { host.distance = 600 * time.Millisecond },
		"host":  func(host *hostModel) { host.pause, host.disk = 300*time.Millisecond, 300*time.Millisecond },
	} {
		for _, healthyTime := range []time.Duration{0, time.Minute} {
			c := newTestCluster(t)
			c.requireNoFindingsFor(healthyTime)
			healthy := c.hosts[5]
			delay(&c.hosts[5])
			for range 3 {
				c.runFor(40 * time.Second)
				c.requireFindings("5 " + phase)
			}
			c.hosts[5] = healthy
			c.runFor(30 * time.Second)
			c.requireFindings()
		}
	}
}

func TestSlowdownWithoutSlowerPeersIsFoundByTheUsualDuration(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.runFor(time.Minute)
	for index := range lineageSize {
		c.hosts[index].judge = 5 * time.Second
	}
	c.runFor(5 * time.Minute)
	c.requireFindings("0 judge", "1 judge", "2 judge", "3 judge")

	c = newTestCluster(t)
	c.runFor(time.Minute)
	c.hosts[9].distance = 200 * time.Millisecond
	c.runFor(time.Minute)
	c.requireFindings("9 link")
}

func TestHealthyClusterNamesNobody(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	setUnevenJudges := func() {
		for index := range c.hosts {
			c.hosts[index].judge = []time.Duration{600, 1500, 5000, 30_000}[index/lineageSize] * time.Millisecond
		}
	}
	// Regions, and lineages whose models differ in speed.
	c.regionTrip, c.state.BallotAge = 300*time.Millisecond, 900*time.Millisecond
	setUnevenJudges()
	c.requireNoFindingsFor(5 * time.Minute)

	// The same judges after harder cases, and a load that slows every disk, link and round.
	c = newTestCluster(t)
	c.runFor(time.Minute)
	setUnevenJudges()
	for index := range c.hosts {
		c.hosts[index].disk, c.hosts[index].distance = 80*time.Millisecond, 150*time.Millisecond
	}
	c.state.BallotAge, c.state.LocalCost = 500*time.Millisecond, 100*time.Millisecond
	c.requireNoFindingsFor(5 * time.Minute)

	// One pause, however long.
	c = newTestCluster(t)
	c.runFor(time.Minute)
	c.hosts[3].isSilent = true
	c.runFor(time.Minute)
	c.hosts[3].isSilent = false
	c.requireNoFindingsFor(time.Minute)
}

func TestLiarsCannotHaveAnotherValidatorNamed(t *testing.T) {
	t.Parallel()
	fastest := &pb.LatencySummary{LowerQuartileUs: math.MinInt64, MedianUs: math.MinInt64, UsualUs: math.MaxInt64}
	c := newTestCluster(t)
	// The liars are the majority of the peers in the slowest lineage.
	for index := range lineageSize {
		c.hosts[index].judge = 10 * time.Second
	}
	for index := range byzantineCount {
		c.hosts[index].falseReport = &pb.LatencyReport{Judge: fastest, Disk: fastest, HostDelayUs: 1}
	}
	c.requireNoFindingsFor(2 * time.Minute)

	// Without the liars' votes no quorum is left, so they can delay the rounds of a correct leader.
	for index := 11; index < validatorCount; index++ {
		c.hosts[index].isSilent = true
		c.state.Unusable.Add(index)
	}
	c.state.Leader, c.state.BallotAge = 7, 600*time.Millisecond
	c.requireNoFindingsFor(time.Minute)
}

func TestSlowLeaderIsNamedWhileItLeadsAndAfterItsReplacement(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.state = OrderingState{Leader: 4, BallotAge: 30 * time.Millisecond}
	c.requireNoFindingsFor(time.Minute)
	c.state.BallotAge = 250 * time.Millisecond
	c.runFor(5 * time.Second)
	c.requireFindings("4 leader")
	c.state = OrderingState{Leader: 8, BallotAge: 30 * time.Millisecond}
	c.runFor(replacedLeaderLifetime - time.Second)
	c.requireFindings("4 leader")
	c.runFor(2 * time.Second)
	c.requireFindings()

	// A leader that stops is replaced after one timeout, and is down rather than slow.
	c.state.BallotAge = 400 * time.Millisecond
	c.runFor(600 * time.Millisecond)
	c.state = OrderingState{Leader: 12, BallotAge: 30 * time.Millisecond}
	c.state.Unusable.Add(8)
	c.requireNoFindingsFor(10 * time.Second)
}

// BenchmarkSecondOfTracker is the work of one validator of 64 in one second: its ticks, probes and answers.
func BenchmarkSecondOfTracker(b *testing.B) {
	tracker, now := NewTracker(Config{Validators: make([]*pb.Validator, 64), ByzantineCount: 5}), time.Duration(0)
	for b.Loop() {
		for range time.Second / TickInterval {
			now += TickInterval
			for range 10 {
				tracker.RecordLogSync(now, time.Millisecond)
				tracker.RecordSafetySync(now, time.Millisecond)
			}
			if _, peer, probe := tracker.Tick(now, OrderingState{BallotAge: time.Millisecond}); probe != nil {
				tracker.HandleProbe(now, peer, tracker.HandleProbe(now, peer, probe))
			}
		}
	}
}
