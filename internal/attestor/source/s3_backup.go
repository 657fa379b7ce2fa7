package source

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"
)

// objectDigest covers an object's key, its size and, unless IgnoreETags is set, its ETag.
type objectDigest [sha256.Size]byte

type deletedObject struct {
	key          string
	digest       objectDigest
	modifiedAtMs int64
}

func (s *s3Source) hashObject(key string, object minio.ObjectInfo) objectDigest {
	if s.IgnoreETags {
		object.ETag = ""
	}
	return sha256.Sum256(fmt.Appendf(nil, "%d %q %s", object.Size, object.ETag, key))
}

// verifyBackup compares each object from before the change's created_before with its copy. That time is the record's snapshot_at,
// so the record supports no deletion of newer objects. The record repeats created_before, because the requester has chosen it.
func (s *s3Source) verifyBackup(ctx context.Context, query Query, location s3Location) (Answer, error) {
	createdBefore := gjson.Get(query.Change.GetContent(), "created_before").Str
	snapshotAt, err := time.Parse(time.RFC3339, createdBefore)
	if err != nil || snapshotAt.After(query.Time) {
		snapshotAt = query.Time
	}
	var deleted []deletedObject
	exists, copyTimesMs, root := location.path == "", map[objectDigest]int64{}, path.Join(s.backup.path, location.bucket)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		versioning, err := s.client.GetBucketVersioning(ctx, location.bucket)
		if err != nil {
			return fmt.Errorf("read the versioning of bucket %q: %w", location.bucket, err)
		}
		includesVersions := versioning.Status != "" && !s.IgnoreNoncurrentVersions
		return s.visitObjects(ctx, location, includesVersions, func(object minio.ObjectInfo) error {
			isDirectoryMarker := object.Size == 0 && strings.HasSuffix(object.Key, "/")
			if exists = true; isDirectoryMarker || !object.LastModified.Before(snapshotAt) {
				return nil
			}
			if object.ETag == "" && !s.IgnoreETags {
				return fmt.Errorf("the listing of bucket %q has no ETag for object %q; set ignore_etags to compare sizes and times", location.bucket, object.Key)
			}
			original := deletedObject{key: object.Key, modifiedAtMs: object.LastModified.UnixMilli()}
			if !includesVersions || object.IsLatest || !s.IgnoreETags { // The size alone does not tell two versions apart.
				original.digest = s.hashObject(object.Key, object)
			}
			deleted = append(deleted, original)
			return nil
		})
	})
	group.Go(func() error {
		return s.visitObjects(ctx, s3Location{s.backup.bucket, path.Join(root, location.path)}, false, func(object minio.ObjectInfo) error {
			if key, isCopy := strings.CutPrefix(object.Key, root+"/"); isCopy {
				copyTimesMs[s.hashObject(key, object)] = object.LastModified.UnixMilli()
			}
			return nil
		})
	})
	if err := group.Wait(); err != nil {
		return Answer{}, err
	}
	var missingKeys []string
	for _, original := range deleted {
		if copiedAtMs, hasCopy := copyTimesMs[original.digest]; !hasCopy || s.IgnoreETags && copiedAtMs < original.modifiedAtMs {
			missingKeys = append(missingKeys, original.key)
		}
	}
	backup := record{
		"resource": query.Change.GetResource(), "status": "verified", "snapshot_at": snapshotAt.UTC(), "created_before": createdBefore,
		"location": s.ResourcePrefix + s.backup.bucket + "/" + root, "object_count": len(deleted),
	}
	if !exists {
		backup["status"] = "resource_not_found"
	} else if len(missingKeys) > 0 {
		backup["status"], backup["missing_count"], backup["first_missing"] = "incomplete", len(missingKeys), missingKeys[0]
	}
	return buildAnswer(backup)
}
