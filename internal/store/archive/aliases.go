package archive

import (
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// These are the types in the signatures of Service, so that its callers import only this package.
type (
	Bucket              = objectstore.Bucket
	Catalog             = format.Catalog
	Config              = environment.Config
	Options             = environment.Options
	RationaleCandidates = read.RationaleCandidates
	InlineRationales    = read.InlineRationales
	Reader              = read.Reader
	SearchResult        = read.SearchResult
)

// These are the errors of a Reader.
var (
	ErrNotFetched  = read.ErrNotFetched
	ErrPruned      = format.ErrPruned
	ErrUnavailable = read.ErrUnavailable
)
