package read

import (
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// RationaleIndex locates the bundles and ballots that may have the texts of the votes on a decision.
type RationaleIndex struct {
	// GetUnsealed returns the list that belongs to the catalog of a read that starts at the same time.
	GetUnsealed func() format.RationaleList
	// RunRead is Run for an operation without a result.
	RunRead func(operation func(*Reader) error, done func(error))
}

func runIndexRead[T any](
	i RationaleIndex,
	operation func(*Reader, format.RationaleList) (T, error),
	done func(T, error),
) {
	var result T
	unsealed := i.GetUnsealed()
	i.RunRead(func(r *Reader) (err error) {
		result, err = operation(r, unsealed)
		return err
	}, func(err error) { done(result, err) })
}

// FindBundle passes done the result of Reader.FindRationaleBundle.
func (i RationaleIndex) FindBundle(entry *pb.Entry, root []byte, done func(*pb.RationaleBundle, error)) {
	runIndexRead(i, func(r *Reader, unsealed format.RationaleList) (*pb.RationaleBundle, error) {
		return r.FindRationaleBundle(unsealed, entry, root)
	}, done)
}

// FindInline passes done the result of Reader.FindInlineRationales.
func (i RationaleIndex) FindInline(
	entry *pb.Entry,
	stripped []byte,
	endHeight uint64,
	done func(InlineRationales, error),
) {
	runIndexRead(i, func(r *Reader, _ format.RationaleList) (InlineRationales, error) {
		return r.FindInlineRationales(entry, stripped, endHeight)
	}, done)
}

// ListCandidates passes done the page of the first segment from firstHeight on that may have candidates,
// or else that of the unsealed bundles.
func (i RationaleIndex) ListCandidates(entry *pb.Entry, firstHeight uint64, done func(RationaleCandidates, error)) {
	runIndexRead(i, func(r *Reader, unsealed format.RationaleList) (RationaleCandidates, error) {
		page, err := r.FindRationaleCandidates(r.Catalog, entry, firstHeight)
		if err == nil && page.NextHeight == 0 {
			page.Bundles = SelectRationalesOf(unsealed.SelectHeights(firstHeight, format.AllHeights), entry)
		}
		return page, err
	}, done)
}
