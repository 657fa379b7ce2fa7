package rationale

import (
	"cmp"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/oldrationales"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	cachedBundleCount = 16
	// maxBallotDelayMs is the usual bound on the time from the queuing of a text to the ballot with its vote.
	maxBallotDelayMs = 500
)

// ErrNotDurable means that no durable bundle has a text.
var ErrNotDurable = errors.New("the rationale is not yet durable")

// Query names the text behind one vote.
type Query struct {
	Entry *pb.Entry
	// Voter is an index in the entry's epoch.
	Voter  int
	Digest signing.Digest
	// If NeedsSalt, the Finder replaces Key by that of the stored evidence.
	Key       Key
	NeedsSalt bool
	// VotedAtMs is the timestamp of the voter's ballot. It only shortens the search.
	VotedAtMs int64
	// Queued is this validator's undispersed record with Digest, or nil. It is searched first.
	Queued []byte
}

// Text is a verified rationale. Leaves is empty unless its digest is shared.
type Text struct {
	Content, Leaves []byte
	// IsQueued means that the text is from Query.Queued.
	IsQueued bool
}

func (q Query) searchSections(sections []byte) Text {
	if content := q.Key.findText(sections, q.Digest); content != nil {
		return Text{Content: content}
	}
	return q.Key.findSharedText(sections, q.Digest, signing.HashProposal(q.Entry.GetDecision().GetSignedProposal().GetProposal()))
}

// ListQueries returns a query for each rationale that a ballot of the verified full certificate has.
func ListQueries(certificate *pb.Certificate) (queries []Query, err error) {
	evidence := &bundle.Bundle{Manifest: certificate.GetEvidence().GetManifest(), Contents: certificate.GetEvidence().GetContents()}
	key, needsSalt := DeriveKey(evidence), bundle.NeedsSalt(evidence.Manifest)
	for _, proof := range certificate.GetBallots() {
		references, listErr := verify.ListRationales(&pb.Certificate{Attempts: certificate.GetAttempts(), Ballots: []*pb.BallotProof{proof}})
		body, err := ballot.Decode(proof.GetBallot())
		if err = cmp.Or(listErr, err); err != nil {
			return nil, err
		}
		for _, reference := range references {
			queries = append(queries, Query{Entry: certificate.GetEntry(), Voter: reference.Validator, Digest: reference.Digest, Key: key, NeedsSalt: needsSalt, VotedAtMs: body.GetTimestampMs()})
		}
	}
	return queries, nil
}

// ListCandidatesFunc is archive.Service.ListRationaleCandidates, or its offline counterpart.
type ListCandidatesFunc func(entry *pb.Entry, firstHeight uint64, done func(archive.RationaleCandidates, error))

// Finder reads texts from durable bundles. It is safe for concurrent use if its functions are.
type Finder struct {
	log              *genesis.Log
	listCandidates   ListCandidatesFunc
	retrieveBundle   func(durable *pb.RationaleBundle, done func(packed []byte, err error))
	retrieveEvidence func(entry *pb.Entry, done func(*bundle.Bundle, error))
	// packedByRoot serves the reads of consecutive entries, whose texts share their bundles.
	packedByRoot *lru.Cache[string, []byte]
}

// NewFinder takes the functions that restore the content of a bundle and the evidence of an entry from either tier.
func NewFinder(log *genesis.Log, listCandidates ListCandidatesFunc, retrieveBundle func(*pb.RationaleBundle, func([]byte, error)),
	retrieveEvidence func(*pb.Entry, func(*bundle.Bundle, error)),
) *Finder {
	cache, _ := lru.New[string, []byte](cachedBundleCount) // It fails only if the size is not positive.
	return &Finder{log: log, listCandidates: listCandidates, retrieveBundle: retrieveBundle, retrieveEvidence: retrieveEvidence, packedByRoot: cache}
}

// FindText passes done the verified text. The error is ErrNotDurable only if every bundle that could have it was read.
func (f *Finder) FindText(query Query, done func(Text, error)) {
	if query.NeedsSalt {
		f.retrieveEvidence(query.Entry, func(evidence *bundle.Bundle, err error) {
			if err != nil {
				done(Text{}, err)
				return
			}
			query.Key, query.NeedsSalt = DeriveKey(evidence), false
			f.FindText(query, done)
		})
		return
	}
	if text := query.searchSections(query.Queued); text.Content != nil {
		text.IsQueued = true
		done(text, nil)
		return
	}
	s := &search{Finder: f, Query: query, authors: oldrationales.ListCustodians(f.log, query.Entry.GetEpoch(), query.Voter), done: done}
	s.searchFrom(query.Entry.GetDecision().GetFirstHeight())
}

type search struct {
	*Finder
	Query
	// authors has the voter, and its successors, which may have converted a text of an earlier release.
	authors []string
	// early holds the bundles from well before the vote. They are read last, because a slow judge has one for each second that it took.
	early    []*pb.RationaleBundle
	firstErr error
	done     func(Text, error)
}

func (s *search) searchFrom(firstHeight uint64) {
	s.listCandidates(s.Entry, firstHeight, func(page archive.RationaleCandidates, err error) {
		var likely []*pb.RationaleBundle
		for _, durable := range page.Bundles {
			switch {
			case !slices.Contains(s.authors, durable.GetAuthor()):
			case durable.GetCreatedAtMs() < s.VotedAtMs-maxBallotDelayMs:
				s.early = append(s.early, durable)
			default:
				likely = append(likely, durable)
			}
		}
		s.firstErr = cmp.Or(s.firstErr, err)
		if page.NextHeight == 0 {
			slices.Reverse(s.early)
			likely = append(likely, s.early...)
		}
		s.searchBundles(likely, page.NextHeight)
	})
}

func (s *search) searchBundles(bundles []*pb.RationaleBundle, nextHeight uint64) {
	if len(bundles) == 0 {
		if nextHeight == 0 {
			s.done(Text{}, cmp.Or(s.firstErr, ErrNotDurable))
		} else {
			s.searchFrom(nextHeight)
		}
		return
	}
	root := string(getShardRoot(bundles[0]))
	searchContent := func(packed []byte, err error) {
		if s.firstErr = cmp.Or(s.firstErr, err); err == nil {
			s.packedByRoot.Add(root, packed)
		}
		if text := s.searchSections(getCiphertexts(packed)); text.Content != nil {
			s.done(text, nil)
		} else {
			s.searchBundles(bundles[1:], nextHeight)
		}
	}
	if packed, isCached := s.packedByRoot.Get(root); isCached {
		searchContent(packed, nil)
	} else {
		s.retrieveBundle(bundles[0], searchContent)
	}
}
