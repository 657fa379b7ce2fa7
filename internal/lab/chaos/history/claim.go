package history

// Claim is one call of a gate on a commit. It passed if Error is empty.
type Claim struct {
	Index   uint64 `json:"index"`
	ClaimID string `json:"claim_id"`
	// ConfirmedSize is a log size that a client had verified before the call.
	ConfirmedSize uint64 `json:"confirmed_size"`
	Error         string `json:"error,omitzero"`
	// IsAlreadyClaimed is set if the error says that another claim ID holds the commit.
	IsAlreadyClaimed bool `json:"already_claimed,omitzero"`
}
