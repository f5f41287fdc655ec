const ARRAY_TYPES = {
  uint8: Uint8Array,
  uint32: Uint32Array,
  float32: Float32Array,
  float64: Float64Array,
};

// A binary answer's JSON, with `array(...)` to view the values that follow it.
export function unframe(buffer) {
  const length = new DataView(buffer).getUint32(0, true);
  const header = JSON.parse(new TextDecoder().decode(new Uint8Array(buffer, 4, length)));
  const array = ({ dtype, offset = 0, count }) =>
    new ARRAY_TYPES[dtype](buffer, 4 + length + offset, count);
  return { header, array };
}
