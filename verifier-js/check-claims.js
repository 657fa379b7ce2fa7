// Usage: check-claims.js CLUSTER_DIRECTORY, in a project that has installed the package. Claims the examples of `declog dev`, and compares with declog on PATH.
import assert from 'node:assert/strict';
import {execFileSync} from 'node:child_process';
import {Client} from 'declog-verifier/client';
import {options, readRequest, runDeclog} from './check-cluster.js';

const client = new Client(options);
const gateOptions = {allowSimulation: true, claimId: 'job-1'};
/** @param {string} example */
async function submitExample(example) {
  const request = readRequest(example);
  return {...await client.submit(request), change: request.change};
}

// The entry of a claim names no configuration, also after the first epoch.
const operatorKeys = '--key operators/operator-0.key --key operators/operator-1.key';
assert.equal(runDeclog(`governance apply --parameter judge_timeout_ms=100s ${operatorKeys}`).outcome, 'configured');

const commit = await submitExample('commit');
await assert.rejects(client.claimChanges([commit]), {code: 'simulation'});
await assert.rejects(client.claimChanges([{...commit, change: {...commit.change, resource: 'other'}}], gateOptions), {code: 'other_change'});
await assert.rejects(client.claimChanges([commit, await submitExample('refuse')], gateOptions), {code: 'not_committed'});
await assert.rejects(client.recordResult({claimId: 'job-1', indexes: [commit.index]}, {isApplied: true}), {code: 'not_claimed'});

const readClock = Date.now;
Date.now = () => readClock() + 30 * 24 * 3600_000;
await assert.rejects(client.claimChanges([commit], gateOptions), {code: 'expired'});
Date.now = () => readClock() - 24 * 3600_000;
await assert.rejects(client.claimChanges([commit], gateOptions), {code: 'clock_skew'});
Date.now = readClock;

// Exactly one of several concurrent claims passes.
const outcomes = await Promise.allSettled([1, 2, 3].map(() => new Client(options).claimChanges([commit], gateOptions)));
assert.deepEqual(outcomes.map((outcome) => outcome.status === 'rejected' ? outcome.reason.code : 'granted').sort(), ['already_claimed', 'already_claimed', 'granted']);
const [claim] = outcomes.flatMap((outcome) => outcome.status === 'fulfilled' ? [outcome.value] : []);

// The timeout excludes the wait for the validators' clocks, during which this clock advances by an hour.
let offsetMs = -3600_000;
Date.now = () => {
  if (new Error().stack?.includes('clock.js')) offsetMs = 0;
  return readClock() + offsetMs;
};
const failureIndex = await client.recordResult(claim, {isApplied: false, note: 'first try'});
// A holder whose clock is behind signs its result only after that clock has passed the validators'.
const [clockLagMs, writtenAtMs] = [1500, readClock()];
Date.now = () => readClock() - clockLagMs;
const appliedIndex = await client.recordResult(claim, {isApplied: true});
assert.ok(Date.now() >= writtenAtMs, `the result is dated ${writtenAtMs - Date.now()} ms before its write`);
Date.now = readClock;
assert.deepEqual([claim.index, failureIndex, appliedIndex].map((index) => runDeclog(`get ${index}`).outcome), ['claimed', 'failed', 'applied']);
await assert.rejects(client.recordResult(claim, {isApplied: false}), {code: 'not_claimed'});

// An approval needs acceptResolution, and a restriction denies its claim.
const escalation = await submitExample('escalate');
runDeclog(`escalations resolve ${escalation.index} --approve ${operatorKeys}`);
const approval = {change: escalation.change, receipt: (await client.getResolution(escalation))?.receipt};
await assert.rejects(client.claimChanges([approval], gateOptions), {code: 'resolution'});
const restriction = runDeclog(`restrictions place ${escalation.change.resource} --reason freeze ${operatorKeys}`);
await assert.rejects(client.claimChanges([approval], {...gateOptions, acceptResolution: true}), {code: 'restricted', message: new RegExp(`because of entry ${restriction.index}$`)});

/**
 * The example's evidence may conflict with its own applied commit, so each further authorization has its own resource.
 * @param {string} name
 */
async function approveChange(name) {
  const change = {...escalation.change, resource: `zone/${name}`};
  const escalated = await client.submit({change, evidence: []});
  const {index} = runDeclog(`escalations resolve ${escalated.index} --approve ${operatorKeys}`);
  return {index, change, receipt: (await client.getResolution(escalated))?.receipt};
}
const approvalOptions = {allowSimulation: true, acceptResolution: true};

// The first answer to a claim seems 30 s old, and operators may have withdrawn the authorization meanwhile.
const readMonotonicClock = performance.now;
for (const isWithdrawn of [false, true]) {
  const late = await approveChange(`late-${isWithdrawn}`);
  let readCount = 0;
  performance.now = () => {
    if (++readCount === 2 && isWithdrawn) runDeclog(`withdraw ${late.index} --reason harmful --key operators/operator-0.key`);
    return readCount === 1 ? 0 : 30_000;
  };
  const result = await client.claimChanges([late], approvalOptions).then(({index}) => runDeclog(`get ${index}`).outcome, ({code}) => code);
  performance.now = readMonotonicClock;
  assert.equal(result, isWithdrawn ? 'withdrawn' : 'claimed');
}

// V5-470. The machine is suspended for 30 s before the answer is read, so only its wall clock advances.
for (const isWithdrawn of [false, true]) {
  const suspended = await approveChange(`suspended-${isWithdrawn}`);
  let readCount = 0;
  performance.now = () => {
    if (++readCount === 2 && isWithdrawn) runDeclog(`withdraw ${suspended.index} --reason harmful --key operators/operator-0.key`);
    return 0;
  };
  Date.now = () => readClock() - (readCount < 2 ? 30_000 : 0);
  const result = await client.claimChanges([suspended], approvalOptions).then(({index}) => runDeclog(`get ${index}`).outcome, ({code}) => code);
  [performance.now, Date.now] = [readMonotonicClock, readClock];
  assert.equal(result, isWithdrawn ? 'withdrawn' : 'claimed');
}

// V5-314. Each access to the receipt seems to take 30 s, as the verification of thousands does.
const slow = await approveChange('slow');
let elapsedMs = 0;
performance.now = () => elapsedMs;
const slowReceipt = new Proxy(/** @type {object} */ (slow.receipt), {get(target, name) {
  elapsedMs += 30_000;
  return Reflect.get(target, name);
}});
await client.claimChanges([{change: slow.change, receipt: slowReceipt}], approvalOptions, 30_000);
performance.now = readMonotonicClock;

// Only the answer to the first claim reveals that the signers of both receipts have retired.
const beforeRotation = [await approveChange('rotation-1'), await approveChange('rotation-2')];
execFileSync('declog', ['member', 'simulate', '--dir', '.', '--rotate', 'validator-03']);
for (const authorization of beforeRotation) await client.claimChanges([authorization], approvalOptions);
