package objectstore

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestInvalidColdOptionIsNamed(t *testing.T) {
	t.Parallel()
	for expected, config := range map[string]S3Config{
		"cold_after_days is -1":            {ColdAfterDays: -1},
		"cold_scrub_days is 4000":          {ColdAfterDays: 7, ColdScrubDays: 4000},
		"expected cold_after_days with it": {ColdScrubDays: 100},
		"can take the objects offline":     {ColdAfterDays: 7, StorageClass: "intelligent_tiering"},
	} {
		require.ErrorContains(t, config.checkOptions(), expected)
	}
}

func TestTransitionsAreComparedWithTheColdOptions(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		config                  S3Config
		prefix, class, expected string
		losesData               bool
	}{
		{S3Config{ColdAfterDays: 7}, "p/log/0", "GLACIER_IR", "", false},
		{S3Config{}, "p/log/0", "GLACIER_IR", "set cold_after_days = 7", false},
		{S3Config{ColdAfterDays: 30}, "p/log/0", "GLACIER_IR", "set cold_after_days = 7", false},
		{S3Config{ColdAfterDays: 7}, "p/", "GLACIER_IR", "also moves the search index", false},
		{S3Config{ColdAfterDays: 7}, "p/log/0", "INTELLIGENT_TIERING", "can take the objects offline", true},
		{S3Config{ColdAfterDays: 7, ColdScrubDays: 60}, "p/log/0", "INTELLIGENT_TIERING", "", false},
		{S3Config{}, "p/log/0", "INTELLIGENT_TIERING", "", false},
		{S3Config{ColdAfterDays: 7}, "", "", "no lifecycle rule moves shards", false},
		{S3Config{ColdAfterDays: 1, StorageClass: "GLACIER_IR"}, "", "", "", false},
	} {
		var rule lifecycleRule
		if test.class != "" {
			require.NoError(t, xml.Unmarshal(fmt.Appendf(nil, "<Rule><Filter><Prefix>%s</Prefix></Filter><Transition>"+
				"<Days>7</Days><StorageClass>%s</StorageClass></Transition></Rule>", test.prefix, test.class), &rule))
		}
		problems := test.config.checkTransitions([]lifecycleRule{rule})
		if len(problems) != min(len(test.expected), 1) || !strings.Contains(fmt.Sprint(problems), test.expected) ||
			len(problems) > 0 && problems[0].LosesData != test.losesData {
			t.Errorf("the problems are %v, expected those of %+v", problems, test)
		}
	}
}
