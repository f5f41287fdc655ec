// The change from a baseline, draw by draw (journal/scenarios.md).
#pragma once

#include "estimator/weighted_series.h"

namespace quorra::estimator {

// Turns a series' wet values into its changes: each run that has weight, less its partner. A change
// is rounded as a subtraction in that precision is. Where both are dry it is 0, and is left out.
// A change to or from the dry `mark` has a direction but no size, and is +-kUnknown.
template <class Real>
class Pairing {
 public:
  using Series = WeightedSeries<Real>;
  using Wet = typename Series::Wet;
  static constexpr Real kUnknown = std::numeric_limits<Real>::max();

  // `partners` has a place in the manifest for each of its `runs` places. Throws UserError unless
  // each run with weight has a partner of its own.
  Pairing(std::span<const uint32_t> partners, const Series& series, uint32_t runs, Real dry,
          std::optional<Real> mark)
      : pair_of_(runs, kNone), is_partner_(runs), dry_(dry), mark_(mark) {
    for (uint32_t run = 0; run < runs; ++run) {
      if (!series.has_weight(run)) continue;
      const uint32_t partner = run < partners.size() ? partners[run] : kNone;
      if (partner == run) continue;  // the baseline itself
      if (partner >= runs || series.has_weight(partner) || is_partner_[partner])
        throw UserError("the question does not have a partner for each run.");
      pair_of_[run] = pair_of_[partner] = run;
      is_partner_[partner] = true;
    }
    pairs_.assign(runs, {{dry, dry}});
  }

  void subtract(std::vector<Wet>& wet) {
    for (const auto [key, run] : wet) {
      Pair& pair = pairs_[pair_of_[run]];
      pair.values[is_partner_[run]] = to_value<Real>(key);
      pair.wet = true;
    }
    size_t count = 0;
    for (const Wet one : wet) {
      const uint32_t run = pair_of_[one.run];
      const Pair pair = std::exchange(pairs_[run], {{dry_, dry_}});
      if (pair.wet) wet[count++] = {to_key(change(pair.values[1], pair.values[0])), run};
    }
    wet.resize(count);
  }

  void hide_unknown(typename Series::Figures& figures) const {
    for (Real& figure : figures) {
      if (mark_ && std::abs(figure) == kUnknown) figure = NAN;
    }
  }

  // Only such runs' values may be given to subtract().
  bool is_paired(uint32_t run) const { return pair_of_[run] != kNone; }

 private:
  struct Pair {
    std::array<Real, 2> values;  // the run's, and its partner's
    bool wet = false;
  };
  static constexpr uint32_t kNone = UINT32_MAX;

  Real change(Real from, Real to) const {
    const bool unknown = (from == mark_) != (to == mark_);
    return unknown ? std::copysign(kUnknown, to - from) : to - from;
  }

  // All by place in the manifest. A pair has the place of its run with weight.
  std::vector<uint32_t> pair_of_;
  std::vector<uint8_t> is_partner_;
  std::vector<Pair> pairs_;
  Real dry_;
  std::optional<Real> mark_;
};

}  // namespace quorra::estimator
