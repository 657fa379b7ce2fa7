package gateway

import (
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// status is what became of a request. docs/guide/gateway.md tells callers what to do with each.
type status string

const (
	statusForwarded       status = "forwarded"
	statusPending         status = "pending"
	statusRefused         status = "refused"
	statusUnknown         status = "unknown"
	statusCompleted       status = "completed"
	statusFailed          status = "failed"
	statusUnauthenticated status = "unauthenticated"
	statusDenied          status = "denied"
	statusInvalid         status = "invalid"
	statusThrottled       status = "throttled"
	statusUnavailable     status = "unavailable"
)

var httpStatusCodes = map[status]int{
	statusPending:         http.StatusConflict,
	statusRefused:         http.StatusForbidden,
	statusUnknown:         http.StatusBadGateway,
	statusCompleted:       http.StatusGone,
	statusFailed:          http.StatusFailedDependency,
	statusUnauthenticated: http.StatusUnauthorized,
	statusDenied:          http.StatusForbidden,
	statusInvalid:         http.StatusBadRequest,
	statusThrottled:       http.StatusTooManyRequests,
	statusUnavailable:     http.StatusServiceUnavailable,
}

const (
	statusHeader = "Declog-Status"
	entryHeader  = "Declog-Entry"
)

// answer is the gateway's own response to a request that gets none from the upstream server.
type answer struct {
	Status  status  `json:"status"`
	Message string  `json:"message"`
	Entry   *uint64 `json:"entry,omitzero"`
	// ProposalKey is the idempotency key in the log, which also names a proposal that has no entry yet.
	ProposalKey string `json:"proposal_key,omitzero"`
	// ClaimID is set if the call is claimed.
	ClaimID string `json:"claim_id,omitzero"`
}

func newAnswer(status status, format string, arguments ...any) *answer {
	return &answer{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// newEntryAnswer returns an answer about a decision or a resolution.
func newEntryAnswer(status status, decision *verify.Decision, format string, arguments ...any) *answer {
	a := newAnswer(status, format, arguments...)
	a.Entry, a.ProposalKey = new(decision.Index), decision.GetProposal().GetIdempotencyKey()
	return a
}

func newRestrictionAnswer(record *pb.RestrictionRecord) *answer {
	a := newAnswer(statusRefused, "a restriction covers %s", verify.DescribeRestriction(record.GetRestriction()))
	a.Entry = new(record.GetEntryIndex())
	return a
}

func (a *answer) Error() string {
	switch {
	case a.Entry != nil:
		return fmt.Sprintf("declog: %s (entry %d): %s", a.Status, *a.Entry, a.Message)
	case a.ProposalKey != "":
		return fmt.Sprintf("declog: %s (proposal key %s): %s", a.Status, a.ProposalKey, a.Message)
	}
	return fmt.Sprintf("declog: %s: %s", a.Status, a.Message)
}

func (a *answer) writeResponse(response http.ResponseWriter) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set(statusHeader, string(a.Status))
	switch a.Status {
	case statusPending, statusThrottled, statusUnavailable:
		response.Header().Set("Retry-After", "5")
	case statusUnauthenticated:
		response.Header().Set("WWW-Authenticate", "Bearer")
	}
	response.WriteHeader(httpStatusCodes[a.Status])
	_ = json.MarshalEncode(jsontext.NewEncoder(response, jsontext.AllowInvalidUTF8(true)), a) // It fails only if the caller has disconnected.
}
