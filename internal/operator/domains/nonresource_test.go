package domains_test

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestRoleWithEveryNonResourceURLIsRefused(t *testing.T) {
	var violation error
	if proposeBinding("_", "reader", `{"kind":"User","name":"bob"}`, `{"nonResourceURLs":["*"],"verbs":["get"]}`).listUnmet() == supported {
		violation = errors.New("the binding meets role_permissions")
	}
	knownbug.ExpectFailure(t, "V5-134", violation, "meets role_permissions")
}
