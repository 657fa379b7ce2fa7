package archive

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// newIndexedCluster returns a cluster whose validator 0 has no entry on its disk, and the sealed entries.
func newIndexedCluster(t *testing.T) (*virtualCluster, []*pb.Entry) {
	require.SkipIfShort(t)
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300, jumpHeight: 60, correctionHeight: 90},
		runningCount:  4, segmentBytes: 8 << 10, snapshotInterval: 16,
	})
	c.appendBlocks(180, 10)
	_, entries := c.getModel()
	v := newVirtualCluster(c)
	v.advanceFor(30 * time.Second)
	v.services[0].env.Store = c.nodes[0].openEmptyStore()
	v.restartServices((*Service).GetProgress)
	v.waitUntilIndexed()
	return v, entries
}

func (v *virtualCluster) waitUntilIndexed() {
	v.cluster.t.Helper()
	v.advanceFor(90 * time.Second)
	for validator, service := range v.services {
		if status := service.GetStatus(); status.GetUnindexedSegments() > 0 || status.GetIndexBytes() == 0 || status.GetIndexError() != "" {
			v.cluster.t.Fatalf("validator %d has the status {%v}, expected a complete index", validator, status)
		}
	}
}

func (v *virtualCluster) listIndexObjects(validator int) (keys []string) {
	env := v.services[validator].env
	for _, directoryKey := range require.Value(env.Bucket.List(format.FormatLogKey(env.Log.ID) + "/index" + env.FormatOwnSuffix())) {
		keys = append(keys, require.Value(env.Bucket.List(directoryKey))...)
	}
	return keys
}

func (v *virtualCluster) searchAll(query *pb.SearchQuery, firstIndex, endIndex uint64, pageSize int) (indexes []uint64) {
	for firstIndex < endIndex {
		page, err := readInVirtualTime(v, 0, func(r *Reader) (SearchResult, error) { return r.Search(query, firstIndex, endIndex, pageSize) })
		if err != nil || page.NextIndex <= firstIndex || len(page.Indexes) > pageSize {
			v.cluster.t.Fatalf("the search for {%v} from index %d returned %v and the error %v", query, firstIndex, page, err)
		}
		indexes, firstIndex = append(indexes, page.Indexes...), page.NextIndex
	}
	return indexes
}

// compareSearches compares searches of each kind with a scan of entries.
func (v *virtualCluster) compareSearches(entries []*pb.Entry) {
	v.services[0].SetCorrectionIndexes(v.cluster.ledger.ListCorrectionIndexes())
	for position := 0; position < len(entries); position += 199 {
		proposal, timeMs := entries[position].GetDecision().GetSignedProposal().GetProposal(), entries[position].GetLedgerTimeMs()
		id := signing.HashProposal(proposal)
		for _, query := range []*pb.SearchQuery{
			{ProposalId: id[:]}, {ProposalId: id[:], FirstTimeMs: timeMs}, {ProposalId: id[:], FirstTimeMs: timeMs + 1}, {ProposalId: make([]byte, 32)},
			{IdempotencyKey: proposal.GetIdempotencyKey(), Client: genesistest.ClientName}, {Resource: proposal.GetChange().GetResource()},
			{Resource: "network/1*"}, {Resource: "network/*", EndTimeMs: timeMs + 1}, {Resource: "network/3*", Outcome: pb.Outcome_OUTCOME_REFUSED},
			{Client: genesistest.ClientName, FirstTimeMs: timeMs}, {Outcome: pb.Outcome_OUTCOME_REFUSED},
		} {
			for _, searched := range [][]*pb.Entry{entries, entries[position/2 : position+1]} {
				var expected []uint64
				for _, entry := range searched {
					if search.Matches(query, entry) {
						expected = append(expected, entry.GetIndex())
					}
				}
				firstIndex := searched[0].GetIndex()
				if found := v.searchAll(query, firstIndex, firstIndex+uint64(len(searched)), 64-position%50); !slices.Equal(found, expected) {
					v.cluster.t.Fatalf("the search for {%v} found %v, expected %v", query, found, expected)
				}
			}
		}
	}
}

