package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
)

const (
	// The locks of lockBatchSize object versions are read with lockConcurrency requests at a time. The first batch with a hold ends the search.
	lockBatchSize, lockConcurrency = 1000, 32
	maxReportedHolds               = 8
)

var errHoldFound = errors.New("hold found")

// readHolds covers all objects of the resource, whatever their age, because its record names only the resource.
func (s *s3Source) readHolds(ctx context.Context, query Query, location s3Location) (Answer, error) {
	var holds []string
	var tagging s3Tagging
	_, err := s.client.GetBucketTagging(context.WithValue(ctx, taggingKey{}, &tagging), location.bucket)
	if err == nil {
		for _, tag := range tagging.Tags {
			if tag.Key == "" {
				return Answer{}, fmt.Errorf("a tag of bucket %q has no Key", location.bucket)
			} else if slices.Contains(s.HoldKeys, tag.Key) && tag.Value != "false" {
				holds = append(holds, fmt.Sprintf("bucket tag %s=%.256s", tag.Key, tag.Value))
			}
		}
	} else if !hasErrorCode(err, "NoSuchTagSet") {
		return Answer{}, fmt.Errorf("read the tags of bucket %q: %w", location.bucket, err)
	}
	if len(holds) == 0 {
		if holds, err = s.listObjectLocks(ctx, location, query.Time); err != nil {
			return Answer{}, err
		}
	}
	// A logged change of the resource, of an object in it or of a resource around it may have placed a hold.
	name := s.ResourcePrefix + location.bucket
	if location.path != "" {
		name += "/" + location.path
	}
	return buildAnswer(record{"resource": query.Change.GetResource(), "holds": holds[:min(len(holds), maxReportedHolds)]},
		bundle.AppendAncestors([]string{name, name + bundle.SubtreeSuffix}, name)...)
}

func (s *s3Source) listObjectLocks(ctx context.Context, location s3Location, now time.Time) (holds []string, err error) {
	if _, _, _, _, err := s.client.GetObjectLockConfig(ctx, location.bucket); hasErrorCode(err, "ObjectLockConfigurationNotFoundError") {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the Object Lock configuration of bucket %q: %w", location.bucket, err)
	}
	var batch []minio.ObjectInfo
	readBatch := func() error {
		holds = make([]string, len(batch))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(lockConcurrency)
		for index, object := range batch {
			group.Go(func() (err error) {
				holds[index], err = s.readObjectLock(ctx, location.bucket, object, now)
				return err
			})
		}
		err := group.Wait()
		if batch, holds = nil, slices.DeleteFunc(holds, func(hold string) bool { return hold == "" }); err == nil && len(holds) > 0 {
			return errHoldFound
		}
		return err
	}
	err = s.visitObjects(ctx, location, true, func(object minio.ObjectInfo) error {
		if batch = append(batch, object); len(batch) < lockBatchSize {
			return nil
		}
		return readBatch()
	})
	if err == nil {
		err = readBatch()
	}
	if errors.Is(err, errHoldFound) {
		return holds, nil
	}
	return nil, err
}

// readObjectLock describes the version's legal hold or retention, or returns "". One HEAD request would show both,
// but it omits them without an error if the attestor lacks the permission to read them.
func (s *s3Source) readObjectLock(ctx context.Context, bucket string, object minio.ObjectInfo, now time.Time) (string, error) {
	status, err := s.client.GetObjectLegalHold(ctx, bucket, object.Key, minio.GetObjectLegalHoldOptions{VersionID: object.VersionID})
	if err != nil && !hasErrorCode(err, "NoSuchObjectLockConfiguration", "NoSuchObjectLegalHold") {
		return "", fmt.Errorf("read the legal hold of object %q: %w", object.Key, err)
	}
	if err == nil && *status != minio.LegalHoldDisabled {
		return "legal hold on " + object.Key, nil
	}
	_, retainedUntil, err := s.client.GetObjectRetention(ctx, bucket, object.Key, object.VersionID)
	if err != nil && !hasErrorCode(err, "NoSuchObjectLockConfiguration", "ObjectLockConfigurationNotFoundError") {
		return "", fmt.Errorf("read the retention of object %q: %w", object.Key, err)
	}
	if retainedUntil != nil && retainedUntil.After(now) {
		return fmt.Sprintf("retention of %s until %s", object.Key, retainedUntil.UTC().Format(time.RFC3339)), nil
	}
	return "", nil
}

func hasErrorCode(err error, codes ...string) bool {
	return slices.Contains(codes, minio.ToErrorResponse(err).Code)
}
