// Submits proposals and claims, and verifies the answers. It trusts only genesis, and turns to the next validator when one fails or lies.
import {isUtf8} from 'node:buffer';
import {createPrivateKey, randomUUID} from 'node:crypto';
import {setTimeout as sleep} from 'node:timers/promises';
import {buildClaim, buildDenialError, checkAuthorization, GateError, signClaim} from './claim.js';
import {waitForValidatorClocks} from './clock.js';
import {APIError, callMethod, createCredentials, openConnection} from './connection.js';
import {Endpoints} from './endpoints.js';
import {followEpochs} from './epochs.js';
import {Pin} from './pin.js';
import {hashMessage, requireCondition} from './primitives.js';
import {buildProposal, signProposal} from './proposal.js';
import {decodeMessage, encodeMessage} from './protobuf.js';
import {verifyClaimAnswer, verifyReceipt} from './receipt.js';
import {scanForSecrets} from './secrets.js';

/** @import {Message} from './protobuf.js' */
/** @import {Request} from './proposal.js' */
/** @typedef {ReturnType<typeof verifyReceipt> & {receipt: unknown}} Decision */

export {APIError, GateError};

/** These end a call once more validators than may lie have returned the same one. */
const finalCodes = ['invalid_argument', 'permission_denied', 'already_exists', 'aborted', 'not_found', 'memory_budget', 'forked', 'checkpoint_expired'];
const [defaultTimeoutMs, requestTimeoutMs, handshakeTimeoutMs, minBackoffMs, maxBackoffMs] = [300_000, 15_000, 3000, 50, 5000];
/** Bounds the time from sending a claim to a pass. A retry gets the first answer, which knows of no later withdrawal or restriction. */
const maxClaimAgeMs = 20_000;
/** Bounds the lookup that precedes the refusal of a secret, so that a stopped cluster hardly delays that error. */
const loggedEntryTimeoutMs = 5000;
/** After a timeout, an upload extends the next request's by at most its time at this rate, up to the time after which validators end it. */
const [minUploadBytesPerMs, maxUploadMs] = [64, 60_000];

/**
 * Returns the time for the upload and the validator's scan for secrets. A binary item may be compressed, so its size bounds no scan.
 * @param {string[]} contents in base64
 */
function estimateEvidenceTimeMs(contents) {
  const uploadBytes = contents.reduce((sum, content) => sum + content.length, 0);
  return contents.every((content) => isUtf8(Buffer.from(content, 'base64'))) ? Math.min(Math.ceil(uploadBytes / minUploadBytesPerMs), maxUploadMs) : maxUploadMs;
}

export class Client {
  #options;
  #genesis;
  #logId;
  #key;
  #credentials;
  #endpoints;
  #pin = new Pin();
  /** @type {Message} That of the latest known epoch. */
  #membership = {};
  /** @type {unknown[]} The proofs of the membership changes so far. Pass them to the next Client. */
  knownEpochs = [];

  /**
   * @param {object} options
   * @param {unknown} options.genesis the parsed genesis file
   * @param {string} options.client the registered name
   * @param {string | Buffer} options.key the content of the key file
   * @param {string[]} options.endpoints host:port of the validators' APIs
   * @param {unknown[]} [options.knownEpochs]
   * @param {string} [options.declogPath] the executable that scans each request for secrets, by default declog on PATH
   */
  constructor(options) {
    requireCondition(options.endpoints.length > 0, 'endpoints is empty');
    this.#options = {...options, declogPath: options.declogPath ?? 'declog', endpoints: [...new Set(options.endpoints)]};
    this.#genesis = decodeMessage('Genesis', options.genesis);
    this.#logId = hashMessage('genesis', 'Genesis', this.#genesis);
    this.#key = createPrivateKey(options.key);
    this.#credentials = createCredentials(this.#key);
    this.#endpoints = new Endpoints(this.#options.endpoints);
    this.#adoptEpochs(options.knownEpochs ?? []);
  }

