package evidence

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/snappy"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// abbreviatedVersion marks a push that omits what its reader computes or has cached. It is never stored.
// It has the sections of packedVersion, but the separate items are empty, and the manifest is a Snappy block
// in which the digests of the joined items are zero.
const abbreviatedVersion = 0x40 | packedVersion

func isAbbreviated(data []byte) bool { return len(data) > 0 && data[0] == abbreviatedVersion }

// abbreviateBundle takes a bundle of packedVersion with a valid manifest.
func abbreviateBundle(packed packedBundle) packedBundle {
	encoded := bytes.Clone(packed.manifest)
	for index, item := range mustCreate(decodeManifest(encoded)).GetItems() {
		if bytes.IndexByte(packed.separateIndexes, byte(index)) < 0 {
			clear(item.GetDigest()) // It shares the memory of encoded.
		}
	}
	packed.version, packed.manifest, packed.items = abbreviatedVersion, snappy.Encode(nil, encoded), make([][]byte, len(packed.items))
	return packed
}

// readExpandedManifestSize returns the size that the manifest of abbreviated data declares, and otherwise 0.
func readExpandedManifestSize(data []byte) uint64 {
	if !isAbbreviated(data) {
		return 0
	}
	size, _ := binary.Uvarint(data[min(packedHeaderSize+lengthPrefixSize, len(data)):])
	return size
}

// parseAbbreviated returns a bundle of packedVersion, whose manifest has its own memory and still lacks the digests.
func parseAbbreviated(data []byte) (packedBundle, error) {
	if size := readExpandedManifestSize(data); size > bundle.MaxManifestBytes {
		return packedBundle{}, fmt.Errorf("manifest has %d bytes, the limit is %d", size, bundle.MaxManifestBytes)
	}
	packed, err := parseSections(data, packedVersion)
	if err != nil {
		return packedBundle{}, err
	}
	if packed.manifest, err = snappy.Decode(nil, packed.manifest); err != nil {
		return packedBundle{}, fmt.Errorf("decompress manifest: %w", err)
	}
	return packed, nil
}

// unpackAbbreviatedBundle is unpackBundle for abbreviatedVersion. manifestDigest covers the computed digests, and so every item.
func (c *codec) unpackAbbreviatedBundle(data, manifestDigest []byte) (*verifiedBundle, contents, error) {
	packed, err := parseAbbreviated(data)
	if err != nil {
		return nil, contents{}, err
	}
	manifest, err := c.parseManifest(packed)
	if err != nil {
		return nil, contents{}, err
	}
	verified := &verifiedBundle{manifest: manifest, packed: packed, heldBytes: uint64(len(data) + len(packed.manifest))}
	unpacked, err := c.unpackItems(verified, fillDigest)
	if err == nil {
		err = checkManifestDigest(packed.manifest, manifestDigest)
	}
	if err != nil {
		return nil, contents{}, err
	}
	return verified, unpacked, nil
}

// fillDigest is an openFunc that writes the digest of content into item, and so into the encoded manifest, whose memory it shares.
func fillDigest(item *pb.Item, content []byte) (signing.Digest, error) {
	digest, secret := bundle.HashContent(content)
	copy(item.GetDigest(), digest[:])
	return secret, nil
}
