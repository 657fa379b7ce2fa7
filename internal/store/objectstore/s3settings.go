package objectstore

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// ShardInfix is in the key of each shard of a segment. Those objects hold nearly all bytes, and are replaced only by a repair.
const ShardInfix = "-shard-"

const maxLockDays = 36_500

// offlineStorageClasses need a restore request before a read.
var offlineStorageClasses = []string{"GLACIER", "DEEP_ARCHIVE"}

// knownStorageClasses are those of AWS and Google Cloud that allow immediate reads.
var knownStorageClasses = []string{
	"", "STANDARD", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "REDUCED_REDUNDANCY", "EXPRESS_ONEZONE", "NEARLINE", "COLDLINE", "ARCHIVE",
}

var lookupsByAddressing = map[string]minio.BucketLookupType{"": minio.BucketLookupAuto, "path": minio.BucketLookupPath, "virtual-hosted": minio.BucketLookupDNS}

func (c S3Config) checkOptions() error {
	_, isAddressing := lookupsByAddressing[c.Addressing]
	switch {
	case !isAddressing:
		return fmt.Errorf(`addressing is %q, expected "path" or "virtual-hosted"`, c.Addressing)
	case slices.Contains(offlineStorageClasses, strings.ToUpper(c.StorageClass)):
		return fmt.Errorf("storage_class is %q, expected one whose objects can be read at once", c.StorageClass)
	case (c.LockMode != "" || c.LockDays != 0) && (!c.getLockMode().IsValid() || c.LockDays < 1 || c.LockDays > maxLockDays):
		return fmt.Errorf(`lock_mode is %q and lock_days is %d, expected "governance" or "compliance", and 1 to %d`, c.LockMode, c.LockDays, maxLockDays)
	}
	return c.checkColdOptions()
}

func (c S3Config) getLockMode() minio.RetentionMode {
	return minio.RetentionMode(strings.ToUpper(c.LockMode))
}

// buildPutOptions applies the storage class and the lock only to shards. Other objects are replaced within seconds to hours,
// and each version would be billed for the class's minimum duration, or kept for the whole lock.
func (c S3Config) buildPutOptions(key string) minio.PutObjectOptions {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
	if strings.Contains(key, ShardInfix) {
		if options.StorageClass = strings.ToUpper(c.StorageClass); c.LockDays > 0 {
			options.Mode, options.RetainUntilDate = c.getLockMode(), time.Now().UTC().AddDate(0, 0, c.LockDays)
		}
	}
	return options
}

// SettingsProblem is a setting of a bucket that does not suit an archive.
type SettingsProblem struct {
	Description string
	// LosesData is not set if the bucket only keeps too much.
	LosesData bool
}

// ListSettingsProblems reads the lifecycle rules, the versioning and the Object Lock of a bucket.
func ListSettingsProblems(ctx context.Context, config S3Config) ([]SettingsProblem, error) {
	problems, err := listBucketProblems(ctx, config)
	if !slices.Contains(knownStorageClasses, strings.ToUpper(config.StorageClass)) {
		problems = append(problems, SettingsProblem{fmt.Sprintf("storage_class %q is unknown, so the server may refuse every shard; expected one of %s",
			config.StorageClass, strings.Join(knownStorageClasses[1:], ", ")), false})
	}
	return problems, err
}

func listBucketProblems(ctx context.Context, config S3Config) ([]SettingsProblem, error) {
	ctx, cancel := context.WithTimeout(ctx, s3ReadTimeout)
	defer cancel()
	b, err := openS3Bucket(ctx, config)
	if err != nil {
		return nil, err
	}
	if exists, err := b.client.BucketExists(ctx, b.name); err != nil {
		return nil, err
	} else if !exists {
		return []SettingsProblem{{"the bucket does not exist", true}}, nil
	}
	rules, err := b.readLifecycle(ctx)
	if err != nil && !isUnset(err) {
		return nil, fmt.Errorf("read the lifecycle rules: %w", err)
	}
	prefix := strings.TrimPrefix(b.prefix+"/", "/")
	rules = slices.DeleteFunc(rules, func(rule lifecycleRule) bool { return !rule.appliesTo(prefix) })
	problems, expiresOldVersions := checkLifecycle(rules, prefix)
	if !slices.ContainsFunc(problems, func(problem SettingsProblem) bool { return problem.LosesData }) {
		problems = append(problems, config.checkTransitions(rules)...)
	}
	if versioning, err := b.client.GetBucketVersioning(ctx, b.name); err != nil && !isUnset(err) {
		return problems, fmt.Errorf("read the versioning: %w", err)
	} else if versioning.Enabled() && !expiresOldVersions {
		problems = append(problems, SettingsProblem{"the bucket keeps replaced and deleted objects forever; add a lifecycle rule that expires noncurrent versions", false})
	}
	switch state, defaultMode, _, _, err := b.client.GetObjectLockConfig(ctx, b.name); {
	case err != nil && !isUnset(err):
		return problems, fmt.Errorf("read the Object Lock: %w", err)
	case config.LockDays > 0 && state != "Enabled":
		problems = append(problems, SettingsProblem{"lock_days is set, but the bucket has no Object Lock, so it refuses every shard", true})
	case defaultMode != nil:
		problems = append(problems, SettingsProblem{"the bucket's default retention also locks objects that are replaced every few seconds; use lock_mode and lock_days instead", false})
	}
	return problems, nil
}

// isUnset reports whether a bucket lacks a setting, or its server the feature.
func isUnset(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return status == http.StatusNotFound || status == http.StatusNotImplemented
}
