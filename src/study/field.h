// What a solver sends, and what a study keeps of it. Fixed for the life of a study.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "estimator/binned/error.h"
#include "estimator/spec.h"
#include "estimator/statistic.h"
#include "platform/base/codec.h"
#include "study/formula.h"
#include "study/ids.h"
#include "study/sampling/inputs.h"

namespace quorra::study {

// A field as the solver sends it, or as its library computes it from others. It is kept if the
// study has a Field of the same name.
struct Source {
  struct Rule {
    std::optional<Formula> formula;      // of other fields, and of the cells' measures
    std::optional<uint32_t> total_over;  // the place whose cells that is summed over
    // Either of these lets a run end early; there is no gain to measure. They are off because only
    // the user knows what holds afterwards. Set one if runs differ in length. See
    // journal/runs-of-any-length.md.
    std::optional<double> after_end;
    bool holds_last = false;
    QUORRA_FIELDS(formula, total_over, after_end, holds_last)
  };

  std::string name;
  uint32_t place = 0;
  uint32_t steps = 1;
  // These two let a solver send cells that have no value. They are off because NaN usually means
  // that the run has diverged. Set them if the solver masks its dry cells. See
  // journal/python-arrays.md and journal/plain-options.md.
  std::optional<double> missing;     // what NaN stands for; without it, NaN is refused
  std::optional<double> fill_value;  // stands for the same
  std::vector<double> times;         // of its steps, if a field that is a time is derived from it
  QUORRA_FIELDS(name, place, steps, missing, fill_value, times)
  Rule rule;  // see rules.h
  // What a run counts as having sent for the cells that it does not attach. Off because missing
  // cells usually mean that a run is broken. Set it if each run reaches a small part of the domain.
  // It is encoded apart from the rest. See journal/footprints.md.
  std::optional<double> outside;

  bool is_sent() const { return !rule.formula; }
  bool may_end_early() const { return rule.after_end || rule.holds_last; }
};

// How the solver's library makes one value for each cell from all the steps of a source.
struct Derivation {
  enum class Kind : uint8_t { kPeak, kLowest, kTimeOfPeak, kArrivalTime, kTimeAbove, kAtPeak };
  static constexpr const char* kNames[] = {"peak",         "lowest",     "time_of_peak",
                                           "arrival_time", "time_above", "at_peak"};

  Kind kind = Kind::kPeak;
  uint32_t source = 0;
  std::optional<double> above;
  QUORRA_FIELDS(kind, source, above)
  uint32_t peak_of = 0;  // the other source of kAtPeak; see rules.h

  const char* name() const { return kNames[static_cast<size_t>(kind)]; }
  bool is_time() const {
    return kind != Kind::kPeak && kind != Kind::kLowest && kind != Kind::kAtPeak;
  }
};

// The time of something that may not happen. The estimators need finite values, so they are given
// `stored` for "never", which is later than any real time, and readers are shown infinity.
struct Never {
  double latest = 0;  // no real time is later, even when it is rounded
  double stored = 0;
  QUORRA_FIELDS(latest, stored)

  // Both members are exact in that precision.
  static Never after(std::span<const double> times, estimator::Precision precision);

  // For an estimate or a bound, which may lie between the two, or a rounding below `stored`. It
  // keeps their order, and so whatever was promised of them.
  double shown(double value) const {
    return value >= std::nextafter(float(stored), -INFINITY) ? INFINITY : std::min(value, latest);
  }
};

// A field whose percentiles the study keeps.
struct Field {
  std::string name;
  estimator::Precision precision = estimator::Precision::kFloat32;
  uint32_t place = 0;
  uint32_t steps = 1;
  std::optional<Derivation> derived;
  std::optional<Never> never;
  std::vector<uint64_t> gauges;    // as in EstimatorSpec
  std::vector<double> thresholds;  // likewise
  // Gives the mean, standard deviation, skewness and kurtosis. Off because it adds 68 bytes to a
  // float32 series and a byte a value to the log, and slows the estimator. Turn it on if you need
  // more than percentiles. See journal/moments.md.
  bool moments = false;
  // `sensitivity` maps each input's share of the variance, with no further runs. Off because each
  // input adds 24 bytes to a series, and slows the estimator further. Turn it on to learn which
  // input matters where. See journal/moments.md.
  std::vector<Input> inputs;  // of its sensitivity, which needs moments
  // Keeps every run's values, for questions that are thought of afterwards. Off because runs are
  // not to be stored: Lockgate's peak alone takes 128 GB a copy as floats, and the ranks must write
  // all that besides their logs. Turn it on for a small field, such as a peak or a wall. See
  // journal/kept-values.md.
  bool keep_values = false;
  // Gives a verdict on whether the runs are enough, which `stop_at` acts on; the saving was not
  // measured. Off because only the user knows what error is small enough, and more series then keep
  // their values. Set it if you know. See journal/sampling-error.md.
  std::optional<double> tolerance;  // its size may be revised, so read that from the Study
  SlabIndex first_slab = 0;         // set when its Layout is cut
  QUORRA_FIELDS(name, precision, place, steps, derived, never, gauges, thresholds, moments, inputs,
                keep_values, tolerance, first_slab)
  // Makes it a binned field (estimator/binned/spec.h), whatever the study's estimator. Off because
  // only the user knows what error is small enough. Set it for any large study. It is encoded apart
  // from the rest. See journal/binned-fields.md.
  std::optional<estimator::ErrorInUnits> error;

  // Never kRates, since those may come and go.
  bool has(estimator::Option option) const {
    using enum estimator::Option;
    return option == kNone || (option == kMoments && moments) ||
           (option == kSensitivity && !inputs.empty()) || (option == kKeptValues && keep_values);
  }
};

}  // namespace quorra::study
