package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
)

const (
	// Every shortLivedClientInterval-th client starts anew for each proposal or burst, as the CLI does in a pipeline.
	shortLivedClientInterval = 10
	// earlyRetryFraction of the callers submit again within maxEarlyRetryDelay.
	earlyRetryFraction = 0.03
	maxEarlyRetryDelay = 50 * time.Millisecond
	// lateRetryFraction of the callers submit again after each LateRetryInterval without an answer, up to maxLateRetries times.
	lateRetryFraction = 0.5
	maxLateRetries    = 3
	// LateRetryInterval is for judges that take no time.
	LateRetryInterval = 2 * time.Second
)

// retryPlan says when a caller repeats a request while its first call still runs.
type retryPlan struct {
	// earlyDelay is 0 without an early retry.
	earlyDelay time.Duration
	lateCount  int
}

func drawRetries(random *rand.Rand) (plan retryPlan) {
	if random.Float64() < earlyRetryFraction {
		plan.earlyDelay = 1 + time.Duration(random.Int64N(int64(maxEarlyRetryDelay)))
	}
	if random.Float64() < lateRetryFraction {
		plan.lateCount = maxLateRetries
	}
	return plan
}

// clientProcess is one life of a client, with its own connections, congestion window and endpoint statistics.
type clientProcess struct {
	once   sync.Once
	client *client.Client
	isOpen atomic.Bool
	// remainingCount is the number of arrivals after which a short-lived process ends.
	remainingCount atomic.Int64
}

func newClientProcess(arrivalCount int) *clientProcess {
	process := &clientProcess{}
	process.remainingCount.Store(int64(arrivalCount))
	return process
}

// Callers are the programs that use the load clients. They share nothing. It is safe for concurrent use.
type Callers struct {
	// Template gives the log and the endpoints.
	Template *client.Client
	// JudgeTime extends LateRetryInterval by the time that judges normally need at most.
	JudgeTime time.Duration

	residents sync.Map // from name to *clientProcess
	mutex     sync.Mutex
	ended     client.Counters
	// releaseMutex is held during releaseDescriptors.
	releaseMutex sync.Mutex
	callCount    atomic.Uint64
}

// GetClient returns the long-lived client of identity.
func (c *Callers) GetClient(identity devnet.NamedKey) *client.Client {
	process, _ := c.residents.LoadOrStore(identity.Name, &clientProcess{})
	return c.openClient(process.(*clientProcess), identity)
}

func (c *Callers) openClient(process *clientProcess, identity devnet.NamedKey) *client.Client {
	process.once.Do(func() {
		// New fails only for invalid endpoints or keys, which Template and ReadLoadKeys have checked.
		process.client, _ = client.New(c.Template.GetLatestEpoch(), identity.Name, identity.Key, c.Template.GetEndpoints())
		process.isOpen.Store(true)
	})
	return process.client
}

// Call runs submit with the arrival's client, and concurrently again for each retry that is due before any call has returned.
// It returns when all have.
func (c *Callers) Call(arrival Arrival, submit func(*client.Client)) {
	c.releaseDescriptors()
	var sender *client.Client
	if arrival.process == nil {
		sender = c.GetClient(arrival.Client)
	} else {
		sender = c.openClient(arrival.process, arrival.Client)
	}
	var delays []time.Duration
	if arrival.retries.earlyDelay > 0 {
		delays = append(delays, arrival.retries.earlyDelay)
	}
	for range arrival.retries.lateCount {
		delays = append(delays, LateRetryInterval+c.JudgeTime)
	}
	repeatUntilReturned(delays, func() { submit(sender) })
	if arrival.process != nil && arrival.process.remainingCount.Add(-1) == 0 {
		c.closeClient(sender)
	}
}

func repeatUntilReturned(delays []time.Duration, call func()) {
	var calls sync.WaitGroup
	defer calls.Wait()
	returned := make(chan struct{}, len(delays)+1)
	for ; ; delays = delays[1:] {
		calls.Go(func() {
			call()
			returned <- struct{}{}
		})
		if len(delays) == 0 {
			return
		}
		select {
		case <-returned:
			return
		case <-time.After(delays[0]):
		}
	}
}

func (c *Callers) closeClient(sender *client.Client) {
	sender.Close()
	counters := sender.GetCounters()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ended.Retries += counters.Retries
	c.ended.Hedges += counters.Hedges
	c.ended.OverloadErrors += counters.OverloadErrors
	c.ended.VerificationFailures += counters.VerificationFailures
}

// Close ends all clients, and returns the sums of their counters and those of Template. No call may be in progress.
func (c *Callers) Close() client.Counters {
	for _, process := range c.residents.Range {
		c.closeClient(process.(*clientProcess).client)
	}
	c.closeClient(c.Template)
	return c.ended
}
