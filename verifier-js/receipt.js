// The section "Verifying a receipt" of docs/reference/formats.md.
import {isDeepStrictEqual} from 'node:util';
import {openConfiguration} from './configuration.js';
import {matchPolicy} from './domain.js';
import {checkVerifierVersion, followEpochs, getOrderingQuorum, isCommitteeRetired, verifyCheckpoint} from './epochs.js';
import {matchResource, verifyGateEntry} from './gate.js';
import {decodeBitmap, hashMessage, hashParts, requireCondition, verifyInclusion, verifySignature} from './primitives.js';
import {buildProposalMessage} from './proposal.js';
import {decodeMessage, encodeMessage} from './protobuf.js';
import {verifyResolution} from './resolution.js';
import {applyCommitRule, findValidVoters} from './rule.js';
import {verifyWaiver} from './waiver.js';

/** @import {Message} from './protobuf.js' */

/** The reasons of the escalations that do not follow from votes. */
const administrativeReasons = ['ATTEMPT_LIMIT', 'EVIDENCE_OMITTED', 'SUSPENDED', 'REVOKED', 'RESTRICTED', 'EPOCH_ENDED', 'UNRECORDED_DISSENT'].map((name) => `ESCALATION_REASON_${name}`);

/** @param {unknown} genesisJSON */
export const getLogId = (genesisJSON) => hashMessage('genesis', 'Genesis', decodeMessage('Genesis', genesisJSON)).toString('hex');

/**
 * @param {Buffer} logId
 * @param {Message[]} clients
 * @param {Message} signedProposal
 */
function verifyProposal(logId, clients, {proposal, expires_at_ms: expiresAtMs, signature, salt_digest: saltDigest}) {
  const client = clients.find(({name}) => name === proposal.client);
  requireCondition(client?.roles.includes('ROLE_PROPOSER') && client, 'the client is not a proposer');
  requireCondition(!client.roles.includes('ROLE_CANARY'), 'canaries are not supported, and authorize nothing');
  requireCondition(!proposal.caller || client.roles.includes('ROLE_GATEWAY'), 'the client names a caller without the gateway role');
  requireCondition(!proposal.execution_id || client.roles.includes('ROLE_GATEWAY'), 'the client sets execution_id without the gateway role');
  const {resource} = proposal.change;
  requireCondition(client.resources.length === 0 || client.resources.some((/** @type {string} */ pattern) => matchResource(pattern, resource)),
    'the resource is outside the scope of the client');
  verifySignature(client, buildProposalMessage(logId, proposal, expiresAtMs, saltDigest), signature);
}

/**
 * Returns the profile that is in force for a policy and an entry, or null.
 * @param {Message} configuration
 * @param {Buffer} policyDigest
 * @param {Message} entry
 * @returns {Message | null}
 */
function findProfile({validators, profiles}, policyDigest, {version, ledger_time_ms: ledgerTimeMs}) {
  const committeeDigest = hashParts('committee', ...validators.map((/** @type {Message} */ validator) =>
    encodeMessage('Validator', {...validator, public_key: null, quarantined: null, peer_address: null, api_address: null, zone: null})));
  const quarantined = [...validators.keys()].filter((index) => validators[index].quarantined);
  return profiles.find((/** @type {Message} */ profile) =>
    profile.version === version && profile.policy_digest.equals(policyDigest) && profile.committee_digest.equals(committeeDigest) &&
    isDeepStrictEqual(decodeBitmap(profile.quarantined, validators.length), quarantined) && ledgerTimeMs < profile.expires_at_ms) ?? null;
}

/**
 * @param {Message} configuration
 * @param {Message} certificate
 */
