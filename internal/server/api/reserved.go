package api

import (
	"slices"

	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// reservedCallbackCount requests of each reserved procedure may overtake the loop's bulk work at a time.
// Further ones wait with it, so a flood of them cannot delay ordering.
const reservedCallbackCount = 64

// reservedProcedures must not wait behind proposals and evidence.
var reservedProcedures = [...]string{
	declogv1connect.DecisionServiceGetStatusProcedure, declogv1connect.DecisionServiceSubmitActionProcedure, declogv1connect.DecisionServiceSubmitClaimProcedure,
}

// postRequest runs a callback of a request for procedure on the loop.
func (b *Backend) postRequest(procedure string, callback func()) {
	index := slices.Index(reservedProcedures[:], procedure)
	if index < 0 {
		b.Post(callback)
		return
	}
	post := b.PostUrgent
	if b.postedCounts[index].Add(1) > reservedCallbackCount {
		post = b.Post
	}
	post(func() {
		b.postedCounts[index].Add(-1)
		callback()
	})
}
