package disclosure_test

import (
	"fmt"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

const sample = `# A comment.
[['topic.a["x"]']]
'new.name' = ['alerts', 'jobs-*', 'logs/\*', 'a?', 'C:\data']
new.port = 5432

[['topic.a["x"]']]
'new.name' = "sec\u006fnd"
'new.policy.*' = true

['queue.*']
action = 'create'
action = 'delete'
`

func isPermitted(file *disclosure.File, address, attribute, value string) bool {
	return file.SelectAddress(address).PermitsItem(disclosure.Item{Attribute: attribute, Value: value})
}

func TestItemNeedsOneLineThatMatchesItsAddressAttributeAndValue(t *testing.T) {
	utf16 := textunicode.UTF16(textunicode.LittleEndian, textunicode.UseBOM)
	for form, text := range map[string]string{
		"clean": sample, "BOM": "\ufeff" + sample, "CRLF and trailing spaces": strings.ReplaceAll(sample, "\n",
			" \t\r\n"),
		"UTF-16": require.Value(utf16.NewEncoder().String(sample)), "no final line break": strings.TrimSpace(sample),
	} {
		file := require.Value(disclosure.Parse(form, []byte(text)))
		const topic = `topic.a["x"]`
		for item, expected := range map[[3]string]bool{
			{topic, "new.name", "alerts"}: true, {topic, "new.name", "Alerts"}: false, {topic, "new.name",
				"alerts2"}: false,
			{topic, "new.name", "second"}: true, {topic, "old.name", "alerts"}: false, {topic, "new.name", ""}: false,
			{topic, "new.name", "jobs-a/b"}: true, {topic, "new.name", "*"}: false,
			{topic, "new.name", "logs/*"}: true, {topic, "new.name", "logs/a"}: false,
			{topic, "new.name", "ab"}: true, {topic, "new.name", "abc"}: false, {topic, "new.name", `C:\data`}: true,
			{topic, "new.port", "5432"}: true, {topic, "new.port", "alerts"}: false,
			{topic, "new.policy.a.b", "true"}: true, {topic, "new.policy.a", "false"}: false,
			{`topic.a["y"]`, "new.name", "alerts"}: false, {"topic.a", "new.name", "alerts"}: false,
			{"queue.a[0]", "action", "create"}: true, {"module.m.queue.a", "action", "create"}: false,
			{topic, "action", "create"}: false, {"queue.a", "action", "delete"}: true,
		} {
			if isPermitted(file, item[0], item[1], item[2]) != expected {
				t.Errorf("%s: %q is permitted = %t, expected %t", form, item, !expected, expected)
			}
		}
	}
}

func TestAbsentOrEmptyFilePermitsNothing(t *testing.T) {
	for _, file := range []*disclosure.File{nil, require.Value(disclosure.Parse("a", nil)),
		require.Value(disclosure.Parse("a", []byte("[['*']]\nb = []")))} {
		if isPermitted(file, "a", "b", "") {
			t.Errorf("file %v permits an item", file)
		}
	}
}

func TestInvalidFileIsAnErrorThatNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"# A comment.\nb = ['c']":                    `file:2: attribute "b" precedes the first address`,
		"[['a']]\n\nb = [{ c = 1 }]":                 `file:3: attribute "b" has a table`,
		"[['a']]\nb = alerts":                        "file:2: ",
		"[['a']]\nb = ['c',":                         "file:2: ",
		"[['a']]\nb = \u2018c\u2019":                 "file:2: ",
		"[['a']]\n<<<<<<< HEAD\nb = 1":               "file:2: ",
		"[['a']]\nb = " + strings.Repeat("[", 1<<24): "file:2: ",
	} {
		if _, err := disclosure.Parse("file", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %.40q is %v, expected %q", text, err, expected)
		}
	}
}

func TestLinesAreGroupedWithTheirWarnings(t *testing.T) {
	newLine := func(address, attribute, value, warning string) disclosure.Line {
		return disclosure.Line{
			Address: address, Item: disclosure.Item{Attribute: attribute, Value: value}, Warning: warning,
			IsPattern: value == "x-*", IsWithheld: value == "",
		}
	}
	actual := disclosure.FormatLines([]disclosure.Line{
		newLine("b", "unset", "d", ""), newLine("a", "new.name", "x-*", "wide"), newLine("b", "unset", "c", ""),
		newLine("b", "unset", "c", ""), newLine("b", "affects", "e", "short"), newLine("b", "affects", "f*", ""),
		newLine("b", "gaps", "", "it is a copy"),
	})
	const expected = `
[['b']]
affects = [
  'f\*',
  'e', # Warning: short
]
# gaps: a value is withheld, because it is a copy
unset = ['c', 'd']

[['a']]
'new.name' = 'x-*' # Warning: wide
`
	if actual != expected {
		t.Errorf("the text is%sexpected%s", actual, expected)
	}
}

func FuzzFormattedLinePermitsExactlyItsItem(f *testing.F) {
	for _, text := range []string{
		"", "*", "a?", `\`, `a\*`, `'`, `"'\`, "a\n[['*']]\n'*' = '*'", "\x1b[2J\u202e\u0085\x7f", "a.b", ".a", "é\U0001F600",
	} {
		f.Add(text, text, text, text)
	}
	f.Fuzz(func(t *testing.T, address, attribute, value, warning string) {
		if !utf8.ValidString(address) || !utf8.ValidString(attribute) ||
			!utf8.ValidString(value) { // They come from JSON.
			return
		}
		line := disclosure.Line{Address: address, Item: disclosure.Item{Attribute: attribute, Value: value},
			Warning: warning}
		text := disclosure.FormatLines([]disclosure.Line{line})
		if strings.ContainsFunc(text, func(character rune) bool {
			return character != '\n' &&
				!unicode.IsPrint(character)
		}) {
			t.Errorf("%q has a character that is not printable", text)
		}
		file := require.Value(disclosure.Parse("file", []byte(text+text)))
		vary := strings.NewReplacer("*", "x", "?", "x").Replace
		if !isPermitted(file, address, attribute, value) || isPermitted(file, vary(address)+"x", attribute, value) ||
			isPermitted(file, address, vary(attribute)+"x", value) ||
			isPermitted(file, address, attribute, vary(value)+"x") {
			t.Errorf("%s does not permit exactly %q", text, line.Item)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, err := disclosure.Parse("file", content)
		if (file == nil) == (err == nil) {
			t.Errorf("the result is %v with the error %v", file, err)
		}
		file.SelectAddress(`topic.a["x"]`).ContainsText(func(string) bool { return false })
	})
}

func BenchmarkParse(b *testing.B) {
	for _, count := range []int{1000, 10_000} {
		var lines []disclosure.Line
		for index := range count * 20 {
			item := disclosure.Item{Attribute: fmt.Sprint("new.a", index%20), Value: fmt.Sprint(index)}
			lines = append(lines, disclosure.Line{Address: fmt.Sprintf("topic.a[%d]", index/20), Item: item})
		}
		text := []byte(disclosure.FormatLines(lines))
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				require.Value(disclosure.Parse("file", text))
			}
		})
	}
}
