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
	// toolLineBytes is the mean size of a line of tool output, which is written in whole lines.
	toolLineBytes = 200

	// The number of items in a bundle of 50 KB is uniform between these bounds. A deletion's hold status is one more, up to maxItemCount.
	minItemCount      = 5
	maxItemCount      = 40
	attestedItemCount = 3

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
func (d *draft) buildBulkItems(source *rand.ChaCha8, attestedCount int) []bundle.Item {
	writer := newTextWriter(d.random, d.generator.config.NowMs)
	buildAuditLog := func(size int) bundle.Item {
		content := writer.buildAuditLog(size, d.change.GetResource(), d.unrelatedEvent+d.restrictionEvent)
		return bundle.Item{Name: "audit.jsonl", Kind: "audit-log", Content: content}
	}
	switch d.generator.config.Shape {
	case Typical:
		const meanFreshBytes = meanBundleBytes - attestedBytes - sharedItemsPerBundle*sharedItemBytes
		freshBytes := int(min(meanFreshBytes*math.Exp(freshSigma*d.random.NormFloat64()-freshSigma*freshSigma/2), maxFreshBytes))
		otherCount := d.drawOtherItemCount(attestedCount)
		first := int(rand.NewZipf(d.random, zipfExponent, 1, sharedItemCount-sharedItemsPerBundle).Uint64())
		items := slices.Clone(d.generator.sharedItems[first : first+min(otherCount, sharedItemsPerBundle)])
		outputCount := otherCount - len(items)
		for number := range outputCount {
			content := writer.buildToolOutput(max(freshBytes/3/outputCount-toolLineBytes/2, 0), d.change.GetResource())
			items = append(items, bundle.Item{Name: fmt.Sprintf("plan-%d.txt", number), Kind: "tool-output", Content: content})
		}
		if outputCount > 0 {
			freshBytes -= freshBytes / 3
		}
		return append(items, buildAuditLog(freshBytes))
	case Incompressible:
		items, captureCount := []bundle.Item{buildAuditLog(0)}, d.drawOtherItemCount(attestedCount)
		for number := range captureCount {
			content := make([]byte, (meanBundleBytes-attestedBytes)/captureCount)
			_, _ = source.Read(content) // ChaCha8 never fails.
			items = append(items, bundle.Item{Name: fmt.Sprintf("capture-%d.bin", number), Kind: "tool-output", Content: content})
		}
		return items
	}
	return []bundle.Item{buildAuditLog(smallLogBytes)}
}

// drawOtherItemCount returns the number of items beside the attested ones and the audit log.
func (d *draft) drawOtherItemCount(attestedCount int) int {
	return min(minItemCount+d.random.IntN(maxItemCount-minItemCount+1)-attestedItemCount, maxItemCount-attestedCount) - 1
}
