package rationale

import (
	"cmp"
	"errors"
	"math"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/oldrationales"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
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
	// The Finder replaces a zero Key by that of the stored evidence, which alone has the salt.
	Key Key
	// VotedAtMs is the timestamp of the voter's ballot. It only shortens the search.
	VotedAtMs int64
	// Batch is the bundle that the ballot announces, or nil.
	Batch *pb.Encoding
	// InlineBallot is the ballot's body as the certificate has it, if its block also has ciphertexts,
	// and otherwise nil.
	InlineBallot []byte
	// Queued is this validator's undispersed record with Digest, or nil. It is searched first.
	Queued []byte
}

// Text is a verified rationale. Leaves is empty unless its digest is shared.
type Text struct {
	Content, Leaves []byte
	// IsQueued means that the text is from Query.Queued.
	IsQueued bool
}

// searchWrappers searches the texts that departed validators have handed over.
func (q Query) searchWrappers(sections []byte) (text Text) {
	for isFound := true; isFound && text.Content == nil; {
		var content []byte
		content, sections, isFound = cutWrapper(sections)
		text = q.searchSections(content)
	}
	return text
}

func (q Query) searchBundle(sections []byte) Text {
	if text := q.searchSections(sections); text.Content != nil {
		return text
	}
	return q.searchWrappers(sections)
}

func (q Query) searchSections(sections []byte) Text {
	if content := q.Key.findText(sections, q.Digest); content != nil {
		return Text{Content: content}
	}
	return q.Key.findSharedText(
		sections,
		q.Digest,
		signing.HashProposal(q.Entry.GetDecision().GetSignedProposal().GetProposal()),
	)
}

// ListQueries returns a query for each rationale that a ballot of the verified full certificate has.
func ListQueries(certificate *pb.Certificate) (queries []Query, err error) {
	for _, proof := range certificate.GetBallots() {
		references, listErr := verify.ListRationales(&pb.Certificate{
			Entry: certificate.GetEntry(), Attempts: certificate.GetAttempts(), Ballots: []*pb.BallotProof{proof},
		})
		body, _, err := ballot.DecodeServed(proof.GetBallot(), nil)
		if err = cmp.Or(listErr, err); err != nil {
			return nil, err
		}
		query := Query{Entry: certificate.GetEntry(), VotedAtMs: body.GetTimestampMs()}
		if len(body.GetRationaleCiphertextsDigest()) > 0 {
			query.InlineBallot = proof.GetBallot().GetBody()
		}
		if batch, err := ballot.DecodeRationaleBatch(body.GetRationaleBatch()); err == nil {
			query.Batch = batch.BuildEncoding()
		}
		for _, reference := range references {
			for _, digest := range reference.ListDigests() {
				query.Voter, query.Digest = reference.Validator, digest
				queries = append(queries, query)
			}
		}
	}
	return queries, nil
}

// SelectQueries returns the elements of the result of ListQueries that belong to one reference of the certificate.
// Those of the latest ballots come first.
func SelectQueries(queries []Query, reference verify.RationaleReference) (selected []Query) {
	digests := reference.ListDigests()
	for _, query := range slices.Backward(queries) {
		if query.Voter == reference.Validator && slices.Contains(digests, query.Digest) {
			selected = append(selected, query)
		}
	}
	return selected
}

// Index is a read.RationaleIndex.
type Index interface {
	FindBundle(entry *pb.Entry, root []byte, done func(*pb.RationaleBundle, error))
	FindInline(entry *pb.Entry, stripped []byte, endHeight uint64, done func(archive.InlineRationales, error))
	ListCandidates(entry *pb.Entry, firstHeight uint64, done func(archive.RationaleCandidates, error))
}

// Finder reads texts. It is safe for concurrent use if its functions are.
//
// From protocol version 6 on, a ballot has its ciphertexts or names their bundle. Earlier ballots do neither,
// so the Finder then tries the bundles whose heights match.
type Finder struct {
	log              *genesis.Log
	index            Index
	retrieveBundle   func(durable *pb.RationaleBundle, done func(packed []byte, err error))
	retrieveEvidence func(entry *pb.Entry, done func(*bundle.Bundle, error))
	// packedByRoot serves the reads of consecutive entries, whose texts share their bundles.
	packedByRoot *lru.Cache[string, []byte]
}

// NewFinder takes the functions that restore the content of a bundle and the evidence of an entry from either tier.
func NewFinder(log *genesis.Log, index Index, retrieveBundle func(*pb.RationaleBundle, func([]byte, error)),
	retrieveEvidence func(*pb.Entry, func(*bundle.Bundle, error)),
) *Finder {
	cache, _ := lru.New[string, []byte](cachedBundleCount) // It fails only if the size is not positive.
	return &Finder{
		log:              log,
		index:            index,
		retrieveBundle:   retrieveBundle,
		retrieveEvidence: retrieveEvidence,
		packedByRoot:     cache,
	}
}

