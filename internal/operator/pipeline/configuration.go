package pipeline

import (
	"context"
	"errors"

	"github.com/pilgrim-cloud/declog/genesis"
)

// ConfigurationSource is implemented by client.Client.
type ConfigurationSource interface {
	GetRecentConfiguration(ctx context.Context) (*genesis.Log, error)
}

// WaitForConfiguration returns once source has a recent configuration, which the collection of evidence needs.
// One fetch ends after 10 s, so that a gateway can answer its caller. A command waits until its own timeout instead.
func WaitForConfiguration(ctx context.Context, source ConfigurationSource) error {
	for {
		_, err := source.GetRecentConfiguration(ctx)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}
