package ledger

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// conflictKey identifies what a change reads or writes: a resource, a part of one, or the change itself.
type conflictKey = bundle.Fingerprint

// footprint is what the validation of a claim needs to know about one authorization.
type footprint struct {
	entryIndex uint64
	// decidedAtMs is the ledger time of the commit or the escalation.
	decidedAtMs int64
	// changeKey is the start of the change's digest.
	changeKey conflictKey
	// actionChecksum represents the action. A collision can only make a restriction cover a further action.
	actionChecksum uint32
	resource       string
	// affectedNames is the result of governance.ListAffectedNames.
	affectedNames []string
	// attestedAtMs is the time of the newest attestation for the resource, or 0 if there is none.
	attestedAtMs int64
	// sources has a source checksum and a varint for each attestation for the resource: its age in ms at attestedAtMs.
	sources []byte
	// escalationEnd is one more than the index of the escalation that an approval resolves, or 0 for a commit.
	escalationEnd uint64
	// dependencies has distinct keys.
	dependencies []dependency
}

// dependency is a key that the attestations of one change depend on.
type dependency struct {
	key conflictKey
	// attestedAtMs is the time of the oldest of those attestations.
	attestedAtMs int64
	// isWritten is set for the change itself, and for a part of its resource that it writes.
	isWritten bool
	// resultDigest is set if all of those attestations are of one item, which describes a result.
	resultDigest []byte
}

// itemSummary is a pb.ItemSummary that needs no allocation.
type itemSummary struct {
	number, sourceChecksum            uint32
	issuedAtMs                        int64
	isBound, isSingleUse              bool
	dependencies, parts, resultDigest []byte
}

// listItemSummaries decodes a pb.EvidenceSummary that more than f validators have checked. It limits each time to 1 to maxTimeMs.
func listItemSummaries(encoded []byte, maxTimeMs int64) iter.Seq[itemSummary] {
	return func(yield func(itemSummary) bool) {
		for items := wire.NewReader(encoded); ; {
			message := items.ReadMessage(1)
			r := wire.NewReader(message)
			item := itemSummary{
				number: r.ReadUint32(1), issuedAtMs: max(min(int64(r.ReadUint64(2)), maxTimeMs), 1), isBound: r.ReadBool(3), isSingleUse: r.ReadBool(4),
				dependencies: r.ReadBytes(5), parts: r.ReadBytes(6), resultDigest: r.ReadBytes(7), sourceChecksum: r.ReadUint32(8),
			}
			if message == nil || !yield(item) {
				return
			}
		}
	}
}

// isAttestedFor reports whether the item has the kind and one of the attestors of obligation.
func (item *itemSummary) isAttestedFor(obligation *pb.Obligation) bool {
	return slices.ContainsFunc(obligation.GetAttestors(), func(attestor string) bool {
		return bundle.ComputeSourceChecksum(attestor, obligation.GetItemKind()) == item.sourceChecksum
	})
}

func computeActionChecksum(action string) uint32 { return crc32.ChecksumIEEE([]byte(action)) }

// addEvidence completes a footprint that has its changeKey from the decision's entry.
// The change writes the parts of the items for which writesParts holds, or of all if it is nil.
func (f *footprint) addEvidence(entry *pb.Entry, maxTimeMs int64, writesParts func(itemSummary) bool) {
	change := entry.GetDecision().GetSignedProposal().GetProposal().GetChange()
	f.decidedAtMs, f.actionChecksum, f.resource = entry.GetLedgerTimeMs(), computeActionChecksum(change.GetAction()), change.GetResource()
	f.affectedNames = governance.ListAffectedNames(change)
	for item := range listItemSummaries(entry.GetDecision().GetEvidenceSummary(), maxTimeMs) {
		if item.isBound {
			f.attestedAtMs = max(f.attestedAtMs, item.issuedAtMs)
		}
		if item.isSingleUse {
			f.addDependencies(f.changeKey[:], dependency{attestedAtMs: item.issuedAtMs, isWritten: true})
		}
		f.addDependencies(item.dependencies, dependency{attestedAtMs: item.issuedAtMs, resultDigest: item.resultDigest})
		f.addDependencies(item.parts, dependency{attestedAtMs: item.issuedAtMs, resultDigest: item.resultDigest, isWritten: writesParts == nil || writesParts(item)})
		if len(item.parts) > 0 {
			key := f.computeAllPartsKey()
			f.addDependencies(key[:], dependency{attestedAtMs: item.issuedAtMs, resultDigest: item.resultDigest})
		}
	}
	for item := range listItemSummaries(entry.GetDecision().GetEvidenceSummary(), maxTimeMs) {
		if item.isBound {
			f.sources = binary.AppendUvarint(binary.BigEndian.AppendUint32(f.sources, item.sourceChecksum), uint64(f.attestedAtMs-item.issuedAtMs))
		}
	}
}

