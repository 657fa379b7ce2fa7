package domains_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
)

func proposeWithStores(resource, location, members string) proposal {
	p := proposeDeletion(resource, location)
	p.records[domains.KindBackup] = strings.Replace(p.records[domains.KindBackup], storeMembers, members, 1)
	return p
}

// Revision 5 accepts each of these pairs (V5-200).
func TestBackupInTheStoreOfItsResourceSupportsNoDeletion(t *testing.T) {
	for _, pair := range [][2]string{
		{"dataset/shop.orders", "dataset/shop.orders.backup_2024"},
		{"s3://orders", "https://storage.googleapis.com/orders/copy"},
		{"s3://minio:9000/orders", "sftp://minio:8022/orders/copy"},
		{"s3:orders", "s3:minio.example.com/orders"},
	} {
		proposeUnderRevision5(pair[0], pair[1]).assertUnmet(t, supported)
		proposeWithStores(pair[0], pair[1], `"source_store":"a","backup_store":"a"`).assertUnmet(t, "backup_verified")
	}
}

// Revision 5 refuses each of these pairs (V5-444).
func TestBackupInAnotherStoreSupportsADeletionWhateverItsName(t *testing.T) {
	for _, pair := range [][2]string{
		{"projects/shop/instances/db", "gs://shop/backups/db.sql"},
		{"postgres://db/orders", "pgbackrest:orders:20240101F"},
		{"s3://orders", "b2://orders/copy"},
	} {
		proposeUnderRevision5(pair[0], pair[1]).assertUnmet(t, "backup_verified")
		proposeDeletion(pair[0], pair[1]).assertUnmet(t, supported)
	}
}

func TestBackupNeedsTwoDifferentStoreIDs(t *testing.T) {
	for _, members := range []string{
		`"source_store":"a"`, `"backup_store":"a"`, `"store":"a"`,
		`"source_store":"a","backup_store":"A"`, `"source_store":"a","backup_store":"a \r\n"`,
		`"source_store":"a","backup_store":"\u0061"`, `"source_store":"a","backup_store":"b","backup_store":"a"`,
	} {
		proposeWithStores("r", "vault", members).assertUnmet(t, "backup_verified")
	}
	for _, invalid := range []string{`""`, `" "`, `"a\u00a0"`, `"\u0430"`, `null`, `1`, `true`, `["b"]`, `{"id":"b"}`} {
		proposeWithStores("r", "vault", `"source_store":"a","backup_store":`+invalid).assertUnmet(t, "backup_verified")
		proposeWithStores("r", "vault", `"backup_store":"a","source_store":`+invalid).assertUnmet(t, "backup_verified")
	}
}

func TestOnlyThePoliciesThatCompareNamesHaveADefect(t *testing.T) {
	for _, release := range []string{"0.3", "0.4", "0.5"} {
		source := readReleasedPolicy(release, domains.Deletion)
		require.ErrorIs(t, require.Value(justification.OpenPolicy(source)).FindDefect(), justification.ErrComparesNames)
		if genesis.CheckNewPolicy(source) == nil {
			t.Errorf("the deletion policy of release %s can be installed", release)
		}
	}
	for _, source := range append(domains.ListShippedPolicies(), readReleasedPolicy("0.3", domains.Access)) {
		require.NoError(t, require.Value(justification.OpenPolicy(source)).FindDefect())
	}
}

func TestNewPolicyCannotCallMayContain(t *testing.T) {
	for predicate, isCall := range map[string]bool{
		"!mayContain(change.resource, value.location)":           true,
		"!.mayContain ('a', 'b')":                                true,
		"value.all(v, true || mayContain // comment\n(v, v))":    true,
		"value.note == 'mayContain(a, b)' && value.mayContain":   false,
		"value.all(mayContain, mayContain) // mayContain(a, b) ": false,
	} {
		source := domains.ListPolicies()[2]
		source.Obligations[2].Predicate = predicate
		require.Value(justification.CompilePolicy(source))
		if err := genesis.CheckNewPolicy(source); strings.Contains(fmt.Sprint(err), "calls mayContain") != isCall {
			t.Errorf("the predicate %q gives the error %v", predicate, err)
		}
	}
}
