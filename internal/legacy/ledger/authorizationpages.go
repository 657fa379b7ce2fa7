package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
)

const (
	pageIndexCount  = 1 << 16
	pageHeaderBytes = 8
	pageBitmapBytes = pageIndexCount / 8
	// pageRecordBytes holds a 16-bit offset in the page and a 24-bit group number, both big-endian.
	pageRecordBytes = 5
)

// authorizationPage covers pageIndexCount consecutive entries. Its buckets are used in place, so a restore builds no index.
type authorizationPage struct {
	// records has the page number, and then one record per authorization in ascending order.
	records bucket
	// claimed has one bit per entry, and then the fingerprints of the holders.
	// It is a part of its own, so that a late claim causes no hashing of the records.
	claimed bucket
}

func (p *authorizationPage) getNumber() uint64 { return binary.BigEndian.Uint64(p.records.data) }

func (p *authorizationPage) getEndIndex() uint64 { return (p.getNumber() + 1) * pageIndexCount }

// searchRecord returns the byte offset at which the record of index is or belongs.
func (p *authorizationPage) searchRecord(index uint64) (byteOffset int, isFound bool) {
	records := p.records.data[pageHeaderBytes:]
	number, isFound := sort.Find(len(records)/pageRecordBytes, func(number int) int {
		return cmp.Compare(uint16(index), binary.BigEndian.Uint16(records[number*pageRecordBytes:]))
	})
	return pageHeaderBytes + number*pageRecordBytes, isFound
}

// prepareOverwrite copies the bytes of a bucket if a snapshot shares them.
func prepareOverwrite(b *bucket) {
	if b.hashedLength != 0 {
		b.data, b.hashedLength = slices.Clone(b.data), 0
	}
}

// authorizationPages maps entry indexes to group numbers and claim bits. It is in ascending order.
type authorizationPages []*authorizationPage

func (pages authorizationPages) searchPage(index uint64) (int, bool) {
	return slices.BinarySearchFunc(pages, index/pageIndexCount, func(page *authorizationPage, number uint64) int { return cmp.Compare(page.getNumber(), number) })
}

func (pages *authorizationPages) getOrCreatePage(index uint64, nowMs int64) *authorizationPage {
	position, isFound := pages.searchPage(index)
	if !isFound {
		*pages = slices.Insert(*pages, position, &authorizationPage{
			records: bucket{data: binary.BigEndian.AppendUint64(nil, index/pageIndexCount), usedAtMs: nowMs},
			claimed: bucket{data: make([]byte, pageBitmapBytes)},
		})
	}
	return (*pages)[position]
}

// findEntry returns the group number 0 for an entry without a record.
func (pages authorizationPages) findEntry(index uint64) (groupNumber int, isClaimed bool) {
	position, isFound := pages.searchPage(index)
	if !isFound {
		return 0, false
	}
	page := pages[position]
	if byteOffset, isFound := page.searchRecord(index); isFound {
		groupNumber = int(binary.BigEndian.Uint32(page.records.data[byteOffset+1:]) & (1<<24 - 1))
	}
	return groupNumber, page.claimed.data[index%pageIndexCount/8]&(1<<(index%8)) != 0
}

func (pages *authorizationPages) setGroup(index uint64, groupNumber int, nowMs int64) {
	page := pages.getOrCreatePage(index, nowMs)
	start, isFound := page.searchRecord(index)
	if start < len(page.records.data) {
		prepareOverwrite(&page.records)
	} else {
		page.records.usedAtMs = nowMs
	}
	end := start
	if isFound {
		end += pageRecordBytes
	}
	page.records.data = slices.Replace(page.records.data, start, end, byte(index>>8), byte(index), byte(groupNumber>>16), byte(groupNumber>>8), byte(groupNumber))
}

func (pages *authorizationPages) markClaimed(index uint64, nowMs int64) {
	claimed := &pages.getOrCreatePage(index, nowMs).claimed
	prepareOverwrite(claimed)
	claimed.data[index%pageIndexCount/8] |= 1 << (index % 8)
}

func (pages authorizationPages) listBuckets() []*bucket {
	var buckets []*bucket
	for _, page := range pages {
		buckets = append(buckets, &page.records, &page.claimed)
	}
	return buckets
}

// restoreBucket takes the results of listBuckets in order.
func (pages *authorizationPages) restoreBucket(b bucket) error {
	if count := len(*pages); count > 0 && (*pages)[count-1].claimed.data == nil {
		if len(b.data) < pageBitmapBytes || (len(b.data)-pageBitmapBytes)%holderFingerprintBytes != 0 {
			return fmt.Errorf("claim part has %d bytes, expected %d plus a multiple of %d", len(b.data), pageBitmapBytes, holderFingerprintBytes)
		}
		(*pages)[count-1].claimed = b
		return nil
	}
	if len(b.data) < pageHeaderBytes || (len(b.data)-pageHeaderBytes)%pageRecordBytes != 0 {
		return fmt.Errorf("authorization page has %d bytes, expected %d plus a multiple of %d", len(b.data), pageHeaderBytes, pageRecordBytes)
	}
	*pages = append(*pages, &authorizationPage{records: b})
	return nil
}