// FindText passes done the verified text. The error is ErrNotDurable only if all that could have it was read.
func (f *Finder) FindText(query Query, done func(Text, error)) {
	if query.Key == (Key{}) {
		f.retrieveEvidence(query.Entry, func(evidence *bundle.Bundle, err error) {
			if err != nil {
				done(Text{}, err)
				return
			}
			query.Key = DeriveKey(evidence)
			f.FindText(query, done)
		})
		return
	}
	s := &search{Finder: f, Query: query, done: done}
	if text := query.searchSections(query.Queued); text.Content != nil {
		text.IsQueued = true
		done(text, nil)
		return
	}
	s.searchBlocks(math.MaxUint64, func() {
		s.searchNamedBundle(func() {
			s.searchCandidates(query.Entry.GetDecision().GetFirstHeight(), func() {
				done(Text{}, cmp.Or(s.firstErr, ErrNotDurable))
			})
		})
	})
}

// FindAnyText is FindText for the ballots that have one vote, of which only one need have a durable text.
func (f *Finder) FindAnyText(queries []Query, done func(Text, error)) {
	f.FindText(queries[0], func(text Text, err error) {
		if err == nil || len(queries) == 1 {
			done(text, err)
			return
		}
		f.FindAnyText(queries[1:], func(text Text, laterErr error) {
			if errors.Is(laterErr, ErrNotDurable) {
				laterErr = err
			}
			done(text, laterErr)
		})
	})
}

// search is one call of FindText. Each of its steps either runs done with the text, or calls next.
type search struct {
	*Finder
	Query
	// unlikely holds the bundles that are read last, from the last one: a slow judge has many from before its vote.
	unlikely []*pb.RationaleBundle
	// foreign holds the bundles of other authors, to which the voter may have handed over its queue.
	foreign  []*pb.RationaleBundle
	firstErr error
	done     func(Text, error)
}

func (s *search) finishWithText(text Text) (isFound bool) {
	if text.Content != nil {
		s.done(text, nil)
	}
	return text.Content != nil
}

// searchBlocks goes backward, because a vote is inline when it is late.
func (s *search) searchBlocks(endHeight uint64, next func()) {
	if s.InlineBallot == nil || endHeight == 0 {
		next()
		return
	}
	s.index.FindInline(s.Entry, s.InlineBallot, endHeight, func(found archive.InlineRationales, err error) {
		if s.firstErr = cmp.Or(s.firstErr, err); !s.finishWithText(s.searchSections(found.Sections)) {
			s.searchBlocks(found.NextEndHeight, next)
		}
	})
}

func (s *search) searchNamedBundle(next func()) {
	if !ledger.IsValidRationaleEncoding(s.Batch) {
		next()
		return
	}
	s.index.FindBundle(s.Entry, s.Batch.GetShardRoot(), func(durable *pb.RationaleBundle, err error) {
		if s.firstErr = cmp.Or(
			s.firstErr,
			err,
		); err != nil { // The hot windows serve a shard without the archive's index.
			durable = &pb.RationaleBundle{Encoding: s.Batch, Epoch: s.Entry.GetEpoch(), Height: s.Entry.GetHeight()}
		}
		if durable == nil {
			next()
		} else {
			s.searchBundles([]*pb.RationaleBundle{durable}, s.searchSections, next)
		}
	})
}

func (s *search) searchCandidates(firstHeight uint64, next func()) {
	// The voter's successors may have converted a text of an earlier release.
	authors := oldrationales.ListCustodians(s.log, s.Entry.GetEpoch(), s.Voter)
	s.index.ListCandidates(s.Entry, firstHeight, func(page archive.RationaleCandidates, err error) {
		var likely []*pb.RationaleBundle
		for _, durable := range page.Bundles {
			switch {
			case !slices.Contains(authors, durable.GetAuthor()):
				if s.hasDeparted(authors[0], durable.GetEpoch()) {
					s.foreign = append(s.foreign, durable)
				}
			case durable.GetCreatedAtMs() < s.VotedAtMs-maxBallotDelayMs:
				s.unlikely = append(s.unlikely, durable)
			default:
				likely = append(likely, durable)
			}
		}
		if s.firstErr = cmp.Or(s.firstErr, err); page.NextHeight != 0 {
			s.searchBundles(likely, s.searchBundle, func() { s.searchCandidates(page.NextHeight, next) })
			return
		}
		slices.Reverse(s.unlikely)
		s.searchBundles(append(likely, s.unlikely...), s.searchBundle, func() {
			s.searchBundles(s.foreign, s.searchWrappers, next)
		})
	})
}

func (s *search) hasDeparted(name string, epoch uint64) bool {
	_, isMember := s.log.FindEpoch(epoch).FindValidatorByName(name)
	return !isMember
}

func (s *search) searchBundles(bundles []*pb.RationaleBundle, searchText func(sections []byte) Text, next func()) {
	if len(bundles) == 0 {
		next()
		return
	}
	root := string(bundles[0].GetEncoding().GetShardRoot())
	searchContent := func(packed []byte, err error) {
		if s.firstErr = cmp.Or(s.firstErr, err); err == nil {
			s.packedByRoot.Add(root, packed)
		}
		if !s.finishWithText(searchText(getCiphertexts(packed))) {
			s.searchBundles(bundles[1:], searchText, next)
		}
	}
	if packed, isCached := s.packedByRoot.Get(root); isCached {
		searchContent(packed, nil)
	} else {
		s.retrieveBundle(bundles[0], searchContent)
	}
}
