package client

import "github.com/pilgrim-cloud/declog/signing"

// SignExport signs the description of a part of an export. Equal descriptions have equal signatures under one key and log.
func (c *Client) SignExport(description []byte) []byte {
	return c.key.Sign(signing.Hash("export-part", c.log.ID[:], description))
}
