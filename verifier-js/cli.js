#!/usr/bin/env node
// Prints the decision of a receipt as JSON. Exit codes: 0 committed, 3 refused, 4 escalated, 6 approved, 7 denied, 8 another entry, 10 observed,
// 11 committed with an unproven waiver, 1 invalid, 2 usage.
import {randomUUID} from 'node:crypto';
import {existsSync, mkdirSync, readFileSync, renameSync, writeFileSync} from 'node:fs';
import {dirname, join} from 'node:path';
import {parseJSON} from './protobuf.js';
import {getLogId, verifyGateReceipt, verifyReceipt} from './receipt.js';

/** @type {Record<string, number>} */
const exitCodes = {committed: 0, refused: 3, escalated: 4, resolved_approved: 6, resolved_denied: 7, observed: 10};

/** @param {string} path */
function readJSONFile(path) {
  const bytes = readFileSync(path);
  const encoding = bytes[0] === 0xff ? 'utf-16le' : bytes[0] === 0xfe ? 'utf-16be' : 'utf-8';
  return parseJSON(new TextDecoder(encoding, {fatal: true}).decode(bytes)); // The decoder removes a byte order mark.
}

/**
 * Reads the proofs of the epoch store that docs/operations/membership.md describes.
 * @param {string} directory
 */
function readEpochs(directory) {
  const proofs = [];
  for (let path; existsSync(path = join(directory, `${proofs.length + 2}.json`));) proofs.push(readJSONFile(path));
  return proofs;
}

/**
 * @param {string} directory
 * @param {any[]} proofs
 */
function saveEpochs(directory, proofs) {
  try {
    for (const proof of proofs) {
      const temporaryPath = join(directory, `${randomUUID()}.tmp`);
      mkdirSync(directory, {recursive: true});
      writeFileSync(temporaryPath, JSON.stringify(proof), {flush: true});
      renameSync(temporaryPath, join(directory, `${proof.membership.epoch}.json`));
    }
  } catch (error) {
    console.error(`warning: epoch proofs are not saved, so retired keys are accepted: ${error}`);
  }
}

const waiverFlag = '--accept-unproven-waiver';
const paths = process.argv.slice(2).filter(argument => argument !== waiverFlag);
if (paths.length !== 2) {
  console.error(`usage: cli.js RECEIPT GENESIS [${waiverFlag}]`);
  process.exit(2);
}
try {
  const [receipt, genesis] = paths.map(readJSONFile);
  const epochDirectory = join(dirname(paths[1]), `epochs-${getLogId(genesis).slice(0, 16)}`);
  const knownEpochs = readEpochs(epochDirectory);
  const hasChange = receipt?.entry?.decision ?? receipt?.entry?.governance?.action?.resolution;
  const decision = (hasChange ? verifyReceipt : verifyGateReceipt)(genesis, receipt, knownEpochs);
  saveEpochs(epochDirectory, (receipt.epochs ?? []).slice(knownEpochs.length));
  console.log(JSON.stringify(decision));
  process.exitCode = exitCodes[decision.outcome] ?? 8;
  if ('unprovenWaiver' in decision && !process.argv.includes(waiverFlag)) {
    console.error(`the commit does not prove that operators waived its lineage; if they had signed that waiver before release 0.5, pass ${waiverFlag}`);
    process.exitCode = 11;
  }
} catch (error) {
  console.error(`${paths[0]} is not verified: ${error instanceof Error ? error.message : error}`);
  process.exitCode = 1;
}
