package sim

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/internal/adversary"
	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	fuzzInterval = 3 * time.Millisecond
	fuzzDuration = 3 * time.Second
	// The limits cover all replicas and their simulated disks.
	maxAllocatedBytes = 2 << 30
	maxRetainedBytes  = 128 << 20
)

// FuzzReplica has one validator send mutations of the cluster's real messages, with valid signatures and digests.
// No replica may panic or use unbounded memory, also after a restart, and all other checks of a simulation apply.
func FuzzReplica(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed, []byte(strings.Repeat("\xff\x01/a", int(seed))))
	}
	f.Fuzz(func(t *testing.T, seed uint64, material []byte) {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		s := newTracedSimulation(seed)
		if err := s.run(func(s *simulation) { sendFuzzedMessages(s, material) }); err != nil {
			t.Fatal(err)
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(s)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes || after.HeapAlloc > before.HeapAlloc+maxRetainedBytes {
			t.Errorf("the run allocated %d bytes, and the heap grew from %d to %d bytes", allocated, before.HeapAlloc, after.HeapAlloc)
		}
	})
}

func sendFuzzedMessages(s *simulation, material []byte) {
	s.startCluster(committee{validatorCount: 12, byzantineCount: 1})
	term := s.getTerm()
	m := &mutator{node: s.getLeader(term + s.random.Uint64N(2)), material: material, latest: map[string]*pb.PeerMessage{}}
	m.isByzantine = true
	// A validator that returns with an empty disk makes the cluster use the messages of state transfer.
	restored := s.getLeader(term + 2)
	s.runFor(fuzzDuration)
	restored.eraseDisk()
	restored.start()
	for _, n := range s.nodes {
		n.process.adversary.Attach(recordingHandler{Handler: n.process.replica, mutator: m})
	}
	s.startLoad(8, fuzzDuration)
	for range fuzzDuration / fuzzInterval {
		s.runFor(fuzzInterval)
		m.sendMutation()
	}
	s.getLeader(term + 3).kill()
}

// mutator is the faulty validator. It knows the latest message of each kind that any honest validator has sent.
type mutator struct {
	*node
	// material is the fuzzer's source of bytes and strings.
	material []byte
	kinds    []string
	latest   map[string]*pb.PeerMessage
}

type recordingHandler struct {
	adversary.Handler
	mutator *mutator
}

func (h recordingHandler) HandleMessage(peer int, message *pb.PeerMessage) {
	if m := h.mutator; peer != m.validator || message.GetConsensus().GetProposal() != nil {
		description := describeMessage(message)
		kind := description[:strings.LastIndex(description, " ")+1]
		if m.latest[kind] == nil {
			m.kinds = append(m.kinds, kind)
		}
		m.latest[kind] = message
	}
	h.Handler.HandleMessage(peer, message)
}

func (m *mutator) sendMutation() {
	if len(m.kinds) == 0 {
		return
	}
	message := proto.CloneOf(m.latest[drawElement(m.simulation, m.kinds)])
	m.mutateMessage(message.ProtoReflect())
	switch body := message.GetConsensus(); {
	case message.GetBallot() != nil:
		signed := m.mutateBallot(message.GetBallot())
		message.Body = &pb.PeerMessage_Ballot{Ballot: signed}
		if m.drawChance(0.3) {
			message.Body = &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}
		}
	case body.GetProposal().GetBlock().GetHeader() != nil:
		m.mutatePayload(body.GetProposal().GetBlock())
	case body.GetVote() != nil && len(body.GetVote().GetBlockId()) == len(signing.Digest{}):
		body.Body = consensus.SignVote(m.log.Committee, m.process, signing.Digest(body.GetVote().GetBlockId())).GetBody()
	case body.GetComplaint() != nil:
		body.Body = consensus.SignComplaint(m.log.Committee, m.process, body.GetComplaint().GetTerm()).GetBody()
	case body.GetTimeout() != nil:
		body.Body = consensus.SignTimeout(m.log.Committee, m.process, body.GetTimeout().GetComplaintCertificate(), body.GetTimeout().GetHighestCertificate()).GetBody()
	}
	m.process.Broadcast(runloop.LaneOrdering, message)
}

// mutateBallot makes a ballot the faulty validator's own.
func (m *mutator) mutateBallot(signed *pb.SignedBallot) *pb.SignedBallot {
	body := signed.GetBody()
	if decoded, err := ballot.Decode(signed); err == nil {
		decoded.Validator = uint32(m.validator)
		m.mutateMessage(decoded.ProtoReflect())
		body = signing.Marshal(decoded)
	}
	return &pb.SignedBallot{Body: body, Signature: m.process.Sign(ballot.BuildMessage(m.log.Committee.Scope, body))}
}

func (m *mutator) mutatePayload(block *pb.Block) {
	if ballots, err := ballot.DecodePayload(block.GetPayload()); err == nil && len(ballots) > 0 {
		block.Payload = ballot.EncodePayload(append(ballots, m.mutateBallot(drawElement(m.simulation, ballots))))
	}
	digest := signing.HashPayload(block.GetPayload())
	block.Header.PayloadDigest = digest[:]
}

// mutateMessage changes, clears or keeps a few fields at any depth.
func (m *mutator) mutateMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isChosen := m.drawChance(0.12)
		switch {
		case field.ContainingOneof() != nil && !message.Has(field):
		case isChosen && m.drawChance(0.2):
			message.Clear(field)
		case field.IsList():
			m.mutateList(field, message.Mutable(field).List(), isChosen)
		case field.Message() != nil && (isChosen || message.Has(field)):
			m.mutateMessage(message.Mutable(field).Message())
		case isChosen:
			message.Set(field, m.mutateScalar(field, message.Get(field)))
		}
	}
}

func (m *mutator) mutateList(field protoreflect.FieldDescriptor, list protoreflect.List, addsElement bool) {
	if addsElement {
		list.Append(list.NewElement())
	}
	if list.Len() == 0 {
		return
	}
	if index := m.random.IntN(list.Len()); field.Message() != nil {
		m.mutateMessage(list.Get(index).Message())
	} else {
		list.Set(index, m.mutateScalar(field, list.Get(index)))
	}
}

func (m *mutator) mutateScalar(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	mutateNumber := func(number uint64) uint64 {
		return drawElement(m.simulation, []uint64{0, number - 1, number + 1, number + 64, math.MaxInt32, math.MaxInt64, 1 << 63, math.MaxUint64})
	}
	switch field.Kind() {
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(m.mutateBytes(value.Bytes()))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(strings.ToValidUTF8(string(m.mutateBytes([]byte(value.String()))), "?"))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(mutateNumber(value.Uint()))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(mutateNumber(value.Uint())))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(mutateNumber(uint64(value.Int()))))
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(mutateNumber(uint64(value.Enum()))))
	default:
		return value
	}
}

func (m *mutator) mutateBytes(original []byte) []byte {
	offset := m.random.IntN(len(original) + 1)
	switch m.random.IntN(4) {
	case 0:
		return original[:offset]
	case 1:
		return slices.Concat(original[:offset], m.material, original[offset:])
	case 2:
		overwritten := bytes.Clone(original)
		copy(overwritten[offset:], m.material)
		return overwritten
	default:
		return slices.Concat(original[:offset], []byte{byte(m.random.Uint32())}, original[min(offset+1, len(original)):])
	}
}
