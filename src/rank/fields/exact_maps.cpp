#include "rank/fields/exact_maps.h"

#include <functional>
#include <utility>

#include "estimator/exact_series.h"
#include "estimator/moments/moments.h"
#include "estimator/weighted_reader.h"
#include "rank/fields/coded_maps.h"
#include "study/dry_value.h"

namespace quorra::rank {
namespace {

using estimator::MapQuestion;

bool is_exact(const wire::Read& read, const estimator::Statistic& statistic) {
  return read.weighting || about(statistic.kind).needs == estimator::Option::kNone;
}

// The estimator's sums cannot forget a run, so they are made again from those that have a weight.
template <class Real>
class SensitivityMaps {
 public:
  using Series = estimator::WeightedSeries<Real>;

  SensitivityMaps(const study::Layout& layout, const study::Field& field, const AskedMaps& maps)
      : maps_(maps),
        sums_(estimator::moments::make_supplement(layout.spec_of(field), field.precision)),
        question_(maps.question) {
    if (field.inputs.empty()) throw UserError("the field has no sensitivity.");
    std::erase_if(question_.statistics, std::not_fn(is_wanted));
    question_.planes = {estimator::Plane::kEstimate, estimator::Plane::kLower,
                        estimator::Plane::kUpper, estimator::Plane::kRankErrorBound};
    question_.first_cell = 0, question_.end_cell = kWindowSeries, question_.stride = 1;
  }

  static bool is_wanted(const estimator::Statistic& statistic) {
    return about(statistic.kind).needs == estimator::Option::kSensitivity;
  }

  void fill(std::span<const KeptScan::Series> window,
            std::span<const std::vector<typename Series::Wet>> slots, Real dry,
            std::span<const RunId> manifest, const Series& weighted) {
    values_.assign(manifest.size() * kWindowSeries, dry);
    for (const KeptScan::Series& series : window) {
      for (const auto& [key, run] : slots[series.slot()])
        values_[size_t{run} * kWindowSeries + series.slot()] = estimator::to_value<Real>(key);
    }
    const estimator::Slab slab{0, kWindowSeries};
    estimator::SlabState state;
    for (uint32_t run = 0; run < manifest.size(); ++run) {
      if (!weighted.has_weight(run)) continue;
      const auto row = std::as_bytes(std::span(values_).subspan(size_t{run} * kWindowSeries));
      state = state.with(sums_->code(slab, state, manifest[run], row.data()));
      if (sums_->is_due(slab, state)) state = estimator::SlabState(sums_->settle(slab, state));
    }
    Bytes answer;
    sums_->answer(slab, state, question_, answer);
    put(window, answer);
  }

 private:
  // `answer` is laid out as [statistic][plane][slot].
  void put(std::span<const KeptScan::Series> window, ByteView answer) const {
    const size_t planes = question_.planes.size();
    for (size_t index = 0; index < maps_.question.statistics.size(); ++index) {
      if (!is_wanted(maps_.question.statistics[index])) continue;
      for (const KeptScan::Series& series : window) {
        typename Series::Figures figures;
        figures.fill(NAN);
        for (size_t plane = 0; plane < planes; ++plane) {
          std::memcpy(&figures[plane],
                      &answer[(plane * kWindowSeries + series.slot()) * sizeof(Real)],
                      sizeof(Real));
        }
        maps_.put(series, index, figures);
      }
      answer = answer.subspan(planes * kWindowSeries * sizeof(Real));
    }
  }

