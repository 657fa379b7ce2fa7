package source

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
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
	isNoncurrent bool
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
	var copyTimesMs map[objectDigest]int64
	exists, root := location.path == "", path.Join(s.backup.path, location.bucket)
	group, listingContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		versioning, err := s.client.GetBucketVersioning(listingContext, location.bucket)
		if err != nil {
			return fmt.Errorf("read the versioning of bucket %q: %w", location.bucket, err)
		}
		includesVersions := versioning.Status != "" && !s.IgnoreNoncurrentVersions
		return s.visitObjects(listingContext, location, includesVersions, func(object minio.ObjectInfo) error {
			isDirectoryMarker := object.Size == 0 && strings.HasSuffix(object.Key, "/")
			if exists = true; isDirectoryMarker || !object.LastModified.Before(snapshotAt) {
				return nil
			}
			if object.ETag == "" && !s.IgnoreETags {
				return fmt.Errorf("the listing of bucket %q has no ETag for object %q; set ignore_etags to compare sizes and times", location.bucket, object.Key)
			}
			original := deletedObject{key: object.Key, modifiedAtMs: object.LastModified.UnixMilli(), isNoncurrent: includesVersions && !object.IsLatest}
			if !original.isNoncurrent || !s.IgnoreETags { // The size alone does not tell two versions apart.
				original.digest = s.hashObject(object.Key, object)
			}
			deleted = append(deleted, original)
			return nil
		})
	})
	group.Go(func() (err error) {
		copyTimesMs, err = s.listCopies(listingContext, root, location.path, false)
		return err
	})
	if err := group.Wait(); err != nil {
		return Answer{}, err
	}
	missing := slices.DeleteFunc(slices.Clone(deleted), func(original deletedObject) bool {
		copiedAtMs, hasCopy := copyTimesMs[original.digest]
		return hasCopy && (!s.IgnoreETags || copiedAtMs >= original.modifiedAtMs)
	})
	// A current object needs a current copy, because a lifecycle rule can expire the other versions of the backup.
	if !s.IgnoreETags && slices.ContainsFunc(missing, func(original deletedObject) bool { return original.isNoncurrent }) {
		if copyTimesMs, err = s.listCopies(ctx, root, location.path, true); err != nil {
			return Answer{}, err
		}
		missing = slices.DeleteFunc(missing, func(original deletedObject) bool {
			_, hasCopy := copyTimesMs[original.digest]
			return hasCopy && original.isNoncurrent
		})
	}
	backup := record{
		"resource": query.Change.GetResource(), "status": "verified", "snapshot_at": snapshotAt.UTC(), "created_before": createdBefore,
		"location": s.ResourcePrefix + s.backup.bucket + "/" + root, "object_count": len(deleted),
	}
	if !exists {
		backup["status"] = "resource_not_found"
	} else if len(missing) > 0 {
		backup["status"], backup["missing_count"], backup["first_missing"] = "incomplete", len(missing), missing[0].key
	}
	return buildAnswer(backup)
}

// listCopies returns the modification time of each copy of an object at objectPath. root is the backup's path of the object's bucket.
func (s *s3Source) listCopies(ctx context.Context, root, objectPath string, includesVersions bool) (map[objectDigest]int64, error) {
	copyTimesMs := map[objectDigest]int64{}
	return copyTimesMs, s.visitObjects(ctx, s3Location{s.backup.bucket, path.Join(root, objectPath)}, includesVersions, func(object minio.ObjectInfo) error {
		if key, isCopy := strings.CutPrefix(object.Key, root+"/"); isCopy {
			copyTimesMs[s.hashObject(key, object)] = object.LastModified.UnixMilli()
		}
		return nil
	})
}
