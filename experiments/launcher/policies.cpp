// Prints the tables in journal/{design-of-experiments,stopping-early,pacing}.md. The last two run
// the real launcher against modelled jobs and servers.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <numeric>
#include <random>

#include "unit/launcher/model_study.h"

namespace quorra::launcher {
namespace {

double quantile_of(std::vector<double> values, double p) {
  std::ranges::sort(values);
  return values[static_cast<size_t>(std::ceil(p * values.size())) - 1];
}

// A flood's depth by Manning's formula, from uncertain inflow, roughness and width.
std::vector<double> depths(study::Sampling sampling, uint64_t seed, uint32_t runs) {
  using Kind = study::Distribution::Kind;
  const study::Design design = {sampling,
                                seed,
                                {{"inflow", {Kind::kExtremeValue, 800, 150, 0.1}},
                                 {"roughness", {Kind::kLognormal, 0.015, 0.15}},
                                 {"width", {.min = 38, .max = 42}}}};
  std::vector<double> result;
  for (const auto& row : study::draw_parameters(design, runs, runs).rows) {
    const auto at = [&](size_t column) { return std::stod(std::string(row[column])); };
    result.push_back(std::pow(at(0) * at(1) / at(2), 0.6));
  }
  return result;
}

void compare_samplings() {
  constexpr int kSeeds = 200;
  const std::vector<double> truth = depths(study::Sampling::kSobol, kSeeds, 1 << 20);
  fmt::print("RMS error of the sample quantile, %, 4000 runs: Monte Carlo, hypercube, Sobol\n");
  for (double p : {0.5, 0.95, 0.99}) {
    const double exact = quantile_of(truth, p);
    fmt::print("  p{}", 100 * p);
    for (study::Sampling sampling : {study::Sampling::kMonteCarlo, study::Sampling::kLatinHypercube,
                                     study::Sampling::kSobol}) {
      double squares = 0;
      for (int seed = 0; seed < kSeeds; ++seed) {
        squares += std::pow(quantile_of(depths(sampling, seed, 4000), p) / exact - 1, 2);
      }
      fmt::print(" {:.2f}", 100 * std::sqrt(squares / kSeeds));
    }
    fmt::print("\n");
  }
}

// The rule that lost: stop when ten runs use up their attempts with no success between them.
bool ten_failures_ended_in_a_row(const protocol::LedgerState& ledger) {
  int streak = 0;
  for (size_t place = 0; place < ledger.attempts_ended(); ++place) {
    const protocol::Attempt attempt = ledger.ended(place);
    if (attempt.number != ledger.attempts_at(attempt.run).size()) continue;
    streak = ledger.state_of(attempt.run) == protocol::RunState::kFailed ? streak + 1 : 0;
    if (streak == 10) return true;
  }
  return false;
}

void compare_stopping_rules() {
  fmt::print("False stops in 100 studies of 400 runs, 100 at once: by ends, by starts\n");
  for (uint32_t percent : {5, 20, 50, 80}) {
    int by_ends = 0, by_starts = 0;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      for (bool stop_early : {false, true}) {
        ModelStudy study({400, 100, 3});
        study.config.seed = seed;
        study.config.runs.stop_early = stop_early;
        study.fate = [=](JobId id) {
          return id.run % 100 < percent ? Fate{Fate::kCrashes, 1s} : Fate{};
        };
        by_starts += study.run_for()->outcome == Ending::Outcome::kBroken;
        by_ends += !stop_early && ten_failures_ended_in_a_row(study.ledger);
      }
    }
    fmt::print("  {}% of runs fail: {} {}\n", percent, by_ends, by_starts);
  }
}

void compare_pacing() {
  fmt::print("1,200 runs of 300 s, 300 at once, 4 commits a second: p99 wait, mean wait, all, s\n");
  for (double spread : {0.0, 0.02, 0.3}) {
    for (const auto& [name, expected] :
         {std::pair("unpaced", 1e6), {"guess 2/s", 2}, {"guess 8/s", 8}}) {
      ModelStudy study({1200, 300, 1});
      std::mt19937 random;
      study.capacity = 4;
      study.config.expected_capacity = expected;
      study.fate = [&](JobId) {
        const double factor = std::exp(spread * std::normal_distribution<>()(random));
        return Fate{.after = std::chrono::round<std::chrono::milliseconds>(300s * factor)};
      };
      study.run_for();
      const std::vector<double>& waits = study.acknowledgment_waits;
      fmt::print("  spread {} {}: {:.1f} {:.2f} {:.0f}\n", spread, name, quantile_of(waits, 0.99),
                 std::reduce(waits.begin(), waits.end()) / waits.size(), study.seconds());
    }
  }
}

}  // namespace
}  // namespace quorra::launcher

int main() {
  spdlog::set_level(spdlog::level::off);
  quorra::launcher::compare_samplings();
  quorra::launcher::compare_stopping_rules();
  quorra::launcher::compare_pacing();
}
