#include "study/sampling/design.h"

#include <fmt/core.h>

#include <algorithm>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"

namespace quorra::study {
namespace {

// A hypercube of n runs can have n / (n - 1) times the variance of independent draws. So a small
// pilot study that is extended must not go on with hypercubes of its own size.
constexpr uint32_t kFewestRunsInLaterBlock = 100;

// Random numbers are hashes of their position, so that none depends on how many others are drawn.
uint64_t random_at(uint64_t stream, uint64_t position) {
  return checksum(std::as_bytes(std::span(&position, 1)), stream);
}

uint64_t substream(uint64_t seed, std::string_view name) { return checksum(bytes_of(name), seed); }

// Strictly between 0 and 1, even after it is added to a stratum's number.
double fraction_of(uint64_t bits) { return (static_cast<double>(bits >> 32) + 0.5) * 0x1p-32; }

template <class Group = std::identity>
std::vector<uint32_t> shuffled(uint64_t stream, uint32_t count, Group group_of = {}) {
  std::vector<std::pair<uint64_t, uint32_t>> keys(count);
  for (uint32_t item = 0; item < count; ++item)
    keys[item] = {random_at(stream, group_of(item)), item};
  std::ranges::sort(keys);
  std::vector<uint32_t> order;
  order.reserve(count);
  for (const auto& [key, item] : keys) order.push_back(item);
  return order;
}

// A design is even over each block of consecutive runs, and a run has one of its block's points.
struct Point {
  uint32_t block_begin, block_size, within_block;
};

// Deals each block's points to its runs at random, so that a run's number says nothing of its
// point. Runs that are chosen by their number, or by their row of a table, are then a fair sample.
std::vector<Point> dealt(uint64_t stream, uint32_t planned_runs, uint32_t count) {
  std::vector<Point> points;
  for (uint32_t size = std::max(planned_runs, 1u); points.size() < count;) {
    const auto begin = static_cast<uint32_t>(points.size());
    for (const uint32_t point : shuffled(random_at(stream, begin), size)) {
      if (points.size() < count) points.push_back({begin, size, point});
    }
    size *= (kFewestRunsInLaterBlock - 1) / size + 1;
  }
  return points;
}

std::vector<double> monte_carlo(uint64_t stream, uint32_t count) {
  std::vector<double> shares(count);
  for (uint32_t run = 0; run < count; ++run) shares[run] = fraction_of(random_at(stream, run));
  return shares;
}

std::vector<double> latin_hypercubes(uint64_t stream, uint32_t planned_runs, uint32_t count) {
  std::vector<double> shares = monte_carlo(stream, count);
  for (size_t run = 0;
       const Point& point : dealt(substream(stream, "strata"), planned_runs, count)) {
    shares[run] = (point.within_block + shares[run]) / point.block_size;
    ++run;
  }
  return shares;
}

// Owen's scrambling: each bit is flipped or not by a hash of the bits above it. The points keep
// their balance, and each becomes a fair draw; unscrambled, the first would be minus infinity.
uint64_t scrambled(uint64_t stream, uint64_t point) {
  uint64_t result = point;
  for (int bit = 63; bit >= 32; --bit) {
    const uint64_t above = (point >> bit >> 1) | (uint64_t{1} << (63 - bit));
    result ^= (random_at(stream, above) & 1) << bit;
  }
  return result;
}

// One coordinate of a point of Sobol's sequence in the plane, as a binary fraction.
uint64_t sobol_coordinate(uint64_t number, bool second) {
  uint64_t coordinate = 0;
  for (uint64_t direction = uint64_t{1} << 63; number > 0; number >>= 1) {
    if (number & 1) coordinate ^= direction;
    direction = (second ? direction : 0) ^ (direction >> 1);
  }
  return coordinate;
}

// Each pair of parameters has the plane's points, dealt independently of any other pair's. In more
// dimensions, the leading digits of some coordinates would fix those of another.
std::vector<double> sobol_pairs(uint64_t seed, uint64_t stream, size_t index, uint32_t planned_runs,
                                uint32_t count) {
  const uint64_t of_pair = random_at(substream(seed, "pairs of parameters"), index / 2);
  std::vector<double> shares;
  for (const Point& point : dealt(of_pair, planned_runs, count)) {
    const uint64_t number = uint64_t{point.block_begin} + point.within_block;
    shares.push_back(fraction_of(scrambled(stream, sobol_coordinate(number, index % 2 == 1))));
  }
  return shares;
}

}  // namespace

uint32_t runs_per_draw(const Design& design) {
  return design.sampling == Sampling::kSobol && design.parameters.size() > 1 ? 2 : 1;
}

std::vector<double> draw_shares(Sampling sampling, uint64_t seed, std::string_view name,
                                size_t index, uint32_t planned_runs, uint32_t count) {
  const uint64_t stream = substream(seed, name);
  if (sampling == Sampling::kSobol) return sobol_pairs(seed, stream, index, planned_runs, count);
  if (sampling == Sampling::kMonteCarlo) return monte_carlo(stream, count);
  return latin_hypercubes(stream, planned_runs, count);
}

ParameterTable draw_parameters(const Design& design, uint32_t planned_runs, uint32_t count) {
  ParameterTable table = design.given;
  if (!table.names.empty() && table.rows.size() < count) {
    throw UserError(
        fmt::format("the study asks for {} runs, but design.table has only {} rows. Add rows to "
                    "the end of that file, or ask for fewer runs.",
                    count, table.rows.size()));
  }
  const ParameterTable& settings = design.settings;
  table.names = parameter_names(design);
  table.types.insert(table.types.end(), settings.types.begin(), settings.types.end());
  if (!table.names.empty() && table.names == design.given.names) {
    table.rows = table.rows.first(count);
    return table;
  }
  std::vector<std::vector<double>> shares;
  for (const Parameter& parameter : design.parameters) {
    if (const std::vector<std::string>& values = parameter.distribution.values; !values.empty()) {
      TableRows column;
      for (const std::string& value : values) column.add(value), column.end_row();
      table.types.resize(design.given.names.size() + settings.names.size() + shares.size(),
                         ColumnType::kReal);
      table.types.push_back(narrowest_type(column, 0));
    }
    shares.push_back(draw_shares(design.sampling, design.seed, parameter.name, shares.size(),
                                 planned_runs, design.scenarios.draws(count)));
  }
  const std::vector<uint32_t> draws = design.scenarios.draw_of_each(count);
  table.rows = {};
  for (uint32_t run = 0; run < count; ++run) {
    for (size_t column = 0; column < design.given.names.size(); ++column)
      table.rows.add(design.given.rows[run][column]);
    for (size_t column = 0; column < settings.names.size(); ++column)
      table.rows.add(settings.rows[design.scenarios.of(run)][column]);
    for (size_t index = 0; index < shares.size(); ++index)
      table.rows.add(design.parameters[index].distribution.text_at(shares[index][draws[run]]));
    table.rows.end_row();
  }
  return table;
}

std::vector<std::string> parameter_names(const Design& design) {
  std::vector<std::string> names = design.given.names;
  names.insert(names.end(), design.settings.names.begin(), design.settings.names.end());
  for (const Parameter& parameter : design.parameters) names.push_back(parameter.name);
  return names;
}

std::vector<uint32_t> launch_order(uint64_t seed, uint32_t count,
                                   const estimator::Scenarios& scenarios) {
  const std::vector<uint32_t> draws = scenarios.draw_of_each(count);
  return shuffled(substream(seed, "launch order"), count, [&](uint32_t run) { return draws[run]; });
}

size_t widest_row(const Design& design) {
  constexpr size_t kPunctuation = 3, kDrawn = 40;
  const auto width = [](const auto& texts) {
    size_t bytes = 0;
    for (const std::string_view text : texts) bytes += text.size() + kPunctuation;
    return bytes;
  };
  size_t widest = 0;
  for (const auto& row : design.given.rows) widest = std::max(widest, width(row));
  for (const Parameter& one : design.parameters) widest += width(one.distribution.values);
  return widest + width(design.given.names) +
         kDrawn * (design.parameters.size() + design.settings.names.size());
}

}  // namespace quorra::study
