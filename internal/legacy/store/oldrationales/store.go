// Package oldrationales is migration code. It reads the rationales that releases before protocol version 4 stored, and converts them to bundles.
package oldrationales

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// These are the limits of release 0.3 on the pages of a segment, and on a packed part.
	maxOldPages     = 64
	maxOldPartBytes = 8 << 20
	// slowPageTimeout is the wait for the other holders of a page once a quorum has answered.
	slowPageTimeout = time.Second
)

// TextsByDigest holds rationales by their SHA-256.
type TextsByDigest map[signing.Digest][]byte

// addPart ignores a malformed part.
func (t TextsByDigest) addPart(packed []byte) {
	if part := new(pb.RationaleList); format.UnpackMessage(packed, part) == nil {
		for _, text := range part.GetTexts() {
			t[sha256.Sum256(text)] = text
		}
	}
}

// Store reads what releases before protocol version 4 stored, and writes nothing.
//
// The custodian of a rationale is its voter or, after that has departed, the successor. It has the texts of each
// segment in parts, in its object store or its spool. Release 0.3 also gave each other validator a shard of each part.
// Page P of a segment is the object with a holder's shards of part P of all custodians.
type Store struct {
	env     *environment.Environment
	readers *read.Factory
	fetcher *read.Fetcher
	// custodians has the index of the current custodian for the name of each validator of any epoch.
	custodians map[string]int
	// custodiansByVoter has the result of ListCustodians for the same names.
	custodiansByVoter map[string][]string
}

func NewStore(readers *read.Factory, fetcher *read.Fetcher) *Store {
	o, log := &Store{env: readers.Env, readers: readers, fetcher: fetcher, custodians: map[string]int{}, custodiansByVoter: map[string][]string{}}, readers.Env.Log
	for epoch := uint64(genesis.Epoch); epoch <= log.GetEpoch(); epoch++ {
		for index := range log.FindEpoch(epoch).Validators {
			names := ListCustodians(log, epoch, index)
			o.custodians[names[0]], _ = log.FindValidatorByName(names[len(names)-1])
			o.custodiansByVoter[names[0]] = names
		}
	}
	return o
}

func (o *Store) getOwnName() string { return o.env.Log.ListPeers()[o.env.Self].GetName() }

// hasCustody applies to a departed peer as it did before its departure.
func (o *Store) hasCustody(peer int, voterName string) bool {
	return slices.Contains(o.custodiansByVoter[voterName], o.env.Log.ListPeers()[peer].GetName())
}

// ListCustodians returns the name of the validator that had index in epoch, and then those of its successors up to the epoch of log.
func ListCustodians(log *genesis.Log, epoch uint64, index int) []string {
	names := []string{log.FindEpoch(epoch).Validators[index].GetName()}
	for epoch++; epoch <= log.GetEpoch(); epoch++ {
		next := log.FindEpoch(epoch)
		if nextIndex, isMember := next.FindValidatorByName(names[len(names)-1]); isMember {
			index = nextIndex
		} else {
			index = next.GetSuccessorIndex(index)
			names = append(names, next.Validators[index].GetName())
		}
	}
	return names
}

// listKeySuffixes includes this validator's predecessors, whose objects an operator may have copied to its object store.
func (o *Store) listKeySuffixes() []string {
	suffixes := []string{""}
	for _, name := range slices.Sorted(maps.Keys(o.custodians)) {
		if suffix := format.FormatOwnerSuffix(&pb.Validator{Name: name}); o.hasCustody(o.env.Self, name) {
			suffixes = append(suffixes, suffix, suffix+"-restored")
		}
	}
	return suffixes
}

// ReadParts returns the texts of segment number in this validator's spool and object store. It blocks.
func (o *Store) ReadParts(number uint64) (TextsByDigest, error) {
	texts, _, err := o.readParts(number)
	return texts, err
}

func (o *Store) readParts(number uint64) (_ TextsByDigest, hasBucketPart bool, _ error) {
	texts, spool := TextsByDigest{}, o.env.Store.GetRationaleSpool()
	spooledKeys, firstErr := spool.List("")
	readPart := func(bucket objectstore.Bucket, key string) (isRead bool) {
		packed, err := bucket.Get(key)
		if texts.addPart(packed); err != nil && !errors.Is(err, fs.ErrNotExist) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("read the rationales in %s: %w", key, err))
		}
		return err == nil
	}
	for _, key := range spooledKeys {
		if strings.HasPrefix(key, fmt.Sprintf("%012d-", number)) {
			readPart(spool, key)
		}
	}
	for _, suffix := range o.listKeySuffixes() {
		for partNumber := 0; readPart(o.env.Bucket, format.FormatRationaleKey(o.env.Log.ID, number, partNumber, suffix)); {
			partNumber, hasBucketPart = partNumber+1, true
		}
	}
	return texts, hasBucketPart, firstErr
}

