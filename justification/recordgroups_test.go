package justification

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newCatalogCase(predicate, latestBy string, records []string) *Case {
	policy := require.Value(CompilePolicy(&pb.Policy{
		Domain: "a", Actions: []string{"a"},
		Obligations: []*pb.Obligation{{
			Name: "saved", ItemKind: "backup", Attestors: []string{"store"}, Predicate: predicate, LatestBy: latestBy,
		}},
	}))
	evidence := require.Value(bundle.New([]bundle.Item{{
		Name: "catalog", Kind: "backup", Content: []byte(strings.Join(records, "\n")),
		Attestation: &pb.Attestation{Attestor: "store", IssuedAtMs: 1, Signature: make([]byte, 64)},
	}}))
	change := require.Value(ParseChange(&pb.Change{Action: "a", Resource: "db", Content: "{}"}))
	return &Case{Change: change, Policy: policy, Bundle: evidence}
}

// drawRecord returns a line that often differs from others only in members that a predicate may not select.
func drawRecord(random *rand.Rand) string {
	pickOne := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	if random.IntN(20) == 0 {
		return pickOne("{}", "[1]", "text", "", `{"status":`, `{"partition":1}`)
	}
	return "{" + pickOne(`"resource":"db",`, `"resource":"db",`, `"resource":"other",`, "") +
		pickOne(`"status":"ok",`, `"st\u0061tus":"ok",`, `"status":"failed",`, `"status":1,`, "") +
		pickOne(`"at":"2026-01-01T00:00:00Z",`, `"at":"2026-01-02T00:00:00Z",`, `"at":"today",`, "") +
		pickOne(`"inner":{"at":"2026-01-03T00:00:00Z"},`, `"note":"`+strings.Repeat("x", 300)+`",`, "", "", "") +
		fmt.Sprintf(`"partition":%d}`, random.IntN(3))
}

// describeChecks lists the results of all checks that evaluate every record.
func describeChecks(c *Case) string {
	support, unmet := FindSupport(c)
	description := fmt.Sprintln(support, unmet, CompleteRejection(c, []*pb.Citation{{Obligation: 1, Item: 1}}))
	records := c.listDatedRecords(1)
	for index := range records {
		citation := &pb.Citation{Obligation: 1, Item: 1, Location: records[index].location}
		description += fmt.Sprintln(citation, c.classifyRecord(1, &records[index]), records[index].mayBeHeader,
			CheckCitation(c, pb.Verdict_VERDICT_ENDORSE, citation))
	}
	exactCost, costBound := c.measureRecordCost(true), c.measureRecordCost(false)
	return description + fmt.Sprintln(exactCost, costBound >= exactCost)
}

func TestGroupsOfRecordsChangeNoResult(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for _, predicate := range []string{
		"value.resource == change.resource && value.status == 'ok'",
		"value.resource == change.resource && (!has(value.inner) || value.partition == 1) && value.status.matches('^o')",
		"value.resource == change.resource && value['partition'] == 1",
		"size(value) == 4 && value.status == 'ok'",
		"[value].all(v, v.partition == 2)",
	} {
		for round := range 8 {
			records := make([]string, 100)
			for index := range records {
				records[index] = drawRecord(random)
			}
			if round%4 >= 2 { // JSON Lines can support the obligation.
				records = slices.DeleteFunc(records, func(record string) bool { return !json.Valid([]byte(record)) })
			}
			grouped := newCatalogCase(predicate, []string{"", "at"}[round%2], records)
			separate := grouped.WithBundle(grouped.Bundle)
			separate.recordIndex.lookupCount = math.MinInt
			actual, expected := describeChecks(grouped), describeChecks(separate)
			if actual != expected || !strings.HasSuffix(actual, "true\n") || separate.recordIndex.byText != nil {
				t.Fatalf("%q has the results\n%s\nexpected a cost within its bound, and\n%s", predicate, actual, expected)
			}
		}
	}
}

func TestRecordsThatDifferInUnreadMembersShareOneGroup(t *testing.T) {
	t.Parallel()
	records := make([]string, 400)
	for index := range records {
		records[index] = fmt.Sprintf(`{"resource":"db","status":"failed","partition":%d}`, index)
	}
	for predicate, expectedCount := range map[string]int{"value.status == 'ok'": 1, "value.partition < 0": 400} {
		c := newCatalogCase(predicate, "", records)
		if _, unmet := FindSupport(c); unmet == nil || len(c.recordIndex.byProjection) != expectedCount {
			t.Errorf("%q has %d groups, expected %d and no support", predicate, len(c.recordIndex.byProjection), expectedCount)
		}
	}
}
