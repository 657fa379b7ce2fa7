package justification

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestBackupInsideTheResourceIsFoundUnderEachNotation(t *testing.T) {
	for resource, backup := range map[string]string{
		"nas:/srv/a": "ann@nas:/srv/a/copy", "mongodb://db/a": "mongodb+srv://db/a/copy", "file:///C:/data": "C:/data/copy", "/dbfs": "file:///dbfs/copy",
	} {
		t.Run(resource, func(t *testing.T) {
			var violation error
			if !mayContain(resource, backup) {
				violation = fmt.Errorf("%s counts as outside of %s", backup, resource)
			}
			knownbug.ExpectFailure(t, "V5-200", violation, "counts as outside")
		})
	}
}

func TestBucketOfTheSameNameInAnotherCloudIsOutside(t *testing.T) {
	var violation error
	if resource, backup := "s3://orders", "https://storage.googleapis.com/orders/copy"; mayContain(resource, backup) {
		violation = fmt.Errorf("%s may be inside %s", backup, resource)
	}
	knownbug.ExpectFailure(t, "V5-411", violation, "may be inside")
}
