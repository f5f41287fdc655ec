#include "estimator/rate_limits.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace quorra::estimator {

double gamma_limit(double sum, double variance, double deviations) {
  const double ninth = variance / (9 * sum * sum);
  const double root = std::max(1 - ninth + deviations * std::sqrt(ninth), 0.0);
  return sum * root * root * root;
}

// One run shows nothing of its stratum's spread, so it counts as a Poisson event.
double StratifiedLevel::Stratum::variance_of(const Sums& some) const {
  if (all.runs < 2) return some.squares;
  return std::max(all.runs * some.squares - some.weights * some.weights, 0.0) / (all.runs - 1);
}

StratifiedLevel::StratifiedLevel(std::span<const uint32_t> strata, std::span<const Weight> weights)
    : stratum_of_(weights.size()), weights_(weights.begin(), weights.end()) {
  if (strata.size() != weights.size())
    throw UserError("the question does not have a stratum for each run in the manifest.");
  std::map<uint32_t, std::vector<uint32_t>> members;
  for (uint32_t run = 0; run < weights.size(); ++run) {
    if (weights[run] > 0) members[strata[run]].push_back(run);
  }
  std::vector<std::vector<uint32_t>> sorted;
  const auto weight_of = [&](uint32_t run) { return weights[run]; };
  for (auto& [number, runs] : members) std::ranges::sort(sorted.emplace_back(runs), {}, weight_of);
  std::ranges::stable_sort(sorted, {}, [&](const auto& runs) { return weights[runs.back()]; });
  double so_far = 0;
  for (const std::vector<uint32_t>& runs : sorted) {
    Stratum stratum{.heaviest = double(weights[runs.back()]),
                    .runs_through = so_far += double(runs.size())};
    for (const uint32_t run : runs)
      stratum.all.add(double(weights[run])), stratum_of_[run] = strata_.size();
    strata_.push_back(stratum);
  }
  // Equal strata may differ in the last digits of their rates.
  constexpr double kHeavier = 1.01;
  for (Stratum& stratum : strata_) {
    const auto next =
        std::ranges::upper_bound(strata_, kHeavier * stratum.heaviest, {}, &Stratum::heaviest);
    stratum.runs_through = std::prev(next)->runs_through;
  }
}

// If the strata had no bearing on the cell, such events would go on at the same mean gap, and 98%
// of gaps are below four times that. If they decide it, this is just the next heavier stratum.
double StratifiedLevel::next_after(uint32_t stratum, double events) const {
  const double runs = strata_[stratum].runs_through * (1 + 4 / events);
  return std::ranges::lower_bound(strata_.begin(), strata_.end() - 1, runs, {},
                                  &Stratum::runs_through)
      ->heaviest;
}

auto StratifiedLevel::entries_of(std::span<const Event> wet, double dry) const
    -> std::vector<Entry> {
  std::vector<Entry> entries;
  for (const auto [value, run] : wet)
    entries.emplace_back(Entry{value, stratum_of_[run]}).sums.add(double(weights_[run]));
  std::ranges::sort(entries, {}, [](const Entry& entry) {
    return std::tuple(-entry.value, entry.stratum, entry.sums.weights);
  });
  std::vector<Entry> rest;
  for (const Stratum& stratum : strata_) rest.push_back({dry, uint32_t(rest.size()), stratum.all});
  for (const Entry& entry : entries) {
    auto& [runs, weights, squares] = rest[entry.stratum].sums;
    runs -= 1, weights -= entry.sums.weights, squares -= entry.sums.squares;
  }
  std::erase_if(rest, [](const Entry& entry) { return entry.sums.runs == 0; });
  const auto place = std::ranges::lower_bound(entries, dry, std::greater(), &Entry::value);
  entries.insert(place, rest.begin(), rest.end());
  return entries;
}

// A stratum may well pass its highest value by twice the spread of its highest few.
std::vector<std::pair<double, double>> StratifiedLevel::reaches(
    std::span<const Entry> measured) const {
  constexpr int kFew = 8;
  struct Highest {
    double first = 0, last = 0;
    int count = 0;
  };
  std::vector<Highest> highest(strata_.size());
  for (const Entry& entry : measured) {
    auto& [first, last, count] = highest[entry.stratum];
    if (count == 0) first = entry.value;
    if (count++ < kFew) last = entry.value;
  }
  std::vector<std::pair<double, double>> all;
  for (size_t stratum = 0; const auto& [first, last, count] : highest) {
    if (last < first) all.emplace_back(first + 2 * (first - last), strata_[stratum].heaviest);
    ++stratum;
  }
  std::ranges::sort(all, std::greater());
  return all;
}

// The upper limit allows for one more event above each value. That is from any stratum which is
// within reach of the value, or might be the next to pass it.
void StratifiedLevel::assign(std::span<const Event> wet, double dry, double largest) {
  constexpr size_t kFewestToJudgeBy = 4;
  const std::vector<Entry> entries = entries_of(wet, dry);
  std::vector<Entry> measured = entries;
  std::erase_if(measured, [&](const Entry& entry) {
    return entry.value == dry || std::abs(entry.value) >= largest;
  });
  const std::vector<std::pair<double, double>> all_reaches = reaches(measured);
  const size_t fewest = std::min(measured.size(), kFewestToJudgeBy);
  uint32_t furthest = 0;  // of the strata of those few, and of all that have passed
  for (size_t i = 0; i < fewest; ++i) furthest = std::max(furthest, measured[i].stratum);
  auto reach = all_reaches.begin();
  std::vector<Sums> passed(strata_.size());
  double events = 0, sum = 0, variance = 0, within_reach = 0, fewer = 0;
  curve_.clear();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const double value = entry->value;
    for (; reach != all_reaches.end() && reach->first > value; ++reach)
      within_reach = std::max(within_reach, reach->second);
    const double seen = std::max(events, double(fewest));
    const double more =
        std::max(within_reach, seen > 0 ? next_after(furthest, seen) : strata_[0].heaviest);
    const double most = gamma_limit(sum + more, variance + more * more, kDeviations);
    for (; entry != entries.end() && entry->value == value; ++entry) {
      const Stratum& stratum = strata_[entry->stratum];
      Sums& sums = passed[entry->stratum];
      variance -= stratum.variance_of(sums);
      sums.weights += entry->sums.weights, sums.squares += entry->sums.squares;
      variance = std::max(variance + stratum.variance_of(sums), 0.0);
      events += entry->sums.runs, sum += entry->sums.weights;
      furthest = std::max(furthest, entry->stratum), fewer = std::max(fewer, stratum.heaviest);
    }
    // A stratum that has passed it whole shows no variance, but might have had one event fewer.
    curve_.push_back({value, gamma_limit(sum, variance + fewer * fewer, -kDeviations), most});
  }
}

std::pair<double, double> StratifiedLevel::interval(double weight, double missing) const {
  double upper = INFINITY;
  for (const auto& [value, least, most] : curve_) {
    if (most + missing < weight) upper = value;
    if (least >= weight) return {value, upper};
  }
  return {-INFINITY, upper};
}

}  // namespace quorra::estimator
