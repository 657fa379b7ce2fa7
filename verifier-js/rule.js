// The commit rule of docs/commit-rule.md.
import {decodeBitmap, requireCondition} from './primitives.js';

/**
 * @import {Message} from './protobuf.js'
 * @typedef {{endorsers: number[], rejecters: number[]}} Voters
 */

const billion = 1_000_000_000n;

/** @param {bigint[]} values */
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0n);

/**
 * @param {bigint[]} weights
 * @param {number[]} members
 */
const sumWeights = (weights, members) => sumValues(members.map((member) => weights[member]));

/**
 * @param {bigint[]} configured
 * @param {number[][]} lineages the members of each
 * @param {bigint} sharePpb
 */
function computeEffectiveWeights(configured, lineages, sharePpb) {
  const totals = lineages.map((members) => sumWeights(configured, members) * 1000n);
  /**
   * @param {bigint} total
   * @param {bigint} limit
   */
  const applyLimit = (total, limit) => total < limit ? total : limit;
  if (totals.every((total) => total * billion <= sharePpb * sumValues(totals))) return {effective: configured, isScaled: totals.map(() => false)};
  let limit = 0n;
  for (let step = 1n << 36n; step > 0n; step >>= 1n) {
    const candidate = limit + step;
    if (candidate * billion <= sharePpb * sumValues(totals.map((total) => applyLimit(total, candidate)))) limit = candidate;
  }
  const effective = configured.map(() => 0n);
  lineages.forEach((members, lineage) => {
    /** @param {number} count */
    const scalePrefix = (count) => sumWeights(configured, members.slice(0, count)) * 1000n * applyLimit(totals[lineage], limit) / totals[lineage];
    members.forEach((member, position) => { effective[member] = scalePrefix(position + 1) - scalePrefix(position); });
  });
  return {effective, isScaled: totals.map((total) => total > limit)};
}

/**
 * Checks the form of a vote table, and returns the voters whose citations are confirmed.
 * @param {Message | null} table
 * @param {Message} configuration
 * @param {number} obligationCount
 * @returns {Voters}
 */
export function findValidVoters(table, configuration, obligationCount) {
  if (!table) return {endorsers: [], rejecters: []};
  const validatorCount = configuration.validators.length;
  /** @param {Buffer} bitmap */
  const decodeMembers = (bitmap) => {
    const members = decodeBitmap(bitmap, validatorCount);
    requireCondition(members.every((member) => !configuration.validators[member].quarantined), 'a quarantined validator votes or confirms');
    return members;
  };
  /** @type {Record<string, number[] | undefined>} */
  const voters = {VERDICT_ENDORSE: decodeMembers(table.endorsed_by), VERDICT_REJECT: decodeMembers(table.rejected_by)};
  const everyone = [...Object.values(voters), ...table.abstentions.map((/** @type {Message} */ row) => decodeBitmap(row.validators, validatorCount))].flat();
  requireCondition(new Set(everyone).size === everyone.length, 'a validator has more than one verdict');

  /** @type {Message[]} */
  const confirmedRows = table.citations.filter((/** @type {Message} */ row) => {
    const [citers, members] = [decodeMembers(row.cited_by), voters[row.verdict]];
    requireCondition(citers.every((citer) => members?.includes(citer)), 'a citation is not for the verdict of its validator');
    return new Set([...citers, ...decodeMembers(row.confirmed_by)]).size > configuration.byzantine_count;
  });
  /** @param {number} voter */
  const listRows = (voter) => confirmedRows.filter((row) => decodeMembers(row.cited_by).includes(voter));
  const obligations = Array.from({length: obligationCount}, (_, index) => BigInt(index + 1));
  return {
    endorsers: decodeMembers(table.endorsed_by).filter((voter) => obligations.every((number) => listRows(voter).some((row) => row.citation?.obligation === number))),
    rejecters: decodeMembers(table.rejected_by).filter((voter) => listRows(voter).length > 0),
  };
}

/**
 * Reports whether the proposal's panel reaches its threshold within its part of each lineage budget.
 * @param {Message} profile
 * @param {Buffer} proposalId
 * @param {bigint[]} weights
 * @param {number[][]} lineages the members of each
 * @param {Voters} voters
 */
function meetsPanel(profile, proposalId, weights, lineages, {endorsers, rejecters}) {
  if (!profile.panels) return false;
  const {members: bitmaps, slack} = profile.panels;
  const panel = decodeBitmap(bitmaps[proposalId.readUInt32BE() % bitmaps.length], weights.length);
  const missing = panel.filter((member) => !endorsers.includes(member));
  return sumWeights(weights, missing) <= slack && lineages.every((members, index) => {
    /** @param {number[]} subset */
    const sumPart = (subset) => sumWeights(weights, subset.filter((member) => members.includes(member)));
    const rejecting = sumPart(missing.filter((member) => rejecters.includes(member)));
    const {rejection_budget: rejections, abstention_budget: abstentions} = profile.lineages[index];
    return rejecting * sumPart(members) <= rejections * sumPart(panel) && (sumPart(missing) - rejecting) * sumPart(members) <= abstentions * sumPart(panel);
  });
}

/**
 * Returns the result of the commit rule once the deadline has passed, with the fields of a Decision.
 * @param {Message[]} validators
 * @param {Message} profile
 * @param {Buffer} proposalId
 * @param {Voters} voters
 */
export function applyCommitRule(validators, profile, proposalId, {endorsers, rejecters}) {
  /** @type {Message[]} */
  const budgets = profile.lineages;
  const configured = validators.map((validator) => validator.quarantined ? 0n : validator.weight);
  const lineages = budgets.map(({lineage}) => [...validators.keys()].filter((index) => validators[index].lineage === lineage && !validators[index].quarantined));
  const {effective, isScaled} = computeEffectiveWeights(configured, lineages, profile.max_lineage_share_ppb);
  const [total, endorsing] = [sumValues(effective), sumWeights(effective, endorsers)];

  const isDissenting = lineages.map((members, index) =>
    sumWeights(effective, members.filter((member) => rejecters.includes(member))) > budgets[index].rejection_budget);
  const isAbstaining = lineages.map((members, index) =>
    sumWeights(effective, members.filter((member) => !rejecters.includes(member) && !endorsers.includes(member))) > budgets[index].abstention_budget);
  /**
   * @param {string} outcome
   * @param {string} reason
   * @param {boolean[]} isNamed
   */
  const buildResult = (outcome, reason = 'UNSPECIFIED', isNamed = []) => ({
    outcome: `OUTCOME_${outcome}`,
    escalation_reason: `ESCALATION_REASON_${reason}`,
    lineages: budgets.filter((_, index) => isNamed[index]).map(({lineage}) => lineage),
  });

  if (sumWeights(effective, rejecters) > total - profile.threshold) return buildResult('REFUSED');
  if (!isDissenting.includes(true) && meetsPanel(profile, proposalId, effective, lineages, {endorsers, rejecters})) return buildResult('COMMITTED');
  if (endorsing >= profile.threshold) {
    if (isDissenting.includes(true)) return buildResult('ESCALATED', 'LINEAGE_DISSENT', isDissenting);
    if (!isAbstaining.includes(true)) return buildResult('COMMITTED');
  } else if (sumWeights(configured, endorsers) * total >= profile.threshold * sumValues(configured)) {
    return buildResult('ESCALATED', 'SHARE_BUDGET', isScaled);
  }
  return buildResult('ESCALATED', 'DEADLINE', isDissenting.map((isOver, index) => isOver || isAbstaining[index]));
}
