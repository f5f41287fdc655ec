#include "estimator/binned/summaries.h"

#include "estimator/answer_rules.h"
#include "estimator/binned/counter.h"
#include "estimator/binned/kept_values.h"
#include "estimator/binned/map_sheet.h"
#include "estimator/binned/moments.h"
#include "estimator/binned/products.h"
#include "estimator/binned/ranked.h"
#include "estimator/binned/summary_bytes.h"
#include "platform/base/leb128.h"
#include "platform/base/scratch.h"

namespace quorra::estimator::binned {
namespace {

uint32_t runs_of(const History& history) { return history.counted + history.later; }

bool is_dry(const History& history, uint32_t step) {
  return history.summaries[step].empty() &&
         std::ranges::all_of(history.wet, [&](const auto& run) { return run.codes[step].empty(); });
}

// Those of `steps` at which some run is wet.
StepSet wet_steps(const History& history, StepSet steps) {
  for (uint32_t step = 0; step < kChainSteps; ++step) {
    if (steps[step] && is_dry(history, step)) steps.reset(step);
  }
  return steps;
}

void for_each_step(StepSet steps, auto visit) {
  for (uint32_t step = 0; step < kChainSteps; ++step) {
    if (steps[step]) visit(step);
  }
}

// Whether an AccuracyQuestion examines this cell of the mesh.
bool is_examined(uint64_t cell, uint32_t stride) { return cell / kTileCells % stride == 0; }

template <class Real>
class FieldSummaries final : public Summaries {
 public:
  explicit FieldSummaries(const Spec& spec)
      : options_(spec.options),
        error_(spec.error),
        scale_(spec),
        dry_(to_value<Real>(scale_.dry())),
        dry_place_(scale_.place_of(scale_.dry())),
        kept_(kept_cells_of(spec)),
        format_{kept_, spec.precision} {}

  bool needs_run_ids() const override { return !options_.inputs.empty(); }

  void count(const History& history, StepSet steps, ByStep<Bytes>& summaries) const override {
    const StepSet wet = wet_steps(history, steps);
    // They keep their pages from one strip to the next. The history may be a view of `summaries`.
    thread_local ByStep<Bytes> histograms, products, counted;
    for (ByStep<Bytes>* each : {&histograms, &products, &counted})
      std::ranges::for_each(*each, &Bytes::clear);
    if (wet.any()) {
      const auto counter = make_counter(history, wet, format_);
      const auto sums = needs_run_ids()
                            ? std::make_unique<Products<Real>>(scale_, options_, history, wet)
                            : nullptr;
      const BlockSet all((uint64_t{1} << blocks_in(history.strip.cells)) - 1);
      counter->for_each(all, [&](uint32_t block, uint32_t step) {
        counter->write(histograms[step]);
        if (sums)
          put_sized(std::as_bytes(sums->of(block, step, counter->new_codes())), products[step]);
      });
    }
    for_each_step(wet, [&](uint32_t step) {
      SummaryPieces{kept_values(history, step, format_, dry_bytes()), histograms[step],
                    products[step]}
          .write(counted[step]);
    });
    for_each_step(steps, [&](uint32_t step) {
      summaries[step].swap(counted[step]);
      for (ByStep<Bytes>* each : {&histograms, &products, &counted})
        clear_scratch((*each)[step], kScratchOfSummary);
    });
  }

  void check(const Question& question, uint32_t runs) const override {
    if (const auto* map = std::get_if<MapQuestion>(&question)) {
      for (const Statistic& statistic : map->statistics) {
        if (!is_moment(statistic)) check_ranked(statistic);
      }
      check_planes_and_stride(*map);
      if (asks_for_moments(*map)) moments::check_regression(*map, runs, options_.inputs.size());
    } else if (const auto* accuracy = std::get_if<AccuracyQuestion>(&question)) {
      check_stride(*accuracy);
    } else if (const auto* confidence = std::get_if<ConfidenceQuestion>(&question)) {
      check_ranks(*confidence, options_.percentiles.size(), runs);
    }
  }

