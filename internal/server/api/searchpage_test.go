package api

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSearchPageEndsAtItsDeadlineWithoutOmittingAMatch(t *testing.T) {
	response := &pb.SearchResponse{NextIndex: 100}
	require.NoError(t, appendReceipts(response, []uint64{3, 7, 9}, time.Time{}, func(uint64) (*pb.Certificate, error) { return &pb.Certificate{}, nil }))
	if len(response.GetCertificates()) != 1 || response.GetNextIndex() != 7 {
		t.Errorf("the page is {%v}, expected one certificate and next_index 7", response)
	}
}

func TestSearchPageReportsAMatchThatRetentionHasDeleted(t *testing.T) {
	response := &pb.SearchResponse{NextIndex: 100}
	require.NoError(t, appendReceipts(response, []uint64{3, 7}, time.Now().Add(time.Hour), func(index uint64) (*pb.Certificate, error) {
		if index == 3 {
			return nil, archive.ErrPruned
		}
		return &pb.Certificate{}, nil
	}))
	if len(response.GetCertificates()) != 1 || response.GetFirstRetainedIndex() != 4 || response.GetNextIndex() != 100 {
		t.Errorf("the page is {%v}, expected one certificate, first_retained_index 4 and next_index 100", response)
	}
}

func TestSearchPageIsBoundedInBytes(t *testing.T) {
	response, large := &pb.SearchResponse{NextIndex: 100}, &pb.Certificate{LogId: make([]byte, maxRangeBytes*2/3)}
	require.NoError(t, appendReceipts(response, []uint64{3, 7, 9}, time.Now().Add(time.Hour), func(uint64) (*pb.Certificate, error) { return large, nil }))
	if count := len(response.GetCertificates()); count != 2 || response.GetNextIndex() != 9 {
		t.Errorf("the page has %d certificates and next_index %d, expected 2 and 9", count, response.GetNextIndex())
	}
}
