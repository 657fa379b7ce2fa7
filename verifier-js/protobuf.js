// Reads protobuf JSON and produces the canonical encoding, from the schemas in proto/declog/v1.
import {readdirSync, readFileSync} from 'node:fs';

/**
 * A decoded message has every field of its schema: integers are bigint, bytes are Buffer, an enum is its name,
 * and a message or an optional field that is not set is null.
 * @typedef {Record<string, any>} Message
 * @typedef {{name: string, type: string, number: bigint, isRepeated: boolean, isOptional: boolean}} Field
 */

/** @type {Map<string, Field[]>} */
const messages = new Map();
/** @type {Map<string, Map<string, bigint>>} */
const enums = new Map();

const schemaDirectory = new URL('../proto/declog/v1/', import.meta.url);
for (const file of readdirSync(schemaDirectory).filter((name) => name.endsWith('.proto'))) {
  const schema = readFileSync(new URL(file, schemaDirectory), 'utf8').replace(/\/\/.*| \[.*\]/g, '');
  for (const [, kind, name, body] of schema.matchAll(/^(message|enum) (\w+) \{(\}|[^]*?^\})/gm)) {
    if (kind === 'enum') {
      enums.set(name, new Map([...body.matchAll(/(\w+) = (\d+);/g)].map(([, label, number]) => [label, BigInt(number)])));
      continue;
    }
    const fields = [...body.matchAll(/(repeated |optional )?(\w+) (\w+) = (\d+);/g)].map(([, modifier, type, fieldName, number]) => (
      {name: fieldName, type, number: BigInt(number), isRepeated: modifier === 'repeated ', isOptional: modifier === 'optional '}));
    messages.set(name, fields.sort((a, b) => Number(a.number - b.number)));
  }
}

/** @type {Record<string, (value: bigint) => bigint>} */
const truncateInteger = {
  uint32: (value) => BigInt.asUintN(32, value),
  uint64: (value) => BigInt.asUintN(64, value),
  int64: (value) => BigInt.asIntN(64, value),
};

/** @param {string} type */
function getFields(type) {
  const fields = messages.get(type);
  if (!fields) throw new Error(`the schema has no message ${type}`);
  return fields;
}

/**
 * Is JSON.parse, except that a duplicate member is an error.
 * @param {string} text
 */
export function parseJSON(text) {
  const value = JSON.parse(text);
  /** @type {Set<string>[]} */
  const openObjects = [];
  for (const [token, string, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g)) {
    if (token === '{') openObjects.push(new Set());
    if (token === '}') openObjects.pop();
    if (!colon) continue;
    const [names, name] = [openObjects[openObjects.length - 1], JSON.parse(string)];
    if (names.has(name)) throw new Error(`JSON object has the duplicate member ${string}`);
    names.add(name);
  }
  return value;
}

/**
 * Converts the result of JSON.parse. An unknown field or a value of the wrong type is an error.
 * @param {string} type
 * @param {any} json
 * @returns {Message}
 */
export function decodeMessage(type, json) {
  if (typeof json !== 'object' || json === null || Array.isArray(json)) throw new Error(`${type} is not a JSON object`);
  const unread = new Set(Object.keys(json));
  /** @type {Message} */
  const message = {};
  for (const field of getFields(type)) {
    const key = unread.has(field.name) ? field.name : field.name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
    const value = unread.delete(key) ? json[key] ?? null : null;
    const path = `${type}.${field.name}`;
    if (!field.isRepeated) {
      message[field.name] = value === null ? getDefaultValue(field) : decodeValue(field.type, value, path);
    } else if (value === null || Array.isArray(value)) {
      message[field.name] = (value ?? []).map((/** @type {unknown} */ element) => decodeValue(field.type, element, path));
    } else {
      throw new Error(`${path} is not an array`);
    }
  }
  if (unread.size > 0) throw new Error(`${type} has the unknown fields ${JSON.stringify([...unread])}`);
  return message;
}

