#include "study/kept_values.h"

#include <fmt/format.h>

#include <utility>

#include "platform/base/readable.h"
#include "study/field_costs.h"
#include "study/kept_windows.h"

namespace quorra::study {
namespace {

// Beside the values (journal/kept-disk.md).
constexpr double kShareForPositions = 0.125;
constexpr double kBytesOfWindow = 24, kBytesOfBlock = 96;
// Dry windows are not stored. A footprint touches more than it would fill, since its rows are
// short.
constexpr double kWindowsOfFootprint = 4;

constexpr double kBytesWorthAWarning = 10e9;
// Of all the values that the runs send. Keeping more than both would be storing the runs.
constexpr double kShareWorthKeeping = 0.01;

}  // namespace

double wet_bytes(const Study& study, const Layout& layout, ShardRange shards) {
  double bytes = 0;
  for (const FieldSpec& field : study.fields) {
    if (!field.keep_values) continue;
    const Place& place = layout.places[field.place];
    const auto cells = double(place.cells_in(shards));
    // A binned field keeps the codes that were sent.
    bytes += field.error ? costs_of(layout, field, &study)->sent() * cells / double(place.cells)
                         : run_wet_share(study, layout, field) * cells * field.steps *
                               double(value_bytes(field.precision));
  }
  return bytes;
}

double kept_disk_needed(const Study& study, const Layout& layout) {
  const uint32_t ranks = std::max(study.server.ranks - 1, 1u);
  // The first shards are the largest.
  const ShardRange held = {0,
                           std::min(layout.keeping_shards(),
                                    (layout.shards() * study.server.replicas + ranks - 1) / ranks)};
  double windows = 0;
  for (const Field& field : layout.fields) {
    if (!field.keep_values) continue;
    const double touched =
        std::min(kWindowsOfFootprint * footprint_share(study, layout, field), 1.0);
    windows += touched * double(layout.places[field.place].cells_in(held)) * field.steps *
               double(value_bytes(field.precision)) / sizeof(float) / kWindowSeries;
  }
  return study.runs.count * ((1 + kShareForPositions) * wet_bytes(study, layout, held) +
                             kBytesOfWindow * windows + kBytesOfBlock * held.end);
}

std::string kept_values_statement(const Study& study, const Layout& layout) {
  std::vector<std::string> fields;
  for (const FieldSpec& field : study.fields) {
    if (field.keep_values)
      fields.push_back(fmt::format("{} (wet_share = {:g})", field.name, field.wet_share));
  }
  if (fields.empty()) return "";
  const double run = wet_bytes(study, layout, {0, layout.shards()});
  const auto budget = double(study.server.kept_disk);
  return fmt::format(
      "Every run's wet values are stored (keep_values) for {}. That is {} of each run, and with {} "
      "runs, {} in each replica. Each rank needs up to {} for them, or more if its part of the "
      "mesh is wetter than the rest. The study waits once a rank {}.",
      fmt::join(fields, ", "), readable_bytes(run), study.runs.count,
      readable_bytes(run * study.runs.count), readable_bytes(kept_disk_needed(study, layout)),
      budget > 0 ? fmt::format("has used its server.kept_disk of {}", readable_bytes(budget))
                 : "has more than that, and a fifth of the disk's room is left, unless you set "
                   "server.kept_disk");
}

std::string keeping_advice(const Study& study) {
  const Layout layout = study.fresh_layout();
  const ShardRange all = {0, layout.shards()};
  const double runs = study.runs.count, whole = runs * double(layout.run_bytes(all));
  const double already = wet_bytes(study, layout, all);
  Study keeping = study;
  std::vector<std::string> costs;
  for (FieldSpec& field : keeping.fields) {
    if (field.steps > 1 || std::exchange(field.keep_values, true)) continue;
    const double bytes = runs * (wet_bytes(keeping, layout, all) - already);
    field.keep_values = false;
    if (bytes <= std::max(kBytesWorthAWarning, kShareWorthKeeping * whole))
      costs.push_back(fmt::format("{} ({})", field.name, readable_bytes(bytes)));
  }
  if (costs.empty()) return "";
  return fmt::format(
      "Recommended: keep_values = true for {}. Each size is the disk that its {} runs would take "
      "in each replica, by the assumptions of this plan. A kept field can be asked for new gauges, "
      "thresholds, "
      "expressions, totals and conditions at any time, and can leave out a bad run. That cannot "
      "be turned on once the study has begun.",
      fmt::join(costs, ", "), study.runs.count);
}

std::string kept_disk_warning(const Study& study) {
  const auto budget = double(study.server.kept_disk);
  if (std::ranges::none_of(study.fields, &Field::keep_values)) return "";
  const Layout layout = study.fresh_layout();
  if (budget == 0) {
    const double all = wet_bytes(study, layout, {0, layout.shards()}) * study.runs.count;
    if (all <= kBytesWorthAWarning) return "";
    return fmt::format(
        "warning: keep_values may store {} in each replica, and only a full disk will stop it "
        "short of that.\n  "
        "Set server.kept_disk, as `quorra plan` suggests, or keep a smaller field, such as a "
        "peak.\n",
        readable_bytes(all));
  }
  const double needed = kept_disk_needed(study, layout);
  if (needed <= budget) return "";
  return fmt::format(
      "warning: each rank's kept values may take {}, and the study will wait once they reach "
      "server.kept_disk, which is {}.\n  Raise it, or give the fields' wet_share if it is lower.\n",
      readable_bytes(needed), readable_bytes(budget));
}

}  // namespace quorra::study
