// The kinds of statistic that can be read from an estimator. Whatever treats them differently uses
// about(), or a switch with no default, so the compiler finds each place that a new kind needs.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "platform/base/codec.h"

#pragma GCC diagnostic error "-Wswitch"

namespace quorra::estimator {

struct Statistic {
  enum class Kind : uint8_t { kPercentile, kMinimum, kMaximum, kExceedance };
  Kind kind = Kind::kPercentile;
  double argument = 0;  // the percentile, or the threshold
  QUORRA_FIELDS(kind, argument)
};

struct KindOfStatistic {
  std::string_view name;           // in the HTTP API, where the argument follows it
  const char* argument = nullptr;  // what that is called, if there is one
  bool is_share = false;           // of the runs, and so not in the field's units
};

// The name is empty for a number that is no kind.
constexpr KindOfStatistic about(Statistic::Kind kind) {
  switch (kind) {
    case Statistic::Kind::kPercentile:
      return {"p", "percentile"};
    case Statistic::Kind::kMinimum:
      return {"min"};
    case Statistic::Kind::kMaximum:
      return {"max"};
    case Statistic::Kind::kExceedance:
      return {"exceed:", "threshold", true};
  }
  return {};
}

constexpr std::array kStatisticKinds = {Statistic::Kind::kPercentile, Statistic::Kind::kMinimum,
                                        Statistic::Kind::kMaximum, Statistic::Kind::kExceedance};
static_assert(about(static_cast<Statistic::Kind>(kStatisticKinds.size())).name.empty(),
              "kStatisticKinds lacks a kind");

}  // namespace quorra::estimator
