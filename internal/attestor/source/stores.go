package source

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

// StoreConfig names a store: a set of resources of which a deletion of one can remove the data of another.
type StoreConfig struct {
	ID string `toml:"id"`
	// Resources holds all names of the store. Each element is a name, which includes NAME/..., or a prefix and "*".
	Resources []string `toml:"resources"`
}

// storeIDSyntax is within that of the deletion policy, which gives an ID only one spelling.
var storeIDSyntax = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// storeTable assigns names to stores.
//
// No name is in two stores, and a store that has a name has everything below that name. So a location that continues
// the name of a resource with "/" is always in the resource's store, whatever the operators list.
type storeTable []storePattern

type storePattern struct {
	storeID, text string
	// prefix begins the result of terminateName for every name that the pattern covers.
	prefix string
}

// terminateName returns name with exactly one final slash.
func terminateName(name string) string { return strings.TrimRight(name, "/") + "/" }

func openStores(configs []StoreConfig) (table storeTable, err error) {
	for index, config := range configs {
		if table, err = table.appendStore(config); err != nil {
			return nil, fmt.Errorf("[[store]] number %d: %w", index+1, err)
		}
	}
	return table, nil
}

func (t storeTable) appendStore(config StoreConfig) (storeTable, error) {
	switch {
	case !storeIDSyntax.MatchString(config.ID):
		return nil, fmt.Errorf(`id is %q, expected 1 to 64 lowercase letters, digits, ".", "_" or "-"`, config.ID)
	case slices.ContainsFunc(t, func(other storePattern) bool { return other.storeID == config.ID }):
		return nil, fmt.Errorf("id %q is repeated; list all names of a store in one table", config.ID)
	case len(config.Resources) == 0:
		return nil, errors.New(`resources is required, such as ["bucket/orders"]`)
	}
	if err := checkPatterns(config.Resources); err != nil {
		return nil, err
	}
	for _, text := range config.Resources {
		prefix, isPrefix := strings.CutSuffix(text, "*")
		if !isPrefix {
			prefix = terminateName(text)
		}
		for _, other := range t {
			overlaps := strings.HasPrefix(prefix, other.prefix) || strings.HasPrefix(other.prefix, prefix)
			if overlaps && other.storeID != config.ID {
				return nil, fmt.Errorf("resources has %q, which overlaps %q of store %q; a resource is in one store",
					text, other.text, other.storeID)
			}
		}
		t = append(t, storePattern{storeID: config.ID, text: text, prefix: prefix})
	}
	return t, nil
}

// findStore returns the ID of the store that has name. member is the member of a record that needs it.
func (t storeTable) findStore(member, name string) (string, error) {
	if traversalPattern.MatchString(name) {
		return "", fmt.Errorf("%s is unknown, because %.200q has a dot segment or a control character", member, name)
	}
	for _, pattern := range t {
		if strings.HasPrefix(terminateName(name), pattern.prefix) {
			return pattern.storeID, nil
		}
	}
	return "", fmt.Errorf("%s is unknown, because %.200q is in no store; "+
		"add it to the resources of a [[store]] in the attestor's configuration", member, name)
}

// addStores returns the backup records with source_store, and with backup_store if they have a location.
// It leaves the records of other resources unchanged, because the attestation is bound to resource.
func (t storeTable) addStores(resource, sourceStore string, records []jsontext.Value) ([]jsontext.Value, error) {
	records = slices.Clone(records)
	for index, encoded := range records {
		if named := gjson.GetBytes(encoded, "resource"); named.Exists() && named.Str != resource {
			continue
		}
		var backupStore string
		var err error
		if location := gjson.GetBytes(encoded, "location").Str; location != "" {
			backupStore, err = t.findStore("backup_store", location)
		}
		if err == nil {
			encoded, err = addStoreMember(encoded, "backup_store", backupStore)
		}
		if err == nil {
			records[index], err = addStoreMember(encoded, "source_store", sourceStore)
		}
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// addStoreMember adds no member for an empty storeID. It keeps the bytes of the other members.
func addStoreMember(object jsontext.Value, member, storeID string) (jsontext.Value, error) {
	switch stated := gjson.GetBytes(object, member); {
	case stated.Exists() && stated.Str != storeID:
		return nil, fmt.Errorf("a record states %s %.100q, but the [[store]] tables give %q; omit that member",
			member, stated.String(), storeID)
	case stated.Exists() || storeID == "":
		return object, nil
	}
	members := strings.TrimSpace(strings.TrimSpace(string(object))[1:])
	if members != "}" {
		members = "," + members
	}
	return fmt.Appendf(nil, `{%q:%q%s`, member, storeID, members), nil
}

// attestsBackups reports whether a source of the configuration answers queries of kindBackup.
func (c Config) attestsBackups() bool {
	return slices.ContainsFunc(c.S3, func(s S3Config) bool { return s.Backup != "" }) ||
		slices.ContainsFunc(c.Commands, func(s CommandConfig) bool { return slices.Contains(s.Kinds, kindBackup) }) ||
		slices.ContainsFunc(c.HTTP, func(s HTTPConfig) bool { return slices.Contains(s.Kinds, kindBackup) })
}

// queryBackups is system.answerQuery for kindBackup. It reads nothing about a resource that is in no store.
func (t storeTable) queryBackups(ctx context.Context, system source, query Query) (Answer, error) {
	resource := query.Change.GetResource()
	sourceStore, err := t.findStore("source_store", resource)
	if err != nil {
		return Answer{}, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	answer, err := system.answerQuery(ctx, query)
	if err == nil {
		answer.Records, err = t.addStores(resource, sourceStore, answer.Records)
	}
	return answer, err
}
