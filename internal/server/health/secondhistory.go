package health

import "fmt"

// describeSecondHistory counts the validators that have a proof of a second history, whether they are ready or not.
func (c *Cluster) describeSecondHistory() (reportCount int, description string) {
	var proof string
	for _, endpoint := range c.Endpoints {
		if reported := endpoint.Status.GetSecondHistory(); reported != "" {
			reportCount, proof = reportCount+1, reported
		}
	}
	return reportCount, fmt.Sprintf("%d validators have a proof of a second history: %q; next step: stop the clients, and run `declog audit --receipt` with their latest receipts (docs/operations/backup.md)",
		reportCount, proof)
}
