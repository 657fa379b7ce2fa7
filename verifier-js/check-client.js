// Usage: check-client.js CLUSTER_DIRECTORY. Submits the examples of `declog dev` with the JavaScript client, and compares it with declog on PATH.
import assert from 'node:assert/strict';
import {spawnSync} from 'node:child_process';
import {createPrivateKey, generateKeyPairSync} from 'node:crypto';
import {once} from 'node:events';
import {readFileSync} from 'node:fs';
import {createServer} from 'node:https';
import {createServer as createTCPServer} from 'node:net';
import {setTimeout as sleep} from 'node:timers/promises';
import {gzipSync} from 'node:zlib';
import {options, readRequest, runDeclog} from './check-cluster.js';
import {Client} from './client.js';
import {createCredentials} from './connection.js';
import {getLogId, verifyReceipt} from './receipt.js';

const client = new Client(options);
for (const example of ['commit', 'refuse', 'escalate']) {
  const [actual, expected] = [await client.submit(readRequest(example)), runDeclog(`submit examples/${example}.json`)];
  assert.deepEqual([actual.index, actual.outcome, actual.proposalId], [expected.index, expected.outcome, expected.proposal_id]);
}

const request = {change: {action: 'dns.update', resource: 'zöne', content: {b: [1.5, null], 10: '\u2028"', 9: true}}, evidence: []};
const escalation = await client.submit(request);
assert.equal(await client.getResolution(escalation), null);
spawnSync('declog', 'escalations resolve 2 3 --approve --key operators/operator-0.key --key operators/operator-1.key --config client.toml'.split(' '));
assert.equal((await client.getResolution(escalation))?.outcome, 'resolved_approved');

await assert.rejects(client.submit({...request, change: {...request.change, action: ''}}), {code: 'invalid_argument'});
await assert.rejects(client.submit({...request, change: {...request.change, content: {port: NaN}}}), /no exact JSON form/);
const oversizedRequest = {...request, evidence: [{name: 'oversized', kind: 'note', content: Buffer.alloc(20 << 20, ' ')}]};
await assert.rejects(client.submit(oversizedRequest, 60_000), {code: 'invalid_argument', message: /max_bundle_bytes is 16777216/});
const unregisteredKey = generateKeyPairSync('ed25519').privateKey.export({type: 'pkcs8', format: 'pem'});
await assert.rejects(new Client({...options, key: unregisteredKey}).submit(request, 60_000), {code: 'permission_denied'});

// A server without a validator's key receives no proposal.
/** @type {Set<string | undefined>} */
const paths = new Set();
const server = createServer(createCredentials(generateKeyPairSync('ed25519').privateKey), ({url}, response) => paths.add(url) && response.end('{}')).listen(0, '127.0.0.1');
await once(server, 'listening');
const {port} = /** @type {import('node:net').AddressInfo} */ (server.address());
await assert.rejects(new Client({...options, endpoints: [`127.0.0.1:${port}`]}).submit(request, 3000), {code: 'deadline_exceeded'});
assert.deepEqual([...paths], ['/declog.v1.DecisionService/GetEpochs']);
server.close();

/**
 * Returns an endpoint that has the key of a validator.
 * @param {import('node:http').RequestListener} handleRequest
 */
async function startLyingValidator(handleRequest, validatorIndex = 0, skipsContinue = false) {
  const liar = createServer(createCredentials(createPrivateKey(readFileSync(`nodes/${options.genesis.configuration.validators[validatorIndex].name}/validator.key`))), handleRequest).listen(0, '127.0.0.1').unref();
  if (skipsContinue) liar.on('checkContinue', handleRequest);
  await once(liar, 'listening');
  return `127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (liar.address()).port}`;
}

// A large request leaves a stalled connection early, and then gets an answer that takes longer than a small one may.
let uploadCount = 0;
const slow = await startLyingValidator((upload, response) => upload.resume() && ++uploadCount > 1 && setTimeout(() => response.writeHead(409).end('{"code": "already_exists"}'), 16_000));
const largeRequest = {...request, evidence: [{name: 'large', kind: 'note', content: Buffer.alloc(2 << 20)}]};
const slowCheck = assert.rejects(new Client({...options, endpoints: [slow]}).submit(largeRequest, 60_000), {code: 'already_exists'});
// So does a compressed one, whose scan for secrets depends on its expanded size.
const compressedRequest = {...request, evidence: [{name: 'log.gz', kind: 'note', content: gzipSync('harmless')}]};
const scanning = await startLyingValidator((upload, response) => upload.resume() && setTimeout(() => response.writeHead(409).end('{"code": "already_exists"}'), 16_000));
const compressedCheck = assert.rejects(new Client({...options, endpoints: [scanning]}).submit(compressedRequest, 60_000), {code: 'already_exists'});
const compressedSecret = {name: 'log.gz', kind: 'note', content: gzipSync('DB_PASSWORD=example-value')};
await assert.rejects(client.submit({...request, evidence: [compressedSecret]}), {code: 'invalid_argument', message: /holds a credential/});

// One validator with two endpoints is no quorum.
const aliases = await Promise.all([0, 1].map(() => startLyingValidator((_, response) => response.writeHead(404).end('{"code": "not_found"}'))));
await assert.rejects(new Client({...options, endpoints: aliases}).getResolution(escalation, 1500), {code: 'deadline_exceeded'});

