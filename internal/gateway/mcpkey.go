package gateway

import (
	"maps"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// keyArgument carries the idempotency key of a client that can set only a tool's arguments. The upstream server does not get it.
const keyArgument = "declog_idempotency_key"

const keyArgumentDescription = `Omit this, unless an equal call got "declog: completed" and you intend to execute it once more. ` +
	`Then choose a value that you have never used, and keep that value in each retry.`

// addKeyArgument adds keyArgument to the input schema of each tool that is not read-only.
func (u *mcpUpstream) addKeyArgument(tools []*mcp.Tool) {
	for position, listed := range tools {
		if u.tools[listed.Name].isReadOnly {
			continue
		}
		original, _ := listed.InputSchema.(map[string]any)
		originalProperties, _ := original["properties"].(map[string]any)
		schema, properties := map[string]any{"type": "object"}, map[string]any{}
		maps.Copy(schema, original)
		maps.Copy(properties, originalProperties)
		schema["properties"], properties[keyArgument] = properties, map[string]any{"type": "string", "description": keyArgumentDescription}
		extended := *listed // The session's cache has the original.
		extended.InputSchema, tools[position] = schema, &extended
	}
}

// parseToolCall returns the arguments without keyArgument, and the call's own idempotency key or "".
func parseToolCall(parameters *mcp.CallToolParamsRaw) (input arguments, key string, err error) {
	if input, err = parseArguments(parameters.Arguments); err != nil {
		return input, "", err
	}
	if value, isSet := input.values[keyArgument]; isSet {
		var isString bool
		if key, isString = value.(string); !isString && value != nil { // Some models fill each optional argument with null or "".
			return input, "", newAnswer(statusInvalid, "the argument %s must be a string", keyArgument)
		} else if input, err = removeArgument(input, keyArgument); err != nil {
			return input, "", err
		}
	}
	if value, isSet := parameters.Meta[metaIdempotencyKey]; isSet {
		if key, _ = value.(string); key == "" {
			return input, "", newAnswer(statusInvalid, "_meta[%q] must be a string that is not empty", metaIdempotencyKey)
		}
	}
	return input, key, nil
}

func removeArgument(input arguments, name string) (arguments, error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(input.canonical, &members); err != nil {
		return input, err
	}
	delete(members, name)
	encoded, err := json.Marshal(members)
	if err != nil {
		return input, err
	}
	return parseArguments(encoded)
}
