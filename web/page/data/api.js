// The HTTP API (docs/reference/http-api.md), asked of whichever coordinator answers.
import { unframe } from "./framing.js";
import { signedFetch } from "./signed_fetch.js";

const TIMEOUT_MS = 120_000;

// The coordinator answered, but not with what was asked for.
export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export class Api {
  #origins = [location.origin]; // the one in use comes first
  #inUse = new AbortController();
  #bookmark = ""; // the latest, so that no leader is followed who is behind it

  get origin() {
    return this.#origins[0];
  }

  // The page's link at a coordinator.
  linkAt(origin) {
    return new URL(".", origin + location.pathname).href;
  }

  learn(origins) {
    this.#origins = [...new Set([this.#origins[0], ...origins, location.origin])];
  }

  // Turns to the next coordinator, and gives up on all that was asked of this one.
  moveOn() {
    this.#origins.push(this.#origins.shift());
    this.#inUse.abort(new Error("the coordinator stopped answering."));
    this.#inUse = new AbortController();
  }

  async bytes(route, parameters = {}, signal = AbortSignal.timeout(TIMEOUT_MS)) {
    const query = new URLSearchParams(parameters);
    if (this.#bookmark) query.set("bookmark", this.#bookmark);
    const either = AbortSignal.any([signal, this.#inUse.signal]);
    const response = await signedFetch(this.origin, `/v1/${route}?${query}`, either);
    if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
    return response.arrayBuffer();
  }

  async json(...request) {
    const answer = JSON.parse(new TextDecoder().decode(await this.bytes(...request)));
    if (answer.bookmark > this.#bookmark) this.#bookmark = answer.bookmark;
    return answer;
  }

  // The answer's JSON, its size in `bytes`, and `layers`: one array for each statistic and plane.
  async maps({ field, ...parameters }, signal) {
    const buffer = await this.bytes(`maps/${field}`, { ...parameters, manifest: "digest" }, signal);
    const { header, array } = unframe(buffer);
    const [statistics, planes, steps, cells] = header.shape;
    const values = array(header);
    const layers = Array.from({ length: statistics * planes }, (_, i) =>
      values.subarray(i * steps * cells, (i + 1) * steps * cells),
    );
    return { ...header, layers, bytes: buffer.byteLength };
  }
}
