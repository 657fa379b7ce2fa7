// Traverses and formats the syntax trees of the CEL library.

/** @import {ASTNode} from '@marcbachmann/cel-js' */

/**
 * @param {ASTNode} node
 * @returns {ASTNode[]}
 */
export function listOperands(node) {
  return node.op === 'value' ? [] : /** @type {any[]} */ ([node.args]).flat(2).filter((operand) => typeof operand !== 'string');
}

/**
 * Returns an expression with the value of node. Its range can lack a parenthesis, and the library's serialize rounds numbers.
 * @param {ASTNode} node
 * @returns {string}
 */
export function formatNode(node) {
  const operands = listOperands(node).map(formatNode);
  switch (node.op) {
    case 'value': case 'id': return node.input.slice(node.start, node.end);
    case '.': return `${operands[0]}.${node.args[1]}`;
    case '[]': return `${operands[0]}[${operands[1]}]`;
    case 'call': return `${node.args[0]}(${operands})`;
    case 'rcall': return `${operands[0]}.${node.args[0]}(${operands.slice(1)})`;
    case 'list': return `[${operands}]`;
    case '+': return `dyn(${operands.join(' + ')})`; // The library declares the sum of a duration and a timestamp as a duration.
    case '?:': return `(${operands[0]} ? ${operands[1]} : ${operands[2]})`;
    case '!_': case '-_': return `(${node.op[0]}${operands[0]})`;
    default: return `(${operands.join(` ${node.op} `)})`;
  }
}