  void map(const History& history, StepSet steps, const MapQuestion& question,
           std::span<const uint16_t> cells, Bytes& out) const override {
    MapSheet<Real> sheet(question, steps, cells.size(), out);
    const uint32_t runs = runs_of(history);
    if (runs == 0) return sheet.clear();
    const StepSet wet = wet_steps(history, steps);
    RankedReader<Real> ranked(scale_, question.statistics, runs, question.rounded);
    const auto moments = asks_for_moments(question) ? std::make_unique<MomentReader<Real>>(
                                                          scale_, options_, history, wet, question)
                                                    : nullptr;
    const auto put = [&](uint32_t step, size_t first, const BlockHistograms& block) {
      const auto column = [&](size_t statistic) { return sheet.column(step, statistic, first); };
      sheet.has(Plane::kRankErrorBound) ? ranked.template read<true>(block, column)
                                        : ranked.template read<false>(block, column);
      for (size_t at = 0; moments && at < block.cells.size(); ++at) {
        moments->choose(block.cells[at], block.histograms[at]);
        for (size_t i = 0; i < question.statistics.size(); ++i) {
          if (is_moment(question.statistics[i]))
            column(i)(at, moments->read(question.statistics[i]));
        }
      }
    };
    for_each_step(cells.empty() ? 0 : steps & ~wet, [&](uint32_t step) {
      const Histogram dry({}, runs, dry_place_);
      put(step, 0, {nullptr, cells.first(1), {&dry, 1}});
      sheet.repeat_first(step);
    });
    for_each_block(history, wet, cells, put,
                   [&](uint32_t block, uint32_t step, const NewCodes& codes) {
                     if (moments) moments->go_to(block, step, codes);
                   });
  }

  bool concerns(const Question& question, const Strip& strip, uint32_t step) const override {
    const auto keeps = [&](auto is_wanted) {
      return std::ranges::any_of(format_.kept_in(strip, step),
                                 [&](uint32_t cell) { return is_wanted(strip.first_cell + cell); });
    };
    if (const auto* accuracy = std::get_if<AccuracyQuestion>(&question))
      return !examined_or_kept(strip, step, accuracy->stride).empty();
    if (const auto* kept = std::get_if<KeptQuestion>(&question))
      return keeps(
          [&](uint64_t cell) { return cell >= kept->first_cell && cell < kept->end_cell; });
    if (const auto* confidence = std::get_if<ConfidenceQuestion>(&question))
      return keeps(
          [&](uint64_t cell) { return is_judged(*confidence, cell, strip.first_step + step); });
    const auto& map = std::get<MapQuestion>(question);
    return map.first_cell < strip.first_cell + strip.cells && map.end_cell > strip.first_cell;
  }

  void add(const History& history, uint32_t step, const AccuracyQuestion& question,
           AccuracySummary& answer) const override {
    AccuracySummary summary;
    std::vector<Statistic> asked;
    for (const double percentile : options_.percentiles) {
      summary.percentiles.push_back({.percentile = percentile});
      asked.push_back({Statistic::Kind::kPercentile, percentile});
    }
    if (runs_of(history) == 0) return answer.merge(summary);

    RankedReader<Real> ranked(scale_, asked, runs_of(history), question.rounded);
    std::vector<KeptSeries> kept = all_kept(history, step);
    for (KeptSeries& series : kept) std::ranges::sort(series.values);
    const std::vector<uint16_t> cells = examined_or_kept(history.strip, step, question.stride);
    const auto tally = [&](uint16_t cell, size_t i, const Reading<Real>& reading) {
      const SeriesPlace place{history.strip.first_step + step, history.strip.first_cell + cell};
      const auto [estimate, lower, upper, bound] = reading;
      if (is_examined(place.cell, question.stride))
        tally_bound(bound, place, summary.percentiles[i]);
      const auto series = std::ranges::find(kept, place.cell, &KeptSeries::cell);
      if (series == kept.end()) return;
      tally_measured(series->values, estimate, lower, upper, i, summary);
      summary.percentiles[i].measure_in_units(
          estimate, exact_quantile(series->values, options_.percentiles[i]), error_);
    };
    const auto examine = [&](uint32_t, size_t, const BlockHistograms& block) {
      for (size_t at = 0; at < block.cells.size(); ++at) {
        if (!is_examined(history.strip.first_cell + block.cells[at], question.stride)) continue;
        ++summary.series;
        summary.unresolved_series +=
            question.rounded && is_unresolved(block.histograms[at], runs_of(history));
      }
      ranked.template read<true>(block, [&](size_t i) {
        return [&, i](size_t at, const Reading<Real>& one) { tally(block.cells[at], i, one); };
      });
    };
    for_each_block(history, StepSet().set(step), cells, examine, [](auto&&...) {});
    answer.merge(summary);
  }

  void add(const History& history, uint32_t step, const KeptQuestion& question,
           std::vector<KeptSeries>& answer) const override {
    std::ranges::move(
        kept_series(history, step, format_, dry_bytes(), question.first_cell, question.end_cell),
        std::back_inserter(answer));
  }