/** @param {Field} field */
function getDefaultValue({type, isOptional}) {
  if (messages.has(type) || isOptional) return null;
  /** @type {Record<string, unknown>} */
  const defaults = {bool: false, string: '', bytes: Buffer.alloc(0)};
  return enums.get(type)?.keys().next().value ?? defaults[type] ?? 0n;
}

/**
 * @param {string} type
 * @param {unknown} value
 * @param {string} path
 */
function decodeValue(type, value, path) {
  if (messages.has(type)) return decodeMessage(type, value);
  const integer = parseInteger(value);
  for (const [label, number] of enums.get(type) ?? []) {
    if (value === label || typeof value === 'number' && integer === number) return label;
  }
  if (integer !== undefined && truncateInteger[type]?.(integer) === integer) return integer;
  if (type === 'bool' && typeof value === 'boolean') return value;
  if (type === 'string' && typeof value === 'string' && !/\p{Surrogate}/u.test(value)) return value;
  if (type === 'bytes' && typeof value === 'string' && isBase64(value)) return Buffer.from(value, 'base64');
  throw new Error(`${path} is not a valid ${type}`);
}

/**
 * Returns the integer that a JSON number denotes, also inside a string, or undefined.
 * @param {unknown} value
 */
function parseInteger(value) {
  if (typeof value === 'string' && /^-?(0|[1-9]\d{0,19})$/.test(value)) return BigInt(value);
  const number = typeof value === 'string' && /^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i.test(value) ? Number(value) : value;
  return Number.isSafeInteger(number) ? BigInt(Number(number)) : undefined;
}

/**
 * Accepts what the protobuf library of Go does: either alphabet, line breaks, and exact padding or none.
 * @param {string} text
 */
function isBase64(text) {
  const [, digits, padding] = /^([a-zA-Z\d+/]*|[\w-]*)(={0,2})$/.exec(text.replace(/[\r\n]/g, '')) ?? [];
  return digits !== undefined && digits.length % 4 !== 1 && (text.length % 4 === 0 ? (digits.length + padding.length) % 4 === 0 : padding === '');
}

/** @param {bigint} value */
function encodeVarint(value) {
  const bytes = [];
  let rest = BigInt.asUintN(64, value);
  for (; rest > 127n; rest >>= 7n) bytes.push(Number(rest & 127n) | 128);
  return Buffer.from([...bytes, Number(rest)]);
}

/**
 * Returns enc(message) of docs/reference/formats.md. A message that is null has no bytes.
 * @param {string} type
 * @param {Message | null} message
 * @returns {Buffer}
 */
export function encodeMessage(type, message) {
  /** @type {Buffer[]} */
  const parts = [];
  for (const field of getFields(type)) {
    const value = message?.[field.name] ?? null;
    if (value === null) continue;
    /** @param {Buffer} bytes */
    const addDelimited = (bytes) => parts.push(encodeVarint(field.number << 3n | 2n), encodeVarint(BigInt(bytes.length)), bytes);
    /** @type {any[]} */
    const elements = field.isRepeated ? value : [value];
    if (messages.has(field.type)) {
      elements.forEach((element) => addDelimited(encodeMessage(field.type, element)));
    } else if (field.type === 'string' || field.type === 'bytes') {
      elements.filter((element) => field.isRepeated || element.length > 0).forEach((element) => addDelimited(Buffer.from(element)));
    } else {
      const numbers = elements.map((element) => enums.get(field.type)?.get(element) ?? BigInt(element));
      if (field.isRepeated && numbers.length > 0) addDelimited(Buffer.concat(numbers.map(encodeVarint)));
      if (!field.isRepeated && (numbers[0] !== 0n || field.isOptional)) parts.push(encodeVarint(field.number << 3n), encodeVarint(numbers[0]));
    }
  }
  return Buffer.concat(parts);
}
