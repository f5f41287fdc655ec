// The cut through a mesh where coordinate `normal` equals `level`. Flat cells are not cut, but seen
// along that axis, as a river's bed is seen from above.
import { forEachFace, forEachPoint, isFlat, isSolid } from "./cell_shapes.js";

export class Section {
  #mesh;
  #across;
  #up;
  #cells; // those in the cut, ascending
  #boxes; // for each: low and high across, then up; from #corner, so that float32 is fine enough
  #corner;

  constructor(mesh, normal, level) {
    Object.assign(this, { normal, level });
    this.#mesh = mesh;
    [this.#across, this.#up] = [0, 1, 2].filter((axis) => axis !== normal);
    this.#corner = [mesh.points[this.#across], mesh.points[this.#up]];
    this.#cells = this.#findCells();
    this.#boxes = this.#measureCells();
  }

  // For each pixel, the cell that holds its middle, less `first`; or -1. Cells that hold no pixel's
  // middle cost one comparison each.
  rasterise({ extent: [[left, right], [bottom, top]], width, height }) {
    const [cells, boxes] = [this.#cells, this.#boxes];
    const raster = { width, height, positions: new Int32Array(width * height).fill(-1) };
    // The middle of a pixel has whole coordinates.
    const [perAcross, perUp] = [width / (right - left), height / (top - bottom)];
    const toColumn = (across) => (across - left) * perAcross - 0.5;
    const toRow = (up) => (up - bottom) * perUp - 0.5;
    const [across, up] = this.#corner;
    const slack = 0.01;
    let [first, last, cellsDrawn] = [0, 0, 0];
    for (let i = 0; i < cells.length; ++i) {
      const firstColumn = Math.max(Math.ceil(toColumn(across + boxes[4 * i]) - slack), 0);
      if (firstColumn > Math.min(toColumn(across + boxes[4 * i + 1]) + slack, width - 1)) continue;
      const firstRow = Math.max(Math.ceil(toRow(up + boxes[4 * i + 2]) - slack), 0);
      const lastRow = Math.min(toRow(up + boxes[4 * i + 3]) + slack, height - 1);
      if (firstRow > lastRow) continue;
      if (cellsDrawn++ === 0) first = cells[i];
      last = cells[i];
      const outline = this.#outline(cells[i], toColumn, toRow);
      for (let row = firstRow; row <= lastRow; ++row)
        fillRow(raster, row, outline, cells[i] - first);
    }
    return { positions: raster.positions, first, end: last + 1, cellsDrawn };
  }

  #findCells() {
    const { types, points } = this.#mesh;
    const cells = new Uint32Array(types.length);
    let [found, sides] = [0, 0];
    const note = (point) => (sides |= points[3 * point + this.normal] < this.level ? 1 : 2);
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
      const across = points[3 * point + this.#across] - this.#corner[0];
      const up = points[3 * point + this.#up] - this.#corner[1];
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
    const { normal, level } = this;
    const outline = [];
    const add = (from, to, share) => {
      const mix = (axis) => points[from + axis] + share * (points[to + axis] - points[from + axis]);
      outline.push(toColumn(mix(this.#across)), toRow(mix(this.#up)));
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
        } else if (points[from + normal] < level !== points[to + normal] < level) {
          add(
            from,
            to,
            (level - points[from + normal]) / (points[to + normal] - points[from + normal]),
          );
        }
      }
    });
    return outline;
  }
}

// By the even-odd rule, which is right for concave cells too.
function fillRow({ positions, width }, row, outline, position) {
  const crossings = [];
  for (let at = 0; at < outline.length; at += 4) {
    if (outline[at + 1] <= row === outline[at + 3] <= row) continue;
    const [low, high] = outline[at + 1] <= row ? [at, at + 2] : [at + 2, at];
    const share = (row - outline[low + 1]) / (outline[high + 1] - outline[low + 1]);
    const column = Math.ceil(outline[low] + share * (outline[high] - outline[low]));
    crossings.push(row * width + Math.min(Math.max(column, 0), width));
  }
  crossings.sort((a, b) => a - b);
  for (let i = 0; i + 1 < crossings.length; i += 2)
    positions.fill(position, crossings[i], crossings[i + 1]);
}
