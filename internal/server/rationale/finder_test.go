package rationale

import (
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	searchedText = "the text"
	// bundleCount is also the number of segments.
	bundleCount = 51
	noPosition  = math.MaxUint64
)

var errRead = errors.New("a read failed")

// stubIndex has one bundle per second, whose root begins with its number.
type stubIndex struct {
	author string
	// textBundle has the text. The bundle with expiredRoot never became durable,
	// and that with failingRoot is unreadable.
	textBundle, expiredRoot, failingRoot uint64
	readCount                            int
	// hasHeights makes all bundles candidates, as before protocol version 6.
	hasHeights bool
}

func encryptSections(text string) []byte { return Key{1}.EncryptText([]byte(text), 1).Ciphertext }

func makeEncoding(number uint64) *pb.Encoding {
	root := signing.Digest{byte(number)}
	return &pb.Encoding{ShardRoot: root[:], PackedSize: 1}
}

func (i *stubIndex) describeBundle(number uint64) *pb.RationaleBundle {
	return &pb.RationaleBundle{
		Author: i.author, Epoch: 1, Number: number, CreatedAtMs: int64(number) * 1000, Encoding: makeEncoding(number),
	}
}

func (i *stubIndex) FindBundle(_ *pb.Entry, root []byte, done func(*pb.RationaleBundle, error)) {
	if number := uint64(root[0]); number == i.expiredRoot {
		done(nil, nil)
	} else {
		done(i.describeBundle(number), nil)
	}
}

// FindInline finds the ballot in the third page.
func (*stubIndex) FindInline(_ *pb.Entry, _ []byte, endHeight uint64, done func(archive.InlineRationales, error)) {
	if endHeight > 1 {
		done(archive.InlineRationales{NextEndHeight: min(endHeight, 3) - 1}, nil)
	} else {
		done(archive.InlineRationales{Sections: encryptSections(searchedText)}, nil)
	}
}

func (i *stubIndex) ListCandidates(_ *pb.Entry, firstHeight uint64, done func(archive.RationaleCandidates, error)) {
	if !i.hasHeights {
		done(archive.RationaleCandidates{}, nil)
		return
	}
	bundles := []*pb.RationaleBundle{i.describeBundle(firstHeight)}
	done(archive.RationaleCandidates{Bundles: bundles, NextHeight: (firstHeight + 1) % bundleCount}, nil)
}

func (i *stubIndex) retrieveBundle(durable *pb.RationaleBundle, done func([]byte, error)) {
	if i.readCount++; durable.GetNumber() == i.failingRoot {
		done(nil, errRead)
		return
	}
	text := "another text"
	if durable.GetNumber() == i.textBundle {
		text = searchedText
	}
	done(append(make([]byte, headerBytes), encryptSections(text)...), nil)
}

func TestSearchReadsFewBundles(t *testing.T) {
	log, inline := genesistest.New(4, signing.Ed25519Verifier{}).Log, Query{InlineBallot: []byte{1}}
	first, second := Query{Batch: makeEncoding(7)}, Query{Batch: makeEncoding(9)}
	for name, test := range map[string]struct {
		textBundle, expiredRoot, failingRoot uint64
		queries                              []Query
		expectedErr                          error
		expectedReadCount                    int
	}{
		"inline":                      {noPosition, noPosition, noPosition, []Query{inline}, nil, 0},
		"in the named bundle":         {7, noPosition, noPosition, []Query{first}, nil, 1},
		"repeated inline":             {noPosition, 7, noPosition, []Query{first, inline}, nil, 0},
		"repeated in a later bundle":  {9, 7, noPosition, []Query{first, second}, nil, 1},
		"beside an unreadable bundle": {9, noPosition, 7, []Query{first, second}, nil, 2},
		"in an unreadable bundle":     {7, 9, 7, []Query{first, second}, errRead, 1},
		"nowhere":                     {noPosition, noPosition, noPosition, []Query{first}, ErrNotDurable, 1},
		"an old vote near its bundle": {48, noPosition, noPosition, []Query{{}}, nil, 3},
		"an old vote long after it":   {0, noPosition, noPosition, []Query{{}}, nil, bundleCount},
	} {
		index, doneCount := &stubIndex{
			log.Validators[0].GetName(),
			test.textBundle,
			test.expiredRoot,
			test.failingRoot,
			0,
			false,
		}, 0
		for position := range test.queries {
			query := &test.queries[position]
			query.Key = Key{1}
			query.Entry, query.Digest, query.VotedAtMs = &pb.Entry{
				Epoch: log.GetEpoch(),
			}, sha256.Sum256(
				[]byte(searchedText),
			), 50_000
		}
		index.hasHeights = test.queries[0].Batch == nil
		NewFinder(log, index, index.retrieveBundle, nil).FindAnyText(test.queries, func(text Text, err error) {
			if doneCount++; !errors.Is(err, test.expectedErr) ||
				(string(text.Content) == searchedText) != (err == nil) {
				t.Errorf(
					"%s: the search returned %q and error %v, expected error %v",
					name,
					text.Content,
					err,
					test.expectedErr,
				)
			}
		})
		if doneCount != 1 || index.readCount != test.expectedReadCount {
			t.Errorf(
				"%s: %d results after %d reads, expected 1 after %d",
				name,
				doneCount,
				index.readCount,
				test.expectedReadCount,
			)
		}
	}
}

func TestHandedOverSectionsHideNoTextOfTheirBundle(t *testing.T) {
	query, genuine := Query{Key: Key{1}, Digest: sha256.Sum256([]byte(searchedText))}, encryptSections(searchedText)
	decoy, truncated := slices.Clone(genuine), genuine[:len(genuine)-1]
	decoy[len(decoy)-1]++
	for _, last := range [][]byte{genuine, wrapSections(genuine)} {
		sections := slices.Concat(wrapSections(decoy), wrapSections(truncated), wrapSections(nil), last)
		if text := query.searchBundle(sections); string(text.Content) != searchedText {
			t.Errorf("the search returned %q, expected %q", text.Content, searchedText)
		}
	}
}

func FuzzSearchBundle(f *testing.F) {
	f.Add(slices.Concat(wrapSections(encryptSections(searchedText)), wrapSections(wrapSections(nil))))
	query := Query{Digest: sha256.Sum256([]byte(searchedText))}
	f.Fuzz(func(t *testing.T, sections []byte) {
		if text := query.searchBundle(sections); text.Content != nil && string(text.Content) != searchedText {
			t.Errorf("the search returned %q, expected nothing or %q", text.Content, searchedText)
		}
	})
}
