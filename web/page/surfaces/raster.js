// A patch (see surface.js) that looks up the value of each of its pixels.

// `positionOf(cell)` is the inverse of `identify`.
export function rasterPatch({ extent, width, height }, positions, { positionOf, ...rest }) {
  let found = {};
  return {
    extent,
    width,
    height,
    positions,
    middleOf(cell) {
      if (found.cell !== cell) found = { cell, shares: middle(positions, width, positionOf(cell)) };
      return found.shares?.map((share, i) => extent[i][0] + share * (extent[i][1] - extent[i][0]));
    },
    ...rest,
  };
}

// The mean place of the pixels that hold `position`, as shares of the raster's width and height.
function middle(positions, width, position) {
  let [pixels, columns, rows] = [0, 0, 0];
  for (let at = -1; position >= 0 && (at = positions.indexOf(position, at + 1)) >= 0; ++pixels) {
    columns += (at % width) + 0.5;
    rows += Math.floor(at / width) + 0.5;
  }
  return pixels ? [columns / pixels / width, (rows / pixels) * (width / positions.length)] : null;
}

// Wraps `make(request)`, so that a new timestep needs no new raster.
export function rememberingLastFew(make) {
  const rasters = new Map(); // newest last
  return async (slice, extent, pixels) => {
    const [width, height] = pixels.map(Math.ceil);
    const request = { ...slice, extent, width, height };
    const key = JSON.stringify(request);
    const patch = rasters.get(key) ?? (await make(request));
    rasters.delete(key);
    rasters.set(key, patch);
    if (rasters.size > 4) rasters.delete(rasters.keys().next().value);
    return patch;
  };
}
