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

// verifiedBundle is a bundle that matches its manifest digest. It is immutable.
type verifiedBundle struct {
	bundle *bundle.Bundle
	// packed has all items and unpacks to bundle. Only re-encoding shows that it is what a shard root commits to.
	packed packedBundle
	// complete is packed.marshal(), or nil if some items were omitted in transit.
	complete []byte
	// heldBytes is the memory that the value keeps alive, cached items included.
	heldBytes uint64
}

func (v *verifiedBundle) getPackedBytes() []byte {
	if v.complete != nil {
		return v.complete
	}
	return v.packed.marshal()
}

// checkManifestEncoding refuses a manifest that a reader would re-encode to another digest.
func (v *verifiedBundle) checkManifestEncoding() error {
	if !bytes.Equal(signing.Marshal(v.bundle.Manifest), v.packed.manifest) {
		return errors.New("manifest is not in canonical encoding")
	}
	return nil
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
	verified = &verifiedBundle{bundle: b, packed: packed, complete: packed.marshal()}
	verified.heldBytes = packed.contentSize + uint64(len(verified.complete))
	// A small saving is not worth a second copy at each checker and the risk of a cache miss.
	if savedSize := len(verified.complete) - sparse.getSize(); savedSize < len(verified.complete)/16 {
		return verified, verified.complete
	}
	return verified, sparse.marshal()
}

// unpackBundle verifies untrusted packed bytes against manifestDigest. It takes omitted items from the cache,
// or returns errItemOmitted. Uncompressed items share the memory of data; all others share one new buffer.
func (c *codec) unpackBundle(data, manifestDigest []byte) (*verifiedBundle, error) {
	packed, err := parsePacked(data)
	if err != nil {
		return nil, err
	}
	manifest, err := c.verifyManifest(packed, manifestDigest)
	if err != nil {
		return nil, err
	}
	verified := &verifiedBundle{
		bundle: &bundle.Bundle{Manifest: manifest, Contents: make([][]byte, len(packed.items))},
		packed: packed, complete: data, heldBytes: uint64(len(data)),
	}
	bufferSize, err := c.resolveCachedItems(verified)
	if err != nil {
		return nil, err
	}
	if err := c.decodeRemainingItems(verified, bufferSize); err != nil {
		return nil, err
	}
	return verified, nil
}

// unpackStoredBundle is unpackBundle for bytes that a shard root commits to, which must not depend on any cache.
func (c *codec) unpackStoredBundle(data, manifestDigest []byte) (*verifiedBundle, error) {
	verified, err := c.unpackBundle(data, manifestDigest)
	if err == nil && verified.complete == nil {
		return nil, errItemOmitted
	}
	return verified, err
}

func (c *codec) verifyManifest(packed packedBundle, manifestDigest []byte) (*pb.Manifest, error) {
	// Hashing the bytes first keeps a peer's arbitrary input away from the decoder.
	if digest := signing.Hash("manifest", packed.manifest); !bytes.Equal(digest[:], manifestDigest) {
		return nil, fmt.Errorf("%w: manifest has digest %s, expected %x", bundle.ErrWrongDigest, digest, manifestDigest)
	}
	manifest := new(pb.Manifest)
	if err := signing.Unmarshal(packed.manifest, manifest); err != nil {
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

// resolveCachedItems fills in the cached items and returns the total size of the compressed items that remain.
func (c *codec) resolveCachedItems(verified *verifiedBundle) (bufferSize uint64, err error) {
	for index, item := range verified.bundle.Manifest.GetItems() {
		section := verified.packed.items[index]
		isOmitted := len(section) == 0 && item.GetSize() > 0
		cached, isCached := c.cache.findItem(signing.Digest(item.GetDigest()), item.GetSize())
		switch {
		case isCached && isOmitted:
			verified.packed.items[index], verified.complete = cached.packed, nil
			fallthrough
		// Other bytes than the cached ones must be decoded, because a check vouches that the shards restore the item.
		case isCached && bytes.Equal(section, cached.packed):
			verified.bundle.Contents[index] = cached.content
			verified.heldBytes += item.GetSize()
		case isOmitted:
			return 0, fmt.Errorf("%w: %q is not cached", errItemOmitted, item.GetName())
		case uint64(len(section)) > item.GetSize():
			return 0, fmt.Errorf("item %q of %d bytes is packed into %d", item.GetName(), item.GetSize(), len(section))
		case uint64(len(section)) < item.GetSize():
			bufferSize += item.GetSize()
		}
	}
	return bufferSize, nil
}

func (c *codec) decodeRemainingItems(verified *verifiedBundle, bufferSize uint64) error {
	buffer := make([]byte, bufferSize+decompressionSlack)
	verified.heldBytes += bufferSize
	for index, item := range verified.bundle.Manifest.GetItems() {
		if verified.bundle.Contents[index] != nil {
			continue
		}
		content := verified.packed.items[index]
		if size := int(item.GetSize()); len(content) < size {
			var err error
			if content, err = decompressItem(content, buffer, size); err != nil {
				return fmt.Errorf("item %q: %w", item.GetName(), err)
			}
			buffer = buffer[size:]
		}
		if err := bundle.VerifyContent(item, content); err != nil {
			return err
		}
		verified.bundle.Contents[index] = content
		c.cache.observeItem(signing.Digest(item.GetDigest()), content)
	}
	return nil
}
