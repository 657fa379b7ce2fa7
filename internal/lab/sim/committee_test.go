package sim

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const (
	// startTimeMs is the true Unix time at the start of every simulation.
	startTimeMs = 1_800_000_000_000
	// snapshotIntervalBlocks is small, so that an outage of a few seconds needs a snapshot transfer.
	snapshotIntervalBlocks = 12
	// evidenceLifetime is the time for which the shipped policies accept generated evidence.
	evidenceLifetime = 24 * time.Hour
)

// committee selects a genesis.
type committee struct {
	validatorCount int
	// byzantineCount is f.
	byzantineCount int
	// heavyWeight, if not 0, is the configured weight of each member of lineage-0. All others have weight 1.
	heavyWeight uint32
	// snapshotInterval, if not 0, replaces snapshotIntervalBlocks.
	snapshotInterval uint64
	// segmentBytes, if not 0, replaces the default size of an archive segment.
	segmentBytes uint64
	// lineageCount, if not 0, replaces 8.
	lineageCount int
	hasPanels    bool
	// retention, if not 0, also selects tiny segments and a tiny hot window.
	retention time.Duration
	// hasLongSegments keeps the default snapshot interval, and lets a quarter of the tiny hot window fit in a segment.
	hasLongSegments bool
	// hasLongIdempotency keeps the default idempotency window, whose writes exceed the tiny hot window.
	hasLongIdempotency bool
	// window, if not 0, replaces the cooldown, the maximum proposal lifetime and the execution window.
	window time.Duration
	// hasShippedPolicies replaces the policies of testdata, which set the ignored continue_in_outage.
	hasShippedPolicies bool
	// acceptsAnyApproval replaces all obligations by one that any approval item meets, so that unattested evidence reaches the judges.
	acceptsAnyApproval bool
	// evidenceTimeoutMs, if not 0, replaces that of shrinkArchive.
	evidenceTimeoutMs int64
	// hasFloodingClient registers floodingClientName.
	hasFloodingClient bool
	// colludingClientCount registers the first results of getColludingClient.
	colludingClientCount int
	// maxPendingPerIngress, if not 0, replaces the default.
	maxPendingPerIngress uint32
	// leaderTimeoutMs, if not 0, replaces the default, and raises the responsive window as far as that requires.
	leaderTimeoutMs int64
	// blockIntervalMs, if not 0, replaces the default.
	blockIntervalMs int64
	// scenarioName is set by loadShippedCommittee.
	scenarioName string
}

type generatorKey struct {
	shape      workload.Shape
	issuedAtMs int64
}

// Compiling policies costs more than a typical seed, so simulations share the immutable results.
var fixtures, coders sync.Map

func loadOrBuild[T any](cache *sync.Map, key any, build func() T) T {
	value, _ := cache.LoadOrStore(key, sync.OnceValue(build))
	return value.(func() T)()
}

func (c committee) listPolicies() []*pb.Policy {
	policies := domains.ListPolicies()
	for _, policy := range policies {
		if !c.hasShippedPolicies && policy.GetDomain() != domains.Deletion {
			requireNoError(prototext.Unmarshal(require.Value(os.ReadFile("testdata/policies/"+policy.GetDomain()+".txtpb")), policy))
		}
		if c.acceptsAnyApproval {
			policy.Obligations = []*pb.Obligation{{Name: "approved", ItemKind: domains.KindApproval, Predicate: "true"}}
		}
	}
	return policies
}

func (c committee) getFixture() *genesistest.Fixture {
	return loadOrBuild(&fixtures, c, func() *genesistest.Fixture {
		newFixture := genesistest.New
		if c.hasPanels {
			newFixture = genesistest.NewWithPanels
		}
		return newFixture(c.validatorCount, signingtest.Verifier{}, func(source *pb.Genesis) {
			configuration := source.GetConfiguration()
			configuration.ByzantineCount = uint32(c.byzantineCount)
			configuration.Parameters.SnapshotIntervalBlocks = cmp.Or(c.snapshotInterval, snapshotIntervalBlocks)
			configuration.Parameters.BlockIntervalMs = cmp.Or(c.blockIntervalMs, configuration.Parameters.GetBlockIntervalMs())
			configuration.Policies = c.listPolicies()
			if c.hasFloodingClient {
				configuration.Clients = append(configuration.Clients, &pb.Client{
					Name: floodingClientName, PublicKey: floodingClientKey.GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER},
				})
			}
			for index := range c.colludingClientCount {
				configuration.Clients = append(configuration.Clients, getColludingClient(index))
			}
			if c.maxPendingPerIngress > 0 {
				configuration.Parameters.MaxPendingPerIngress = c.maxPendingPerIngress
			}
			if c.leaderTimeoutMs > 0 {
				configuration.Parameters.LeaderTimeoutMs = c.leaderTimeoutMs
				configuration.Parameters.ResponsiveWindowMs = max(configuration.Parameters.GetResponsiveWindowMs(), 4*c.leaderTimeoutMs)
			}
			if c.window > 0 {
				configuration.Parameters.CooldownMs, configuration.Parameters.MaxProposalLifetimeMs = c.window.Milliseconds(), c.window.Milliseconds()
				configuration.Parameters.ExecutionWindowMs = c.window.Milliseconds()
			}
			if c.segmentBytes > 0 {
				configuration.Parameters.Archive = genesis.NewDefaultArchiveParameters()
				configuration.Parameters.Archive.SegmentBytes = c.segmentBytes
			}
			if c.retention > 0 {
				shrinkArchive(configuration.Parameters, c.retention)
				configuration.Parameters.EvidenceTimeoutMs = cmp.Or(c.evidenceTimeoutMs, configuration.Parameters.GetEvidenceTimeoutMs())
			}
			if c.hasLongIdempotency {
				configuration.Parameters.Archive.IdempotencyWindowMs = time.Hour.Milliseconds()
			}
			if c.hasLongSegments {
				configuration.Parameters.SnapshotIntervalBlocks, configuration.Parameters.Archive.SegmentBytes = 512, tinyHotBytes/8
			}
			for index, validator := range configuration.GetValidators() {
				if c.lineageCount > 0 {
					validator.Lineage = fmt.Sprintf("lineage-%d", index%c.lineageCount)
				}
				if c.heavyWeight > 0 && validator.GetLineage() == "lineage-0" {
					validator.Weight = c.heavyWeight
				}
			}
		})
	})
}

func (s *simulation) getGenerator(shape workload.Shape, issuedAtMs int64) *workload.Generator {
	return loadOrBuild(&s.generators, generatorKey{shape, issuedAtMs}, func() *workload.Generator {
		return require.Value(workload.New(workload.Config{
			LogID: s.log.ID, Signers: s.fixture.Attestors, Shape: shape, NowMs: issuedAtMs, Policies: s.log.Configuration.GetPolicies(),
		}))
	})
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
