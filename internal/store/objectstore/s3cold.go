package objectstore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultColdScrubDays makes the retrieval fees of GLACIER_IR about 60% of its price for storage.
	DefaultColdScrubDays = 365
	// MaxColdDays bounds ColdAfterDays and ColdScrubDays.
	MaxColdDays = 3650
	// tieringClass can take an object offline that nothing has read for 90 days. The usual scrub prevents that.
	tieringClass, tieringIdleDays = "INTELLIGENT_TIERING", 90
	// shardPrefixEnd ends the prefix PREFIX/LOG/0, which only the directories of segments have.
	shardPrefixEnd = "/0"
)

// feeStorageClasses are the knownStorageClasses that charge for each byte that is read.
var feeStorageClasses = []string{"STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", "NEARLINE", "COLDLINE", "ARCHIVE"}

// GetColdSchedule returns zeros if no shard becomes cold. c may be nil.
func (c *S3Config) GetColdSchedule() (coldAge, scrubInterval time.Duration) {
	const day = 24 * time.Hour
	if c == nil || c.ColdAfterDays == 0 {
		return 0, 0
	}
	return time.Duration(c.ColdAfterDays) * day, time.Duration(cmp.Or(c.ColdScrubDays, DefaultColdScrubDays)) * day
}

func (c S3Config) checkColdOptions() error {
	switch {
	case c.ColdAfterDays < 0 || c.ColdAfterDays > MaxColdDays:
		return fmt.Errorf("cold_after_days is %d, expected 1 to %d", c.ColdAfterDays, MaxColdDays)
	case c.ColdScrubDays < 0 || c.ColdScrubDays > MaxColdDays:
		return fmt.Errorf("cold_scrub_days is %d, expected 1 to %d", c.ColdScrubDays, MaxColdDays)
	case c.ColdScrubDays > 0 && c.ColdAfterDays == 0:
		return fmt.Errorf("cold_scrub_days is %d, expected cold_after_days with it", c.ColdScrubDays)
	case c.mayGoOffline(strings.ToUpper(c.StorageClass)):
		return fmt.Errorf("storage_class is %q, %s", c.StorageClass, tieringProblem)
	}
	return nil
}

const tieringProblem = "which can take the objects offline that the scrub omits; remove cold_after_days"

func (c S3Config) mayGoOffline(class string) bool {
	return class == tieringClass && c.ColdAfterDays > 0 &&
		c.ColdAfterDays+cmp.Or(c.ColdScrubDays, DefaultColdScrubDays) >= tieringIdleDays
}

// checkTransitions compares the cold options with the rules that apply to the objects.
func (c S3Config) checkTransitions(rules []lifecycleRule) (problems []SettingsProblem) {
	addProblem := func(losesData bool, format string, values ...any) {
		problems = append(problems, SettingsProblem{fmt.Sprintf(format, values...), losesData})
	}
	hasColdClass := slices.Contains(feeStorageClasses, strings.ToUpper(c.StorageClass))
	for _, rule := range rules {
		for _, transition := range rule.Transition {
			class := normalizeClass(transition.StorageClass)
			hasColdClass = true
			switch {
			case c.mayGoOffline(class):
				addProblem(true, "lifecycle rule %q moves objects to %s, %s", rule.ID, class, tieringProblem)
			case !slices.Contains(feeStorageClasses, class):
			case c.ColdAfterDays == 0 || c.ColdAfterDays > max(transition.Days, 1):
				addProblem(false, "lifecycle rule %q moves objects to %s after %d days, and the scrub then pays for "+
					"frequent reads of them; set cold_after_days = %d", rule.ID, class, transition.Days,
					max(transition.Days, 1))
			case !strings.HasSuffix(rule.getPrefix(), shardPrefixEnd):
				addProblem(false, "lifecycle rule %q also moves the search index to %s, "+
					"so each lookup pays for its reads; use the prefix PREFIX/LOG%s", rule.ID, class, shardPrefixEnd)
			}
		}
	}
	if c.ColdAfterDays > 0 && !hasColdClass {
		addProblem(false, "cold_after_days is %d, but no lifecycle rule moves shards to another storage class, "+
			"so they are only scrubbed less often", c.ColdAfterDays)
	}
	return problems
}
