package ledger

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// conflictKey identifies what a change reads or writes: a resource, a part of one, or the change itself.
type conflictKey = bundle.Fingerprint

// anyResourceKey is written by an approval that does not identify all resources of its change, and read with every dependency on a resource.
var anyResourceKey = bundle.ComputeFingerprint([]byte(bundle.PartSeparator + "any resource"))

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
	// affectedNames is the result of genesis.ListAffectedNames.
	affectedNames []string
	// attestedAtMs is the time of the newest attestation for the resource, or 0 if there is none.
	attestedAtMs int64
	// sources has a source checksum and a varint for each attestation for the resource: its age in ms at attestedAtMs.
	sources []byte
	// escalationEnd is one more than the index of the escalation that an approval resolves, or 0 for a commit.
	escalationEnd uint64
	// executionKey is that of Proposal.execution_id, or zero.
	executionKey conflictKey
	// isCreation is set if the change writes creationKey.
	isCreation bool
	// dependencies has distinct keys.
	dependencies []dependency
	// writes and subjects are nil, or the results of listWrites and listSubjects.
	writes, subjects []conflictKey
}

// cacheKeys takes a complete footprint.
func (f *footprint) cacheKeys() {
	f.writes, f.subjects = f.listWrites(), f.listSubjects()
}

// listSubjects returns the keys of the change and of its resource, under which it meets an objection.
func (f *footprint) listSubjects() []conflictKey {
	if f.subjects != nil {
		return f.subjects
	}
	_, resourceKeys := listResourceKeys(f.resource)
	return slices.Insert(resourceKeys, 0, f.changeKey)
}

