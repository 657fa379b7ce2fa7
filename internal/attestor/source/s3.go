package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/pilgrim-cloud/declog/internal/s3credentials"
)

const (
	kindBackup     = "backup"
	kindHoldStatus = "hold-status"

	defaultMaxObjects = 1_000_000
)

// defaultHoldKeys are the tags, labels and annotations that declare a hold.
var defaultHoldKeys = []string{"legal-hold"}

// S3Config describes a store with the S3 API. Its resources are named ResourcePrefix + BUCKET[/PATH].
type S3Config struct {
	URL    string `toml:"url"`
	Region string `toml:"region,omitempty"`
	CAFile string `toml:"ca_file,omitempty"`
	// CredentialsFile is in the format of AWS's shared credentials file. Without it and UseRole, the credentials are in AWS's environment variables.
	CredentialsFile string `toml:"credentials_file,omitempty"`
	// UseRole takes temporary credentials from the web identity, the container role or the instance role.
	UseRole bool `toml:"use_role,omitempty"`
	// ResourcePrefix is "bucket/" by default.
	ResourcePrefix string `toml:"resource_prefix,omitempty"`
	// Backup is the BUCKET[/PATH] under which the copy of an object has the key BUCKET/KEY. Without it, the source attests only holds.
	Backup string `toml:"backup,omitempty"`
	// IgnoreETags accepts a copy of the same size that is not older. With SSE-KMS or other part sizes, equal objects have different ETags.
	IgnoreETags bool `toml:"ignore_etags,omitempty"`
	// IgnoreNoncurrentVersions requires a copy of only the current version of each object.
	IgnoreNoncurrentVersions bool `toml:"ignore_noncurrent_versions,omitempty"`
	// HoldKeys are the bucket tags that declare a hold.
	HoldKeys []string `toml:"hold_keys,omitempty"`
	// MaxObjects limits the object versions of one listing.
	MaxObjects int `toml:"max_objects,omitempty"`
}

type s3Source struct {
	S3Config
	client *minio.Client
	backup s3Location
}

// s3Location is a bucket if path is empty, and otherwise the object path and all objects below it.
type s3Location struct{ bucket, path string }

func parseS3Location(name string) (s3Location, error) {
	bucket, path, _ := strings.Cut(strings.TrimSuffix(name, "/"), "/")
	if s3utils.CheckValidBucketNameStrict(bucket) != nil || strings.Contains(name, "//") || strings.ContainsAny(name, "*?") || traversalPattern.MatchString(name) {
		return s3Location{}, fmt.Errorf("%.200q is not BUCKET or BUCKET/PATH without wildcards, control characters and empty or dot segments", name)
	}
	return s3Location{bucket, path}, nil
}

func (l s3Location) containsKey(key string) bool {
	return l.path == "" || key == l.path || strings.HasPrefix(key, l.path+"/")
}

func openS3(parent Config, config S3Config) (source, error) {
	endpoint, err := url.Parse(config.URL)
	if err != nil || !originPattern.MatchString(config.URL) || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("url must be http://HOST or https://HOST, without a bucket")
	}
	if config.MaxObjects < 0 {
		return nil, fmt.Errorf("max_objects is %d, expected a positive number", config.MaxObjects)
	}
	config.ResourcePrefix, config.MaxObjects = cmp.Or(config.ResourcePrefix, "bucket/"), cmp.Or(config.MaxObjects, defaultMaxObjects)
	if config.HoldKeys == nil {
		config.HoldKeys = defaultHoldKeys
	}
	s := &s3Source{S3Config: config}
	if s.backup, err = parseS3Location(config.Backup); err != nil && config.Backup != "" {
		return nil, fmt.Errorf("backup: %w", err)
	}
	keys, err := loadS3Credentials(parent, config)
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(parent.ResolvePath(config.CAFile))
	if err != nil {
		return nil, err
	}
	s.client, err = minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: config.Region, Transport: s3Transport{transport}, MaxRetries: 3})
	return s, err
}

func loadS3Credentials(parent Config, config S3Config) (*credentials.Credentials, error) {
	keys := credentials.NewEnvAWS()
	switch {
	case config.UseRole && config.CredentialsFile != "":
		return nil, errors.New("use_role and credentials_file exclude each other")
	case config.UseRole:
		return credentials.New(&credentials.IAM{Region: config.Region}), nil
	case config.CredentialsFile != "":
		keys = s3credentials.OpenFile(parent.ResolvePath(config.CredentialsFile))
	}
	if value, err := keys.GetWithContext(nil); err != nil {
		return nil, fmt.Errorf("credentials_file: %w", err)
	} else if value.AccessKeyID == "" {
		return nil, errors.New("no access key: set credentials_file, use_role, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return keys, nil
}

func (s *s3Source) coversQuery(query Query) bool {
	return (query.Kind == kindHoldStatus || query.Kind == kindBackup && s.Backup != "") && strings.HasPrefix(query.Change.GetResource(), s.ResourcePrefix)
}

func (s *s3Source) answerQuery(ctx context.Context, query Query) (Answer, error) {
	location, err := parseS3Location(strings.TrimPrefix(query.Change.GetResource(), s.ResourcePrefix))
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	if query.Kind == kindBackup {
		return s.verifyBackup(ctx, query, location)
	}
	return s.readHolds(ctx, query, location)
}

// visitObjects returns nil only after the complete listing. It skips delete markers.
func (s *s3Source) visitObjects(ctx context.Context, location s3Location, includesVersions bool, visit func(minio.ObjectInfo) error) error {
	listedCount := 0
	for object := range s.client.ListObjectsIter(ctx, location.bucket, minio.ListObjectsOptions{Prefix: location.path, Recursive: true, WithVersions: includesVersions}) {
		if object.Err != nil {
			return fmt.Errorf("list bucket %q: %w", location.bucket, object.Err)
		}
		if listedCount++; listedCount > s.MaxObjects {
			return fmt.Errorf("%w: bucket %q has more than max_objects = %d objects under %q; propose one change for each path", ErrInvalidChange, location.bucket, s.MaxObjects, location.path)
		}
		if !object.IsDeleteMarker && location.containsKey(object.Key) {
			if err := visit(object); err != nil {
				return err
			}
		}
	}
	return ctx.Err() // The iterator ends without an error once ctx has ended.
}
