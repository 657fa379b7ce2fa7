// The date of a result must not precede its write. The local clock may be behind, ledger time lags in an idle log, and the validator that takes
// the result may lie. So the client reads the clocks of more than f validators after the write, and signs the result once its own clock has passed them.
import {setTimeout as sleep} from 'node:timers/promises';
import {callMethod, openConnection} from './connection.js';

/** @import {Message} from './protobuf.js' */

const requestTimeoutMs = 1000;

/**
 * Returns once the local clock has reached the times that f+1 validators stated during the call, or after maxWaitMs. It asks 2f+1 at a time.
 * @param {object} cluster
 * @param {string[]} cluster.addresses in the order in which they are tried
 * @param {Parameters<typeof openConnection>[1]} cluster.credentials
 * @param {Buffer} cluster.logId
 * @param {Message} cluster.membership
 * @param {number} cluster.epoch
 * @param {number} maxWaitMs exceeds the lag of ledger time, so ledger time dates a result that has waited this long
 */
export async function waitForValidatorClocks({addresses, credentials, logId, membership, epoch}, maxWaitMs) {
  const agreementCount = Math.min(Math.max(Number(membership.byzantine_count), 1) + 1, addresses.length);
  const [unusedAddresses, finished] = [[...addresses], new AbortController()];
  /** @type {Set<string>} Several endpoints can lead to one validator. */
  const reachedServerKeys = new Set();
  const passClock = async (/** @type {string} */ address) => {
    const signal = AbortSignal.any([finished.signal, AbortSignal.timeout(requestTimeoutMs)]);
    const {socket, serverKey} = await openConnection(address, credentials, signal);
    let clockMs = 0;
    await callMethod(socket, logId, 'GetEpochs', {known_epoch: epoch}, signal, (headers) => {
      clockMs = Number(headers['declog-clock-ms']) || 0;
    });
    while (Date.now() < clockMs) await sleep(Math.min(clockMs - Date.now(), maxWaitMs), null, {signal: finished.signal});
    const isValidator = membership.validators.some((/** @type {Message} */ validator) => serverKey.equals(validator.public_key));
    if (!isValidator || reachedServerKeys.has(serverKey.toString('hex'))) return false;
    if (reachedServerKeys.add(serverKey.toString('hex')).size >= agreementCount) finished.abort();
    return true;
  };
  const workers = Array.from({length: 2 * agreementCount - 1}, async () => {
    for (let address; !finished.signal.aborted && (address = unusedAddresses.shift());) {
      if (await passClock(address).catch(() => false)) return;
    }
  });
  await sleep(maxWaitMs, null, {signal: finished.signal}).catch(() => {});
  finished.abort();
  await Promise.all(workers);
}