  // A map's estimate is the centre of the exact percentile's bin, so this needs no histogram.
  void add(const History& history, uint32_t step, const ConfidenceQuestion& question,
           std::vector<Confidence>& answer) const override {
    for (KeptSeries& series : all_kept(history, step)) {
      if (!is_judged(question, series.cell, history.strip.first_step + step)) continue;
      if (!sort_for_confidence(question, series)) continue;
      for (size_t i = 0; i < options_.percentiles.size(); ++i) {
        const auto exact =
            static_cast<Real>(exact_quantile(series.values, options_.percentiles[i]));
        answer.push_back(
            confidence_of(series.values, question.ranks[i], scale_.bin_of(to_key(exact)).centre()));
      }
    }
  }

 private:
  bool is_moment(const Statistic& statistic) const {
    return options_.moments && moments::is_given(statistic, options_.inputs.size());
  }
  bool asks_for_moments(const MapQuestion& question) const {
    return std::ranges::any_of(question.statistics, [&](Statistic one) { return is_moment(one); });
  }

  bool is_judged(const ConfidenceQuestion& question, uint64_t cell, uint32_t step) const {
    const std::array<uint64_t, 2> place = {step, cell};
    return kept_.is_sampled(cell, step) &&
           checksum(std::as_bytes(std::span(place))) % std::max(question.thinning, 1u) == 0;
  }

  ByteView dry_bytes() const { return std::as_bytes(std::span(&dry_, 1)); }

  std::vector<KeptSeries> all_kept(const History& history, uint32_t step) const {
    return kept_series(history, step, format_, dry_bytes(), 0, UINT64_MAX);
  }

  std::vector<uint16_t> examined_or_kept(const Strip& strip, uint32_t step, uint32_t stride) const {
    const std::vector<uint32_t> kept = format_.kept_in(strip, step);
    std::vector<uint16_t> cells;
    for (uint32_t cell = 0; cell < strip.cells; ++cell) {
      if (is_examined(strip.first_cell + cell, stride) || std::ranges::binary_search(kept, cell))
        cells.push_back(cell);
    }
    return cells;
  }

  // Whether it is float32, and not the bins, that hides how the series varies.
  bool is_unresolved(const Histogram& histogram, uint32_t runs) const {
    const Bin<Real> low = scale_.bin(histogram.at(1).code);
    const Bin<Real> high = scale_.bin(histogram.at(runs).code);
    return kNarrowed<Real> && low.first == low.last && high.first == high.last &&
           has_few_floats(low.first, high.last);
  }

  // Calls visit(step, index of the first of a block's in `cells`, their histograms), after
  // begin(block, step, its new codes).
  void for_each_block(const History& history, StepSet steps, std::span<const uint16_t> cells,
                      auto visit, auto begin) const {
    if (steps.none()) return;
    const auto counter = make_counter(history, steps, format_);
    std::array<uint32_t, kStripBlocks> lanes{};
    for (const uint16_t cell : cells) lanes[cell / kBlockCells] |= 1u << cell % kBlockCells;
    BlockSet blocks;
    for (uint32_t block = 0; block < kStripBlocks; ++block) blocks[block] = lanes[block] != 0;
    std::vector<Histogram> histograms;
    histograms.reserve(kBlockCells);
    counter->for_each(blocks, [&](uint32_t block, uint32_t step) {
      begin(block, step, counter->new_codes());
      const ByLane<WetCounts>& counts = counter->read(lanes[block]);
      const std::span<const uint16_t> own = std::ranges::equal_range(
          cells, block, {}, [](uint16_t cell) { return cell / kBlockCells; });
      histograms.clear();
      for (const uint16_t cell : own)
        histograms.emplace_back(counts[cell % kBlockCells], runs_of(history), dry_place_);
      visit(step, own.data() - cells.data(), BlockHistograms{counter.get(), own, histograms});
    });
  }

  EstimatorSpec options_;
  ErrorInUnits error_;
  Scale<Real> scale_;
  Real dry_;
  Code dry_place_;
  KeptCells kept_;
  StripFormat format_;
};

}  // namespace

std::unique_ptr<const Summaries> make_summaries(const Spec& spec) {
  if (spec.precision == Precision::kFloat64) return std::make_unique<FieldSummaries<double>>(spec);
  return std::make_unique<FieldSummaries<float>>(spec);
}

}  // namespace quorra::estimator::binned
