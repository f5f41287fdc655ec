// The cells that an estimator works on at one time.
#pragma once

#include <cstdint>
#include <span>

namespace quorra::estimator {

constexpr uint32_t kTileCells = 16;

// Consecutive cells of one field at one step. Each cell is one series of values, one for each run.
// `first_cell` is a multiple of kTileCells. No answer depends on how a mesh is cut into slabs.
//
// A bundle is given as one slab, in which the same cells lie once for each of its layers. Each
// layer begins a tile, and any cells between two layers have the value 0.
struct Slab {
  uint64_t first_cell = 0;
  uint32_t cells = 0;
  uint32_t step = 0;                      // which decides its rounds
  std::span<const uint32_t> layer_steps;  // empty, unless it is a bundle

  // So many of this one as there are `steps`, which must outlive the result.
  Slab layered(std::span<const uint32_t> steps) const {
    return {first_cell, start_of(steps.size() - 1) + cells, step, steps};
  }
  uint32_t layers() const { return layer_steps.empty() ? 1 : layer_steps.size(); }
  // Counted from the slab's first cell.
  uint32_t start_of(uint32_t layer) const {
    return layer == 0 ? 0 : (cells + kTileCells - 1) / kTileCells / layers() * kTileCells * layer;
  }
  // As it would be by itself.
  Slab layer(uint32_t index) const {
    if (layer_steps.empty()) return *this;
    return {first_cell, cells - start_of(layers() - 1), layer_steps[index]};
  }
};

}  // namespace quorra::estimator
