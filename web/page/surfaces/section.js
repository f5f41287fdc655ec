// The cut through a mesh whose coordinates are across, up and through, where the third equals
// `level`. Flat cells are not cut, but seen along that axis, and the nearest hides the others.
import { areaVector, forEachFace, forEachPoint, isFlat, isSolid } from "./cell_shapes.js";

export class Section {
  #mesh;
  #cells; // those in the cut, ascending
  #boxes; // for each: low and high across, then up; from #corner, so that float32 is fine enough
  #corner;

  constructor(mesh, level) {
    this.level = level;
    this.#mesh = mesh;
    this.#corner = [mesh.points[0], mesh.points[1]];
    this.#cells = this.#findCells();
    this.#boxes = this.#measureCells();
  }

  // For each pixel, the cell that holds its middle; or -1. Cells that hold no pixel's middle cost
  // one comparison each.
  rasterise({ extent: [[left, right], [bottom, top]], width, height }) {
    const [cells, boxes] = [this.#cells, this.#boxes];
    const shown = new Int32Array(width * height).fill(-1);
    const nearness = new Float64Array(width * height).fill(-Infinity);
    // The middle of a pixel has whole coordinates.
    const [perAcross, perUp] = [width / (right - left), height / (top - bottom)];
    const toColumn = (across) => (across - left) * perAcross - 0.5;
    const toRow = (up) => (up - bottom) * perUp - 0.5;
    const [across, up] = this.#corner;
    const slack = 0.01;
    let cellsDrawn = 0;
    for (let i = 0; i < cells.length; ++i) {
      const firstColumn = Math.max(Math.ceil(toColumn(across + boxes[4 * i]) - slack), 0);
      if (firstColumn > Math.min(toColumn(across + boxes[4 * i + 1]) + slack, width - 1)) continue;
      const firstRow = Math.max(Math.ceil(toRow(up + boxes[4 * i + 2]) - slack), 0);
      const lastRow = Math.min(toRow(up + boxes[4 * i + 3]) + slack, height - 1);
      if (firstRow > lastRow) continue;
      ++cellsDrawn;
      const outline = this.#outline(cells[i], toColumn, toRow);
      const [atCorner, byAcross, byUp] = this.#slope(cells[i], left, bottom);
      for (let row = firstRow; row <= lastRow; ++row) {
        const atLeft = atCorner + (byUp * (row + 0.5)) / perUp;
        forEachColumn(outline, row, width, (column) => {
          const near = atLeft + (byAcross * (column + 0.5)) / perAcross;
          const pixel = row * width + column;
          if (!(near >= nearness[pixel])) return;
          nearness[pixel] = near;
          shown[pixel] = cells[i];
        });
      }
    }
    return { cells: shown, cellsDrawn };
  }

  // For each pixel, the nearest of the points of its cell; or -1.
  nearestNodes({ extent: [[left, right], [bottom, top]], width, height }, cells) {
    const { points, types } = this.#mesh;
    let [last, nodes] = [-1, []];
    return cells.map((cell, pixel) => {
      if (cell < 0) return -1;
      if (cell !== last) {
        [last, nodes] = [cell, []];
        forEachPoint(this.#mesh, cell, (point) => nodes.push(point));
      }
      const across = left + (((pixel % width) + 0.5) * (right - left)) / width;
      const up = bottom + ((Math.floor(pixel / width) + 0.5) * (top - bottom)) / height;
      let [nearest, least] = [-1, Infinity];
      for (const node of nodes) {
        const off = isSolid(types[cell]) ? points[3 * node + 2] - this.level : 0;
        const distance = (points[3 * node] - across) ** 2 + (points[3 * node + 1] - up) ** 2;
        if (distance + off ** 2 < least) [nearest, least] = [node, distance + off ** 2];
      }
      return nearest;
    });
  }

  // The third coordinate of the cell's plane at (across, up), and how it grows with each of those.
  #slope(cell, across, up) {
    const { points, types, offsets, connectivity } = this.#mesh;
    if (isSolid(types[cell])) return [this.level, 0, 0];
    const area = areaVector(this.#mesh, cell);
    const [byAcross, byUp] = [-area[0] / area[2], -area[1] / area[2]];
    const at = 3 * connectivity[offsets[cell]];
    const rise = byAcross * (across - points[at]) + byUp * (up - points[at + 1]);
    return [points[at + 2] + rise, byAcross, byUp];
  }

  #findCells() {
    const { types, points } = this.#mesh;
    const cells = new Uint32Array(types.length);
    let [found, sides] = [0, 0];
    const note = (point) => (sides |= points[3 * point + 2] < this.level ? 1 : 2);
    for (let cell = 0; cell < types.length; ++cell) {
      sides = 0;
      if (isSolid(types[cell])) forEachPoint(this.#mesh, cell, note);
      if (sides === 3 || isFlat(types[cell])) cells[found++] = cell;
    }
    return cells.slice(0, found);
  }

  // Each box is widened by more than float32's rounding.
  #measureCells() {
    const { points } = this.#mesh;
    const boxes = new Float32Array(4 * this.#cells.length);
    const box = new Float64Array(4);
    const include = (point) => {
      const across = points[3 * point] - this.#corner[0];
      const up = points[3 * point + 1] - this.#corner[1];
      box[0] = Math.min(box[0], across);
      box[1] = Math.max(box[1], across);
      box[2] = Math.min(box[2], up);
      box[3] = Math.max(box[3], up);
    };
    this.#cells.forEach((cell, i) => {
      box[0] = box[2] = Infinity;
      box[1] = box[3] = -Infinity;
      forEachPoint(this.#mesh, cell, include);
      for (let side = 0; side < 4; ++side) {
        boxes[4 * i + side] = box[side] + (side % 2 ? 2e-7 : -2e-7) * Math.abs(box[side]);
      }
    });
    return boxes;
  }

  // The sides of the cell's cut, in any order, each as column, row, column, row.
  #outline(cell, toColumn, toRow) {
    const { points, types } = this.#mesh;
    const { level } = this;
    const outline = [];
    const add = (from, to, share) => {
      const mix = (axis) => points[from + axis] + share * (points[to + axis] - points[from + axis]);
      outline.push(toColumn(mix(0)), toRow(mix(1)));
    };
    const solid = isSolid(types[cell]);
    forEachFace(this.#mesh, cell, (corners, count) => {
      for (let i = 0; i < count; ++i) {
        // In the same order from either face, so that neighbours agree to the last bit.
        const from = 3 * Math.min(corners[i], corners[(i + 1) % count]);
        const to = 3 * Math.max(corners[i], corners[(i + 1) % count]);
        if (!solid) {
          add(from, from, 0);
          add(to, to, 0);
        } else if (points[from + 2] < level !== points[to + 2] < level) {
          add(from, to, (level - points[from + 2]) / (points[to + 2] - points[from + 2]));
        }
      }
    });
    return outline;
  }
}

// By the even-odd rule, which is right for concave cells too.
function forEachColumn(outline, row, width, visit) {
  const crossings = [];
  for (let at = 0; at < outline.length; at += 4) {
    if (outline[at + 1] <= row === outline[at + 3] <= row) continue;
    const [low, high] = outline[at + 1] <= row ? [at, at + 2] : [at + 2, at];
    const share = (row - outline[low + 1]) / (outline[high + 1] - outline[low + 1]);
    const column = Math.ceil(outline[low] + share * (outline[high] - outline[low]));
    crossings.push(Math.min(Math.max(column, 0), width));
  }
  crossings.sort((a, b) => a - b);
  for (let i = 0; i + 1 < crossings.length; i += 2)
    for (let column = crossings[i]; column < crossings[i + 1]; ++column) visit(column);
}
