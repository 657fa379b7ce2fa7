// The commit rule of docs/reference/commit-rule.md.
import {decodeBitmap, requireCondition} from './primitives.js';

/**
 * @import {Message} from './protobuf.js'
 * @typedef {{endorsers: number[], rejecters: number[]}} Voters
 * @typedef {{members: number[], slack: bigint}} Stage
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
  const repeaters = decodeBitmap(table.repeated_by, validatorCount);
  requireCondition(repeaters.every((repeater) => everyone.includes(repeater)), 'repeated_by has a validator without a verdict');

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
 * Returns the stages that can commit the proposal before that of all validators: its panel and the widening steps.
 * @param {Message} profile
 * @param {number} panelNumber 1-based, or 0 for none
 * @param {number} validatorCount
 * @returns {Stage[]}
 */
function listPanelStages({panels}, panelNumber, validatorCount) {
  if (panelNumber === 0) return [];
  requireCondition(panelNumber <= panels?.members.length, `the profile has no panel ${panelNumber}`);
  return [panels, ...panels.steps].map(({members, slack}) => ({members: decodeBitmap(members[panelNumber - 1], validatorCount), slack}));
}

/**
 * Returns the lowest minimum that blocks from version 5 on apply to a lineage.
 * @param {bigint[]} weights those of its members
 * @param {bigint} rejectionBudget
 * @param {number} byzantineCount
 */
function findRequiredMinimum(weights, rejectionBudget, byzantineCount) {
  const ascending = weights.toSorted((first, second) => Number(first - second));
  /** @param {number} count */
  const sumLightest = (count) => sumValues(ascending.slice(0, Math.max(count, 0)));
  const [complement, highest] = [sumValues(weights) - rejectionBudget, sumLightest(weights.length - 1)];
  const required = byzantineCount === 0 && complement > highest ? highest : complement;
  const derived = sumLightest(Math.min(2, weights.length - Math.max(byzantineCount, 1)));
  return required > derived ? required : derived;
}

/**
 * Returns the result of the commit rule once the deadline has passed, with the fields of a Decision.
 * @param {Message[]} validators
 * @param {Message} profile
 * @param {Voters & {panelNumber: number, waivedLineage: string}} tally
 * @param {number | null} byzantineCount f, which raises the minimums as blocks from version 5 on do, or null for the stated ones
 */
export function applyCommitRule(validators, profile, {endorsers, rejecters, panelNumber, waivedLineage}, byzantineCount = null) {
  /** @type {Message[]} */
  const budgets = profile.lineages;
  const isVersion1 = profile.version === 1n;
  const configured = validators.map((validator) => validator.quarantined ? 0n : validator.weight);
  const lineages = budgets.map(({lineage}) => [...validators.keys()].filter((index) => validators[index].lineage === lineage && !validators[index].quarantined));
  const {effective, isScaled} = computeEffectiveWeights(configured, lineages, profile.max_lineage_share_ppb);
  const total = sumValues(effective);
  const minimums = budgets.map(({minimum, rejection_budget: rejectionBudget}, index) => {
    const required = byzantineCount === null ? 0n : findRequiredMinimum(lineages[index].map((member) => effective[member]), rejectionBudget, byzantineCount);
    return required > minimum ? required : minimum;
  });
  /** @type {Stage} */
  const everyone = {members: [...validators.keys()], slack: total - BigInt(profile.threshold)};
  /** @type {Stage[]} */
  const zoneStages = (profile.zone_stages?.stages ?? []).map((/** @type {Message} */ {members, slack}) => ({members: decodeBitmap(members, validators.length), slack}));
  const stages = [...listPanelStages(profile, panelNumber, validators.length), everyone, ...zoneStages];

  /** @param {number[][]} sets */
  const sumCommon = (...sets) => sumWeights(effective, everyone.members.filter((member) => sets.every((set) => set.includes(member))));
  /** @param {Stage} stage */
  const reachesThreshold = ({members, slack}) => sumCommon(members) - sumCommon(members, endorsers) <= slack;
  /**
   * Reports for each lineage whether its voters in the stage exceed the stage's proportional part of a budget.
   * @param {Stage} stage
   * @param {number[]} voters
   * @param {string} budgetName
   */
  const listExceeded = (stage, voters, budgetName) => lineages.map((members, index) =>
    sumCommon(members, stage.members, voters) * sumCommon(members) > budgets[index][budgetName] * sumCommon(members, stage.members));
  const abstainers = everyone.members.filter((member) => !endorsers.includes(member) && !rejecters.includes(member));
  /**
   * Reports for each lineage whether it misses its minimum in the stage, or in version 1 exceeds its abstention budget.
   * @param {Stage} stage
   */
  const listLacking = (stage) => isVersion1 ? listExceeded(stage, abstainers, 'abstention_budget') : lineages.map((members, index) =>
    sumCommon(members, stage.members, endorsers) < minimums[index] && budgets[index].lineage !== waivedLineage);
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

  const [isDissenting, isLacking] = [listExceeded(everyone, rejecters, 'rejection_budget'), listLacking(everyone)];
  if (sumCommon(rejecters) > everyone.slack) return buildResult('REFUSED');
  const reached = stages.filter(reachesThreshold);
  if (isDissenting.includes(true)) {
    if (isVersion1 ? reached.includes(everyone) : reached.length > 0) return buildResult('ESCALATED', 'LINEAGE_DISSENT', isDissenting);
  } else if (reached.some((stage) => ![...listLacking(stage), ...listExceeded(zoneStages.includes(stage) ? everyone : stage, rejecters, 'rejection_budget')].includes(true))) {
    return buildResult('COMMITTED');
  } else if (!isVersion1 && reached.length > 0 && isLacking.includes(true)) {
    return buildResult('ESCALATED', 'LINEAGE_MINIMUM', isLacking);
  }
  if (!reached.includes(everyone) && sumWeights(configured, endorsers) * total >= profile.threshold * sumValues(configured)) {
    return buildResult('ESCALATED', 'SHARE_BUDGET', isScaled);
  }
  return buildResult('ESCALATED', 'DEADLINE', isDissenting.map((isOver, index) => isOver || isLacking[index]));
}
