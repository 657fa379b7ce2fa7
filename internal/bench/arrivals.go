package bench

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/devnet"
	"github.com/pilgrim-cloud/declog/internal/scenario"
	"github.com/pilgrim-cloud/declog/internal/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// clientSkew is the exponent of the Zipf distribution of proposals over clients.
const clientSkew = 1.1

// Arrival is one scheduled submission.
type Arrival struct {
	// Offset is the scheduled send time, from the start of the run.
	Offset time.Duration
	Client devnet.NamedKey
	// Build creates the proposal. It runs shortly before Offset, so that a long run needs little memory.
	Build func() (Proposal, error)
}

// Proposal is a request with the outcome that it deserves.
type Proposal struct {
	client.Request
	// Expected is OUTCOME_COMMITTED for a valid, calibrated change and OUTCOME_REFUSED for a harmful one.
	Expected pb.Outcome
}

// Load describes generated traffic.
type Load struct {
	Rate     float64
	Duration time.Duration
	Shape    workload.Shape
	Seed     uint64
	Scenario *scenario.Scenario
}

// GenerateArrivals returns fresh proposals from Zipf-distributed clients.
// Arrivals are a Poisson process, conditioned on the rate being exact in each second.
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
	})
	if err != nil {
		return nil, err
	}
	return func(yield func(Arrival) bool) {
		random := rand.New(rand.NewPCG(load.Seed, 0))
		clients := rand.NewZipf(random, clientSkew, 1, uint64(len(keys.Clients)-1))
		var index uint64
		for start := time.Duration(0); start < load.Duration; start += time.Second {
			end := min(start+time.Second, load.Duration)
			offsets := make([]time.Duration, uint64(load.Rate*end.Seconds())-index)
			for position := range offsets {
				offsets[position] = start + time.Duration(random.Int64N(int64(end-start)))
			}
			slices.Sort(offsets)
			for _, offset := range offsets {
				caseIndex, options := index, drawCaseOptions(random, load.Scenario.Load.HarmfulFraction, injection)
				build := func() (Proposal, error) {
					generated, err := generator.Generate(caseIndex, options)
					if err != nil {
						return Proposal{}, err
					}
					key := fmt.Sprintf("bench-%x-%d", load.Seed, caseIndex)
					request := client.Request{IdempotencyKey: key, Change: generated.Change, Bundle: generated.Bundle, CreatedAt: time.Now()}
					return Proposal{Request: request, Expected: generated.Expected}, nil
				}
				if !yield(Arrival{Offset: offset, Client: keys.Clients[clients.Uint64()], Build: build}) {
					return
				}
				index++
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