  const AskedMaps& maps_;
  const std::unique_ptr<const estimator::Supplement> sums_;
  MapQuestion question_;      // about one window
  std::vector<Real> values_;  // [place in the manifest][slot]
};

template <class Real>
void fill_maps(const wire::Read& read, KeptScan& scan, uint32_t runs, const AskedMaps& maps) {
  const MapQuestion& question = maps.question;
  const auto dry = estimator::to_key(static_cast<Real>(scan.dry()));
  struct Wanted {
    size_t index;  // among the question's statistics
    estimator::StatisticPlan<Real> plan;
    estimator::Reading<Real> if_dry;
  };
  std::vector<Wanted> wanted;
  estimator::ExactSeries<Real> exact;
  exact.assign({}, dry, runs);
  for (size_t i = 0; i < question.statistics.size(); ++i) {
    if (!is_exact(read, question.statistics[i])) continue;
    const estimator::StatisticPlan<Real> plan(question.statistics[i], runs, question.rounded);
    wanted.push_back({i, plan, exact.read(question.statistics[i], plan)});
  }

  std::vector<std::vector<estimator::KeyOf<Real>>> slots(kWindowSeries);
  for (auto window = scan.next(); !window.empty(); window = scan.next()) {
    for (const KeptScan::Series& series : window) slots[series.slot()].clear();
    scan.for_each_wet<Real>([&](size_t slot, uint32_t, Real value) {
      slots[slot].push_back(estimator::to_key(value));
    });
    for (const KeptScan::Series& series : window) {
      const auto& wet = slots[series.slot()];
      if (!wet.empty()) exact.assign(wet, dry, runs);
      for (const auto& [index, plan, if_dry] : wanted) {
        maps.put(series, index,
                 wet.empty() ? if_dry : exact.read(question.statistics[index], plan));
      }
    }
  }
}

template <class Real>
void fill_weighted_maps(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                        std::span<const RunId> manifest, const AskedMaps& maps) {
  using Series = estimator::WeightedSeries<Real>;
  const std::vector<estimator::Statistic>& statistics = maps.question.statistics;
  estimator::WeightedReader<Real> reader(
      maps.question, read.weighting.value(), manifest, Real(scan.dry()),
      study::Absence(layout, layout.fields[read.field]).stored_mark);
  reader.assign({});
  std::vector<std::pair<size_t, typename Series::Figures>>
      wanted;  // each with a dry series' answer
  std::optional<SensitivityMaps<Real>> sensitivity;
  for (size_t i = 0; i < statistics.size(); ++i) {
    if (!SensitivityMaps<Real>::is_wanted(statistics[i])) {
      wanted.emplace_back(i, reader.read(statistics[i]));
    } else if (!sensitivity) {
      sensitivity.emplace(layout, layout.fields[read.field], maps);
    }
  }

  std::vector<std::vector<typename Series::Wet>> slots(kWindowSeries);
  for (auto window = scan.next(); !window.empty(); window = scan.next()) {
    for (const uint16_t slot : scan.slots()) slots[slot].clear();
    scan.for_each_wet<Real>([&](size_t slot, uint32_t run, Real value) {
      if (reader.needs(run)) slots[slot].push_back({estimator::to_key(value), run});
    });
    for (const uint16_t slot : scan.slots()) reader.subtract(slots[slot]);
    for (const KeptScan::Series& series : window) {
      const auto& wet = slots[series.slot()];
      if (!wet.empty()) reader.assign(wet);
      for (const auto& [index, if_dry] : wanted)
        maps.put(series, index, wet.empty() ? if_dry : reader.read(statistics[index]));
    }
    if (sensitivity) sensitivity->fill(window, slots, reader.dry(), manifest, reader.series());
  }
}

}  // namespace

bool has_exact_maps(const wire::Read& read) {
  const auto* map = std::get_if<MapQuestion>(&read.question);
  return map && !read.values && !read.steps.empty() &&
         std::ranges::any_of(map->statistics, std::bind_front(is_exact, std::cref(read)));
}

bool has_only_exact_maps(const wire::Read& read) {
  return has_exact_maps(read) &&
         std::ranges::all_of(std::get<MapQuestion>(read.question).statistics,
                             std::bind_front(is_exact, std::cref(read)));
}

wire::Read for_summary(wire::Read read) {
  auto* map = std::get_if<MapQuestion>(&read.question);
  if (!std::exchange(read.weighting, std::nullopt) || !map) return read;
  std::ranges::fill(map->statistics, estimator::Statistic{estimator::Statistic::Kind::kMinimum});
  std::ranges::replace_if(map->planes, estimator::is_confidence, estimator::Plane::kEstimate);
  return read;
}

void make_maps_exact(const ShardArithmetic& arithmetic, const wire::Read& read,
                     std::span<const SegmentPtr> segments, std::span<const RunId> manifest,
                     MutableBytes answer) {
  const uint32_t runs = manifest.size();
  if ((runs == 0 && !read.weighting) || answer.empty()) return;
  const auto& question = std::get<MapQuestion>(read.question);
  const AskedCells asked(arithmetic.layout(), read);
  const size_t width = value_bytes(arithmetic.layout().fields[read.field].precision);
  QUORRA_CHECK(answer.size() == read.steps.size() * asked.cells.size() *
                                    question.statistics.size() * question.planes.size() * width);
  KeptScan scan(arithmetic, read, asked.cells, segments, 0, runs);
  const bool narrow = width == sizeof(float);
  const AskedMaps maps{question, asked, answer};
  if (arithmetic.layout().fields[read.field].error)
    return fill_maps_from_codes(arithmetic.layout(), read, scan, manifest, maps);
  if (!read.weighting)
    return (narrow ? fill_maps<float> : fill_maps<double>)(read, scan, runs, maps);
  const auto fill = narrow ? fill_weighted_maps<float> : fill_weighted_maps<double>;
  fill(arithmetic.layout(), read, scan, manifest, maps);
}

}  // namespace quorra::rank
