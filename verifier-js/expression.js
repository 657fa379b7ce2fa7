// Adapts the CEL library to the language that validators evaluate.
import {isIP} from 'node:net';
import {Environment, EvaluationError, TypeError as CELTypeError, evaluate} from '@marcbachmann/cel-js';
import {RE2JS} from 're2js';
import {requireCondition} from './primitives.js';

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
  return time;
}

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

/** Matches a comment, or a raw or plain literal of a string or of bytes. */
const commentOrLiteral = /\/\/[^\n]*|([bB]?)(?:[rR]("""|'''|["'])(.*?)\2|("""|'''|["'])(?:\\.|[^\\])*?\4)/gs;
const literalOrCall = new RegExp(`${commentOrLiteral.source}|(?<!\\w)(matches)\\s*\\(|(?<![\\w.])(timestamp)\\s*\\(`, 'gs');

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
  return normalized.replace(literalOrCall, (text, _prefix, _rawQuote, _rawText, _quote, matchesName, timestampName) => {
    if (matchesName) return 'matchPattern(';
    return timestampName ? 'parseTimestamp(' : text;
  });
}

const environment = new Environment({homogeneousAggregateLiterals: false})
  .registerVariable('change', 'map')
  .registerVariable('policy', 'map')
  .registerFunction('int(google.protobuf.Timestamp): int', (time) => BigInt(Math.floor(time.getTime() / 1000)))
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
  const expression = translateSource(source);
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
