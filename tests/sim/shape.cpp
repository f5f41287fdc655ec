#include "sim/shape.h"

namespace quorra::simulated {

Layout Shape::layout() const {
  Layout layout{.cells = shards * kTileCells - 3,
                .steps = steps,
                .fields = {{"depth", Precision::kFloat32}, {"speed", Precision::kFloat64}},
                .estimator = {estimator, {5, 50, 95}, runs, seed},
                .shard_cells = kTileCells,
                .home_ranks = ranks};
  layout.fields.resize(fields);
  return layout;
}

uint64_t Shape::staging_bytes() const {
  return staged_runs * layout().run_bytes({0, (shards + ranks - 1) / ranks});
}

double value_of(Token token, SlabIndex slab, uint64_t cell) {
  const uint64_t key[] = {token, slab, cell};
  return static_cast<double>(checksum(std::as_bytes(std::span(key))) >> 44) / 1024;
}

}  // namespace quorra::simulated
