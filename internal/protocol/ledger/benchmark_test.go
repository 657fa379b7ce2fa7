package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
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

// The benchmarks have 64 validators, and a block every 20 ms.
const attemptsPerBlock, blockIntervalMs, batchIntervalBlocks = 40, 20, 2

type steadyLoad struct {
	name                           string
	attemptsPerBlock, warmupBlocks int
	latency                        judgeLatency
	// hasGates adds a claim and its result for every commit.
	hasGates bool
}

var steadyLoads = []steadyLoad{
	{"2000", 40, 100, judgeLatency{3, 3, 1}, false},
	{"4000", 80, 100, judgeLatency{3, 3, 1}, false},
	{"gates", 40, 100, judgeLatency{3, 3, 1}, true},
	{"slow-judges", 40, 300, judgeLatency{50, 250, 1}, false},
	{"stragglers", 40, 150, judgeLatency{3, 15, 8}, false},
}

// judgeLatency is the range of blocks between an attempt and a validator's vote.
// Every seventh validator takes stragglerFactor times as long.
type judgeLatency struct{ min, max, stragglerFactor uint64 }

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
func buildSteadyLoad(blockCount int, load steadyLoad) (*genesistest.Fixture, []testBlock) {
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
	previous, gates := &Batch{}, steadyGates{ledger: New(fixture.Log), claims: map[uint64][]*pb.SignedClaim{}}
	for range blockCount {
		var ids []signing.Digest
		var panels []validatorset.Set
		for index := range load.attemptsPerBlock {
			name := fmt.Sprintf("%08d-%02d", c.height, index)
			proposal := newProposal("request-"+name, fmt.Sprint("network/", resourceRanks.Uint64()))
			proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", name, 1)
			c.panelNumber = 1 + random.Uint32N(policy.MaxPanels)
			attempt, resource := c.newAttempt(proposal, 60_000), proposal.GetChange().GetResource()
			attempt.EvidenceSummary = bundle.SummarizeEvidence(&pb.Manifest{Items: []*pb.Item{
				{Kind: "approval", Attestation: &pb.Attestation{Attestor: "approval-service", Resource: resource, IssuedAtMs: c.nowMs - random.Int64N(3_600_000), SingleUse: true}},
				{Kind: "reachability", Attestation: &pb.Attestation{Attestor: "network-analyzer", Resource: resource, IssuedAtMs: c.nowMs - random.Int64N(600_000),
					DependsOn: []string{"vpc/" + name, "subnet/" + name, "route/" + name}}},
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
		if previous = DecodeBatch(payload); load.hasGates {
			gates.queueClaims(c, gates.ledger.Execute(header, previous))
		}
		blocks = append(blocks, testBlock{header, payload})
		for number, id := range ids {
			for validator := range validatorCount {
				vote := newEndorsement("")
				vote.Citations[1].Location = fmt.Sprint("/", random.IntN(2))
				if number%40 == 0 && validator == int(c.height%validatorCount) {
					vote = newRejection("/findings/0")
				}
				isMember := number%40 == 0 || panels[number].Contains(validator)
				stored := ballot.Statement{Position: c.positions[id], AttemptID: id, Stored: true, Checked: validator%6 == 0}
				if height := c.height + load.latency.drawBlockCount(random, validator); isMember {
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

// steadyGates claims each commit two blocks after it, and records its result three blocks after the grant.
type steadyGates struct {
	ledger *Ledger
	claims map[uint64][]*pb.SignedClaim
}

func (g *steadyGates) queueClaims(c *chain, result *Result) {
	for _, appended := range result.Entries {
		entry, record := appended.Entry, appended.Entry.GetClaim()
		if entry.GetDecision().GetOutcome() == committed {
			g.claims[c.height+1] = append(g.claims[c.height+1], c.signClaim(acquireKind, proposerName, entry.GetIndex()))
		} else if record.GetClaim().GetKind() == acquireKind && record.GetDenial() == accepted {
			g.claims[c.height+2] = append(g.claims[c.height+2],
				c.signClaim(resultApplied, proposerName, record.GetClaim().GetEntryIndexes()...))
		}
	}
	for claims := range slices.Chunk(g.claims[c.height], 8) {
		c.queueClaims(len(c.extraBallots), claims...)
	}
	delete(g.claims, c.height)
}

// BenchmarkSteadyLoad reports the cost of each stage per proposal, which has its panel's votes and 64 acknowledgements.
// Only the stage execute lies on a round's critical path. It leaves out the signatures.
func BenchmarkSteadyLoad(b *testing.B) {
	const measuredBlocks = 200
	for _, load := range steadyLoads {
		b.Run(load.name, func(b *testing.B) {
			fixture, blocks := buildSteadyLoad(load.warmupBlocks+measuredBlocks, load)
			timer, proposalCount := newStageTimer(), measuredBlocks*load.attemptsPerBlock
			var l *Ledger
			for b.Loop() {
				l = New(fixture.Log)
				for _, block := range blocks[:load.warmupBlocks] {
					l.Execute(block.header, DecodeBatch(block.payload))
				}
				for _, block := range blocks[load.warmupBlocks:] {
					timer.executeInStages(l, block)
				}
				if decidedCount := l.frontier.End(); decidedCount < uint64(proposalCount*9/10) {
					b.Fatalf("only %d proposals are decided", decidedCount)
				}
				timer.measureStage("snapshot", func() { l.buildSnapshot() })
			}
			timer.reportStages(b, proposalCount)
			b.ReportMetric(timer.durations["snapshot"].Seconds()*1e3/float64(b.N), "snapshot-ms")
			b.ReportMetric(float64(l.CountPending()), "pending")
		})
	}
}

// stageTimer evicts the caches between the stages, as the evidence of a validator does. With warm ones, a block takes
// a third of the time that it takes in a cluster.
type stageTimer struct {
	durations map[string]time.Duration
	traffic   []byte
}

func newStageTimer() *stageTimer {
	return &stageTimer{durations: map[string]time.Duration{}, traffic: make([]byte, 32<<20)}
}

func (s *stageTimer) evictCaches(byteCount int) {
	for offset := 0; offset < byteCount; offset += cacheLineBytes {
		s.traffic[offset]++
	}
}

func (s *stageTimer) measureStage(stage string, run func()) {
	start := time.Now()
	pprof.Do(context.Background(), pprof.Labels("stage", stage), func(context.Context) { run() })
	s.durations[stage] += time.Since(start)
}

func (s *stageTimer) executeInStages(l *Ledger, block testBlock) {
	var batch *Batch
	s.evictCaches(len(s.traffic))
	s.measureStage("decode", func() { batch = DecodeBatch(block.payload) })
	s.measureStage("inspect", func() { batch.VerifySignatures(l.log) })
	s.measureStage("prepare", func() { l.Prepare(block.header.GetHeight(), batch) })
	s.evictCaches(len(s.traffic) / 4)
	s.measureStage("execute", func() { l.Execute(block.header, batch) })
}

func (s *stageTimer) reportStages(b *testing.B, proposalCount int) {
	for _, stage := range []string{"decode", "inspect", "prepare", "execute"} {
		b.ReportMetric(s.durations[stage].Seconds()*1e6/float64(b.N*proposalCount), stage+"-us")
	}
}

// BenchmarkSnapshotOfBacklog reports the longest time for which a snapshot of 100,000 pending proposals delays a round.
func BenchmarkSnapshotOfBacklog(b *testing.B) {
	const interval = 1000
	fixture, blocks := buildSteadyLoad(interval, steadyLoad{attemptsPerBlock: 100, latency: judgeLatency{3, 4000, 1}})
	fixture.Log.Parameters.SnapshotIntervalBlocks = interval
	var l *Ledger
	var snapshot *Snapshot
	var durations []float64
	for b.Loop() {
		l, durations = New(fixture.Log), nil
		for _, block := range blocks {
			batch := DecodeBatch(block.payload)
			batch.VerifySignatures(fixture.Log)
			start := time.Now()
			l.Prepare(block.header.GetHeight(), batch)
			snapshot = l.Execute(block.header, batch).Snapshot
			durations = append(durations, time.Since(start).Seconds()*1e3)
		}
	}
	before, during := durations[interval-200:interval-100], durations[interval-100:]
	b.ReportMetric(slices.Sorted(slices.Values(before))[len(before)/2], "usual-ms")
	b.ReportMetric(slices.Sorted(slices.Values(during))[len(during)/2], "median-ms")
	b.ReportMetric(slices.Max(during), "max-ms")
	b.ReportMetric(float64(len(slices.Concat(snapshot.Parts...)))/1e6, "MB")
	b.ReportMetric(float64(l.CountPending()), "pending")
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
