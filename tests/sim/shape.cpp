#include "sim/shape.h"

namespace quorra::simulated {

study::Layout Shape::layout() const {
  const uint64_t cells = uint64_t{shards} * shard_cells - 3;
  study::Layout layout{
      .places = {{"mesh", cells}, {"wall", second_cells ? second_cells : cells}},
      .fields = {{"depth", estimator::Precision::kFloat32, 0, steps},
                 {"speed", estimator::Precision::kFloat64, 1, second_steps ? second_steps : steps}},
      .estimator = {estimator, {5, 50, 95}, runs, seed}};
  layout.fields.resize(fields);
  for (study::Field& field : layout.fields) field.moments = moments;
  if (moments) layout.fields[0].inputs = {{"inflow"}};
  for (size_t index = 0; study::Field & field : layout.fields) {
    if (binned[index++]) field.error = error_in_units;
    field.keep_values = keep_values;
  }
  if (fields_swapped) std::ranges::reverse(layout.fields);
  layout.cut(shard_cells, ranks);
  layout.bundling = bundling;
  while (scenarios > 1 && layout.scenarios.names.size() < scenarios)
    layout.scenarios.names.push_back(std::to_string(layout.scenarios.names.size()));
  const uint32_t draws = layout.estimator.planned_runs = layout.scenarios.draws(runs);
  // So few slots that even a short study has rounds, full gaps and overflow.
  layout.estimator.stated = {.errors = {5, 10, 5}, .run_counts = {draws}, .slots = 3};
  if (estimator == estimator::EstimatorKind::kStated) layout.estimator.thresholds = {kThreshold};
  for (study::Field& field : layout.fields) field.thresholds = layout.estimator.thresholds;
  return layout;
}

std::string Shape::host_of_rank(size_t index) const {
  const size_t first =
      index < ranks_on_first_host ? 0 : index - (index - ranks_on_first_host) % ranks_per_host;
  return "host-rank-" + std::to_string(first);
}

uint64_t Shape::staging_bytes() const {
  return staged_runs * layout().run_bytes({0, (shards + ranks - 1) / ranks});
}

// A footprint misses half of the shards, and has stretches of five cells in the others.
bool Shape::attaches(Token token, uint64_t cell) const {
  const auto is_in = [token](uint64_t place) { return checksum(encode(place), token) % 2 == 0; };
  return !outside || (is_in(~(cell / shard_cells)) && is_in(cell / 5));
}

double Shape::value_of(RunId run, Token token, SlabIndex slab, uint64_t cell) const {
  if (!attaches(token, cell)) return *outside;
  const auto draw = [&](uint64_t place) {
    const uint64_t key[] = {token, slab, place};
    return checksum(std::as_bytes(std::span(key))) >> 44;
  };
  if (idle_shard && cell < shard_cells) return 0;
  if (river && cell >= shard_cells) return 0;
  if (uneven && run % 5 != 0 && cell % shard_cells >= 4) return 0;
  // The water reaches so far into each shard, from its far end.
  if (dry && shard_cells - cell % shard_cells > draw(~(cell / shard_cells)) % shard_cells) return 0;
  if (smooth && slab > 0) {
    const double first = value_of(run, token, 0, cell);
    return first + static_cast<double>(draw(cell) % 8);
  }
  return static_cast<double>(draw(cell)) / 1024 + (rising ? 1024.0 * run : 0);
}

}  // namespace quorra::simulated
