#include "study/field_sample.h"

#include <fmt/format.h>

#include <cmath>

#include "estimator/binned/scale.h"
#include "study/statement.h"

namespace quorra::study {
namespace {

using Profile = FieldSample::Profile;

enum ProfilePlace : uint8_t { kLeast, kP1, kP5, kP25, kP50, kP75, kP95, kP99, kMost };

constexpr double kBytesOfBase = 0.16;  // a code's part of its block's head and base
constexpr double kBytesOfWindow = 3;   // a series' first bin, and how many it has
constexpr double kBytesOfStray = 3;
// For footprints: see journal/planning-binned-fields.md.
constexpr double kBytesOfWetCode = 1.2;
constexpr double kGuessedBins = 200;  // of a wet series, if the sample has none

// An error of a 2,000th of the spread is below the median's sampling error in a million runs.
constexpr double kTooManyBins = 1000;
constexpr double kBinsAdvised = 100;

class BinRuler {
 public:
  explicit BinRuler(estimator::ErrorInUnits error)
      : scale_({error, estimator::Precision::kFloat64}) {}

  // 0 if either is no number.
  double between(double low, double high) const {
    return std::isfinite(high - low) ? place_of(high) - place_of(low) : 0;
  }

 private:
  double place_of(double value) const { return double(scale_.place_of(estimator::to_key(value))); }

