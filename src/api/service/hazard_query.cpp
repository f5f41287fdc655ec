// The hazard curve of one cell at one step.
#include "api/service/routes.h"
#include "api/service/weights.h"
#include "study/dry_value.h"

namespace quorra::api {
namespace {

constexpr size_t kBytesPerRun = 200;

class HazardQuery final : public Query {
 public:
  HazardQuery(const StudyInfo& study_info, const Call& call)
      : layout_(study_info.layout),
        index_(study_info.field_named(call.argument)),
        field_(study_info.layout.fields[index_]),
        place_(study_info.layout.place_of(index_)),
        absence_(study_info.layout, field_),
        scenario_(study_info.layout.scenarios, call),
        choice_(field_, call),
        cell_(parse_whole(call.text("cell").value_or(""), "cell", place_.cells - 1)),
        step_(parse_whole(call.text("step").value_or(field_.steps > 1 ? "" : "0"), "step",
                          field_.steps - 1)),
        with_manifest_(wants_whole_manifest(call)) {}

  size_t memory(const Snapshot& snapshot) const override {
    return snapshot.manifest.size() * kBytesPerRun;
  }

  std::vector<wire::Read> plan(const Snapshot& snapshot) override {
    require_rates(snapshot, field_);
    snapshot_ = &snapshot;
    answer_ = snapshot.describe(layout_, {field_.name});
    scenario_.describe(snapshot, with_manifest_, answer_);
    rates_ = choice_.at(snapshot, scenario_, answer_).value().counted;
    if (rates_.empty()) return {};
    return {{.shard = place_.shard_of(cell_),
             .field = index_,
             .steps = {step_},
             .values = wire::KeptRange{0, uint32_t(rates_.size()), cell_, 1}}};
  }

  void take(size_t, size_t, ByteView answer) override {
    const size_t width = value_bytes(field_.precision);
    if (answer.size() != rates_.size() * width) throw CorruptData("a cell's values lack runs");
    Decoder values(answer);
    points_.clear();
    for (const double rate : rates_) {
      const double value = width == sizeof(float) ? values.next<float>() : values.next<double>();
      if (std::isnan(value)) throw CorruptData("a kept value is no number");
      if (rate > 0) points_.emplace_back(absence_.shown(value), rate);
    }
  }

  Buffer finish() override {
    std::ranges::sort(points_, std::greater());
    if (std::ranges::count(snapshot_->weights->low_is_worse, field_.name))
      std::ranges::reverse(points_);
    std::ranges::stable_partition(points_,
                                  [this](auto point) { return point.first != absence_.mark; });
    Json levels = Json::array(), rates = Json::array();
    long double reached = 0;
    for (size_t i = 0; i < points_.size(); ++i) {
      reached += points_[i].second;
      if (i + 1 < points_.size() && points_[i + 1].first == points_[i].first) continue;
      levels.push_back(value_json(points_[i].first));
      rates.push_back(double(reached));
    }
    answer_.update({{"field", field_.name},
                    {"cell", cell_},
                    {"step", step_},
                    {"levels", std::move(levels)},
                    {"rates", std::move(rates)}});
    return Buffer::copy_of(bytes_of(snapshot_->text_of(answer_, with_manifest_)));
  }

 private:
  const study::Layout& layout_;
  const uint32_t index_;
  const study::Field& field_;
  const study::Place& place_;
  const study::Absence absence_;
  const ScenarioChoice scenario_;
  const WeightChoice choice_;
  const uint64_t cell_;
  const uint32_t step_;
  const bool with_manifest_;
  const Snapshot* snapshot_ = nullptr;
  std::vector<double> rates_;                      // by place in the manifest
  std::vector<std::pair<double, double>> points_;  // each run's value and rate
  Json answer_;
};

}  // namespace

std::unique_ptr<Query> hazard_query(const StudyInfo& study_info, const Call& call) {
  return std::make_unique<HazardQuery>(study_info, call);
}

}  // namespace quorra::api
