package source

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// The test has a hundredth of 100,000 versions and of the default timeout. Its store answers at the measured rate.
func TestLargeBucketWithObjectLockIsAttestedInTime(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const versionCount, timeout, requestDuration = 1000, 600 * time.Millisecond, 750 * time.Microsecond
	var versions strings.Builder
	for number := range versionCount {
		fmt.Fprintf(&versions, "<Version><Key>a</Key><VersionId>%d</VersionId><LastModified>2019-05-01T00:00:00.000Z</LastModified><Size>5</Size></Version>", number)
	}
	answers := holdAnswers.replaceResponse("/orders?versions", 200, "<ListVersionsResult><IsTruncated>false</IsTruncated>"+versions.String()+"</ListVersionsResult>")
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var mutex sync.Mutex
	_, err := queryServer(ctx, t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		time.Sleep(requestDuration)
		mutex.Unlock()
		answers.ServeHTTP(writer, request)
	}), kindHoldStatus, "bucket/orders")
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	knownbug.ExpectFailure(t, "V4-45", err, "deadline exceeded")
}
