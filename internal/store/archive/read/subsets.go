package read

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/erasure"
)

// bytesPerDraw bytes of rows take about as long to decode and hash as one subset of fingerprints to complete.
const bytesPerDraw = 32 << 10

// subsetSearch holds what drawRows remembers between the attempts of a Fetch.
type subsetSearch struct {
	// fingerprints is keyed by the first byte of a row's data.
	fingerprints map[*byte][]byte
	seed         [32]byte
	// triedCodewords holds the concatenated fingerprints of the data rows.
	triedCodewords map[string]bool
}

// drawRows shuffles rows, whose first t+1 shards are then decoded. For a large run it repeats that until a further
// row lies on their codeword, which it tests on fingerprints. So if t+2 rows are correct, the time of the search does
// not depend on the run's size. Otherwise the last shuffle counts, and the search takes at most twice as long.
func (f *Fetch) drawRows(rows []ReceivedRow, attemptBytes uint64) {
	shuffleRows(f.Random, rows)
	for drawCount := attemptBytes / bytesPerDraw; drawCount > 0 && !f.isNewConfirmedCodeword(rows); drawCount-- {
		shuffleRows(f.Random, rows)
	}
}

func (f *Fetch) isNewConfirmedCodeword(rows []ReceivedRow) bool {
	s, reduced := &f.subsets, slices.Clone(rows)
	if s.fingerprints == nil {
		s.fingerprints, s.triedCodewords = map[*byte][]byte{}, map[string]bool{}
		binary.BigEndian.PutUint64(s.seed[:], f.Random.Uint64())
	}
	for position, row := range rows {
		if s.fingerprints[&row.Data[0]] == nil {
			s.fingerprints[&row.Data[0]] = erasure.ComputeFingerprint(s.seed, row.Data)
		}
		reduced[position].Data = s.fingerprints[&row.Data[0]]
	}
	selected := SelectRows(f.Layout.Coder, reduced)
	codeword := slices.Clone(selected)
	if f.Layout.CompleteRows(codeword) != nil || !slices.ContainsFunc(reduced, func(row ReceivedRow) bool {
		return selected[row.ShardIndex] == nil && bytes.Equal(row.Data, codeword[row.ShardIndex])
	}) {
		return false
	}
	key := string(bytes.Join(codeword[:f.Layout.GetDataShardCount()], nil))
	isNew := !s.triedCodewords[key]
	s.triedCodewords[key] = true
	return isNew
}
