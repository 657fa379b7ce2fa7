package justification

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"sort"
	"strings"
	"sync"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/tidwall/gjson"
)

// convertValue converts validated JSON to a CEL value. Numbers become doubles, but large ones only with roundsNumbers.
func convertValue(value gjson.Result, roundsNumbers bool) ref.Val {
	switch value.Type {
	case gjson.String:
		return types.String(value.Str)
	case gjson.Number:
		if math.Abs(value.Num) > maxExactInteger && !roundsNumbers {
			return convertLargeNumber(value)
		}
		return types.Double(value.Num)
	case gjson.True, gjson.False:
		return types.Bool(value.Type == gjson.True)
	case gjson.Null:
		return types.NullValue
	}
	if value.IsObject() {
		return &jsonObject{text: value.Raw, roundsNumbers: roundsNumbers}
	}
	var elements []ref.Val
	value.ForEach(func(_, element gjson.Result) bool {
		elements = append(elements, convertValue(element, roundsNumbers))
		return true
	})
	return types.NewRefValList(types.DefaultTypeAdapter, elements)
}

// jsonObject is a CEL map over the text of a validated JSON object. It splits the text into members on first use
// and converts each at its first selection. It iterates in key order, so evaluation is deterministic.
type jsonObject struct {
	text          string
	roundsNumbers bool
	once          sync.Once
	members       []jsonMember // Sorted by key.
	// mutex guards keys and the value of each member.
	mutex sync.Mutex
	keys  traits.Lister
}

const typicalMemberCount = 8

type jsonMember struct {
	key   string
	text  string
	value ref.Val
}

var _ traits.Mapper = (*jsonObject)(nil)

func (o *jsonObject) listMembers() []jsonMember {
	o.once.Do(func() {
		o.members = make([]jsonMember, 0, typicalMemberCount)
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
	index := o.findMember(string(name))
	if index < 0 {
		return nil, false
	}
	return o.convertMember(index), true
}

// findMember returns the index of a member, or -1.
func (o *jsonObject) findMember(name string) int {
	const maxScannedCount = 16
	members := o.listMembers()
	if len(members) > maxScannedCount {
		if index, isFound := sort.Find(len(members), func(index int) int { return strings.Compare(name, members[index].key) }); isFound {
			return index
		}
		return -1
	}
	for index := range members {
		if members[index].key == name {
			return index
		}
	}
	return -1
}

func (o *jsonObject) convertMember(index int) ref.Val {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	member := &o.members[index]
	if member.value == nil {
		member.value = convertValue(gjson.Parse(member.text), o.roundsNumbers)
	}
	return member.value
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
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.keys == nil {
		var keys []string
		for _, member := range o.listMembers() {
			keys = append(keys, member.key)
		}
		o.keys = types.NewStringList(types.DefaultTypeAdapter, keys)
	}
	return o.keys.Iterator()
}

// Equal compares by value: member order, white space and the notation of numbers and strings do not matter.
func (o *jsonObject) Equal(other ref.Val) ref.Val {
	object, isObject := other.(*jsonObject)
	if !isObject {
		return types.False
	}
	if o.text == object.text {
		return types.True
	}
	members, others := o.listMembers(), object.listMembers()
	isEqual := len(members) == len(others)
	for index := 0; isEqual && index < len(members); index++ {
		isEqual = members[index].key == others[index].key && o.convertMember(index).Equal(object.convertMember(index)) == types.True
	}
	return types.Bool(isEqual)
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
