// The study's manifests. Each begins with the one before, so only new runs are fetched.

export class Manifests {
  #api;
  #longest = { ids: new Uint32Array(), scenarios: [], digests: Uint32Array.of(0) }; // a digest for each length

  constructor(api) {
    this.#api = api;
  }

  // The ids of the runs in an answer's epoch that the scenario with this index has.
  async of({ epoch, runs, manifest_digest: digest }, scenario, signal) {
    let known = this.#longest;
    // If the new runs do not give that digest, the study has been restored, and all are fetched.
    for (const first of [Math.min(known.ids.length, runs), 0]) {
      if (known.digests[runs] === digest) break;
      const answer = await this.#api.json("manifest", { epoch, first }, signal);
      known = continued(known, first, answer);
    }
    if (known.digests[runs] !== digest) throw new Error("the study has just been restored.");
    this.#longest = known;
    const ids = known.ids.subarray(0, runs);
    return known.scenarios.length > 0 ? ids.filter((_, i) => known.scenarios[i] === scenario) : ids;
  }
}

// The `first` runs of those that are known, and then `more`.
function continued(known, first, { run_ids: more, run_scenario: whose = [] }) {
  const ids = new Uint32Array(first + more.length);
  ids.set(known.ids.subarray(0, first));
  ids.set(more, first);
  const digests = new Uint32Array(ids.length + 1);
  digests.set(known.digests.subarray(0, first + 1));
  for (let i = first; i < ids.length; ++i) digests[i + 1] = crc32(digests[i], ids[i]);
  return { ids, scenarios: known.scenarios.slice(0, first).concat(whose), digests };
}

export function crc32(before, word) {
  let bits = ~before ^ word;
  for (let i = 0; i < 32; ++i) bits = (bits >>> 1) ^ (bits & 1 ? 0xedb88320 : 0);
  return ~bits;
}
