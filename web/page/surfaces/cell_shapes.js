// The faces of VTK's linear cells. Each lists its corners in order around it.

const TRIANGLE_STRIP = 6;
const PIXEL = 8;
const POLYHEDRON = 42;

const faces = (text) => text.split(" ").map((face) => [...face].map((c) => parseInt(c, 16)));

const FIXED_FACES = [];
FIXED_FACES[PIXEL] = faces("0132");
FIXED_FACES[10] = faces("013 123 203 021"); // tetrahedron
FIXED_FACES[11] = faces("0462 1375 0154 2673 0231 4576"); // voxel
FIXED_FACES[12] = faces("0473 1265 0154 3762 0321 4567"); // hexahedron
FIXED_FACES[13] = faces("012 354 0341 1452 2530"); // wedge
FIXED_FACES[14] = faces("0321 014 124 234 304"); // pyramid
FIXED_FACES[15] = faces("01234 56789 0165 1276 2387 3498 4059"); // pentagonal prism
FIXED_FACES[16] = faces("012345 6789ab 0176 1287 2398 34a9 45ba 506b"); // hexagonal prism

export const isSolid = (type) => type >= 10;
export const isFlat = (type) => type >= 5 && type < 10;

const corners = [];

// Calls `visit(corners, count)` with the point ids of each face. A flat cell is its own face.
export function forEachFace({ types, offsets, connectivity }, cell, visit) {
  const type = types[cell];
  const [start, end] = [offsets[cell], offsets[cell + 1]];
  if (FIXED_FACES[type]) {
    for (const face of FIXED_FACES[type]) {
      for (let i = 0; i < face.length; ++i) corners[i] = connectivity[start + face[i]];
      visit(corners, face.length);
    }
  } else if (type === POLYHEDRON) {
    for (let at = start + 1; at < end; at += connectivity[at] + 1) {
      visitRun(connectivity, at + 1, connectivity[at], visit);
    }
  } else if (type === TRIANGLE_STRIP) {
    for (let at = start; at + 3 <= end; ++at) visitRun(connectivity, at, 3, visit);
  } else if (isFlat(type)) {
    visitRun(connectivity, start, end - start, visit);
  }
}

// Calls `visit(point)` at least once for each of the cell's points.
export function forEachPoint(mesh, cell, visit) {
  if (mesh.types[cell] === POLYHEDRON) {
    forEachFace(mesh, cell, (face, count) => face.slice(0, count).forEach(visit));
  } else {
    for (let at = mesh.offsets[cell]; at < mesh.offsets[cell + 1]; ++at)
      visit(mesh.connectivity[at]);
  }
}

// At right angles to a flat cell, and twice as long as the cell's area.
export function areaVector(mesh, cell) {
  const { points } = mesh;
  const sum = [0, 0, 0];
  forEachFace(mesh, cell, (face, count) => {
    for (let i = 0; i < count; ++i) {
      const [from, to] = [3 * face[i], 3 * face[(i + 1) % count]];
      for (let axis = 0; axis < 3; ++axis) {
        const [u, v] = [(axis + 1) % 3, (axis + 2) % 3];
        const height = points[from + v] + points[to + v] - 2 * points[3 * face[0] + v];
        sum[axis] += (points[from + u] - points[to + u]) * height;
      }
    }
  });
  return sum;
}

function visitRun(connectivity, first, count, visit) {
  for (let i = 0; i < count; ++i) corners[i] = connectivity[first + i];
  visit(corners, count);
}
