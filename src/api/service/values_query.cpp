#include <fmt/core.h>

#include "api/service/routes.h"
#include "api/service/scenarios.h"
#include "api/service/selection.h"
#include "api/service/weights.h"
#include "platform/http/framing.h"
#include "study/dry_value.h"
#include "study/kept_windows.h"

namespace quorra::api {
namespace {

// Of a rank's disk, where a run's values are read whole, however few of them are wanted.
constexpr uint64_t kPartBytes = 8 << 20;
constexpr size_t kBytesPerListedNumber = 12;

class ValuesQuery final : public Query {
 public:
  ValuesQuery(const StudyInfo& study_info, const Call& call)
      : layout_(study_info.layout),
        index_(study_info.field_named(call.argument)),
        field_(layout_.fields[index_]),
        width_(value_bytes(field_.precision)),
        selection_(parse_selection(study_info, field_, call)),
        cells_(selection_.cells()),
        runs_text_(call.text("runs")) {
    if (field_.keep_values) return;
    if (cells_ == 1 && std::ranges::binary_search(field_.gauges, selection_.rows[0].first)) return;
    throw http::Error(404, fmt::format("{} does not keep its values. Only its gauges do: ask for "
                                       "one of those, or see keep_values in the study file.",
                                       field_.name));
  }

  std::string content_type() const override { return http::kFramedType; }

  size_t memory(const Snapshot& snapshot) const override {
    const uint64_t runs = runs_in(snapshot).count, steps = selection_.steps.size();
    const double bytes = 1.0 * runs * steps * cells_ * width_;
    if (bytes > kMostAnswerBytes) {
      throw http::Error(413, "that is too much for one answer. Ask for fewer runs or cells.");
    }
    return static_cast<size_t>(bytes) + (runs + steps) * kBytesPerListedNumber;
  }

  std::vector<wire::Read> plan(const Snapshot& snapshot) override {
    const Range runs = runs_in(snapshot);
    const size_t steps = selection_.steps.size();
    const auto ids = snapshot.manifest.subspan(runs.first, runs.count);
    Json header = snapshot.describe(layout_, {field_.name});
    header.update({{"field", field_.name},
                   {"dtype", estimator::name_of(field_.precision)},
                   {"run_ids", std::vector(ids.begin(), ids.end())},
                   {"steps", selection_.steps},
                   {"shape", {runs.count, steps, cells_}}});
    add_run_scenario(layout_.scenarios, ids, header);
    const Bytes head = http::frame_header(header);
    body_ = Buffer::allocate(head.size() + runs.count * steps * cells_ * width_);
    values_ = std::ranges::copy(head, body_.data()).out;
    withdrawn_ = withdrawn_places(*snapshot.weights, field_, ids);

    if (!field_.keep_values) return plan_for_gauge(runs, snapshot.manifest);
    std::vector<wire::Read> parts;
    for (size_t row = 0; row < selection_.rows.size() && steps > 0; ++row)
      plan_row(selection_.rows[row], row * selection_.rows[row].count, runs, parts);
    return parts;
  }

  void take(size_t part, size_t step_index, ByteView answer) override {
    if (!field_.keep_values)
      return take_from_gauge(gauge_.parts[part].first, gauge_.parts[part].second + step_index,
                             answer);
    const auto& [range, first_run, position] = targets_[part];
    const size_t bytes = range.cells * width_;
    if (answer.size() != range.runs * bytes) throw CorruptData("kept values have the wrong size");
    for (size_t run = 0; run < range.runs; ++run) {
      const size_t row = (first_run + run) * selection_.steps.size() + step_index;
      std::byte* to = values_ + (row * cells_ + position) * width_;
      std::memcpy(to, &answer[run * bytes], bytes);
      absence_.show({to, bytes});
    }
  }

  // Whatever a reader works out from the values must lack the runs that the maps lack.
  Buffer finish() override {
    const size_t run_bytes = selection_.steps.size() * cells_ * width_;
    for (const size_t run : withdrawn_) {
      for (size_t at = 0; at < run_bytes; at += width_) put(NAN, values_ + run * run_bytes + at);
    }
    return body_;
  }

 private:
  // Where a part's answer goes, among the runs and the cells that were asked for.
  struct Target {
    wire::KeptRange range;
    uint64_t first_run;
    uint64_t position;
  };

