package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxOfflineAttempts bounds the search for correct rows of one run.
const maxOfflineAttempts = 100_000

// Offline reads the archive straight from object stores, without a validator or a data directory. It is safe for concurrent use.
type Offline struct {
	readers *readerFactory
	buckets []Bucket
	anchor  *pb.ArchiveAnchor
	// redactions holds those of each object store that has an anchor of the catalog. More than byzantineCount must agree.
	redactions     []*storage.Redactions
	byzantineCount int
	listings       sync.Map // from listingKey to []string
}

type listingKey struct {
	bucketIndex  int
	directoryKey string
}

// OpenOffline selects the longest catalog that more than f of buckets have, that a quorum's certificate covers, and whose end
// is readable. It adds the epochs of the anchors to verifier, and passes reportError each failed read of an anchor.
func OpenOffline(verifier *verify.Verifier, buckets []Bucket, reportError func(bucketIndex int, err error)) (*Offline, error) {
	log := verifier.GetLatestEpoch()
	var anchors []*pb.ArchiveAnchor
	for bucketIndex, bucket := range buckets {
		for number := range uint64(anchorCount) {
			anchor, err := readAnchor(verifier, bucket, number)
			if err == nil {
				anchors = append(anchors, anchor)
			} else if number == 0 || !errors.Is(err, fs.ErrNotExist) {
				reportError(bucketIndex, err)
			}
		}
	}
	slices.SortStableFunc(anchors, func(a, b *pb.ArchiveAnchor) int {
		return cmp.Compare(Catalog(b.GetCatalog()).getSealedCount(), Catalog(a.GetCatalog()).getSealedCount())
	})
	byzantineCount := verifier.GetLatestEpoch().ByzantineCount
	err := fmt.Errorf("fewer than %d object stores have the same anchor of log %s", byzantineCount+1, log.ID)
	for _, anchor := range anchors {
		env := &environment{Config: Config{Log: log}}
		env.catalog.Store(new(Catalog(anchor.GetCatalog())))
		o := &Offline{readers: &readerFactory{env: env, caches: newUnitCaches()}, buckets: buckets, anchor: anchor, byzantineCount: byzantineCount}
		for _, other := range anchors {
			if slices.EqualFunc(anchor.GetCatalog(), other.GetCatalog(), func(a, b *pb.Segment) bool { return proto.Equal(a, b) }) {
				o.redactions = append(o.redactions, storage.NewRedactions(other.GetRedactions()))
			}
		}
		if len(o.redactions) > byzantineCount {
			if err = o.verifyAnchor(verifier); err == nil {
				return o, nil
			}
		}
	}
	return nil, err
}

