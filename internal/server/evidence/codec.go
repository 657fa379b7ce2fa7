package evidence

import (
	"bytes"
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
	manifest *pb.Manifest
	// packed has all items. Only re-encoding shows that it is what a shard root commits to.
	packed packedBundle
	// complete is packed.marshal(), or nil if some items were omitted in transit.
	complete []byte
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

// packBundle returns b in packed form, and the bytes to push, which omit the items that peers should have cached.
func (c *codec) packBundle(b *bundle.Bundle) (verified *verifiedBundle, pushed []byte) {
	packed := packedBundle{contentSize: b.GetSize(), manifest: signing.Marshal(b.Manifest), items: make([][]byte, len(b.Contents))}
	sparse := packed
	sparse.items = make([][]byte, len(b.Contents))
	for index, item := range b.Manifest.GetItems() {
		digest := signing.Digest(item.GetDigest())
		cached, isCached := c.cache.findItem(digest, item.GetSize())
		if isCached {
			packed.items[index] = cached.packed
		} else {
			packed.items[index] = packItem(b.Contents[index])
			c.cache.observeItem(digest, b.Contents[index])
		}
		if cached.hitCount <= omissionHitCount {
			sparse.items[index] = packed.items[index]
		}
	}
	verified = &verifiedBundle{manifest: b.Manifest, complete: packed.marshal()}
	verified.packed, verified.heldBytes = mustCreate(parsePacked(verified.complete)), uint64(len(verified.complete))
	// A small saving is not worth a second copy at each checker and the risk of a cache miss.
	if savedSize := len(verified.complete) - sparse.getSize(); savedSize < len(verified.complete)/16 {
		return verified, verified.complete
	}
	return verified, sparse.marshal()
}

// unpackBundle verifies untrusted packed bytes against manifestDigest. It takes omitted items from the cache,
// or returns errItemOmitted. Uncompressed items share the memory of data.
func (c *codec) unpackBundle(data, manifestDigest []byte) (*verifiedBundle, contents, error) {
	packed, err := parsePacked(data)
	if err != nil {
		return nil, contents{}, err
	}
	manifest, err := c.verifyManifest(packed, manifestDigest)
	if err != nil {
		return nil, contents{}, err
	}
	verified := &verifiedBundle{manifest: manifest, packed: packed, complete: data, heldBytes: uint64(len(data))}
	unpacked := verified.newContents()
	if err := c.resolveCachedItems(verified, &unpacked); err != nil {
		return nil, contents{}, err
	}
	err = verified.decodeRemainingItems(&unpacked, func(item *pb.Item, content []byte) error {
		err := bundle.VerifyContent(item, content)
		if err == nil {
			c.cache.observeItem(signing.Digest(item.GetDigest()), content)
		}
		return err
	})
	if err != nil {
		return nil, contents{}, err
	}
	return verified, unpacked, nil
}

// unpackStoredBundle is unpackBundle for bytes that a shard root commits to, which must not depend on any cache.
func (c *codec) unpackStoredBundle(data, manifestDigest []byte) (*verifiedBundle, contents, error) {
	verified, unpacked, err := c.unpackBundle(data, manifestDigest)
	if err == nil && verified.complete == nil {
		return nil, contents{}, errItemOmitted
	}
	return verified, unpacked, err
}

func (c *codec) verifyManifest(packed packedBundle, manifestDigest []byte) (*pb.Manifest, error) {
	// Hashing the bytes first keeps a peer's arbitrary input away from the decoder.
	if digest := signing.Hash("manifest", packed.manifest); !bytes.Equal(digest[:], manifestDigest) {
		return nil, fmt.Errorf("%w: manifest has digest %s, expected %x", bundle.ErrWrongDigest, digest, manifestDigest)
	}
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
	if len(packed.items) != len(manifest.GetItems()) || packed.contentSize != contentSize {
		return nil, fmt.Errorf("packed bundle declares %d items and %d bytes, but its manifest lists %d and %d",
			len(packed.items), packed.contentSize, len(manifest.GetItems()), contentSize)
	}
	return manifest, nil
}

// resolveCachedItems fills in the cached items.
func (c *codec) resolveCachedItems(verified *verifiedBundle, unpacked *contents) error {
	for index, item := range verified.manifest.GetItems() {
		section := verified.packed.items[index]
		isOmitted := len(section) == 0 && item.GetSize() > 0
		cached, isCached := c.cache.findItem(signing.Digest(item.GetDigest()), item.GetSize())
		switch {
		case isCached && isOmitted:
			verified.packed.items[index], verified.complete = cached.packed, nil
			verified.heldBytes += uint64(len(cached.packed))
			fallthrough
		// Other bytes than the cached ones must be decoded, because a check vouches that the shards restore the item.
		case isCached && bytes.Equal(section, cached.packed):
			unpacked.bundle.Contents[index] = cached.content
			unpacked.heldBytes += item.GetSize()
		case isOmitted:
			return fmt.Errorf("%w: %q is not cached", errItemOmitted, item.GetName())
		case uint64(len(section)) > item.GetSize():
			return fmt.Errorf("item %q of %d bytes is packed into %d", item.GetName(), item.GetSize(), len(section))
		}
	}
	return nil
}

// newContents returns contents that lack all items.
func (v *verifiedBundle) newContents() contents {
	return contents{bundle: &bundle.Bundle{Manifest: v.manifest, Contents: make([][]byte, len(v.packed.items))}}
}

// decodeRemainingItems fills in the items that unpacked lacks. It passes each to verify while it is in the processor's cache.
func (v *verifiedBundle) decodeRemainingItems(unpacked *contents, verify func(*pb.Item, []byte) error) error {
	items, bufferSize := v.manifest.GetItems(), 0
	for index, item := range items {
		if size := int(item.GetSize()); unpacked.bundle.Contents[index] == nil && len(v.packed.items[index]) < size {
			bufferSize += size
		}
	}
	var buffer []byte
	if bufferSize > 0 {
		unpacked.buffer = acquireBuffer(bufferSize + decompressionSlack)
		buffer = *unpacked.buffer
		unpacked.heldBytes += uint64(len(buffer))
	}
	for index, item := range items {
		if unpacked.bundle.Contents[index] != nil {
			continue
		}
		content := v.packed.items[index]
		if size := int(item.GetSize()); len(content) < size {
			var err error
			if content, err = decompressItem(content, buffer, size); err != nil {
				return fmt.Errorf("item %q: %w", item.GetName(), err)
			}
			buffer = buffer[size:]
		}
		if err := verify(item, content); err != nil {
			return err
		}
		unpacked.bundle.Contents[index] = content
	}
	return nil
}
