// Builds and signs claims and their results, and makes the checks of a gate that need no log. docs/guide/gate.md lists them.
import {randomBytes, sign} from 'node:crypto';
import {buildSignedMessage, encodeUint64, hashMessage} from './primitives.js';
import {buildChange} from './proposal.js';
import {decodeMessage} from './protobuf.js';

/** @import {Message} from './protobuf.js' */
/**
 * @typedef {object} GateOptions
 * @property {string} [claimId] names the claim in the log, and is random by default
 * @property {boolean} [acceptResolution] lets an approval by operators pass, besides a commit
 * @property {boolean} [allowSimulation]
 */

/** The change must not be applied, or the result was not recorded. `code` names the cause, such as "already_claimed" or "restricted". */
export class GateError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * Throws unless the verified decision authorizes change at nowMs.
 * @param {ReturnType<typeof import('./receipt.js').verifyReceipt>} decision
 * @param {import('./proposal.js').Request['change']} change
 * @param {GateOptions} options
 * @param {number} nowMs
 * @param {number} notBeforeMs the time of the decision, less the tolerated clock skew
 */
export function checkAuthorization({index, outcome, change: decidedChange, simulation, executeByMs}, change, options, nowMs, notBeforeMs) {
  if (!hashMessage('change', 'Change', buildChange(change)).equals(hashMessage('change', 'Change', decidedChange))) {
    throw new GateError('other_change', `entry ${index} concerns another change: ${decidedChange.action} on ${decidedChange.resource} with ${decidedChange.content}`);
  }
  if (outcome === 'resolved_approved' && !options.acceptResolution) throw new GateError('resolution', `entry ${index} is an approval by operators, and acceptResolution is not set`);
  if (!['committed', 'resolved_approved'].includes(outcome)) throw new GateError('not_committed', `entry ${index} has the outcome ${outcome}`);
  if (simulation && !options.allowSimulation) throw new GateError('simulation', `entry ${index} is from a simulation log, and allowSimulation is not set`);
  if (JSON.parse(decidedChange.content).terraform?.plan !== undefined) throw new GateError('partial_plan', `entry ${index} belongs to a Terraform plan, which only declog gate can claim`);
  if (executeByMs === 0) throw new GateError('retired_epoch', `a retired committee signed the receipt of entry ${index}, or it does not prove its waiver`);
  if (nowMs > executeByMs) throw new GateError('expired', `entry ${index} had to be applied by ${new Date(executeByMs).toISOString()}`);
  if (nowMs < notBeforeMs) throw new GateError('clock_skew', `entry ${index} is dated too far after the local time ${new Date(nowMs).toISOString()}`);
}

/**
 * Returns the message Claim, with a new nonce.
 * @param {'ACQUIRE' | 'APPLIED' | 'FAILED'} kind
 * @param {string} client
 * @param {{claimId: string, indexes: number[]}} holder
 */
export function buildClaim(kind, client, {claimId, indexes}, note = '') {
  return decodeMessage('Claim', {
    kind: `CLAIM_KIND_${kind}`, client, claim_id: claimId, entry_indexes: [...new Set(indexes)].sort((a, b) => a - b), nonce: randomBytes(16).toString('base64'), note,
  });
}

/**
 * Returns the message SignedClaim.
 * @param {Buffer} logId
 * @param {import('node:crypto').KeyObject} key
 * @param {Message} claim
 * @param {bigint} expiresAtMs
 */
export function signClaim(logId, key, claim, expiresAtMs) {
  const message = buildSignedMessage(logId, 'claim', 0n, hashMessage('claim', 'Claim', claim), encodeUint64(expiresAtMs));
  return {claim, expires_at_ms: expiresAtMs, signature: sign(null, message, key)};
}

/** @param {Message} record a ClaimRecord with a denial */
export function buildDenialError({claim, denial, denied_index: deniedIndex, withdrawal_index: withdrawalIndex, blocking_index: blockingIndex}) {
  const [code, causeIndex] = [denial.replace('CLAIM_DENIAL_', '').toLowerCase(), withdrawalIndex ?? blockingIndex];
  return new GateError(code, `the log denies claim ID "${claim.claim_id}" for entry ${deniedIndex}: ${code}${causeIndex === null ? '' : `, because of entry ${causeIndex}`}`);
}
