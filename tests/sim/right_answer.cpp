#include "sim/right_answer.h"

#include <cmath>
#include <numeric>

#include "estimator/binned/parts.h"
#include "estimator/binned/summaries.h"
#include "estimator/estimator.h"
#include "estimator/moments/moments.h"
#include "estimator/reference.h"
#include "sim/rounding.h"

namespace quorra::simulated {
namespace {

using estimator::MapQuestion;
using estimator::Option;
using estimator::Plane;
using Kind = estimator::Statistic::Kind;

// Those of a field that keeps its values. No threshold of a simulated study is rounded by float32.
template <class Real>
std::vector<estimator::Reading<Real>> exact_readings(
    const std::vector<Real>& values, std::span<const estimator::Statistic> statistics) {
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  const auto exact = [&](const estimator::Statistic& one) -> Real {
    if (sorted.empty()) return std::numeric_limits<Real>::quiet_NaN();
    if (one.kind == Kind::kMaximum) return sorted.back();
    if (one.kind == Kind::kPercentile) return estimator::exact_quantile(sorted, one.argument);
    return Real(sorted.end() - std::ranges::upper_bound(sorted, one.argument)) / sorted.size();
  };
  std::vector<estimator::Reading<Real>> readings;
  for (const estimator::Statistic& one : statistics)
    readings.push_back({exact(one), exact(one), exact(one), 0});
  return readings;
}

struct Moment {
  long double value;  // NaN if there is none
  long double scale;  // rounding the values by some share moves it by about that share of this
};

template <class Real>
Moment exact_moment(const std::vector<Real>& values, Kind kind) {
  const auto count = static_cast<long double>(values.size());
  const long double mean = std::accumulate(values.begin(), values.end(), 0.0L) / count;
  long double second = 0, fourth = 0;
  for (const Real value : values) {
    const long double square = (value - mean) * (value - mean);
    second += square / count, fourth += square * square / count;
  }
  const long double size = std::sqrt(second + mean * mean), kurtosis = fourth / (second * second);
  if (kind == Kind::kMean) return {mean, size};
  QUORRA_CHECK(kind == Kind::kKurtosis);
  return {kurtosis, kurtosis * size / std::sqrt(second)};
}

template <class Real>
class Answering {
 public:
  Answering(const Cluster& cluster, const Sample& sample, SlabIndex slab,
            const MapQuestion& question)
      : cluster_(cluster), sample_(sample), slab_(slab), question_(question) {}

  RightAnswer answer() && {
    for (uint64_t cell = question_.first_cell; cell < question_.end_cell;
         cell += question_.stride) {
      std::vector<Real>& values = series_.emplace_back();
      for (const Sample::Run& run : sample_.runs)
        values.insert(values.end(), run.weight, value_of(run, cell));
    }
    if (field_.error && sample_.weighted) {
      add_from_kept_codes();
      add_from_codes(part({Option::kSensitivity}));
      if (sample_.baseline.empty()) judge_in_value();
      return std::move(answer_);
    }
    if (field_.error) {
      add_from_codes(question_);
      judge_in_value();
      return std::move(answer_);
    }
    add_readings(part({Option::kNone}));
    if (sample_.weighted) {
      add_weighted_moments(part({Option::kMoments}), series_);
      add_from_sums(part({Option::kSensitivity}));
    } else {
      add_from_sums(part({Option::kMoments, Option::kSensitivity}));
    }
    return std::move(answer_);
  }

 private:
  MapQuestion part(std::initializer_list<Option> options) const {
    MapQuestion part = question_;
    std::erase_if(part.statistics, [&](const estimator::Statistic& one) {
      return std::ranges::count(options, about(one.kind).needs) == 0;
    });
    return part;
  }

  Real value_of(const Sample::Run& run, uint64_t cell) const {
    const auto sent = [&](RunId id, Token token) {
      return static_cast<Real>(cluster_.shape.value_of(id, token, slab_, cell));
    };
    if (sample_.baseline.empty()) return sent(run.id, run.token);
    const RunId partner = run.id - run.id % cluster_.shape.scenarios;
    return sent(run.id, run.token) - sent(partner, sample_.baseline.at(partner));
  }

  void add_readings(const MapQuestion& question) {
    const estimator::Reference<Real> reference(layout_.estimator, sample_.slotted_runs);
    const uint32_t phase = layout_.slab(0, slab_).step % layout_.bundling.phases;
    std::vector<std::vector<estimator::Reading<Real>>> cells;
    cells.reserve(series_.size());
    for (const std::vector<Real>& values : series_) {
      cells.push_back(field_.keep_values ? exact_readings(values, question.statistics)
                                         : reference.read(phase, values, question.statistics));
    }
    for (size_t statistic = 0; statistic < question.statistics.size(); ++statistic) {
      for (const Plane plane : question.planes) {
        for (const auto& cell : cells) Encoder(answer_.bytes).put(cell[statistic][size_t(plane)]);
      }
    }
  }

