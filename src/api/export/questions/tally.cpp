#include "api/export/questions/tally.h"

namespace quorra::api {

double Tally::joined(double so_far, double value) const {
  if (rule_ == Rule::kSum) return so_far + value;
  const bool is_worse = rule_ == Rule::kHighest ? value > so_far : value < so_far;
  return is_worse || std::isnan(so_far) ? value : so_far;
}

RunFigure Tally::joined(const RunFigure& so_far, const RunFigure& figure) const {
  return {joined(so_far.centre, figure.centre),
          {joined(so_far.bounds.least, figure.bounds.least),
           joined(so_far.bounds.most, figure.bounds.most)}};
}

RunFigure Tally::at(const Row& row, size_t run) const {
  const double centre = row.centres[run];
  return {centre, has_bounds_ ? row.bounds[run] : study::Interval{centre, centre}};
}

void Tally::combine(Row& row, size_t run, const RunFigure& figure) const {
  if (row.centres.empty()) {
    row.centres.resize(runs_, nothing());
    row.bounds.resize(has_bounds_ ? runs_ : 0, {nothing(), nothing()});
  }
  const RunFigure both = joined(at(row, run), figure);
  row.centres[run] = both.centre;
  if (has_bounds_) row.bounds[run] = both.bounds;
}

void Tally::add(uint32_t feature, const Series& series, double share) {
  const RunFigure none = {nothing(), {nothing(), nothing()}};
  const auto counted = [&, factor = rule_ == Rule::kSum ? share : 1](const RunFigure& figure) {
    const auto [least, most] = figure.bounds;
    if (least == most && least == mark_) return none;
    return RunFigure{figure.centre == mark_ ? nothing() : factor * figure.centre,
                     {factor * least, factor * most}};
  };
  Row& row = rows_.try_emplace(feature, Row{none}).first->second;
  if (series.runs.empty()) {
    row.alike = joined(row.alike, counted(series.otherwise));
    return;
  }
  series.for_each(runs_, mark_.value_or(nothing()),
                  [&](size_t run, const RunFigure& figure) { combine(row, run, counted(figure)); });
}

void Tally::add(Tally&& other) {
  rows_.merge(other.rows_);
  for (const auto& [feature, theirs] : other.rows_) {
    Row& row = rows_.at(feature);
    row.alike = joined(row.alike, theirs.alike);
    for (size_t run = 0; run < theirs.centres.size(); ++run) combine(row, run, at(theirs, run));
  }
}

std::optional<Series> Tally::series_of(uint32_t feature, Room& room) const {
  const auto found = rows_.find(feature);
  if (found == rows_.end()) return std::nullopt;
  const Row& row = found->second;
  const double dry = rule_ == Rule::kSum ? 0 : mark_.value_or(0);
  const auto shown = [dry](const RunFigure& figure) -> RunFigure {
    const auto one = [dry](double value) { return std::isnan(value) ? dry : value; };
    return {one(figure.centre), {one(figure.bounds.least), one(figure.bounds.most)}};
  };
  const RunFigure usual = shown(row.alike);
  room.runs.clear(), room.centres.clear(), room.bounds.clear();
  for (uint32_t run = 0; run < row.centres.size(); ++run) {
    const auto [centre, bounds] = shown(joined(row.alike, at(row, run)));
    if (centre == usual.centre && bounds == usual.bounds) continue;
    room.runs.push_back(run), room.centres.push_back(centre);
    if (has_bounds_) room.bounds.push_back(bounds);
  }
  return Series{room.runs, room.centres, room.bounds, usual};
}

}  // namespace quorra::api
