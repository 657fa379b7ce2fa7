// The operators' signatures on a resolution, as docs/reference/formats.md defines them.
import {verifyOperatorSignatures} from './configuration.js';
import {buildSignedMessage, hashMessage, hashParts, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

/**
 * @param {Buffer} logId
 * @param {Message} operators
 * @param {Message} certificate
 */
export function verifyResolution(logId, operators, {entry, profile}) {
  const {action, signatures, installed} = entry.governance;
  const {version, reason, abandons_rationales: abandonsRationales, resolution, ...otherBodies} = action;
  requireCondition(version === 1n && [entry.decision, installed, profile, ...Object.values(otherBodies)].every((field) => field === null), 'the resolution is malformed');
  /** @type {Buffer[]} */
  const groupProof = resolution.group_proof;
  const leaf = hashMessage('action', 'Action', {version, reason, resolution: {...resolution, group_proof: []}});
  const root = groupProof.reduce((node, sibling) => hashParts('resolution-node', ...[node, sibling].sort(Buffer.compare)), leaf);
  const message = groupProof.length > 0 ? buildSignedMessage(logId, 'resolution-group', 0n, root) : buildSignedMessage(logId, 'action', 0n, leaf, Buffer.alloc(0));
  verifyOperatorSignatures('the resolution', operators, message, signatures);
}
