package verify

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// listScalarMutations returns values that differ from value.
func listScalarMutations(value protoreflect.Value) []any {
	switch typed := value.Interface().(type) {
	case bool:
		return []any{!typed}
	case uint32:
		return []any{typed + 1, typed - 1}
	case uint64:
		return []any{typed + 1, typed - 1}
	case int64:
		return []any{typed + 1, typed - 1}
	case protoreflect.EnumNumber:
		return []any{typed + 1, typed - 1}
	case string:
		return []any{typed + " "}
	case []byte:
		mutations := []any{append(slices.Clone(typed), 0)}
		if len(typed) > 0 {
			first, last := slices.Clone(typed), slices.Clone(typed)
			first[0] ^= 1
			last[len(last)-1] ^= 0x80
			mutations = append(mutations, first, last, typed[:len(typed)-1])
		}
		return mutations
	default:
		panic(fmt.Sprintf("no mutation for %T", typed))
	}
}

// mutateFields changes each field of message in turn, set or not and at any depth, calls check, and restores it.
func mutateFields(path string, message protoreflect.Message, check func(path string)) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		fieldPath := path + "." + string(field.Name())
		if group := field.ContainingOneof(); group != nil && message.WhichOneof(group) != field {
			continue // Setting it would clear the alternative that is set.
		}
		original, isSet := message.Get(field), message.Has(field)
		replaceField := func(suffix string, value protoreflect.Value) {
			message.Set(field, value)
			check(fieldPath + suffix)
			message.Clear(field)
			if isSet {
				message.Set(field, original)
			}
		}
		switch {
		case field.IsList():
			mutateList(fieldPath, message, field, check)
		case field.Message() != nil && isSet:
			mutateFields(fieldPath, original.Message(), check)
			message.Clear(field)
			check(fieldPath + " cleared")
			message.Set(field, original)
		case field.Message() != nil:
			replaceField(" added", message.NewField(field))
		default:
			for _, mutation := range listScalarMutations(original) {
				replaceField(" changed", protoreflect.ValueOf(mutation))
			}
		}
	}
}

func mutateList(path string, message protoreflect.Message, field protoreflect.FieldDescriptor, check func(path string)) {
	var elements []protoreflect.Value
	for index := range message.Get(field).List().Len() {
		elements = append(elements, message.Get(field).List().Get(index))
	}
	setElements := func(values []protoreflect.Value) {
		message.Clear(field)
		for _, value := range values {
			message.Mutable(field).List().Append(value)
		}
	}
	replaceList := func(suffix string, values []protoreflect.Value) {
		setElements(values)
		check(path + suffix)
		setElements(elements)
	}
	replaceList(" extended", append(slices.Clone(elements), message.NewField(field).List().NewElement()))
	if len(elements) > 0 {
		replaceList(" cleared", nil)
	}
	for index, element := range elements {
		suffix := fmt.Sprintf("[%d]", index)
		replaceList(suffix+" removed", slices.Delete(slices.Clone(elements), index, index+1))
		replaceList(suffix+" repeated", slices.Insert(slices.Clone(elements), index, element))
		if index > 0 && !element.Equal(elements[index-1]) {
			replaceList(suffix+" swapped", slices.Replace(slices.Clone(elements), index-1, index+1, element, elements[index-1]))
		}
		if field.Message() != nil {
			mutateFields(path+suffix, element.Message(), check)
			continue
		}
		for _, mutation := range listScalarMutations(element) {
			replaceList(suffix+" changed", slices.Replace(slices.Clone(elements), index, index+1, protoreflect.ValueOf(mutation)))
		}
	}
}

func TestChangingAnyFieldFailsVerification(t *testing.T) {
	fixture := genesistest.New(13, signing.Ed25519Verifier{})
	committed := newBuilder(t, fixture, workload.Valid)
	committed.setVotes(validatorset.New(11), abstention)
	committed.setVotes(validatorset.New(12), rejection)
	uncalibrated := newBuilder(t, fixture, workload.Uncalibrated)
	requireMutationsFail(t, fixture, map[string]*pb.Certificate{
		"receipt":              committed.buildReceipt(),
		"full":                 committed.buildFull(),
		"uncalibrated receipt": uncalibrated.buildReceipt(),
		"uncalibrated full":    uncalibrated.buildFull(),
	})
}

func requireMutationsFail(t *testing.T, fixture *genesistest.Fixture, certificates map[string]*pb.Certificate) {
	for name, certificate := range certificates {
		t.Run(name, func(t *testing.T) {
			// One verifier sees the original first, so a cache that ignored a field would fail the test.
			verifier, original, mutationCount := New(fixture.Log), proto.CloneOf(certificate), 0
			_, err := verifier.VerifyCertificate(certificate)
			require.NoError(t, err)
			mutateFields("certificate", certificate.ProtoReflect(), func(path string) {
				mutationCount++
				if _, err := verifier.VerifyCertificate(certificate); err == nil {
					t.Errorf("%s: verification succeeded", path)
				}
			})
			if !proto.Equal(certificate, original) || mutationCount < 100 {
				t.Errorf("the test made %d mutations, expected at least 100 and a restored certificate", mutationCount)
			}
		})
	}
}

func FuzzVerifyCertificate(f *testing.F) {
	fixture := genesistest.New(4, signingtest.Verifier{})
	seed := newBuilder(f, fixture, workload.Valid)
	f.Add(signing.Marshal(seed.buildReceipt()))
	f.Add(signing.Marshal(seed.buildFull()))
	f.Add(signing.Marshal(newBuilder(f, fixture, workload.Harmful).buildFull()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		certificate := &pb.Certificate{}
		if signing.Unmarshal(encoded, certificate) != nil {
			return
		}
		// Certifying the mutated entry again lets the fuzzer reach the checks behind the inclusion proof.
		certified := (&builder{Fixture: fixture, t: t}).certifyEntry(certificate.GetEntry())
		certified.Evidence, certified.Ballots, certified.Attempts = certificate.Evidence, certificate.Ballots, certificate.Attempts
		for _, candidate := range []*pb.Certificate{certificate, certified} {
			decision, err := New(fixture.Log).VerifyCertificate(candidate)
			if err != nil {
				continue
			}
			if text := decision.Describe(); decision.Outcome == pb.Outcome_OUTCOME_COMMITTED && decision.Endorsers.Count() < 3 {
				t.Errorf("a commit with fewer than 3 endorsers verified: %s", text)
			}
		}
	})
}