// ServePage fills in response with the shards of a page that are in the custody of peer. It withholds each shard
// whose part may have a vote on an entry that was redacted after the part was encoded.
func (o *Store) ServePage(peer int, request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func(readBytes int)) {
	key := fmt.Sprintf("%srationales-page-%d%s", format.FormatSegmentPrefix(o.env.Log.ID, request.GetNumber()), request.GetOffset(), o.env.FormatOwnSuffix())
	var encoded []byte
	var readErr error
	o.env.Scheduler.RunJob(runloop.PoolArchive, func() { encoded, readErr = o.env.Bucket.Get(key) }, func() {
		if response.IsPartAbsent = errors.Is(readErr, fs.ErrNotExist); readErr != nil {
			done(0)
			return
		}
		redacted := o.env.Store.GetRedactions().ListBundles()
		read.Run(o.readers, func(r *read.Reader) (*pb.RationalePage, error) {
			page := &pb.RationalePage{}
			_ = signing.Unmarshal(encoded, page) // The requester verifies whatever a damaged page has.
			page.Shards = slices.DeleteFunc(page.Shards, func(shard *pb.RationaleShard) bool { return o.custodians[shard.GetCustodian()] != peer })
			for _, withheld := range redacted {
				entry, err := r.GetEntry(withheld.GetBundle().GetEntryIndex())
				if err != nil && !errors.Is(err, format.ErrPruned) {
					return nil, err
				}
				page.Shards = slices.DeleteFunc(page.Shards, func(shard *pb.RationaleShard) bool {
					return shard.GetFirstAttemptHeight() <= entry.GetHeight() && shard.GetRedactionsEndIndex() <= withheld.GetBundle().GetRedactionIndex()
				})
			}
			return page, nil
		}, func(page *pb.RationalePage, _ error) {
			if o.env.CountRedactedBundles() == len(redacted) {
				response.RationalePage = page
			}
			done(len(encoded))
		})
	})
}

// RestoreParts adds to texts the parts in this validator's custody that the pages of segment number restore.
func (o *Store) RestoreParts(number uint64, texts TextsByDigest, done func(error)) {
	o.fetchPages(number, 0, nil, func(shards []*pb.RationaleShard, err error) {
		o.env.Scheduler.RunJob(runloop.PoolEvidence, func() { o.decodeParts(shards, texts) }, func() { done(err) })
	})
}

// fetchPages appends to shards the pages from pageNumber on, up to the first that at most f validators have.
func (o *Store) fetchPages(number, pageNumber uint64, shards []*pb.RationaleShard, done func([]*pb.RationaleShard, error)) {
	request := &pb.SegmentReadRequest{RequestId: o.fetcher.AllocateRequestID(), Number: number, Offset: pageNumber, RequestsRationalePage: true}
	holders := slices.Collect(validatorset.NewRange(o.env.Log.Committee.GetSize()).All())
	var answerCount, pageCount int
	o.fetcher.StartQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: holders, MissingCount: len(holders),
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			page := response.GetRationalePage()
			if page != nil {
				shards, pageCount = append(shards, page.GetShards()[:min(len(page.GetShards()), maxOldPages)]...), pageCount+1
			}
			if page != nil || response.GetIsPartAbsent() {
				if answerCount++; answerCount == o.env.CountQuorum() {
					o.env.Scheduler.RunAfter(slowPageTimeout, func() { o.fetcher.Queries.EndRequest(request.GetRequestId()) })
				}
			}
			report(true)
		},
		Done: func(bool) {
			switch {
			case answerCount < o.env.CountQuorum():
				done(nil, fmt.Errorf("%w: %d validators answered for the rationales of segment %d", read.ErrUnavailable, answerCount, number))
			case pageCount > o.env.Log.ByzantineCount && pageNumber+1 < maxOldPages:
				o.fetchPages(number, pageNumber+1, shards, done)
			default:
				done(shards, nil)
			}
		},
	})
}

// decodeParts needs no agreement on the roots, because a text is used only if a signed vote has its digest.
func (o *Store) decodeParts(shards []*pb.RationaleShard, texts TextsByDigest) {
	for _, size := range append([]uint32{uint32(o.env.Log.Committee.GetSize())}, o.env.Log.Membership.GetEarlierSizes()...) {
		coder, err := o.env.GetCoder(int(size), genesis.NewShardLayout(int(size)).DataCount)
		if err != nil {
			continue
		}
		byRoot := map[string][]*pb.Shard{}
		for _, held := range shards {
			encoding, shard, root := held.GetEncoding(), held.GetShard(), string(held.GetEncoding().GetShardRoot())
			if encoding.GetPackedSize() > maxOldPartBytes || coder.VerifyShard(encoding, shard, int(shard.GetIndex())) != nil ||
				slices.ContainsFunc(byRoot[root], func(other *pb.Shard) bool { return other.GetIndex() == shard.GetIndex() }) {
				continue
			}
			if byRoot[root] = append(byRoot[root], shard); len(byRoot[root]) == coder.GetDataShardCount() {
				packed, _, _ := coder.Decode(encoding, byRoot[root], 0) // Only the shards of a lying custodian are no codeword.
				texts.addPart(packed)
			}
		}
	}
}
