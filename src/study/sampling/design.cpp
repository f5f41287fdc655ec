#include "study/sampling/design.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/random/sobol.hpp>
#include <numeric>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"

namespace quorra::study {
namespace {

// Random numbers are hashes of their position, so that none depends on how many others are drawn.
uint64_t random_at(uint64_t stream, uint64_t position) {
  return checksum(std::as_bytes(std::span(&position, 1)), stream);
}

uint64_t substream(uint64_t seed, std::string_view name) { return checksum(bytes_of(name), seed); }

// Strictly between 0 and 1, even after it is added to a stratum's number.
double fraction_of(uint64_t bits) { return (static_cast<double>(bits >> 32) + 0.5) * 0x1p-32; }

std::vector<uint32_t> shuffled(uint64_t stream, uint32_t count) {
  std::vector<uint32_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [stream](uint32_t item) { return random_at(stream, item); });
  return order;
}

std::vector<double> monte_carlo(uint64_t stream, uint32_t count) {
  std::vector<double> shares(count);
  for (uint32_t run = 0; run < count; ++run) shares[run] = fraction_of(random_at(stream, run));
  return shares;
}

std::vector<double> latin_hypercubes(uint64_t stream, uint32_t strata, uint32_t count) {
  std::vector<double> shares = monte_carlo(stream, count);
  std::vector<uint32_t> order;
  for (uint32_t run = 0; run < count; ++run) {
    if (run % strata == 0) order = shuffled(random_at(substream(stream, "strata"), run), strata);
    shares[run] = (order[run % strata] + shares[run]) / strata;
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

std::vector<double> sobol(uint64_t stream, size_t dimension, uint32_t count) {
  boost::random::sobol sequence(dimension + 1);
  std::vector<uint64_t> point(dimension + 1, 0);  // Boost leaves out the origin, so begin with it
  std::vector<double> shares(count);
  for (double& share : shares) {
    share = fraction_of(scrambled(stream, point.back()));
    std::ranges::generate(point, std::ref(sequence));
  }
  return shares;
}

}  // namespace

std::vector<double> draw_shares(Sampling sampling, uint64_t seed, std::string_view name,
                                size_t index, uint32_t planned_runs, uint32_t count) {
  const uint64_t stream = substream(seed, name);
  if (sampling == Sampling::kSobol) return sobol(stream, index, count);
  if (sampling == Sampling::kMonteCarlo) return monte_carlo(stream, count);
  return latin_hypercubes(stream, std::max(planned_runs, 1u), count);
}

ParameterTable draw_parameters(const Design& design, uint32_t planned_runs, uint32_t count) {
  ParameterTable table = design.given;
  if (!table.names.empty() && table.rows.size() < count) {
    throw UserError(
        fmt::format("the study asks for {} runs, but design.table has only {} rows. Add rows to "
                    "the end of that file, or ask for fewer runs.",
                    count, table.rows.size()));
  }
  table.rows.resize(count);
  for (size_t index = 0; index < design.parameters.size(); ++index) {
    const Parameter& parameter = design.parameters[index];
    const std::vector<double> shares =
        draw_shares(design.sampling, design.seed, parameter.name, index, planned_runs, count);
    table.names.push_back(parameter.name);
    for (uint32_t run = 0; run < count; ++run) {
      // Twelve digits: more than any input is known to, and the same from every maths library.
      const double value = parameter.distribution.quantile(shares[run]);
      table.rows[run].push_back(fmt::format("{:.12g}", value));
    }
  }
  return table;
}

std::vector<uint32_t> launch_order(uint64_t seed, uint32_t count) {
  return shuffled(substream(seed, "launch order"), count);
}

}  // namespace quorra::study