  // From codes that stand alone, and are never logged, counted, undone or moved.
  void add_from_codes(const MapQuestion& question) {
    namespace binned = estimator::binned;
    if (series_.empty() || question.statistics.empty()) return;
    const binned::Spec spec = study::binned_spec(layout_, field_);
    const auto codec = binned::make_part_codec(spec);
    const auto summaries = binned::make_summaries(spec);
    const estimator::Slab slab =
        layout_.slab(layout_.places[field_.place].shard_of(question.first_cell), slab_);
    const uint32_t step = slab.step % binned::kChainSteps;
    std::vector<Bytes> parts(sample_.runs.size());
    std::vector<RunId> ids;
    std::map<uint64_t, std::vector<binned::History::WetRun>> wet;  // by strip
    for (const Sample::Run& run : sample_.runs) {
      const auto place = static_cast<uint32_t>(ids.size());
      ids.push_back(run.id);
      std::vector<Real> values(slab.cells);
      for (uint32_t i = 0; i < slab.cells; ++i) values[i] = value_of(run, slab.first_cell + i);
      Bytes& part = parts[place];
      codec->encoder(false)->encode(slab, {{{0, slab.cells}}},
                                    std::as_bytes(std::span(values)).data(), part);
      const size_t size = part.size();
      part.resize(size + binned::kReadSlack);
      binned::for_each_strip(ByteView(part).first(size), [&](uint64_t strip, ByteView codes) {
        wet[strip].emplace_back(binned::History::WetRun{place}).codes[step] = codes;
      });
    }
    std::vector<Bytes> rows(question.statistics.size() * question.planes.size());
    for (uint32_t first = 0; first < slab.cells; first += binned::kStripCells) {
      const binned::Strip strip{slab.first_cell + first,
                                std::min(binned::kStripCells, slab.cells - first),
                                slab.step - step};
      std::vector<uint16_t> cells;
      for (uint32_t cell = 0; cell < strip.cells; ++cell) {
        if ((first + cell) % question.stride == 0) cells.push_back(static_cast<uint16_t>(cell));
      }
      Bytes map;
      summaries->map({strip, 0, {}, uint32_t(ids.size()), ids, wet[first / binned::kStripCells]},
                     binned::StepSet().set(step), question, cells, map);
      const auto row_bytes = std::ptrdiff_t(cells.size() * sizeof(Real));
      for (auto from = map.begin(); Bytes & row : rows)
        row.insert(row.end(), from, from + row_bytes), from += row_bytes;
    }
    for (const Bytes& row : rows) answer_.bytes.insert(answer_.bytes.end(), row.begin(), row.end());
  }

  // For each cell, the weighted runs' values or changes as the bins know them. The plane is the
  // estimate or one of its two bounds.
  std::vector<std::vector<Real>> rounded_series(Plane plane) const {
    const Rounding rounding(layout_, slab_);
    const Plane opposite = plane == Plane::kEstimate ? plane
                           : plane == Plane::kLower  ? Plane::kUpper
                                                     : Plane::kLower;
    std::vector<std::vector<Real>> cells(series_.size());
    for (uint64_t cell = question_.first_cell; std::vector<Real> & values : cells) {
      const auto known = [&](RunId id, Token token, Plane which) {
        return Real(rounding(cluster_.shape.value_of(id, token, slab_, cell))[size_t(which)]);
      };
      for (const Sample::Run& run : sample_.runs) {
        const RunId partner = run.id - run.id % cluster_.shape.scenarios;
        Real value = known(run.id, run.token, plane);
        if (!sample_.baseline.empty())
          value = partner == run.id
                      ? 0
                      : value - known(partner, sample_.baseline.at(partner), opposite);
        values.insert(values.end(), run.weight, value);
      }
      cell += question_.stride;
    }
    return cells;
  }

  void add_from_kept_codes() {
    const std::array by_plane = {rounded_series(Plane::kEstimate), rounded_series(Plane::kLower),
                                 rounded_series(Plane::kUpper)};
    const MapQuestion plain = part({Option::kNone});
    for (const estimator::Statistic& statistic : plain.statistics) {
      for (const Plane plane : question_.planes) {
        for (const std::vector<Real>& values : by_plane.at(size_t(plane)))
          Encoder(answer_.bytes).put(exact_readings(values, {&statistic, 1})[0][0]);
      }
    }
    add_weighted_moments(part({Option::kMoments}), by_plane.front());
  }

