// Series to try the estimators on, and the orders in which their runs may finish.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace quorra::accuracy {

using Series = std::vector<double>;  // as the solver sent it

struct Source {
  std::string name;
  uint32_t cells;
  // Consecutive cells' values, as [cell][run]. Thread-safe.
  std::function<std::vector<Series>(uint32_t first_cell, uint32_t cells)> series;
};

// The synthetic solvers' families, and some harsher ones.
std::vector<Source> synthetic_sources(uint32_t cells, uint32_t runs, uint64_t seed);

// From a file of doubles, as [cell][run].
Source file_source(std::string name, const std::string& path, uint32_t runs);

// How many runs are under way at once, in the orders kCompletion and kStarved.
constexpr uint32_t kClusterSlots = 300;

enum class Order { kRandom, kCompletion, kStarved, kSorted, kAdversarial };
constexpr std::array<std::string_view, 5> kOrderNames = {"random", "completion", "starved",
                                                         "sorted", "adversarial"};

// `drawn` is in random order, and `ascending` holds its indices by value. `variant` picks the
// direction: whether large values finish late or early, or whether values close in or spread out.
Series reorder(const Series& drawn, std::span<const uint32_t> ascending, Order order, bool variant,
               std::mt19937_64& random);

// A share of the runs fail: any of them, or those with neighbouring values.
struct Failures {
  enum class Which { kRandom, kTail, kMiddle };
  static constexpr std::array<std::string_view, 3> kNames = {"random", "tail", "middle"};

  double percent = 0;
  Which which = Which::kRandom;
  bool retried = false;  // after all the others
};

// The values that count, in that order. `variant` picks the tail.
Series after_failures(const Series& finished, Failures failures, bool variant,
                      std::mt19937_64& random);

}  // namespace quorra::accuracy
