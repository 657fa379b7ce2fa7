package client

import "github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"

// ListServices returns the RPC client of each endpoint, in the order of GetEndpoints. Their calls are
// authenticated, but neither retried nor verified. They are for tools that audit what one validator serves.
func (c *Client) ListServices() []declogv1connect.DecisionServiceClient {
	var services []declogv1connect.DecisionServiceClient
	for _, target := range c.pool.listEndpoints() {
		services = append(services, target.getService())
	}
	return services
}
