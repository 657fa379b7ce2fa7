package evidence

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	packedHeaderSize = 1 + 8
	lengthPrefixSize = 4
	// maxPackedOverhead bounds the bytes of a packed bundle that are not item content.
	maxPackedOverhead = packedHeaderSize + (1+bundle.MaxItems)*lengthPrefixSize + bundle.MaxManifestBytes
)

// packedBundle is the parsed form of the bytes that are pushed, pulled and erasure-coded:
//
//	version (1 byte) | contentSize (8) | length (4), manifest | length (4), item | length (4), item | ...
//
// Integers are big-endian, so parsing and marshaling are inverse. An item is its content if it has the size
// that the manifest states, omitted if it is empty, and otherwise a zstd frame.
type packedBundle struct {
	// contentSize is the sum of the manifest's sizes. It lets a receiver reserve memory before it parses anything.
	contentSize uint64
	manifest    []byte
	items       [][]byte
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
	if len(data) < packedHeaderSize || data[0] != signing.FormatVersion {
		return packedBundle{}, fmt.Errorf("packed bundle of %d bytes has no header of version %d", len(data), signing.FormatVersion)
	}
	sections := make([][]byte, 0, 12)
	for remaining := data[packedHeaderSize:]; len(remaining) > 0; {
		if len(sections) > bundle.MaxItems {
			return packedBundle{}, fmt.Errorf("packed bundle has more than %d items", bundle.MaxItems)
		}
		if len(remaining) < lengthPrefixSize || uint64(binary.BigEndian.Uint32(remaining)) > uint64(len(remaining)-lengthPrefixSize) {
			return packedBundle{}, fmt.Errorf("section %d of the packed bundle is truncated", len(sections))
		}
		end := lengthPrefixSize + int(binary.BigEndian.Uint32(remaining))
		sections = append(sections, remaining[lengthPrefixSize:end:end])
		remaining = remaining[end:]
	}
	if len(sections) == 0 {
		return packedBundle{}, errors.New("packed bundle has no manifest")
	}
	if len(sections[0]) > bundle.MaxManifestBytes {
		return packedBundle{}, fmt.Errorf("manifest has %d bytes, the limit is %d", len(sections[0]), bundle.MaxManifestBytes)
	}
	return packedBundle{contentSize: readContentSize(data), manifest: sections[0], items: sections[1:]}, nil
}

func (p packedBundle) getSize() int {
	size := packedHeaderSize + lengthPrefixSize + len(p.manifest)
	for _, item := range p.items {
		size += lengthPrefixSize + len(item)
	}
	return size
}

func (p packedBundle) marshal() []byte { return p.appendEncoding(make([]byte, 0, p.getSize())) }

func (p packedBundle) appendEncoding(data []byte) []byte {
	data = append(data, signing.FormatVersion)
	data = binary.BigEndian.AppendUint64(data, p.contentSize)
	data = appendSection(data, p.manifest)
	for _, item := range p.items {
		data = appendSection(data, item)
	}
	return data
}

func appendSection(data, section []byte) []byte {
	return append(binary.BigEndian.AppendUint32(data, uint32(len(section))), section...)
}
