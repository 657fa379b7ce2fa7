package archive

import (
	"sort"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxOvertakingEntries can be decided while one proposal is pending. They take 35 minutes at peak load.
const maxOvertakingEntries = 1 << 22

// retentionScanner finds the index from which all entries can be read in full. Retention deletes whole segments, so
// the first entries that remain may depend on a deleted configuration or on deleted blocks. The ledger's margin ensures
// that those entries have expired, and the scanner never passes one that has not.
type retentionScanner struct {
	env     *environment
	readers *readerFactory
	// scan is replaced, never modified.
	scan   *pb.RetentionScan
	isBusy bool
	// idleSealedCount is the number of sealed segments at which the scan last found no further expired entry.
	idleSealedCount uint64
}

func (s *retentionScanner) publishScan(scan *pb.RetentionScan) {
	s.scan = scan
	s.env.firstCompleteIndex.Store(scan.GetFirstRetainedIndex())
}

func (s *retentionScanner) continueScan() {
	catalog := s.env.getCatalog()
	if firstNumber, _ := catalog.getFirstRetained(); s.isBusy || firstNumber == 0 || catalog.getSealedCount() == s.idleSealedCount {
		return
	}
	s.isBusy = true
	previous := s.scan
	runRead(s.readers, func(r *Reader) (*pb.RetentionScan, error) { return r.advanceScan(previous) }, func(scan *pb.RetentionScan, err error) {
		delay := checkPause
		switch {
		case err != nil:
			delay = retryDelay
		case proto.Equal(scan, previous):
			s.idleSealedCount = catalog.getSealedCount()
		default:
			s.publishScan(scan)
		}
		s.env.Scheduler.RunAfter(delay, func() {
			s.isBusy = false
			s.continueScan()
		})
	})
}

// advanceScan examines at most one stripe, and returns the new state.
func (r *Reader) advanceScan(previous *pb.RetentionScan) (*pb.RetentionScan, error) {
	firstNumber, firstIndex := r.catalog.getFirstRetained()
	scan := proto.CloneOf(previous)
	if scan == nil || scan.GetCatalogFirstNumber() != firstNumber {
		startIndex := max(firstIndex, previous.GetFirstRetainedIndex())
		scan = &pb.RetentionScan{CatalogFirstNumber: firstNumber, FirstRetainedIndex: startIndex, NextIndex: startIndex}
	}
	if !r.isSealed(scan.NextIndex) || scan.NextIndex-scan.FirstRetainedIndex >= maxOvertakingEntries {
		return scan, nil
	}
	first, err := r.findSegmentByNumber(firstNumber)
	if err != nil {
		return nil, err
	}
	entries, err := r.GetEntries(scan.NextIndex, min(maxStepItems, r.catalog.GetEnd().Index-scan.NextIndex), maxEntryStripeBytes)
	lacksConfiguration := false
	for _, entry := range entries {
		if !r.isExpired(entry) {
			break
		}
		configurationIndex, firstHeight := findDependencies(entry)
		lacksConfiguration = configurationIndex < firstIndex
		if scan.NextIndex++; lacksConfiguration || firstHeight < first.GetFirstHeight() {
			scan.FirstRetainedIndex = scan.NextIndex
		}
	}
	if lacksConfiguration {
		scan.NextIndex, err = r.skipDeletedConfiguration(scan.NextIndex, firstIndex)
		scan.FirstRetainedIndex = scan.NextIndex
	}
	return scan, err
}

// skipDeletedConfiguration returns startIndex, or the end of a later expired entry whose configuration is below
// firstIndex. A configuration can stay in force for billions of entries, so this is a binary search.
func (r *Reader) skipDeletedConfiguration(startIndex, firstIndex uint64) (index uint64, err error) {
	skippedCount := sort.Search(int(r.catalog.GetEnd().Index-startIndex), func(offset int) bool {
		var entries [][]byte
		if err == nil {
			entries, err = r.GetEntries(startIndex+uint64(offset), 1, 0)
		}
		if err != nil {
			return true
		}
		configurationIndex, _ := findDependencies(entries[0])
		return configurationIndex >= firstIndex || !r.isExpired(entries[0])
	})
	return startIndex + uint64(skippedCount), err
}

func (r *Reader) isExpired(entry []byte) bool {
	return findTimeMs(entry) < r.catalog.getLast().GetSealedAtMs()-r.env.Log.GetArchiveParameters().GetRetentionMs()
}
