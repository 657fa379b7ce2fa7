// One call of the client API as JSON over mutual TLS, in which each side is identified by its Ed25519 key.
import {createPublicKey, sign, X509Certificate} from 'node:crypto';
import {once} from 'node:events';
import {request} from 'node:https';
import {connect} from 'node:tls';
import {protocolVersion} from './epochs.js';
import {requireCondition} from './primitives.js';

/** @import {KeyObject} from 'node:crypto' */
/** @import {TLSSocket} from 'node:tls' */

/** Exceeds any receipt and any response of GetEpochs. */
const maxResponseBytes = 32 << 20;
/** Each object, array and element takes far more memory than its bytes once it is decoded. A receipt has about 70 objects for each epoch of 64 validators. */
const [maxResponseObjects, maxResponseElements] = [100_000, 1_000_000];
/** A validator that refuses a larger body without reading it resets the connection, which would hide its answer. */
const maxDiscardedBodyBytes = 256 << 10;

/** An error of the API. `code` is the name of a gRPC code, such as "invalid_argument", or "memory_budget" for a bundle too large for memory_bytes. */
export class APIError extends Error {
  /** The latest epoch that the server claims to know. */
  epoch = 1;

  /** @param {{code?: unknown, message?: unknown}} body */
  constructor({code, message}) {
    super(String(message));
    this.code = String(code);
  }
}

/**
 * Returns the TLS credentials of a key. A certificate is only a container for the key, so all its other fields are constant.
 * @param {KeyObject} key
 */
export function createCredentials(key) {
  /** @type {(tag: number, ...parts: Buffer[]) => Buffer} DER, for fewer than 256 bytes. */
  const encodeValue = (tag, ...parts) => {
    const body = Buffer.concat(parts);
    return Buffer.concat([Buffer.from(body.length < 128 ? [tag, body.length] : [tag, 0x81, body.length]), body]);
  };
  const [integer, bitString, objectId, utcTime, sequence] = [0x02, 0x03, 0x06, 0x17, 0x30];
  const ed25519 = encodeValue(sequence, encodeValue(objectId, Buffer.of(43, 101, 112)));
  const [emptyName, time] = [encodeValue(sequence), encodeValue(utcTime, Buffer.from('700101000000Z'))];
  const body = encodeValue(sequence, encodeValue(integer, Buffer.of(1)), ed25519, emptyName, encodeValue(sequence, time, time), emptyName,
    createPublicKey(key).export({type: 'spki', format: 'der'}));
  const certificate = encodeValue(sequence, body, ed25519, encodeValue(bitString, Buffer.of(0), sign(null, body, key)));
  return {key: key.export({type: 'pkcs8', format: 'pem'}), cert: new X509Certificate(certificate).toString()};
}

/**
 * Returns a connection with the server's public key, which the caller must check in place of a certificate chain.
 * @param {string} endpoint host:port
 * @param {ReturnType<typeof createCredentials>} credentials
 * @param {AbortSignal} signal
 */
export async function openConnection(endpoint, credentials, signal) {
  const {hostname, port} = new URL(`tls://${endpoint}`);
  const socket = connect({host: hostname.replace(/^\[|\]$/g, ''), port: Number(port), ...credentials, minVersion: 'TLSv1.3', rejectUnauthorized: false});
  try {
    await once(socket, 'secureConnect', {signal});
    return {socket, serverKey: Buffer.from(socket.getPeerX509Certificate()?.publicKey.export({format: 'jwk'}).x ?? '', 'base64url')};
  } catch (error) {
    socket.destroy();
    throw error;
  }
}

/**
 * Is JSON.parse for a validator's response. It also counts the punctuation in strings, of which a receipt has little.
 * @param {Buffer} body
 */
export function parseResponse(body) {
  const [openingBrace, openingBracket, comma] = Buffer.from('{[,');
  let [objectCount, elementCount] = [0, 0];
  for (let offset = 0; offset < body.length; offset++) {
    if (body[offset] === openingBrace || body[offset] === openingBracket) objectCount++;
    if (body[offset] === comma) elementCount++;
  }
  requireCondition(objectCount <= maxResponseObjects && elementCount <= maxResponseElements,
    `response has ${objectCount} objects and ${elementCount} elements, expected at most ${maxResponseObjects} and ${maxResponseElements}`);
  return JSON.parse(body.toString());
}

/** @param {object} message Its bytes are Buffers. */
export function formatRequest(message) {
  return JSON.stringify(message, function (name, value) {
    return Buffer.isBuffer(this[name]) ? this[name].toString('base64') : typeof value === 'bigint' ? String(value) : value;
  });
}

/**
 * Returns the parsed response, and closes the connection.
 * @param {TLSSocket} socket
 * @param {Buffer} logId A validator of another log refuses the call.
 * @param {string} method
 * @param {object} message Its bytes are Buffers.
 * @param {AbortSignal} signal
 * @returns {Promise<any>}
 * @param {(headers: import('node:http').IncomingHttpHeaders) => void} [readHeaders]
 */
export async function callMethod(socket, logId, method, message, signal, readHeaders) {
  try {
    const body = formatRequest(message);
    const headers = {'Content-Type': 'application/json', 'Declog-Log-Id': logId.toString('hex'), 'Declog-Protocol-Version': String(protocolVersion)};
    const options = {method: 'POST', path: `/declog.v1.DecisionService/${method}`, headers, createConnection: () => socket, signal};
    /** @type {import('node:http').IncomingMessage} */
    const response = await new Promise((resolve, reject) => {
      // After the status 101, Node emits only 'close', and ignores the signal.
      const upload = request(options, resolve).on('error', reject).on('close', () => reject(new Error('connection closed without a response')));
      const bodyBytes = Buffer.byteLength(body);
      if (bodyBytes < maxDiscardedBodyBytes) upload.end(body);
      else upload.setHeader('Content-Length', bodyBytes).setHeader('Expect', '100-continue').once('continue', () => upload.end(body)).flushHeaders();
    });
    readHeaders?.(response.headers);
    const chunks = [];
    for await (const chunk of response) {
      requireCondition(socket.bytesRead <= maxResponseBytes, `response exceeds ${maxResponseBytes} bytes`);
      chunks.push(chunk);
    }
    const parsed = parseResponse(Buffer.concat(chunks));
    if (response.statusCode !== 200 && response.headers['declog-bundle-limit']) parsed.code = 'memory_budget';
    if (response.statusCode !== 200) throw Object.assign(new APIError(parsed), {epoch: Number(response.headers['declog-epoch'] ?? 1)});
    return parsed;
  } catch (error) {
    // In TLS 1.3, the alert follows the handshake, so it comes from the holder of the server's key.
    if (error instanceof APIError || !/alert bad certificate/.test(String(error))) throw error;
    throw new APIError({code: 'permission_denied', message: "validators refuse the client's key, which is not registered or was revoked"});
  } finally {
    socket.destroy();
  }
}
