// Compares this verifier with the test vectors on standard input: a genesis, then one vector per line.
// verify/javascript_test.go generates them.
import {createInterface} from 'node:readline';
import {isDeepStrictEqual} from 'node:util';
import {verifyReceipt} from './receipt.js';

let genesis;
let agreementCount = 0;
for await (const line of createInterface({input: process.stdin})) {
  if (genesis === undefined) {
    genesis = JSON.parse(line);
    continue;
  }
  const vector = JSON.parse(line);
  let actual = null;
  let failure = '';
  try {
    actual = verifyReceipt(genesis, vector.receipt);
  } catch (error) {
    failure = String(error);
  }
  if (isDeepStrictEqual(actual, vector.expected)) {
    agreementCount++;
  } else {
    console.log(`${vector.name}: Go: ${vector.error || 'valid'}; JavaScript: ${failure || JSON.stringify(actual)}`);
  }
}
console.log(`${agreementCount} vectors agree`);
