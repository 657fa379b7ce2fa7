package read

import (
	"cmp"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxOvertakingEntries can be decided while one proposal is pending. They take 35 minutes at peak load.
const maxOvertakingEntries = 1 << 22

// RetentionScanner finds the index from which all entries can be read in full. Retention deletes whole segments, so
// the first entries that remain may depend on a deleted configuration or on deleted blocks. The ledger's margin ensures
// that those entries have expired, and the scanner never passes one that has not.
type RetentionScanner struct {
	env     *environment.Environment
	readers *Factory
	// Scan is replaced, never modified.
	Scan   *pb.RetentionScan
	isBusy bool
	// Certificate is the latest that the replica serves, or nil.
	Certificate *pb.QuorumCertificate
	// ballots belongs to a job while isBusy is set.
	ballots *ballotChecker
	// idleSealedCount is the number of sealed segments at which the scan last found no further expired entry.
	idleSealedCount uint64
}

func NewRetentionScanner(readers *Factory, scan *pb.RetentionScan) *RetentionScanner {
	s := &RetentionScanner{env: readers.Env, readers: readers}
	s.publishScan(scan)
	return s
}

func (s *RetentionScanner) publishScan(scan *pb.RetentionScan) {
	s.Scan = scan
	s.env.RaiseFirstCompleteIndex(scan.GetFirstRetainedIndex())
}

// SkipIncompleteEntry takes an entry whose configuration or ballots retention has deleted. If the entry has expired,
// GetFirstRetainedIndex exceeds its index from now on, so a reader that is refused need not wait for the scan.
func (r *Reader) SkipIncompleteEntry(entry *pb.Entry) {
	if r.isExpired(signing.Marshal(entry)) {
		r.Env.RaiseFirstCompleteIndex(entry.GetIndex() + 1)
	}
}

func (s *RetentionScanner) ContinueScan() {
	catalog := s.env.GetCatalog()
	if firstNumber, _ := catalog.GetFirstRetained(); s.isBusy || firstNumber == 0 || catalog.GetSealedCount() == s.idleSealedCount {
		return
	}
	s.isBusy = true
	previous, certificate := s.Scan, s.Certificate
	Run(s.readers, func(r *Reader) (*pb.RetentionScan, error) { return s.advanceScan(r, previous, certificate) }, func(scan *pb.RetentionScan, err error) {
		delay := environment.CheckPause
		switch {
		case err != nil:
			delay = environment.RetryDelay
		case proto.Equal(scan, previous):
			s.idleSealedCount, s.ballots = catalog.GetSealedCount(), nil
		default:
			s.publishScan(scan)
		}
		s.env.Scheduler.RunAfter(delay, func() {
			s.isBusy = false
			s.ContinueScan()
		})
	})
}

// advanceScan examines at most one stripe, and returns the new state.
func (s *RetentionScanner) advanceScan(r *Reader, previous *pb.RetentionScan, certificate *pb.QuorumCertificate) (*pb.RetentionScan, error) {
	firstNumber, firstIndex := r.Catalog.GetFirstRetained()
	scan := proto.CloneOf(previous)
	if scan == nil || scan.GetCatalogFirstNumber() != firstNumber {
		startIndex := max(firstIndex, previous.GetFirstRetainedIndex())
		scan = &pb.RetentionScan{CatalogFirstNumber: firstNumber, FirstRetainedIndex: startIndex, NextIndex: startIndex}
	}
	if !r.isSealed(scan.NextIndex) || scan.NextIndex-scan.FirstRetainedIndex >= maxOvertakingEntries {
		return scan, nil
	}
	first, err := r.FindSegmentByNumber(firstNumber)
	if err != nil {
		return nil, err
	}
	entries, err := r.GetEntries(scan.NextIndex, min(environment.MaxStepItems, r.Catalog.GetEnd().Index-scan.NextIndex), format.MaxEntryStripeBytes)
	if s.ballots == nil || s.ballots.firstHeight != first.GetFirstHeight() {
		s.ballots = newBallotChecker(s.env, first.GetFirstHeight())
	}
	lacksConfiguration, maxDecodedCount := false, s.ballots.decodedCount+environment.MaxStepItems
	for _, entry := range entries {
		if !r.isExpired(entry) || s.ballots.decodedCount >= maxDecodedCount {
			break
		}
		configurationIndex, _ := format.FindDependencies(entry)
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
	skippedCount := sort.Search(int(r.Catalog.GetEnd().Index-startIndex), func(offset int) bool {
		var entries [][]byte
		if err == nil {
			entries, err = r.GetEntries(startIndex+uint64(offset), 1, 0)
		}
		if err != nil {
			return true
		}
		configurationIndex, _ := format.FindDependencies(entries[0])
		return configurationIndex >= firstIndex || !r.isExpired(entries[0])
	})
	return startIndex + uint64(skippedCount), err
}

func (r *Reader) isExpired(entry []byte) bool { return format.FindTimeMs(entry) < r.GetExpiryTimeMs() }

// GetExpiryTimeMs returns a ledger time that is after that of each entry below GetFirstRetainedIndex.
func (r *Reader) GetExpiryTimeMs() int64 {
	latest := cmp.Or(r.Env.LaterAnchor.Catalog.Load(), &r.Catalog)
	return max(latest.GetLast().GetSealedAtMs(), r.Catalog.GetLast().GetSealedAtMs()) - r.Env.Log.GetArchiveParameters().GetRetentionMs()
}
