package source

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var exampleStores = []StoreConfig{
	{"shop", []string{"dataset/shop*", "s3://orders/", "https://storage.googleapis.com/orders"}},
	{"vault", []string{"vault"}},
}

// queryCommand asks a command that prints response.
func queryCommand(t *testing.T, resource, response string) (Answer, error) {
	command := CommandConfig{ExternalConfig{Kinds: []string{kindBackup}}, []string{"printf", "%s", response}}
	sources := require.Value(Open(Config{Commands: []CommandConfig{command}, Stores: exampleStores}))
	change := require.Value(justification.ParseChange(&pb.Change{Resource: resource, Content: "{}"}))
	return sources.AnswerQuery(t.Context(), Query{Kind: kindBackup, Change: change})
}

func TestBackupRecordGetsItsStores(t *testing.T) {
	for _, test := range []struct{ resource, response, expected string }{
		{"dataset/shop.orders", `{"location":"dataset/shop.orders.backup_2024"}`, `["shop","shop"]`},
		{"s3://orders", `{"location":"https://storage.googleapis.com/orders/copy"}`, `["shop","shop"]`},
		{"s3://orders/2019/", "\ufeff[ {\r\n \"loc\\u0061tion\": \"vault\\/a\" } ]\r\n", `["shop","vault"]`},
		{"s3://orders", `{"location":"vault","source_store":"shop","backup_store":"vault"}`, `["shop","vault"]`},
		{"s3://orders", `{"status":"missing"}`, `["shop"]`},
		{"s3://orders", `{ }`, `["shop"]`},
		{"s3://orders", `{"resource":"other","location":"unlisted"}`, `[]`},
	} {
		answer := require.Value(queryCommand(t, test.resource, test.response))
		for _, records := range [][]jsontext.Value{answer.Records, answer.RecordsBySource["[[command]] number 1"]} {
			if gjson.GetBytes(records[0], "[source_store,backup_store]").Raw != test.expected || !records[0].IsValid() {
				t.Errorf("%q gives the record %s, expected the stores %s", test.response, records[0], test.expected)
			}
		}
	}
	backupAnswers.assertRecord(t, kindBackup, "bucket/orders", `"source_store":"orders","backup_store":"backups"`)
}

func TestNameInNoStoreGivesNoRecord(t *testing.T) {
	for _, name := range []string{
		"dataset", "s3://", "s3://orders-2019", "s3a://orders", "S3://orders", "s3://%6frders", " vault", "vault.old",
		"vault/../dataset/shop", "vault/%2e%2e/dataset/shop", `vault/a\..\..\dataset\shop`,
	} {
		_, err := queryCommand(t, name, `{"location":"vault"}`)
		require.ErrorContains(t, err, "invalid change: source_store is unknown")
		_, err = queryCommand(t, "s3://orders", fmt.Sprintf(`[{"location":"vault"},{"location":%q}]`, name))
		require.ErrorContains(t, err, "backup_store is unknown")
	}
}

func TestSourceCannotStateAnotherStore(t *testing.T) {
	for _, response := range []string{
		`{"location":"s3://orders/copy","backup_store":"vault"}`, `{"location":"s3://orders/copy","source_store":"vault"}`,
		`{"location":"s3://orders/copy","backup\u005fstore":"vault"}`, `{"backup_store":"vault"}`,
		`{"location":["vault"],"backup_store":"vault"}`,
	} {
		_, err := queryCommand(t, "s3://orders", response)
		require.ErrorContains(t, err, "but the [[store]] tables give")
	}
}

func TestInvalidStoresNameTheirCause(t *testing.T) {
	for expected, added := range map[string]StoreConfig{
		`id is ""`:                     {"", []string{"a"}},
		`id is "Vault"`:                {"Vault", []string{"a"}},
		`id "vault" is repeated`:       {"vault", []string{"a"}},
		"resources is required":        {"a", nil},
		`pattern is "a*b"`:             {"a", []string{"a*b"}},
		`"vault/eu", which overlaps`:   {"a", []string{"vault/eu"}},
		`"dataset", which overlaps`:    {"a", []string{"dataset"}},
		`"s3://orders", which overlap`: {"a", []string{"s3://orders"}},
		`"*", which overlaps`:          {"a", []string{"*"}},
	} {
		_, err := Open(Config{Stores: []StoreConfig{exampleStores[0], exampleStores[1], added}})
		require.ErrorContains(t, err, expected)
	}
	_, err := Open(Config{Commands: []CommandConfig{{ExternalConfig{Kinds: []string{kindBackup}}, []string{"true"}}}})
	require.ErrorContains(t, err, "add a [[store]] with id and resources")
}

func TestNoConfigurationSeparatesAResourceFromALocationBelowIt(t *testing.T) {
	names, patterns := rapid.StringMatching(`[ab/]{1,4}`), rapid.StringMatching(`[ab/]{1,3}\*?`)
	checkedCount := 0
	_, err := require.Value(openStores([]StoreConfig{{"first", []string{"a//*"}}})).findStore("source_store", "a/")
	require.ErrorContains(t, err, "is in no store") // Another store can have a/b.
	rapid.Check(t, func(t *rapid.T) {
		table, err := openStores([]StoreConfig{
			{"first", rapid.SliceOfN(patterns, 1, 2).Draw(t, "first")},
			{"second", rapid.SliceOfN(patterns, 1, 2).Draw(t, "second")},
		})
		for _, resource := range rapid.SliceOfN(names, 50, 50).Draw(t, "resources") {
			sourceStore, _ := table.findStore("source_store", resource)
			if err != nil || sourceStore == "" {
				continue
			}
			checkedCount++
			location := strings.TrimSuffix(resource, "/") + "/" + names.Draw(t, "path")
			if backupStore, _ := table.findStore("backup_store", location); backupStore != "" && backupStore != sourceStore {
				t.Fatalf("%q is in store %s, and %q in %s", resource, sourceStore, location, backupStore)
			}
		}
	})
	if checkedCount < 100 {
		t.Errorf("%d pairs were checked, expected at least 100", checkedCount)
	}
}
