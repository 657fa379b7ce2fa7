import { createShape, formatNumber } from "./dom.js";

const MAX_BINS = 64;

/**
 * Draws endorsing weight from the left and rejecting weight from the right. A proposal can commit once the first
 * reaches the threshold, and is refused once the second passes it.
 * @param {Summary} summary
 */
export function drawTally(summary) {
  const { endorsing_weight: endorsing, rejecting_weight: rejecting, threshold, total_weight: total } = summary;
  /** @param {number} weight */
  const toPercent = (weight) => `${(100 * weight) / total}%`;
  const description = `${endorsing} of ${total} endorse and ${rejecting} reject; the threshold is ${threshold}`;
  const bar = { y: "20%", height: "60%" };
  return createShape("svg", { class: "tally", role: "img" },
    createShape("title", {}, description),
    createShape("rect", { ...bar, class: "track", width: "100%" }),
    createShape("rect", { ...bar, class: "endorse", width: toPercent(endorsing) }),
    createShape("rect", { ...bar, class: "reject", x: toPercent(total - rejecting), width: toPercent(rejecting) }),
    createShape("line", { class: "threshold", x1: toPercent(threshold), x2: toPercent(threshold), y2: "100%" }));
}

/** @typedef {{ left: number, top: number, width: number, height: number, totalWeight: number }} Frame */

/**
 * Returns the bars of a distribution, with counts on a logarithmic axis, and the frame's scales.
 * @param {Distribution} distribution
 * @param {Frame} frame
 */
function layOutBars(distribution, { left, top, width, height, totalWeight }) {
  const binWeight = Math.ceil(totalWeight / MAX_BINS);
  const binCount = Math.ceil(totalWeight / binWeight) + 1;
  const binWidth = width / binCount;
  /** @type {Map<number, number>} */
  const counts = new Map();
  distribution.weights.forEach((weight, index) => {
    const bin = Math.ceil(weight / binWeight);
    counts.set(bin, (counts.get(bin) ?? 0) + distribution.counts[index]);
  });
  const decadeCount = Math.max(Math.ceil(Math.log10(Math.max(1, ...counts.values()))), 1);
  // The axis begins at half a case, so that a single case is visible.
  /** @param {number} count */
  const toY = (count) => top + height * (1 - Math.log10(2 * count) / Math.log10(2 * 10 ** decadeCount));
  /** @param {number} weight */
  const toX = (weight) => left + (weight / binWeight + 0.5) * binWidth;
  const bars = [...counts].map(([bin, count]) =>
    createShape("rect", {
      class: (bin - 1) * binWeight >= distribution.budget ? "excess" : "bar",
      x: left + (bin + 0.08) * binWidth, width: 0.84 * binWidth, y: toY(count), height: top + height - toY(count),
    }, createShape("title", {}, `${formatNumber(count)} cases with weight ${binWeight > 1 ? "up to " : ""}${formatNumber(bin * binWeight)}`)));
  return { bars, toX, toY, decadeCount, binWidth };
}

/**
 * @param {Distribution} distribution
 * @param {number} totalWeight
 * @param {string} axisLabel
 * @param {{ weight: number, label: string }} limit The weight from which the shaded harm occurs.
 * @param {string} budgetName
 */
export function drawHistogram(distribution, totalWeight, axisLabel, limit, budgetName) {
  const frame = { left: 54, top: 26, width: 476, height: 170, totalWeight };
  const bottom = frame.top + frame.height;
  const right = frame.left + frame.width;
  const { bars, toX, toY, decadeCount, binWidth } = layOutBars(distribution, frame);
  const limitX = Math.min(toX(limit.weight) - binWidth / 2, right);
  const budgetX = toX(distribution.budget) + binWidth / 2;
  const gridLines = Array.from({ length: decadeCount + 1 }, (_, decade) => 10 ** decade).flatMap((count) => [
    createShape("line", { class: "grid", x1: frame.left, x2: right, y1: toY(count), y2: toY(count) }),
    createShape("text", { x: frame.left - 6, y: toY(count) + 4, "text-anchor": "end" }, formatNumber(count)),
  ]);
  const ticks = [...new Set([0, 1, 2, 3, 4].map((quarter) => Math.round((totalWeight * quarter) / 4)))].map((weight) =>
    createShape("text", { x: toX(weight), y: bottom + 16, "text-anchor": "middle" }, formatNumber(weight)));
  return createShape("svg", { class: "histogram", viewBox: "0 0 544 236", role: "img", "aria-label": `Cases by ${axisLabel}` },
    createShape("rect", { class: "limit", x: limitX, y: frame.top, width: right - limitX, height: frame.height }),
    ...gridLines, ...bars, ...ticks,
    createShape("line", { class: "axis", x1: frame.left, x2: right, y1: bottom, y2: bottom }),
    createShape("line", { class: "budget", x1: budgetX, x2: budgetX, y1: frame.top - 18, y2: bottom }),
    createShape("text", { class: "label", x: budgetX - 5, y: frame.top - 8, "text-anchor": "end" }, `budget ${budgetName} = ${formatNumber(distribution.budget)}`),
    createShape("text", { class: "limit-label", x: right - 5, y: frame.top + 15, "text-anchor": "end" }, limit.label),
    createShape("text", { x: frame.left + frame.width / 2, y: bottom + 35, "text-anchor": "middle" }, axisLabel));
}

/**
 * Draws a histogram without axes, for a table cell.
 * @param {Distribution} distribution
 * @param {number} totalWeight
 */
export function drawSmallHistogram(distribution, totalWeight) {
  const frame = { left: 0, top: 0, width: 144, height: 30, totalWeight };
  const { bars, toX, binWidth } = layOutBars(distribution, frame);
  const budgetX = toX(distribution.budget) + binWidth / 2;
  return createShape("svg", { class: "histogram", width: 250, height: 31 }, ...bars,
    createShape("line", { class: "axis", x2: frame.width, y1: frame.height, y2: frame.height }),
    createShape("line", { class: "budget", x1: budgetX, x2: budgetX, y2: frame.height }),
    createShape("text", { x: frame.width + 10, y: 22 }, `budget ${formatNumber(distribution.budget)}`));
}
