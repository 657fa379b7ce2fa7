package validatorset

import (
	"bytes"
	"slices"
	"testing"
)

func TestSetOperations(t *testing.T) {
	left, right := New(0, 63, 64, 255), New(1, 64, 255)
	right.Remove(255)
	for name, test := range map[string]struct {
		set      Set
		expected []int
	}{
		"union":        {left.Union(right), []int{0, 1, 63, 64, 255}},
		"intersection": {left.Intersect(right), []int{64}},
		"difference":   {left.Subtract(right), []int{0, 63, 255}},
	} {
		if members := slices.Collect(test.set.All()); !slices.Equal(members, test.expected) || test.set.Count() != len(test.expected) {
			t.Errorf("%s is %v, expected %v", name, members, test.expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{0xff, 0x01}, 9)
	f.Add([]byte{0xff, 0x02}, 9)
	f.Add([]byte{0x01, 0x00}, 64)
	f.Add(bytes.Repeat([]byte{1}, 33), 1000)
	f.Fuzz(func(t *testing.T, bitmap []byte, validatorCount int) {
		set, err := Decode(bitmap, validatorCount)
		if err != nil {
			return
		}
		if !bytes.Equal(set.Encode(), bitmap) || !set.Subtract(NewRange(min(validatorCount, MaxValidators))).IsEmpty() {
			t.Errorf("bitmap %x of %d validators decodes to %v", bitmap, validatorCount, slices.Collect(set.All()))
		}
	})
}
