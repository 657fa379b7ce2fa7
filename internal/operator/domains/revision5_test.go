package domains_test

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
)

// The votes that stored entries have under the deletion policy of release 0.5 must stay valid or invalid.

var deletionRevision5 = require.Value(justification.CompilePolicy(readReleasedPolicy("0.5", "deletion")))

func proposeUnderRevision5(resource, location string) proposal {
	p := proposeDeletion(resource, location)
	p.policy = deletionRevision5
	return p
}

func TestOtherSpellingOfAURLHidesNoBackupInsideTheDeletedResource(t *testing.T) {
	for plain, spellings := range map[string][]string{
		"file:///data/orders":     {"file:////data/orders", "file:/data/orders", "FILE:/data/orders", "file://localhost/data/orders", "file:///data/%6frders", "file:///data/orders#"},
		"s3://data/orders":        {"s3:///data/orders", "s3:/data/orders", "S3:///data/orders", "s3a://data/orders", "s3a:///data/orders", "s3:data/orders", "arn:aws:s3:::data/orders"},
		"dbfs:/mnt/events":        {"dbfs:///mnt/events", "dbfs://mnt/events", "/dbfs/mnt/events"},
		"/data.v1/orders":         {"//data.v1/orders", "file:///data.v1/orders", "hdfs:///data.v1/orders", " //data.v1/orders"},
		"other://node/orders":     {"other://node:99/orders", "other:/node/orders", "other://ann@node/orders", "other://node./orders", "other://node/%6frders", "OTHER:///node/orders"},
		"hdfs://node:8020/orders": {"hdfs://node:08020/orders", "hdfs://node.:8020/orders", "webhdfs://node:9870/orders"},
		"hdfs://node/orders":      {"hdfs://etl@node/orders", "hdfs://node:8020/orders", "hdfs:///orders"},
		"hdfs:///data/orders":     {"hdfs:/data/orders", "hdfs:////data/orders"},
		"https://host/data/orders": {
			"https://host/data/%6frders", "https://host:443/data/orders", "https://user@host/data/orders", "https://host./data/orders", "https://host:/data/orders",
			"https://host/data/orders?snapshot=1", "https:/host/data/orders", "https:///host/data/orders", "http://host/data/orders",
		},
		"/data/orders": {"//data/orders", "///data/orders"},
	} {
		for _, spelling := range spellings {
			proposeUnderRevision5(plain, spelling+"/copy").assertUnmet(t, "backup_verified")
			proposeUnderRevision5(spelling, plain+"/copy").assertUnmet(t, "backup_verified")
		}
		proposeUnderRevision5(plain, plain+" copy/").assertUnmet(t, supported)
	}
	for _, name := range []string{
		"arn:aws:logs:eu-west-1:1:log-group:/app/orders", "arn:aws:s3:::events", "//bigquery.googleapis.com/projects/a/datasets/b", "hdfs:///backups", "host:/srv/backups",
		"dbfs:/mnt/a", "https://host/a%20b", "s3://data/a%20b@c", "file:/vault/a",
	} {
		proposeUnderRevision5(name, "s3://vault/orders").assertUnmet(t, supported)
		proposeUnderRevision5("bucket/orders", name).assertUnmet(t, supported)
	}
	proposeUnderRevision5("https://host:8443/orders", "https://vault:8443/orders").assertUnmet(t, supported)
	for _, suffix := range []string{`\copy`, "@snapshot", "?version=1", "#copy"} {
		proposeUnderRevision5("tank/orders", "tank/orders"+suffix).assertUnmet(t, "backup_verified")
	}
	for resource, location := range map[string]string{
		"postgres://host:5432/orders": "file:///vault/orders", "postgres://host/orders": "/vault/orders", "hdfs://node/orders": "file:///vault/orders",
		"/data/50%": "/vault/50%", "s3a://data/orders": "s3a://vault/orders", "gs://data/orders": "s3://vault/orders", "host:/data": "vault:/data",
		"abfss://data@a.dfs.core.windows.net/orders": "abfss://vault@b.dfs.core.windows.net/orders", "//host/data": "//vault/data", "s3://data": "s3://vault",
	} {
		proposeUnderRevision5(resource, location).assertUnmet(t, supported)
	}
	proposeUnderRevision5("https://host/"+strings.Repeat("a", 900), "https://host/"+strings.Repeat("b", 1000)).assertUnmet(t, supported)
	proposeUnderRevision5("file-server/orders", "file-vault/orders").assertUnmet(t, supported)
	proposeUnderRevision5("bucket/"+strings.Repeat("a", 900), "https://host/"+strings.Repeat("b", 1000)).assertUnmet(t, supported)
}

func TestOtherNotationOfAStoreHidesNoBackupInsideTheDeletedResource(t *testing.T) {
	for _, names := range [][]string{
		{
			"s3://orders", "s3:/orders", "s3:///orders", "s3a://orders", "s3n://key:secret@orders", "arn:aws:s3:::orders", "arn:aws-us-gov:s3:::orders", "arn:aws-cn:s3:::orders", "bucket/orders",
			"https://orders.s3.amazonaws.com", "https://orders.s3.eu-west-1.amazonaws.com", "orders",
		},
		{"s3://orders", "https://s3.eu-west-1.amazonaws.com/orders"},
		{"bucket/orders", "minio://orders"},
		{"gs://orders", "bucket/orders", "https://storage.googleapis.com/orders", "projects/_/buckets/orders", "//storage.googleapis.com/projects/_/buckets/orders"},
		{"az://data/orders", "abfss://data@shop.dfs.core.windows.net/orders", "wasbs://data@shop.blob.core.windows.net/orders", "https://shop.blob.core.windows.net/data/orders"},
		{"https://files/orders", "//files/orders", "sftp://ann@files:22/orders", "files/orders"},
		{"files:/orders", "sftp://files/orders"},
		{"postgres://db:5432/orders", "postgresql://app@db/orders"},
	} {
		for _, resource := range names {
			for _, location := range names {
				proposeUnderRevision5(resource, location+"/copy").assertUnmet(t, "backup_verified")
				proposeUnderRevision5(resource, strings.Replace(location, "orders", "vault", 1)+"/orders").assertUnmet(t, supported)
			}
		}
	}
}

func TestBackupInAnotherStoreSupportsADeletion(t *testing.T) {
	for _, pair := range [][2]string{
		{"postgres://db:5432/orders", "abfss://vault@account.dfs.core.windows.net/orders"}, {"postgres://db:5432/orders", "az://vault/orders"},
		{"mysql://db:3306/users", "sftp://backup.example.com/users"}, {"postgres://app@db/events", "b2://vault/events"},
		{"postgres://db/orders", "s3://db/orders"}, {"postgres://db:5432/orders", "postgres://db:5433/orders"}, {"cassandra://db/orders", "s3://orders/copy"},
		{"s3://orders", "gs://orders"}, {"dataset/orders", "https://vault/dataset/orders"}, {"/data", "vault:/data"}, {"/data", "sftp://vault/data"}, {"hdfs://node:8020/orders", "hdfs://vault/orders"},
		{"abfss://data@shop.dfs.core.windows.net/orders", "abfss://vault@shop.dfs.core.windows.net/orders"},
	} {
		proposeUnderRevision5(pair[0], pair[1]).assertUnmet(t, supported)
		proposeUnderRevision5(pair[1], pair[0]).assertUnmet(t, supported)
	}
}
