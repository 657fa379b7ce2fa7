package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ErrAmbiguousKey means that a client has used an idempotency key again after the idempotency window. Search lists its decisions.
var ErrAmbiguousKey = errors.New("idempotency key has several decisions")

// GetByIdempotencyKey returns the decision on the proposal with key of the client clientName, or of this client if that is empty.
// It returns ErrNotFound if the log has none, also while the proposal is pending. If the key has an earlier decision, it waits for the pending one. Another client's key needs the reader role.
func (c *Client) GetByIdempotencyKey(ctx context.Context, clientName, key string) (*verify.Decision, error) {
	if key == "" {
		return nil, fmt.Errorf("%w: the idempotency key is empty", ErrInvalid)
	}
	query := &pb.SearchQuery{Client: cmp.Or(clientName, c.name), IdempotencyKey: key}
	notFound := fmt.Errorf("%w: client %q has no decided proposal with the idempotency key %q", ErrNotFound, query.GetClient(), key)
	var found *verify.Decision
	for decision, err := range c.Search(ctx, query, 0) {
		switch {
		case errors.Is(err, ErrIncompleteSearch):
			notFound = fmt.Errorf("%w; %w", notFound, err)
		case err != nil:
			return nil, err
		case found != nil:
			return nil, fmt.Errorf("%w: client %q used %q for the entries %d and %d; a search for the key lists all", ErrAmbiguousKey, query.GetClient(), key, found.Index, decision.Index)
		default:
			found = decision
		}
	}
	if found == nil {
		return nil, notFound
	}
	return found, nil
}
