package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

type stalledBucket struct{ archive.Bucket }

func (b stalledBucket) Put(key string, object []byte) error {
	time.Sleep(time.Hour)
	return b.Bucket.Put(key, object)
}

func TestAbandonedArchiveWritePrecedesThoseOfTheNextSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, abandoned := storage.NewObjectDirectory(vfs.NewMem(), "/archive"), &abandonedWrites{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(t, cancelableBucket{ctx, stalledBucket{directory}, abandoned}.Put("key", []byte("earlier")), "deadline exceeded")
		require.NoError(t, cancelableBucket{t.Context(), directory, abandoned}.Put("key", []byte("later")))
		time.Sleep(time.Hour)
		if object := string(require.Value(directory.Get("key"))); object != "later" {
			t.Errorf("the object is %q, expected %q", object, "later")
		}
	})
}
