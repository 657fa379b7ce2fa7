// The operators' signatures on the waiver that a commit names.
import {verifyOperatorSignatures} from './configuration.js';
import {buildSignedMessage, hashMessage, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

/**
 * Returns false for a commit whose waiver is unproven, which is valid only in a log that began before version 5.
 * @param {Message} genesis
 * @param {Buffer} logId
 * @param {Message} configuration
 * @param {Message} entry
 */
export function verifyWaiver(genesis, logId, configuration, {decision, ledger_time_ms: ledgerTimeMs}) {
  const needsWaiver = decision.outcome === 'OUTCOME_COMMITTED' && decision.waived_lineage !== '';
  if (!decision.waiver) {
    requireCondition(!needsWaiver || !genesis.proves_waivers, 'the commit does not prove that operators waived its lineage');
    return !needsWaiver;
  }
  const {action, signatures, installed} = decision.waiver;
  requireCondition(needsWaiver && action?.waiver && action.version === 1n && !installed, 'the waiver is malformed, or the entry is no commit with a waived lineage');
  const {lineage, domains, expires_at_ms: expiresAtMs} = action.waiver;
  requireCondition(lineage === decision.waived_lineage && expiresAtMs > ledgerTimeMs && (domains.length === 0 || domains.includes(decision.domain)), 'the waiver does not cover the commit');
  const message = buildSignedMessage(logId, 'action', 0n, hashMessage('action', 'Action', action), Buffer.alloc(0));
  verifyOperatorSignatures('the waiver', configuration.operators, message, signatures);
  return true;
}
