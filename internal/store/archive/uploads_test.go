package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// interceptedBucket passes the upload of key to put.
type interceptedBucket struct {
	objectstore.Bucket
	key string
	put func(content []byte) error
}

func (b interceptedBucket) Put(key string, content []byte) error {
	if key == b.key {
		return b.put(content)
	}
	return b.Bucket.Put(key, content)
}

// crashedBucket fails each deletion, as if the process had ended.
type crashedBucket struct{ objectstore.Bucket }

func (crashedBucket) Delete(string) error { return errors.New("the process has crashed") }

func TestCrashAfterAnUploadThatRetentionOvertookLeavesNoObject(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	env := v.services[0].env
	bucket, catalog := env.Bucket, env.GetCatalog()
	key := env.FormatOwnKey(catalog[0])
	env.Bucket = interceptedBucket{bucket, key, func(content []byte) error {
		v.services[0].SetCatalog(catalog[1:])
		v.advanceFor(10 * time.Second)
		env.Bucket = crashedBucket{bucket}
		return bucket.Put(key, content)
	}}
	_ = env.PutObject(catalog[0], []byte("object"), nil, nil) // The crash precedes the result.
	require.Value(bucket.Get(key))
	env.Bucket = bucket
	v.restartServices((*Service).GetProgress)
	v.services[0].SetCatalog(catalog[1:])
	v.advanceFor(10 * time.Second)
	if _, err := bucket.Get(key); err == nil {
		t.Errorf("the object %s of a deleted segment remains", key)
	}
}

func TestUploadThatEndsAfterRetentionLeavesNoObject(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service, n := v.services[0], v.cluster.nodes[0]
	catalog := service.env.GetCatalog()
	service.SetCatalog(catalog[1:])
	n.eraseBucket()
	require.NoError(t, service.env.PutObject(catalog[0], []byte("object"), nil, nil))
	for key := range n.readBucket("") {
		t.Errorf("the object %s of a deleted segment remains", key)
	}
}
