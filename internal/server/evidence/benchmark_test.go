package evidence

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	benchmarkBundleCount, benchmarkValidatorCount = 1024, 64
	benchmarkReaderCount, benchmarkCheckerCount   = 32, 8
	// benchmarkBlockSize is the number of attempts in a block at 2,000 per second and rounds of 16 ms.
	benchmarkBlockSize = 32
)

// benchmarkCluster runs the services of all validators on one goroutine, with real signatures and encoded messages.
type benchmarkCluster struct {
	services                []*Service
	submissions             []submission
	callbacks               []func()
	sentCount, sentBytes    int
	shardCount, checkCount  int
	bundleCount, shardBytes int
}

// benchmarkHost implements the dependencies of one service. It has no timers, and discards shards.
type benchmarkHost struct {
	ShardStore
	runloop.Network
	*benchmarkCluster
	self       int
	frame      []byte
	redactions storage.Redactions
}

func (*benchmarkHost) GetElapsed() time.Duration                  { return 0 }
func (*benchmarkHost) GetWallClockMs() int64                      { return 0 }
func (*benchmarkHost) HandleExpiry(signing.Digest)                {}
func (*benchmarkHost) IsProposed(signing.Digest) bool             { return false }
func (h *benchmarkHost) GetRedactions() *storage.Redactions       { return &h.redactions }
func (h *benchmarkHost) HandleShard(signing.Digest)               { h.shardCount++ }
func (h *benchmarkHost) HandleCheck(signing.Digest, *pb.Manifest) { h.checkCount++ }
func (h *benchmarkHost) AppendShard(shard *pb.Shard)              { h.shardBytes += proto.Size(shard) }

func (h *benchmarkHost) HandleBundle(id, _ signing.Digest, _ *pb.Attempt, _ *bundle.Bundle, _ *justification.Change) {
	h.bundleCount++
	h.services[h.self].RecycleBundle(id)
}

func (h *benchmarkHost) RunAfter(delay time.Duration, callback func()) {
	if delay == 0 {
		h.callbacks = append(h.callbacks, callback)
	}
}

func (h *benchmarkHost) RunJob(_ runloop.Pool, work, done func()) {
	h.callbacks = append(h.callbacks, work, done)
}

func (h *benchmarkHost) Send(peer int, _ runloop.Lane, sent *pb.PeerMessage) {
	received := &pb.PeerMessage{}
	h.frame = mustCreate(proto.MarshalOptions{}.MarshalAppend(h.frame[:0], sent))
	mustCreate(0, signing.Unmarshal(h.frame, received))
	h.sentCount, h.sentBytes = h.sentCount+1, h.sentBytes+len(h.frame)
	h.RunAfter(0, func() { h.services[peer].HandleMessage(h.self, received.GetEvidence()) })
}

func newBenchmarkCluster(shape workload.Shape) *benchmarkCluster {
	c, fixture := &benchmarkCluster{}, genesistest.New(benchmarkValidatorCount, signing.Ed25519Verifier{})
	for self := range benchmarkValidatorCount {
		host := &benchmarkHost{benchmarkCluster: c, self: self}
		c.services = append(c.services, NewService(Config{
			FindConfiguration: func(uint64) *genesis.Log { return fixture.Log },
			Log:               fixture.Log, Self: self, Scheduler: host, Network: host, Store: host, Handler: host, Logger: slog.New(slog.DiscardHandler),
		}))
	}
	generator := mustCreate(workload.New(workload.Config{Seed: 1, LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: shape, NowMs: 1_800_000_000_000}))
	for index := range uint64(2 * benchmarkBundleCount) {
		generated := mustCreate(generator.Generate(index, workload.Options{}))
		if index < benchmarkBundleCount {
			c.warmCaches(generated.Bundle)
			continue
		}
		s := newSubmission(fixture, generated.Bundle, &Encoded{})
		proposal := s.attempt.GetSignedProposal().GetProposal()
		proposal.Change = generated.Change
		s = s.withProposal(signProposal(fixture, proposal, int64(index)))
		s.attempt.PolicyDigest = fixture.Log.FindDomain(generated.Domain).GetPolicyDigest()
		s.attempt.EvidenceSummary = bundle.SummarizeEvidence(generated.Bundle.Manifest, generated.Change.GetResource())
		s.attempt.ItemFingerprints = bundle.EncodeFingerprints(generated.Bundle.Manifest, generated.Change.GetResource())
		c.submissions = append(c.submissions, s)
	}
	return c
}

