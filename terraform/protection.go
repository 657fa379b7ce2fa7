package terraform

import (
	"maps"
	"strings"
)

const negatedAction = `(not?|non|never|don ?t|prevent|deny|\bun) ?(delet|destroy|remov|terminat|purg|touch)`

// These patterns match the result of splitWords.
var (
	protectionTag = compileLazily(`(\b|\bon|legal|litigation|compliance|audit)hold|retain|retention|protect|preserv|immutable|freez|frozen|` +
		`\b(keep(forever)?|lock(ed)?|worm|permanent|persist(ent)?|forever)\b|` + negatedAction)
	// negatedPermissionTag matches the keys, such as do-not-delete, for which a negative value permits the deletion.
	negatedPermissionTag = compileLazily(`ion ?protect|delete ?protect|` + negatedAction)
	// permissionTag matches the keys of tags that protect the data if their value is negative or a prohibition.
	permissionTag  = compileLazily(`delet|destroy|remov|terminat|purg|prun|clean ?up|disposable|ephemeral|temporary|expir`)
	negativeTag    = compileLazily(`^(false|no?|none|off|0|disabled?|released|lifted|ended|inactive|removed)$`)
	prohibitionTag = compileLazily(`\b(never|not|den(y|ied)|forbid(den)?|prohibit(ed)?|block(ed)?|prevent(ed)?|disallow(ed)?)\b`)
)

var (
	wordBoundary  = compileLazily(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z])`)
	wordSeparator = compileLazily(`[^\pL\pN]+`)
)

// splitWords converts KeepForever, keep_forever and keep-forever to "keep forever".
func splitWords(text string) string {
	text = wordBoundary().ReplaceAllString(text, "$1$3 $2$4")
	return strings.TrimSpace(strings.ToLower(wordSeparator().ReplaceAllString(text, " ")))
}

// isProtectionTag reports whether a tag may forbid the deletion or any change of its resource.
func isProtectionTag(key string, value any) bool {
	text, isText := value.(string)
	keyWords, valueWords := splitWords(key)+" "+splitWords(strings.ToLower(key)), splitWords(text)
	if negativeTag().MatchString(valueWords) {
		return permissionTag().MatchString(keyWords) && !negatedPermissionTag().MatchString(keyWords)
	}
	return !isText || protectionTag().MatchString(keyWords+" "+valueWords) || permissionTag().MatchString(keyWords) && prohibitionTag().MatchString(valueWords)
}

// tagContainers are the values of name for which readTags can find tags.
var tagContainers = []string{"tags", "tags_all", "tag", "labels", "effective_labels", ""}

// readTags returns the tags in the attribute name: a map, or blocks with key and value. If name is empty,
// values is such a block, as a resource like aws_ec2_tag is.
func readTags(values any, name string) attributes {
	tags := attributes{}
	if key, isTag := findValue(values, "key").(string); name == "" && isTag && findValue(values, "value") != nil {
		tags[key] = findValue(values, "value")
	}
	switch value := findValue(values, name).(type) {
	case attributes:
		return value
	case []any:
		for _, block := range value {
			maps.Copy(tags, readTags(block, ""))
		}
	}
	return tags
}
