package index

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// tableObject is an objstorage.Readable that makes one request for the tail of a table, and one for each window of its blocks.
type tableObject struct {
	table
	bucket objectstore.Bucket
	cache  tableCache
	key    string
	// minReadBytes is the least size of a window that does not end at the tail.
	minReadBytes uint64
	tail, window []byte
	windowOffset uint64
	windowCount  int
}

func (o *tableObject) loadTail() error {
	if o.tail == nil {
		o.tail = o.cache.tails.getJoined(o.tailDigest[:])
	}
	if o.tail != nil {
		return nil
	}
	tail, err := o.bucket.GetRange(o.key, uint64(o.tailOffset), uint64(o.size-o.tailOffset))
	if err != nil {
		return err
	}
	if hashTable(tail) != o.tailDigest {
		return fmt.Errorf("%w: the digest of its tail differs from the manifest's", objectstore.ErrCorruptObject)
	}
	o.tail = tail
	o.cache.tails.addValue(o.tailDigest, tail)
	return nil
}

func (o *tableObject) ReadAt(_ context.Context, buffer []byte, signedOffset int64) error {
	offset, length, tailOffset := uint64(signedOffset), uint64(len(buffer)), uint64(o.tailOffset)
	if offset >= tailOffset {
		copy(buffer, o.tail[offset-tailOffset:])
		return nil
	}
	end := min(offset+length, tailOffset)
	if offset < o.windowOffset || end > o.windowOffset+uint64(len(o.window)) {
		if err := o.loadWindow(offset-offset%pageBytes, min(countPages(max(end, offset+o.minReadBytes))*pageBytes, tailOffset)); err != nil {
			return err
		}
	}
	copy(buffer[copy(buffer, o.window[offset-o.windowOffset:]):], o.tail)
	return nil
}

// loadWindow reads and verifies whole pages.
func (o *tableObject) loadWindow(offset, end uint64) error {
	digests := o.getPageDigests(o.tail)[offset/pageBytes*digestBytes:][:countPages(end-offset)*digestBytes]
	if o.window, o.windowOffset, o.windowCount = o.cache.pages.getJoined(digests), offset, o.windowCount+1; o.window != nil {
		return nil
	}
	window, err := o.bucket.GetRange(o.key, offset, end-offset)
	if err != nil {
		return err
	}
	for page := range slices.Chunk(window, pageBytes) {
		if hashTable(page) != tableDigest(digests) {
			return fmt.Errorf("%w: the digest of a page differs from that in its tail", objectstore.ErrCorruptObject)
		}
		o.cache.pages.addValue(tableDigest(digests), page)
		digests = digests[digestBytes:]
	}
	o.window = window
	return nil
}

func countPages(byteCount uint64) uint64 { return (byteCount + pageBytes - 1) / pageBytes }

// Size excludes the digests of the pages.
func (o *tableObject) Size() int64 {
	return int64(o.size) - int64(countPages(uint64(o.tailOffset))*digestBytes)
}

func (o *tableObject) Close() error { return nil }

func (o *tableObject) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(o))
}

// cursor reads the rows of a run in ascending order. Its methods block.
//
//	State      key      iterator  err
//	at a row   not nil  open      nil
//	suspended  not nil  nil       nil      seekKey opens the table again without a request
//	at the end nil      nil       nil
//	failed     nil      nil       not nil  position is the table that has failed
type cursor struct {
	bucket       objectstore.Bucket
	cache        tableCache
	run          *run
	minReadBytes uint64

	position int
	object   *tableObject
	reader   *sstable.Reader
	iterator sstable.Iterator
	// earlierRequestCount counts the requests for the tables before object.
	earlierRequestCount int

	key     []byte
	indexes []uint64
	err     error
}

func (c *cursor) getTerm() []byte { return c.key[:max(len(c.key)-offsetBytes, 0)] }

// getIndexesFrom returns the row's entries from firstIndex on.
func (c *cursor) getIndexesFrom(firstIndex uint64) []uint64 {
	skippedCount, _ := slices.BinarySearch(c.indexes, firstIndex)
	return c.indexes[skippedCount:]
}

func (c *cursor) countRequests() int {
	if c.object == nil {
		return c.earlierRequestCount
	}
	return c.earlierRequestCount + 1 + c.object.windowCount
}

// seekEntry moves to the first row of term that has an entry from index on, or else to the next term.
func (c *cursor) seekEntry(term string, index uint64) {
	c.seekKey(appendOffset([]byte(term), index-c.run.entries.First))
}

func (c *cursor) seekKey(key []byte) {
	position := c.run.findTable(string(key))
	if position == len(c.run.tables) {
		c.closeTable()
		c.key = nil
		return
	}
	if err := c.openTable(position); err != nil {
		c.setError(err)
	} else if row := c.iterator.SeekGE(key, 0); row != nil {
		c.setRow(row.K.UserKey, row.InPlaceValue())
	} else {
		c.setError(c.iterator.Error())
	}
}

func (c *cursor) advanceRow() {
	if string(c.key) == c.object.lastKey {
		c.seekKey(append(c.key, 0))
	} else if row := c.iterator.Next(); row != nil {
		c.setRow(row.K.UserKey, row.InPlaceValue())
	} else {
		c.setError(c.iterator.Error())
	}
}

func (c *cursor) setRow(key, value []byte) {
	c.key, c.indexes = append(c.key[:0], key...), decodeRow(key, value, c.run.entries.First, c.indexes)
}

// setError takes nil if a table has ended before the last key in its manifest.
func (c *cursor) setError(err error) {
	c.closeTable()
	c.key, c.object, c.err = nil, nil, fmt.Errorf("read %s: %w", c.object.key, cmp.Or(err, objectstore.ErrCorruptObject))
}

func (c *cursor) openTable(position int) (err error) {
	if c.object == nil || position != c.position {
		c.closeTable()
		c.position, c.earlierRequestCount = position, c.countRequests()
		c.object = &tableObject{table: c.run.tables[position], bucket: c.bucket, cache: c.cache, key: c.run.formatTableKey(position), minReadBytes: c.minReadBytes}
	}
	if c.iterator != nil {
		return nil
	}
	if err := c.object.loadTail(); err != nil {
		return err
	}
	if c.reader, err = sstable.NewReader(context.Background(), c.object, sstable.ReaderOptions{}); err != nil {
		return err
	}
	c.iterator, err = c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	return err
}

// closeTable releases the memory that the garbage collector does not manage. Close only repeats an earlier error.
func (c *cursor) closeTable() {
	if c.iterator != nil {
		_ = c.iterator.Close()
	}
	if c.reader != nil {
		_ = c.reader.Close()
	}
	c.iterator, c.reader = nil, nil
}
