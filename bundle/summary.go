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

// ComputeSourceChecksum returns the value of ItemSummary.source_checksum.
func ComputeSourceChecksum(attestor, kind string) uint32 {
	return crc32.ChecksumIEEE([]byte(attestor + "\x00" + kind))
}

// SummarizeEvidence returns the encoded pb.EvidenceSummary of a valid manifest, for a change of resource.
func SummarizeEvidence(manifest *pb.Manifest, resource string) []byte {
	return summarizeEvidence(manifest, resource, true)
}

// summarizeEvidence gives the summary of protocol version 4 unless addsImpliedKeys is set.
func summarizeEvidence(manifest *pb.Manifest, resource string, addsImpliedKeys bool) []byte {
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
		if addsImpliedKeys {
			for _, name := range attestation.GetDependsOn() {
				addImpliedKeys(summarized, name, resource)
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

// addImpliedKeys adds the keys that a change can write instead of that of the dependency name: at most two, which MaxSummaryBytes has room for.
func addImpliedKeys(item *pb.ItemSummary, name, resource string) {
	addKey := func(keys *[]byte, name string) {
		key := ComputeFingerprint([]byte(name))
		if !slices.ContainsFunc(slices.Collect(slices.Chunk(*keys, len(key))), func(other []byte) bool { return Fingerprint(other) == key }) {
			*keys = append(*keys, key[:]...)
		}
	}
	owner, part, isPart := strings.Cut(name, PartSeparator)
	if ownPart, isOwn := strings.CutPrefix(name, resource+PartSeparator); isOwn {
		owner, part = resource, ownPart
	}
	if !isPart {
		spellings := ListSpellings(name)
		addKey(&item.Dependencies, spellings.Normalized)
		addKey(&item.Dependencies, strings.TrimSuffix(spellings.Alias, SubtreeSuffix)) // A change of a resource also changes what it contains.
		return
	}
	if owner == "" { // The name is reserved.
		return
	}
	owner, keys := ListSpellings(owner).Normalized, &item.Dependencies
	if owner == ListSpellings(resource).Normalized {
		keys = &item.Parts
	}
	addKey(keys, owner+PartSeparator+part)
	if owner != resource { // An approval writes this key. The ledger itself reads it for the change's resource.
		addKey(&item.Dependencies, owner+PartSeparator)
	}
}

// CheckDecidedSummary is CheckSummary for an entry, which may have a summary of protocol version 4.
func CheckDecidedSummary(manifest *pb.Manifest, resource string, summary []byte) error {
	if bytes.Equal(summary, summarizeEvidence(manifest, resource, false)) {
		return nil
	}
	return CheckSummary(manifest, resource, summary)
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
