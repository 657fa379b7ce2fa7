package secrets

import (
	"encoding/base32"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestCredentialIsFoundInEachDumpFormat(t *testing.T) {
	formatReversed := func(group []byte) string {
		group = slices.Clone(group)
		slices.Reverse(group)
		return " " + hex.EncodeToString(group)
	}
	for name, format := range map[string]struct {
		address     string
		groupBytes  int
		formatGroup func([]byte) string
	}{
		"hexdump":             {"%07x", 2, formatReversed},
		"od -tx4":             {"%07o", 4, formatReversed},
		"od -tx1 in a CI log": {"2026-03-01 10:00:00 step 12 %06x", 1, formatReversed},
		"xxd -g4":             {"%08x:", 4, func(group []byte) string { return fmt.Sprintf(" %x", group) }},
		"xxd -i":              {"/* %d */", 1, func(group []byte) string { return fmt.Sprintf(" %#x,", group) }},
		"od -c":               {"%07o", 1, func(group []byte) string { return fmt.Sprintf("%4s", strings.ReplaceAll(string(group), "\n", `\n`)) }},
	} {
		for prefix, isSecret := range map[string]bool{"ghp_": true, "run_": false} {
			for paddingLength := range 16 {
				var dump strings.Builder
				for index, group := range slices.Collect(slices.Chunk([]byte(strings.Repeat(" ", paddingLength)+generateToken(prefix, alphanumerics, 36)), format.groupBytes)) {
					if offset := index * format.groupBytes; offset%16 == 0 {
						fmt.Fprintf(&dump, "\n"+format.address, offset)
					}
					dump.WriteString(format.formatGroup(group))
				}
				if err := ScanContent([]byte(dump.String())); (err != nil) != isSecret {
					t.Errorf("%s: result is %v, expected a finding: %t%s", name, err, isSecret, dump.String())
					break
				}
			}
		}
	}
	checkFindings(t, true, strings.ToLower(base32.StdEncoding.EncodeToString([]byte(generateToken("ghp_", alphanumerics, 36)))))
}
