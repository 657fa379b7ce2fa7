package calibration

import (
	"fmt"
	"strconv"
	"strings"
)

// addMinDistance keeps the smallest min_distance of a domain's rows: the share of their words in which the collector required cases to differ.
func (v *Votes) addMinDistance(source row) error {
	domain, cell := source.cells[columnDomain], source.cells[columnMinDistance]
	if cell == "" {
		return nil
	}
	distance, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	if isShare := 0 <= distance && distance <= 1; err != nil || !isShare {
		return fmt.Errorf("min_distance is %q, expected a number from 0 to 1", cell)
	}
	if v.minDistancesByDomain == nil {
		v.minDistancesByDomain = map[string]float64{}
	}
	if previous, isSet := v.minDistancesByDomain[domain]; !isSet || distance < previous {
		v.minDistancesByDomain[domain] = distance
	}
	return nil
}

// describeMinDistance returns the suffix of a profile's provenance. The risk bound assumes independent cases, so signers must see it.
func (v *Votes) describeMinDistance(domain string) string {
	switch distance, isSet := v.minDistancesByDomain[domain]; {
	case !isSet:
		return ""
	case distance == 0:
		return "; --min-distance 0 counted near-duplicates as independent cases"
	default:
		return fmt.Sprintf("; --min-distance %g", distance)
	}
}
