#include "sim/shape.h"

namespace quorra::simulated {

study::Layout Shape::layout() const {
  study::Layout layout{.cells = shards * estimator::kTileCells - 3,
                       .steps = steps,
                       .fields = {{"depth", estimator::Precision::kFloat32},
                                  {"speed", estimator::Precision::kFloat64}},
                       .estimator = {estimator, {5, 50, 95}, runs, seed},
                       .shard_cells = estimator::kTileCells,
                       .home_ranks = ranks};
  layout.fields.resize(fields);
  // So few slots that even a short study has rounds, full gaps and overflow.
  layout.estimator.stated = {.errors = {5, 10, 5}, .run_counts = {runs}, .slots = 3};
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