function verifyOutcome(configuration, certificate) {
  const {decision} = certificate.entry;
  const {change} = decision.signed_proposal.proposal;
  const policy = matchPolicy(configuration.policies, change, decision.domain, decision.outcome === 'OUTCOME_COMMITTED');
  const policyDigest = policy ? hashMessage('policy', 'Policy', policy) : Buffer.alloc(0);
  requireCondition(decision.domain === (policy?.domain ?? '') && policyDigest.equals(decision.policy_digest), 'entry names the wrong domain or policy');
  const profile = findProfile(configuration, policyDigest, certificate.entry);
  const profileDigest = profile ? hashMessage('profile', 'Profile', profile) : Buffer.alloc(0);
  requireCondition(profileDigest.equals(decision.profile_digest) && isDeepStrictEqual(certificate.profile, profile), 'the profile is not the one in force');

  const validatorCount = configuration.validators.length;
  requireCondition(decodeBitmap(decision.stored_by, validatorCount).length >= getOrderingQuorum(validatorCount) &&
    decodeBitmap(decision.checked_by, validatorCount).length > configuration.byzantine_count, 'too few validators stored or checked the evidence');

  const voters = findValidVoters(decision.votes, configuration, policy?.obligations.length ?? 0);
  const {outcome, escalation_reason: reason, lineages} = decision;
  requireCondition(decision.canary_outcome === 'OUTCOME_UNSPECIFIED', 'canary_outcome is set for a client that is no canary');
  requireCondition(reason === 'ESCALATION_REASON_RESTRICTED' ? decision.restriction_index !== null && decision.restriction_index < certificate.entry.index :
    decision.restriction_index === null, 'restriction_index does not match the escalation reason');
  const isAdministrative = profile !== null && (administrativeReasons.includes(reason) || reason === 'ESCALATION_REASON_UNCALIBRATED' && !decision.votes);
  requireCondition(profile?.version === 2n || !decision.raised_minimums, 'raised_minimums is set without a profile of version 2');
  requireCondition(profile?.version === 2n || decision.panel === 0n && decision.waived_lineage === '', 'panel or waived_lineage is set without a profile of version 2');
  if (policy && configuration.observed_domains.includes(policy.domain)) {
    const isBypassed = !decision.votes && ['ESCALATION_REASON_SUSPENDED', 'ESCALATION_REASON_UNCALIBRATED'].includes(reason);
    requireCondition(lineages.length === 0 && (isBypassed ? outcome === 'OUTCOME_ESCALATED' : outcome === 'OUTCOME_OBSERVED' && reason === 'ESCALATION_REASON_UNSPECIFIED'),
      'the domain is observed, so the entry must be an observation, or an escalation without votes');
    return;
  }
  const proposalId = hashMessage('proposal', 'Proposal', decision.signed_proposal.proposal);
  const panelNumber = profile?.version === 1n && profile.panels ? 1 + proposalId.readUInt32BE() % profile.panels.members.length : Number(decision.panel);
  const byzantineCount = decision.raised_minimums ? Number(configuration.byzantine_count) : null;
  const result = profile && applyCommitRule(configuration.validators, profile, {...voters, panelNumber, waivedLineage: decision.waived_lineage}, byzantineCount);
  const expected = result && !isAdministrative ? result :
    {outcome: 'OUTCOME_ESCALATED', escalation_reason: isAdministrative ? reason : 'ESCALATION_REASON_UNCALIBRATED', lineages: []};
  requireCondition(isDeepStrictEqual({outcome, escalation_reason: reason, lineages}, expected), `the commit rule gives ${JSON.stringify(expected)}`);
}

/**
 * Verifies that the receipt's entry is in the log, and opens the configuration that it names.
 * @param {unknown} genesisJSON
 * @param {unknown} receiptJSON
 * @param {unknown[]} knownEpochsJSON
 */
function openReceipt(genesisJSON, receiptJSON, knownEpochsJSON) {
  const [genesis, certificate] = [decodeMessage('Genesis', genesisJSON), decodeMessage('Certificate', receiptJSON)];
  const logId = hashMessage('genesis', 'Genesis', genesis);
  requireCondition(logId.equals(certificate.log_id), 'receipt is for another log');
  const {entry, checkpoint} = certificate;
  requireCondition(!certificate.evidence && certificate.ballots.length + certificate.attempts.length === 0, 'full certificates are not supported');
  const header = checkpoint?.header;
  requireCondition(header?.checkpoint && entry, 'receipt lacks a checkpoint or an entry');
  requireCondition([genesis, certificate].every(({version}) => version === 1n), 'a version is not 1');
  requireCondition([1n, 2n].includes(entry.version), 'the version of the entry is neither 1 nor 2');

  const {protocol_version: version} = genesis.configuration;
  requireCondition(version <= 2n || version > 6n, `genesis has protocol version ${version}, expected 1, 2 or more than 6`);
  const knownProofs = knownEpochsJSON.map((proof) => decodeMessage('EpochProof', proof));
  // A validator omits the proofs that its caller has.
  if (certificate.epochs.length === 0) certificate.epochs = knownProofs.filter((proof) => proof.membership?.epoch <= header.epoch);
  const memberships = followEpochs(logId, genesis.configuration, certificate.epochs);
  const membership = memberships.find(({epoch}) => epoch === entry.epoch);
  requireCondition(membership, 'no proof establishes the epoch of the entry');
  checkVerifierVersion(genesis.configuration, memberships[memberships.length - 1]);
  verifyCheckpoint(logId, memberships[memberships.length - 1], checkpoint);
  followEpochs(logId, genesis.configuration, knownProofs);
  const isRetired = isCommitteeRetired(knownProofs, certificate, memberships[memberships.length - 1]);
  verifyInclusion('Entry', entry, {index: entry.index, size: header.checkpoint.log_size, path: certificate.inclusion_proof, root: header.checkpoint.log_root});
  const configuration = openConfiguration(logId, genesis.configuration, membership, certificate);
  return {genesis, certificate, logId, configuration, isRetired};
}

