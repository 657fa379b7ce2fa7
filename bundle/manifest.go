package bundle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"unicode"
	"unicode/utf8"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Limits of a manifest. Lengths are in bytes.
const (
	MaxItems          = 256
	MaxNameLength     = 256
	MaxKindLength     = 64
	MaxAttestorLength = 128
	MaxResourceLength = 1024
	// MaxDependencies limits the elements of depends_on in all attestations together.
	MaxDependencies = 64
	// MaxManifestBytes is an upper bound of the encoded size of a valid manifest.
	MaxManifestBytes = MaxItems*(MaxNameLength+MaxKindLength+MaxAttestorLength+MaxResourceLength+192) + MaxDependencies*(MaxResourceLength+8)
)

// ValidateManifest checks the manifest's form and that its items total at most maxBytes.
func ValidateManifest(manifest *pb.Manifest, maxBytes uint64) error {
	if manifest == nil {
		return errors.New("evidence has no manifest")
	}
	if manifest.GetVersion() != signing.FormatVersion {
		return fmt.Errorf("manifest has version %d, expected %d", manifest.GetVersion(), signing.FormatVersion)
	}
	items := manifest.GetItems()
	if len(items) > MaxItems {
		return fmt.Errorf("%w: %d items, the limit is %d", ErrTooLarge, len(items), MaxItems)
	}
	names := make([]string, 0, 64) // The capacity keeps the usual case on the stack.
	var totalSize uint64
	var dependencyCount int
	for index, item := range items {
		if dependencyCount += len(item.GetAttestation().GetDependsOn()); dependencyCount > MaxDependencies {
			return fmt.Errorf("%w: the attestations up to item %d have %d dependencies, the limit is %d in total", ErrTooLarge, index+1, dependencyCount, MaxDependencies)
		}
		if err := validateItem(item); err != nil {
			return fmt.Errorf("evidence item %d: %w", index+1, err)
		}
		if item.GetSize() > maxBytes-totalSize {
			return fmt.Errorf("%w: item %q has %d bytes and follows %d bytes, the limit is %d in total",
				ErrTooLarge, item.GetName(), item.GetSize(), totalSize, maxBytes)
		}
		totalSize += item.GetSize()
		names = append(names, item.GetName())
	}
	slices.Sort(names)
	for index := 1; index < len(names); index++ {
		if names[index] == names[index-1] {
			return fmt.Errorf("several evidence items have the name %q", names[index])
		}
	}
	return nil
}

func validateItem(item *pb.Item) error {
	if err := validateText("name", item.GetName(), MaxNameLength); err != nil {
		return err
	}
	if err := validateText("kind", item.GetKind(), MaxKindLength); err != nil {
		return err
	}
	if len(item.GetDigest()) != sha256.Size {
		return fmt.Errorf("digest has %d bytes, expected %d", len(item.GetDigest()), sha256.Size)
	}
	attestation := item.GetAttestation()
	if attestation == nil {
		return nil
	}
	if err := validateText("attestor", attestation.GetAttestor(), MaxAttestorLength); err != nil {
		return err
	}
	if len(attestation.GetSignature()) != signing.SignatureSize {
		return fmt.Errorf("attestation signature has %d bytes, expected %d", len(attestation.GetSignature()), signing.SignatureSize)
	}
	if attestation.GetDescribesResult() && len(attestation.GetDependsOn()) == 0 {
		return errors.New("attestation has describes_result, which needs a dependency in depends_on")
	}
	for _, name := range attestation.GetDependsOn() {
		if err := validateText("dependency", name, MaxResourceLength); err != nil {
			return err
		}
	}
	if attestation.GetResource() == "" {
		return nil
	}
	return validateText("attested resource", attestation.GetResource(), MaxResourceLength)
}

// validateText refuses control characters because these fields are printed on terminals.
func validateText(field, value string, maxLength int) error {
	if value == "" || len(value) > maxLength {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(value), maxLength)
	}
	for _, character := range value {
		if (character < ' ' || character > '~') && (unicode.IsControl(character) || character == utf8.RuneError) {
			return fmt.Errorf("%s %q contains a control character or invalid UTF-8", field, value)
		}
	}
	return nil
}
