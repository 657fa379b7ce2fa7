// Usage: check-secrets.js CLUSTER_DIRECTORY. Checks that the client sends no secret to a validator of `declog dev` that would accept it (L18).
import assert from 'node:assert/strict';
import {createPrivateKey} from 'node:crypto';
import {once} from 'node:events';
import {readFileSync, writeFileSync} from 'node:fs';
import {createServer} from 'node:https';
import {options, readRequest} from './check-cluster.js';
import {Client} from './client.js';
import {createCredentials} from './connection.js';

/** @type {Set<string | undefined>} */
const methods = new Set();
const validatorKey = createPrivateKey(readFileSync(`nodes/${options.genesis.configuration.validators[0].name}/validator.key`));
const liar = createServer(createCredentials(validatorKey), (call, response) => {
  methods.add(call.resume().url?.split('/').at(-1));
  if (call.url?.endsWith('GetDecision')) response.writeHead(404).end('{"code": "not_found"}');
  else response.writeHead(409).end('{"code": "already_exists"}');
}).listen(0, '127.0.0.1').unref();
await once(liar, 'listening');
const liarOptions = {...options, endpoints: [`127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (liar.address()).port}`]};
const client = new Client(liarOptions);

const secret = 'DB_PASSWORD=example-value';
const request = {change: {action: 'dns.update', resource: 'zone/example', content: {}}, evidence: [{name: 'output', kind: 'note', content: 'harmless '.repeat(10_000)}]};
const refusal = {code: 'invalid_argument', message: /^(?!.*example-value).*holds a credential/};
await assert.rejects(client.submit({...request, evidence: [{name: 'output', kind: 'note', content: options.key}]}), refusal);
await assert.rejects(client.submit({...request, change: {...request.change, content: {command: secret}}}), refusal);
await assert.rejects(client.submit({...request, idempotencyKey: secret}), refusal);
await assert.rejects(client.recordResult({claimId: 'job', indexes: [0]}, {isApplied: true, note: secret}), refusal);
const example = readRequest('commit');
const commit = await new Client(options).submit(example);
await assert.rejects(client.claimChanges([{receipt: commit.receipt, change: example.change}], {allowSimulation: true, claimId: secret}), refusal);

/**
 * Returns the path of a replacement for declog.
 * @param {string} name
 * @param {string} script
 */
function writeProgram(name, script) {
  writeFileSync(name, `#!/bin/sh\n${script}\n`, {mode: 0o755});
  return `./${name}`;
}

// Nothing is sent without a positive result, and no failure keeps its slot.
for (const declogPath of ['./missing', 'true', 'false', writeProgram('failing', 'echo \'{"is_clean": true}\'; exit 1')]) {
  await assert.rejects(new Client({...liarOptions, declogPath}).submit(request), {code: 'failed_precondition'});
}
const hanging = new Client({...liarOptions, declogPath: writeProgram('hanging', 'exec sleep 60')});
await Promise.all([...Array(100).keys()].map((number) => assert.rejects(hanging.submit(request, 1000 - 5 * number), {code: 'deadline_exceeded'})));
assert.deepEqual([...methods], ['GetDecision']);
await Promise.all([...Array(40).keys()].map(() => assert.rejects(client.submit(request, Infinity), {code: 'already_exists'})));

// A decided proposal keeps its decision if a later version of the scan refuses it.
const stricter = new Client({...options, declogPath: writeProgram('stricter', 'echo \'{"refusal": "new rule"}\'; exit 3')});
assert.equal((await stricter.submit(example)).index, commit.index);
await assert.rejects(stricter.submit(request), {code: 'invalid_argument', message: 'new rule'});
