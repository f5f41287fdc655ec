#include "api/export/questions/tally.h"

namespace quorra::api {

void Tally::combine(Row& row, size_t run, const RunFigure& figure) const {
  const auto join = [this](double& so_far, double value) {
    if (rule_ == Rule::kSum) {
      so_far += value;
    } else if (std::isnan(so_far) || (rule_ == Rule::kHighest ? value > so_far : value < so_far)) {
      so_far = value;
    }
  };
  join(row.centres[run], figure.centre);
  if (!has_bounds_) return;
  join(row.bounds[run].least, figure.bounds.least);
  join(row.bounds[run].most, figure.bounds.most);
}

void Tally::add(uint32_t feature, const Series& series, double share) {
  const bool is_sum = rule_ == Rule::kSum;
  const double nothing = is_sum ? 0 : NAN, factor = is_sum ? share : 1;
  Row& row = rows_[feature];
  row.centres.resize(runs_, nothing);
  row.bounds.resize(has_bounds_ ? runs_ : 0, {nothing, nothing});
  series.for_each(runs_, mark_.value_or(nothing), [&](size_t run, const RunFigure& figure) {
    const auto [least, most] = figure.bounds;
    if (least == most && least == mark_) return;
    const double centre = figure.centre == mark_ ? nothing : factor * figure.centre;
    combine(row, run, {centre, {factor * least, factor * most}});
  });
}

void Tally::add(Tally&& other) {
  rows_.merge(other.rows_);
  for (const auto& [feature, theirs] : other.rows_) {
    Row& row = rows_.at(feature);
    for (size_t run = 0; run < runs_; ++run)
      combine(row, run,
              {theirs.centres[run], has_bounds_ ? theirs.bounds[run] : study::Interval{}});
  }
}

std::optional<Series> Tally::series_of(uint32_t feature, Room& room) const {
  const auto found = rows_.find(feature);
  if (found == rows_.end()) return std::nullopt;
  const Row& row = found->second;
  const double usual = rule_ == Rule::kSum ? 0 : mark_.value_or(0);
  const auto shown = [usual](double value) { return std::isnan(value) ? usual : value; };
  room.runs.clear(), room.centres.clear(), room.bounds.clear();
  for (uint32_t run = 0; run < runs_; ++run) {
    const double centre = shown(row.centres[run]);
    const study::Interval bounds =
        has_bounds_ ? study::Interval{shown(row.bounds[run].least), shown(row.bounds[run].most)}
                    : study::Interval{centre, centre};
    if (centre == usual && bounds.least == bounds.most) continue;
    room.runs.push_back(run), room.centres.push_back(centre);
    if (has_bounds_) room.bounds.push_back(bounds);
  }
  return Series{room.runs, room.centres, room.bounds, {usual, {usual, usual}}};
}

}  // namespace quorra::api
