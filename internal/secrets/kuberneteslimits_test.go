package secrets

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestKubernetesSecretWithSpacesBeforeColonsIsFound(t *testing.T) {
	const data = `"data": {"dsn": "b3JhbmdlLXRyYWluLTQ3MTE="}}`
	if ScanContent([]byte(`{"kind": "Secret", `+data)) == nil {
		t.Fatal("the scan has no finding without the space")
	}
	var violation error
	if ScanContent([]byte(`{"kind" : "Secret", `+data)) == nil {
		violation = errors.New("the scan has no finding")
	}
	knownbug.ExpectFailure(t, "Z2", violation)
}

func TestKubernetesTemplateWithOnlyAUserNameIsNoFinding(t *testing.T) {
	var violation error
	if ScanContent([]byte("kind: Secret\nstringData:\n  password: ${PASSWORD}\n  username: postgres\n")) != nil {
		violation = errors.New("the scan has a finding, expected none")
	}
	knownbug.ExpectFailure(t, "Z3", violation)
}
