package preflight

import (
	"context"

	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// checkBucket has no result if config is nil.
func checkBucket(ctx context.Context, config *objectstore.S3Config) (results []Result) {
	const name = "object store"
	if config == nil {
		return nil
	}
	problems, err := objectstore.ListSettingsProblems(ctx, *config)
	for _, problem := range problems {
		result := newResult(name, StatusWarning, "%s", problem.Description)
		if problem.LosesData {
			result.Status = StatusFail
		}
		results = append(results, result)
	}
	if err != nil {
		return append(results, newResult(name, StatusWarning, "the bucket's settings are not checked: %v", err))
	} else if len(results) == 0 {
		return []Result{newResult(name, StatusPass, "the bucket's lifecycle rules, versioning and Object Lock suit an archive")}
	}
	return results
}
