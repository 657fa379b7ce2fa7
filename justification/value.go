package justification

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/tidwall/gjson"
)

// convertValue converts validated JSON to a CEL value. Numbers become doubles.
func convertValue(value gjson.Result) ref.Val {
	switch value.Type {
	case gjson.String:
		return types.String(value.Str)
	case gjson.Number:
		return types.Double(value.Num)
	case gjson.True, gjson.False:
		return types.Bool(value.Type == gjson.True)
	case gjson.Null:
		return types.NullValue
	}
	if value.IsObject() {
		return &jsonObject{text: value.Raw}
	}
	var elements []ref.Val
	value.ForEach(func(_, element gjson.Result) bool {
		elements = append(elements, convertValue(element))
		return true
	})
	return types.NewRefValList(types.DefaultTypeAdapter, elements)
}

// jsonObject is a CEL map over the text of a validated JSON object. It splits the text into members on first use
// and converts only those that an expression selects. It iterates in key order, so evaluation is deterministic.
type jsonObject struct {
	text    string
	once    sync.Once
	members []jsonMember // Sorted by key.
}

type jsonMember struct {
	key  string
	text string
}

var _ traits.Mapper = (*jsonObject)(nil)

func (o *jsonObject) listMembers() []jsonMember {
	o.once.Do(func() {
		o.members = make([]jsonMember, 0, 8)
		gjson.Result{Type: gjson.JSON, Raw: o.text}.ForEach(func(key, value gjson.Result) bool {
			o.members = append(o.members, jsonMember{key: key.Str, text: value.Raw})
			return true
		})
		slices.SortFunc(o.members, func(a, b jsonMember) int { return strings.Compare(a.key, b.key) })
	})
	return o.members
}

func (o *jsonObject) Find(key ref.Val) (ref.Val, bool) {
	name, isString := key.(types.String)
	if !isString {
		return nil, false
	}
	members := o.listMembers()
	index, isFound := slices.BinarySearchFunc(members, string(name), func(member jsonMember, name string) int {
		return strings.Compare(member.key, name)
	})
	if !isFound {
		return nil, false
	}
	return convertValue(gjson.Parse(members[index].text)), true
}

func (o *jsonObject) Get(key ref.Val) ref.Val {
	if value, isFound := o.Find(key); isFound {
		return value
	}
	return types.NewErr("no such key: %v", key)
}

func (o *jsonObject) Contains(key ref.Val) ref.Val {
	_, isFound := o.Find(key)
	return types.Bool(isFound)
}

func (o *jsonObject) Size() ref.Val { return types.Int(len(o.listMembers())) }

func (o *jsonObject) Iterator() traits.Iterator {
	var keys []string
	for _, member := range o.listMembers() {
		keys = append(keys, member.key)
	}
	return types.NewStringList(types.DefaultTypeAdapter, keys).Iterator()
}

// Equal compares by value: member order, white space and the notation of numbers and strings do not matter.
func (o *jsonObject) Equal(other ref.Val) ref.Val {
	object, isObject := other.(*jsonObject)
	if !isObject {
		return types.False
	}
	return types.Bool(o.text == object.text || slices.EqualFunc(o.listMembers(), object.listMembers(), func(a, b jsonMember) bool {
		return a.key == b.key && convertValue(gjson.Parse(a.text)).Equal(convertValue(gjson.Parse(b.text))) == types.True
	}))
}

func (o *jsonObject) Type() ref.Type { return types.MapType }

func (o *jsonObject) Value() any { return o.text }

func (o *jsonObject) ConvertToType(target ref.Type) ref.Val {
	switch target {
	case types.MapType:
		return o
	case types.TypeType:
		return types.MapType
	}
	return types.NewErr("cannot convert a JSON object to %s", target)
}

func (o *jsonObject) ConvertToNative(target reflect.Type) (any, error) {
	return nil, fmt.Errorf("cannot convert a JSON object to the Go type %v", target)
}
