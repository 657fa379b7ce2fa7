package adversary

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// recordedPerType covers the last blocks of a term or an epoch.
	recordedPerType = 8
	// replacementRate is the probability that a recorded message replaces a field of its type.
	replacementRate = 0.25
)

// Mutator alters peer messages by their schema alone, so it also covers fields that are added later.
type Mutator struct {
	random *rand.Rand
	// material is inserted into bytes and strings.
	material []byte
	// fieldRate is the probability that the current mutation changes a field.
	fieldRate float64
	// recorded holds the latest distinct messages of each type, at any depth.
	recorded map[protoreflect.FullName][]proto.Message
	// latest holds a peer message for each of kinds, which name the innermost oneof fields.
	kinds  []protoreflect.FullName
	latest map[protoreflect.FullName]*pb.PeerMessage
}

// NewMutator returns a Mutator that has recorded nothing.
func NewMutator(seed uint64, material []byte) *Mutator {
	return &Mutator{
		random: rand.New(rand.NewPCG(seed, 0)), material: material,
		recorded: map[protoreflect.FullName][]proto.Message{}, latest: map[protoreflect.FullName]*pb.PeerMessage{},
	}
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (m *Mutator) drawChance(probability float64) bool { return m.random.Float64() < probability }

// RecordMessage keeps an immutable message and its parts for later mutations.
func (m *Mutator) RecordMessage(message *pb.PeerMessage) {
	kind := m.recordParts(message.ProtoReflect())
	if m.latest[kind] == nil {
		m.kinds = append(m.kinds, kind)
	}
	m.latest[kind] = message
}

// recordParts returns the innermost oneof field that is set.
func (m *Mutator) recordParts(message protoreflect.Message) (kind protoreflect.FullName) {
	name, fields := message.Descriptor().FullName(), message.Descriptor().Fields()
	if earlier := m.recorded[name]; !slices.ContainsFunc(earlier, func(other proto.Message) bool { return proto.Equal(other, message.Interface()) }) {
		m.recorded[name] = append(earlier[max(len(earlier)+1-recordedPerType, 0):], message.Interface())
	}
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() != nil && !field.IsList() && message.Has(field) {
			if inner := m.recordParts(message.Get(field).Message()); field.ContainingOneof() != nil {
				kind = cmp.Or(inner, field.FullName())
			}
		}
	}
	return kind
}

// mutateMessage changes or clears a few fields at any depth, or replaces them with recorded messages of their type.
func (m *Mutator) mutateMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isChosen := m.drawChance(m.fieldRate)
		switch {
		case field.ContainingOneof() != nil && !message.Has(field):
		case isChosen && m.drawChance(0.2):
			message.Clear(field)
		case field.IsList():
			m.mutateList(field, message.Mutable(field).List(), isChosen)
		case field.Message() != nil && len(m.recorded[field.Message().FullName()]) > 0 && m.drawChance(replacementRate):
			message.Set(field, protoreflect.ValueOfMessage(proto.Clone(drawElement(m.random, m.recorded[field.Message().FullName()])).ProtoReflect()))
		case field.Message() != nil && (isChosen || message.Has(field)):
			m.mutateMessage(message.Mutable(field).Message())
		case isChosen:
			message.Set(field, m.mutateScalar(field, message.Get(field)))
		}
	}
}

func (m *Mutator) mutateList(field protoreflect.FieldDescriptor, list protoreflect.List, addsElement bool) {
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

func (m *Mutator) mutateScalar(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	mutateNumber := func(number uint64) uint64 {
		return drawElement(m.random, []uint64{0, number - 1, number + 1, number + 64, math.MaxInt32, math.MaxInt64, 1 << 63, math.MaxUint64})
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
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(!value.Bool())
	default:
		return value
	}
}

func (m *Mutator) mutateBytes(original []byte) []byte {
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
