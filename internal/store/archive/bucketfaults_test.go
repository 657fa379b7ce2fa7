package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// sporadicBucket fails every second range read.
type sporadicBucket struct {
	objectstore.Bucket
	readCount int
}

func (b *sporadicBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	if b.readCount++; b.readCount%2 == 0 {
		return nil, errors.New("503 SlowDown")
	}
	return b.Bucket.GetRange(key, offset, length)
}

func TestSporadicReadErrorsLeaveNoObjectMissing(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	service.env.Bucket = &sporadicBucket{Bucket: service.env.Bucket}
	service.repairer.Reconciler.AddSkipped(format.NumberRange{First: 0, End: service.env.GetCatalog().GetSealedCount()})
	for range 30 {
		if v.advanceFor(time.Second); service.GetStatus().GetMissingSegments() > 0 {
			t.Fatalf("the status is {%v}, expected no missing segment", service.GetStatus())
		}
	}
}

type deleteRefusingBucket struct{ objectstore.Bucket }

func (deleteRefusingBucket) Delete(string) error { return errors.New("403 AccessDenied") }

func TestUploadOfASegmentKeepsTheErrorOfADeletion(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	service.env.Bucket = deleteRefusingBucket{service.env.Bucket}
	service.SetCatalog(service.env.GetCatalog()[1:])
	v.advanceFor(5 * time.Second)
	service.writer.RunWrite(func() error { return nil }, func(error) {})
	if v.runFor(time.Millisecond); !strings.Contains(service.GetStatus().GetObjectStoreError(), "AccessDenied") {
		t.Errorf("the status is {%v}, expected the error of the deletion", service.GetStatus())
	}
}

func TestProbeFindsARollbackThatALaterUploadFollows(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	service := v.services[0]
	catalog := service.env.GetCatalog()
	service.repairer.Reconciler.Scrub.DueAt = time.Hour
	service.SetCatalog(catalog[:2])
	v.advanceFor(environment.MaxProbeInterval)
	key := service.env.FormatOwnKey(catalog[2])
	require.NoError(t, service.env.Bucket.Delete(key))
	service.SetCatalog(catalog)
	v.advanceFor(2 * environment.MaxProbeInterval)
	if _, err := service.env.Bucket.Get(key); err != nil {
		t.Errorf("the object of segment 2 is not rebuilt: %v", err)
	}
}

// unreadableObjectBucket fails each range read of key.
type unreadableObjectBucket struct {
	objectstore.Bucket
	key string
}

func (b unreadableObjectBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	if key == b.key {
		return nil, errors.New("500 InternalError")
	}
	return b.Bucket.GetRange(key, offset, length)
}

func TestOneUnreadableObjectCountsAloneAfterALaterSeal(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	service := v.services[0]
	catalog := service.env.GetCatalog()
	service.SetCatalog(catalog[:2])
	v.advanceFor(environment.MaxProbeInterval)
	service.env.Bucket, service.repairer.Reconciler.Scrub.DueAt = unreadableObjectBucket{service.env.Bucket, service.env.FormatOwnKey(catalog[1])}, time.Hour
	service.SetCatalog(catalog)
	if v.advanceFor(2 * environment.MaxProbeInterval); service.GetStatus().GetMissingSegments() != 1 {
		t.Errorf("the status is {%v}, expected one missing segment", service.GetStatus())
	}
}