// assumeOldestEvidence is for a proposal that was admitted before version 4, and so has no summary. Its change then
// writes its resource, and every objection to that resource withdraws it.
func (f *footprint) assumeOldestEvidence() {
	f.attestedAtMs, f.sources = 1, binary.AppendUvarint(binary.BigEndian.AppendUint32(nil, anySource), 0)
}

// computeAllPartsKey returns the key that every reader of a part of the resource also reads. An approval writes it,
// because no policy has checked that its evidence names the parts that it changes.
func (f *footprint) computeAllPartsKey() conflictKey {
	return bundle.ComputeFingerprint([]byte(f.resource + bundle.PartSeparator))
}

// addDependencies merges added into the footprint for each of the concatenated keys.
func (f *footprint) addDependencies(keys []byte, added dependency) {
	for ; len(keys) >= len(added.key); keys = keys[len(added.key):] {
		added.key = conflictKey(keys)
		existing := f.findDependency(added.key)
		if existing == nil {
			f.dependencies = append(f.dependencies, added)
			continue
		}
		existing.attestedAtMs, existing.isWritten = min(existing.attestedAtMs, added.attestedAtMs), existing.isWritten || added.isWritten
		// Otherwise each of two changes could add the other's item to its evidence, although neither item describes both.
		if !bytes.Equal(existing.resultDigest, added.resultDigest) {
			existing.resultDigest = nil
		}
	}
}

func (f *footprint) findDependency(key conflictKey) *dependency {
	if offset := slices.IndexFunc(f.dependencies, func(d dependency) bool { return d.key == key }); offset >= 0 {
		return &f.dependencies[offset]
	}
	return nil
}

// findWithdrawal returns a refusal whose objection to the change or its resource is newer than an attestation from the same source,
// or whose objection to the change is newer than all attestations. Operators who approve an escalation overrule the refusals before it.
func (f *footprint) findWithdrawal(findRefusal func(conflictKey) objection) (_ objection, isWithdrawn bool) {
	for _, subject := range [...]conflictKey{f.changeKey, bundle.ComputeFingerprint([]byte(f.resource))} {
		refusal := findRefusal(getRefusalKey(subject, anySource))
		isRefused := refusal.timeMs != 0
		isNewerThan := func(timeMs int64) bool { return refusal.timeMs > timeMs && refusal.entryIndex >= f.escalationEnd }
		isWithdrawn = subject == f.changeKey && isNewerThan(f.attestedAtMs)
		for sources := recordReader(f.sources); isRefused && !isWithdrawn && len(sources) > 0; {
			refusal = findRefusal(getRefusalKey(subject, binary.BigEndian.Uint32(sources.readBytes(crc32.Size))))
			isWithdrawn = isNewerThan(f.attestedAtMs - int64(sources.readUnsigned()))
		}
		if isWithdrawn {
			return refusal, true
		}
	}
	return objection{}, false
}

// hasAttestationUpTo reports whether an attestation for the resource was issued at or before timeMs.
func (f *footprint) hasAttestationUpTo(timeMs int64) bool {
	for sources := recordReader(f.sources); len(sources) > 0; {
		if sources.readBytes(crc32.Size); f.attestedAtMs-int64(sources.readUnsigned()) <= timeMs {
			return true
		}
	}
	return false
}

// listWrites yields the keys that the change writes. Its resource is among them only if an attestor or the operators
// have named it, because a proposer's own text must not block the change of another. For that reason, affectedNames need an approval.
func (f *footprint) listWrites() iter.Seq[conflictKey] {
	return func(yield func(conflictKey) bool) {
		if (f.attestedAtMs != 0 || f.escalationEnd != 0) && !yield(bundle.ComputeFingerprint([]byte(f.resource))) {
			return
		}
		if f.escalationEnd != 0 && !yield(f.computeAllPartsKey()) {
			return
		}
		for _, name := range f.affectedNames {
			affected := footprint{resource: name}
			if f.escalationEnd != 0 && name != f.resource && (!yield(bundle.ComputeFingerprint([]byte(name))) || !yield(affected.computeAllPartsKey())) {
				return
			}
		}
		for _, d := range f.dependencies {
			if d.isWritten && !yield(d.key) {
				return
			}
		}
		for _, name := range f.listWrittenSubtrees() {
			if !yield(bundle.ComputeFingerprint([]byte(name + bundle.SubtreeSuffix))) {
				return
			}
		}
	}
}