// readAnchor refuses an anchor under the wrong key, with which one object store would count twice.
func readAnchor(verifier *verify.Verifier, bucket Bucket, number uint64) (*pb.ArchiveAnchor, error) {
	key, anchor := formatAnchorKey(verifier.GetLatestEpoch().ID, number), &pb.ArchiveAnchor{}
	encoded, err := bucket.Get(key)
	if err == nil {
		err = cmp.Or(signing.Unmarshal(encoded, anchor), verifier.AddEpochs(anchor.GetEpochs()...))
	}
	if err == nil && Catalog(anchor.GetCatalog()).getLast().GetNumber()%anchorCount != number {
		err = errCorruptObject
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return anchor, nil
}

// verifyAnchor proves the last entry, which takes all right hashes.
func (o *Offline) verifyAnchor(verifier *verify.Verifier) error {
	_, endIndex := o.GetIndexRange()
	if err := verifier.VerifyCheckpoint(o.anchor.GetCertificate()); err != nil || endIndex == 0 {
		return err
	}
	receipt, err := o.GetReceipt(endIndex - 1)
	if err != nil {
		return err
	}
	checkpoint, leaf := receipt.GetCheckpoint().GetHeader().GetCheckpoint(), rfc6962.DefaultHasher.HashLeaf(signing.Marshal(receipt.GetEntry()))
	return proof.VerifyInclusion(rfc6962.DefaultHasher, endIndex-1, checkpoint.GetLogSize(), leaf, receipt.GetInclusionProof(), checkpoint.GetLogRoot())
}

// GetIndexRange returns the half-open range of the archived entries.
func (o *Offline) GetIndexRange() (first, end uint64) {
	catalog := o.readers.env.getCatalog()
	_, first = catalog.getFirstRetained()
	return first, catalog.GetEnd().Index
}

// IsRedacted reports whether hasRedaction holds for the redactions of more than f object stores.
func (o *Offline) IsRedacted(hasRedaction func(*storage.Redactions) bool) bool {
	return len(o.redactions)-len(slices.DeleteFunc(slices.Clone(o.redactions), hasRedaction)) > o.byzantineCount
}

// GetReceipt is Reader.GetReceipt under the anchor's checkpoint.
func (o *Offline) GetReceipt(index uint64) (*pb.Certificate, error) {
	return ReadOffline(o, func(r *Reader) (*pb.Certificate, error) { return r.GetReceipt(index, o.anchor.GetCertificate()) })
}

// ReadOffline is the blocking counterpart of Read. The Reader cannot search.
func ReadOffline[T any](o *Offline, operation func(*Reader) (T, error)) (T, error) {
	reader := o.readers.newReader()
	reader.store, reader.fetched = anchorStore{o.anchor}, map[runKey]*decodedRun{}
	for {
		reader.missing = nil
		result, err := operation(reader)
		if !errors.Is(err, ErrNotFetched) {
			return result, err
		}
		for _, requested := range reader.missing {
			if reader.fetched[requested.getKey()], err = o.restoreRun(requested); err != nil {
				return result, err
			}
		}
	}
}

// restoreRun reads t+1 object stores, and all others if that does not suffice.
func (o *Offline) restoreRun(requested run) (*decodedRun, error) {
	layout, err := o.readers.env.getLayout(requested.segment)
	if err != nil {
		return nil, err
	}
	current := &fetch{run: requested, layout: layout, random: rand.New(rand.NewPCG(0, requested.offset))}
	rows, neededCount, readCount := make([]receivedRow, len(o.buckets)), layout.GetDataShardCount(), 0
	for _, bucketCount := range []int{min(neededCount, len(rows)), len(rows)} {
		var group sync.WaitGroup
		for index := readCount; index < bucketCount; index++ {
			group.Go(func() { rows[index] = o.readRow(index, current) })
		}
		group.Wait()
		readCount = bucketCount
		present := slices.DeleteFunc(slices.Clone(rows), func(row receivedRow) bool { return row.data == nil })
		for float64(current.attemptCount) < min(maxOfflineAttempts, attemptsPerSubset*attemptsPerSubset*countSubsets(len(present), neededCount)) {
			if decoded, _ := current.decodeRows(present); decoded != nil {
				return decoded, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: fewer than %d object stores returned correct shards of segment %d", ErrUnavailable, neededCount, requested.segment.GetNumber())
}

// readRow returns a row without data if the object store lacks it or fails. Only the key says which shard a store holds.
func (o *Offline) readRow(bucketIndex int, current *fetch) receivedRow {
	bucket, logID, segment := o.buckets[bucketIndex], o.readers.env.Log.ID, current.segment
	listing := listingKey{bucketIndex, formatDirectoryKey(logID, segment.GetNumber())}
	keys, isCached := o.listings.Load(listing)
	if !isCached {
		var err error
		if keys, err = bucket.List(listing.directoryKey); err != nil {
			return receivedRow{}
		}
		o.listings.Store(listing, keys)
	}
	for shardIndex := range current.layout.GetShardCount() {
		key := formatObjectKey(logID, segment.GetNumber(), getHeaderRoot(segment), shardIndex)
		if _, isListed := slices.BinarySearch(keys.([]string), key); isListed {
			if data, err := bucket.GetRange(key, current.offset, current.layout.getRunSize(current.run)); err == nil {
				return receivedRow{peer: shardIndex, shardIndex: shardIndex, data: data}
			}
		}
	}
	return receivedRow{}
}

// anchorStore is a hotStore that has only the right hashes of an anchor.
type anchorStore struct{ anchor *pb.ArchiveAnchor }

func (anchorStore) GetEntries(uint64, uint64, int) ([][]byte, error) { return nil, storage.ErrNotFound }

func (anchorStore) GetEntryRange(uint64, uint64, int, uint64) (*pb.EntryRange, error) {
	return nil, storage.ErrNotFound
}

func (anchorStore) GetBlock(uint64) (*pb.Block, error) { return nil, storage.ErrNotFound }

func (s anchorStore) GetNodes(ids []compact.NodeID) (hashes [][]byte, err error) {
	known := compact.RangeNodes(Catalog(s.anchor.GetCatalog()).GetEnd().Index, getCertifiedSize(s.anchor.GetCertificate()), nil)
	for _, id := range ids {
		position := slices.Index(known, id)
		if position < 0 || position >= len(s.anchor.GetRightHashes()) {
			return nil, storage.ErrNotFound
		}
		hashes = append(hashes, s.anchor.GetRightHashes()[position])
	}
	return hashes, nil
}
