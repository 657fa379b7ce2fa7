package secrets

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

// A message such as "debe tener ocho caracteres" has the same form.
func TestPasswordWithSpacesIsFound(t *testing.T) {
	var violation error
	if ScanContent([]byte(`{"password": "correct horse battery staple"}`)) == nil {
		violation = errors.New("the scan has no finding")
	}
	knownbug.ExpectFailure(t, "P11", violation)
}
