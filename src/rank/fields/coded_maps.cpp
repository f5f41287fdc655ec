#include "rank/fields/coded_maps.h"

#include "estimator/bounded_reader.h"
#include "rank/fields/kept_codes.h"
#include "study/binned_spec.h"

namespace quorra::rank {
namespace {

namespace binned = estimator::binned;
using estimator::BoundedReader;
using estimator::Plane;
using estimator::Statistic;
using estimator::WeightedReader;

bool is_sensitivity(const Statistic& statistic) {
  return about(statistic.kind).needs == estimator::Option::kSensitivity;
}

// The summaries' sums cannot forget a run, so they are made again from those that have a weight.
template <class Real>
class CodedSensitivity {
 public:
  CodedSensitivity(const binned::Spec& spec, const WeightedReader<Real>& reader,
                   std::span<const RunId> manifest, const AskedMaps& maps)
      : maps_(maps), summaries_(binned::make_summaries(spec)), question_(maps.question) {
    if (reader.compares()) throw UserError("a change has no sensitivity.");
    for (uint32_t run = 0; run < manifest.size(); ++run) {
      places_.push_back(ids_.size());
      if (reader.needs(run)) ids_.push_back(manifest[run]);
    }
    std::erase_if(question_.statistics, std::not_fn(is_sensitivity));
    question_.planes = {Plane::kEstimate, Plane::kLower, Plane::kUpper, Plane::kRankErrorBound};
    summaries_->check(question_, ids_.size());
  }

  void fill(const CodedRow& row) {
    std::vector wet(row.history.wet.begin(), row.history.wet.end());
    for (binned::History::WetRun& run : wet) run.place = places_[run.place];
    Bytes map;  // [statistic][plane][cell]
    summaries_->map({row.history.strip, 0, {}, uint32_t(ids_.size()), ids_, wet},
                    binned::StepSet().set(row.step), question_, row.cells, map);
    for (const KeptScan::Series& series : row.series) {
      size_t at = std::ranges::lower_bound(row.cells, series.slot()) - row.cells.begin();
      for (size_t index = 0; index < maps_.question.statistics.size(); ++index) {
        if (!is_sensitivity(maps_.question.statistics[index])) continue;
        typename BoundedReader<Real>::Figures figures;
        figures.fill(NAN);
        for (size_t plane = 0; plane < estimator::kPlanes; ++plane, at += row.cells.size())
          figures[plane] = binned::load<Real>(&map[at * sizeof(Real)]);
        maps_.put(series, index, figures);
      }
    }
  }

 private:
  const AskedMaps& maps_;
  const std::unique_ptr<const binned::Summaries> summaries_;
  estimator::MapQuestion question_;
  std::vector<RunId> ids_;        // of the runs that have a weight
  std::vector<uint32_t> places_;  // among those, for each place in the manifest
};

template <class Real>
void fill_from_codes(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                     std::span<const RunId> manifest, const AskedMaps& maps) {
  const std::vector<Statistic>& statistics = maps.question.statistics;
  const binned::Spec spec = study::binned_spec(layout, layout.fields[read.field]);
  const WeightedReader<Real> weights(maps.question, read.weighting.value(), manifest,
                                     Real(scan.dry()),
                                     study::Absence(layout, layout.fields[read.field]).stored_mark);
  BoundedReader<Real> reader(weights, maps.question.planes);
  reader.assign({});
  // Each with a dry series' answer.
  std::vector<std::pair<size_t, typename BoundedReader<Real>::Figures>> wanted;
  for (size_t i = 0; i < statistics.size(); ++i) {
    if (!is_sensitivity(statistics[i])) wanted.emplace_back(i, reader.read(statistics[i]));
  }
  std::optional<CodedSensitivity<Real>> sensitivity;
  if (wanted.size() < statistics.size()) sensitivity.emplace(spec, weights, manifest, maps);

  binned::RunDecoder<Real> decoder(spec);
  const auto put_cell = [&](std::span<const KeptScan::Series> same, auto values) {
    if (!values.empty()) reader.assign(values);
    for (const auto& [index, if_dry] : wanted) {
      const auto figures = values.empty() ? if_dry : reader.read(statistics[index]);
      for (const KeptScan::Series& series : same) maps.put(series, index, figures);
    }
  };
  for_each_coded_row(
      layout, read, scan, [&](uint32_t run) { return weights.needs(run); },
      [&](const CodedRow& row) {
        if (!wanted.empty()) for_each_cell(row, decoder, put_cell);
        if (sensitivity) sensitivity->fill(row);
      });
}

}  // namespace

void fill_maps_from_codes(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                          std::span<const RunId> manifest, const AskedMaps& maps) {
  const bool narrow = layout.fields[read.field].precision == estimator::Precision::kFloat32;
  (narrow ? fill_from_codes<float> : fill_from_codes<double>)(layout, read, scan, manifest, maps);
}

}  // namespace quorra::rank
