// Digests, signatures, bitmaps and Merkle proofs of docs/reference/formats.md.
import {createHash} from 'node:crypto';
import {ed25519} from '@noble/curves/ed25519.js';
import {encodeMessage} from './protobuf.js';

/** @import {Message} from './protobuf.js' */

/**
 * @param {unknown} condition
 * @param {string} failure
 * @returns {asserts condition}
 */
export function requireCondition(condition, failure) {
  if (!condition) throw new Error(failure);
}

/** @param {Buffer[]} parts */
const hashBytes = (...parts) => createHash('sha256').update(Buffer.concat(parts)).digest();

/** @param {bigint} value */
export function encodeUint64(value) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64BE(BigInt.asUintN(64, value));
  return bytes;
}

/**
 * @param {string} kind
 * @param {Buffer[]} parts
 */
export const hashParts = (kind, ...parts) =>
  hashBytes(Buffer.from(`declog/v1/${kind}\0`), ...parts.flatMap((part) => [encodeUint64(BigInt(part.length)), part]));

/**
 * @param {string} kind
 * @param {string} type
 * @param {Message | null} message
 */
export const hashMessage = (kind, type, message) => hashParts(kind, encodeMessage(type, message));

/**
 * @param {Buffer} logId
 * @param {string} kind
 * @param {bigint} epoch
 * @param {Buffer[]} parts
 */
export const buildSignedMessage = (logId, kind, epoch, ...parts) => hashParts(`signature/${kind}`, logId, encodeUint64(epoch), ...parts);

/**
 * Node's own Ed25519 refuses some signatures that are valid under ZIP 215, which a faulty validator can make.
 * @param {Message} signer
 * @param {Buffer} message
 * @param {Buffer} signature
 */
export function verifySignature(signer, message, signature) {
  requireCondition(signature.length === 64 && ed25519.verify(signature, message, signer.public_key, {zip215: true}),
    `signature of ${JSON.stringify(signer.name)} is invalid`);
}

/**
 * Returns the indexes in ascending order.
 * @param {Buffer} bitmap
 * @param {number} validatorCount
 */
export function decodeBitmap(bitmap, validatorCount) {
  requireCondition(bitmap.at(-1) !== 0 && bitmap.length <= Math.ceil(validatorCount / 8), 'bitmap is too long or has a trailing zero byte');
  const members = [...Array(bitmap.length * 8).keys()].filter((index) => bitmap[index >> 3] >> (index & 7) & 1);
  requireCondition(members.every((index) => index < validatorCount), `bitmap has an index of ${validatorCount} or more`);
  return members;
}

/**
 * Checks an RFC 6962 audit path.
 * @param {string} type
 * @param {Message} leaf
 * @param {{index: bigint, size: bigint, path: Buffer[], root: Buffer}} proof
 */
export function verifyInclusion(type, leaf, {index, size, path, root}) {
  const failure = `${type} is not leaf ${index} of the signed tree`;
  let hash = hashBytes(Buffer.of(0), encodeMessage(type, leaf));
  let usedCount = 0;
  for (let node = index, lastNode = size - 1n; lastNode > 0n; node >>= 1n, lastNode >>= 1n) {
    const isRightChild = node % 2n === 1n;
    if (!isRightChild && node === lastNode) continue;
    const sibling = path[usedCount++];
    requireCondition(sibling?.length === 32, failure);
    hash = isRightChild ? hashBytes(Buffer.of(1), sibling, hash) : hashBytes(Buffer.of(1), hash, sibling);
  }
  requireCondition(index < size && usedCount === path.length && hash.equals(root), failure);
}

/**
 * Checks an RFC 6962 proof that the checkpoint second extends first, whose size is not 0.
 * @param {Message} first
 * @param {Message} second
 * @param {Message} response a ProveConsistencyResponse
 */
export function verifyConsistency(first, second, {first_root: firstRoot, hashes}) {
  const failure = `the tree of ${second.log_size} leaves does not extend that of ${first.log_size}`;
  requireCondition(firstRoot.equals(first.log_root) && hashes.every((/** @type {Buffer} */ hash) => hash.length === 32), failure);
  let [node, lastNode, usedCount] = [first.log_size - 1n, second.log_size - 1n, 0];
  let [firstHash, secondHash] = [firstRoot, firstRoot];
  if (node < lastNode) {
    while (node % 2n === 1n) [node, lastNode] = [node >> 1n, lastNode >> 1n];
    if (node > 0n) firstHash = secondHash = hashes[usedCount++];
    for (; lastNode > 0n; node >>= 1n, lastNode >>= 1n) {
      const isRightChild = node % 2n === 1n;
      if (!isRightChild && node === lastNode) continue;
      const sibling = hashes[usedCount++];
      requireCondition(sibling, failure);
      if (isRightChild) firstHash = hashBytes(Buffer.of(1), sibling, firstHash);
      secondHash = isRightChild ? hashBytes(Buffer.of(1), sibling, secondHash) : hashBytes(Buffer.of(1), secondHash, sibling);
    }
  }
  requireCondition(first.log_size <= second.log_size && usedCount === hashes.length && firstHash.equals(first.log_root) && secondHash.equals(second.log_root), failure);
}