// listWrittenSubtrees returns the distinct names of the resources that contain a written one.
func (f *footprint) listWrittenSubtrees() (ancestors []string) {
	if f.attestedAtMs == 0 && f.escalationEnd == 0 {
		return nil
	}
	ancestors = bundle.AppendAncestors(nil, f.resource)
	if f.escalationEnd != 0 {
		for _, name := range f.affectedNames {
			ancestors = bundle.AppendAncestors(ancestors, name)
		}
		slices.Sort(ancestors)
	}
	// A resource whose own name has the suffix already writes that key.
	parent, isSubtree := strings.CutSuffix(f.resource, bundle.SubtreeSuffix)
	return slices.DeleteFunc(slices.Compact(ancestors), func(name string) bool { return isSubtree && name == parent })
}

// The flags of an encoded dependency.
const (
	dependencyIsWritten = 1 << iota
	dependencyHasKey
	dependencyHasResult
	// affectedNameFlag precedes an element of affectedNames instead of a dependency.
	affectedNameFlag
)

// appendEvidence encodes the fields other than entryIndex, decidedAtMs, actionChecksum and resource.
// Times are ages at decidedAtMs, and a dependency on the change itself has no key.
func (f *footprint) appendEvidence(encoded []byte) []byte {
	encoded = binary.AppendUvarint(binary.AppendVarint(append(encoded, f.changeKey[:]...), f.decidedAtMs-f.attestedAtMs), f.escalationEnd)
	encoded = protowire.AppendBytes(encoded, f.sources)
	for _, name := range f.affectedNames {
		encoded = protowire.AppendString(append(encoded, affectedNameFlag), name)
	}
	for _, d := range f.dependencies {
		flagsOffset := len(encoded)
		encoded = binary.AppendVarint(append(encoded, 0), f.decidedAtMs-d.attestedAtMs)
		if d.isWritten {
			encoded[flagsOffset] |= dependencyIsWritten
		}
		if d.key != f.changeKey {
			encoded = append(encoded, d.key[:]...)
			encoded[flagsOffset] |= dependencyHasKey
		}
		if len(d.resultDigest) == bundle.ResultDigestBytes {
			encoded = append(encoded, d.resultDigest...)
			encoded[flagsOffset] |= dependencyHasResult
		}
	}
	return encoded
}

// decodeEvidence is the inverse of appendEvidence. It needs decidedAtMs.
func (f *footprint) decodeEvidence(r recordReader) {
	f.changeKey, f.attestedAtMs, f.escalationEnd = conflictKey(r.readBytes(len(f.changeKey))), f.decidedAtMs-r.readSigned(), r.readUnsigned()
	f.sources = r.readDelimited()
	for len(r) > 0 {
		flags := r.readBytes(1)[0]
		if flags == affectedNameFlag {
			f.affectedNames = append(f.affectedNames, string(r.readDelimited()))
			continue
		}
		d := dependency{key: f.changeKey, attestedAtMs: f.decidedAtMs - r.readSigned(), isWritten: flags&dependencyIsWritten != 0}
		if flags&dependencyHasKey != 0 {
			d.key = conflictKey(r.readBytes(len(d.key)))
		}
		if flags&dependencyHasResult != 0 {
			d.resultDigest = r.readBytes(bundle.ResultDigestBytes)
		}
		f.dependencies = append(f.dependencies, d)
	}
}

// recordReader consumes bytes that the ledger itself has encoded.
type recordReader []byte

func (r *recordReader) readBytes(count int) (value []byte) {
	value, *r = (*r)[:count], (*r)[count:]
	return value
}

func (r *recordReader) readUnsigned() uint64 {
	value, length := binary.Uvarint(*r)
	r.readBytes(length)
	return value
}

func (r *recordReader) readSigned() int64 { return protowire.DecodeZigZag(r.readUnsigned()) }

// readDelimited is the inverse of protowire.AppendBytes.
func (r *recordReader) readDelimited() recordReader { return r.readBytes(int(r.readUnsigned())) }