// dependency is a key that the attestations of one change depend on.
type dependency struct {
	key conflictKey
	// attestedAtMs is the time of the oldest of those attestations.
	attestedAtMs int64
	// newestAtMs is the time of the newest, or 0 if they have one time, the key is not written, or the footprint precedes version 5.
	newestAtMs int64
	// isWritten is set for the change itself, and for a part of its resource that it writes.
	isWritten bool
	// isExisting is set if all of those attestations state that their dependencies exist.
	isExisting bool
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
			if message == nil {
				return
			}
			r := wire.NewReader(message)
			item := itemSummary{
				number: r.ReadUint32(1), issuedAtMs: max(min(int64(r.ReadUint64(2)), maxTimeMs), 1), isBound: r.ReadBool(3), isSingleUse: r.ReadBool(4),
				dependencies: r.ReadBytes(5), parts: r.ReadBytes(6), resultDigest: r.ReadBytes(7), sourceChecksum: r.ReadUint32(8),
			}
			if !yield(item) {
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

// typicalAttestationCount is the number of items up to which addEvidence allocates no list of them.
const typicalAttestationCount = 4

// addEvidence completes a footprint that has its changeKey from the decision's entry.
// The change writes the parts of the items for which writesParts holds, or of all if it is nil.
func (f *footprint) addEvidence(entry *pb.Entry, maxTimeMs int64, writesParts func(itemSummary) bool) {
	change := entry.GetDecision().GetSignedProposal().GetProposal().GetChange()
	f.decidedAtMs, f.actionChecksum, f.resource = entry.GetLedgerTimeMs(), computeActionChecksum(change.GetAction()), change.GetResource()
	f.affectedNames = genesis.ListAffectedNames(change)
	f.executionKey = getProposalExecutionKey(entry.GetDecision().GetSignedProposal().GetProposal())
	items := make([]itemSummary, 0, typicalAttestationCount)
	for item := range listItemSummaries(entry.GetDecision().GetEvidenceSummary(), maxTimeMs) {
		items = append(items, item)
		if item.isBound {
			f.attestedAtMs = max(f.attestedAtMs, item.issuedAtMs)
		}
		if item.isSingleUse {
			f.addDependencies(f.changeKey[:], dependency{attestedAtMs: item.issuedAtMs, isWritten: true})
		}
		read := dependency{attestedAtMs: item.issuedAtMs, resultDigest: item.resultDigest}
		read.isExisting = item.statesExistence()
		part := read
		part.isWritten = writesParts == nil || writesParts(item)
		f.addDependencies(item.dependencies, read)
		f.addDependencies(item.parts, part)
		if len(item.parts) > 0 {
			key := f.computeAllPartsKey()
			f.addDependencies(key[:], read)
		}
	}
	for offset := range f.dependencies {
		if d := &f.dependencies[offset]; !d.isWritten {
			d.newestAtMs = 0
		}
	}
	for _, item := range items {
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
		if existing.attestedAtMs != added.attestedAtMs {
			existing.newestAtMs = max(existing.newestAtMs, existing.attestedAtMs, added.attestedAtMs)
		}
		existing.attestedAtMs, existing.isWritten = min(existing.attestedAtMs, added.attestedAtMs), existing.isWritten || added.isWritten
		existing.isExisting = existing.isExisting && added.isExisting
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

// findOldestRead returns the time of the oldest attestation that depends on more than the change itself.
func (f *footprint) findOldestRead() (readAtMs int64, isFound bool) {
	readAtMs = f.decidedAtMs
	for _, d := range f.dependencies {
		if d.key != f.changeKey {
			readAtMs, isFound = min(readAtMs, d.attestedAtMs), true
		}
	}
	return readAtMs, isFound
}

// findWithdrawal returns a refusal whose objection to the change or its resource is newer than an attestation from the same source,
// or whose objection to the change is newer than all attestations. Operators who approve an escalation overrule the refusals before it.
func (f *footprint) findWithdrawal(findRefusal func(key conflictKey, firstIndex uint64) objection) (_ objection, isWithdrawn bool) {
	for _, subject := range f.listSubjects() {
		refusal := findRefusal(getRefusalKey(subject, anySource), 0)
		isRefused := refusal.timeMs != 0
		if refusal.entryIndex < f.escalationEnd {
			refusal = findRefusal(refusal.key, f.escalationEnd)
		}
		isNewerThan := func(timeMs int64) bool { return refusal.timeMs > timeMs }
		isWithdrawn = subject == f.changeKey && isNewerThan(f.attestedAtMs)
		for sources := recordReader(f.sources); isRefused && !isWithdrawn && len(sources) > 0; {
			refusal = findRefusal(getRefusalKey(subject, binary.BigEndian.Uint32(sources.readBytes(crc32.Size))), f.escalationEnd)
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

// The flags of an encoded dependency.
const (
	dependencyIsWritten = 1 << iota
	dependencyHasKey
	dependencyHasResult
	// affectedNameFlag precedes an element of affectedNames instead of a dependency, and sourceFlag one of sources.
	affectedNameFlag
	sourceFlag
	dependencyHasNewestTime
	// executionKeyFlag stands for executionKey, which is among the values.
	executionKeyFlag
	dependencyIsExisting
	// creationFlag stands for isCreation. No dependency has either of its bits.
	creationFlag = affectedNameFlag | sourceFlag
)

// maxSharedTimes is the number of a footprint's distinct times that its shape can refer to. Further ones are repeated.
const maxSharedTimes = 8

// evidenceCodec splits a footprint into its values, which are its own keys and its distinct times, and its shape, which is all else.
// Changes of one kind have the same shape, so a chunk stores that once.
type evidenceCodec struct {
	shape, values recordReader
	decidedAtMs   int64
	timesMs       [maxSharedTimes]int64
	timeCount     int
}

func (c *evidenceCodec) rememberTime(timeMs int64) {
	if c.timeCount < maxSharedTimes {
		c.timesMs[c.timeCount], c.timeCount = timeMs, c.timeCount+1
	}
}

// appendTime adds to the shape the number of an earlier time, or else 0, and then to the values the age at decidedAtMs.
func (c *evidenceCodec) appendTime(timeMs int64) {
	number := slices.Index(c.timesMs[:c.timeCount], timeMs) + 1
	if c.shape = append(c.shape, byte(number)); number == 0 {
		c.values = binary.AppendVarint(c.values, c.decidedAtMs-timeMs)
		c.rememberTime(timeMs)
	}
}

func (c *evidenceCodec) readTime() int64 {
	if number := c.shape.readBytes(1)[0]; number > 0 {
		return c.timesMs[number-1]
	}
	timeMs := c.decidedAtMs - c.values.readSigned()
	c.rememberTime(timeMs)
	return timeMs
}

// encodeEvidence replaces the codec's content with the fields of f other than entryIndex, decidedAtMs and resource.
func (c *evidenceCodec) encodeEvidence(f *footprint) {
	*c = evidenceCodec{shape: binary.BigEndian.AppendUint32(c.shape[:0], f.actionChecksum), values: append(c.values[:0], f.changeKey[:]...), decidedAtMs: f.decidedAtMs}
	c.shape = binary.AppendUvarint(c.shape, f.escalationEnd)
	c.appendTime(f.attestedAtMs)
	for sources := recordReader(f.sources); len(sources) > 0; {
		c.shape = append(append(c.shape, sourceFlag), sources.readBytes(crc32.Size)...)
		c.appendTime(f.attestedAtMs - int64(sources.readUnsigned()))
	}
	if f.isCreation {
		c.shape = append(c.shape, creationFlag)
	}
	if f.executionKey != (conflictKey{}) {
		c.shape, c.values = append(c.shape, executionKeyFlag), append(c.values, f.executionKey[:]...)
	}
	for _, name := range f.affectedNames {
		c.shape = protowire.AppendString(append(c.shape, affectedNameFlag), name)
	}
	for _, d := range f.dependencies {
		flagsOffset := len(c.shape)
		c.shape = append(c.shape, 0)
		if c.appendTime(d.attestedAtMs); d.isWritten {
			c.shape[flagsOffset] |= dependencyIsWritten
		}
		if d.isExisting {
			c.shape[flagsOffset] |= dependencyIsExisting
		}
		if d.newestAtMs != 0 {
			c.appendTime(d.newestAtMs)
			c.shape[flagsOffset] |= dependencyHasNewestTime
		}
		if d.key != f.changeKey {
			c.shape = append(c.shape, d.key[:]...)
			c.shape[flagsOffset] |= dependencyHasKey
		}
		if len(d.resultDigest) == bundle.ResultDigestBytes {
			c.values = append(c.values, d.resultDigest...)
			c.shape[flagsOffset] |= dependencyHasResult
		}
	}
}

// decodeEvidence is the inverse of encodeEvidence. It needs decidedAtMs.
func (f *footprint) decodeEvidence(shape, values recordReader) {
	c := evidenceCodec{shape: shape, values: values, decidedAtMs: f.decidedAtMs}
	f.actionChecksum, f.changeKey = binary.BigEndian.Uint32(c.shape.readBytes(crc32.Size)), conflictKey(c.values.readBytes(len(f.changeKey)))
	f.escalationEnd, f.attestedAtMs = c.shape.readUnsigned(), c.readTime()
	for len(c.shape) > 0 {
		switch flags := c.shape.readBytes(1)[0]; flags {
		case sourceFlag:
			f.sources = append(slices.Grow(f.sources, len(c.shape)), c.shape.readBytes(crc32.Size)...)
			f.sources = binary.AppendUvarint(f.sources, uint64(f.attestedAtMs-c.readTime()))
		case creationFlag:
			f.isCreation = true
		case executionKeyFlag:
			f.executionKey = conflictKey(c.values.readBytes(len(f.executionKey)))
		case affectedNameFlag:
			f.affectedNames = append(f.affectedNames, string(c.shape.readDelimited()))
		default:
			d := dependency{key: f.changeKey, attestedAtMs: c.readTime(), isWritten: flags&dependencyIsWritten != 0}
			d.isExisting = flags&dependencyIsExisting != 0
			if flags&dependencyHasNewestTime != 0 {
				d.newestAtMs = c.readTime()
			}
			if flags&dependencyHasKey != 0 {
				d.key = conflictKey(c.shape.readBytes(len(d.key)))
			}
			if flags&dependencyHasResult != 0 {
				d.resultDigest = c.values.readBytes(bundle.ResultDigestBytes)
			}
			f.dependencies = append(f.dependencies, d)
		}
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
