package shadow

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxResultCount is the number of latest verdicts that a validator keeps.
	MaxResultCount = 2048
	// resultsFileName is in the data directory. The file has a checksum, followed by an encoded ShadowResults.
	resultsFileName = "shadow-results"
)

// Directory holds the results across restarts. Put is atomic.
type Directory interface {
	Get(name string) ([]byte, error)
	Put(name string, data []byte) error
}

// resultStore is safe for concurrent use.
type resultStore struct {
	mutex sync.Mutex
	// The elements of current.Results are immutable.
	current *pb.ShadowResults
	isDirty bool
}

func hashResults(encoded []byte) []byte {
	digest := signing.Hash("shadow-results", encoded)
	return digest[:]
}

// loadFile ignores the results of another judge version. It must precede all other calls.
func (s *resultStore) loadFile(directory Directory) error {
	data, err := directory.Get(resultsFileName)
	if err != nil {
		return err
	}
	const checksumSize = len(signing.Digest{})
	if len(data) < checksumSize || !bytes.Equal(data[:checksumSize], hashResults(data[checksumSize:])) {
		return errors.New("the checksum does not match")
	}
	saved := &pb.ShadowResults{}
	if err = proto.Unmarshal(data[checksumSize:], saved); err == nil && saved.GetJudgeVersion() == s.current.GetJudgeVersion() {
		s.current = saved
	}
	return err
}

func (s *resultStore) saveFile(directory Directory) error {
	if !s.swapDirty(false) {
		return nil
	}
	encoded, err := proto.Marshal(s.copyResults())
	if err == nil {
		err = directory.Put(resultsFileName, append(hashResults(encoded), encoded...))
	}
	if err != nil {
		s.swapDirty(true)
	}
	return err
}

func (s *resultStore) swapDirty(isDirty bool) (wasDirty bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasDirty, s.isDirty = s.isDirty, isDirty
	return wasDirty
}

func (s *resultStore) copyResults() *pb.ShadowResults {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pb.ShadowResults{
		JudgeVersion: s.current.GetJudgeVersion(), Results: slices.Clone(s.current.GetResults()),
		SkippedCount: s.current.GetSkippedCount(), LastSkipCause: s.current.GetLastSkipCause(),
	}
}

// searchResult requires the mutex.
func (s *resultStore) searchResult(index uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.current.GetResults(), index, func(result *pb.ShadowResult, index uint64) int { return cmp.Compare(result.GetIndex(), index) })
}

func (s *resultStore) hasResult(index uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isFound := s.searchResult(index)
	return isFound
}

func (s *resultStore) addResult(result *pb.ShadowResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if position, isFound := s.searchResult(result.GetIndex()); !isFound {
		results := slices.Insert(s.current.GetResults(), position, result)
		s.current.Results, s.isDirty = slices.Delete(results, 0, max(len(results)-MaxResultCount, 0)), true
	}
}

func (s *resultStore) addSkipped(count int, cause error) {
	if count == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.SkippedCount += uint64(count)
	s.current.LastSkipCause, s.isDirty = strings.ToValidUTF8(fmt.Sprintf("%.300s", cause), "?"), true
}
