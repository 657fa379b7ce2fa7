package evidence

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const benchmarkBundleCount = 1000

// idleHost discards all effects, and runs jobs when the benchmark asks.
type idleHost struct {
	ShardStore
	work, done func()
}

func (*idleHost) GetElapsed() time.Duration                  { return 0 }
func (*idleHost) GetWallClockMs() int64                      { return 0 }
func (*idleHost) RunAfter(time.Duration, func())             {}
func (h *idleHost) RunJob(_ runloop.Pool, work, done func()) { h.work, h.done = work, done }
func (*idleHost) AppendShard(*pb.Shard)                      {}
func (*idleHost) HandleShard(signing.Digest)                 {}
func (*idleHost) HandleBundle(_, _ signing.Digest, _ *pb.Attempt, _ *bundle.Bundle, _ *justification.Change) {
}
func (*idleHost) HandleCheck(signing.Digest)     {}
func (*idleHost) IsProposed(signing.Digest) bool { return false }
func (*idleHost) HandleExpiry(signing.Digest)    {}

// benchmarkSetup is one of 64 validators with real signatures, and a stream of bundles that it has seen once.
type benchmarkSetup struct {
	*Service
	host        *idleHost
	submissions []submission
}

func newBenchmarkSetup(b *testing.B, shape workload.Shape, cacheCapacity int) *benchmarkSetup {
	fixture := genesistest.New(64, signing.Ed25519Verifier{})
	generator := mustCreate(workload.New(workload.Config{Seed: 1, LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: shape}))
	host := &idleHost{}
	setup := &benchmarkSetup{host: host, Service: NewService(Config{
		FindConfiguration: func(uint64) *genesis.Log { return fixture.Log },
		Log:               fixture.Log, Self: 1, Scheduler: host, Store: host, Handler: host, Logger: slog.New(slog.DiscardHandler),
	})}
	setup.codec.cache = newItemCache(cacheCapacity)
	for index := range uint64(2 * benchmarkBundleCount) { // The first half warms the caches.
		generated := mustCreate(generator.Generate(index, workload.Options{}))
		s := newSubmission(fixture, generated.Bundle, mustCreate(setup.Encode(fixture.Log, generated.Bundle)))
		proposal := s.attempt.GetSignedProposal().GetProposal()
		proposal.Change = generated.Change
		s = s.withProposal(fixture.SignProposal(proposal, int64(index)))
		s.attempt.PolicyDigest = fixture.Log.FindDomain(generated.Domain).GetPolicyDigest()
		s.id = signing.HashAttempt(s.attempt)
		setup.submissions = append(setup.submissions, s)
	}
	setup.submissions = setup.submissions[benchmarkBundleCount:]
	b.ReportAllocs()
	return setup
}

// forgetUniqueItems makes the next pass over the bundles look like new traffic.
func (s *benchmarkSetup) forgetUniqueItems() {
	clear(s.codec.cache.fingerprints)
	clear(s.tombstones.current)
	clear(s.verifier.validClaims[:])
}

func runWorkloads(b *testing.B, run func(*testing.B, *benchmarkSetup)) {
	for _, name := range []string{"typical", "incompressible"} {
		for _, cacheCapacity := range []int{itemCacheCapacity, 0} {
			b.Run(fmt.Sprintf("%s/cache=%t", name, cacheCapacity > 0), func(b *testing.B) {
				run(b, newBenchmarkSetup(b, mustCreate(workload.ParseShape(name)), cacheCapacity))
			})
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	runWorkloads(b, func(b *testing.B, setup *benchmarkSetup) {
		for index := 0; b.Loop(); index = (index + 1) % benchmarkBundleCount {
			if index == 0 {
				setup.forgetUniqueItems()
			}
			mustCreate(setup.Encode(setup.config.Log, setup.submissions[index].bundle))
		}
	})
}

// BenchmarkReceive measures a push from its decoded message to its release. The receiver checks its usual share.
func BenchmarkReceive(b *testing.B) {
	runWorkloads(b, func(b *testing.B, setup *benchmarkSetup) {
		var messages []*pb.EvidenceMessage
		var messageBytes, shardBytes int
		for _, s := range setup.submissions {
			message := s.buildPush(1)
			messages = append(messages, message)
			messageBytes += len(signing.Marshal(message))
			shardBytes += len(getFirstPush(message).GetShardData()) + len(getFirstPush(message).GetShardProof())
		}
		for index := 0; b.Loop(); index = (index + 1) % benchmarkBundleCount {
			if index == 0 {
				setup.forgetUniqueItems()
			}
			id := setup.submissions[index].id
			setup.HandleMessage(0, messages[index])
			setup.host.work()
			setup.host.done()
			if !setup.records[id].isSettled() {
				b.Fatalf("push %d was not accepted", index)
			}
			setup.Retain(id)
			setup.RecycleBundle(id)
			setup.Release(id)
		}
		b.ReportMetric(float64(messageBytes)/benchmarkBundleCount, "push-bytes")
		b.ReportMetric(float64(shardBytes)/benchmarkBundleCount, "shard-bytes")
	})
}

// BenchmarkReceiveFloor only decompresses and hashes the joined items of a push, in a reused buffer.
func BenchmarkReceiveFloor(b *testing.B) {
	runWorkloads(b, func(b *testing.B, setup *benchmarkSetup) {
		buffer := make([]byte, setup.codec.maxBundleBytes)
		for index := 0; b.Loop(); index = (index + 1) % benchmarkBundleCount {
			verified := setup.submissions[index].encoded.verified
			size, remaining := verified.packed.contentSize, buffer
			for _, itemIndex := range verified.packed.separateIndexes {
				size -= verified.manifest.GetItems()[itemIndex].GetSize()
			}
			sha256.Sum256(mustCreate(unpackContent(verified.packed.joined, int(size), &remaining)))
		}
	})
}

// BenchmarkCodingUnit measures the whole cluster's work on shards if one coding, attempt and acknowledgement cover several
// bundles: the ingress codes, eight checkers code again, and 63 validators decode a message and verify their shard.
func BenchmarkCodingUnit(b *testing.B) {
	setup := newBenchmarkSetup(b, workload.Typical, itemCacheCapacity)
	for _, bundleCount := range []int{1, 4, 20} {
		b.Run(fmt.Sprint("bundles=", bundleCount), func(b *testing.B) {
			var shardBytes int
			for index := 0; b.Loop(); index = (index + bundleCount) % benchmarkBundleCount {
				var packed []byte
				for _, s := range setup.submissions[index : index+bundleCount] {
					packed = append(packed, s.encoded.verified.complete...)
				}
				encoding, shards := setup.coder.Encode(packed)
				for checker := range 8 {
					mustCreate(setup.coder.DeriveShard(encoding, packed, checker))
				}
				s := submission{encoded: &Encoded{Encoding: encoding, shards: shards}}.withProposal(setup.submissions[index].attempt.GetSignedProposal())
				frame := signing.Marshal(wrapPushes(s.buildSharedPush(1)))
				for range 63 {
					message := &pb.EvidenceMessage{}
					require.NoError(b, signing.Unmarshal(frame, message))
					setup.HandleMessage(0, message)
					setup.host.work()
					setup.host.done()
					setup.Retain(s.id)
					setup.Release(s.id)
					clear(setup.tombstones.current)
				}
				shardBytes += len(shards[1].GetData()) + len(shards[1].GetProof())
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*bundleCount), "us/bundle")
			b.ReportMetric(float64(shardBytes)/float64(b.N*bundleCount), "shard-bytes/bundle")
		})
	}
}