func TestIndexIsBuiltFromTheArchive(t *testing.T) {
	t.Parallel()
	v, entries := newIndexedCluster(t)
	expected := v.listIndexObjects(0)
	for validator, service := range v.services {
		for _, key := range v.listIndexObjects(validator) {
			require.NoError(t, service.env.Bucket.Delete(key))
		}
		service.env.Store = v.cluster.nodes[validator].openEmptyStore()
	}
	v.restartServices((*Service).GetProgress)
	v.compareSearches(entries)
	v.waitUntilIndexed()
	if v.compareSearches(entries); !slices.Equal(v.listIndexObjects(0), expected) {
		t.Errorf("the index has the objects %v, expected those built from the disk: %v", v.listIndexObjects(0), expected)
	}
}

func TestReadOnlyValidatorSearchesItsIndexAndLeavesItUnchanged(t *testing.T) {
	t.Parallel()
	v, entries := newIndexedCluster(t)
	env := v.services[0].env
	obsoleteKey := format.FormatLogKey(env.Log.ID) + "/index" + env.FormatOwnSuffix() + "/000000000000-000000000001/manifest"
	require.NoError(t, env.Bucket.Put(obsoleteKey, nil))
	expected := v.listIndexObjects(0)
	env.IsReadOnly, env.Signer = true, nil
	v.restartServices((*Service).GetProgress)
	for range 60 {
		v.services[0].LoadIndex()
		v.runFor(time.Second)
	}
	readCount := 0
	for _, peer := range v.services[1:] {
		peer.env.Bucket = countingBucket{peer.env.Bucket, &readCount}
	}
	if v.searchAll(&pb.SearchQuery{ProposalId: make([]byte, 32)}, 0, uint64(len(entries)), 1); readCount > 0 {
		t.Errorf("an absent ID took %d reads of the peers' shards, expected none", readCount)
	}
	if v.compareSearches(entries); !slices.Equal(v.listIndexObjects(0), expected) {
		t.Errorf("the index has the objects %v, expected %v", v.listIndexObjects(0), expected)
	}
}

func TestDamagedIndexChangesNoSearchResult(t *testing.T) {
	t.Parallel()
	v, entries := newIndexedCluster(t)
	bucket := v.services[0].env.Bucket
	for position, key := range slices.DeleteFunc(v.listIndexObjects(0), func(key string) bool { return !strings.HasSuffix(key, ".sst") }) {
		object := require.Value(bucket.Get(key))
		if object[10] ^= 1; position%2 == 0 {
			require.NoError(t, bucket.Put(key, object))
		} else {
			require.NoError(t, bucket.Delete(key))
		}
	}
	if v.compareSearches(entries); v.services[0].GetStatus().GetUnindexedSegments() == 0 {
		t.Error("unindexed_segments is 0 after lookups in damaged tables")
	}
	v.waitUntilIndexed()
	if v.compareSearches(entries); v.services[0].GetStatus().GetUnindexedSegments() > 0 {
		t.Error("a lookup has failed after the repair")
	}
}

// countingBucket counts range reads.
type countingBucket struct {
	Bucket
	readCount *int
}

func (b countingBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	*b.readCount++
	return b.Bucket.GetRange(key, offset, length)
}

func TestAbsentIDTakesTwoRequestsForEachRun(t *testing.T) {
	t.Parallel()
	v, entries := newIndexedCluster(t)
	readCount := 0
	for _, service := range v.services {
		service.env.Bucket = countingBucket{service.env.Bucket, &readCount}
	}
	v.runFor(time.Minute)
	readCount = 0
	v.searchAll(search.BuildRetryQuery(v.cluster.fixture.Log, signing.Digest{}, 5), 0, uint64(len(entries)), 1)
	if sealedCount := v.services[0].GetStatus().GetSealedSegments(); sealedCount <= format.CatalogFanout || readCount != 2*bits.OnesCount64(sealedCount) {
		t.Errorf("the search of %d segments took %d requests", sealedCount, readCount)
	}
}
