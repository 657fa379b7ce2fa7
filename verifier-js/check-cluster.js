// What the checks need of the `declog dev` cluster whose directory is their first argument.
import {spawnSync} from 'node:child_process';
import {existsSync, readFileSync} from 'node:fs';

process.chdir(process.argv[2]);
/** @param {string} path */
const readJSON = (path) => existsSync(path) ? JSON.parse(readFileSync(path, 'utf8')) : undefined;
/** @param {string} command */
export const runDeclog = (command) => JSON.parse(spawnSync('declog', [...command.split(' '), '--json', '--config=client.toml'], {encoding: 'utf8'}).stdout);
const config = readFileSync('client.toml', 'utf8');
export const options = {
  genesis: readJSON('genesis.json'), client: 'admin', key: readFileSync(/key_file = .(.*)./.exec(config)?.[1] ?? ''), endpoints: config.match(/127\.0\.0\.1:\d+/g) ?? [],
};

/** @param {string} example */
export function readRequest(example) {
  const {change, evidence, idempotency_key: idempotencyKey} = readJSON(`examples/${example}.json`);
  return {change, idempotencyKey, evidence: evidence.map((/** @type {Record<string, string>} */ {file, kind, name}) => (
    {name: name ?? file.split('/').at(-1), kind, content: readFileSync(`examples/${file}`), attestation: readJSON(`examples/${file}.attestation.json`)}))};
}
