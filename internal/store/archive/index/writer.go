package index

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// A row of a table lists up to maxRowEntries entries of one term:
//
//	key   = term | offset of the last entry in the run (offsetBytes, big-endian)
//	value = the distance from each entry to the one before it, the last entry first (uvarint...)
//
// So a seek to a term and an offset finds the first row that has an entry from that offset on.
const (
	// offsetBytes suffices for maxRunSegments segments of 65,536 entries.
	offsetBytes   = 5
	maxRowEntries = 512
	// maxTableBytes of keys and values end a table. A lookup reads its tail, of about 9 KB, and the pages of one block.
	maxTableBytes   = 8 << 20
	blockBytes      = 64 << 10
	restartInterval = 128
	// An object is an sstable followed by the digest of each pageBytes of its data blocks, whose own checksums can be forged.
	pageBytes = 32 << 10
	// Below minCompressedBytes, the setup of a Zstandard encoder costs more than the rest of a table.
	minCompressedBytes = 16 << 10
)

func appendOffset(key []byte, offset uint64) []byte {
	return binary.BigEndian.AppendUint32(append(key, byte(offset>>32)), uint32(offset))
}

// decodeRow appends the row's entry indexes, in ascending order, to indexes[:0].
func decodeRow(key, value []byte, firstIndex uint64, indexes []uint64) []uint64 {
	offset := key[len(key)-offsetBytes:]
	index := firstIndex + uint64(offset[0])<<32 + uint64(binary.BigEndian.Uint32(offset[1:]))
	indexes = append(indexes[:0], index)
	for distance, size := binary.Uvarint(value); size > 0; distance, size = binary.Uvarint(value) {
		index, value = index-distance, value[size:]
		indexes = append(indexes, index)
	}
	slices.Reverse(indexes)
	return indexes
}

// runWriter encodes and uploads a run. Its output depends only on the terms and entries, not on the calls that added them,
// so validators with different histories of merges store the same tables.
type runWriter struct {
	run           *run
	manifests     manifestSigner
	maxTableBytes int
	// term and indexes are the open row.
	term    []byte
	indexes []uint64
	// rows has the keys and values of the open table, and rowEnds the end of each.
	rows    []byte
	rowEnds []uint32
	// unsent holds the objects of the last tables of run.
	unsent [][]byte
	// err is the first error of an encoding.
	err error
}

// addEntries takes ascending terms and, for each term, ascending indexes.
func (w *runWriter) addEntries(term []byte, indexes ...uint64) {
	if string(term) != string(w.term) {
		w.closeRow()
		w.term = append(w.term[:0], term...)
	}
	for _, index := range indexes {
		if w.indexes = append(w.indexes, index); len(w.indexes) == maxRowEntries {
			w.closeRow()
		}
	}
}

func (w *runWriter) closeRow() {
	last := len(w.indexes) - 1
	if last < 0 {
		return
	}
	w.rows = appendOffset(append(w.rows, w.term...), w.indexes[last]-w.run.entries.First)
	keyEnd := len(w.rows)
	for ; last > 0; last-- {
		w.rows = binary.AppendUvarint(w.rows, w.indexes[last]-w.indexes[last-1])
	}
	if w.indexes, w.rowEnds = w.indexes[:0], append(w.rowEnds, uint32(keyEnd), uint32(len(w.rows))); len(w.rows) >= w.maxTableBytes {
		w.closeTable()
	}
}

func (w *runWriter) closeTable() {
	if len(w.rows) > 0 && w.err == nil {
		w.err = w.encodeTable()
	}
	w.rows, w.rowEnds = w.rows[:0], w.rowEnds[:0]
}

func (w *runWriter) encodeTable() (err error) {
	var output objstorage.MemObj
	compression := sstable.ZstdCompression
	if len(w.rows) < minCompressedBytes {
		compression = sstable.SnappyCompression
	}
	encoder := sstable.NewWriter(&output, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev2, Compression: compression, BlockSize: blockBytes, BlockRestartInterval: restartInterval, IndexBlockSize: math.MaxInt32,
	})
	var key []byte
	for start, ends := uint32(0), w.rowEnds; len(ends) > 0 && err == nil; start, ends = ends[1], ends[2:] {
		key = w.rows[start:ends[0]]
		err = encoder.Set(key, w.rows[ends[0]:ends[1]])
	}
	if err = cmp.Or(err, encoder.Close()); err != nil {
		return err
	}
	metadata, err := encoder.Metadata()
	if err != nil {
		return err
	}
	object, tailOffset := output.Data(), metadata.Properties.DataSize
	for page := range slices.Chunk(object[:tailOffset], pageBytes) {
		digest := hashTable(page)
		object = append(object, digest[:]...)
	}
	w.run.tables = append(w.run.tables, table{string(key), hashTable(object), hashTable(object[tailOffset:]), uint32(len(object)), uint32(tailOffset)})
	w.unsent = append(w.unsent, object)
	return nil
}

// uploadTables blocks. A failed call can be repeated.
func (w *runWriter) uploadTables(bucket objectstore.Bucket) error {
	for ; len(w.unsent) > 0; w.unsent = slices.Delete(w.unsent, 0, 1) {
		if err := bucket.Put(w.run.formatTableKey(len(w.run.tables)-len(w.unsent)), w.unsent[0]); err != nil {
			return err
		}
	}
	return w.err
}

// finishRun uploads the remaining tables, and then the manifest. It blocks. A failed call can be repeated.
func (w *runWriter) finishRun(bucket objectstore.Bucket) error {
	w.closeRow()
	w.closeTable()
	if err := w.uploadTables(bucket); err != nil {
		return err
	}
	return bucket.Put(formatManifestKey(w.run.directoryKey), w.manifests.signManifest(w.run))
}
