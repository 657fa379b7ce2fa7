package export

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	digestColumn = "digest"
	// candidateBatchSize is the number of candidates that are fetched at once.
	candidateBatchSize = 256
	// lookupCost is the number of consecutive entries that cost as much as the receipt of one.
	lookupCost = 24
)

// Selector finds the entries of a part that its caller must read from the log. It runs concurrently for several parts.
type Selector func(ctx context.Context, scan *partScan) error

// partScan is the selection from one part.
type partScan struct {
	part
	directory string
	manifest  *partManifest
	decisions *parquet.File
	// requested is the range of the whole search.
	requested part
	indexes   []uint64
}

func (s *partScan) isRequested(index uint64) bool {
	return s.requested.firstIndex <= index && index < s.requested.endIndex
}

func (s *partScan) addCandidate(index uint64) {
	if s.isRequested(index) {
		s.indexes = append(s.indexes, index)
	}
}

// NewCandidateReader returns a reader that skips the entries which the export in directory has and selectEntries does not select.
// It reads all other entries from the log, so an export with gaps only takes longer. Every entry that it yields is verified.
// It trusts only the parts that the cluster's client has signed, and passes a note on the others to printNote.
func NewCandidateReader(directory string, selectEntries Selector, printNote func(string) error) audit.EntryReader {
	return func(searched audit.LogRange, ctx context.Context, cluster *client.Client, handleEntry func(*verify.Decision) error) error {
		requested := part{searched.FirstIndex, searched.GetEndIndex()}
		parts, err := listParts(directory, requested.firstIndex, requested.endIndex)
		if err != nil {
			return fmt.Errorf("read the export: %w", err)
		}
		if len(parts) > 0 {
			if err := parts[len(parts)-1].checkHistory(ctx, cluster, directory, searched.Timeout); err != nil {
				return err
			}
		}
		indexes, signedParts, err := scanParts(ctx, directory, cluster.GetLog().ID.String(), newSignFunc(ctx, cluster), parts, requested, selectEntries)
		if err == nil && len(signedParts) < len(parts) {
			err = printNote(fmt.Sprintf("%d of the export's %d parts lack this client's signature, so their entries are read from the log", len(parts)-len(signedParts), len(parts)))
		}
		if err != nil {
			return err
		}
		for _, gap := range listGaps(searched, signedParts) {
			earlierCount, _ := slices.BinarySearch(indexes, gap.FirstIndex)
			if err := fetchCandidates(ctx, cluster, searched, indexes[:earlierCount], handleEntry); err != nil {
				return err
			}
			if err := gap.ReadEntries(ctx, cluster, handleEntry); err != nil {
				return err
			}
			indexes = indexes[earlierCount:]
		}
		return fetchCandidates(ctx, cluster, searched, indexes, handleEntry)
	}
}

// scanParts returns the distinct candidates in ascending order, and the parts that they cover: those with a signature of sign.
func scanParts(ctx context.Context, directory, logID string, sign signFunc, parts []part, requested part, selectEntries Selector) ([]uint64, []part, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	indexesByPart, signedParts := make([][]uint64, len(parts)), make([]part, len(parts))
	for offset, p := range parts {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			manifest, err := p.readManifest(directory)
			if err != nil {
				return err
			}
			return p.openDecisions(directory, logID, manifest, func(file *parquet.File) error {
				if isSigned, err := manifest.isSignedBy(sign); !isSigned {
					return err
				}
				signedParts[offset] = p
				scan := &partScan{part: p, directory: directory, manifest: manifest, decisions: file, requested: requested}
				err := selectEntries(ctx, scan)
				slices.Sort(scan.indexes)
				indexesByPart[offset] = slices.Compact(scan.indexes)
				return err
			})
		})
	}
	err := group.Wait()
	return slices.Concat(indexesByPart...), slices.DeleteFunc(signedParts, func(p part) bool { return p == part{} }), err
}

func fetchCandidates(ctx context.Context, cluster *client.Client, searched audit.LogRange, indexes []uint64, handleEntry func(*verify.Decision) error) error {
	for batch := range slices.Chunk(indexes, candidateBatchSize) {
		if span := batch[len(batch)-1] - batch[0] + 1; span < lookupCost*uint64(len(batch)-1) {
			dense := audit.LogRange{FirstIndex: batch[0], Count: span, Timeout: searched.Timeout}
			if err := dense.ReadEntries(ctx, cluster, func(decision *verify.Decision) error {
				if _, isCandidate := slices.BinarySearch(batch, decision.Index); !isCandidate {
					return nil
				}
				return handleEntry(decision)
			}); err != nil {
				return err
			}
			continue
		}
		batchCtx, cancel := context.WithTimeout(ctx, searched.Timeout)
		decisions, err := cluster.WaitByIndexes(batchCtx, batch)
		if cancel(); err != nil {
			return fmt.Errorf("fetch the candidates from entry %d on: %w", batch[0], err)
		}
		for _, decision := range decisions {
			if err := handleEntry(decision); err != nil {
				return err
			}
		}
	}
	return nil
}

