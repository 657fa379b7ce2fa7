// Selects the policy of a change, as docs/policies.md describes.
import {isIP} from 'node:net';
import {Environment, EvaluationError} from '@marcbachmann/cel-js';
import {hashMessage, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

/** @param {string} text */
function isCIDR(text) {
  const [, address = '', length] = /^([^/%]+)\/(0|[1-9]\d{0,2})$/.exec(text) ?? [];
  const family = isIP(address);
  const isMapped = family === 6 && /^\[::ffff:\w+:\w+\]$/.test(new URL(`http://[${address}]`).hostname);
  return family !== 0 && !isMapped && Number(length) <= (family === 4 ? 32 : 128);
}

const environment = new Environment({homogeneousAggregateLiterals: false})
  .registerVariable('change', 'map')
  .registerVariable('policy', 'map')
  .registerFunction('isCIDR(string): bool', isCIDR);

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
 * @param {Message} policy
 * @param {object} change
 */
function evaluateMatch(policy, change) {
  if (policy.match === '') return true;
  // An expression that this implementation cannot compile must not count as a mismatch.
  const {valid, error} = environment.check(policy.match);
  requireCondition(valid, `the match of policy ${policy.domain} is not supported: ${error?.message}`);
  try {
    return environment.evaluate(policy.match, {change, policy: {digest: `sha256:${hashMessage('policy', 'Policy', policy).toString('hex')}`}}) === true;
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
  const content = JSON.parse(text);
  requireCondition(text.startsWith('{') && canonicalizeJSON(content) === text, 'change content is not a canonical JSON object');
  const matches = policies.filter((policy) => policy.actions.includes(action) && evaluateMatch(policy, {action, resource, content}));
  return matches.length === 1 ? matches[0] : null;
}
