// Orders the endpoints that a call tries.
import {randomInt} from 'node:crypto';

export class Endpoints {
  /** @type {string[]} In random order, because adjacent endpoints often share a zone. */
  #addresses = [];
  /** @type {Set<string>} Those whose latest handshake did not complete. */
  #unreachable = new Set();

  /** @param {string[]} addresses without duplicates */
  constructor(addresses) {
    for (const address of addresses) this.#addresses.splice(randomInt(this.#addresses.length + 1), 0, address);
  }

  /**
   * Yields every endpoint once in each round, the unreachable ones last.
   * @returns {Generator<string, never>}
   */
  * generateAddresses() {
    for (;;) yield* this.listAddresses();
  }

  /** Returns one round of generateAddresses. */
  listAddresses() {
    return this.#addresses.toSorted((first, second) => Number(this.#unreachable.has(first)) - Number(this.#unreachable.has(second)));
  }

  /** @param {string} address */
  recordHandshake(address) {
    this.#unreachable.delete(address);
  }

  /**
   * At most a third count as unreachable. Otherwise slow liars could use up every call before it reaches a recovered validator.
   * @param {string} address
   * @param {boolean} isUnreachable
   */
  recordFailure(address, isUnreachable) {
    if (isUnreachable) this.#unreachable.add(address);
    if (3 * this.#unreachable.size > this.#addresses.length) this.#unreachable.delete([...this.#unreachable][0]);
    this.#addresses = [...this.#addresses.filter((other) => other !== address), address];
  }
}
