package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// sporadicBucket fails every second range read.
type sporadicBucket struct {
	Bucket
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
	service.reconciler.addUnverified(numberRange{0, service.env.getCatalog().getSealedCount()})
	for range 30 {
		if v.advanceFor(time.Second); service.GetStatus().GetMissingSegments() > 0 {
			t.Fatalf("the status is {%v}, expected no missing segment", service.GetStatus())
		}
	}
}

type deleteRefusingBucket struct{ Bucket }

func (deleteRefusingBucket) Delete(string) error { return errors.New("403 AccessDenied") }

func TestUploadOfASegmentKeepsTheErrorOfADeletion(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	service.env.Bucket = deleteRefusingBucket{service.env.Bucket}
	service.SetCatalog(service.env.getCatalog()[1:])
	v.advanceFor(5 * time.Second)
	service.writer.runWrite(func() error { return nil }, func(error) {})
	if v.runFor(time.Millisecond); !strings.Contains(service.GetStatus().GetObjectStoreError(), "AccessDenied") {
		t.Errorf("the status is {%v}, expected the error of the deletion", service.GetStatus())
	}
}

func TestProbeFindsARollbackThatALaterUploadFollows(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	service := v.services[0]
	catalog := service.env.getCatalog()
	service.reconciler.scrubAt = time.Hour
	service.SetCatalog(catalog[:2])
	v.advanceFor(maxProbeInterval)
	key := service.env.formatOwnKey(catalog[2])
	require.NoError(t, service.env.Bucket.Delete(key))
	service.SetCatalog(catalog)
	v.advanceFor(2 * maxProbeInterval)
	if _, err := service.env.Bucket.Get(key); err != nil {
		t.Errorf("the object of segment 2 is not rebuilt: %v", err)
	}
}

// unreadableObjectBucket fails each range read of key.
type unreadableObjectBucket struct {
	Bucket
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
	catalog := service.env.getCatalog()
	service.SetCatalog(catalog[:2])
	v.advanceFor(maxProbeInterval)
	service.env.Bucket, service.reconciler.scrubAt = unreadableObjectBucket{service.env.Bucket, service.env.formatOwnKey(catalog[1])}, time.Hour
	service.SetCatalog(catalog)
	if v.advanceFor(2 * maxProbeInterval); service.GetStatus().GetMissingSegments() != 1 {
		t.Errorf("the status is {%v}, expected one missing segment", service.GetStatus())
	}
}
