// Which run has a series' highest value, or its lowest.
#pragma once

#include "estimator/weighted_series.h"

namespace quorra::estimator {

template <class Real>
class ExtremeRun {
 public:
  using Series = WeightedSeries<Real>;

  static bool is_wanted(const Statistic& statistic) {
    return about(statistic.kind).needs == Option::kKeptValues;
  }

  // Only the runs that have weight in `series` take part. `ids` is the manifest, and outlives this.
  // Throws UserError if a Real cannot hold them.
  ExtremeRun(const Series& series, std::span<const uint32_t> ids) : ids_(ids), is_wet_(ids.size()) {
    for (uint32_t run = 0; run < ids.size(); ++run) {
      if (series.has_weight(run)) by_id_.push_back(run);
    }
    std::ranges::sort(by_id_, {}, [&](uint32_t run) { return ids[run]; });
    if (!by_id_.empty() && uint64_t{ids[by_id_.back()]} >> std::numeric_limits<Real>::digits)
      throw UserError(
          "a map in float32 cannot name a run above 16,777,215. Ask for an expression.");
  }

  // The lowest id of the runs that share it, so the order of counting makes no difference. NaN if
  // all of them do.
  Real read(Statistic::Kind kind, std::span<const typename Series::Wet> wet, Series::Key dry) {
    if (wet.empty()) return NAN;
    const bool has_dry = wet.size() < by_id_.size();
    auto low = has_dry ? dry : wet.front().key, high = low;
    for (const auto& value : wet) low = std::min(low, value.key), high = std::max(high, value.key);
    if (to_value<Real>(low) == to_value<Real>(high)) return NAN;
    const auto extreme = kind == Statistic::Kind::kRunOfMaximum ? high : low;
    uint32_t id = has_dry && dry == extreme ? first_dry(wet) : UINT32_MAX;
    for (const auto [key, run] : wet) id = key == extreme ? std::min(id, ids_[run]) : id;
    return Real(id);
  }

 private:
  uint32_t first_dry(std::span<const typename Series::Wet> wet) {
    for (const auto& value : wet) is_wet_[value.run] = true;
    const auto first = std::ranges::find_if(by_id_, [&](uint32_t run) { return !is_wet_[run]; });
    for (const auto& value : wet) is_wet_[value.run] = false;
    return ids_[*first];
  }

  std::span<const uint32_t> ids_;
  std::vector<uint32_t> by_id_;  // places in the manifest
  std::vector<uint8_t> is_wet_;  // likewise
};

}  // namespace quorra::estimator
