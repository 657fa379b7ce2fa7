// Adapts the CEL library to the language that validators evaluate.
import {isIP} from 'node:net';
import {Environment, EvaluationError, ParseError, TypeError as CELTypeError, evaluate, parse} from '@marcbachmann/cel-js';
import {Duration, UnsignedInt} from '@marcbachmann/cel-js/evaluator';
import {RE2JS} from 're2js';
import {requireCondition} from './primitives.js';
import {formatNode} from './syntax.js';

const libraryFunctions = {int: parse('int(value)'), uint: parse('uint(value)'), duration: parse('duration(value)')};

/** @param {string} text */
function isCIDR(text) {
  const [, address = '', length] = /^([^/%]+)\/(0|[1-9]\d{0,2})$/.exec(text) ?? [];
  const family = isIP(address);
  const isMapped = family === 6 && /^\[::ffff:\w+:\w+\]$/.test(new URL(`http://[${address}]`).hostname);
  return family !== 0 && !isMapped && Number(length) <= (family === 4 ? 32 : 128);
}

/**
 * Replaces the library's timestamp(string), which accepts whatever Date does and refuses more than 30 characters.
 * @param {string} text
 */
function parseTimestamp(text) {
  const [, day] = /^(\d{4}-\d\d-\d\d)T([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d+)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$/.exec(text) ?? [];
  const time = new Date(text);
  // Date turns February 30 into a day of March.
  if (!day || !new Date(day).toJSON()?.startsWith(day) || time.getUTCFullYear() < 1 || time.getUTCFullYear() > 9999) {
    throw new EvaluationError(`${JSON.stringify(text)} is not an RFC 3339 timestamp`);
  }
  if (!/(Z|00:00)$/.test(text)) utcOffsets.set(time, text.slice(-6));
  return time;
}

/** @type {WeakMap<Date, string>} Validators format a parsed timestamp with its original offset. */
const utcOffsets = new WeakMap();

// The library's operators cannot be replaced, but they call these methods. Their results do not change for its other users.
for (const name of /** @type {const} */ (['extendTimestamp', 'subtractTimestamp'])) {
  const shiftTimestamp = Duration.prototype[name];
  Duration.prototype[name] = function (time) {
    const shifted = shiftTimestamp.call(this, time);
    utcOffsets.set(shifted, utcOffsets.get(time) ?? 'Z');
    return shifted;
  };
}

/** @param {Date} time */
function formatTimestamp(time) {
  const offset = utcOffsets.get(time) ?? 'Z';
  return new Date(time.getTime() - Date.parse(`1970-01-01T00:00:00${offset}`)).toISOString().replace(/\.?0*Z$/, offset);
}

const secondsFormat = new Intl.NumberFormat('en', {useGrouping: false, maximumFractionDigits: 20});

/** @type {Map<string, RE2JS>} Patterns are literals of signed policies, so there are few. */
const compiledPatterns = new Map();

/**
 * Replaces the library's matches, which uses JavaScript's regular expressions where CEL specifies RE2.
 * @param {string} text
 * @param {string} pattern
 */
function matchPattern(text, pattern) {
  const compiled = compiledPatterns.get(pattern) ?? RE2JS.compile(pattern);
  compiledPatterns.set(pattern, compiled);
  return compiled.test(text);
}

/** @param {string} text */
const lowerASCII = (text) => text.replace(/[A-Z]/g, (letter) => letter.toLowerCase());

/** A list of a policy. Only these have the function covers. @type {WeakSet<string[]>} */
export const policyLists = new WeakSet();

/**
 * Implements list.covers(name).
 * @param {string[]} patterns
 * @param {string} name
 */
function evaluateCovers(patterns, name) {
  if (!policyLists.has(patterns)) throw new EvaluationError('the receiver of covers must be a list of the policy');
  const whole = lowerASCII(name);
  const lastSegment = whole.slice(Math.max(whole.lastIndexOf(':'), whole.lastIndexOf('.')) + 1);
  return patterns.some((pattern) => {
    const source = RE2JS.quote(lowerASCII(pattern)).replaceAll('\\*', '.*').replaceAll('\\?', '.');
    return matchPattern(/[:./]/.test(pattern) ? whole : lastSegment, `^(?s:${source})$`);
  });
}

/**
 * Replaces the library's int and uint, which accept "" and "0b1", and miss an overflow.
 * @param {'int' | 'uint'} type
 * @param {unknown} value
 */
function convertToInteger(type, value) {
  if (type === 'int' && value instanceof Date) return BigInt(Math.floor(value.getTime() / 1000));
  if (type === 'int' && value instanceof Duration) return value.seconds * 1_000_000_000n + BigInt(value.nanos);
  if (type === 'int' && value instanceof UnsignedInt) value = String(value.value);
  const isInvalidText = typeof value === 'string' && !(type === 'int' ? /^[+-]?\d+$/ : /^\d+$/).test(value);
  if (isInvalidText || typeof value === 'number' && (type === 'int' ? Math.abs(value) >= 2 ** 63 : value < 0)) {
    throw new EvaluationError(`${JSON.stringify(value)} is no ${type}`);
  }
  return libraryFunctions[type]({value: typeof value === 'string' ? value.replace(/^([+-]?)0+(?=\d)/, '$1') : value});
}

/**
 * Replaces the library's duration, which refuses "0" and accepts a unit without a number.
 * @param {string} text
 */
function parseDuration(text) {
  const value = /^[+-]?0$/.test(text) ? '0s' : text.replace(/[µμ]/g, 'u');
  const duration = /^[+-]?((\d+(\.\d*)?|\.\d+)([num]?s|m|h))+$/.test(value) ? libraryFunctions.duration({value}) : null;
  if (!duration || Math.abs(Number(duration.seconds)) > 2 ** 63 / 1e9) throw new EvaluationError(`${JSON.stringify(text)} is not a duration`);
  return duration;
}

/**
 * Replaces the library's has, which is false for a list.
 * @param {unknown} value
 * @param {string} name
 */
function hasMember(value, name) {
  if (Array.isArray(value)) throw new EvaluationError(`a list has no member ${name}`);
  return value instanceof Map ? value.has(name) : value instanceof Object && Object.hasOwn(value, name);
}

/**
 * Validators iterate over an empty string or empty bytes as over an empty list.
 * @param {string | Uint8Array} value
 */
function convertEmptyRange(value) {
  if (value.length > 0) throw new EvaluationError('the range of a macro must be a list or a map');
  return [];
}

/** Matches a comment, or a raw or plain literal of a string or of bytes. */
const commentOrLiteral = /\/\/[^\n]*|([bB]?)(?:[rR]("""|'''|["'])(.*?)\2|("""|'''|["'])(?:\\.|[^\\])*?\4)/gs;
const replacedCall = /(?<!\w)(matches)\s*\(|(?<![\w.])(timestamp|duration|u?int)\s*\(|\.\s*(all|exists|exists_one|filter|map)\s*\(|(?<![\w.])has\s*\(((?:[\w\s.[\]]|"[^"\\]*"|'[^'\\]*')+)\.\s*(\w+)\s*\)/;
const literalOrCall = new RegExp(`${commentOrLiteral.source}|${replacedCall.source}`, 'gs');
/** @type {Record<string, string>} */
const conversionNames = {timestamp: 'parseTimestamp', duration: 'parseDuration', int: 'convertToInt', uint: 'convertToUint'};

/** @param {string} text */
const escapeBytes = (text) => Buffer.from(text).toString('hex').replace(/../g, '\\x$&');

/**
 * Removes comments, and replaces the calls and literals that the library reads differently: it ends no raw string after a backslash,
 * has no raw bytes, and does not encode bytes in UTF-8.
 * @param {string} source
 */
function translateSource(source) {
  const normalized = source.replace(commentOrLiteral, (text, bytesPrefix, _quote, /** @type {string | undefined} */ rawText) => {
    if (text.startsWith('//')) return '';
    const normalizeNewlines = (/** @type {string} */ lines) => lines.replace(/\r\n?/g, '\n');
    const literal = rawText === undefined ? normalizeNewlines(text) : `${bytesPrefix}"${normalizeNewlines(rawText).replace(/["\\\n]/g, escapeBytes)}"`;
    return bytesPrefix ? literal.replace(/[^\0-\x7f]+/g, escapeBytes) : literal;
  });
  return normalized.replace(literalOrCall, (text, _prefix, _rawQuote, _rawText, _quote, matchesName, typeName, macroName, operand, memberName) => {
    if (matchesName) return 'matchPattern(';
    if (macroName) return `.convertToRange().${macroName}(`;
    if (memberName) return `hasMember(${operand}, "${memberName}")`;
    return typeName ? `${conversionNames[typeName]}(` : text;
  });
}

/**
 * Makes the type of each sum dynamic if one can have a timestamp as its operand.
 * @param {string} expression
 */
function retypeTimestampSums(expression) {
  try {
    return expression.includes('parseTimestamp(') && expression.includes('+') ? formatNode(parse(expression).ast) : expression;
  } catch (failure) {
    if (failure instanceof ParseError) return expression; // compileMatch reports it.
    throw failure;
  }
}

const environment = new Environment({homogeneousAggregateLiterals: false})
  .registerVariable('change', 'map')
  .registerVariable('policy', 'map')
  .registerVariable('lists', 'map')
  .registerFunction('list.covers(string): bool', evaluateCovers)
  .registerFunction('normalizeName(string): string', (name) => lowerASCII(name).replace(/[\0- ]/g, '').replaceAll(':', '/'))
  .registerFunction('convertToInt(dyn): int', (value) => convertToInteger('int', value))
  .registerFunction('convertToUint(dyn): uint', (value) => convertToInteger('uint', value))
  .registerFunction('list.convertToRange(): dyn', (list) => list)
  .registerFunction('map.convertToRange(): dyn', (map) => map)
  .registerFunction('string.convertToRange(): dyn', convertEmptyRange)
  .registerFunction('bytes.convertToRange(): dyn', convertEmptyRange)
  .registerFunction('hasMember(dyn, string): bool', hasMember)
  .registerFunction('parseDuration(string): google.protobuf.Duration', parseDuration)
  .registerFunction('parseDuration(google.protobuf.Duration): google.protobuf.Duration', (duration) => duration)
  .registerFunction('string(google.protobuf.Duration): string', ({seconds, nanos}) => `${secondsFormat.format(Number(seconds) + nanos / 1e9)}s`)
  .registerFunction('string(google.protobuf.Timestamp): string', formatTimestamp)
  .registerFunction('isCIDR(string): bool', isCIDR)
  .registerFunction('matchPattern(string, string): bool', matchPattern)
  .registerFunction('string.matchPattern(string): bool', matchPattern)
  .registerFunction('parseTimestamp(string): google.protobuf.Timestamp', parseTimestamp)
  .registerFunction('parseTimestamp(int): google.protobuf.Timestamp', (seconds) => evaluate('timestamp(seconds)', {seconds}))
  .registerFunction('parseTimestamp(google.protobuf.Timestamp): google.protobuf.Timestamp', (time) => time);

const operandEnvironment = environment.clone({unlistedVariablesAreDyn: true});

/**
 * Returns the syntax tree and the evaluator of a match.
 * @param {string} source
 * @param {string} domain
 */
export function compileMatch(source, domain) {
  const expression = retypeTimestampSums(translateSource(source));
  const {valid, error} = environment.check(expression);
  // An expression that this implementation cannot compile must not count as a mismatch.
  requireCondition(valid, `the match of policy ${domain} is not supported: ${error?.message}`);
  return environment.parse(expression);
}

/**
 * Returns the value of a part of a compiled match, or undefined if it has none, as in a branch that is not taken.
 * @param {string} expression
 * @param {object} variables
 */
export function evaluateOperand(expression, variables) {
  try {
    return operandEnvironment.evaluate(expression, variables);
  } catch (failure) {
    if (failure instanceof EvaluationError || failure instanceof CELTypeError) return undefined;
    throw failure;
  }
}
