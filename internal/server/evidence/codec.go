package evidence

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var errItemOmitted = errors.New("packed bundle omits an item")

// codec converts between bundles and packed bytes. It is safe for concurrent use.
type codec struct {
	maxBundleBytes uint64
	cache          *itemCache
}

// verifiedBundle is the packed form of a bundle that matches its manifest digest. It is immutable.
type verifiedBundle struct {
	// manifest is nil in heldBundle.resident, because it has more pointers than all else that a pending attempt keeps.
	manifest *pb.Manifest
	// packed has all items. Only re-encoding shows that it is what a shard root commits to.
	packed packedBundle
	// complete is packed.marshal(), or nil if the push was abbreviated.
	complete []byte
	// salt is nil only for an attempt from before version 6, or from a faulty ingress.
	salt []byte
	// heldBytes is the memory that the value keeps alive, cached items included.
	heldBytes uint64
}

// contents is the readable form of a verifiedBundle.
type contents struct {
	bundle *bundle.Bundle
	// buffer holds the decompressed items. It may be nil.
	buffer *[]byte
	// heldBytes is the memory that the value keeps alive in addition to that of its verifiedBundle.
	heldBytes uint64
}

func (v *verifiedBundle) getPackedBytes() []byte {
	if v.complete != nil {
		return v.complete
	}
	return v.packed.marshal()
}

// packBundle returns b in packed form, and the bytes to push, which are usually abbreviated.
func (c *codec) packBundle(b *bundle.Bundle) (verified *verifiedBundle, pushed []byte) {
	packed := packedBundle{version: packedVersion, contentSize: b.GetSize(), manifest: signing.Marshal(b.Manifest)}
	joinedItems := make([][]byte, 0, len(b.Contents))
	for index, item := range b.Manifest.GetItems() {
		digest := signing.Digest(item.GetDigest())
		cached, isCached := c.cache.findItem(digest, item.GetSize())
		if cached.hitCount > omissionHitCount {
			packed.separateIndexes, packed.items = append(packed.separateIndexes, byte(index)), append(packed.items, cached.getPacked())
			continue
		}
		if joinedItems = append(joinedItems, b.Contents[index]); !isCached {
			c.cache.observeItem(digest, b.Contents[index])
		}
	}
	verified = &verifiedBundle{manifest: b.Manifest, complete: marshalWithJoined(packed, joinedItems)}
	verified.packed, verified.heldBytes = mustCreate(parsePacked(verified.complete)), uint64(len(verified.complete))
	packed = abbreviateBundle(verified.packed)
	// A small saving is not worth a second copy at each checker and the risk of a cache miss.
	if savedSize := len(verified.complete) - packed.getSize(); savedSize < len(verified.complete)/16 {
		return verified, verified.complete
	}
	return verified, packed.marshal()
}

// marshalWithJoined returns the encoding of packed, with joinedItems as its joined section.
func marshalWithJoined(packed packedBundle, joinedItems [][]byte) []byte {
	if packed.contentSize > maxPooledSize {
		return marshalLargeBundle(packed, joinedItems)
	}
	joinedBuffer, frameBuffer := acquireBuffer(int(packed.contentSize)), acquireBuffer(int(packed.contentSize))
	defer recycleBuffer(joinedBuffer)
	defer recycleBuffer(frameBuffer)
	joined := (*joinedBuffer)[:0]
	for _, item := range joinedItems {
		joined = append(joined, item...)
	}
	packed.joined = packContent(joined, (*frameBuffer)[:0])
	return packed.marshal()
}

// marshalLargeBundle joins the items within the uncompressed encoding, so that an incompressible bundle is copied only once.
func marshalLargeBundle(packed packedBundle, joinedItems [][]byte) []byte {
	packed.joined = nil
	leading, joinedSize := packed, 0
	leading.items = nil
	for _, item := range joinedItems {
		joinedSize += len(item)
	}
	data := leading.appendEncoding(make([]byte, 0, packed.getSize()+joinedSize))
	binary.BigEndian.PutUint32(data[len(data)-lengthPrefixSize:], uint32(joinedSize))
	for _, item := range joinedItems {
		data = append(data, item...)
	}
	if joined := data[len(data)-joinedSize:]; isCompressible(joined) {
		packed.joined = packContent(joined, nil)
		return packed.marshal()
	}
	return appendSections(data, packed.items)
}

// unpackBundle verifies untrusted packed bytes against manifestDigest. It takes omitted items from the cache,
// or returns errItemOmitted. Uncompressed items share the memory of data.
func (c *codec) unpackBundle(data, manifestDigest []byte) (*verifiedBundle, contents, error) {
	if isAbbreviated(data) {
		return c.unpackAbbreviatedBundle(data, manifestDigest)
	}
	packed, err := parsePacked(data)
	if err != nil {
		return nil, contents{}, err
	}
	manifest, err := c.verifyManifest(packed, manifestDigest)
	if err != nil {
		return nil, contents{}, err
	}
	verified := &verifiedBundle{manifest: manifest, packed: packed, complete: data, heldBytes: uint64(len(data))}
	unpacked, err := c.unpackItems(verified, bundle.OpenContent)
	if err != nil {
		return nil, contents{}, err
	}
	return verified, unpacked, nil
}

// openFunc binds content to item, and returns the secret of bundle.HashContent.
type openFunc func(item *pb.Item, content []byte) (signing.Digest, error)

func (c *codec) unpackItems(verified *verifiedBundle, open openFunc) (contents, error) {
	unpacked := verified.newContents()
	err := c.resolveCachedItems(verified, &unpacked)
	if err == nil {
		err = verified.decodeRemainingItems(&unpacked, c.cache, open)
	}
	return unpacked, err
}

