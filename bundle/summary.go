package bundle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash/crc32"
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// PartSeparator joins the names of a resource and of one of its parts in Attestation.depends_on.
	PartSeparator = "#"
	// SubtreeSuffix follows a name in Attestation.depends_on that stands for all resources inside the named one.
	SubtreeSuffix = "/*"
	// ResultDigestBytes is the length of ItemSummary.result_digest.
	ResultDigestBytes = 16
	// MaxSummaryBytes is an upper bound of the summary of a valid manifest.
	MaxSummaryBytes = MaxItems*32 + MaxDependencies*(len(Fingerprint{})+ResultDigestBytes+8)
)

// ErrWrongSummary means that an evidence summary is not that of the manifest.
var ErrWrongSummary = errors.New("evidence_summary does not match the attestations of the manifest")

// Fingerprint represents the name of a resource, or of a part of one, in the ledger.
type Fingerprint [8]byte

// ComputeFingerprint returns the first bytes of the SHA-256 digest of name without its trailing slashes.
func ComputeFingerprint(name []byte) Fingerprint {
	digest := sha256.Sum256(bytes.TrimRight(name, "/"))
	return Fingerprint(digest[:])
}

// AppendAncestors appends the names of the resources that contain the named one, innermost first.
func AppendAncestors(names []string, name string) []string {
	for offset := len(strings.TrimRight(name, "/")) - 1; offset > 0; offset-- {
		if name[offset] == '/' && name[offset-1] != '/' {
			names = append(names, name[:offset])
		}
	}
	return names
}

// ComputeSourceChecksum returns the value of ItemSummary.source_checksum.
func ComputeSourceChecksum(attestor, kind string) uint32 {
	return crc32.ChecksumIEEE([]byte(attestor + "\x00" + kind))
}

// SummarizeEvidence returns the encoded pb.EvidenceSummary of a valid manifest, for a change of resource.
func SummarizeEvidence(manifest *pb.Manifest, resource string) []byte {
	summary := &pb.EvidenceSummary{}
	for index, item := range manifest.GetItems() {
		attestation := item.GetAttestation()
		isBound := attestation != nil && attestation.GetResource() == resource
		if !isBound && !hasDependencies(item) {
			continue
		}
		summarized := &pb.ItemSummary{Number: uint32(index + 1), IssuedAtMs: attestation.GetIssuedAtMs(), IsBound: isBound, SingleUse: attestation.GetSingleUse()}
		for _, name := range attestation.GetDependsOn() {
			if fingerprint := ComputeFingerprint([]byte(name)); strings.HasPrefix(name, resource+PartSeparator) {
				summarized.Parts = append(summarized.Parts, fingerprint[:]...)
			} else {
				summarized.Dependencies = append(summarized.Dependencies, fingerprint[:]...)
			}
		}
		if attestation.GetDescribesResult() {
			summarized.ResultDigest = item.GetDigest()[:ResultDigestBytes]
		}
		summarized.SourceChecksum = ComputeSourceChecksum(attestation.GetAttestor(), item.GetKind())
		summary.Items = append(summary.Items, summarized)
	}
	return signing.Marshal(summary)
}

// CheckSummary returns ErrWrongSummary unless summary is the result of SummarizeEvidence.
func CheckSummary(manifest *pb.Manifest, resource string, summary []byte) error {
	if !bytes.Equal(summary, SummarizeEvidence(manifest, resource)) {
		return ErrWrongSummary
	}
	return nil
}

// HasDependencies reports whether an attestation depends on a resource or is for a single use.
func (b *Bundle) HasDependencies() bool {
	return slices.ContainsFunc(b.Manifest.GetItems(), hasDependencies)
}

func hasDependencies(item *pb.Item) bool {
	return item.GetAttestation().GetSingleUse() || len(item.GetAttestation().GetDependsOn()) > 0
}
