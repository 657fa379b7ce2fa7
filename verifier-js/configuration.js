// The section "Configurations" of docs/reference/formats.md.
import {identifyMembership} from './epochs.js';
import {buildSignedMessage, decodeBitmap, hashMessage, hashParts, requireCondition, verifyInclusion, verifySignature} from './primitives.js';
import {encodeMessage} from './protobuf.js';

/** @import {Message} from './protobuf.js' */

/**
 * @param {Buffer} headerDigest
 * @param {Message} operators
 */
const hashConfiguration = (headerDigest, operators) => hashParts('configuration', headerDigest, encodeMessage('OperatorSet', operators));

/**
 * @param {string} subject what was signed, for errors
 * @param {Message} operators
 * @param {Buffer} message
 * @param {Message[]} signatures
 */
export function verifyOperatorSignatures(subject, operators, message, signatures) {
  requireCondition(operators?.threshold === BigInt(signatures.length), `${subject} has the wrong number of signatures`);
  let previousName = Buffer.alloc(0);
  for (const {operator, signature} of signatures) {
    const member = operators.members.find((/** @type {Message} */ candidate) => candidate.name === operator);
    requireCondition(member && previousName.compare(Buffer.from(operator)) < 0, `${subject} has an unknown, repeated or unsorted signer`);
    verifySignature(member, message, signature);
    previousName = Buffer.from(operator);
  }
}

/**
 * Returns the operators after the last approval.
 * @param {Buffer} logId
 * @param {Message} genesisOperators
 * @param {Message[]} approvals
 */
function followApprovals(logId, genesisOperators, approvals) {
  return approvals.reduce((operators, approval, index) => {
    const next = approval.operators ?? operators;
    const isRotation = !encodeMessage('OperatorSet', next).equals(encodeMessage('OperatorSet', operators));
    requireCondition(isRotation || approval.operators === null && index === approvals.length - 1, `approval ${index} does not change the operators`);
    const message = buildSignedMessage(logId, 'action', 0n, approval.action_id, hashConfiguration(approval.header_digest, next));
    verifyOperatorSignatures(`approval ${index}`, operators, message, approval.signatures);
    return next;
  }, genesisOperators);
}

/**
 * Returns the policies that name the change's action, after checking that the certificate's profile is theirs.
 * @param {Message[]} genesisPolicies
 * @param {Message} certificate
 */
function openRoute(genesisPolicies, certificate) {
  const {header, route, route_proof: proof, policies} = certificate.configuration;
  if (route || proof) {
    requireCondition(proof && route?.action === certificate.entry.decision.signed_proposal.proposal.change.action, 'route is not that of the change');
    verifyInclusion('Route', route, {index: proof.index, size: header.route_count, path: proof.hashes, root: header.route_root});
  }
  /** @type {Message[]} */
  const targets = route?.targets ?? [];
  const unused = [...policies];
  const routed = targets.map((target) => {
    /** @param {Message} policy */
    const isTarget = (policy) => hashMessage('policy', 'Policy', policy).equals(target.policy_digest);
    const policy = genesisPolicies.find(isTarget) ?? unused.shift();
    requireCondition(policy && isTarget(policy), 'a policy of the route is missing');
    return policy;
  });
  requireCondition(unused.length === 0, 'excerpt has a policy that is not in the route');
  const profileDigest = hashMessage('profile', 'Profile', certificate.profile);
  requireCondition(!certificate.profile || targets.some((target) => profileDigest.equals(target.profile_digest)), 'profile is not in the route');
  return routed;
}

/**
 * Returns the Configuration under which the entry was decided, with at least the parts that concern the entry.
 * @param {Buffer} logId
 * @param {Message} initial the configuration in genesis
 * @param {Message} membership that of the entry's epoch
 * @param {Message} certificate
 * @returns {Message}
 */
export function openConfiguration(logId, initial, membership, certificate) {
  const reference = certificate.entry.configuration;
  const excerpt = certificate.configuration;
  // Of the entries that are supported, only a claim that is not one of exemptions names no configuration in any epoch.
  const {claim} = certificate.entry;
  if (!reference && !excerpt && (membership.epoch === 1n || claim && claim.claim?.kind !== 'CLAIM_KIND_EXEMPT')) return initial;
  requireCondition(reference && excerpt?.header, 'configuration reference or excerpt is incomplete');
  const {header, approvals, attestors, client, client_proof: proof} = excerpt;
  const action = certificate.entry.governance?.action;
  if ((action?.restriction ?? action?.restriction_release)?.attestor) {
    requireCondition(hashMessage('attestors', 'Configuration', {attestors}).equals(header.attestors_digest), 'the attestors are not those of the configuration');
  } else {
    requireCondition(attestors.length === 0, 'a receipt must not list attestors');
  }
  const {team, team_proof: teamProof} = excerpt;
  if (action?.resolution?.team) {
    requireCondition(team && teamProof, 'the excerpt lacks the team');
    verifyInclusion('ReviewerTeam', team, {index: teamProof.index, size: header.team_count, path: teamProof.hashes, root: header.team_root});
  } else {
    requireCondition(!team && !teamProof, 'the excerpt has a team, but the entry names none');
  }
  requireCondition(identifyMembership(membership).equals(header.membership_digest), 'configuration is of another epoch');
  const headerDigest = hashMessage('configuration-header', 'ConfigurationHeader', header);
  requireCondition(approvals.at(-1)?.header_digest.equals(headerDigest), 'the last approval is not for the header');
  const operators = followApprovals(logId, initial.operators, approvals);
  const digest = hashConfiguration(headerDigest, operators);
  requireCondition(digest.equals(reference.digest) && header.sequence === reference.sequence, 'entry names another configuration');
  if (certificate.entry.decision) {
    requireCondition(client && proof, 'the excerpt lacks the client');
    verifyInclusion('Client', client, {index: proof.index, size: header.client_count, path: proof.hashes, root: header.client_root});
  } else {
    requireCondition(!client && !proof && !excerpt.route && !excerpt.route_proof, 'the excerpt of a resolution has a client or a route');
  }

  const quarantined = decodeBitmap(header.quarantined, membership.validators.length);
  /** @type {Map<string, string>} */
  const judgeVersions = new Map(header.judge_versions.map((/** @type {Message} */ {lineage, version}) => [lineage, version]));
  const policies = openRoute(initial.policies, certificate);
  return {
    ...initial,
    operators,
    operator_history: [initial.operators, ...approvals.map((/** @type {Message} */ approval) => approval.operators)],
    parameters: membership.parameters ?? initial.parameters,
    byzantine_count: membership.byzantine_count,
    validators: membership.validators.map((/** @type {Message} */ validator, /** @type {number} */ index) => (
      {...validator, quarantined: quarantined.includes(index), judge_version: judgeVersions.get(validator.lineage) ?? validator.judge_version})),
    attestors,
    clients: [client],
    reviewer_teams: team ? [team] : [],
    policies,
    observed_domains: policies.filter((_, index) => excerpt.route.targets[index].observed).map(({domain}) => domain),
    profiles: certificate.profile ? [certificate.profile] : [],
  };
}
