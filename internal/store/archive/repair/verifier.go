package repair

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// MaxActiveVerifications is also the number of fingerprints that a validator computes for one peer at a time.
	MaxActiveVerifications = 2
	// maxCodewordAttempts subsets of the fingerprints are tried after each answer.
	maxCodewordAttempts  = 64
	maxScannedEntryBytes = 256 << 10
)

var (
	errForgedObject = errors.New("the object has a valid checksum, but is not this validator's shard")
	errUnprovable   = errors.New("too few validators have verified objects with consistent fingerprints")
	errProofDelayed = errors.New("the fingerprints are not available yet")
)

// verifier proves that an object that another validator may have written is this validator's shard.
// Units have Merkle proofs. Bundles have none, so the fingerprint of their rows must extend the codeword of the peers'
// fingerprints. journal/decisions/shard-adoption.md has the soundness argument.
type verifier struct {
	env          *environment.Environment
	inspector    *inspector
	fetcher      *read.Fetcher
	availability *shardAvailability
	// secrets is unpredictable for other validators.
	secrets *rand.ChaCha8
	// firstOwnEpoch is the epoch since which this validator has had its index and its key. The segments of earlier epochs are inherited.
	firstOwnEpoch uint64
	// The segments below inheritedEnd are known to be inherited.
	inheritedEnd uint64
	// proofCount counts the proofs with peers, and ownProofCount those of segments that are not inherited.
	proofCount, ownProofCount uint64
}

func newVerifier(inspector *inspector, fetcher *read.Fetcher, availability *shardAvailability) *verifier {
	env := inspector.env
	return &verifier{env: env, inspector: inspector, fetcher: fetcher, availability: availability, secrets: rand.NewChaCha8(env.SecretSeed), firstOwnEpoch: env.FindFirstOwnEpoch()}
}

func (v *verifier) hasInherited() bool { return v.firstOwnEpoch > genesis.Epoch }

// isInherited also raises inheritedEnd.
func (v *verifier) isInherited(segment *pb.Segment) bool {
	if segment.GetEpoch() < v.firstOwnEpoch {
		v.inheritedEnd = max(v.inheritedEnd, segment.GetNumber()+1)
	}
	return segment.GetNumber() < v.inheritedEnd
}

// proveObject is inspector.checkObject, and for an object without a recorded or signed digest also passes
// done an error unless it is proven.
// It records the digest of an object that passes, so that later calls need no peer.
func (v *verifier) proveObject(number uint64, done func(*pb.Segment, error)) {
	var unproven *unprovenObject
	v.inspector.inspectObject(number, func(segment *pb.Segment, layout format.Layout) error {
		object, unrecorded, err := v.inspector.loadObject(segment, layout)
		if unrecorded != nil && v.env.IsDigestSigned(*unrecorded) {
			v.env.RecordDigest(*unrecorded)
		} else if unrecorded != nil {
			unproven = &unprovenObject{segment, layout, object, *unrecorded}
		}
		return err
	}, func(segment *pb.Segment, err error) {
		if unproven == nil {
			done(segment, err)
			return
		}
		if v.proofCount++; !v.isInherited(segment) {
			v.ownProofCount++
		}
		read.Run(v.inspector.readers, func(r *read.Reader) (*pb.SegmentHeader, error) { return r.LoadHeader(segment) }, func(header *pb.SegmentHeader, err error) {
			if err != nil {
				done(nil, err)
			} else {
				v.proveRows(unproven, header, func(err error) { done(segment, err) })
			}
		})
	})
}

type unprovenObject struct {
	segment *pb.Segment
	layout  format.Layout
	content []byte
	digest  environment.ObjectDigest
}