func (c *benchmarkCluster) warmCaches(b *bundle.Bundle) {
	for _, service := range c.services {
		for index, item := range b.Manifest.GetItems() {
			service.codec.cache.observeItem(signing.Digest(item.GetDigest()), b.Contents[index])
		}
	}
}

// forgetUniqueItems makes the next pass over the bundles look like new traffic.
func (c *benchmarkCluster) forgetUniqueItems() {
	for _, service := range c.services {
		clear(service.codec.cache.fingerprints)
		clear(service.tombstones.current)
		service.verifier = newCachingVerifier(signing.Ed25519Verifier{})
	}
}

func (c *benchmarkCluster) runCallbacks() {
	for index := 0; index < len(c.callbacks); index++ {
		c.callbacks[index]()
	}
	c.callbacks = slices.Delete(c.callbacks, 0, len(c.callbacks))
}

// runBlock takes submissions from their ingresses, in batches of batchSize, to their release on all validators.
func (c *benchmarkCluster) runBlock(submissions []submission, batchSize int, random *rand.Rand) {
	for batch := range slices.Chunk(submissions, batchSize) {
		self, recipients := random.IntN(benchmarkValidatorCount), Recipients{}
		for offset := 1; offset <= benchmarkReaderCount; offset++ {
			if recipients.Readers.Add((self + offset) % benchmarkValidatorCount); offset == benchmarkCheckerCount {
				recipients.Checkers = recipients.Readers
			}
		}
		ingress := c.services[self]
		recipients.Timely = recipients.Readers
		for _, s := range batch {
			encoded := mustCreate(ingress.Encode(ingress.config.Log, withTestSalt(s.bundle)))
			s.attempt.Encoding = encoded.Encoding
			ingress.Push(s.attempt, encoded, recipients)
		}
		ingress.FlushPushes()
	}
	c.runCallbacks()
	for _, service := range c.services {
		service.FlushSignatures(func() {})
	}
	c.runCallbacks()
	for _, s := range submissions {
		id := signing.HashAttempt(s.attempt)
		for _, service := range c.services {
			service.Retain(id)
			service.Release(id)
		}
	}
}

func getProcessTime() time.Duration {
	var usage syscall.Rusage
	mustCreate(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDissemination measures the work of 64 validators on each bundle, without the kernel, TLS, storage and judges.
func BenchmarkDissemination(b *testing.B) {
	for _, shape := range []string{"typical", "incompressible"} {
		for _, batchSize := range []int{1, 2, 4, 8, 16} {
			b.Run(fmt.Sprintf("%s/batch=%d", shape, batchSize), func(b *testing.B) {
				c, random := newBenchmarkCluster(mustCreate(workload.ParseShape(shape))), rand.New(rand.NewPCG(1, 1))
				startTime := getProcessTime()
				for b.Loop() {
					c.forgetUniqueItems()
					for block := range slices.Chunk(c.submissions, benchmarkBlockSize) {
						c.runBlock(block, batchSize, random)
					}
				}
				count := b.N * benchmarkBundleCount
				if c.shardCount != count*benchmarkValidatorCount || c.bundleCount != count*(benchmarkReaderCount+1) || c.checkCount != count*(benchmarkCheckerCount+1) {
					b.Fatalf("%d pushes delivered %d shards, %d bundles and %d checks", count, c.shardCount, c.bundleCount, c.checkCount)
				}
				b.ReportMetric(float64((getProcessTime()-startTime).Microseconds())/float64(count), "CPU-us/bundle")
				b.ReportMetric(float64(c.sentCount)/float64(count), "messages/bundle")
				b.ReportMetric(float64(c.sentBytes)/float64(count), "sent-bytes/bundle")
				b.ReportMetric(float64(c.shardBytes)/float64(count), "stored-bytes/bundle")
			})
		}
	}
}
