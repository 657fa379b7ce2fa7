// Package bundle builds and validates evidence bundles: a manifest of items addressed by SHA-256 digest,
// their contents, and the attestors' signatures.
package bundle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// KindErrorInjection is the kind of an item that scripts simulated judges. Only a simulation log admits it.
const KindErrorInjection = "error-injection"

var (
	// ErrTooLarge means that a bundle exceeds its limit of bytes or items.
	ErrTooLarge = errors.New("evidence bundle is too large")
	// ErrWrongDigest means that a manifest or an item is not the one that its digest names.
	ErrWrongDigest = errors.New("evidence does not match its digest")
)

// Bundle is a valid manifest with the content of each item, in manifest order. It must not be modified.
type Bundle struct {
	Manifest *pb.Manifest
	Contents [][]byte
	// Salt is set only within validators. It is secret, is stored with the evidence, and has no effect on GetDigest.
	Salt []byte
	// Secrets is nil, or has the secret that HashContent returns for each item.
	Secrets []signing.Digest
}

// Item is an input of New.
type Item struct {
	Name    string
	Kind    string
	Content []byte
	// Attestation is optional.
	Attestation *pb.Attestation
}

// New returns the bundle of the given items. It does not copy their contents.
func New(items []Item) (*Bundle, error) {
	b := &Bundle{
		Manifest: &pb.Manifest{Version: signing.FormatVersion, Items: make([]*pb.Item, len(items))},
		Contents: make([][]byte, len(items)),
	}
	for index, item := range items {
		digest := sha256.Sum256(item.Content)
		b.Manifest.Items[index] = &pb.Item{
			Name: item.Name, Kind: item.Kind, Digest: digest[:], Size: uint64(len(item.Content)), Attestation: item.Attestation,
		}
		b.Contents[index] = item.Content
	}
	if err := ValidateManifest(b.Manifest, math.MaxUint64); err != nil {
		return nil, err
	}
	return b, nil
}

// ListItems is the inverse of New.
func (b *Bundle) ListItems() []Item {
	items := make([]Item, len(b.Contents))
	for index, item := range b.Manifest.GetItems() {
		items[index] = Item{Name: item.GetName(), Kind: item.GetKind(), Content: b.Contents[index], Attestation: item.GetAttestation()}
	}
	return items
}

// Open validates untrusted evidence against manifestDigest and a limit of maxBytes of content.
// It checks every digest, but no signature: see VerifyAttestations.
func Open(evidence *pb.Evidence, manifestDigest []byte, maxBytes uint64) (*Bundle, error) {
	manifest, contents := evidence.GetManifest(), evidence.GetContents()
	if err := ValidateManifest(manifest, maxBytes); err != nil {
		return nil, err
	}
	if digest := signing.HashManifest(manifest); !bytes.Equal(digest[:], manifestDigest) {
		return nil, fmt.Errorf("%w: manifest has digest %s, expected %.64x", ErrWrongDigest, digest, manifestDigest)
	}
	if len(contents) != len(manifest.GetItems()) {
		return nil, fmt.Errorf("evidence has %d contents, but its manifest lists %d items", len(contents), len(manifest.GetItems()))
	}
	for index, item := range manifest.GetItems() {
		if err := VerifyContent(item, contents[index]); err != nil {
			return nil, err
		}
	}
	return &Bundle{Manifest: manifest, Contents: contents}, nil
}

// GetEvidence returns the bundle as a message that shares its memory.
func (b *Bundle) GetEvidence() *pb.Evidence {
	return &pb.Evidence{Manifest: b.Manifest, Contents: b.Contents}
}

// GetDigest computes the manifest digest.
func (b *Bundle) GetDigest() signing.Digest { return signing.HashManifest(b.Manifest) }

// GetSize returns the total length of the contents.
func (b *Bundle) GetSize() uint64 {
	var size uint64
	for _, content := range b.Contents {
		size += uint64(len(content))
	}
	return size
}
