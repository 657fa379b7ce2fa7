package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pilgrim-cloud/declog/internal/s3credentials"
)

const (
	s3ReadTimeout = 10 * time.Second
	// maxIdleConnections exceeds a validator's concurrent requests, so that no burst of lookups repeats handshakes.
	maxIdleConnections = 64
	// maxPreallocatedBytes bounds the buffer that a false Content-Length can cause.
	maxPreallocatedBytes = 64 << 20
	// S3TransferTimeout covers a whole object.
	S3TransferTimeout = 2 * time.Minute
)

// S3Config locates one validator's objects in a store with the S3 API.
type S3Config struct {
	// URL is http(s)://HOST[:PORT]/BUCKET[/PREFIX].
	URL    string `toml:"url"`
	Region string `toml:"region,omitempty"`
	// CredentialsFile is in the format of AWS's shared credentials file. Without it, the credentials are
	// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.
	CredentialsFile string `toml:"credentials_file,omitempty"`
	// UseRole takes temporary credentials from the web identity, the container role or the instance role instead.
	// It is explicit, so that a missing key is an error at the start and not a request to a metadata service.
	UseRole bool `toml:"use_role,omitempty"`
	// RoleEndpoint replaces the URL of AWS's token service or metadata service.
	RoleEndpoint string `toml:"role_endpoint,omitempty"`
	// Addressing is "path" or "virtual-hosted". By default, only the hosts of the large clouds get the bucket's name as a subdomain.
	Addressing string `toml:"addressing,omitempty"`
	// StorageClass, LockMode and LockDays apply to the shards of segments.
	StorageClass string `toml:"storage_class,omitempty"`
	LockMode     string `toml:"lock_mode,omitempty"`
	LockDays     int    `toml:"lock_days,omitempty"`
	// ColdAfterDays is the age at which a lifecycle rule of the bucket moves shards to a class with a retrieval fee.
	// The scrub reads each older shard once per ColdScrubDays. It is off by default, because it needs that rule, and
	// saves two thirds of the cost of three years. See journal/decisions/cold-storage-class.md.
	ColdAfterDays int `toml:"cold_after_days,omitempty"`
	ColdScrubDays int `toml:"cold_scrub_days,omitempty"`
}

type s3Bucket struct {
	ctx          context.Context
	client       *minio.Client
	config       S3Config
	name, prefix string
}

// OpenS3Bucket returns a Bucket whose calls fail once ctx ends. It sends no request.
func OpenS3Bucket(ctx context.Context, config S3Config) (Bucket, error) {
	bucket, err := openS3Bucket(ctx, config)
	if err != nil {
		return nil, err
	}
	return bucket, nil
}