// An endpoint whose handshake has failed is not tried again while the others answer.
let handshakeCount = 0;
const closing = createTCPServer((socket) => ++handshakeCount && socket.destroy()).listen(0, '127.0.0.1').unref();
await once(closing, 'listening');
const answering = await Promise.all([0, 1, 2, 3].map((index) => startLyingValidator((_, response) => response.writeHead(404).end('{"code": "not_found"}'), index)));
const pollingClient = new Client({...options, endpoints: [`127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (closing.address()).port}`, ...answering]});
for (let pollCount = 0; pollCount < 12; pollCount++) assert.equal(await pollingClient.getResolution(escalation), null);
assert.equal(handshakeCount, 1);

// A call ends once the bundle exceeds the memory budget of most validators.
const smallBudgets = await Promise.all([0, 1, 2].map((index) => startLyingValidator((upload, response) => (
  upload.resume() && response.writeHead(503, {'Declog-Bundle-Limit': 1}).end('{"code": "unavailable"}')), index)));
const unavailable = await Promise.all([2, 3].map((index) => startLyingValidator((upload, response) => upload.resume() && response.writeHead(503).end('{"code": "unavailable"}'), index)));
await assert.rejects(new Client({...options, endpoints: [...smallBudgets, unavailable[1]]}).submit(request, 60_000), {code: 'memory_budget'});
await assert.rejects(new Client({...options, endpoints: [...smallBudgets.slice(0, 2), ...unavailable]}).submit(request, 3000), {code: 'deadline_exceeded'});

// A validator refuses a large request before it reads the body. It resets the connection if that body is sent anyway.
const refusing = await startLyingValidator((upload, response) => (
  upload.headers.expect ? response.writeHead(503, {'Declog-Bundle-Limit': 1}).end('{"code": "unavailable"}') : upload.socket.destroy()), 0, true);
await assert.rejects(new Client({...options, endpoints: [refusing]}).submit(largeRequest, 20_000), {code: 'memory_budget'});

// A call ends at its timeout although the validator switches protocols.
const switching = await startLyingValidator(({socket}) => socket.write('HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n'));
await assert.rejects(new Client({...options, endpoints: [switching]}).submit(request, 1500), {code: 'deadline_exceeded'});

await Promise.all([slowCheck, compressedCheck]);

// A client that knows only genesis learns of a shorter proposal lifetime.
runDeclog('governance apply --parameter max_proposal_lifetime_ms=30s --parameter max_bundle_bytes=33554432 --key operators/operator-0.key --key operators/operator-1.key');
assert.equal((await new Client(options).submit({...request, idempotencyKey: 'later'}, 60_000)).outcome, 'escalated');

// It also learns of a higher max_bundle_bytes, and then uploads the bundle.
await assert.rejects(new Client(options).submit({...oversizedRequest, change: {...request.change, action: ''}}, 120_000), {code: 'invalid_argument', message: /action/});

// A receipt verifies from genesis alone although its validator omits the proofs that the client has.
const laterRequest = {...request, idempotencyKey: 'later'};
const receipt = /** @type {{epochs: unknown[]}} */ ((await new Client(options).submit(laterRequest, 60_000)).receipt);
const omitting = await startLyingValidator((upload, response) => upload.resume() && response.end(JSON.stringify({certificate: {...receipt, epochs: undefined}})));
const completed = await new Client({...options, endpoints: [omitting], knownEpochs: receipt.epochs}).submit(laterRequest);
assert.equal(verifyReceipt(options.genesis, completed.receipt).index, completed.index);

// A client accepts no receipt, absence or gate that its validators cannot link to its pin.
/** @type {Record<string, [number, object]>} */
const answers = {};
const rolledBack = await Promise.all([0, 1].map((index) => startLyingValidator((call, response) => {
  const [status, body] = answers[call.resume().url?.split('/').at(-1) ?? ''] ?? [503, {code: 'unavailable'}];
  response.writeHead(call.headers['declog-log-id'] === getLogId(options.genesis) ? status : 503).end(JSON.stringify(body));
}, index)));
const pinnedClient = new Client({...options, endpoints: rolledBack, knownEpochs: receipt.epochs});
answers.Submit = [200, {certificate: receipt}];
await pinnedClient.submit(laterRequest, 20_000);
answers.Submit = [200, {certificate: escalation.receipt}];
answers.GetDecision = [404, {code: 'not_found'}];
for (answers.ProveConsistency of /** @type {[number, object][]} */ ([[404, {code: 'not_found'}], [200, {first_root: Buffer.alloc(32).toString('base64')}]])) {
  await assert.rejects(pinnedClient.submit(request, 20_000), {code: 'forked'});
  await assert.rejects(pinnedClient.getResolution(escalation, 20_000), {code: 'forked'});
}

// Concurrent receipts of one history all pass, in any order.
const concurrent = await Promise.all([...Array(12).keys()].map((number) => sleep(100 * number).then(() => client.submit({...request, change: {...request.change, resource: `zone/${number}`}}, 60_000))));
assert.equal(new Set(concurrent.map(({index}) => index)).size, concurrent.length);
