package evidence

import (
	"encoding/binary"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
)

const (
	// packedVersion is the version that an ingress writes. Version 1 has no joined section.
	packedVersion    = 2
	packedHeaderSize = 1 + 8
	lengthPrefixSize = 4
	// maxPackedOverhead bounds the bytes of a packed bundle that are not item content.
	maxPackedOverhead = packedHeaderSize + (3+bundle.MaxItems)*lengthPrefixSize + bundle.MaxItems + bundle.MaxManifestBytes
)

// packedBundle is the parsed form of the bytes that are pushed, pulled and erasure-coded:
//
//	version (1 byte) | contentSize (8) | manifest | separateIndexes | joined | item | item | ...
//
// Each section has a length prefix of 4 bytes. Integers are big-endian, so parsing and marshaling are inverse.
// A section of content is that content if it has the size that the manifest implies, and otherwise a zstd frame.
type packedBundle struct {
	version byte
	// contentSize is the sum of the manifest's sizes. It lets a receiver reserve memory before it parses anything.
	contentSize uint64
	manifest    []byte
	// separateIndexes holds the ascending manifest indexes of items. Version 1 does not encode it, and lists every item.
	separateIndexes []byte
	// joined is the concatenation of all other items. One frame compresses small items too, and has one set of entropy tables.
	joined []byte
	// items are packed separately so that a push can omit those that the receiver has cached. An omitted one is empty.
	items [][]byte
}

// readContentSize returns the content size that data declares, or 0 if data has no header.
func readContentSize(data []byte) uint64 {
	if len(data) < packedHeaderSize {
		return 0
	}
	return binary.BigEndian.Uint64(data[1:])
}

// parsePacked checks the framing only. The result shares the memory of data.
func parsePacked(data []byte) (packedBundle, error) {
	if len(data) == 0 || data[0] == 0 || data[0] > packedVersion {
		return packedBundle{}, fmt.Errorf("packed bundle of %d bytes has no header of version 1 to %d", len(data), packedVersion)
	}
	return parseSections(data, data[0])
}

// parseSections is parsePacked for data that has the sections of version.
func parseSections(data []byte, version byte) (packedBundle, error) {
	if len(data) < packedHeaderSize {
		return packedBundle{}, fmt.Errorf("packed bundle of %d bytes has no header", len(data))
	}
	packed := packedBundle{version: version, contentSize: readContentSize(data)}
	leadingCount := packed.countLeadingSections()
	sections := make([][]byte, 0, 8)
	for remaining := data[packedHeaderSize:]; len(remaining) > 0; {
		if len(sections) == leadingCount+bundle.MaxItems {
			return packedBundle{}, fmt.Errorf("packed bundle has more than %d items", bundle.MaxItems)
		}
		if len(remaining) < lengthPrefixSize || uint64(binary.BigEndian.Uint32(remaining)) > uint64(len(remaining)-lengthPrefixSize) {
			return packedBundle{}, fmt.Errorf("section %d of the packed bundle is truncated", len(sections))
		}
		end := lengthPrefixSize + int(binary.BigEndian.Uint32(remaining))
		sections = append(sections, remaining[lengthPrefixSize:end:end])
		remaining = remaining[end:]
	}
	if len(sections) < leadingCount {
		return packedBundle{}, fmt.Errorf("packed bundle has %d sections, expected at least %d", len(sections), leadingCount)
	}
	if len(sections[0]) > bundle.MaxManifestBytes {
		return packedBundle{}, fmt.Errorf("manifest has %d bytes, the limit is %d", len(sections[0]), bundle.MaxManifestBytes)
	}
	packed.manifest, packed.items = sections[0], sections[leadingCount:]
	if packed.version == 1 {
		for index := range packed.items {
			packed.separateIndexes = append(packed.separateIndexes, byte(index))
		}
	} else {
		packed.separateIndexes, packed.joined = sections[1], sections[2]
	}
	return packed, nil
}

// countLeadingSections returns the number of sections before the items.
func (p packedBundle) countLeadingSections() int {
	if p.version == 1 {
		return 1
	}
	return 3
}

func (p packedBundle) getSize() int {
	return packedHeaderSize + getSectionsSize([][]byte{p.manifest, p.separateIndexes, p.joined}[:p.countLeadingSections()]) + getSectionsSize(p.items)
}

func getSectionsSize(sections [][]byte) (size int) {
	for _, section := range sections {
		size += lengthPrefixSize + len(section)
	}
	return size
}

func (p packedBundle) marshal() []byte { return p.appendEncoding(make([]byte, 0, p.getSize())) }

func (p packedBundle) appendEncoding(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(append(data, p.version), p.contentSize)
	return appendSections(appendSections(data, [][]byte{p.manifest, p.separateIndexes, p.joined}[:p.countLeadingSections()]), p.items)
}

func appendSections(data []byte, sections [][]byte) []byte {
	for _, section := range sections {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(section))), section...)
	}
	return data
}