// proveRows reveals the seed only after the object was read.
func (v *verifier) proveRows(unproven *unprovenObject, header *pb.SegmentHeader, done func(error)) {
	segment, layout, object := unproven.segment, unproven.layout, unproven.content
	unproven.content = nil // The timers of the query must not keep it alive.
	withheld, isLocated := v.env.ListWithheldRows(segment.GetNumber())
	if !isLocated {
		done(errProofDelayed)
		return
	}
	var seed [32]byte
	_, _ = v.secrets.Read(seed[:]) // ChaCha8.Read never fails.
	request := &pb.SegmentReadRequest{
		Number: segment.GetNumber(), HeaderRoot: format.GetHeaderRoot(segment), ShardCount: segment.GetShardCount(),
		Offset: layout.GetRowsSize(segment), Length: erasure.FingerprintSize, FingerprintSeed: seed[:], IsRepair: true,
	}
	var own []byte
	var unitErr error
	v.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		var unitRows []format.NumberRange
		for _, extent := range format.ListUnits(segment, header) {
			row := layout.LocateUnitRow(extent)
			if _, err := layout.OpenUnitRow(extent.GetEncoding(), object[row.First:row.End], layout.ShardIndex); err != nil {
				unitErr = errForgedObject
			}
			unitRows = append(unitRows, row)
		}
		bundleRows := format.NumberSet{{End: layout.GetRowsSize(segment)}}.Subtract(withheld.AddRanges(unitRows...))
		request.FingerprintRanges, own = bundleRows.EncodeRanges(), computeFingerprint(seed, object, bundleRows)
	}, func() {
		finish := func(err error) {
			digest := unproven.digest
			if errors.Is(err, errForgedObject) && !v.isInherited(segment) {
				// No object is empty, so each further read fails until a rebuild replaces this digest.
				digest, err = environment.HashObject(segment, nil), errReplacedObject
			} else if err != nil {
				done(err)
				return
			}
			v.env.Scheduler.RunJob(runloop.PoolArchive, func() { v.env.RecordDigest(digest) }, func() { done(err) })
		}
		if unitErr != nil || len(request.GetFingerprintRanges()) == 0 {
			finish(unitErr)
			return
		}
		v.fetchFingerprint(request, layout, func(expected []byte, err error) {
			if err == nil && !bytes.Equal(own, expected) {
				v.explainMismatch(segment.GetFirstIndex(), segment.GetEndIndex(), finish)
			} else {
				finish(err)
			}
		})
	})
}

// explainMismatch passes done errForgedObject, unless an entry from firstIndex on has a redacted manifest but is in no redaction.
// Honest objects differ in its row, because those that were built after the redaction have zeros. The result is then errUnprovable.
func (v *verifier) explainMismatch(firstIndex, endIndex uint64, done func(error)) {
	if firstIndex >= endIndex || v.env.CountRedactedBundles() == 0 {
		done(errForgedObject)
		return
	}
	read.Run(v.inspector.readers, func(r *read.Reader) ([][]byte, error) {
		return r.GetEntries(firstIndex, endIndex-firstIndex, maxScannedEntryBytes)
	}, func(entries [][]byte, err error) {
		if err != nil {
			done(errProofDelayed)
			return
		}
		for offset, entry := range entries {
			if v.env.IsRedacted(entry) && !slices.ContainsFunc(v.env.Store.GetRedactions().ListBundles(), func(withheld *pb.WithheldBundle) bool {
				return withheld.GetBundle().GetEntryIndex() == firstIndex+uint64(offset)
			}) {
				done(errUnprovable)
				return
			}
		}
		v.explainMismatch(firstIndex+uint64(max(len(entries), 1)), endIndex, done)
	})
}

// computeFingerprint overwrites object.
func computeFingerprint(seed [32]byte, object []byte, ranges format.NumberSet) []byte {
	selected := object[:0]
	for _, byteRange := range ranges {
		selected = append(selected, object[byteRange.First:byteRange.End]...)
	}
	return erasure.ComputeFingerprint(seed, selected)
}

