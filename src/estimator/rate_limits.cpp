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
  if (drawn < 2) return some.squares;
  return std::max(drawn * some.squares - some.weights * some.weights, 0.0) / (drawn - 1);
}

StratifiedLevel::StratifiedLevel(const Strata& strata, std::span<const Weight> weights,
                                 int exponent)
    : stratum_of_(weights.size()), weights_(weights.begin(), weights.end()) {
  if (strata.of_places.size() != weights.size())
    throw UserError("the question does not have a stratum for each run in the manifest.");
  std::map<uint32_t, Stratum> by_number;
  const auto draw = [&](uint32_t number, double weight) -> Stratum& {
    Stratum& stratum = by_number[number];
    stratum.drawn += 1, stratum.heaviest = std::max(stratum.heaviest, weight);
    return stratum;
  };
  std::vector<std::pair<Weight, uint32_t>> ascending;
  for (uint32_t run = 0; run < weights.size(); ++run) {
    if (weights[run] > 0) ascending.emplace_back(weights[run], strata.of_places[run]);
  }
  std::ranges::sort(ascending);
  for (const auto& [weight, number] : ascending)
    draw(number, double(weight)).counted.add(double(weight));
  for (const auto& [number, rate, is_missing] : strata.absent) {
    const double weight = std::scalbln(rate, -int64_t{exponent});
    if (!(weight >= 0)) throw UserError("the question has a rate that is none.");
    Stratum& stratum = draw(number, weight);
    if (is_missing) stratum.missing.add(weight);
  }
  std::vector<std::pair<double, uint32_t>> order;
  for (const auto& [number, stratum] : by_number) order.emplace_back(stratum.heaviest, number);
  std::ranges::sort(order);
  std::map<uint32_t, uint32_t> places;
  for (double so_far = 0; const auto& [heaviest, number] : order) {
    places[number] = strata_.size();
    Stratum& stratum = strata_.emplace_back(by_number[number]);
    stratum.runs_through = so_far += stratum.drawn - stratum.missing.runs;
  }
  for (uint32_t run = 0; run < weights.size(); ++run)
    stratum_of_[run] = places[strata.of_places[run]];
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
  for (const Stratum& stratum : strata_)
    rest.push_back({dry, uint32_t(rest.size()), stratum.counted});
  for (const Entry& entry : entries) {
    auto& [runs, weights, squares] = rest[entry.stratum].sums;
    runs -= 1, weights -= entry.sums.weights, squares -= entry.sums.squares;
  }
  std::erase_if(rest, [](const Entry& entry) { return entry.sums.runs == 0; });
  const auto place = std::ranges::lower_bound(entries, dry, std::greater(), &Entry::value);
  entries.insert(place, rest.begin(), rest.end());
  return entries;
}

void StratifiedLevel::find_tails(std::span<const Entry> measured) {
  constexpr int kFew = 8;
  tails_.assign(strata_.size(), {});
  for (const Entry& entry : measured) {
    auto& [highest, spread, count] = tails_[entry.stratum];
    if (count == 0) highest = entry.value;
    if (count++ < kFew) spread = highest - entry.value;
  }
}

// A stratum may well pass its highest value by twice the spread of its highest few. The more its
// events outweigh the level's rate, the rarer are the outliers that matter. Those are taken from a
// tail as heavy as Student's with 3 degrees of freedom (journal/coverage-of-intervals.md).
std::vector<std::pair<double, double>> StratifiedLevel::reaches(double weight) const {
  constexpr double kMatters = 0.25;  // of the level's rate
  std::vector<std::pair<double, double>> all;
  for (size_t stratum = 0; const auto& [highest, spread, count] : tails_) {
    const double heaviest = strata_[stratum++].heaviest;
    const double spreads = 2 * std::max(std::cbrt(heaviest / (kMatters * weight)) - 1, 1.0);
    if (spread > 0) all.emplace_back(highest + spreads * spread, heaviest);
  }
  std::ranges::sort(all, std::greater());
  return all;
}

// Some of the events, and the variance of their summed weight.
struct StratifiedLevel::Passed {
  explicit Passed(std::span<const Stratum> strata) : strata(strata), of_strata(strata.size()) {}

  void add(uint32_t stratum, const Sums& more) {
    Sums& sums = of_strata[stratum];
    variance -= strata[stratum].variance_of(sums);
    sums.weights += more.weights, sums.squares += more.squares;
    variance = std::max(variance + strata[stratum].variance_of(sums), 0.0);
    sum += more.weights;
  }

  std::span<const Stratum> strata;
  std::vector<Sums> of_strata;
  double sum = 0, variance = 0;
};

void StratifiedLevel::assign(std::span<const Event> wet, double dry, double largest) {
  constexpr size_t kFewestToJudgeBy = 4;
  const std::vector<Entry> entries = entries_of(wet, dry);
  std::vector<Entry> measured = entries;
  std::erase_if(measured, [&](const Entry& entry) {
    return entry.value == dry || std::abs(entry.value) >= largest;
  });
  find_tails(measured);
  const size_t fewest = std::min(measured.size(), kFewestToJudgeBy);
  uint32_t furthest = 0;  // of the strata of those few, and of all that have passed
  for (size_t i = 0; i < fewest; ++i) furthest = std::max(furthest, measured[i].stratum);
  // The missing events pass no value for the lower limit, and every value for the upper one.
  Passed least(strata_), most(strata_);
  for (uint32_t index = 0; index < strata_.size(); ++index) most.add(index, strata_[index].missing);
  double events = 0, fewer = 0;
  curve_.clear();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const double value = entry->value;
    const double seen = std::max(events, double(fewest));
    Point& point =
        curve_.emplace_back(Point{value, most.sum, most.variance,
                                  seen > 0 ? next_after(furthest, seen) : strata_[0].heaviest});
    for (; entry != entries.end() && entry->value == value; ++entry) {
      least.add(entry->stratum, entry->sums), most.add(entry->stratum, entry->sums);
      events += entry->sums.runs;
      furthest = std::max(furthest, entry->stratum);
      fewer = std::max(fewer, strata_[entry->stratum].heaviest);
    }
    // A stratum that has passed it whole shows no variance, but might have had one event fewer.
    point.least_at_or_above = gamma_limit(least.sum, least.variance + fewer * fewer, -kDeviations);
  }
}

// The upper limit allows for one more event above each value. That is from any stratum which is
// within reach of the value, or might be the next to pass it.
std::pair<double, double> StratifiedLevel::interval(double weight) const {
  const std::vector<std::pair<double, double>> all_reaches = reaches(weight);
  auto reach = all_reaches.begin();
  double upper = INFINITY, within_reach = 0;
  for (const auto& [value, above, variance, next, least] : curve_) {
    for (; reach != all_reaches.end() && reach->first > value; ++reach)
      within_reach = std::max(within_reach, reach->second);
    const double more = std::max(within_reach, next);
    if (gamma_limit(above + more, variance + more * more, kDeviations) < weight) upper = value;
    if (least >= weight) return {value, upper};
  }
  return {-INFINITY, upper};
}

}  // namespace quorra::estimator
