package leadermonitor

import (
	"math"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const handoverTick = 200 * time.Millisecond

// handoverCluster connects seven Handovers without delay. Validator 0 leads, and the others follow it in their order.
type handoverCluster struct {
	now       time.Duration
	handovers []*Handover
	// getShare returns what a host has lost at c.now. isCut reports whether a link drops messages.
	getShare                    func(validator int) float64
	isCut                       func(sender, receiver int) bool
	pollCount, resignationCount int
}

func newHandoverCluster(shares ...float64) *handoverCluster {
	c := &handoverCluster{isCut: func(_, _ int) bool { return false }}
	shares = append(shares, make([]float64, 7-len(shares))...)
	c.getShare = func(validator int) float64 { return shares[validator] }
	for validator := range shares {
		c.handovers = append(c.handovers, NewHandover(validator, len(shares)))
	}
	return c
}

func (c *handoverCluster) broadcastPoll(sender int, poll *pb.HandoverPoll) {
	for receiver, handover := range c.handovers {
		if receiver == 0 || receiver == sender || c.isCut(sender, receiver) {
			continue
		}
		mustRepeat, report := handover.HandlePoll(c.now, sender, 0, poll)
		if mustRepeat {
			c.broadcastPoll(receiver, poll)
		}
		if report != nil && !c.isCut(receiver, 0) {
			c.handovers[0].RecordReport(receiver, report)
		}
	}
}

func (c *handoverCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += handoverTick {
		for validator, handover := range c.handovers {
			handover.RecordLoss(c.now, c.getShare(validator))
		}
		if c.handovers[0].ShouldResign(c.now, []int{4, 5, 6, 0, 1, 2, 3}) {
			c.resignationCount++
		} else if poll := c.handovers[0].StartPoll(c.now); poll != nil {
			c.pollCount++
			c.broadcastPoll(0, poll)
		}
	}
}

func TestLeaderResignsOnlyForAMuchFasterSuccessor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		shares        []float64
		expectedCount int
	}{
		"a slow host":                        {[]float64{0.2}, 1},
		"a small loss":                       {[]float64{0.09}, 0},
		"only the successor is fast":         {[]float64{0.2, 0.09, 1, 1, 1, 1, 1}, 1},
		"a successor that would stay":        {[]float64{0.12, 0.08}, 0},
		"two slow successors":                {[]float64{0.2, 0.3, 0.15}, 1},
		"three slow successors":              {[]float64{0.2, 0.3, 0.15, 0.2}, 0},
		"no gain for the slow successor":     {[]float64{0.2, 0.1, 0.09}, 0},
		"all hosts are slow":                 {[]float64{0.2, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1}, 0},
		"a much slower host among slow ones": {[]float64{0.6, 0.35, 0.35, 0.35, 0.35, 0.35, 0.35}, 1},
		"an invalid report":                  {[]float64{0.2, math.NaN()}, 0},
	} {
		c := newHandoverCluster(test.shares...)
		if c.runFor(lossWindow + time.Second); c.resignationCount != test.expectedCount {
			t.Errorf("%s: the leader resigned %d times, expected %d", name, c.resignationCount, test.expectedCount)
		}
	}
}

func TestShortChangesOfTheLossCauseNoHandover(t *testing.T) {
	t.Parallel()
	c := newHandoverCluster()
	c.runFor(lossWindow)
	// One pause shows for at most a second.
	getSpike := func() float64 { return 0.3 * float64(1-min(c.now%(4*time.Second)/time.Second, 1)) }
	c.getShare = func(validator int) float64 { return []float64{getSpike(), 0}[min(validator, 1)] }
	if c.runFor(time.Minute); c.pollCount != 0 {
		t.Errorf("a leader with single pauses started %d polls, expected 0", c.pollCount)
	}
	c = newHandoverCluster()
	c.now = time.Second
	c.getShare = func(validator int) float64 { return []float64{0.3, 0.3 - getSpike()}[min(validator, 1)] }
	if c.runFor(time.Minute); c.resignationCount != 0 || c.pollCount == 0 || c.pollCount > 8 {
		t.Errorf("with mostly slow successors, the leader resigned %d times after %d polls, expected 0 and 1 to 8",
			c.resignationCount, c.pollCount)
	}
}

