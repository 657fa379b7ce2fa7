package client

import "github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"

// ListServices returns the RPC client of each endpoint, in the order of the configuration. Their calls are
// authenticated, but neither retried nor verified. They are for tools that audit what one validator serves.
func (c *Client) ListServices() []declogv1connect.DecisionServiceClient {
	services := make([]declogv1connect.DecisionServiceClient, len(c.pool.endpoints))
	for index, target := range c.pool.endpoints {
		services[index] = target.service
	}
	return services
}
