package offline

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// storedSupplement is the part of one supplement that covers a run.
type storedSupplement struct {
	read.ReceivedRow
	code supplementformat.Code
}

// decodeFromSupplements returns the run, or nil. It requires that all rows have been received.
func (f *offlineFetch) decodeFromSupplements(env *environment.Environment, stores []*OfflineStore) *format.DecodedRun {
	results := make(chan []storedSupplement, len(stores))
	for _, store := range stores {
		go func() { results <- f.readSupplements(env, store) }()
	}
	byValidatorCount := map[int][]read.ReceivedRow{}
	for range stores {
		for _, supplement := range <-results {
			validatorCount := supplement.code.Committee.GetShardCount()
			byValidatorCount[validatorCount] = append(byValidatorCount[validatorCount], supplement.ReceivedRow)
			if decoded := f.DecodeWithSupplements(supplement.code, f.received, byValidatorCount[validatorCount]); decoded != nil {
				return decoded
			}
		}
	}
	return nil
}

// readSupplements omits what it cannot read, because readRows has reported the errors of store. It reads no mutable field of f.
func (f *offlineFetch) readSupplements(env *environment.Environment, store *OfflineStore) (supplements []storedSupplement) {
	keys, _ := store.listDirectory(format.FormatDirectoryKey(f.logID, f.Segment.GetNumber()))
	prefix := supplementformat.FormatPrefix(f.logID, f.Segment.GetNumber(), format.GetHeaderRoot(f.Segment))
	for position, _ := slices.BinarySearch(keys, prefix); position < len(keys) && strings.HasPrefix(keys[position], prefix); position++ {
		var validatorCount, validator int
		_, err := fmt.Sscanf(keys[position][len(prefix):], "%d-%d\n", &validatorCount, &validator)
		if err != nil || validator < 0 || validator >= validatorCount || validatorCount > validatorset.MaxValidators {
			continue
		}
		code, err := env.GetSupplementCode(f.Segment, validatorCount)
		if err != nil || code.RowCount == 0 {
			continue
		}
		stored, _ := code.LocateRange(f.GetByteRange())
		data, err := retryRequest(store, func() ([]byte, error) {
			return store.Bucket.GetRange(keys[position], stored.First, stored.End-stored.First)
		})
		if err == nil {
			supplements = append(supplements, storedSupplement{read.ReceivedRow{Peer: validator, ShardIndex: validator, Data: data}, code})
		}
	}
	return supplements
}
