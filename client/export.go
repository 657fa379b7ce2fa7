package client

import (
	"context"

	"github.com/pilgrim-cloud/declog/signing"
)

// SignExport signs the description of a part of an export. Equal descriptions have equal signatures under one key and log.
func (c *Client) SignExport(ctx context.Context, description []byte) ([]byte, error) {
	message := signing.Hash("export-part", c.log.ID[:], description)
	return c.key.SignMessage(ctx, message[:])
}
