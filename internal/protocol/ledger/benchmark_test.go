package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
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
	attemptsPerBlock    = 40
	blockIntervalMs     = 20
	batchIntervalBlocks = 2
)

// judgeLatency is the range of blocks between an attempt and a validator's vote.
// Every seventh validator takes stragglerFactor times as long.
type judgeLatency struct {
	name                      string
	min, max, stragglerFactor uint64
}

var judgeLatencies = []judgeLatency{{"fast-judges", 3, 3, 1}, {"slow-judges", 50, 250, 1}, {"stragglers", 3, 15, 8}}

func (j judgeLatency) drawBlockCount(random *rand.Rand, validator int) uint64 {
	blockCount := j.min + random.Uint64N(j.max-j.min+1)
	if validator%7 == 0 {
		return blockCount * j.stragglerFactor
	}
	return blockCount
}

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

// buildSteadyLoad returns blocks in which each validator stores every attempt and its panel votes on it. All vote on one in 40, and one of them rejects it.
// Each endorsement cites one of two records for the second obligation.
// Votes leave at every batchIntervalBlocks-th height.
func buildSteadyLoad(blockCount int, latency judgeLatency) (*genesistest.Fixture, []testBlock) {
	fixture := genesistest.NewWithPanels(validatorCount, signingtest.Verifier{})
	fixture.Log.Committee.Verifier = acceptingVerifier{}
	c, random := newChain(fixture), rand.New(rand.NewPCG(1, 2))
	resourceRanks, randomBytes := rand.NewZipf(random, 1.1, 1, 10_000), rand.NewChaCha8([32]byte{})
	scheduled := map[uint64]*[validatorCount][]ballot.Statement{}
	scheduleStatement := func(height uint64, validator int, statement ballot.Statement) {
		if scheduled[height] == nil {
			scheduled[height] = new([validatorCount][]ballot.Statement)
		}
		scheduled[height][validator] = append(scheduled[height][validator], statement)
	}
	var blocks []testBlock
	previous := &Batch{}
	for range blockCount {
		var ids []signing.Digest
		var panels []validatorset.Set
		for index := range attemptsPerBlock {
			name := fmt.Sprintf("%08d-%02d", c.height, index)
			proposal := newProposal("request-"+name, fmt.Sprint("network/", resourceRanks.Uint64()))
			proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", name, 1)
			c.panelNumber = 1 + random.Uint32N(policy.MaxPanels)
			attempt, resource := c.newAttempt(proposal, 60_000), proposal.GetChange().GetResource()
			attempt.EvidenceSummary = bundle.SummarizeEvidence(&pb.Manifest{Items: []*pb.Item{
				{Kind: "approval", Attestation: &pb.Attestation{Attestor: "approval-service", Resource: resource, IssuedAtMs: c.nowMs - random.Int64N(3_600_000), SingleUse: true}},
				{Kind: "reachability", Attestation: &pb.Attestation{Attestor: "network-analyzer", Resource: resource, IssuedAtMs: c.nowMs - random.Int64N(600_000)}},
			}}, resource)
			attempt.ItemFingerprints = make([]byte, 210)
			_, _ = randomBytes.Read(attempt.ItemFingerprints)
			ids = append(ids, c.queueAttempt(random.IntN(validatorCount), attempt))
			panels = append(panels, fixture.Log.FindDomain("firewall").FindPanel(c.panelNumber).Members)
		}
		if due := scheduled[c.height+1]; due != nil {
			c.statements = due[:]
			delete(scheduled, c.height+1)
		}
		queueSteadyRationales(c, previous)
		header, payload := c.buildBlock(blockIntervalMs)
		previous = DecodeBatch(payload)
		blocks = append(blocks, testBlock{header, payload})
		for number, id := range ids {
			for validator := range validatorCount {
				vote := newEndorsement("")
				vote.Citations[1].Location = fmt.Sprint("/", random.IntN(2))
				if number == 0 && validator == int(c.height%validatorCount) {
					vote = newRejection("/findings/0")
				}
				isMember := number == 0 || panels[number].Contains(validator)
				stored := ballot.Statement{Position: c.positions[id], AttemptID: id, Stored: true, Checked: validator%6 == 0}
				if height := c.height + latency.drawBlockCount(random, validator); isMember {
					height += batchIntervalBlocks - 1 - (height-1)%batchIntervalBlocks
					scheduleStatement(height, validator,
						ballot.Statement{Position: stored.Position, AttemptID: id, Vote: vote})
				}
				scheduleStatement(c.height+1, validator, stored)
			}
		}
	}
	return fixture, blocks
}

// queueSteadyRationales gives each vote of the next block a rationale, and each voter a batch.
// All validators acknowledge the batches of the previous block.
func queueSteadyRationales(c *chain, previous *Batch) {
	for offset := range previous.Rationales {
		position := ballot.Position{Height: c.height, Offset: uint32(offset)}
		c.queueBatchAcknowledgements(everyone, newSpan(0, 11),
			OrderedRationales{Position: position, ListDigest: previous.RationalesDigest})
	}
	for validator, statements := range c.statements {
		shared := signing.Hash(fmt.Sprint(validator, c.height))
		for index := range statements {
			if statement := &statements[index]; statement.Vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE {
				statement.SharedRationale = &shared
			} else if statement.Vote != nil {
				statement.Vote = addRationale(statement.Vote)
			}
			if statements[index].Vote != nil {
				c.getQueuedRationales(validator).batch =
					ballot.RationaleBatch{ShardRoot: shared, PackedSize: 10_000}.Encode()
			}
		}
	}
}

// BenchmarkSteadyLoad reports the cost of each stage per proposal, which has its panel's votes and 64 acknowledgements.
func BenchmarkSteadyLoad(b *testing.B) {
	const warmupBlocks, measuredBlocks = 250, 250
	for _, latency := range judgeLatencies {
		fixture, blocks := buildSteadyLoad(warmupBlocks+measuredBlocks, latency)
		b.Run(latency.name, func(b *testing.B) {
			durations := map[string]time.Duration{}
			var l *Ledger
			b.ReportAllocs()
			for b.Loop() {
				l = New(fixture.Log)
				for _, block := range blocks[:warmupBlocks] {
					l.Execute(block.header, DecodeBatch(block.payload))
				}
				for _, block := range blocks[warmupBlocks:] {
					executeInStages(l, block, durations)
				}
				if decidedCount := l.frontier.End(); decidedCount < measuredBlocks*attemptsPerBlock*9/10 {
					b.Fatalf("only %d proposals are decided", decidedCount)
				}
				start := time.Now()
				l.buildSnapshot()
				durations["snapshot"] += time.Since(start)
			}
			for _, stage := range []string{"decode", "inspect", "prepare", "execute"} {
				b.ReportMetric(durations[stage].Seconds()*1e6/float64(b.N*measuredBlocks*attemptsPerBlock), stage+"-us/proposal")
			}
			b.ReportMetric(durations["snapshot"].Seconds()*1e3/float64(b.N), "snapshot-ms")
			b.Logf("snapshot digest is %s", l.buildSnapshot().Digest)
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
