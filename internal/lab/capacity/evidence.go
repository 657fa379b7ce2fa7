package capacity

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	startTimeMs = 1_800_000_000_000
	// The first warmUpCount proposals fill the cache of shared items, and are not counted in the means of evidence.
	sampleCount = 1200
	warmUpCount = 400
)

// sample holds generated proposals and what was measured on them.
type sample struct {
	Options
	fixture   *genesistest.Fixture
	generator *workload.Generator
	proposals []sampledProposal
	evidence  evidenceMeans
	chain     chainRates
}

type sampledProposal struct {
	source   *workload.Case
	proposal *pb.Proposal
	encoding *pb.Encoding
}

// evidenceMeans holds bytes per bundle. The manifest, header and record sizes do not grow with the bundle.
type evidenceMeans struct {
	contentBytes, packedBytes, manifestBytes float64
	pushHeaderBytes, pushDataBytes           float64
	shardRecordBytes                         float64
}

func newSample(options Options) (*sample, error) {
	fixture := genesistest.New(options.ValidatorCount, signing.Ed25519Verifier{})
	generator, err := workload.New(workload.Config{LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: options.Shape, NowMs: startTimeMs})
	return &sample{Options: options, fixture: fixture, generator: generator}, err
}

func (s *sample) openStore() (*storage.Store, error) {
	store, _, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "data", LogID: s.fixture.Log.ID, OpenIndex: storage.OpenMemoryIndex})
	return store, err
}

// pushRecorder is the environment of an ingress that only pushes: it keeps the messages and runs no callback.
type pushRecorder struct {
	runloop.Scheduler
	runloop.Network
	messages []*pb.PeerMessage
}

func (*pushRecorder) GetElapsed() time.Duration      { return 0 }
func (*pushRecorder) RunAfter(time.Duration, func()) {}

func (r *pushRecorder) Send(_ int, _ runloop.Lane, message *pb.PeerMessage) {
	r.messages = append(r.messages, message)
}

func (s *sample) measureEvidence() error {
	store, err := s.openStore()
	if err != nil {
		return err
	}
	recorder := &pushRecorder{}
	ingress := evidence.NewService(evidence.Config{
		Log: s.fixture.Log, Scheduler: recorder, Network: recorder, Logger: slog.New(slog.DiscardHandler),
		FindConfiguration: func(uint64) *genesis.Log { return s.fixture.Log },
	})
	for index := range sampleCount {
		sampled, encoded, err := s.generateProposal(ingress, index)
		if err != nil {
			return errors.Join(err, store.Close())
		}
		if s.proposals = append(s.proposals, sampled); index < warmUpCount {
			continue
		}
		recorder.messages = nil
		ingress.Push(s.buildAttempt(sampled, startTimeMs), encoded, evidence.Recipients{Readers: s.selectReaders(index)})
		ingress.FlushPushes()
		s.evidence.addBundle(sampled, recorder.messages, store)
	}
	return store.Close()
}

func (s *sample) generateProposal(ingress *evidence.Service, index int) (sampledProposal, *evidence.Encoded, error) {
	source, err := s.generator.Generate(uint64(index), workload.Options{})
	if err != nil {
		return sampledProposal{}, nil, err
	}
	source.Bundle.Salt = signing.HashSalt(fmt.Append(nil, index)) // A random salt would make the estimate vary.
	encoded, err := ingress.Encode(s.fixture.Log, source.Bundle)
	if err != nil {
		return sampledProposal{}, nil, err
	}
	key := fmt.Sprintf("%.32s", signing.Hash("sample", fmt.Append(nil, index)))
	proposal, err := client.Request{IdempotencyKey: key, Change: source.Change, Bundle: source.Bundle}.BuildProposal(genesistest.ClientName)
	return sampledProposal{source: source, proposal: proposal, encoding: encoded.Encoding}, encoded, err
}

func (s *sample) buildAttempt(sampled sampledProposal, timeMs int64) *pb.Attempt {
	return &pb.Attempt{
		SignedProposal: s.fixture.SignSaltedProposal(sampled.proposal, timeMs+s.fixture.Log.Parameters.GetMaxProposalLifetimeMs()/2),
		Encoding:       sampled.encoding, PolicyDigest: s.fixture.Log.FindDomain(sampled.source.Domain).Policy.Digest[:],
		ItemFingerprints: bundle.EncodeFingerprints(sampled.source.Bundle.Manifest, sampled.source.Change.GetResource()),
	}
}

// selectReaders rotates, so that the ingress is a reader as often as any validator.
func (s *sample) selectReaders(index int) (readers validatorset.Set) {
	for offset := range s.ReaderCount {
		readers.Add((index + offset) % s.ValidatorCount)
	}
	return readers
}

func (m *evidenceMeans) addBundle(sampled sampledProposal, pushes []*pb.PeerMessage, store *storage.Store) {
	const weight = 1.0 / (sampleCount - warmUpCount)
	m.contentBytes += weight * float64(sampled.source.Bundle.GetSize())
	m.manifestBytes += weight * float64(proto.Size(sampled.source.Bundle.Manifest))
	m.packedBytes += weight * float64(sampled.encoding.GetPackedSize())
	for _, message := range pushes {
		push := message.GetEvidence().GetPushBatch().GetPushes()[0]
		dataBytes := len(push.GetPacked()) + len(push.GetShardData())
		m.pushDataBytes += weight * float64(dataBytes)
		m.pushHeaderBytes += weight * float64(proto.Size(message)-dataBytes)
	}
	push, previousBytes := pushes[0].GetEvidence().GetPushBatch().GetPushes()[0], store.GetStoredBytes()
	shard := &pb.Shard{ShardRoot: sampled.encoding.GetShardRoot(), Index: 1, Data: push.GetShardData(), Proof: push.GetShardProof()}
	store.AppendShard(shard)
	m.shardRecordBytes += weight * float64(store.GetStoredBytes()-previousBytes-uint64(len(shard.GetData())))
}