// unpackStoredBundle is unpackBundle for bytes that a shard root commits to, which must not depend on any cache.
func (c *codec) unpackStoredBundle(data, manifestDigest []byte) (_ *verifiedBundle, _ contents, err error) {
	var salt []byte
	if isSalted(data) {
		if data, salt, err = removeSalt(data); err != nil {
			return nil, contents{}, err
		}
	}
	verified, unpacked, err := c.unpackWithSalt(data, salt, manifestDigest)
	if err == nil && verified.complete == nil {
		return nil, contents{}, errItemOmitted
	}
	return verified, unpacked, err
}

func checkManifestDigest(manifest, expected []byte) error {
	if digest := signing.Hash("manifest", manifest); !bytes.Equal(digest[:], expected) {
		return fmt.Errorf("%w: manifest has digest %s, expected %x", bundle.ErrWrongDigest, digest, expected)
	}
	return nil
}

func (c *codec) verifyManifest(packed packedBundle, manifestDigest []byte) (*pb.Manifest, error) {
	if err := checkManifestDigest(packed.manifest, manifestDigest); err != nil {
		return nil, err
	}
	return c.parseManifest(packed)
}

// parseManifest checks the form of the manifest, and that the other sections of packed fit it.
func (c *codec) parseManifest(packed packedBundle) (*pb.Manifest, error) {
	manifest, err := decodeManifest(packed.manifest)
	if err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	if err := bundle.ValidateManifest(manifest, c.maxBundleBytes); err != nil {
		return nil, err
	}
	var contentSize uint64
	for _, item := range manifest.GetItems() {
		contentSize += item.GetSize()
	}
	if packed.contentSize != contentSize {
		return nil, fmt.Errorf("packed bundle declares %d bytes, but its manifest lists %d", packed.contentSize, contentSize)
	}
	for position, index := range packed.separateIndexes {
		if int(index) >= len(manifest.GetItems()) || position > 0 && index <= packed.separateIndexes[position-1] {
			return nil, fmt.Errorf("separate items have the indexes %v, expected ascending ones below %d", packed.separateIndexes[:position+1], len(manifest.GetItems()))
		}
	}
	if len(packed.items) != len(packed.separateIndexes) {
		return nil, fmt.Errorf("packed bundle has %d separate items, expected %d", len(packed.items), len(packed.separateIndexes))
	}
	return manifest, nil
}

// resolveCachedItems fills in the separate items that are cached.
func (c *codec) resolveCachedItems(verified *verifiedBundle, unpacked *contents) error {
	for position, index := range verified.packed.separateIndexes {
		item, section := verified.manifest.GetItems()[index], verified.packed.items[position]
		isOmitted := len(section) == 0 && item.GetSize() > 0
		cached, isCached := c.cache.findItem(signing.Digest(item.GetDigest()), item.GetSize())
		switch {
		case isCached && isOmitted:
			verified.packed.items[position], verified.complete = cached.getPacked(), nil
			verified.heldBytes += uint64(len(cached.getPacked()))
			fallthrough
		// Other bytes than the cached ones must be decoded, because a check vouches that the shards restore the item.
		case isCached && bytes.Equal(section, cached.getPacked()):
			unpacked.bundle.Contents[index], unpacked.bundle.Secrets[index] = cached.content, cached.secret
			unpacked.heldBytes += item.GetSize()
		case isOmitted:
			return fmt.Errorf("%w: %q is not cached", errItemOmitted, item.GetName())
		}
	}
	return nil
}

// newContents returns contents that lack all items.
func (v *verifiedBundle) newContents() contents {
	itemCount := len(v.manifest.GetItems())
	return contents{bundle: &bundle.Bundle{
		Manifest: v.manifest, Contents: make([][]byte, itemCount), Secrets: make([]signing.Digest, itemCount), Salt: v.salt,
	}}
}

// decodeRemainingItems fills in the items that unpacked lacks, and passes each to open and to cache.
func (v *verifiedBundle) decodeRemainingItems(unpacked *contents, cache *itemCache, open openFunc) error {
	items, itemContents := v.manifest.GetItems(), unpacked.bundle.Contents
	joinedSize, bufferSize := int(v.packed.contentSize), 0
	for position, index := range v.packed.separateIndexes {
		size := int(items[index].GetSize())
		if joinedSize -= size; itemContents[index] == nil && len(v.packed.items[position]) < size {
			bufferSize += size
		}
	}
	if len(v.packed.joined) < joinedSize {
		bufferSize += joinedSize
	}
	var buffer []byte
	if bufferSize > 0 {
		unpacked.buffer = acquireBuffer(bufferSize + decompressionSlack)
		buffer = *unpacked.buffer
		unpacked.heldBytes += uint64(len(buffer))
	}
	joined, err := unpackContent(v.packed.joined, joinedSize, &buffer)
	if err != nil {
		return fmt.Errorf("joined items: %w", err)
	}
	for index, item := range items {
		size := int(item.GetSize())
		if position := bytes.IndexByte(v.packed.separateIndexes, byte(index)); position < 0 {
			itemContents[index], joined = joined[:size:size], joined[size:]
		} else if itemContents[index] != nil {
			continue
		} else if itemContents[index], err = unpackContent(v.packed.items[position], size, &buffer); err != nil {
			return fmt.Errorf("item %q: %w", item.GetName(), err)
		}
		if unpacked.bundle.Secrets[index], err = open(item, itemContents[index]); err != nil {
			return err
		}
		cache.observeItem(signing.Digest(item.GetDigest()), itemContents[index])
	}
	return nil
}
