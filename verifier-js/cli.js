#!/usr/bin/env node
// Prints the decision of a receipt as JSON. Exit codes: 0 committed, 3 refused, 4 escalated, 1 invalid, 2 usage.
import {readFileSync} from 'node:fs';
import {verifyReceipt} from './receipt.js';

/** @type {Record<string, number>} */
const exitCodes = {committed: 0, refused: 3, escalated: 4};

/** @param {string} path */
function readJSONFile(path) {
  const bytes = readFileSync(path);
  const encoding = bytes[0] === 0xff ? 'utf-16le' : bytes[0] === 0xfe ? 'utf-16be' : 'utf-8';
  return JSON.parse(new TextDecoder(encoding, {fatal: true}).decode(bytes)); // The decoder removes a byte order mark.
}

const paths = process.argv.slice(2);
if (paths.length !== 2) {
  console.error('usage: cli.js RECEIPT GENESIS');
  process.exit(2);
}
try {
  const decision = verifyReceipt(readJSONFile(paths[1]), readJSONFile(paths[0]));
  console.log(JSON.stringify(decision));
  process.exitCode = exitCodes[decision.outcome];
} catch (error) {
  console.error(`${paths[0]} is not verified: ${error instanceof Error ? error.message : error}`);
  process.exitCode = 1;
}
