#include "accuracy/sources.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <queue>

#include "synthetic/ensemble.h"
#include "synthetic/portable_math.h"

namespace quorra::accuracy {
namespace {

Source solver_source(size_t family, uint32_t cells, uint32_t runs, uint64_t seed) {
  constexpr uint32_t kSteps = 20;
  const synthetic::Ensemble ensemble{synthetic::Family(family), kSteps, seed, cells,
                                     synthetic::default_columns(cells)};
  const auto series = [ensemble, runs](uint32_t first_cell, uint32_t count) {
    std::vector<uint64_t> ids(count);
    std::iota(ids.begin(), ids.end(), first_cell);
    std::vector<Series> all(count, Series(runs));
    std::vector<double> values(count);
    for (uint32_t run = 0; run < runs; ++run) {
      ensemble.generate(run, 0, first_cell / count % kSteps, ids, values.data());
      for (uint32_t cell = 0; cell < count; ++cell) all[cell][run] = values[cell];
    }
    return all;
  };
  return {std::string(synthetic::kFamilyNames[family]), cells, series};
}

Source drawn_source(std::string name, uint32_t cells, uint32_t runs, uint64_t seed,
                    auto distribution) {
  const auto series = [=](uint32_t first_cell, uint32_t count) {
    std::mt19937_64 random(synthetic::hash_of({seed, first_cell}));
    auto draw = distribution;
    std::vector<Series> all(count, Series(runs));
    for (Series& one : all) std::ranges::generate(one, [&] { return draw(random); });
    return all;
  };
  return {std::move(name), cells, series};
}

// Runs start in the order drawn, each as soon as a slot is free. `duration` is given a run's rank.
Series by_completion(const Series& drawn, std::span<const uint32_t> ascending,
                     const auto& duration) {
  std::vector<uint32_t> ranks(drawn.size());
  for (size_t rank = 0; rank < drawn.size(); ++rank) ranks[ascending[rank]] = rank;
  std::priority_queue free_slots{std::greater<>(), std::vector<double>(kClusterSlots)};
  std::vector<std::pair<double, double>> ends;
  for (size_t run = 0; run < drawn.size(); ++run) {
    ends.emplace_back(free_slots.top() + duration(ranks[run]), drawn[run]);
    free_slots.pop();
    free_slots.push(ends.back().first);
  }
  std::ranges::sort(ends);
  Series values;
  for (const auto& end : ends) values.push_back(end.second);
  return values;
}

}  // namespace

std::vector<Source> synthetic_sources(uint32_t cells, uint32_t runs, uint64_t seed) {
  std::vector<Source> sources;
  for (size_t family = 0; family <= static_cast<size_t>(synthetic::Family::kRiver); ++family) {
    sources.push_back(solver_source(family, cells, runs, seed));
  }
  const auto add = [&](std::string name, auto distribution) {
    sources.push_back(drawn_source(name, cells, runs, seed + sources.size(), distribution));
  };
  add("uniform", std::uniform_real_distribution<double>());
  add("cauchy", std::cauchy_distribution<double>());
  add("pareto",
      [](auto& random) { return std::exp(std::exponential_distribution<double>()(random)); });
  add("constant", [](auto&) { return 3.7; });
  add("tiny", std::normal_distribution<double>(0, 1e-9));
  add("huge", std::normal_distribution<double>(0, 1e9));
  return sources;
}

Source file_source(std::string name, const std::string& path, uint32_t runs) {
  const size_t series_bytes = runs * sizeof(double);
  const auto series = [=](uint32_t first_cell, uint32_t count) {
    std::ifstream file(path, std::ios::binary);
    file.exceptions(std::ios::failbit);
    file.seekg(first_cell * series_bytes);
    std::vector<Series> all(count, Series(runs));
    for (Series& one : all) file.read(reinterpret_cast<char*>(one.data()), series_bytes);
    return all;
  };
  return {std::move(name), uint32_t(std::filesystem::file_size(path) / series_bytes), series};
}

Series reorder(const Series& drawn, std::span<const uint32_t> ascending, Order order, bool variant,
               std::mt19937_64& random) {
  if (order == Order::kRandom) return drawn;
  std::normal_distribution<double> noise(0, std::sqrt(1 - 0.9 * 0.9));
  if (order == Order::kCompletion) {
    // The log of a run's duration has a deviation of 0.35, and a correlation of 0.9 with the normal
    // score of its value.
    return by_completion(drawn, ascending, [&](uint32_t rank) {
      const float score = synthetic::normal_quantile((rank + 0.5f) / drawn.size());
      return std::exp(0.35 * (0.9 * (variant ? -score : score) + noise(random)));
    });
  }
  if (order == Order::kStarved) {
    // The runs on one side of some rank hang until they fill every slot.
    return by_completion(drawn, ascending, [&, cut = random() % drawn.size()](uint32_t rank) {
      return std::exp(0.35 * noise(random)) * ((rank < cut) == variant ? 1e6 : 1);
    });
  }
  Series values(drawn.size());
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t from_both_ends = i % 2 ? values.size() - 1 - i / 2 : i / 2;
    values[i] = drawn[ascending[order == Order::kSorted ? i : from_both_ends]];
  }
  if (variant) std::ranges::reverse(values);
  return values;
}

Series after_failures(const Series& finished, Failures failures, bool variant,
                      std::mt19937_64& random) {
  const size_t runs = finished.size(), count = failures.percent * runs / 100;
  if (count == 0) return finished;
  std::vector<uint32_t> lined_up(runs);
  std::iota(lined_up.begin(), lined_up.end(), 0);
  std::ranges::shuffle(lined_up, random);
  if (failures.which != Failures::Which::kRandom)
    std::ranges::stable_sort(lined_up, {}, [&](uint32_t run) { return finished[run]; });
  size_t first = variant ? 0 : runs - count;
  if (failures.which == Failures::Which::kMiddle) first = (runs - count) / 2;
  std::vector<bool> fails(runs);
  for (const uint32_t run : std::span(lined_up).subspan(first, count)) fails[run] = true;

  Series counted, late;
  for (size_t run = 0; run < runs; ++run) (fails[run] ? late : counted).push_back(finished[run]);
  if (failures.retried) counted.insert(counted.end(), late.begin(), late.end());
  return counted;
}

}  // namespace quorra::accuracy
