#include "rank/exact_maps.h"

#include "estimator/exact_series.h"
#include "rank/kept_scan.h"

namespace quorra::rank {
namespace {

using estimator::MapQuestion;

bool is_exact(const estimator::Statistic& statistic) {
  return about(statistic.kind).needs == estimator::Option::kNone;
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

// The answer is laid out as [step][row][statistic][plane][cell].
template <class Real>
void fill_maps(const MapQuestion& question, const AskedCells& asked, KeptScan& scan, uint32_t runs,
               MutableBytes answer) {
  const size_t planes = question.planes.size(), layers = question.statistics.size() * planes;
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
    if (!is_exact(question.statistics[i])) continue;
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
      const auto [first, count] = asked.rows[series.cell];
      const size_t origin =
          (series.step * asked.cells.size() + first) * layers + series.cell - first;
      for (const auto& [index, plan, if_dry] : wanted) {
        const auto reading = wet.empty() ? if_dry : exact.read(question.statistics[index], plan);
        for (size_t layer = index * planes; const estimator::Plane plane : question.planes) {
          std::memcpy(&answer[(origin + layer++ * count) * sizeof(Real)], &reading[size_t(plane)],
                      sizeof(Real));
        }
      }
    }
  }
}

}  // namespace

bool has_exact_maps(const study::Layout& layout, const wire::Read& read) {
  const auto* map = std::get_if<MapQuestion>(&read.question);
  return map && layout.fields[read.field].keep_values && !read.values && !read.steps.empty() &&
         std::ranges::any_of(map->statistics, is_exact);
}

bool has_only_exact_maps(const study::Layout& layout, const wire::Read& read) {
  return has_exact_maps(layout, read) &&
         std::ranges::all_of(std::get<MapQuestion>(read.question).statistics, is_exact);
}

void make_maps_exact(const ShardArithmetic& arithmetic, const wire::Read& read,
                     std::span<const SegmentPtr> segments, uint32_t runs, MutableBytes answer) {
  if (runs == 0 || answer.empty()) return;
  const auto& question = std::get<MapQuestion>(read.question);
  const AskedCells asked(arithmetic.layout(), read);
  const size_t width = value_bytes(arithmetic.layout().fields[read.field].precision);
  QUORRA_CHECK(answer.size() == read.steps.size() * asked.cells.size() *
                                    question.statistics.size() * question.planes.size() * width);
  KeptScan scan(arithmetic, read, asked.cells, segments, 0, runs);
  (width == sizeof(float) ? fill_maps<float> : fill_maps<double>)(question, asked, scan, runs,
                                                                  answer);
}

}  // namespace quorra::rank
