package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The benchmarks run 2,000 proposals/s on 64 validators, with a block every 20 ms.
const (
	attemptsPerBlock = 40
	blockIntervalMs  = 20
)

// judgeLatencies are ranges of blocks between an attempt and a validator's vote.
var judgeLatencies = []struct {
	name     string
	min, max uint64
}{{"fast-judges", 1, 2}, {"slow-judges", 50, 250}}

// acceptingVerifier keeps signature verification out of the measurements.
type acceptingVerifier struct{}

func (acceptingVerifier) Verify(claims ...signing.Claim) []bool {
	results := make([]bool, len(claims))
	for index := range results {
		results[index] = true
	}
	return results
}

type testBlock struct {
	header  *pb.BlockHeader
	payload []byte
}

// buildSteadyLoad returns blocks in which each validator stores every attempt and its panel votes on it: 1% reject,
// and each endorsement cites one of two locations for each of three obligations.
func buildSteadyLoad(blockCount int, minLatency, maxLatency uint64) (*genesistest.Fixture, []testBlock) {
	fixture := genesistest.NewWithPanels(validatorCount, signingtest.Verifier{})
	fixture.Log.Committee.Verifier = acceptingVerifier{}
	c, random := newChain(fixture), rand.New(rand.NewPCG(1, 2))
	scheduled := map[uint64]*[validatorCount][]ballot.Statement{}
	scheduleStatement := func(height uint64, validator int, statement ballot.Statement) {
		if scheduled[height] == nil {
			scheduled[height] = new([validatorCount][]ballot.Statement)
		}
		scheduled[height][validator] = append(scheduled[height][validator], statement)
	}
	var blocks []testBlock
	for range blockCount {
		var ids []signing.Digest
		var panels []validatorset.Set
		for index := range attemptsPerBlock {
			name := fmt.Sprintf("%08d-%02d", c.height, index)
			proposal := newProposal("request-"+name, "network/"+name)
			c.panelNumber = 1 + random.Uint32N(policy.MaxPanels)
			ids = append(ids, c.queueAttempt(random.IntN(validatorCount), c.newAttempt(proposal, 60_000)))
			panels = append(panels, fixture.Log.FindDomain("firewall").FindPanel(c.panelNumber).Members)
		}
		if due := scheduled[c.height+1]; due != nil {
			c.statements = due[:]
			delete(scheduled, c.height+1)
		}
		header, payload := c.buildBlock(blockIntervalMs)
		blocks = append(blocks, testBlock{header, payload})
		for number, id := range ids {
			var citations [4][2]*pb.Citation
			for index := range 8 {
				location := fmt.Sprintf("/records/%d", random.IntN(20))
				citations[index/2][index%2] = &pb.Citation{Obligation: uint32(index/2 + 1), Item: uint32(index/2 + 1), Location: location}
			}
			for validator := range validatorCount {
				vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: []*pb.Citation{citations[0][validator%2], citations[1][validator/2%2], citations[2][validator/4%2], citations[3][validator/8%2]}}
				if (validator+number)%validatorCount == 0 && random.IntN(3) > 0 {
					vote = newRejection("/findings/0")
				}
				isMember := panels[number].Contains(validator)
				stored := ballot.Statement{Position: c.positions[id], AttemptID: id, Stored: true, Checked: validator%6 == 0}
				if latency := minLatency + random.Uint64N(maxLatency-minLatency+1); isMember && latency == 1 {
					stored.Vote = vote
				} else if isMember {
					scheduleStatement(c.height+latency, validator, ballot.Statement{Position: stored.Position, AttemptID: id, Vote: vote})
				}
				scheduleStatement(c.height+1, validator, stored)
			}
		}
	}
	return fixture, blocks
}

// BenchmarkSteadyLoad reports the cost of each stage per proposal, which has 24 votes and 64 acknowledgements.
func BenchmarkSteadyLoad(b *testing.B) {
	const warmupBlocks, measuredBlocks = 250, 250
	for _, latency := range judgeLatencies {
		fixture, blocks := buildSteadyLoad(warmupBlocks+measuredBlocks, latency.min, latency.max)
		b.Run(latency.name, func(b *testing.B) {
			durations := map[string]time.Duration{}
			var l *Ledger
			for b.Loop() {
				l = New(fixture.Log)
				for _, block := range blocks[:warmupBlocks] {
					l.Execute(block.header, DecodeBatch(block.payload))
				}
				for _, block := range blocks[warmupBlocks:] {
					executeInStages(l, block, durations)
				}
				start := time.Now()
				l.buildSnapshot()
				durations["snapshot"] += time.Since(start)
			}
			for _, stage := range []string{"decode", "inspect", "prepare", "execute"} {
				b.ReportMetric(durations[stage].Seconds()*1e6/float64(b.N*measuredBlocks*attemptsPerBlock), stage+"-us/proposal")
			}
			b.ReportMetric(durations["snapshot"].Seconds()*1e3/float64(b.N), "snapshot-ms")
			b.ReportMetric(float64(l.CountPending()), "pending")
			b.ReportMetric(float64(len(blocks[len(blocks)-1].payload))/attemptsPerBlock, "payload-B/proposal")
		})
	}
}

// executeInStages adds the time of each stage to durations. Only the last stage needs the loop.
func executeInStages(l *Ledger, block testBlock, durations map[string]time.Duration) {
	measureStage := func(stage string, run func()) {
		start := time.Now()
		run()
		durations[stage] += time.Since(start)
	}
	var batch *Batch
	measureStage("decode", func() { batch = DecodeBatch(block.payload) })
	measureStage("inspect", func() { batch.VerifySignatures(l.log) })
	measureStage("prepare", func() { l.Prepare(block.header.GetHeight(), batch) })
	measureStage("execute", func() { l.Execute(block.header, batch) })
}

// BenchmarkDuplicateWindow reports the time per key and the heap of a full window at 2,000 decisions/s.
func BenchmarkDuplicateWindow(b *testing.B) {
	measureHeap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, window, random := measureHeap(), newDigestWindow(120_000), rand.NewChaCha8([32]byte{})
	var keyCount int64
	addKey := func() {
		var key signing.Digest
		_, _ = random.Read(key[:])
		keyCount++
		window.prune(keyCount / 2)
		if window.getCount(key) == 0 {
			window.addDigest(key, keyCount/2)
		}
	}
	for range 500_000 {
		addKey()
	}
	for b.Loop() {
		addKey()
	}
	b.ReportMetric(float64(measureHeap()-before)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(window.countKeys()), "keys")
}