/**
 * Is verifyReceipt for a restriction, a release, a withdrawal, an emergency change or the answer to a claim. None of them authorizes a change.
 * @param {unknown} genesisJSON
 * @param {unknown} receiptJSON
 * @param {unknown[]} knownEpochsJSON
 */
export function verifyGateReceipt(genesisJSON, receiptJSON, knownEpochsJSON = []) {
  const {genesis, certificate, logId, configuration} = openReceipt(genesisJSON, receiptJSON, knownEpochsJSON);
  return {index: Number(certificate.entry.index), outcome: verifyGateEntry(logId, configuration, certificate), simulation: Boolean(genesis.simulation)};
}

/**
 * Returns the entry in which the current committee answers claim, whose nonce proves that the entry is new.
 * @param {unknown} genesisJSON
 * @param {unknown} receiptJSON
 * @param {unknown[]} knownEpochsJSON
 * @param {Message} claim
 * @returns {Message}
 */
export function verifyClaimAnswer(genesisJSON, receiptJSON, knownEpochsJSON, claim) {
  const {certificate, logId, configuration, isRetired} = openReceipt(genesisJSON, receiptJSON, knownEpochsJSON);
  verifyGateEntry(logId, configuration, certificate);
  const {entry} = certificate;
  requireCondition(entry.claim && hashMessage('claim', 'Claim', entry.claim.claim).equals(hashMessage('claim', 'Claim', claim)), `entry ${entry.index} does not answer the claim`);
  requireCondition(!isRetired, `a retired committee signed entry ${entry.index}`);
  return entry;
}

/**
 * Verifies the receipt of a decision or a resolution, and throws if it is invalid. A refusal has a valid receipt too, and so has
 * another change: the caller must check outcome, change, simulation and executeByMs.
 * @param {unknown} genesisJSON the parsed genesis file, which is trusted
 * @param {unknown} receiptJSON
 * @param {unknown[]} knownEpochsJSON the longest member "epochs" of any receipt that was verified before. If it shows
 *   that the signers of the checkpoint have retired, the receipt authorizes nothing, and executeByMs is 0.
 *   The same holds for a commit of an earlier release that names a waived lineage without the operators' signatures.
 *   Only such a commit has the member unprovenWaiver.
 */
export function verifyReceipt(genesisJSON, receiptJSON, knownEpochsJSON = []) {
  const {genesis, certificate, logId, configuration, isRetired} = openReceipt(genesisJSON, receiptJSON, knownEpochsJSON);
  const {entry} = certificate;
  const resolution = entry.governance?.action?.resolution;
  requireCondition(!entry.claim && (resolution || !entry.governance), 'only decisions and resolutions are supported');
  const proposal = (resolution ?? entry.decision?.signed_proposal)?.proposal;
  requireCondition(proposal?.change && proposal.version === 1n, 'receipt lacks a proposal of version 1 with a change');
  if (resolution) {
    verifyResolution(logId, configuration, certificate);
  } else {
    verifyProposal(logId, configuration.clients, entry.decision.signed_proposal);
    verifyOutcome(configuration, certificate);
  }
  const hasUnprovenWaiver = !resolution && !verifyWaiver(genesis, logId, configuration, entry);
  return {
    index: Number(entry.index),
    outcome: resolution ? `resolved_${resolution.approved ? 'approved' : 'denied'}` : String(entry.decision.outcome).replace('OUTCOME_', '').toLowerCase(),
    ...(resolution ? {escalationIndex: Number(resolution.escalation_index)} : {}),
    proposalId: hashMessage('proposal', 'Proposal', proposal).toString('hex'),
    /** @type {{action: string, resource: string, content: string}} */
    change: proposal.change,
    simulation: Boolean(genesis.simulation),
    ...(hasUnprovenWaiver ? {unprovenWaiver: true} : {}),
    executeByMs: isRetired || hasUnprovenWaiver ? 0 : Number(entry.ledger_time_ms + configuration.parameters.execution_window_ms),
  };
}
