package archive

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestEntriesBeforeACorrectionMayHaveLaterDates(t *testing.T) {
	s := &Service{readers: &readerFactory{}}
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
