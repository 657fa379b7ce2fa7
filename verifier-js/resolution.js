// The signatures of the operators or of a team's reviewers on a resolution, as docs/reference/formats.md defines them.
import {verifyOperatorSignatures} from './configuration.js';
import {matchResource} from './gate.js';
import {buildSignedMessage, hashMessage, hashParts, requireCondition} from './primitives.js';

/** @import {Message} from './protobuf.js' */

const maxAffectedBytes = 8192;

/**
 * Returns the names in the member terraform.affects of the change's content.
 * @param {Message} change
 * @returns {string[]}
 */
function listAffectedNames(change) {
  const list = JSON.parse(change.content).terraform?.affects ?? [];
  if (Buffer.byteLength(JSON.stringify(list)) > maxAffectedBytes) return ['*'];
  return [list].flat().map((name) => typeof name === 'string' ? name.replace(/^access\.grant:/, '') : '');
}

/**
 * Returns the reviewers who may sign the resolution, as an OperatorSet.
 * @param {Message[]} teams
 * @param {Message} resolution
 */
function findReviewers(teams, {team: teamName, proposal, approved}) {
  const team = teams.find(({name}) => name === teamName);
  requireCondition(team, 'the team is not registered');
  for (const resource of [proposal.change.resource, ...listAffectedNames(proposal.change)]) {
    const isInScope = team.resources.some((/** @type {string} */ pattern) => matchResource(pattern, resource));
    requireCondition(isInScope && !resource.split('/').includes('..'), 'the change is outside the scope of the team');
  }
  /** @param {Message} reviewer */
  const isProposer = ({name, identities}) => [name, ...identities].some((identity) => identity === proposal.client || identity === proposal.caller);
  return {threshold: team.threshold, members: team.reviewers.filter((/** @type {Message} */ reviewer) => !approved || !isProposer(reviewer))};
}

/**
 * @param {Buffer} logId
 * @param {Message} configuration
 * @param {Message} certificate
 */
export function verifyResolution(logId, configuration, {entry, profile}) {
  const {action, signatures, installed} = entry.governance;
  const {version, reason, abandons_rationales: abandonsRationales, resolution, ...otherBodies} = action;
  requireCondition(version === 1n && [entry.decision, installed, profile, ...Object.values(otherBodies)].every((field) => field === null), 'the resolution is malformed');
  /** @type {Buffer[]} */
  const groupProof = resolution.group_proof;
  const leaf = hashMessage('action', 'Action', {version, reason, resolution: {...resolution, group_proof: []}});
  const root = groupProof.reduce((node, sibling) => hashParts('resolution-node', ...[node, sibling].sort(Buffer.compare)), leaf);
  const message = groupProof.length > 0 ? buildSignedMessage(logId, 'resolution-group', 0n, root) : buildSignedMessage(logId, 'action', 0n, leaf, Buffer.alloc(0));
  const signers = resolution.team ? findReviewers(configuration.reviewer_teams, resolution) : configuration.operators;
  verifyOperatorSignatures('the resolution', signers, message, signatures);
}
