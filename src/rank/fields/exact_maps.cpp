#include "rank/fields/exact_maps.h"

#include <functional>
#include <utility>

#include "estimator/exact_series.h"
#include "estimator/moments/moments.h"
#include "estimator/pairing.h"
#include "estimator/weighted_series.h"
#include "rank/fields/kept_scan.h"
#include "study/dry_value.h"

namespace quorra::rank {
namespace {

using estimator::MapQuestion;

bool is_exact(const wire::Read& read, const estimator::Statistic& statistic) {
  return read.weighting || about(statistic.kind).needs == estimator::Option::kNone;
}

// Row after row, counted from the shard's first.
struct AskedCells {
  struct Row {
    uint32_t first, count;  // in `cells`
  };

  AskedCells(const study::Layout& layout, const wire::Read& read) {
    const estimator::Slab slab = layout.slab(read.shard, layout.slab_index(read.field, 0));
    MapQuestion question = std::get<MapQuestion>(read.question);
    for (uint32_t row = 0; row < read.rows; ++row) {
      const auto [first, count] = cells_asked(question, slab);
      rows.insert(rows.end(), count, {uint32_t(cells.size()), uint32_t(count)});
      for (size_t i = 0; i < count; ++i) cells.push_back(first + i * question.stride);
      question.first_cell += read.row_pitch, question.end_cell += read.row_pitch;
    }
  }

  std::vector<uint32_t> cells;
  std::vector<Row> rows;  // that of each cell
};

// An answer, which is laid out as [step][row][statistic][plane][cell].
struct Maps {
  const MapQuestion& question;
  const AskedCells& asked;
  MutableBytes answer;

  template <class Real, size_t kCount>
  void put(const KeptScan::Series& series, size_t statistic,
           const std::array<Real, kCount>& by_plane) const {
    const size_t planes = question.planes.size(), layers = question.statistics.size() * planes;
    const auto [first, count] = asked.rows[series.cell];
    const size_t origin = (series.step * asked.cells.size() + first) * layers + series.cell - first;
    for (size_t layer = statistic * planes; const estimator::Plane plane : question.planes) {
      std::memcpy(&answer[(origin + layer++ * count) * sizeof(Real)], &by_plane[size_t(plane)],
                  sizeof(Real));
    }
  }
};

// The estimator's sums cannot forget a run, so they are made again from those that have a weight.
template <class Real>
class SensitivityMaps {
 public:
  using Series = estimator::WeightedSeries<Real>;

  SensitivityMaps(const study::Layout& layout, const study::Field& field, const Maps& maps)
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

  const Maps& maps_;
  const std::unique_ptr<const estimator::Supplement> sums_;
  MapQuestion question_;      // about one window
  std::vector<Real> values_;  // [place in the manifest][slot]
};

// Return levels and rates, for which a dry mark is the mildest outcome, whatever its number.
template <class Real>
class MarkedHazard {
 public:
  using Series = estimator::WeightedSeries<Real>;

  MarkedHazard(const Series& series, Real mark, estimator::Side side)
      : series_(series),
        mark_(mark),
        mildest_(std::numeric_limits<Real>::max() * (side == estimator::Side::kLow ? 1 : -1)) {}

  static bool is_wanted(const estimator::Statistic& statistic) {
    return about(statistic.kind).needs == estimator::Option::kRates;
  }

  void assign(std::span<const typename Series::Wet> wet, Series::Key dry) {
    const auto ranked = [this](Series::Key key) {
      return key == estimator::to_key(mark_) ? estimator::to_key(mildest_) : key;
    };
    wet_.clear();
    for (const auto [key, run] : wet) wet_.push_back({ranked(key), run});
    series_.assign(wet_, ranked(dry));
  }

  Series::Figures read(const estimator::Statistic& statistic) {
    auto figures = series_.read(statistic);
    std::ranges::replace(figures, mildest_, mark_);
    // An interval that the mark's number would turn round has no mild end.
    Real& lower = figures[size_t(estimator::Plane::kConfidenceLower)];
    Real& upper = figures[size_t(estimator::Plane::kConfidenceUpper)];
    if (lower > upper) (mildest_ > 0 ? upper : lower) = mildest_ * INFINITY;
    return figures;
  }

