// The section "Epochs" of docs/reference/formats.md.
import {isDeepStrictEqual} from 'node:util';
import {buildSignedMessage, decodeBitmap, hashMessage, requireCondition, verifySignature} from './primitives.js';

/** @import {Message} from './protobuf.js' */

/** The latest protocol version whose signed fields this package knows. */
export const protocolVersion = 6n;

/**
 * Throws unless this verifier is recent enough for the checkpoints of the epoch.
 * @param {Message} initial the configuration in genesis
 * @param {Message} membership
 */
export function checkVerifierVersion(initial, {epoch, min_verifier_version: stated}) {
  const minVersion = stated || initial.min_verifier_version;
  requireCondition(minVersion <= protocolVersion,
    `the certificates of epoch ${epoch} need a client of protocol version ${minVersion}, and this one has version ${protocolVersion}; upgrade the client`);
}

/** @param {number} validatorCount */
export const getOrderingQuorum = (validatorCount) => Math.floor((validatorCount + Math.floor((validatorCount - 1) / 3)) / 2) + 1;

/**
 * @param {Buffer} logId
 * @param {Message} membership
 * @param {Message} quorumCertificate
 */
export function verifyCheckpoint(logId, {epoch, validators}, {header, signers, signatures, ballot_digests: ballotDigests}) {
  requireCondition(header?.version >= 1n && header.epoch === epoch && header.checkpoint, `checkpoint is not one of epoch ${epoch}`);
  const members = decodeBitmap(signers, validators.length);
  requireCondition(members.length >= getOrderingQuorum(validators.length) && signatures.length === 64 * members.length,
    'checkpoint lacks the signatures of an ordering quorum');
  requireCondition([0, 32 * members.length].includes(ballotDigests.length), `ballot_digests has ${ballotDigests.length} bytes, expected 0 or ${32 * members.length}`);
  const blockId = hashMessage('block', 'BlockHeader', header);
  members.forEach((member, index) => {
    const ballotDigest = ballotDigests.subarray(32 * index, 32 * (index + 1));
    const parts = ballotDigest.some(Boolean) ? [blockId, ballotDigest] : [blockId];
    verifySignature(validators[member], buildSignedMessage(logId, 'block-vote', header.epoch, ...parts), signatures.subarray(64 * index, 64 * (index + 1)));
  });
}

/**
 * Returns the digest by which checkpoints and configurations name a membership.
 * @param {Message} membership
 */
export const identifyMembership = (membership) => membership.epoch === 1n ? Buffer.alloc(0) : hashMessage('membership', 'Membership', membership);

/**
 * Returns the Membership of each epoch, from that of genesis on.
 * @param {Buffer} logId
 * @param {Message} initial the configuration in genesis
 * @param {Message[]} proofs
 */
export function followEpochs(logId, {validators, byzantine_count: byzantineCount}, proofs) {
  /** @type {Message[]} */
  const memberships = [{epoch: 1n, validators, byzantine_count: byzantineCount}];
  for (const {membership, certificate} of proofs) {
    const previous = memberships[memberships.length - 1];
    const end = certificate?.header?.checkpoint?.epoch_end;
    requireCondition(membership?.epoch === previous.epoch + 1n && end?.block_id.length === 32 && identifyMembership(membership).equals(end.membership_digest),
      `the proof after epoch ${previous.epoch} does not name the membership of the next`);
    verifyCheckpoint(logId, previous, certificate);
    memberships.push(membership);
  }
  return memberships;
}

/**
 * Returns whether the known proofs end in a later epoch with other keys than that of the certificate's checkpoint.
 * Throws if the certificate contradicts them.
 * @param {Message[]} knownProofs verified by followEpochs
 * @param {Message} certificate
 * @param {Message} membership that of the checkpoint's epoch
 */
export function isCommitteeRetired(knownProofs, {epochs, checkpoint}, membership) {
  /** @param {Message} proof */
  const getEnd = (proof) => proof.certificate.header.checkpoint;
  knownProofs.slice(0, epochs.length).forEach((known, index) =>
    requireCondition(isDeepStrictEqual(getEnd(known), getEnd(epochs[index])), `the committee of epoch ${index + 1} has signed two different ends of that epoch`));
  const next = knownProofs.at(epochs.length);
  requireCondition(!next || checkpoint.header.checkpoint.log_size <= getEnd(next).log_size, 'checkpoint is beyond the end of its epoch');
  /** @param {Message} committee */
  const listKeys = ({validators}) => validators.map((/** @type {Message} */ validator) => validator.public_key);
  return next !== undefined && !isDeepStrictEqual(listKeys(membership), listKeys(knownProofs[knownProofs.length - 1].membership));
}
