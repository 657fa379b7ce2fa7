// The section "Pinned checkpoints" of docs/reference/api.md.
import {APIError} from './connection.js';
import {verifyConsistency} from './primitives.js';
import {decodeMessage} from './protobuf.js';

/** @import {Message} from './protobuf.js' */
/** @typedef {(method: string, message: Message) => Promise<any>} Source calls one validator */

/** Validators of earlier protocol versions cannot prove consistency. */
const firstPinnedVersion = 4n;

/**
 * Throws unless source proves that second extends first. The codes "forked" and "checkpoint_expired" are that validator's claim.
 * @param {Source} source
 * @param {Message} first
 * @param {Message} second
 */
async function requireConsistency(source, first, second) {
  /** @param {string} cause */
  const buildForkError = (cause) => new APIError({code: 'forked', message: `the log has a second history: ${cause}; apply no change, and tell the operators that the log was rolled back or forked`});
  const response = await source('ProveConsistency', {first_size: first.log_size, second_size: second.log_size}).catch((error) => {
    if (error.code === 'not_found') throw buildForkError(`the validators have fewer than ${second.log_size} entries`);
    if (error.code === 'out_of_range') throw new APIError({code: 'checkpoint_expired', message: `retention has deleted the hashes that link the first ${first.log_size} entries to the log`});
    throw error;
  });
  try {
    verifyConsistency(first, second, decodeMessage('ProveConsistencyResponse', response));
  } catch {
    throw buildForkError(`they differ within the first ${second.log_size} entries`);
  }
}

/** The largest checkpoint that a client has accepted. Each value extends the previous one. */
export class Pin {
  /** @type {Message | null} */
  #checkpoint = null;

  /**
   * Returns once the pinned history is proved to contain the checkpoint of a verified receipt. A larger checkpoint becomes the pin.
   * @param {Source} source
   * @param {unknown} receipt
   */
  async confirmReceipt(source, receipt) {
    const {version, checkpoint} = decodeMessage('Certificate', receipt).checkpoint.header;
    for (let pinned; (pinned = this.#checkpoint) || version >= firstPinnedVersion;) {
      if (pinned?.log_size === checkpoint.log_size && pinned?.log_root.equals(checkpoint.log_root)) return;
      if (pinned && checkpoint.log_size <= pinned.log_size) return requireConsistency(source, checkpoint, pinned);
      if (pinned) await requireConsistency(source, pinned, checkpoint);
      if (this.#checkpoint === pinned) this.#checkpoint = checkpoint; // Otherwise a concurrent call has moved the pin.
    }
  }

  /**
   * Returns once source states that its log contains the pinned one. That suffices for an answer that counts only as its word.
   * @param {Source} source
   */
  async confirmSource(source) {
    if (this.#checkpoint) await requireConsistency(source, this.#checkpoint, this.#checkpoint);
  }
}