func openS3Bucket(ctx context.Context, config S3Config) (*s3Bucket, error) {
	if err := config.checkOptions(); err != nil {
		return nil, err
	}
	location, err := url.Parse(config.URL)
	if err != nil {
		return nil, err
	}
	name, prefix, _ := strings.Cut(strings.Trim(location.Path, "/"), "/")
	if location.Scheme != "http" && location.Scheme != "https" || location.Host == "" || name == "" {
		return nil, fmt.Errorf("url is %q, expected https://HOST/BUCKET or https://HOST/BUCKET/PREFIX", location.Redacted())
	}
	source, err := loadCredentials(config)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(location.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	// The callers retry, and a read asks another validator instead.
	client, err := minio.New(location.Host, &minio.Options{
		Creds: source, Transport: checkingTransport{transport}, Secure: location.Scheme == "https", Region: config.Region, MaxRetries: 1, BucketLookup: lookupsByAddressing[config.Addressing],
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{ctx: ctx, client: client, config: config, name: name, prefix: prefix}, nil
}

// ReopenS3Bucket returns a Bucket with the client and credentials of previous, whose calls fail once ctx ends.
// It returns nil unless previous is an S3 bucket.
func ReopenS3Bucket(ctx context.Context, previous Bucket) Bucket {
	if b, isS3 := previous.(*s3Bucket); isS3 {
		return &s3Bucket{ctx: ctx, client: b.client, config: b.config, name: b.name, prefix: b.prefix}
	}
	return nil
}

func loadCredentials(config S3Config) (*credentials.Credentials, error) {
	switch {
	case config.UseRole && config.CredentialsFile != "":
		return nil, errors.New("use_role and credentials_file exclude each other")
	case config.UseRole:
		return credentials.New(&credentials.IAM{Endpoint: config.RoleEndpoint, Region: config.Region}), nil
	case config.RoleEndpoint != "":
		return nil, errors.New("role_endpoint requires use_role = true")
	}
	source := credentials.NewEnvAWS()
	if config.CredentialsFile != "" {
		source = s3credentials.OpenFile(config.CredentialsFile)
	}
	if value, err := source.GetWithContext(nil); err != nil {
		return nil, fmt.Errorf("credentials_file: %w", err)
	} else if value.AccessKeyID == "" {
		return nil, errors.New("no access key: set credentials_file, use_role, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return source, nil
}

func (b *s3Bucket) Put(key string, data []byte) error {
	ctx, cancel := context.WithTimeout(b.ctx, S3TransferTimeout)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)), b.config.buildPutOptions(key))
	return err
}

func (b *s3Bucket) Get(key string) ([]byte, error) {
	return b.download(key, minio.GetObjectOptions{}, S3TransferTimeout)
}

func (b *s3Bucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+length-1)); err != nil {
		return nil, err
	}
	data, err := b.download(key, options, s3ReadTimeout)
	switch {
	case err != nil:
		return nil, err
	case uint64(len(data)) < length:
		return nil, io.ErrUnexpectedEOF
	case uint64(len(data)) > length:
		return nil, fmt.Errorf("object %s: the server returned %d bytes for a range of %d", key, len(data), length)
	}
	return data, nil
}

func (b *s3Bucket) download(key string, options minio.GetObjectOptions, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(b.ctx, timeout)
	defer cancel()
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, key), options)
	var data []byte
	if err == nil {
		defer body.Close()
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxPreallocatedBytes)+bytes.MinRead))
		_, err = buffer.ReadFrom(body)
		data = buffer.Bytes()
	}
	switch response := minio.ToErrorResponse(err); {
	case err == nil && isErrorDocument(data):
		return nil, fmt.Errorf("object %s: the response has a successful status, but the body %.200q", key, data)
	case response.Code == minio.NoSuchKey || response.Code == minio.NoSuchBucket:
		return nil, fmt.Errorf("object %s: %w (%s)", key, fs.ErrNotExist, response.Code)
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, fmt.Errorf("object %s: %w", key, io.ErrUnexpectedEOF)
	case err != nil:
		// The cause is not wrapped: a broken connection gives io.ErrUnexpectedEOF, which would mean a truncated object.
		return nil, fmt.Errorf("object %s: %s", key, err.Error())
	}
	return data, nil
}

func (b *s3Bucket) List(directoryKey string) ([]string, error) {
	versions, err := b.ListVersions(directoryKey)
	return slices.Sorted(maps.Keys(versions)), err
}

// ListVersions also has the subdirectories. An entity tag depends only on the content and its upload, so a transition
// to another storage class keeps it. It is not always the MD5 digest.
func (b *s3Bucket) ListVersions(directoryKey string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(b.ctx, S3TransferTimeout)
	defer cancel()
	versions, options := map[string]string{}, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, directoryKey) + "/"}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		versions[path.Join(directoryKey, path.Base(object.Key))] = fmt.Sprint(object.Size, " ", object.ETag)
	}
	return versions, ctx.Err()
}

func (b *s3Bucket) Delete(key string) error {
	ctx, cancel := context.WithTimeout(b.ctx, s3ReadTimeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{})
}