// SelectByItem selects the decisions that have one of the items, and those whose manifest the export could not read.
func SelectByItem(itemDigests [][]byte) Selector {
	isSelected := map[string]bool{}
	for _, digest := range itemDigests {
		isSelected[string(digest)] = true
	}
	return func(_ context.Context, scan *partScan) error {
		if err := scan.addUnlistedEntries(); err != nil {
			return err
		}
		return scan.openTable(scan.directory, itemsFile, scan.manifest, func(items *parquet.File) error {
			for _, group := range items.RowGroups() {
				if err := scan.addItemMatches(group, isSelected); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

func (s *partScan) addUnlistedEntries() error {
	type row struct {
		Index    uint64 `parquet:"entry_index"`
		Evidence string `parquet:"evidence"`
	}
	if count, _ := s.decisions.Lookup(unlistedCountKey); count == "0" {
		return nil
	}
	return scanRows(parquet.MultiRowGroup(s.decisions.RowGroups()...), func(decision *row) error {
		if isUnlisted(decision.Evidence) {
			s.addCandidate(decision.Index)
		}
		return nil
	})
}

func (s *partScan) addItemMatches(group parquet.RowGroup, isSelected map[string]bool) error {
	type row struct {
		Index  uint64   `parquet:"entry_index"`
		Digest [32]byte `parquet:"digest"`
	}
	column, isFound := group.Schema().Lookup(digestColumn)
	if !isFound || group.ColumnChunks()[column.ColumnIndex].BloomFilter() == nil {
		return fmt.Errorf("it has no Bloom filter of column %s, so 'declog export' did not write it", digestColumn)
	}
	for digest := range isSelected {
		if mayContain, err := group.ColumnChunks()[column.ColumnIndex].BloomFilter().Check(parquet.FixedLenByteArrayValue([]byte(digest))); err != nil {
			return err
		} else if mayContain {
			return scanRows(group, func(item *row) error {
				if isSelected[string(item.Digest[:])] {
					s.addCandidate(item.Index)
				}
				return nil
			})
		}
	}
	return nil
}

// SelectForRecount selects the commits that may not pass without exclusion, and adds the number of the other commits to passCount.
// It calls getDecision for one decision of each commit rule.
func SelectForRecount(exclusion *audit.Exclusion, getDecision func(context.Context, uint64) (*verify.Decision, error), passCount *atomic.Uint64) Selector {
	var checksByRule sync.Map
	getCheck := func(ctx context.Context, key ruleKey, index uint64) (audit.TallyCheck, error) {
		fetchCheck, _ := checksByRule.LoadOrStore(key, sync.OnceValues(func() (audit.TallyCheck, error) {
			decision, err := getDecision(ctx, index)
			if err != nil {
				return nil, fmt.Errorf("entry %d: %w", index, err)
			}
			return exclusion.NewTallyCheck(decision), nil
		}))
		return fetchCheck.(func() (audit.TallyCheck, error))()
	}
	committed := audit.FormatEnum(pb.Outcome_OUTCOME_COMMITTED)
	return func(ctx context.Context, scan *partScan) error {
		checks, partPassCount := map[ruleKey]audit.TallyCheck{}, uint64(0)
		defer func() { passCount.Add(partPassCount) }()
		return scanRows(parquet.MultiRowGroup(scan.decisions.RowGroups()...), func(row *tallyColumns) (err error) {
			if row.Outcome != committed || !scan.isRequested(row.Index) {
				return nil
			}
			passes := checks[row.ruleKey]
			if passes == nil {
				if passes, err = getCheck(ctx, row.ruleKey, row.Index); err != nil {
					return err
				}
				checks[row.ruleKey] = passes
			}
			endorsers, endorsersErr := validatorset.Decode(row.Endorsers, validatorset.MaxValidators)
			rejecters, rejectersErr := validatorset.Decode(row.Rejecters, validatorset.MaxValidators)
			if endorsersErr == nil && rejectersErr == nil && passes(endorsers, rejecters) {
				partPassCount++
			} else {
				scan.addCandidate(row.Index)
			}
			return nil
		})
	}
}
