package ui

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestSearchByAnUnknownCallerListsNoEntry(t *testing.T) {
	t.Parallel()
	var violation error
	code, _, body := startFixture(t).sendRequest(t, "/api/search?caller=nobody&from=0", func(*http.Request) {})
	if code == http.StatusOK && bytes.Contains(body, []byte(`"outcome":"committed"`)) {
		violation = fmt.Errorf("the search lists an entry without that caller: %.200s", body)
	}
	knownbug.ExpectFailure(t, "V5-102", violation, "lists an entry without that caller")
}
