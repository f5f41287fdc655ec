#include <fmt/core.h>

#include "api/service/layers.h"
#include "api/service/routes.h"
#include "api/service/sensitivity.h"
#include "platform/http/framing.h"
#include "study/dry_value.h"
#include "study/read_grain.h"

namespace quorra::api {
namespace {

// Small enough to spread a map over a rank's threads, and to let other viewers in between.
constexpr size_t kPartBytes = 4 << 20;
// Every part of a long series reads its files' tables, which grow with the steps. So it has few.
constexpr size_t kUsualStepsInPart = 1024, kMostStepsInPart = 16 << 10, kPartsOfSeries = 8;
// A part may be so large if that saves a rank from reading the same bytes again.
constexpr size_t kLargestPartBytes = 32 << 20;
// A kept field's maps take a pass over every run's values. So many take about a second.
constexpr size_t kMostKeptValuesInPart = 64 << 20;
constexpr size_t kMostJsonValues = 1'000'000;
constexpr size_t kBytesPerJsonValue = 80;  // the value, its node and its text
constexpr size_t kBytesPerListedNumber = 12;

// Evenly spaced rows of cells in one shard.
struct Patch {
  ShardId shard;
  Range row;        // the first
  size_t position;  // of its first cell, among those selected
  uint32_t rows = 1;
  uint64_t pitch = 0;

  uint64_t cells() const { return rows * row.count; }
  // Takes in the next row of the selection, if that fits the pattern.
  bool absorb(const Patch& next) {
    const uint64_t distance = next.row.first - row.first;
    if (next.shard != shard || next.row.count != row.count ||
        (rows > 1 && distance != rows * pitch))
      return false;
    pitch = distance / rows++;
    return true;
  }
};

class MapQuery final : public Query {
 public:
  MapQuery(const StudyInfo& study_info, const Call& call)
      : study_info_(study_info),
        layout_(study_info.layout),
        field_(study_info.field_named(call.argument)),
        width_(estimator::value_bytes(layout_.fields[field_].precision)),
        selection_(parse_selection(study_info, layout_.fields[field_], call)),
        scenario_(layout_.scenarios, call),
        choice_(layout_.fields[field_], call),
        with_manifest_(wants_whole_manifest(call)),
        as_json_(
            parse_choice(call.text("format").value_or("binary"), "format", {"binary", "json"})) {
    if (!scenario_.compares()) return;
    if (needs(estimator::Option::kSensitivity))
      throw http::Error(400, "a change has no sensitivity. Leave out `compare_with`.");
    if (needs(estimator::Option::kKeptValues))
      throw http::Error(400, "a change has no min_run or max_run. Leave out `compare_with`.");
    scenario_.require_pairs(study_info.latest()->design);
  }

  std::string content_type() const override {
    return as_json_ ? Query::content_type() : http::kFramedType;
  }

  bool holds_states() const override { return !layout_.fields[field_].error; }

  size_t memory(const Snapshot& snapshot) const override {
    // An empty list takes room too.
    const uint64_t cells = std::max<uint64_t>(selection_.cells(), 1);
    const double values = 1.0 * selection_.layers() * selection_.steps.size() * cells;
    const size_t most = as_json_ ? kMostJsonValues : kMostAnswerBytes / width_;
    if (values > most) {
      throw http::Error(413, fmt::format("that is {:.0f} values, and one answer holds {}. Ask for "
                                         "fewer steps or cells at a time, or use `quorra export`.",
                                         values, most));
    }
    return static_cast<size_t>(values) * (as_json_ ? kBytesPerJsonValue : width_) +
           (snapshot.manifest.size() + selection_.steps.size()) * kBytesPerListedNumber;
  }

