package disclosure

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const maxLineColumns = 120

// Line is a line that a file lacks.
type Line struct {
	Address string
	Item
	// IsPattern is set if Attribute and Value are patterns. Otherwise the line permits only their text.
	IsPattern bool
	// IsWithheld is set if the line must not be printed. It then has no Value, and becomes a comment.
	IsWithheld bool
	// Warning is empty, or a reason to review the line closely.
	Warning string
	// AddressWarning is the Warning of Address.
	AddressWarning string
}

// MissingLinesError means that something would enter the log that the file does not permit.
// Its message quotes no value and no address.
type MissingLinesError struct{ Lines []Line }

func (e *MissingLinesError) Error() string {
	return fmt.Sprintf("the disclosure file does not permit %d of the values that would enter the log", len(e.Lines))
}

// FormatLines returns the TOML text that, appended to a file, permits each line that is not withheld.
// Addresses keep the order of their first line.
func FormatLines(lines []Line) string {
	var addresses []string
	linesByAddress := map[string][]Line{}
	for _, line := range lines {
		if linesByAddress[line.Address] == nil {
			addresses = append(addresses, line.Address)
		}
		if !line.IsPattern {
			line.Item = Item{escapeText(line.Attribute), escapeText(line.Value)}
		}
		linesByAddress[line.Address] = append(linesByAddress[line.Address], line)
	}
	var text strings.Builder
	for _, address := range addresses {
		remaining := linesByAddress[address]
		// The first line break also ends a file whose last line has none.
		fmt.Fprintf(&text, "\n[[%s]]%s\n", quoteText(escapeText(address)),
			formatComment(" # Warning: ", remaining[0].AddressWarning))
		slices.SortFunc(remaining, func(a, b Line) int {
			return cmp.Or(cmp.Compare(a.Attribute, b.Attribute), cmp.Compare(a.Warning, b.Warning),
				cmp.Compare(a.Value, b.Value))
		})
		for remaining = slices.Compact(remaining); len(remaining) > 0; {
			count := 1
			for count < len(remaining) && remaining[count].Attribute == remaining[0].Attribute {
				count++
			}
			writeAttribute(&text, remaining[:count])
			remaining = remaining[count:]
		}
	}
	return text.String()
}

// writeAttribute takes the lines of one attribute, of which those without a warning come first.
func writeAttribute(text *strings.Builder, lines []Line) {
	key := lines[0].Attribute
	if key == "" || strings.Trim(key, "abcdefghijklmnopqrstuvwxyz_") != "" {
		key = quoteText(key)
	}
	var values, comments []string
	for _, line := range lines {
		if line.IsWithheld {
			fmt.Fprintf(text, "# %s: a value is withheld%s\n", key, formatComment(", because ", line.Warning))
			continue
		}
		values = append(values, quoteText(line.Value))
		comments = append(comments, formatComment(" # Warning: ", line.Warning))
	}
	list := fmt.Sprintf("%s = [%s]", key, strings.Join(values, ", "))
	switch {
	case len(values) == 0:
	case len(values) == 1:
		fmt.Fprintf(text, "%s = %s%s\n", key, values[0], comments[0])
	case len(list) <= maxLineColumns && comments[len(comments)-1] == "":
		fmt.Fprintln(text, list)
	default:
		fmt.Fprintf(text, "%s = [", key)
		column := maxLineColumns
		for index, value := range values {
			if column += len(value) + len(", "); column > maxLineColumns || comments[index] != "" {
				text.WriteString("\n ")
				column = len(value) + len("  ,")
			}
			fmt.Fprintf(text, " %s,%s", value, comments[index])
		}
		text.WriteString("\n]\n")
	}
}

func formatComment(prefix, warning string) string {
	if warning == "" {
		return ""
	}
	return prefix + escapeUnprintable(warning)
}

// quoteText returns a TOML string. Unlike the encoder of the TOML library, it escapes every character that could
// control a terminal or hide text from a reviewer.
func quoteText(text string) string {
	if !strings.Contains(text, "'") && escapeUnprintable(text) == text {
		return "'" + text + "'"
	}
	return `"` + escapeUnprintable(strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(text)) + `"`
}

func escapeUnprintable(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			fmt.Fprintf(&escaped, `\U%08X`, character)
		}
	}
	return escaped.String()
}
