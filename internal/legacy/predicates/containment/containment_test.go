package containment

import "testing"

const azureAccountID = "/subscriptions/1/resourceGroups/g/providers/Microsoft.Storage/storageAccounts/shop"

// Each group names one resource. Only some of these notations are parsed.
func TestBackupInsideTheResourceIsFoundUnderEachNotation(t *testing.T) {
	for _, names := range [][]string{
		{"nas:/srv/a", "ann@nas:/srv/a", "bob@nas.example.com:/srv/a", "sftp://nas/srv/a", `\\nas\srv\a`, "nas:srv/a", "ann@nas:srv/a", "nas.example.com/srv/a"},
		{"10.0.0.1:/srv/a", "ann@10.0.0.1:/srv/a", "nfs://10.0.0.1/srv/a"},
		{"mongodb://db/a", "mongodb+srv://db/a", "jdbc:mongodb://db:27017/a", "docdb://db/a", "odbc:server=db;database=a"},
		{"postgres://db/a", "jdbc:postgresql://db:5432/a", "postgresql+psycopg2://app@db/a", "jdbc:pgsql://db/a", "host=db,dbname=a"},
		{"file:///C:/data", "C:/data", `c:\data`},
		{"/dbfs", "file:///dbfs", "dbfs:/"},
		{"hdfs://node/data", "https://node:9870/webhdfs/v1/data"},
		{
			"gs://orders", "bucket/orders", "https://www.googleapis.com/storage/v1/b/orders", "https://storage.googleapis.com/download/storage/v1/b/orders/o",
			"https://console.cloud.google.com/storage/browser/orders", "https://storage.cloud.google.com/orders", "storage.googleapis.com/orders", "projects/shop/buckets/orders",
		},
		{
			"s3://orders", "bucket/orders", "orders.s3.amazonaws.com", "s3/orders", "remote:orders", "s3://minio:9000/orders", "https://s3.console.aws.amazon.com/s3/buckets/orders",
			"urn:store:orders",
		},
		{"bucket/orders", "https://minio.example.com/browser/orders"}, {"bucket/orders", "oci://orders@tenant"}, {"bucket/orders", "minio:/orders"},
		{"az://data", "https://shop.blob.core.windows.net/data", "https://shop-secondary.blob.core.windows.net/data", azureAccountID + "/blobServices/default/containers/data"},
	} {
		for _, resource := range names {
			for _, name := range names {
				if !MayContain(resource, name+"/copy") {
					t.Errorf("%s/copy counts as outside of %s", name, resource)
				}
			}
		}
	}
}

func TestBackupInsideAWholeAccountOrHostIsFound(t *testing.T) {
	for _, pair := range [][2]string{
		{azureAccountID, "https://shop.blob.core.windows.net/data/copy"}, {azureAccountID, "az://data/copy"},
		{"https://management.azure.com" + azureAccountID, "abfss://data@shop.dfs.core.windows.net/copy"},
		{"https://shop.blob.core.windows.net", "az://data/copy"}, {"hdfs://node", "hdfs:///copy"}, {"postgres://db", "odbc:server=db;database=copy"},
	} {
		if !MayContain(pair[0], pair[1]) {
			t.Errorf("%s counts as outside of %s", pair[1], pair[0])
		}
	}
}

func TestOrdinaryBackupIsOutside(t *testing.T) {
	resources := []string{
		"dataset/orders", "bucket/orders", "s3://orders", "gs://shop/orders", "/srv/orders", `C:\data\orders`, "ann@nas:/srv/orders", "db.orders", "db:orders", "urn:store:orders",
		"mongodb+srv://db.example.com/orders", "jdbc:sqlserver://db;databaseName=orders", "arn:aws:rds:eu-west-1:1:db:orders", "projects/shop/zones/a/disks/orders", azureAccountID,
		"kubernetes/prod/shop/persistentvolumeclaims/orders", "https://www.googleapis.com/storage/v1/b/orders", "https://files.example.com/orders",
	}
	pairs := [][2]string{
		{"arn:aws:rds:eu-west-1:1:db:orders", "arn:aws:rds:eu-west-1:1:snapshot:orders"}, {"arn:aws:s3:::orders", "arn:aws:backup:eu-west-1:1:recovery-point:orders"},
		{"projects/shop/zones/a/disks/orders", "projects/shop/global/snapshots/orders"}, {"db.orders", "db.orders_backup"}, {`C:\data`, `D:\data`},
		{"/subscriptions/1/resourceGroups/g/providers/Microsoft.Compute/disks/a", "/subscriptions/1/resourceGroups/g/providers/Microsoft.Compute/snapshots/a"},
		{"https://www.googleapis.com/compute/v1/projects/shop/zones/a/disks/b", "https://www.googleapis.com/compute/v1/projects/shop/global/snapshots/b"},
		{"10.0.0.1:/srv/a", "10.0.0.2:/srv/a"}, {"jdbc:postgresql://db/a", "jdbc:postgresql://vault/a"}, {"s3://orders", "https://backup.example.com/jobs/17"},
		{"s3://shop/orders", "https://backup.example.com/daily/orders"}, {"/srv/orders", "https://backup.example.com/srv/orders"}, {"dataset/orders", "restic:vault:17"},
	}
	for _, resource := range resources {
		for _, backup := range []string{
			"vault/orders", "s3://vault/orders", "gs://vault/orders", "https://vault.blob.core.windows.net/daily/orders", "/backups/orders", "vault:/backups/orders", "sftp://ann@vault.example.com/orders",
		} {
			pairs = append(pairs, [2]string{resource, backup})
		}
	}
	for _, pair := range pairs {
		if MayContain(pair[0], pair[1]) {
			t.Errorf("%s may be inside %s", pair[1], pair[0])
		}
	}
}

func TestBucketOfTheSameNameInAnotherCloudIsOutside(t *testing.T) {
	clouds := [][]string{
		{"s3://orders", "https://orders.s3.amazonaws.com", "https://s3.eu-west-1.amazonaws.com/orders"},
		{"gs://orders", "https://storage.googleapis.com/orders", "https://orders.storage.googleapis.com"},
		{"az://orders", "https://shop.blob.core.windows.net/orders"},
	}
	for resourceCloud, resources := range clouds {
		for backupCloud, backups := range clouds {
			for _, resource := range resources {
				for _, backup := range backups {
					if actual := MayContain(resource, backup+"/copy"); actual != (resourceCloud == backupCloud) {
						t.Errorf("MayContain(%q, %q) is %t", resource, backup+"/copy", actual)
					}
				}
			}
		}
	}
}
