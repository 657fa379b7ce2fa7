package rationale

import (
	"crypto/sha256"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Each of 51 segments has one bundle, and the vote follows the first by 50 s.
func TestSearchReadsTheBundlesNearTheVoteFirst(t *testing.T) {
	log, text := genesistest.New(4, signing.Ed25519Verifier{}).Log, []byte("the text")
	for textSegment, expectedReadCount := range map[uint64]int{50: 1, 48: 3, 0: 51} {
		listCandidates := func(_ *pb.Entry, firstHeight uint64, done func(archive.RationaleCandidates, error)) {
			durable := &pb.RationaleBundle{
				Author: log.Validators[0].GetName(), Number: firstHeight, CreatedAtMs: int64(firstHeight) * 1000, Encoding: &pb.Encoding{ShardRoot: []byte{byte(firstHeight)}},
			}
			done(archive.RationaleCandidates{Bundles: []*pb.RationaleBundle{durable}, NextHeight: (firstHeight + 1) % 51}, nil)
		}
		readCount := 0
		finder := NewFinder(log, listCandidates, func(durable *pb.RationaleBundle, done func([]byte, error)) {
			content := []byte("another text")
			if readCount++; durable.GetNumber() == textSegment {
				content = text
			}
			packed, _ := packBundle([]storage.QueuedRationale{Key{}.EncryptText(content, 1)})
			done(packed, nil)
		}, nil)
		var found Text
		finder.FindText(Query{Entry: &pb.Entry{Epoch: log.GetEpoch()}, Digest: sha256.Sum256(text), VotedAtMs: 50_000}, func(text Text, _ error) { found = text })
		if string(found.Content) != string(text) || readCount != expectedReadCount {
			t.Errorf("the search in segment %d found %q with %d reads, expected %d", textSegment, found.Content, readCount, expectedReadCount)
		}
	}
}
