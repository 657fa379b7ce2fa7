package containment

import (
	"strings"
	"testing"
)

func TestBackupInsideTheResourceIsFoundInAllPairsOfReportedNotations(t *testing.T) {
	for _, names := range [][]string{
		{
			"s3://orders", "s3:/orders", "s3:///orders", "s3:orders", "s3a://orders", "s3n://key:secret@orders", "arn:aws:s3:::orders", "bucket/orders", "s3/orders", "remote:orders", "urn:store:orders",
			"https://orders.s3.amazonaws.com", "https://s3.eu-west-1.amazonaws.com/orders", "orders.s3.amazonaws.com", "https://s3.console.aws.amazon.com/s3/buckets/orders",
			"s3:s3.amazonaws.com/orders", "s3:https://s3.amazonaws.com/orders", "s3::https://s3.amazonaws.com/orders", "https://bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com/orders",
		},
		{"s3://orders", "bucket/orders", "wasabi://orders", "https://s3.wasabisys.com/orders", "https://orders.s3.wasabisys.com", "s3:s3.wasabisys.com/orders"},
		{"s3://orders", "bucket/orders", "r2://orders", "r2:orders", "https://account.r2.cloudflarestorage.com/orders"},
		{"s3://orders", "bucket/orders", "minio://orders", "minio:orders", "s3://minio:9000/orders", "http://minio.example.com:9000/orders", "s3:http://minio.example.com:9000/orders"},
		{"minio://orders", "https://minio.example.com/browser/orders"},
		{"gs://orders", "gs:orders", "gcs/orders", "bucket/orders", "projects/_/buckets/orders", "https://storage.googleapis.com/orders", "https://www.googleapis.com/storage/v1/b/orders"},
		{"az://data", "azblob://data", "azure:data", "https://shop.blob.core.windows.net/data", "abfss://data@shop.dfs.core.windows.net", azureAccountID + "/blobServices/default/containers/data"},
		{"/srv/orders", "file:///srv/orders", "nas:/srv/orders", "ann@nas:/srv/orders", "nas:srv/orders", "sftp://nas/srv/orders", "nfs://nas/srv/orders", "sftp:ann@nas:/srv/orders", "sftp:nas:/srv/orders"},
		{"jdbc:pgsql://db/a", "jdbc:pgsql://db:5432/a", "jdbc:pgsql://db.example.com/a", "postgres://db/a"},
	} {
		for _, resource := range names {
			for _, name := range names {
				if !MayContain(resource, name+"/copy") {
					t.Errorf("%s/copy counts as outside of %s", name, resource)
				}
			}
		}
	}
	if !MayContain("shop.orders", "shop.orders.backup_2024") {
		t.Error("shop.orders.backup_2024 counts as outside of shop.orders")
	}
}

// The S3 attestor names a resource PREFIX + BUCKET[/PATH], and its backup PREFIX + BACKUP/BUCKET.
func TestBackupOfTheS3AttestorIsOutsideUnderEachPrefix(t *testing.T) {
	for _, prefix := range []string{
		"bucket/", "arn:aws:s3:::", "minio/", "s3://", "s3:", "s3/", "gcs/", "s3/eu/", "s3-", "minio:", "minio:/", "minio://", "eu:bucket/", "urn:ceph:", "s3://minio:9000/",
		"https://minio.example.com/", "minio.example.com/", "projects/shop/buckets/", "/s3/",
	} {
		for _, resource := range []string{"orders", "orders/2019", "shop.orders", "orders/2024-01-01T00:00:00Z"} {
			bucket, _, _ := strings.Cut(resource, "/")
			for _, backup := range []string{"vault", "vault/daily", "orders-backup", "shop.vault", "vault/orders"} {
				if location := prefix + backup + "/" + bucket; MayContain(prefix+resource, location) {
					t.Errorf("%s may be inside %s", location, prefix+resource)
				}
			}
			if location := prefix + resource + "/copy/" + bucket; !MayContain(prefix+resource, location) {
				t.Errorf("%s counts as outside of %s", location, prefix+resource)
			}
		}
	}
}

func TestDatedOrSuffixedBackupIsOutside(t *testing.T) {
	for _, pair := range [][2]string{
		{"bucket/orders", "vault/orders/2024-01-01T00:00:00Z"}, {"dataset/orders", "vault/dataset/orders/2024-01-01T00:00:00Z"}, {"dataset/events/2024-01-01T00:00:00Z", "dataset/archive"},
		{"/srv/orders", "/srv/orders.tar"}, {"s3://orders", "b2://vault/orders/2024"}, {"minio://orders", "s3://vault/orders/2024"}, {"postgres://db/orders", "b2://orders/2024"},
		{"cassandra://db/orders", "https://backup.example.com/orders/2024"}, {"https://example.com/orders", "https://vault.example.com/orders/2024"}, {"nas:/srv/orders", "vault:/srv/orders/2024"},
		{"arn:aws:rds:eu-west-1:1:db:orders", "https://backup.example.com/orders/2024"}, {"https://files.shop.com/orders", "b2://shop/orders"},
	} {
		if MayContain(pair[0], pair[1]) {
			t.Errorf("%s may be inside %s", pair[1], pair[0])
		}
	}
}

// Stored votes depend on these wrong answers.
func TestMayContainKeepsItsWrongAnswers(t *testing.T) {
	if MayContain("dataset/shop.orders", "dataset/shop.orders.backup_2024") ||
		!MayContain("projects/shop/instances/db", "gs://shop/backups/db.sql") {
		t.Error("mayContain differs from release 0.5")
	}
}
