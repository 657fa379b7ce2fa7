package connlimit

import (
	"net/http"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestServiceLeavesMostDescriptorsToItsRequests(t *testing.T) {
	t.Parallel()
	server := &http.Server{}
	maxCount := require.Value(LimitService(server, &harness{})).(*Listener).maxCount
	descriptorLimit := require.Value(GetDescriptorLimit())
	if maxCount < 1 || maxCount > maxServiceConnections || uint64(maxCount) > descriptorLimit/4 {
		t.Errorf("the limit is %d connections with %d descriptors, expected at most a quarter", maxCount, descriptorLimit)
	}
	if server.ConnState == nil {
		t.Error("the server has no ConnState, so each connection would count as new")
	}
}
