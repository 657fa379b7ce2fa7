package archive

import (
	"cmp"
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
	// certificate is the latest that the replica serves, or nil.
	certificate *pb.QuorumCertificate
	// ballots belongs to a job while isBusy is set.
	ballots *ballotChecker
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
	previous, certificate := s.scan, s.certificate
	runRead(s.readers, func(r *Reader) (*pb.RetentionScan, error) { return s.advanceScan(r, previous, certificate) }, func(scan *pb.RetentionScan, err error) {
		delay := checkPause
		switch {
		case err != nil:
			delay = retryDelay
		case proto.Equal(scan, previous):
			s.idleSealedCount, s.ballots = catalog.getSealedCount(), nil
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
func (s *retentionScanner) advanceScan(r *Reader, previous *pb.RetentionScan, certificate *pb.QuorumCertificate) (*pb.RetentionScan, error) {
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
	if s.ballots == nil || s.ballots.firstHeight != first.GetFirstHeight() {
		s.ballots = newBallotChecker(s.env, first.GetFirstHeight())
	}
	lacksConfiguration, maxDecodedCount := false, s.ballots.decodedCount+maxStepItems
	for _, entry := range entries {
		if !r.isExpired(entry) || s.ballots.decodedCount >= maxDecodedCount {
			break
		}
		configurationIndex, _ := findDependencies(entry)
		lacksBallots := false
		if lacksConfiguration = configurationIndex < firstIndex; !lacksConfiguration {
			if lacksBallots, err = s.ballots.lacksBallots(r, entry, certificate); err != nil {
				return nil, err
			}
		}
		if scan.NextIndex++; lacksConfiguration || lacksBallots {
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
	latest := cmp.Or(r.env.laterAnchor.catalog.Load(), &r.catalog)
	return findTimeMs(entry) < latest.getLast().GetSealedAtMs()-r.env.Log.GetArchiveParameters().GetRetentionMs()
}