 private:
  Series series_;
  const Real mark_, mildest_;
  std::vector<typename Series::Wet> wet_;
};

template <class Real>
void fill_maps(const wire::Read& read, KeptScan& scan, uint32_t runs, const Maps& maps) {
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
                        std::span<const RunId> manifest, const Maps& maps) {
  const uint32_t runs = manifest.size();
  using Series = estimator::WeightedSeries<Real>;
  const std::vector<estimator::Statistic>& statistics = maps.question.statistics;
  const estimator::Weighting& weighting = read.weighting.value();
  Series weighted(maps.question, weighting, runs);
  const std::optional<Real> mark = study::Absence(layout, layout.fields[read.field]).stored_mark;
  std::optional<estimator::Pairing<Real>> pairing;
  if (const ByteView partners = bytes_of(weighting.partners.view()); !partners.empty())
    pairing.emplace(decode<std::vector<uint32_t>>(partners), weighted, runs, Real(scan.dry()),
                    mark);
  const auto dry = estimator::to_key(pairing ? 0 : static_cast<Real>(scan.dry()));
  const auto is_no_number = [&](typename Series::Key key) {
    const Real value = estimator::to_value<Real>(key);
    return pairing ? std::abs(value) == estimator::Pairing<Real>::kUnknown : value == mark;
  };
  const auto has_no_sum = [&](const std::vector<typename Series::Wet>& wet) {
    return (wet.size() < weighted.runs_with_weight() && is_no_number(dry)) ||
           std::ranges::any_of(wet, is_no_number, &Series::Wet::key);
  };
  std::optional<MarkedHazard<Real>> hazard;
  if (mark && !pairing && std::ranges::any_of(statistics, MarkedHazard<Real>::is_wanted))
    hazard.emplace(weighted, *mark, weighting.side);
  const auto assign = [&](std::span<const typename Series::Wet> wet) {
    weighted.assign(wet, dry);
    if (hazard) hazard->assign(wet, dry);
  };
  const auto figures_of = [&](const estimator::Statistic& statistic) {
    return hazard && MarkedHazard<Real>::is_wanted(statistic) ? hazard->read(statistic)
                                                              : weighted.read(statistic);
  };
  assign({});
  std::vector<std::pair<size_t, typename Series::Figures>>
      wanted;  // each with a dry series' answer
  std::optional<SensitivityMaps<Real>> sensitivity;
  for (size_t i = 0; i < statistics.size(); ++i) {
    if (!SensitivityMaps<Real>::is_wanted(statistics[i])) {
      wanted.emplace_back(i, figures_of(statistics[i]));
    } else if (!sensitivity) {
      sensitivity.emplace(layout, layout.fields[read.field], maps);
    }
  }

  std::vector<std::vector<typename Series::Wet>> slots(kWindowSeries);
  for (auto window = scan.next(); !window.empty(); window = scan.next()) {
    for (const KeptScan::Series& series : window) slots[series.slot()].clear();
    scan.for_each_wet<Real>([&](size_t slot, uint32_t run, Real value) {
      if (pairing ? pairing->is_paired(run) : weighted.has_weight(run))
        slots[slot].push_back({estimator::to_key(value), run});
    });
    for (size_t i = 0; pairing && i < window.size(); ++i) {  // a series may be asked for twice
      if (i == 0 || window[i].number != window[i - 1].number)
        pairing->subtract(slots[window[i].slot()]);
    }
    for (const KeptScan::Series& series : window) {
      const auto& wet = slots[series.slot()];
      if (!wet.empty()) assign(wet);
      for (const auto& [index, if_dry] : wanted) {
        const bool is_sum = about(statistics[index].kind).needs == estimator::Option::kMoments;
        auto figures = wet.empty() ? if_dry : figures_of(statistics[index]);
        if (mark && is_sum && has_no_sum(wet)) figures.fill(NAN);
        if (pairing) pairing->hide_unknown(figures);
        maps.put(series, index, figures);
      }
    }
    if (sensitivity)
      sensitivity->fill(window, slots, estimator::to_value<Real>(dry), manifest, weighted);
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
  const Maps maps{question, asked, answer};
  if (!read.weighting)
    return (narrow ? fill_maps<float> : fill_maps<double>)(read, scan, runs, maps);
  const auto fill = narrow ? fill_weighted_maps<float> : fill_weighted_maps<double>;
  fill(arithmetic.layout(), read, scan, manifest, maps);
}

}  // namespace quorra::rank
