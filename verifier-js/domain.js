// Selects the policy of a change, as docs/guide/policies.md describes.
import {EvaluationError} from '@marcbachmann/cel-js';
import {mayExceedCostLimit} from './cost.js';
import {compileMatch, policyLists} from './expression.js';
import {hashMessage, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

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
 * Returns null unless the policy's match holds without a cost limit.
 * @param {Message} policy
 * @param {object} change
 */
function evaluateMatch(policy, change) {
  const match = compileMatch(policy.match || 'true', policy.domain);
  const lists = new Map(policy.lists.map((/** @type {Message} */ {name, values}) => [name, values]));
  lists.forEach((values) => policyLists.add(values));
  const variables = {change, lists, policy: {digest: `sha256:${hashMessage('policy', 'Policy', policy).toString('hex')}`}};
  try {
    return match(variables) === true ? {policy, mayExceedCostLimit: () => mayExceedCostLimit(match.ast, variables)} : null;
  } catch (failure) {
    if (failure instanceof EvaluationError) return null;
    throw failure;
  }
}

/**
 * Returns the only policy that matches change, or null. A match that exceeds the CEL cost limit is false.
 * This verifier only bounds the cost, so certifiedDomain selects among the results that the bound permits.
 * @param {Message[]} policies
 * @param {Message} change
 * @param {string} certifiedDomain
 * @param {boolean} isCommit Only for another outcome does the checkpoint vouch that a change which matches no policy breaks a rule of certifiedDomain.
 */
export function matchPolicy(policies, {action, resource, content: text}, certifiedDomain, isCommit = true) {
  const content = JSON.parse(text, (_, value) => {
    requireCondition(typeof value !== 'number' || Math.abs(value) <= Number.MAX_SAFE_INTEGER, 'change content has a number above 2^53-1');
    return value;
  });
  requireCondition(text.startsWith('{') && canonicalizeJSON(content) === text, 'change content is not a canonical JSON object');
  const change = {action, resource, content: convertObjectsToMaps(content)};
  const matches = policies.filter((policy) => policy.actions.includes(action)).flatMap((policy) => evaluateMatch(policy, change) ?? []);
  if (matches.length === 0 && !isCommit) {
    return policies.find((policy) => policy.rules_apply_without_match && policy.domain === certifiedDomain && policy.actions.includes(action)) ?? null;
  }
  const remaining = matches.filter((match) => match.policy.domain === certifiedDomain || !match.mayExceedCostLimit());
  const isAmbiguous = certifiedDomain === '' && matches.length > 1;
  return remaining.length === 1 && !isAmbiguous ? remaining[0].policy : null;
}