  std::vector<wire::Read> plan(const Snapshot& snapshot) override {
    const size_t steps = selection_.steps.size();
    snapshot_ = &snapshot;
    header_ = snapshot.describe(layout_, {layout_.fields[field_].name});
    header_.update(
        {{"field", layout_.fields[field_].name},
         {"dtype", estimator::name_of(layout_.fields[field_].precision)},
         {"statistics", selection_.statistic_names},
         {"planes", selection_.plane_names},
         {"steps", selection_.steps},
         {"shape",
          {selection_.statistics.size(), selection_.planes.size(), steps, selection_.cells()}}});
    if (needs(estimator::Option::kRates)) require_rates(snapshot, layout_.fields[field_]);
    scenario_.describe(snapshot, with_manifest_, header_);
    const std::optional<RunWeights> weights = choice_.at(snapshot, scenario_, header_);
    // A binned field's histograms have each scenario's maps, as good as its kept codes would give.
    const bool has_histograms = weights && layout_.fields[field_].error && !weights->set &&
                                snapshot.weights->withdrawn.empty() && !scenario_.compares();
    if (weights && !has_histograms) weighting_ = weights->weighting();
    // Only the reader of weighted maps knows which run has which value.
    if (!weighting_ && needs(estimator::Option::kKeptValues))
      weighting_ = weigh(*snapshot.weights, {}, snapshot.manifest, scenario_).weighting();
    if (weights && weights->set && std::ranges::any_of(selection_.planes, estimator::is_confidence))
      header_["confidence_warning"] = study::confidence_warning(*snapshot.weights);
    layers_ =
        plan_layers(selection_, snapshot, scenario_, field_, study_info_.study.design, weights);
    if (std::ranges::any_of(selection_.planes, estimator::is_confidence)) {
      header_["equal_runs"] = {{"counted", layers_.runs.counted},
                               {"uncounted", layers_.runs.uncounted}};
    }
    if (needs(estimator::Option::kSensitivity)) {
      Sensitivity sensitivity = sensitivity_at(study_info_, field_, snapshot, scenario_, weights);
      if (!layers_.questions.empty()) {
        layers_.questions.front().map.regression = std::move(sensitivity.regression);
      }
      header_["sensitivity_warnings"] = sensitivity.warnings;
    }
    const Bytes head =
        as_json_ ? Bytes() : http::frame_text(snapshot.text_of(header_, with_manifest_));
    body_ =
        Buffer::allocate(head.size() + selection_.layers() * steps * selection_.cells() * width_);
    values_ = std::ranges::copy(head, body_.data()).out;

    size_parts(snapshot);
    // A later question then finds in memory whatever the first had to count.
    const std::vector<Patch> patches = cut_into_patches();
    std::vector<wire::Read> parts;
    for (const LayerPlan::Question& asked : layers_.questions) {
      for (const Patch& patch : patches) plan_patch(patch, asked, parts);
    }
    return parts;
  }

  void take(size_t part, size_t step_index, ByteView answer) override {
    const auto& [patch, first_step, layers] = targets_[part];
    const size_t bytes = patch.row.count * width_;
    if (answer.size() != patch.rows * layers.size() * bytes)
      throw CorruptData("a map has the wrong size");
    const std::byte* from = answer.data();
    for (size_t row = 0; row < patch.rows; ++row) {
      for (const size_t layer : layers) {
        const size_t map = layer * selection_.steps.size() + first_step + step_index;
        std::byte* to =
            values_ + (map * selection_.cells() + patch.position) * width_ + row * bytes;
        std::memcpy(to, std::exchange(from, from + bytes), bytes);
        show(layer, {to, bytes});
      }
    }
  }

  Buffer finish() override {
    for (const auto& [layer, value] : layers_.constants) fill(layer, value);
    if (!as_json_) return body_;
    const std::byte* next = values_;
    header_["values"] = nest(header_["shape"].get<std::vector<size_t>>(), next);
    return Buffer::copy_of(bytes_of(snapshot_->text_of(header_, with_manifest_)));
  }

 private:
  // Where a part's answer goes.
  struct Target {
    Patch patch;
    size_t first_step;
    std::span<const size_t> layers;
  };

  bool needs(estimator::Option option) const {
    return std::ranges::any_of(selection_.statistics,
                               [&](const auto& one) { return about(one.kind).needs == option; });
  }

  size_t cell_bytes() const { return selection_.layers() * width_; }

  void show(size_t layer, MutableBytes values) const {
    const size_t planes = selection_.planes.size();
    if (scenario_.compares()) return;
    show_layer(absence_, selection_.statistics[layer / planes], selection_.planes[layer % planes],
               values);
  }

  void fill(size_t layer, double value) {
    const size_t count = selection_.steps.size() * selection_.cells();
    const Bytes bytes = width_ == sizeof(float) ? encode(static_cast<float>(value)) : encode(value);
    for (size_t series = 0; series < count; ++series)
      std::ranges::copy(bytes, values_ + (layer * count + series) * width_);
  }

