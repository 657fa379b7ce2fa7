package archive

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestEntriesBeforeACorrectionMayHaveLaterDates(t *testing.T) {
	s := &Service{readers: &read.Factory{}}
	s.SetMisdatedKeys(&pb.MisdatedKeys{MaxTimeMs: 5000})
	s.SetCorrectionIndexes([]uint64{10})
	for _, test := range []struct {
		firstIndex, endIndex uint64
		timeMs               int64
		expected             bool
	}{{0, 10, 5000, true}, {9, 20, 1, true}, {0, 20, 5001, false}, {0, 9, 5000, false}, {10, 20, 5000, false}} {
		if actual := s.MayHaveMisdatedEntry(test.firstIndex, test.endIndex, test.timeMs); actual != test.expected {
			t.Errorf("%+v: result is %t", test, actual)
		}
	}
}

func TestEntriesBeforeAnUnrecordedCorrectionMayHaveAnyDate(t *testing.T) {
	s := &Service{readers: &read.Factory{}}
	s.SetCorrectionIndexes([]uint64{10})
	if !s.MayHaveMisdatedEntry(0, 10, 5001) {
		t.Error("before the first block of version 3, the result is false, expected true")
	}
	s.SetMisdatedKeys(&pb.MisdatedKeys{MaxTimeMs: 5000, UnrecordedCount: 1})
	s.SetCorrectionIndexes([]uint64{10, 30})
	for firstIndex, expected := range map[uint64]bool{9: true, 10: false} {
		if actual := s.MayHaveMisdatedEntry(firstIndex, 40, 5001); actual != expected {
			t.Errorf("with firstIndex = %d, the result is %t, expected %t", firstIndex, actual, expected)
		}
	}
}