  estimator::binned::Scale<double> scale_;
};

double share_after(size_t place) {
  return (FieldSample::kPercentiles[place + 1] - FieldSample::kPercentiles[place]) / 100;
}

bool is_wet_after(const Profile& profile, size_t place) {
  return FieldSample::is_wet(profile[place]) || FieldSample::is_wet(profile[place + 1]);
}

double wet_share_of(const Profile& profile) {
  double share = 0;
  for (size_t place = kLeast; place < kMost; ++place)
    share += is_wet_after(profile, place) ? share_after(place) : 0;
  return share;
}

// Counts are packed in groups, each as wide as its largest. Sparse bins are listed instead.
double bytes_of_counts(double bins, double runs) {
  const double mean = runs / bins, largest = mean + 2.5 * std::sqrt(mean);
  const double bits = std::max(std::log2(1 + largest) + 0.3, 1.0);
  return std::min(bins * (bits / 8 + 1.0 / 32), runs * kBytesOfStray);
}

// More runs reach further, by half of what an exponential tail would, but not across dry ground.
Profile with_longer_tails(Profile profile, double growth) {
  const double reach = std::log(std::max(growth, 1.0)) / std::log(5.0) / 2;
  const double least = profile[kLeast] - reach * (profile[kP25] - profile[kP5]);
  const double most = profile[kMost] + reach * (profile[kP95] - profile[kP75]);
  if (std::isfinite(least)) profile[kLeast] = profile[kLeast] >= 0 ? std::max(least, 0.0) : least;
  if (std::isfinite(most)) profile[kMost] = profile[kMost] <= 0 ? std::min(most, 0.0) : most;
  return profile;
}

// As if a run were no smoother in space or time than the runs are alike.
double bytes_of_rough_run(const FieldSample& sample, estimator::ErrorInUnits error) {
  const BinRuler ruler(error);
  double bytes = 0;
  for (const Profile& profile : sample.wet) {
    const double bits = std::log2(2 + ruler.between(profile[kLeast], profile[kMost]));
    bytes += wet_share_of(profile) * (bits / 8 + kBytesOfBase);
  }
  return bytes / double(std::max<uint64_t>(sample.series, 1));
}

// Down to 1, 2 or 5 times a power of ten.
double round_figure_below(double value) {
  const double unit = std::pow(10, std::floor(std::log10(value)));
  return unit * (value >= 5 * unit ? 5 : value >= 2 * unit ? 2 : 1);
}

}  // namespace

double FieldSample::run_wet_share() const {
  double share = 0;
  for (const Profile& profile : wet) share += wet_share_of(profile);
  return share / double(std::max<uint64_t>(series, 1));
}

// Halving the error adds a bit to each wet value. Doubling it cannot take a bit that is not there.
double FieldSample::bytes_of_run(estimator::ErrorInUnits wanted) const {
  const double rough = bytes_of_rough_run(*this, wanted);
  if (!error || !code_bytes) return rough;
  const double then = bytes_of_rough_run(*this, *error);
  return rough >= then ? *code_bytes + rough - then : *code_bytes * rough / then;
}

double FieldSample::bytes_of_histogram(estimator::ErrorInUnits wanted, uint32_t final_runs) const {
  const BinRuler ruler(wanted);
  double bytes = 0;
  for (const Profile& seen : wet) {
    const Profile profile = with_longer_tails(seen, double(final_runs) / std::max(runs, 1u));
    bytes += kBytesOfWindow;
    for (size_t place = kLeast; place < kMost; ++place) {
      if (!is_wet_after(profile, place)) continue;
      const double bins = std::max(ruler.between(profile[place], profile[place + 1]), 0.25);
      bytes += bytes_of_counts(bins, final_runs * share_after(place));
    }
  }
  return bytes / double(std::max<uint64_t>(series, 1));
}

double FieldSample::bytes_of_histogram(estimator::ErrorInUnits wanted, uint32_t final_runs,
                                       double reach) const {
  if (reach == 1 || !code_bytes || !is_seldom_wet()) return bytes_of_histogram(wanted, final_runs);
  const double of_run = *code_bytes / kBytesOfWetCode;  // the share of the series that one wets
  const double ever = std::min(of_run / reach, 1.0) * -std::expm1(-reach * final_runs);
  if (!(ever > 0)) return 0;
  const BinRuler ruler(wanted);
  double bins = wet.empty() ? kGuessedBins : 0;
  for (const Profile& profile : wet)
    bins += std::max(ruler.between(profile[kLeast], profile[kMost]), 1.0) / double(wet.size());
  return ever * (kBytesOfWindow + bytes_of_counts(bins, of_run * final_runs / ever));
}

std::string FieldSample::advice(estimator::ErrorInUnits wanted, const std::string& field,
                                const std::string& units) const {
  const BinRuler ruler(wanted);
  std::vector<std::pair<double, double>> spreads;  // from p5 to p95: in bins, and in units
  for (const Profile& profile : wet) {
    if (!is_wet(profile[kP5]) && !is_wet(profile[kP95])) continue;
    const double spread = profile[kP95] - profile[kP5];
    if (std::isfinite(spread))
      spreads.emplace_back(ruler.between(profile[kP5], profile[kP95]), spread);
  }
  if (runs < kFewestRunsToAdvise || spreads.empty()) return "";
  std::ranges::sort(spreads);
  const std::string stated = with_units(wanted.absolute, units);
  if (const auto [bins, spread] = spreads[spreads.size() / 2]; bins > kTooManyBins) {
    return fmt::format(
        "The absolute_error of {}, {}, is far finer than its runs can resolve: in a typical wet "
        "cell, p5 and p95 are {} apart. The maps are right, but they take needless disk and time. "
        "An error cannot be changed, so to save those, begin a new study with absolute_error = "
        "{:g}.",
        field, stated, with_units(rounded_up(spread, 2), units),
        round_figure_below(spread / (2 * kBinsAdvised)));
  }
  if (spreads[spreads.size() * 9 / 10].first > 1) return "";
  // Its own bins hide the spread from a sample, so that cannot say how fine the error must be.
  return fmt::format(
      "The error of {}, {}{}, is coarser than the spread of its runs: in nine wet cells of ten, p5 "
      "and p95 are in the same bin or the next. The maps keep that error, but they cannot show how "
      "the runs differ. An error cannot be changed, so to see that, begin a new study with "
      "absolute_error = {:g} or less{}.",
      field, stated, wanted.relative > 0 ? fmt::format(" or {:g}%", 100 * wanted.relative) : "",
      round_figure_below(wanted.absolute / 19),
      wanted.relative > 0 ? ", and no relative_error" : "");
}

}  // namespace quorra::study