  // `position` is that of the row's first cell, among those that were asked for.
  void plan_row(Range row, uint64_t position, Range runs, std::vector<wire::Read>& parts) {
    const study::Place& place = layout_.place_of(index_);
    for (uint64_t done = 0, cells; done < row.count; done += cells) {
      const uint64_t first = row.at(done);
      const ShardId shard = place.shard_of(first);
      cells =
          std::min(row.count - done, (place.first_cell(shard + 1) - first - 1) / row.stride + 1);
      const uint64_t spanned = (cells - 1) * row.stride + study::kWindowSeries;
      const uint64_t at_once = kPartBytes / std::min(spanned * selection_.steps.size() * width_,
                                                     layout_.kept_bytes({shard, shard + 1})) +
                               1;
      for (uint64_t run = 0; run < runs.count; run += at_once) {
        const wire::KeptRange range{uint32_t(runs.at(run)),
                                    uint32_t(std::min(at_once, runs.count - run)), first,
                                    uint32_t(cells), uint32_t(row.stride)};
        parts.push_back(
            {.shard = shard, .field = index_, .steps = selection_.steps, .values = range});
        targets_.push_back({range, run, position + done});
      }
    }
  }

  // A gauge's values are in its estimator, which gives those of all a scenario's runs.
  std::vector<wire::Read> plan_for_gauge(Range runs, std::span<const RunId> manifest) {
    std::vector<wire::Read> parts;
    if (runs.count == 0) return parts;
    const uint64_t cell = selection_.rows[0].first;
    gauge_.runs = runs;
    gauge_.places.resize(layout_.scenarios.count());
    for (uint32_t place = 0; const RunId run : manifest)
      gauge_.places[layout_.scenarios.of(run)].push_back(place++);
    const size_t steps_in_part = kPartBytes / (manifest.size() * sizeof(double)) + 1;
    for (uint32_t scenario = 0; scenario < layout_.scenarios.count(); ++scenario) {
      for (size_t i = 0; i < selection_.steps.size(); ++i) {
        if (i % steps_in_part == 0) {
          gauge_.parts.emplace_back(scenario, i);
          parts.push_back({.shard = layout_.place_of(index_).shard_of(cell),
                           .field = index_,
                           .question = estimator::KeptQuestion{cell, cell + 1},
                           .scenario = scenario});
        }
        parts.back().steps.push_back(selection_.steps[i]);
      }
    }
    return parts;
  }

  void take_from_gauge(uint32_t scenario, size_t step_index, ByteView answer) {
    const auto kept = decode<std::vector<estimator::KeptSeries>>(answer);
    const std::vector<uint32_t>& places = gauge_.places[scenario];
    if (kept.size() != 1 || kept[0].values.size() != places.size())
      throw CorruptData("a gauge lacks runs");
    for (size_t i = 0; i < places.size(); ++i) {
      const uint64_t run = places[i] - gauge_.runs.first;
      if (places[i] < gauge_.runs.first || run >= gauge_.runs.count) continue;
      std::byte* to = values_ + (run * selection_.steps.size() + step_index) * width_;
      put(kept[0].values[i], to);
      absence_.show({to, width_});
    }
  }

  void put(double wide, std::byte* to) const {
    const auto narrow = static_cast<float>(wide);
    width_ == sizeof wide ? std::memcpy(to, &wide, sizeof wide)
                          : std::memcpy(to, &narrow, sizeof narrow);
  }

  Range runs_in(const Snapshot& snapshot) const {
    const size_t size = snapshot.manifest.size();
    const Range runs = runs_text_ ? parse_range(*runs_text_, "runs", size) : Range{0, size};
    if (runs.stride == 1 && runs.first + runs.count <= size && runs.first <= size) return runs;
    throw http::Error(400, "runs is a range of places in the manifest, first:end, with no stride.");
  }

  const study::Layout& layout_;
  const uint32_t index_;
  const study::Field& field_;
  const study::Absence absence_{layout_, field_};
  const size_t width_;
  const Selection selection_;
  const uint64_t cells_;
  const std::optional<std::string> runs_text_;
  Buffer body_;
  std::byte* values_ = nullptr;
  std::vector<Target> targets_;
  std::vector<uint32_t> withdrawn_;  // places among the runs that were asked for
  struct {
    Range runs;
    std::vector<std::vector<uint32_t>> places;       // in the manifest, by scenario
    std::vector<std::pair<uint32_t, size_t>> parts;  // each one's scenario and first step
  } gauge_;
};

}  // namespace

std::unique_ptr<Query> values_query(const StudyInfo& study_info, const Call& call) {
  return std::make_unique<ValuesQuery>(study_info, call);
}

}  // namespace quorra::api