  /**
   * Returns the verified decision. A refusal or an escalation is a decision, not an error. After a timeout, the proposal
   * may still be decided: submit the same request again.
   * @param {Request} request
   * @returns {Promise<Decision>}
   */
  async submit(request, timeoutMs = defaultTimeoutMs) {
    const {proposal, evidence} = buildProposal(this.#options.client, request);
    const proposalId = hashMessage('proposal', 'Proposal', proposal).toString('hex');
    const buildMessage = () => ({...signProposal(this.#logId, this.#key, proposal, this.#getExpiryMs()), evidence});
    const deadlineMs = Date.now() + timeoutMs;
    const refusal = await scanForSecrets(this.#options.declogPath, 'Submit', {signed_proposal: {proposal}, evidence}, deadlineMs);
    if (!refusal) return this.#requestDecision('Submit', buildMessage, proposalId, deadlineMs);
    // An earlier version of the scan may have admitted the proposal.
    const buildLookup = () => ({proposal_id: Buffer.from(proposalId, 'hex')});
    return this.#requestDecision('GetDecision', buildLookup, proposalId, Math.min(deadlineMs, Date.now() + loggedEntryTimeoutMs)).catch((error) => {
      if (error.code !== 'not_found') refusal.message += ` (the lookup of an earlier submission failed: ${error.message})`;
      throw refusal;
    });
  }

  /**
   * Returns the verified resolution of an escalation, or null while it is open.
   * @param {{index: number, proposalId: string}} escalation
   * @returns {Promise<Decision | null>}
   */
  async getResolution({index, proposalId}, timeoutMs = defaultTimeoutMs) {
    try {
      return await this.#requestDecision('GetDecision', () => ({resolution_of: index, known_log_size: index + 1}), proposalId, Date.now() + timeoutMs, index);
    } catch (error) {
      if (error instanceof APIError && error.code === 'not_found') return null;
      throw error;
    }
  }

  /**
   * Claims all of the changes or none. Apply them only if it returns, and then pass its result to recordResult.
   * Each authorization passes once: a second call throws a GateError, even with the same claimId or after a timeout.
   * @param {{change: Request['change'], receipt: unknown}[]} authorizations each change that will be applied, with the receipt of its decision
   * @param {import('./claim.js').GateOptions} options
   */
  async claimChanges(authorizations, options = {}, timeoutMs = defaultTimeoutMs) {
    requireCondition(authorizations.length > 0, 'authorizations is empty');
    const deadlineMs = Date.now() + timeoutMs;
    const receipts = authorizations.map(({receipt}) => receipt);
    /** @type {{decision: ReturnType<typeof verifyReceipt>, notBeforeMs: number, epochCount: number}[]} */
    const verified = [];
    /** @type {Map<string, unknown>} One receipt for each checkpoint that the pin is not yet proved to contain. */
    const unconfirmedReceipts = new Map();
    // Verifying thousands of receipts takes longer than maxClaimAgeMs, so only a new epoch repeats it.
    const checkReceipt = (/** @type {number} */ position, /** @type {number} */ nowMs) => {
      if (verified[position]?.epochCount !== this.knownEpochs.length) {
        const decision = verifyReceipt(this.#options.genesis, receipts[position], this.knownEpochs);
        const {entry, checkpoint: {header: {checkpoint}}} = decodeMessage('Certificate', receipts[position]);
        verified[position] = {decision, notBeforeMs: Number(entry.ledger_time_ms - this.#getParameters().max_proposal_lifetime_ms / 2n), epochCount: this.knownEpochs.length};
        if (decision.executeByMs !== 0) unconfirmedReceipts.set(`${checkpoint.log_size}:${checkpoint.log_root.toString('hex')}`, receipts[position]);
      }
      checkAuthorization(verified[position].decision, authorizations[position].change, options, nowMs, verified[position].notBeforeMs);
      return verified[position].decision.index;
    };
    const checkAuthorizations = async (/** @type {number} */ minTimeMs) => {
      const indexes = [];
      for (const position of receipts.keys()) {
        try {
          indexes.push(checkReceipt(position, Math.max(Date.now(), minTimeMs)));
        } catch (error) {
          if (!(error instanceof GateError) || error.code !== 'retired_epoch') throw error;
          receipts[position] = await this.#renewReceipt(receipts[position], deadlineMs);
          delete verified[position];
          indexes.push(checkReceipt(position, Math.max(Date.now(), minTimeMs)));
        }
      }
      return indexes;
    };
    const holder = {claimId: options.claimId ?? randomUUID(), indexes: await checkAuthorizations(0)};
    const requestAnswer = () => this.#requestClaimAnswer(buildClaim('ACQUIRE', this.#options.client, holder), deadlineMs, unconfirmedReceipts);
    let answer = await requestAnswer();
    const {entry} = answer;
    if (entry.claim.denial !== 'CLAIM_DENIAL_UNSPECIFIED') throw buildDenialError(entry.claim);
    for (;;) {
      await checkAuthorizations(Number(answer.entry.ledger_time_ms)); // The answer can reveal a later epoch, or a local clock that is behind.
      // The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
      if (Math.max(performance.now() - answer.sentAt.monotonicMs, Date.now() - answer.sentAt.wallMs) <= maxClaimAgeMs) break;
      // The holder's repeated claim is denied as already claimed only if nothing else forbids it.
      answer = await requestAnswer();
      if (!['CLAIM_DENIAL_UNSPECIFIED', 'CLAIM_DENIAL_ALREADY_CLAIMED'].includes(answer.entry.claim.denial)) throw buildDenialError(answer.entry.claim);
    }
    return {...holder, index: Number(entry.index)};
  }

  /**
   * Logs whether the changes of a claim were applied, and returns the index of that entry. Once they are recorded as applied, it throws "not_claimed".
   * timeoutMs excludes the wait for the validators' clocks, which takes at most responsive_window_ms.
   * @param {{claimId: string, indexes: number[]}} claim
   * @param {{isApplied: boolean, note?: string}} result
   */
  async recordResult(claim, {isApplied, note}, timeoutMs = defaultTimeoutMs) {
    requireCondition(typeof isApplied === 'boolean', `isApplied is ${isApplied}, expected true or false`);
    const {entry} = await this.#requestClaimAnswer(buildClaim(isApplied ? 'APPLIED' : 'FAILED', this.#options.client, claim, note), Date.now() + timeoutMs);
    if (entry.claim.denial !== 'CLAIM_DENIAL_UNSPECIFIED') throw buildDenialError(entry.claim);
    return Number(entry.index);
  }

  /**
   * Returns the current committee's receipt of the entry in receipt, because retired keys can sign any entry.
   * @param {unknown} receipt
   * @param {number} deadlineMs
   */
  async #renewReceipt(receipt, deadlineMs) {
    const {entry} = decodeMessage('Certificate', receipt);
    const renewed = await this.#requestReceipt('GetDecision', () => ({index: entry.index}), (candidate) => {
      verifyReceipt(this.#options.genesis, candidate, this.knownEpochs);
      const certificate = decodeMessage('Certificate', candidate);
      requireCondition(certificate.entry.index === entry.index && certificate.checkpoint.header.epoch > this.knownEpochs.length, `the receipt is not a current one of entry ${entry.index}`);
      return {currentEntry: certificate.entry};
    }, deadlineMs);
    if (!encodeMessage('Entry', renewed.currentEntry).equals(encodeMessage('Entry', entry))) {
      throw new GateError('retired_epoch', `a retired committee signed the receipt, and the log has another entry at index ${entry.index}`);
    }
    return renewed.receipt;
  }

  /**
   * Returns the entry that answers claim, which may be a denial, and the time of its first request. Every retry has the same nonce, so it gets the same answer.
   * @param {Message} claim
   * @param {number} deadlineMs
   * @param {Map<string, unknown>} [unconfirmedReceipts] verified receipts of the entries that claim names
   */
  async #requestClaimAnswer(claim, deadlineMs, unconfirmedReceipts) {
    const refusal = await scanForSecrets(this.#options.declogPath, 'SubmitClaim', {signed_claim: {claim}}, deadlineMs);
    if (refusal) throw refusal;
    if (claim.kind !== 'CLAIM_KIND_ACQUIRE') {
      const cluster = {addresses: this.#endpoints.listAddresses(), credentials: this.#credentials, logId: this.#logId, membership: this.#membership, epoch: this.knownEpochs.length + 1};
      const remainingMs = deadlineMs - Date.now();
      await waitForValidatorClocks(cluster, Number(this.#getParameters().responsive_window_ms));
      deadlineMs = Date.now() + remainingMs;
    }
    let sentAt = {monotonicMs: NaN, wallMs: NaN};
    const buildMessage = () => {
      if (Number.isNaN(sentAt.wallMs)) sentAt = {monotonicMs: performance.now(), wallMs: Date.now()};
      return {signed_claim: signClaim(this.#logId, this.#key, claim, this.#getExpiryMs())};
    };
    const verifyAnswer = (/** @type {unknown} */ receipt) => ({entry: verifyClaimAnswer(this.#options.genesis, receipt, this.knownEpochs, claim)});
    const {entry} = await this.#requestReceipt('SubmitClaim', buildMessage, verifyAnswer, deadlineMs, unconfirmedReceipts);
    return {entry, sentAt};
  }

  /**
   * @param {string} method
   * @param {() => Message} buildMessage
   * @param {string} proposalId
   * @param {number} deadlineMs
   * @param {number} [escalationIndex] set if the answer must be the resolution of that entry
   */
  #requestDecision(method, buildMessage, proposalId, deadlineMs, escalationIndex) {
    return this.#requestReceipt(method, buildMessage, (receipt) => {
      const decision = verifyReceipt(this.#options.genesis, receipt, this.knownEpochs);
      requireCondition(decision.proposalId === proposalId && decision.escalationIndex === escalationIndex, `entry ${decision.index} does not answer the request`);
      return decision;
    }, deadlineMs);
  }

  /**
   * @template {object} Answer
   * @param {string} method
   * @param {() => Message} buildMessage
   * @param {(receipt: unknown) => Answer} verifyAnswer
   * @param {number} deadlineMs
   * @param {Map<string, unknown>} [unconfirmedReceipts] If set, each is removed once the pin contains it, and the message is sent only to a validator whose log
   * contains the pin, because a second history has other entries at their indexes.
   * @returns {Promise<Answer & {receipt: unknown}>}
   */
  async #requestReceipt(method, buildMessage, verifyAnswer, deadlineMs, unconfirmedReceipts) {
    const {endpoints} = this.#options;
    /** @type {Map<string, string>} */
    const codesByServerKey = new Map(); // Several endpoints can lead to one validator.
    const addresses = this.#endpoints.generateAddresses();
    let lastFailure = 'none';
    // One slow route must not hold the call, so the limit grows only when requests time out.
    let maxRequestMs = requestTimeoutMs;
    for (let backoffMs = minBackoffMs; Date.now() < deadlineMs; backoffMs = Math.min(2 * backoffMs, maxBackoffMs)) {
      const endpoint = addresses.next().value;
      let serverKey = '';
      /** @type {AbortSignal | undefined} */
      let requestSignal;
      /** @type {import('./pin.js').Source} */
      const callEndpoint = async (calledMethod, message) => {
        const leftMs = Math.max(deadlineMs - Date.now(), 0);
        requestSignal = AbortSignal.timeout(Math.min(requestTimeoutMs + estimateEvidenceTimeMs(message.evidence?.contents ?? []), maxRequestMs, leftMs));
        const connection = await openConnection(endpoint, this.#credentials, AbortSignal.timeout(Math.min(handshakeTimeoutMs, leftMs)));
        if (connection.serverKey.toString('hex') !== (serverKey ||= connection.serverKey.toString('hex'))) {
          connection.socket.destroy();
          throw new Error("the server's key changed between two calls of one request");
        }
        this.#endpoints.recordHandshake(endpoint);
        return this.#callValidator(connection, calledMethod, message, requestSignal);
      };
      try {
        for (const [checkpoint, named] of unconfirmedReceipts ?? []) {
          await this.#pin.confirmReceipt(callEndpoint, named);
          unconfirmedReceipts?.delete(checkpoint);
        }
        if (unconfirmedReceipts) await this.#pin.confirmSource(callEndpoint);
        const {certificate: receipt} = await callEndpoint(method, buildMessage()).catch(async (error) => {
          if (error.code === 'not_found') await this.#pin.confirmSource(callEndpoint);
          throw error;
        });
        const answer = verifyAnswer(receipt);
        this.#adoptEpochs(receipt.epochs ?? []);
        await this.#pin.confirmReceipt(callEndpoint, receipt);
        // verifyReceipt accepts a receipt without the known proofs, but another verifier may have only genesis.
        if (!receipt.epochs?.length && Number(receipt.checkpoint.header.epoch) > 1) receipt.epochs = this.knownEpochs.slice(0, Number(receipt.checkpoint.header.epoch) - 1);
        return {...answer, receipt};
      } catch (error) {
        if (requestSignal?.aborted) maxRequestMs *= 3;
        if (error instanceof APIError && error.epoch > this.knownEpochs.length + 1) { // That epoch may have other parameters.
          const signal = AbortSignal.timeout(Math.max(Math.min(handshakeTimeoutMs, deadlineMs - Date.now()), 0));
          await openConnection(endpoint, this.#credentials, signal).then(({socket}) => this.#fetchEpochs(socket, signal)).catch(() => {});
        }
        if (error instanceof APIError && finalCodes.includes(error.code)) {
          const {code} = error;
          codesByServerKey.set(serverKey, code);
          const agreementCount = this.#membership.validators.filter((/** @type {Message} */ validator) => codesByServerKey.get(validator.public_key.toString('hex')) === code).length;
          // Honest validators can differ in their memory budgets.
          const lacksMajority = code === 'memory_budget' && 2 * agreementCount <= Math.min(endpoints.length, this.#membership.validators.length);
          if (!lacksMajority && agreementCount >= Math.min(Math.max(Number(this.#membership.byzantine_count), 1) + 1, endpoints.length)) throw error;
        }
        lastFailure = `${endpoint}: ${error}`;
        this.#endpoints.recordFailure(endpoint, !serverKey);
        await sleep(Math.max(Math.min(backoffMs * (1 + Math.random()) / 2, deadlineMs - Date.now()), 0));
      }
    }
    throw new APIError({code: 'deadline_exceeded', message: `no verified answer in time; last failure: ${lastFailure}`});
  }

  /**
   * Sends the message only to a validator of the latest epoch. Any other server may prove that there is a later one.
   * @param {Awaited<ReturnType<typeof openConnection>>} connection
   * @param {string} method
   * @param {Message} message
   * @param {AbortSignal} signal
   */
  async #callValidator({socket, serverKey}, method, message, signal) {
    if (this.#membership.validators.some((/** @type {Message} */ validator) => serverKey.equals(validator.public_key))) {
      if (!this.#checkBundleSize(message)) return callMethod(socket, this.#logId, method, message, signal);
      // A later epoch may have raised the limit.
      const sizeError = await this.#fetchEpochs(socket, signal) && this.#checkBundleSize(message);
      throw sizeError || new Error('the evidence exceeded max_bundle_bytes of an epoch that may have ended');
    }
    await this.#fetchEpochs(socket, signal);
    throw new Error(`key ${serverKey.toString('base64')} was not that of a known validator; the latest epoch is ${this.knownEpochs.length + 1}`);
  }

  /**
   * Returns an error if the evidence exceeds the limit of the latest known epoch, or else null.
   * @param {Message} message
   */
  #checkBundleSize({evidence}) {
    const bundleBytes = (evidence?.manifest.items ?? []).reduce((/** @type {number} */ sum, /** @type {Message} */ item) => sum + Number(item.size), 0);
    const maxBytes = this.#getParameters().max_bundle_bytes;
    return bundleBytes > maxBytes ? new APIError({code: 'invalid_argument', message: `the evidence has ${bundleBytes} bytes, and max_bundle_bytes is ${maxBytes}`}) : null;
  }

  #getExpiryMs() {
    return BigInt(Date.now()) + this.#getParameters().max_proposal_lifetime_ms / 2n;
  }

  #getParameters() {
    return this.#membership.parameters ?? this.#genesis.configuration.parameters;
  }

  /**
   * Reports whether the server has answered.
   * @param {import('node:tls').TLSSocket} socket
   * @param {AbortSignal} signal
   */
  async #fetchEpochs(socket, signal) {
    const {knownEpochs} = this;
    const response = await callMethod(socket, this.#logId, 'GetEpochs', {known_epoch: knownEpochs.length + 1}, signal).catch(() => null);
    this.#adoptEpochs([...knownEpochs, ...response?.proofs ?? []]);
    return response !== null;
  }

  /** @param {unknown[]} proofs from epoch 2 on */
  #adoptEpochs(proofs) {
    if (proofs.length < this.knownEpochs.length) return;
    this.#membership = followEpochs(this.#logId, this.#genesis.configuration, proofs.map((proof) => decodeMessage('EpochProof', proof)))[proofs.length];
    this.knownEpochs = proofs;
  }
}
