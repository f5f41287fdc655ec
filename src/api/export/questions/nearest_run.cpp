#include "api/export/questions/nearest_run.h"

#include <numeric>

#include "api/export/questions/summary.h"
#include "api/export/questions/wet_range.h"

namespace quorra::api {

void choose_map_to_compare(Contents& contents, const std::string& name) {
  contents.only_maps.clear();
  choose_maps(contents, {name});
  const std::vector<FlatMap> maps = flat_maps(contents);
  const Variable& variable = maps.front().variable;
  if (maps.size() > 1 || variable.of_change || about(variable.kind).unitless ||
      variable.kind == estimator::Statistic::Kind::kDeviation ||
      variable.plane == estimator::Plane::kRankErrorBound) {
    throw UserError(fmt::format(
        "--nearest needs one map that a run could be like, and {} is not.\n  Name a percentile, a "
        "return level or the mean, such as peak_p95.",
        name));
  }
  if (contents.study.place_of(contents.fields.front()).name == "feature")
    throw UserError("--nearest takes a map or a total.\n  With --at, name the sum of --add-up.");
  contents.fields.front().keep_values = true;
}

RunDistances::RunDistances(const Contents& contents)
    : contents_(contents), squares_(contents.manifest.size()), mismatches_(squares_.size()) {}

void RunDistances::write(const Block& block, const Variable&, size_t, const std::byte* values) {
  if (has_weight_.empty()) {
    const RunWeights weights = weights_in(contents_, block.field, block.split);
    for (const uint32_t place : contents_.runs.places())
      has_weight_.push_back(weights.counted[place] > 0);
  }
  map_ = as_doubles(block.field, values, block.steps * block.cells);
  values_.resize(squares_.size() * map_.size() * value_bytes(block.field.precision));
  rows_come_ = 0;
}

void RunDistances::write_kept(const Block& block, const std::byte* values) {
  const size_t row_bytes = values_.size() / squares_.size();
  std::copy_n(values, block.runs * row_bytes, values_.data() + block.first_run * row_bytes);
  if ((rows_come_ += block.runs) < squares_.size()) return;
  block.field.precision == estimator::Precision::kFloat32 ? add_block<float>()
                                                          : add_block<double>();
}

template <class Real>
void RunDistances::add_block() {
  const study::Absence absence(contents_.layout, contents_.fields.front());
  const size_t cells = map_.size();
  const auto* const values = reinterpret_cast<const Real*>(values_.data());
  std::vector<WetRange> ranges(cells);
  std::vector<uint8_t> has_mismatch(cells);
  for (size_t row = 0; row < squares_.size(); ++row) {
    if (!has_weight_[row]) continue;
    for (size_t cell = 0; cell < cells; ++cell) {
      const double value = values[row * cells + cell];
      ranges[cell].add(value, absence);
      if (WetRange::is_wet(value, absence) == WetRange::is_wet(map_[cell], absence) ||
          std::isnan(map_[cell]))
        continue;
      ++mismatches_[row], has_mismatch[cell] = true;
    }
  }
  std::vector<uint32_t> varying;
  for (size_t cell = 0; cell < cells; ++cell) {
    only_mismatched_ += has_mismatch[cell] && !ranges[cell].varies();
    if (!ranges[cell].varies() || std::isnan(map_[cell])) continue;
    varying.push_back(cell);
    map_[cell] = ranges[cell].number_for(map_[cell], absence);
  }
  series_ += varying.size();
  for (size_t row = 0; row < squares_.size(); ++row) {
    if (!has_weight_[row]) continue;
    double sum = 0;
    for (const uint32_t cell : varying) {
      const double gap = ranges[cell].number_for(values[row * cells + cell], absence) - map_[cell];
      sum += gap * gap;
    }
    squares_[row] += sum;
  }
}

std::vector<double> RunDistances::result() const {
  if (series_ == 0) {
    throw UserError(
        fmt::format("no run is nearest to {}, since the runs differ nowhere that it has a value.",
                    contents_.only_maps.front()));
  }
  // There is no distance from wet to dry, so each such cell adds the runs' usual one.
  const double usual = std::accumulate(squares_.begin(), squares_.end(), 0.0) /
                       double(series_ * std::ranges::count(has_weight_, true));
  std::vector<double> distances;
  for (size_t row = 0; row < squares_.size(); ++row) {
    const double sum = squares_[row] + usual * double(mismatches_[row]);
    distances.push_back(has_weight_[row] ? std::sqrt(sum / double(series_ + only_mismatched_))
                                         : NAN);
  }
  return distances;
}

}  // namespace quorra::api
