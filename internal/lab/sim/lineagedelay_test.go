package sim

import (
	"testing"
	"time"
)

func TestConstantEvidenceDelayOfOneLineageKeepsTheGoodput(t *testing.T) {
	const rate = 30
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1}, nil, func(d *loadDriver) {
		d.offerLoad(rate, 2*time.Second)
		defer applyFault(d.listLineageOf(d.nodes[1]), func(n *node) { n.evidenceDelay = 2 * time.Second }, func(n *node) { n.evidenceDelay = 0 })()
		d.offerLoad(rate, 4*time.Second)
		d.requireService(d.offerLoad(rate, 8*time.Second), minGoodput*rate, 5*time.Second)
	})
}
