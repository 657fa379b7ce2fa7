// The entries that decide whether an authorization passes the gate, as docs/reference/formats.md defines them:
// restrictions, their releases, withdrawals, emergency changes and the answers to claims.
import {verifyOperatorSignatures} from './configuration.js';
import {buildSignedMessage, hashMessage, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

/** @type {Record<string, string>} */
const actionOutcomes = {restriction: 'restricted', restriction_release: 'restriction_released', withdrawal: 'withdrawn', emergency: 'emergency'};
/** @type {Record<string, string>} */
const acceptedOutcomes = {
  CLAIM_KIND_ACQUIRE: 'claimed', CLAIM_KIND_EXEMPT: 'claimed', CLAIM_KIND_APPLIED: 'applied', CLAIM_KIND_FAILED: 'failed', CLAIM_KIND_ABORTED: 'failed',
  CLAIM_KIND_QUERY: 'queried', CLAIM_KIND_UNSENT: 'failed', CLAIM_KIND_STARTED: 'unconfirmed', CLAIM_KIND_ENDED: 'unconfirmed',
};

/**
 * @param {string} pattern a name, or a prefix followed by "*"
 * @param {string} resource
 */
export const matchResource = (pattern, resource) => pattern.endsWith('*') ? resource.startsWith(pattern.slice(0, -1)) : resource === pattern;

/**
 * Returns the operators or the attestor that must sign, as an OperatorSet.
 * @param {Message} configuration
 * @param {Message} action
 */
function findSigners({operators, attestors}, {restriction, restriction_release: release}) {
  const name = (restriction ?? release)?.attestor;
  if (!name) return release ? operators : {...operators, threshold: 1n};
  const attestor = attestors.find((/** @type {Message} */ candidate) => candidate.name === name);
  requireCondition(attestor, 'the signer is not an attestor');
  for (const {resource, attestor: placer} of release?.restrictions.map((/** @type {Message} */ record) => record.restriction) ?? [restriction]) {
    requireCondition(placer === name && attestor.restriction_scope.some((/** @type {string} */ pattern) => matchResource(pattern, resource)),
      'the restriction is outside the scope of the attestor, or is that of another signer');
  }
  return {members: [attestor], threshold: 1n};
}

/**
 * Returns the current or earlier OperatorSet that an emergency authorization names.
 * @param {Message} configuration
 * @param {Message} authorization
 */
function findEmergencySigners({operators, operator_history: history = [operators]}, {operators_digest: digest}) {
  const signers = history.find((/** @type {Message | null} */ set) => set && hashMessage('operators', 'OperatorSet', set).equals(digest));
  requireCondition(signers, 'operators_digest names no operators of the log');
  return signers;
}

/**
 * Verifies an entry that is in the log, and returns its outcome. The answer to a claim depends on other entries, so only the checkpoint vouches for it.
 * @param {Buffer} logId
 * @param {Message} configuration
 * @param {Message} certificate
 */
export function verifyGateEntry(logId, configuration, {entry, profile}) {
  requireCondition(!entry.decision && !profile && !entry.claim !== !entry.governance, 'the entry is neither a claim nor an action');
  if (entry.claim) {
    const {claim, denial} = entry.claim;
    requireCondition(acceptedOutcomes[claim?.kind] && typeof denial === 'string', 'the claim is malformed');
    if (denial === 'CLAIM_DENIAL_UNSPECIFIED' || claim.kind === 'CLAIM_KIND_QUERY') return acceptedOutcomes[claim.kind];
    return denial === 'CLAIM_DENIAL_ALREADY_CLAIMED' ? 'already_claimed' : 'claim_denied';
  }
  const {action, signatures, installed} = entry.governance;
  const [kind, ...otherKinds] = Object.keys(action).filter((name) => !['version', 'reason', 'abandons_rationales'].includes(name) && action[name] !== null);
  requireCondition(actionOutcomes[kind], 'only restrictions, releases, withdrawals, emergency changes and claims are supported');
  requireCondition(action.version === 1n && !installed && otherKinds.length === 0 && action.restriction_release?.restrictions.length !== 0, 'the action is malformed');
  requireCondition(!action.withdrawal || action.withdrawal.entry_index < entry.index, 'the withdrawal names a later entry');
  const message = buildSignedMessage(logId, 'action', 0n, hashMessage('action', 'Action', action), Buffer.alloc(0));
  const signers = action.emergency ? findEmergencySigners(configuration, action.emergency) : findSigners(configuration, action);
  verifyOperatorSignatures('the action', signers, message, signatures);
  return actionOutcomes[kind];
}