func TestLeaderResignsSoonAfterItsLossGrows(t *testing.T) {
	t.Parallel()
	const maxDelay = lossWindow/2 + minPollAge + 2*handoverTick
	for _, commonShare := range []float64{0, 0.15, 0.4} { // With a common loss, earlier polls have been in vain.
		c := newHandoverCluster()
		c.getShare = func(int) float64 { return commonShare }
		c.runFor(35 * time.Second)
		c.getShare = func(validator int) float64 {
			return []float64{commonShare + (1-commonShare)*0.4, commonShare}[min(validator, 1)]
		}
		if c.runFor(maxDelay); c.resignationCount != 1 {
			t.Errorf("with a common share of %v, the leader resigned %d times in %v, expected 1",
				commonShare, c.resignationCount, maxDelay)
		}
	}
}

// Validators on one machine read its stolen time at different moments.
func TestLossThatAllHostsShareCausesNoHandover(t *testing.T) {
	t.Parallel()
	for _, leaderAdvance := range []time.Duration{-400 * time.Millisecond, 400 * time.Millisecond} {
		for duration := handoverTick; duration < 5*time.Second; duration += handoverTick {
			c := newHandoverCluster()
			c.getShare = func(validator int) float64 {
				age := c.now - 5*time.Second + leaderAdvance*time.Duration(1-min(validator, 1))
				if age < 0 || age >= duration {
					return 0
				}
				return 0.3
			}
			if c.runFor(15 * time.Second); c.resignationCount != 0 {
				t.Errorf("the leader resigned for a loss of %v that it read %v earlier", duration, leaderAdvance)
			}
		}
	}
}

// V6-100.
func TestLeaderResignsOnlyWhileAQuorumCanChangeTheTerm(t *testing.T) {
	t.Parallel()
	c := newHandoverCluster(0.3)
	for name, isCut := range map[string]func(sender, receiver int) bool{
		"a star":           func(sender, receiver int) bool { return sender != 0 && receiver != 0 },
		"two groups":       func(sender, receiver int) bool { return sender != 0 && receiver != 0 && sender%2 != receiver%2 },
		"three hear a few": func(sender, receiver int) bool { return sender != 0 && receiver > 3 },
	} {
		c.isCut = isCut
		if c.runFor(time.Minute); c.resignationCount != 0 {
			t.Fatalf("%s: the leader resigned", name)
		}
	}
	c.isCut = func(sender, receiver int) bool { return sender == 1 || receiver == 1 }
	if c.runFor(maxPollInterval + time.Second); c.resignationCount != 1 {
		t.Errorf("without its successor, the leader resigned %d times, expected 1", c.resignationCount)
	}
}

func TestLeaderResignsAtMostOncePerMinute(t *testing.T) {
	t.Parallel()
	c := newHandoverCluster(1)
	if c.runFor(3 * time.Minute); c.resignationCount != 3 {
		t.Errorf("the leader resigned %d times in 3 minutes, expected 3", c.resignationCount)
	}
}

func TestFollowerRepeatsOnlyTheLeadersPollsAtABoundedRate(t *testing.T) {
	t.Parallel()
	follower, repeatCounts := NewHandover(2, 7), [2]int{}
	for now := time.Second; now < 11*time.Second; now += time.Millisecond {
		for _, peer := range []int{1, 0} {
			if mustRepeat, _ := follower.HandlePoll(now, peer, 0, &pb.HandoverPoll{Id: uint64(now)}); mustRepeat {
				repeatCounts[peer]++
			}
		}
	}
	if repeatCounts != [2]int{20, 0} {
		t.Errorf("the follower repeated %v polls of the leader and of another validator, expected [20 0]", repeatCounts)
	}
}
