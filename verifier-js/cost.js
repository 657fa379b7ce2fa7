// Bounds the CEL cost that validators count for a match. The bound assumes that no operator or loop ends early.
import {evaluateOperand} from './expression.js';
import {formatNode, listOperands} from './syntax.js';

/** @import {ASTNode} from '@marcbachmann/cel-js' */

const costLimit = 100_000;
const bytesPerCostUnit = 10;
const patternBytesPerCostUnit = 4;
/** Bounds the construction of a list, and the accumulator's update in one iteration of a macro. */
const allocationCost = 30;
const macros = ['all', 'exists', 'exists_one', 'filter', 'map'];
/** The cost of these operators does not depend on their operands' values. */
const constantOperators = ['value', 'id', '.', '[]', '?:', '&&', '||', '!_', '-_', 'dyn', 'hasMember', 'convertToRange'];

/**
 * Bounds the cost of reading all of value.
 * @param {unknown} value
 * @returns {number}
 */
function computeReadCost(value) {
  if (Array.isArray(value) || value instanceof Map) return [...value].reduce((total, element) => total + computeReadCost(element), 1);
  const byteCount = value instanceof Uint8Array ? value.length : Buffer.byteLength(JSON.stringify(String(value)));
  return 1 + Math.ceil(byteCount / bytesPerCostUnit);
}

/**
 * Yields the terms of the bound, so that the caller can stop at the limit.
 * @param {ASTNode} node
 * @param {object} variables
 * @returns {Generator<number>}
 */
function* generateCosts(node, variables) {
  const operands = listOperands(node);
  const name = node.op === 'call' || node.op === 'rcall' ? node.args[0] : node.op;
  const evaluateNode = (/** @type {ASTNode} */ operand) => evaluateOperand(formatNode(operand), variables);
  if (node.op === 'rcall' && macros.includes(name)) {
    const [range, iterator, ...bodies] = operands;
    yield allocationCost;
    yield* generateCosts(range, variables);
    const collection = evaluateNode(range);
    for (const element of collection instanceof Map ? collection.keys() : Array.isArray(collection) ? collection : []) {
      yield allocationCost;
      for (const body of bodies) yield* generateCosts(body, {...variables, [formatNode(iterator)]: element});
    }
    return;
  }
  for (const operand of operands) yield* generateCosts(operand, variables);
  if (constantOperators.includes(name)) {
    yield 2;
  } else if (name === 'list') {
    yield allocationCost;
  } else {
    const costs = operands.map((operand) => computeReadCost(evaluateNode(operand)));
    yield costs.reduce((total, cost) => total + cost, 1);
    if (name === 'contains') yield costs[0] * costs[1];
    if (name === 'matchPattern') yield costs[0] * costs[1] * bytesPerCostUnit / patternBytesPerCostUnit;
  }
}

/**
 * Returns false only if validators evaluate root within their cost limit.
 * @param {ASTNode} root
 * @param {object} variables
 */
export function mayExceedCostLimit(root, variables) {
  let total = 0;
  for (const cost of generateCosts(root, variables)) {
    total += cost;
    if (total > costLimit) return true;
  }
  return false;
}
