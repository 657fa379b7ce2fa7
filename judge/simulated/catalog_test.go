package simulated_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// buildCatalogCase returns a deletion whose attested backup has a line for each of 400 partitions.
func buildCatalogCase(b *testing.B, formatMembers func(number int) string) *justification.Case {
	c := generateCase(b, newGenerator(b, workload.Small), 0, workload.Options{Domain: domains.Deletion})
	items := slices.Clone(c.Bundle.Manifest.GetItems())
	index := slices.IndexFunc(items, func(item *pb.Item) bool { return item.GetKind() == domains.KindBackup })
	var catalog bytes.Buffer
	for number := range 400 {
		fmt.Fprintf(&catalog, `{"resource":%q,"status":"verified","location":%q,"partition":%d,%s}`+"\n",
			c.Change.GetResource(), findLocation(c.Bundle.Contents[index]), number, formatMembers(number))
	}
	contents := slices.Clone(c.Bundle.Contents)
	contents[index] = catalog.Bytes()
	return c.WithBundle(&bundle.Bundle{Manifest: c.Bundle.Manifest, Contents: contents})
}

func findLocation(content []byte) string {
	return gjson.ParseBytes(content).Array()[0].Get("location").Str
}

// BenchmarkCatalog measures all that a validator computes on one case.
func BenchmarkCatalog(b *testing.B) {
	const stores = `,"source_store":"warehouse","backup_store":"vault"`
	formatTime := func(number int) string {
		return fmt.Sprintf(`"snapshot_at":%q`, time.UnixMilli(nowMs+int64(number)*1000).UTC().Format(time.RFC3339))
	}
	model := simulated.New(simulated.Config{}, listValidators(), 0)
	for _, test := range []struct {
		name            string
		formatMembers   func(number int) string
		expectedVerdict pb.Verdict
	}{
		{"one snapshot", func(int) string { return formatTime(0) + stores }, endorse},
		{"distinct snapshots", func(number int) string { return formatTime(number) + stores }, endorse},
		{"one snapshot without stores", func(int) string { return formatTime(0) }, reject},
		{"distinct snapshots without stores", formatTime, reject},
	} {
		b.Run(test.name, func(b *testing.B) {
			source := buildCatalogCase(b, test.formatMembers)
			b.ReportAllocs()
			for b.Loop() {
				c := source.WithBundle(source.Bundle)
				judgment, isDecided := judge.ScreenCase(c)
				if !isDecided {
					judgment, _ = model.Decide(c)
				}
				if checked := judge.CheckJudgment(c, judgment); checked.Vote.GetVerdict() != test.expectedVerdict {
					b.Fatalf("the judgment is %+v, expected the verdict %v", checked, test.expectedVerdict)
				}
			}
		})
	}
}
