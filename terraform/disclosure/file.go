// Package disclosure reads the file in which the author of a configuration lists what may enter the log, and formats
// the lines that the file lacks. It knows nothing about plans.
//
// The file is TOML. Each table has an address as its name, and can occur repeatedly, so that lines can be appended:
//
//	[['aws_sns_topic.alerts']]
//	'new.name' = ['alerts', 'alerts-*']
//
// Addresses, attributes and values are patterns: * matches any text, ? one character, and \ escapes the next one.
package disclosure

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/tidwall/match"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// DefaultName is the name under which the commands look for the file.
const DefaultName = "declog-disclosure.toml"

const maxFileBytes = 64 << 20

// Item is one text that would enter the log.
type Item struct{ Attribute, Value string }

// File is a parsed disclosure file. It is safe for concurrent use.
//
// Invariant: an item is permitted only if one line matches its address, attribute and value. A nil File therefore
// permits nothing, so a program that forgets to read the file logs nothing.
type File struct {
	// tables is indexed by the pattern of the address.
	tables map[string]*table
	// wildcardTables are those whose address has a wildcard.
	wildcardTables []*table
}

// table has the lines of all tables with one address.
type table struct {
	address string
	lines   map[Item]bool
	// wildcardLines are those of lines whose attribute or value has a wildcard.
	wildcardLines []Item
}

// ReadFile is Parse for the file at path.
func ReadFile(path string) (*File, error) {
	content, err := textfile.ReadBytes(path, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read the disclosure file: %w", err)
	}
	return Parse(path, content)
}

// Parse takes the file's content in UTF-8 or UTF-16. Its errors begin with name and a line number.
//
// It uses the library's parser without its decoder, whose search for repeated keys takes quadratic time: 2.3 s for
// 10,000 tables. A repeated key, as after a merge of two branches, is therefore no error, and adds its values.
func Parse(name string, content []byte) (*File, error) {
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(content)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	var parser unstable.Parser
	wrapError := func(location unstable.Range, err error) error {
		return fmt.Errorf("%s:%d: %w", name, parser.Shape(location).Start.Line, err)
	}
	file := &File{tables: map[string]*table{}}
	var current *table
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		key, location := readKey(expression)
		switch {
		case expression.Kind != unstable.KeyValue:
			current = file.addTable(key)
		case current == nil:
			return nil, wrapError(location, fmt.Errorf("attribute %q precedes the first address; expected a line such as "+
				"[['aws_sns_topic.alerts']] before it", key))
		default:
			if err := current.addLines(key, expression.Value()); err != nil {
				return nil, wrapError(location, err)
			}
		}
	}
	if invalid, isInvalid := errors.AsType[*unstable.ParserError](parser.Error()); isInvalid {
		return nil, wrapError(parser.Range(invalid.Highlight), invalid)
	} else if parser.Error() != nil {
		return nil, fmt.Errorf("%s: %w", name, parser.Error())
	}
	return file, nil
}

// readKey joins the parts of a dotted key, so that new.name equals 'new.name'.
func readKey(expression *unstable.Node) (key string, location unstable.Range) {
	var parts []string
	for iterator := expression.Key(); iterator.Next(); {
		parts, location = append(parts, string(iterator.Node().Data)), iterator.Node().Raw
	}
	return normalizePattern(strings.Join(parts, ".")), location
}

func (f *File) addTable(address string) *table {
	if f.tables[address] == nil {
		f.tables[address] = &table{address: address, lines: map[Item]bool{}}
		if hasWildcard(address) {
			f.wildcardTables = append(f.wildcardTables, f.tables[address])
		}
	}
	return f.tables[address]
}

// addLines adds each scalar in value. A number, boolean or date stands for its text.
func (t *table) addLines(attribute string, value *unstable.Node) error {
	if value.Kind == unstable.InlineTable {
		return fmt.Errorf("attribute %q has a table; expected a string or an array of strings", attribute)
	}
	if value.Kind == unstable.Array {
		for elements := value.Children(); elements.Next(); {
			if err := t.addLines(attribute, elements.Node()); err != nil {
				return err
			}
		}
		return nil
	}
	line := Item{attribute, normalizePattern(string(value.Data))}
	if !t.lines[line] && (hasWildcard(line.Attribute) || hasWildcard(line.Value)) {
		t.wildcardLines = append(t.wildcardLines, line)
	}
	t.lines[line] = true
	return nil
}

// Section is the part of a file that applies to one address.
type Section struct{ tables []*table }

// SelectAddress returns the lines whose address matches address.
func (f *File) SelectAddress(address string) (section Section) {
	if f == nil {
		return section
	}
	if exact := f.tables[escapeText(address)]; exact != nil {
		section.tables = append(section.tables, exact)
	}
	for _, candidate := range f.wildcardTables {
		if match.Match(address, candidate.address) {
			section.tables = append(section.tables, candidate)
		}
	}
	return section
}

// PermitsItem reports whether a line matches item.
func (s Section) PermitsItem(item Item) bool {
	exact := Item{escapeText(item.Attribute), escapeText(item.Value)}
	return slices.ContainsFunc(s.tables, func(t *table) bool {
		return t.lines[exact] || slices.ContainsFunc(t.wildcardLines, func(line Item) bool {
			return match.Match(item.Attribute, line.Attribute) && match.Match(item.Value, line.Value)
		})
	})
}

// HasAttribute reports whether a line permits any value of attribute, or of one of its members.
func (s Section) HasAttribute(attribute string) bool {
	for _, t := range s.tables {
		for line := range t.lines {
			if match.Match(attribute, line.Attribute) || strings.HasPrefix(line.Attribute, escapeText(attribute)+".") {
				return true
			}
		}
	}
	return false
}

// ContainsText reports whether isMatch accepts a value or the instance keys of an address, as the file spells them.
func (s Section) ContainsText(isMatch func(text string) bool) bool {
	for _, t := range s.tables {
		if _, keys, hasKeys := strings.Cut(t.address, "["); hasKeys && isMatch(unescapePattern(keys)) {
			return true
		}
		for line := range t.lines {
			if isMatch(unescapePattern(line.Value)) {
				return true
			}
		}
	}
	return false
}