// fetchFingerprint passes done the fingerprint that this validator's shard must have.
func (v *verifier) fetchFingerprint(request *pb.SegmentReadRequest, layout format.Layout, done func([]byte, error)) {
	shards, liarCount := genesis.NewShardLayout(layout.GetShardCount()), v.env.Log.ByzantineCount
	answers := map[int][]byte{}
	var expected []byte
	// refusingCount peers report the segment as held, but never give its fingerprint.
	var refusingCount int
	query := &hedge.Request[*pb.SegmentReadResponse]{Sources: v.fetcher.ListOtherMembers(), MissingCount: shards.DataCount + liarCount}
	query.Verify = func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
		isWellFormed := len(response.GetData()) == erasure.FingerprintSize
		if isWellFormed {
			answers[peer] = response.GetData()
		} else if response.GetHasLostRows() {
			refusingCount++
		}
		if !isWellFormed || query.MissingCount > 1 {
			report(isWellFormed)
			return
		}
		received, random := maps.Clone(answers), rand.New(rand.NewPCG(v.secrets.Uint64(), 0))
		var derived []byte
		v.env.Scheduler.RunJob(runloop.PoolArchive, func() { derived = deriveFingerprint(layout, received, liarCount, random) }, func() {
			if derived != nil {
				expected = derived
			} else {
				query.SpareCount = v.fetcher.PeerCount
			}
			report(derived != nil)
		})
	}
	query.Done = func(bool) {
		hasFewAnswers := shards.CountTolerableLosses(slices.Collect(maps.Keys(answers))) < liarCount
		switch {
		case expected != nil:
			done(expected, nil)
		case hasFewAnswers && v.availability.countSpareHolders(format.MakeRangeOf(request.GetNumber())) >= 2*liarCount+refusingCount: // Enough honest holders remain.
			done(nil, errProofDelayed)
		default:
			done(nil, errUnprovable)
		}
	}
	request.RequestId = v.fetcher.AllocateRequestID()
	v.fetcher.StartQuery(request, query)
}

// deriveFingerprint returns the element at layout.ShardIndex of a codeword that agrees with so many answers, by
// validator, that they determine it without any liarCount of them. It returns nil if it finds none.
func deriveFingerprint(layout format.Layout, answers map[int][]byte, liarCount int, random *rand.Rand) []byte {
	shards, validators := genesis.NewShardLayout(layout.GetShardCount()), slices.Sorted(maps.Keys(answers))
	for range maxCodewordAttempts {
		var rows []read.ReceivedRow
		for _, position := range random.Perm(len(validators)) {
			rows = append(rows, read.ReceivedRow{ShardIndex: shards.GetShardIndex(validators[position]), Data: answers[validators[position]]})
		}
		codeword := read.SelectRows(layout.Coder, rows)
		if layout.CompleteRows(codeword) != nil {
			return nil
		}
		agreeing := slices.DeleteFunc(slices.Clone(validators), func(validator int) bool {
			return !bytes.Equal(answers[validator], codeword[shards.GetShardIndex(validator)])
		})
		if shards.CountTolerableLosses(agreeing) >= liarCount {
			return codeword[layout.ShardIndex]
		}
	}
	return nil
}

// ServeFingerprint answers a request with fingerprint_seed. It passes done the fingerprint, or nil, and the bytes that it has read.
// A fingerprint of a few bytes reveals them, so it must cover no redacted bundle.
func (r *Repairer) ServeFingerprint(request *pb.SegmentReadRequest, done func(fingerprint []byte, readBytes int)) {
	c, number := r.Reconciler, request.GetNumber()
	if !c.getUnverified().Contains(number) {
		r.readFingerprint(request, c.getHeld().Contains(number), done)
		return
	}
	// Only this validator can have forged an object that is not inherited, so its fingerprint is one of at most f wrong ones.
	// Without it, validators that have lost their digests together would each wait for the others.
	c.inspector.findSegment(number, func(segment *pb.Segment, _ format.Layout, err error) {
		r.readFingerprint(request, err == nil && !c.verifier.isInherited(segment), done)
	})
}

func (r *Repairer) readFingerprint(request *pb.SegmentReadRequest, isTrusted bool, done func(fingerprint []byte, readBytes int)) {
	env, number := r.env, request.GetNumber()
	isComplete := isTrusted && r.Losses.hasAllRows(number)
	var fingerprint, object []byte
	env.Scheduler.RunJob(runloop.PoolArchive, func() {
		ranges := format.DecodeSet(request.GetFingerprintRanges())
		if withheld, _ := env.ListWithheldRows(number); !isComplete || len(request.GetFingerprintSeed()) != 32 || !ranges.Intersect(withheld).IsEmpty() {
			return
		}
		object, _ = env.Bucket.Get(format.FormatObjectKey(env.Log.ID, number, request.GetHeaderRoot(), environment.GetShardIndex(env.Self, request.GetShardCount())))
		if format.HasValidChecksum(object) && ranges.GetBounds().End <= uint64(len(object)) {
			fingerprint = computeFingerprint([32]byte(request.GetFingerprintSeed()), object, ranges)
		}
	}, func() { done(fingerprint, len(object)) })
}
