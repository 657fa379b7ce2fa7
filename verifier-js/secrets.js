// Runs the scan for secrets in the declog executable, because a validator that receives a secret can store it.
import {execFile} from 'node:child_process';
import {availableParallelism} from 'node:os';
import {APIError, formatRequest} from './connection.js';

const [refusedExitCode, maxTimerMs] = [3, 2 ** 31 - 1];
let freeSlotCount = availableParallelism();
/** @type {Set<() => void>} Each starts one scan that waits for a slot, in the order of arrival. */
const waitingScans = new Set();

/**
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
function acquireSlot(signal) {
  return new Promise((resolve, reject) => {
    if (freeSlotCount > 0) {
      freeSlotCount--;
      return resolve();
    }
    waitingScans.add(resolve);
    signal.addEventListener('abort', () => waitingScans.delete(resolve) && reject(newTimeoutError()));
  });
}

function releaseSlot() {
  const [startScan] = waitingScans;
  if (waitingScans.delete(startScan)) startScan();
  else freeSlotCount++;
}

const newTimeoutError = () => new APIError({code: 'deadline_exceeded', message: 'the scan for secrets has not ended in time, and nothing was sent'});

/** @param {string} output */
function parseResult(output) {
  try {
    return JSON.parse(output);
  } catch {
    return null;
  }
}

/**
 * Returns null if message may be sent, or else the refusal. Throws unless program reports one of the two.
 * @param {string} program
 * @param {'Submit' | 'SubmitClaim'} method
 * @param {object} message
 * @param {number} deadlineMs
 */
export async function scanForSecrets(program, method, message, deadlineMs) {
  const signal = AbortSignal.timeout(Math.min(Math.max(Math.ceil(deadlineMs - Date.now()), 0), maxTimerMs));
  await acquireSlot(signal);
  try {
    const body = formatRequest(message);
    const {error, output} = await new Promise((resolve) => {
      const child = execFile(program, ['check-secrets', method], {signal, killSignal: 'SIGKILL'}, (error, output) => resolve({error, output}));
      child.stdin?.on('error', () => {}).end(body); // The callback reports a program that exits before it has read its input.
    });
    const result = parseResult(output);
    if (!error && result?.is_clean === true) return null;
    if (error?.code === refusedExitCode && typeof result?.refusal === 'string') return new APIError({code: 'invalid_argument', message: result.refusal});
    throw signal.aborted ? newTimeoutError() : new APIError({code: 'failed_precondition', message:
      `nothing was sent, because the scan for secrets needs declog 0.5 or later on PATH or in the option declogPath; "${program}": ${error?.message ?? 'unexpected output'}`});
  } finally {
    releaseSlot();
  }
}