  // The question's planes are the estimate and its two bounds.
  void judge_in_value() {
    const MapQuestion plain = part({Option::kNone});
    for (size_t cell = 0; cell < series_.size() && !sample_.runs.empty(); ++cell) {
      const auto readings = exact_readings(series_[cell], plain.statistics);
      for (size_t statistic = 0; statistic < readings.size(); ++statistic) {
        const auto given = [&](Plane plane) {
          const size_t index = (statistic * plain.planes.size() + size_t(plane)) * series_.size();
          return decode<Real>(
              ByteView(answer_.bytes).subspan((index + cell) * sizeof(Real), sizeof(Real)));
        };
        const double exact = readings[statistic][0];
        // The only thresholds that are asked about are listed, and 0 is dry.
        const bool is_exact = plain.statistics[statistic].kind == Kind::kExceedance || exact == 0;
        const double error =
            is_exact ? 0 : std::max(field_.error->absolute, field_.error->relative * exact);
        answer_.keeps_its_error &= std::abs(given(Plane::kEstimate) - exact) <= error &&
                                   given(Plane::kLower) <= exact && exact <= given(Plane::kUpper) &&
                                   given(Plane::kUpper) - given(Plane::kLower) <= 2.1 * error;
      }
    }
  }

  // The estimate is the figure of the `known` values but for rounding, and the bounds hold the true
  // one. If those values have no such figure, as when all are in one bin, the bounds are NaN too.
  void add_weighted_moments(const MapQuestion& question,
                            const std::vector<std::vector<Real>>& known) {
    for (const estimator::Statistic& statistic : question.statistics) {
      for (const Plane plane : question.planes) {
        for (size_t cell = 0; cell < series_.size(); ++cell) {
          Moment moment = exact_moment(known[cell], statistic.kind);
          const bool is_bound = plane != Plane::kEstimate && !std::isnan(moment.value);
          if (is_bound) moment = exact_moment(series_[cell], statistic.kind);
          // Equal changes from a baseline have no kurtosis, but their bins may differ. No rank can
          // tell, so the bounds must then be the widest that a kurtosis can have.
          if (is_bound && std::isnan(moment.value)) {
            QUORRA_CHECK(!sample_.baseline.empty() && statistic.kind == Kind::kKurtosis);
            Encoder(answer_.bytes).put(Real(plane == Plane::kLower ? 1 : INFINITY));
            continue;
          }
          const auto value = static_cast<Real>(moment.value);
          const double slack = 2 * std::numeric_limits<Real>::epsilon() * double(moment.scale);
          RightAnswer::Range range = {value - slack, value + slack};
          if (plane == Plane::kLower) range = {value - INFINITY, value};
          if (plane == Plane::kUpper) range = {value, value + INFINITY};
          answer_.ranges[answer_.bytes.size()] = range;
          Encoder(answer_.bytes).put(value);
        }
      }
    }
  }

  // From the whole mesh as one slab, which is never logged, saved, undone or moved. Each run counts
  // once, whatever it weighs.
  void add_from_sums(const MapQuestion& question) {
    if (question.statistics.empty()) return;
    const auto sums =
        estimator::moments::make_supplement(layout_.spec_of(field_), field_.precision);
    // A weighted read makes its sums afresh, and so has no cause to stagger their settling.
    const uint32_t phase =
        sample_.weighted ? 0 : (slab_ - field_.first_slab) % layout_.bundling.phases;
    const estimator::Slab slab{0, uint32_t(layout_.places[field_.place].cells), phase};
    estimator::SlabState state;
    std::vector<Real> values(slab.cells);
    for (const Sample::Run& run : sample_.runs) {
      for (uint64_t cell = question.first_cell; cell < question.end_cell; ++cell)
        values[cell] = value_of(run, cell);
      state = state.with(sums->code(slab, state, run.id, std::as_bytes(std::span(values)).data()));
      if (sums->is_due(slab, state)) state = estimator::SlabState(sums->settle(slab, state));
    }
    sums->answer(slab, state, question, answer_.bytes);
  }

  const Cluster& cluster_;
  const Sample& sample_;
  const SlabIndex slab_;
  const MapQuestion& question_;
  const study::Layout& layout_ = cluster_.layout;
  const study::Field& field_ = layout_.fields[layout_.field_of(slab_)];
  std::vector<std::vector<Real>> series_;  // by cell, with each run as many times as it weighs
  RightAnswer answer_{.value_bytes = sizeof(Real)};
};

}  // namespace

RightAnswer RightAnswer::of(const Cluster& cluster, const Sample& sample, SlabIndex slab,
                            const MapQuestion& question) {
  return cluster.layout.value_bytes_of(slab) == sizeof(float)
             ? Answering<float>(cluster, sample, slab, question).answer()
             : Answering<double>(cluster, sample, slab, question).answer();
}

bool RightAnswer::accepts(ByteView answer) const {
  if (answer.size() != bytes.size()) return false;
  Bytes right = bytes;
  for (const auto& [offset, range] : ranges) {
    const ByteView bits = answer.subspan(offset, value_bytes);
    const double given = value_bytes == sizeof(float) ? decode<float>(bits) : decode<double>(bits);
    if (std::isnan(range.least) ? std::isnan(given) : range.least <= given && given <= range.most)
      std::ranges::copy(bits, &right[offset]);
  }
  return std::ranges::equal(answer, right);
}

}  // namespace quorra::simulated
