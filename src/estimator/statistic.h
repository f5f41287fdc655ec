// The kinds of statistic that can be read from an estimator. Whatever treats them differently uses
// about(), or a switch. A switch has a default only for the kinds that another reader gives.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "platform/base/codec.h"

#pragma GCC diagnostic error "-Wswitch"

namespace quorra::estimator {

struct Statistic {
  enum class Kind : uint8_t {
    kPercentile,
    kMinimum,
    kMaximum,
    kExceedance,
    kMean,
    kDeviation,
    kSkewness,
    kKurtosis,
    kSensitivity,
    kUnexplained,
    kMainInput,
    kLevel,
    kRate,
    kRunOfMinimum,
    kRunOfMaximum
  };
  Kind kind = Kind::kPercentile;
  double argument = 0;  // as about() names it; an input is its place in the field's list
  QUORRA_FIELDS(kind, argument)
};

// Of a field, in the study file.
enum class Option : uint8_t { kNone, kMoments, kSensitivity, kRates, kKeptValues };

struct KindOfStatistic {
  std::string_view name;           // in the HTTP API, where the argument follows it
  const char* argument = nullptr;  // what that is called, if there is one
  bool unitless = false;           // or else it is in the field's units
  Option needs = Option::kNone;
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
    case Statistic::Kind::kMean:
      return {"mean", nullptr, false, Option::kMoments};
    case Statistic::Kind::kDeviation:
      return {"sd", nullptr, false, Option::kMoments};
    case Statistic::Kind::kSkewness:
      return {"skewness", nullptr, true, Option::kMoments};
    case Statistic::Kind::kKurtosis:
      return {"kurtosis", nullptr, true, Option::kMoments};
    case Statistic::Kind::kSensitivity:
      return {"sensitivity:", "input", true, Option::kSensitivity};
    case Statistic::Kind::kUnexplained:
      return {"unexplained", nullptr, true, Option::kSensitivity};
    case Statistic::Kind::kMainInput:
      return {"main_input", nullptr, true, Option::kSensitivity};
    case Statistic::Kind::kLevel:
      return {"level:", "return_period", false, Option::kRates};
    case Statistic::Kind::kRate:
      return {"rate:", "threshold", true, Option::kRates};
    case Statistic::Kind::kRunOfMinimum:
      return {"min_run", nullptr, true, Option::kKeptValues};
    case Statistic::Kind::kRunOfMaximum:
      return {"max_run", nullptr, true, Option::kKeptValues};
  }
  return {};
}

constexpr bool has_threshold(Statistic::Kind kind) {
  return kind == Statistic::Kind::kExceedance || kind == Statistic::Kind::kRate;
}

constexpr auto kStatisticKinds = [] {
  std::array<Statistic::Kind, size_t(Statistic::Kind::kRunOfMaximum) + 1> kinds{};
  for (size_t i = 0; i < kinds.size(); ++i) kinds[i] = static_cast<Statistic::Kind>(i);
  return kinds;
}();
static_assert(about(static_cast<Statistic::Kind>(kStatisticKinds.size())).name.empty(),
              "kStatisticKinds lacks a kind");

}  // namespace quorra::estimator
