// Highway compiles this file once for each instruction set, and picks the best at run time. Lanes
// never meet, so every one gives the same bits.
#include "estimator/binned/products.h"

#include "estimator/binned/targets.h"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/binned/products.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// `table` has the summand of a dry cell, and then that of each code from `least` on.
[[maybe_unused]] void look_up(const ByLane<int32_t>& codes, int32_t least, const double* table,
                              ByLane<double>& summands) {
  const hn::CappedTag<double, kBlockCells> d;
  const hn::RebindToSigned<decltype(d)> wide;
  const hn::Rebind<int32_t, decltype(d)> narrow;
  for (size_t lane = 0; lane < kBlockCells; lane += hn::Lanes(d)) {
    const auto some = hn::PromoteTo(wide, hn::LoadU(narrow, &codes[lane]));
    const auto places =
        hn::IfThenZeroElse(some == hn::Zero(wide), some - hn::Set(wide, int64_t{least} - 1));
    hn::StoreU(hn::GatherIndex(d, table, places), d, &summands[lane]);
  }
}

// Each run has its summands, and its value of each term.
[[maybe_unused]] void add_runs(std::span<const ByLane<double>> summands, const double* const* terms,
                               std::span<ByLane<double>> all_sums) {
  const hn::CappedTag<double, kBlockCells> d;
  for (size_t first = 0; first < all_sums.size(); first += kDegree) {
    for (size_t lane = 0; lane < kBlockCells; lane += hn::Lanes(d)) {
      hn::Vec<decltype(d)> sums[kDegree];
      for (size_t k = 0; k < kDegree; ++k) sums[k] = hn::LoadU(d, &all_sums[first + k][lane]);
      for (size_t run = 0; run < summands.size(); ++run) {
        const auto y = hn::LoadU(d, &summands[run][lane]);
        for (size_t k = 0; k < kDegree; ++k) sums[k] += y * hn::Set(d, terms[run][first + k]);
      }
      for (size_t k = 0; k < kDegree; ++k) hn::StoreU(sums[k], d, &all_sums[first + k][lane]);
    }
  }
}

}  // namespace
}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator::binned {

HWY_EXPORT(look_up);
HWY_EXPORT(add_runs);

template <class Real>
Products<Real>::Products(const Scale<Real>& scale, const EstimatorSpec& options,
                         const History& history, StepSet steps)
    : centres_(centres_of(scale, false)),
      // A mark is far from the values, and a series that has one has no sensitivity.
      origin_(options.dry_mark == centres_[kDry].centre ? 0 : centres_[kDry].centre),
      terms_(options.inputs.size() * kDegree) {
  QUORRA_CHECK(history.later_ids.size() == history.later);
  for (const History::WetRun& run : history.wet) {
    for (const QuantileOfRun& input : options.inputs) {
      std::ranges::copy(polynomials_at(input(history.later_ids[run.place])),
                        std::back_inserter(polynomials_));
    }
  }
  for (uint32_t step = 0; step < kChainSteps; ++step) {
    if (steps[step])
      stored_[step] = BlockPieces(SummaryPieces::of(history.summaries[step]).products);
  }
}

template <class Real>
std::span<const ByLane<double>> Products<Real>::of(uint32_t block, uint32_t step,
                                                   const NewCodes& codes) {
  const ByteView stored = stored_[step].of(block);
  if (stored.empty() && codes.wet.empty() && codes.escaped.empty()) return {};
  if (!stored.empty() && stored.size() != terms_ * sizeof(ByLane<double>))
    throw CorruptData("a summary's sums do not fit it");
  sums_.assign(terms_, {});
  std::ranges::copy(stored, reinterpret_cast<std::byte*>(sums_.data()));

  const auto summand_of = [this](Code code) {
    return summand(code == kDry ? origin_ : centres_[code].centre);
  };
  // A table of all the block's codes pays if it has far fewer entries than there are values.
  const int32_t least = std::ranges::min(codes.ranges.least);
  const Code most = std::ranges::max(codes.ranges.most);
  const bool has_table = most - least < std::ssize(codes.wet) * kBlockCells / 2;
  table_.assign(1, summand_of(kDry));
  for (Code code = least; has_table && code <= most; ++code) table_.push_back(summand_of(code));

  constexpr size_t kBatch = 32;
  alignas(kCacheLine) std::array<ByLane<double>, kBatch> summands;
  std::array<const double*, kBatch> terms;
  auto wet = codes.wet.begin();
  auto escaped = codes.escaped.begin();
  const auto next_run = [&] {
    return std::min(wet != codes.wet.end() ? *wet : UINT32_MAX,
                    escaped != codes.escaped.end() ? escaped->run : UINT32_MAX);
  };
  while (next_run() != UINT32_MAX) {
    size_t taken = 0;
    for (uint32_t run; taken < kBatch && (run = next_run()) != UINT32_MAX; ++taken) {
      wet += wet != codes.wet.end() && *wet == run;
      if (has_table) {
        HWY_DYNAMIC_DISPATCH(look_up)(codes.rows[run], least, table_.data(), summands[taken]);
      } else {
        std::ranges::transform(codes.rows[run], summands[taken].begin(), summand_of);
      }
      for (; escaped != codes.escaped.end() && escaped->run == run; ++escaped)
        summands[taken][escaped->lane] = summand(centres_[escaped->code].centre);
      terms[taken] = &polynomials_[run * terms_];
    }
    HWY_DYNAMIC_DISPATCH(add_runs)(std::span(summands).first(taken), terms.data(), sums_);
  }
  return sums_;
}

template class Products<float>;
template class Products<double>;

}  // namespace quorra::estimator::binned
#endif
