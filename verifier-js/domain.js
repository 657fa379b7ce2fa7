// Selects the policy of a change, as docs/guide/policies.md describes.
import {isIP} from 'node:net';
import {Environment, EvaluationError} from '@marcbachmann/cel-js';
import {RE2JS} from 're2js';
import {hashMessage, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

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

/** Matches a comment, a raw or plain string literal, a call of matches, or a call of timestamp whose argument is no integer literal. */
const replacedCall =
  /(\/\/[^\n]*|[rR]("""|'''|["']).*?\2|("""|'''|["'])(?:\\.|[^\\])*?\3)|(?<!\w)(matches)(?:\s|\/\/[^\n]*\n)*\(|(?<![\w.])timestamp\((?!-?\d+\))/gs;

/** @param {string} expression */
function replaceCalls(expression) {
  return expression.replace(replacedCall, (text, unchangedText, _rawQuote, _quote, matchesName) => {
    if (unchangedText) return text;
    return matchesName ? 'matchPattern(' : 'parseTimestamp(';
  });
}

const environment = new Environment({homogeneousAggregateLiterals: false})
  .registerVariable('change', 'map')
  .registerVariable('policy', 'map')
  .registerFunction('isCIDR(string): bool', isCIDR)
  .registerFunction('matchPattern(string, string): bool', matchPattern)
  .registerFunction('string.matchPattern(string): bool', matchPattern)
  .registerFunction('parseTimestamp(string): google.protobuf.Timestamp', parseTimestamp);

/**
 * Returns the RFC 8785 form of a JSON value.
 * @param {any} value
 * @returns {string}
 */
function canonicalizeJSON(value) {
  if (Array.isArray(value)) return `[${value.map(canonicalizeJSON).join()}]`;
  if (typeof value !== 'object' || value === null) return JSON.stringify(value);
  return `{${Object.keys(value).sort().map((key) => `${JSON.stringify(key)}:${canonicalizeJSON(value[key])}`).join()}}`;
}

/**
 * The CEL library takes the type of a value from its property "constructor", which a member of a plain object can replace.
 * @param {any} value
 * @returns {unknown}
 */
function convertObjectsToMaps(value) {
  if (Array.isArray(value)) return value.map(convertObjectsToMaps);
  if (typeof value !== 'object' || value === null) return value;
  return new Map(Object.entries(value).map(([name, member]) => [name, convertObjectsToMaps(member)]));
}

/**
 * @param {Message} policy
 * @param {object} change
 */
function evaluateMatch(policy, change) {
  if (policy.match === '') return true;
  const match = replaceCalls(policy.match);
  // An expression that this implementation cannot compile must not count as a mismatch.
  const {valid, error} = environment.check(match);
  requireCondition(valid, `the match of policy ${policy.domain} is not supported: ${error?.message}`);
  try {
    return environment.evaluate(match, {change, policy: {digest: `sha256:${hashMessage('policy', 'Policy', policy).toString('hex')}`}}) === true;
  } catch (failure) {
    if (failure instanceof EvaluationError) return false;
    throw failure;
  }
}

/**
 * Returns the only policy that matches change, or null.
 * @param {Message[]} policies
 * @param {Message} change
 */
export function matchPolicy(policies, {action, resource, content: text}) {
  const content = JSON.parse(text, (_, value) => {
    requireCondition(typeof value !== 'number' || Math.abs(value) <= Number.MAX_SAFE_INTEGER, 'change content has a number above 2^53-1');
    return value;
  });
  requireCondition(text.startsWith('{') && canonicalizeJSON(content) === text, 'change content is not a canonical JSON object');
  const matches = policies.filter((policy) => policy.actions.includes(action) && evaluateMatch(policy, {action, resource, content: convertObjectsToMaps(content)}));
  return matches.length === 1 ? matches[0] : null;
}