  void size_parts(const Snapshot& snapshot) {
    size_t together = 1;  // the most steps that are asked for in a row, and are stored together
    for (size_t first = 0; first < selection_.steps.size(); first = end_of_group(first))
      together = std::max(together, end_of_group(first) - first);
    series_in_part_ = std::clamp(grain_.cells * together, kPartBytes / cell_bytes(),
                                 kLargestPartBytes / cell_bytes());
    const study::Field& field = layout_.fields[field_];
    if (field.keep_values && (weighting_ || !field.error)) {
      series_in_part_ =
          std::min(series_in_part_, kMostKeptValuesInPart / (snapshot.manifest.size() + 1));
    }
    cells_in_part_ = series_in_part_ / together + 1;
  }

  // Of the selected steps that are stored together with this one of them.
  size_t end_of_group(size_t first) const {
    const std::vector<uint32_t>& steps = selection_.steps;
    size_t end = first + 1;
    while (end < std::min<size_t>(steps.size(), first + grain_.steps) &&
           steps[end] / grain_.steps == steps[first] / grain_.steps)
      ++end;
    return end;
  }

  std::vector<Patch> cut_into_patches() const {
    const uint64_t most = cells_in_part_;
    std::vector<Patch> patches;
    size_t position = 0;
    for (const Range& row : selection_.rows) {
      for (uint64_t done = 0, cells; done < row.count; done += cells, position += cells) {
        const uint64_t first = row.at(done);
        const ShardId shard = layout_.place_of(field_).shard_of(first);
        const uint64_t in_shard =
            (layout_.place_of(field_).first_cell(shard + 1) - first - 1) / row.stride + 1;
        cells = std::min({in_shard, row.count - done, most});
        const Patch patch = {shard, {first, cells, row.stride}, position};
        if (patches.empty() || patches.back().cells() >= most || !patches.back().absorb(patch)) {
          patches.push_back(patch);
        }
      }
    }
    return patches;
  }

  void plan_patch(const Patch& patch, const LayerPlan::Question& asked,
                  std::vector<wire::Read>& parts) {
    const Range& row = patch.row;
    estimator::MapQuestion question = asked.map;
    question.first_cell = row.first;
    question.end_cell = row.at(row.count - 1) + 1;
    question.stride = static_cast<uint32_t>(row.stride);
    const size_t most = std::clamp(selection_.steps.size() / kPartsOfSeries + grain_.steps,
                                   kUsualStepsInPart, kMostStepsInPart);
    const size_t at_once = std::clamp<size_t>(series_in_part_ / patch.cells(), 1, most);
    for (size_t step = 0, end = 0; step < selection_.steps.size(); step = end) {
      end = end_of_group(step);
      while (end < selection_.steps.size() && end_of_group(end) - step <= at_once)
        end = end_of_group(end);
      const auto steps = selection_.steps.begin();
      parts.push_back({.shard = patch.shard,
                       .field = field_,
                       .steps = {steps + step, steps + end},
                       .question = question,
                       .rows = patch.rows,
                       .row_pitch = patch.pitch,
                       .weighting = weighting_,
                       .scenario = scenario_.index()});
      targets_.push_back({patch, step, asked.layers});
    }
  }

  Json nest(std::span<const size_t> shape, const std::byte*& next) const {
    if (shape.empty()) {
      Decoder value({std::exchange(next, next + width_), width_});
      const double number = width_ == sizeof(float) ? value.next<float>() : value.next<double>();
      return layout_.fields[field_].never ? value_json(number) : Json(number);
    }
    Json list = Json::array();
    while (list.size() < shape[0]) list.push_back(nest(shape.subspan(1), next));
    return list;
  }

  const StudyInfo& study_info_;
  const study::Layout& layout_;
  const uint32_t field_;
  const study::Absence absence_{layout_, layout_.fields[field_]};
  const study::ReadGrain grain_ = study::read_grain(layout_.fields[field_]);
  const size_t width_;
  const Selection selection_;
  const ScenarioChoice scenario_;
  const WeightChoice choice_;
  const bool with_manifest_;
  const bool as_json_;
  const Snapshot* snapshot_ = nullptr;
  Json header_;
  Buffer body_;
  std::byte* values_ = nullptr;
  LayerPlan layers_;
  std::optional<estimator::Weighting> weighting_;
  size_t series_in_part_ = 0, cells_in_part_ = 0;
  std::vector<Target> targets_;  // of each part
};

}  // namespace

std::unique_ptr<Query> map_query(const StudyInfo& study_info, const Call& call) {
  return std::make_unique<MapQuery>(study_info, call);
}

}  // namespace quorra::api
