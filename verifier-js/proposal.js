// Builds and signs proposals as docs/reference/formats.md defines them.
import {createHash, sign} from 'node:crypto';
import {buildSignedMessage, encodeUint64, hashMessage, hashParts} from './primitives.js';
import {decodeMessage} from './protobuf.js';

/** @import {Message} from './protobuf.js' */

/**
 * @typedef {object} Request
 * @property {{action: string, resource: string, content: object}} change
 * @property {{name: string, kind: string, content: Uint8Array | string, attestation?: Record<string, unknown>}[]} evidence
 *   `attestation` is the parsed file that `declog attest` wrote.
 * @property {string} [idempotencyKey] The default is a digest of the change and the evidence, as in the Go client.
 *   With the form `declog-time:UNIX_MS:SUFFIX`, validators search for an earlier decision only from that time on.
 */

/**
 * Returns the RFC 8785 form, and throws for a value that JSON would change or drop.
 * @param {any} value
 * @returns {string}
 */
function canonicalizeJSON(value) {
  if (Array.isArray(value)) return `[${Array.from(value, canonicalizeJSON)}]`;
  if (value === null || ['string', 'boolean'].includes(typeof value) || typeof value === 'number' && Math.abs(value) <= Number.MAX_SAFE_INTEGER) return JSON.stringify(value);
  if (typeof value !== 'object' || ![Object.prototype, null].includes(Object.getPrototypeOf(value))) {
    throw new Error(`change.content holds ${String(value)}, which has no exact JSON form`);
  }
  return `{${Object.keys(value).sort().map((name) => `${JSON.stringify(name)}:${canonicalizeJSON(value[name])}`)}}`;
}

/** @param {Request['change']} change */
export const buildChange = (change) => decodeMessage('Change', {...change, content: canonicalizeJSON(change.content)});

/**
 * Returns the messages Proposal and Evidence.
 * @param {string} client
 * @param {Request} request
 */
export function buildProposal(client, request) {
  const contents = request.evidence.map(({content}) => Buffer.from(content));
  const items = request.evidence.map(({name, kind, attestation}, index) => decodeMessage('Item', {
    name, kind, digest: createHash('sha256').update(contents[index]).digest('base64'), size: contents[index].length,
    attestation: attestation && {
      attestor: attestation.attestor, resource: attestation.resource, issued_at_ms: attestation.issued_at_ms, signature: attestation.signature,
      depends_on: attestation.depends_on ?? [], describes_result: attestation.describes_result ?? false, single_use: attestation.single_use ?? false,
    },
  }));
  const manifest = {version: 1n, items};
  const manifestDigest = hashMessage('manifest', 'Manifest', manifest);
  const change = buildChange(request.change);
  const defaultKey = hashParts('default-idempotency-key', ...[change.action, change.resource, change.content].map((text) => Buffer.from(text)), manifestDigest);
  return {
    proposal: {version: 1n, client, idempotency_key: request.idempotencyKey || defaultKey.toString('hex', 0, 16), change, manifest_digest: manifestDigest},
    evidence: {manifest, contents: contents.map((content) => content.toString('base64'))},
  };
}

/**
 * Returns the fields `signed_proposal` and `salt` of a SubmitRequest. The salt is secret, and the same in each retry.
 * @param {Buffer} logId
 * @param {import('node:crypto').KeyObject} key
 * @param {Message} proposal
 * @param {bigint} expiresAtMs
 */
export function signProposal(logId, key, proposal, expiresAtMs) {
  const saltMessage = buildSignedMessage(logId, 'salt', 0n, hashMessage('proposal', 'Proposal', proposal));
  const salt = hashParts('salt', sign(null, saltMessage, key));
  const saltDigest = hashParts('salt-digest', salt);
  const signature = sign(null, buildProposalMessage(logId, proposal, expiresAtMs, saltDigest), key);
  return {signed_proposal: {proposal, expires_at_ms: expiresAtMs, signature, salt_digest: saltDigest}, salt};
}

/**
 * @param {Buffer} logId
 * @param {Message} proposal
 * @param {bigint} expiresAtMs
 * @param {Buffer} saltDigest It is empty if the client supplied no salt.
 */
export function buildProposalMessage(logId, proposal, expiresAtMs, saltDigest) {
  const parts = [hashMessage('proposal', 'Proposal', proposal), encodeUint64(expiresAtMs)];
  if (saltDigest.length === 0) return buildSignedMessage(logId, 'proposal', 0n, ...parts);
  return buildSignedMessage(logId, 'salted-proposal', 0n, ...parts, saltDigest);
}
