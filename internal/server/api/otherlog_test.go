package api_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// Like a successor, the cluster has the keys and addresses of the client's log.
func TestValidatorOfAnotherLogGivesNoAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	source := proto.CloneOf(c.Log.Genesis)
	source.CreatedAtMs++
	other := require.Value(client.New(require.Value(genesis.New(source, signing.Ed25519Verifier{})), genesistest.ClientName, c.ClientKey, c.endpoints))
	defer other.Close()
	_, err := c.client.GetByID(c.ctx, signing.Digest{1})
	require.ErrorIs(t, err, client.ErrNotFound)

	_, err = other.GetStatus(c.ctx, 0)
	require.ErrorContains(t, err, "the server has log "+c.Log.ID.String())
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err = other.GetByID(ctx, signing.Digest{1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
