// HMAC-SHA256, as src/api/client/tokens.cpp uses it. Browsers offer theirs only over HTTPS.

const BLOCK = 64;
const PRIMES = [];
for (let n = 2; PRIMES.length < 64; ++n) if (PRIMES.every((prime) => n % prime)) PRIMES.push(n);
const fractionOf = (root) => (prime) => (root(prime) % 1) * 2 ** 32;
const FIRST_STATE = Uint32Array.from(PRIMES.slice(0, 8), fractionOf(Math.sqrt));
const ROUND_CONSTANTS = Uint32Array.from(PRIMES, fractionOf(Math.cbrt));

const rotations = (word, ...places) =>
  places.reduce((mixed, by) => mixed ^ (word >>> by) ^ (word << (32 - by)), 0);

function compress(state, words) {
  for (let i = 16; i < 64; ++i) {
    const [x, y] = [words[i - 15], words[i - 2]];
    const spread = (rotations(x, 7, 18) ^ (x >>> 3)) + (rotations(y, 17, 19) ^ (y >>> 10));
    words[i] = (words[i - 16] + words[i - 7] + spread) | 0;
  }
  const last = words.reduce(([a, b, c, d, e, f, g, h], word, i) => {
    const one = h + rotations(e, 6, 11, 25) + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[i] + word;
    const other = rotations(a, 2, 13, 22) + ((a & b) ^ (a & c) ^ (b & c));
    return [(one + other) | 0, a, b, c, (d + one) | 0, e, f, g];
  }, state);
  return state.map((word, i) => word + last[i]);
}

function sha256(bytes) {
  const padded = new Uint8Array(BLOCK * Math.ceil((bytes.length + 9) / BLOCK));
  const view = new DataView(padded.buffer);
  padded.set([...bytes, 0x80]);
  view.setUint32(padded.length - 4, 8 * bytes.length);
  let state = FIRST_STATE;
  for (let at = 0; at < padded.length; at += BLOCK) {
    const words = Array.from({ length: 16 }, (_, i) => view.getUint32(at + 4 * i));
    state = compress(state, words);
  }
  return [...state].flatMap((word) => [24, 16, 8, 0].map((shift) => (word >>> shift) & 0xff));
}

// The first 32 hex digits. The token must fit in a block.
export function signature(token, text) {
  const [key, message] = [token.padEnd(BLOCK, "\0"), text].map((it) =>
    new TextEncoder().encode(it),
  );
  const keyed = (pad, bytes) => sha256([...key.map((byte) => byte ^ pad), ...bytes]);
  return keyed(0x5c, keyed(0x36, message))
    .slice(0, 16)
    .map((byte) => byte.toString(16).padStart(2, "0"))
    .join("");
}
