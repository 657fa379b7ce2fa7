package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/bundle"
)

// Shape sets the size and the redundancy of the bundles.
type Shape int

const (
	// Small bundles have the attested items and a short audit log: about 2 KB.
	Small Shape = iota
	// Typical bundles average 50 KB with a log-normal tail, share just under 35% of their bytes as whole
	// items, and compress just under 4 times.
	Typical
	// Incompressible bundles have 50 KB, of which all but the attested items are fresh random bytes.
	Incompressible
)

var shapeNames = []string{Small: "small", Typical: "typical", Incompressible: "incompressible"}

// ParseShape converts "small", "typical" or "incompressible".
func ParseShape(name string) (Shape, error) {
	index := slices.Index(shapeNames, name)
	if index < 0 {
		return 0, fmt.Errorf("workload is %q, expected one of %q", name, shapeNames)
	}
	return Shape(index), nil
}

const (
	meanBundleBytes = 50_000
	// attestedBytes is the mean size of a bundle's attested items.
	attestedBytes = 1_400
	smallLogBytes = 400

	sharedItemCount      = 64
	sharedItemsPerBundle = 2
	sharedItemBytes      = 8_000

	// The fresh bytes of a typical bundle are log-normal with this sigma, up to maxFreshBytes.
	freshSigma    = 1.0
	maxFreshBytes = 2 << 20
)

// buildSharedItems returns the documents that many proposals attach unchanged.
func buildSharedItems(config Config) []bundle.Item {
	random := rand.New(rand.NewPCG(config.Seed, sharedItemCount))
	items := make([]bundle.Item, sharedItemCount)
	for index := range items {
		items[index] = bundle.Item{
			Name:    fmt.Sprintf("inventory-%d.json", index),
			Kind:    "inventory",
			Content: newTextWriter(random, config.NowMs).buildInventory(sharedItemBytes),
		}
	}
	return items
}

// buildBulkItems returns the items that no obligation needs. The audit log holds the draft's events.
func (d *draft) buildBulkItems(source *rand.ChaCha8) []bundle.Item {
	writer := newTextWriter(d.random, d.generator.config.NowMs)
	buildAuditLog := func(size int) bundle.Item {
		content := writer.buildAuditLog(size, d.change.GetResource(), d.unrelatedEvent+d.restrictionEvent)
		return bundle.Item{Name: "audit.jsonl", Kind: "audit-log", Content: content}
	}
	switch d.generator.config.Shape {
	case Typical:
		const meanFreshBytes = meanBundleBytes - attestedBytes - sharedItemsPerBundle*sharedItemBytes
		freshBytes := int(min(meanFreshBytes*math.Exp(freshSigma*d.random.NormFloat64()-freshSigma*freshSigma/2), maxFreshBytes))
		items := []bundle.Item{
			buildAuditLog(freshBytes * 2 / 3),
			{Name: "plan.txt", Kind: "tool-output", Content: writer.buildToolOutput(freshBytes/3, d.change.GetResource())},
		}
		first := rand.NewZipf(d.random, zipfExponent, 1, sharedItemCount-sharedItemsPerBundle).Uint64()
		return append(items, d.generator.sharedItems[first:first+sharedItemsPerBundle]...)
	case Incompressible:
		content := make([]byte, meanBundleBytes-attestedBytes)
		_, _ = source.Read(content) // ChaCha8 never fails.
		return []bundle.Item{buildAuditLog(0), {Name: "capture.bin", Kind: "tool-output", Content: content}}
	}
	return []bundle.Item{buildAuditLog(smallLogBytes)}
}
