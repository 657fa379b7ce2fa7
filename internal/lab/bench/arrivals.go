package bench

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Arrival is one scheduled submission.
type Arrival struct {
	// Offset is the scheduled send time, from the start of the run.
	Offset time.Duration
	Client devnet.NamedKey
	// Build creates the proposal. It runs shortly before Offset, so that a long run needs little memory.
	Build func() (Proposal, error)

	// process is nil unless the client is short-lived.
	process *clientProcess
	retries retryPlan
	// groupSize is the number of proposals that the client sends at Offset.
	groupSize int
	// isQuiet marks a single proposal of a client in the less active half or, in a scenario with a flood, of any that does not flood.
	isQuiet bool
	// isBusiest marks the proposals of the client with the highest rate.
	isBusiest bool
	// floodEnd is the offset at which the caller of a flood's proposal cancels it. It is 0 for other proposals.
	floodEnd time.Duration
}

func (a Arrival) isFlood() bool { return a.floodEnd > 0 }

// Proposal is a request with the outcome that it deserves.
type Proposal struct {
	client.Request
	// Expected is OUTCOME_COMMITTED for a valid, calibrated change and OUTCOME_REFUSED for a harmful one.
	Expected pb.Outcome
	// items, if not nil, become the Bundle at the scheduled time, because hashing them is the client's work.
	items []bundle.Item
}

// Load describes generated traffic.
type Load struct {
	Rate float64
	// Capacity is the rate that the cluster can decide; see FitToCapacity.
	Capacity float64
	Duration time.Duration
	Shape    workload.Shape
	Seed     uint64
	Scenario *scenario.Scenario
	// GeneratorCount processes with the same Seed divide the clients among them. 0 means 1.
	// The first applies the scenario's steps and sums the validators' counters.
	GeneratorIndex, GeneratorCount int
	// HasController gives the first generator no clients, so that their retries cannot delay a step. It is off
	// because it needs a further process. Turn it on for faults at a high rate; see journal/measurements/fault-table.md.
	HasController bool
	// The last ReadingGeneratorCount generators run all followers and readers, and propose nothing. With 0, all do both.
	ReadingGeneratorCount int
	// SplitsBusyClients runs each client that has more than a quarter of a generator's rate in all generators, with one
	// key. It is off because the reference load has one process for each client. Turn it on if the busiest client needs
	// more CPU time than one generator has; see journal/decisions/peak-scenarios.md.
	SplitsBusyClients bool

	// goodputCapacity, if not 0, replaces Capacity as the divisor of goodput. It is lower if only some domains have panels.
	goodputCapacity float64
}

// GenerateArrivals returns this generator's part of the reference load, which docs/reference/benchmarks.md describes.
func GenerateArrivals(load Load, log *genesis.Log, keys *devnet.LoadKeys) (iter.Seq[Arrival], error) {
	injection, err := load.Scenario.BuildErrorInjection(log)
	if err != nil {
		return nil, err
	}
	signers := map[string]signing.Signer{}
	for name, key := range keys.Attestors {
		signers[name] = key
	}
	generator, err := workload.New(workload.Config{
		Seed: load.Seed, LogID: log.ID, Signers: signers, Shape: load.Shape, NowMs: time.Now().UnixMilli(),
		InstalledPolicies: log.Configuration.GetPolicies(),
	})
	if err != nil {
		return nil, err
	}
	return func(yield func(Arrival) bool) {
		random := rand.New(rand.NewPCG(load.Seed, 0))
		minQuietRank, floodingCount := len(keys.Clients)/2, 0
		if floods := load.listFloods(); len(floods) > 0 {
			minQuietRank, floodingCount = floods[0].clientCount, floods[0].clientCount
		}
		selectGenerator := load.assignGenerators(len(keys.Clients), floodingCount)
		var index uint64
		for group := range scheduleGroups(random, load, len(keys.Clients)) {
			generatorIndex := selectGenerator(group.clientRank)
			var process *clientProcess
			if group.floodEnd == 0 && group.clientRank%shortLivedClientInterval == shortLivedClientInterval-1 {
				process = newClientProcess(group.size)
			}
			for range group.size {
				caseIndex, options := index, drawCaseOptions(random, load.Scenario.Load.HarmfulFraction, injection)
				arrival := Arrival{
					Offset: group.offset, Client: keys.Clients[group.clientRank], process: process, retries: drawRetries(random),
					groupSize: group.size, isQuiet: group.size == 1 && group.clientRank >= minQuietRank, floodEnd: group.floodEnd,
					isBusiest: group.clientRank == 0,
				}
				arrival.Build = func() (Proposal, error) {
					generated, items, err := generator.GenerateItems(caseIndex, options)
					if err != nil {
						return Proposal{}, err
					}
					key := client.BuildTimedKey(time.Now(), fmt.Sprintf("bench-%x-%d", load.Seed, caseIndex))
					request := client.Request{IdempotencyKey: key, Change: generated.Change}
					return Proposal{Request: request, Expected: generated.Expected, items: items}, nil
				}
				if index++; generatorIndex == load.GeneratorIndex && !yield(arrival) {
					return
				}
			}
		}
	}, nil
}

// drawCaseOptions makes half of the harmful cases fail an obligation, unless the scenario injects errors:
// those need cases that a wrong endorsement can justify.
func drawCaseOptions(random *rand.Rand, harmfulFraction float64, injection *simulated.ErrorInjection) workload.Options {
	switch {
	case random.Float64() >= harmfulFraction:
		return workload.Options{Kind: workload.Valid}
	case injection != nil:
		return workload.Options{Kind: workload.Harmful, Injection: injection}
	case random.IntN(2) == 0:
		return workload.Options{Kind: workload.Unsupported}
	default:
		return workload.Options{Kind: workload.Harmful}
	}
}
