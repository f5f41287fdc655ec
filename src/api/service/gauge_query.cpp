#include <fmt/core.h>

#include "api/service/routes.h"
#include "api/service/selection.h"
#include "api/service/weights.h"
#include "estimator/accuracy.h"
#include "estimator/weighted_series.h"
#include "platform/http/text.h"
#include "study/dry_value.h"

namespace quorra::api {
namespace {

constexpr size_t kValuesInPart = 1 << 19;
constexpr size_t kBytesPerJsonValue = 80;

class GaugeQuery final : public Query {
 public:
  GaugeQuery(const StudyInfo& study_info, const Call& call)
      : layout_(study_info.layout),
        field_(study_info.field_named(call.argument)),
        cells_(layout_.fields[field_].gauges),
        steps_{0, layout_.fields[field_].steps},
        percentiles_(layout_.estimator.percentiles),
        scenario_(layout_.scenarios, call),
        choice_(layout_.fields[field_], call),
        with_values_(call.flag("values", false)),
        with_manifest_(wants_whole_manifest(call)) {
    if (const auto text = call.text("steps")) steps_ = parse_range(*text, "steps", steps_.count);
    if (const auto text = call.text("gauges"); text && !cells_.empty()) {
      const Range chosen = parse_range(*text, "gauges", cells_.size());
      for (size_t i = 0; i < chosen.count; ++i) cells_[i] = cells_[chosen.at(i)];
      cells_.resize(chosen.count);
    }
    if (const auto cell = call.number("cell", layout_.place_of(field_).cells - 1)) {
      if (!std::ranges::binary_search(cells_, *cell)) {
        throw http::Error(404, fmt::format("cell {} is not one of the study's gauges.", *cell));
      }
      cells_ = {*cell};
    }
    if (const auto list = call.text("percentiles")) {
      percentiles_.clear();
      for (const auto one : http::split(*list, ',')) percentiles_.push_back(parse_percentile(one));
    }
  }

  size_t memory(const Snapshot& snapshot) const override {
    const size_t bytes = cells_.size() * steps_.count *
                         (percentiles_.size() * kBytesPerJsonValue +
                          snapshot.manifest.size() * (with_values_ ? kBytesPerJsonValue : 8));
    if (bytes > kMostAnswerBytes) throw http::Error(413, "that is too much. Ask for one cell.");
    return bytes;
  }

  std::vector<wire::Read> plan(const Snapshot& snapshot) override {
    snapshot_ = &snapshot;
    answer_ = snapshot.describe(layout_, {layout_.fields[field_].name});
    values_.assign(cells_.size(), Series(steps_.count));
    scenario_.describe(snapshot, with_manifest_, answer_);
    const auto runs = scenario_.runs_in(snapshot);
    runs_ = runs.size();
    withdrawn_ = withdrawn_places(*snapshot.weights, layout_.fields[field_], runs);
    if (const std::optional<RunWeights> weights = choice_.at(snapshot, scenario_, answer_)) {
      std::vector<double> own;  // a state has only its own scenario's values
      for (size_t place = 0; place < snapshot.manifest.size(); ++place) {
        if (scenario_.has(snapshot.manifest[place])) own.push_back(weights->counted[place]);
      }
      weighted_.emplace(estimator::MapQuestion(), estimator::Weighting::of(own, weights->missing),
                        runs_);
    }
    std::vector<wire::Read> parts;
    for (size_t gauge = 0; gauge < cells_.size() && runs_ > 0; ++gauge) {
      const uint64_t cell = cells_[gauge];
      for (uint32_t step = 0; step < steps_.count; ++step) {
        if (step == 0 || parts.back().steps.size() * runs_ >= kValuesInPart) {
          targets_.emplace_back(gauge, step);
          parts.push_back({.shard = layout_.place_of(field_).shard_of(cell),
                           .field = field_,
                           .question = estimator::KeptQuestion{cell, cell + 1},
                           .scenario = scenario_.index()});
        }
        parts.back().steps.push_back(steps_.at(step));
      }
    }
    return parts;
  }

  void take(size_t part, size_t step_index, ByteView answer) override {
    auto kept = decode<std::vector<estimator::KeptSeries>>(answer);
    if (kept.size() != 1 || kept[0].values.size() != runs_) throw CorruptData("a gauge lacks runs");
    const auto [gauge, first_step] = targets_[part];
    values_[gauge][first_step + step_index] = std::move(kept[0].values);
  }

  Buffer finish() override {
    answer_.update({{"percentiles", percentiles_}, {"gauges", Json::array()}});
    for (size_t gauge = 0; gauge < cells_.size(); ++gauge) {
      Json one = {{"cell", cells_[gauge]}};
      for (std::vector<double>& values : values_[gauge]) {
        if (with_values_) {
          Json& row = one["values"].emplace_back(Json::array());
          for (const double value : values) row.push_back(shown(value));
          for (const uint32_t place : withdrawn_) row[place] = nullptr;
        }
        for (size_t i = 0; const double quantile : quantiles_of(values))
          one["quantiles"][i++].push_back(shown(quantile));
      }
      answer_["gauges"].push_back(std::move(one));
    }
    return Buffer::copy_of(bytes_of(snapshot_->text_of(answer_, with_manifest_)));
  }

 private:
  using Series = std::vector<std::vector<double>>;  // [step][run]
  using Weighted = estimator::WeightedSeries<double>;

  Json shown(double value) const { return value_json(absence_.shown(value)); }

  std::vector<double> quantiles_of(std::vector<double>& values) {
    std::vector<Weighted::Wet> all;
    for (uint32_t run = 0; weighted_ && run < values.size(); ++run) {
      if (weighted_->has_weight(run)) all.push_back({estimator::to_key(values[run]), run});
    }
    weighted_ ? weighted_->assign(all, 0) : void(std::ranges::sort(values));
    std::vector<double> quantiles;
    for (const double p : percentiles_) {
      quantiles.push_back(weighted_   ? weighted_->read({.argument = p})[0]
                          : runs_ > 0 ? estimator::exact_quantile(values, p)
                                      : NAN);
    }
    return quantiles;
  }

  const study::Layout& layout_;
  const uint32_t field_;
  const study::Absence absence_{layout_, layout_.fields[field_]};
  std::vector<uint64_t> cells_;
  Range steps_;
  std::vector<double> percentiles_;
  const ScenarioChoice scenario_;
  const WeightChoice choice_;
  const bool with_values_;
  const bool with_manifest_;
  const Snapshot* snapshot_ = nullptr;
  size_t runs_ = 0;
  std::vector<uint32_t> withdrawn_;  // places among those
  std::optional<Weighted> weighted_;
  std::vector<std::pair<size_t, uint32_t>> targets_;  // each part's gauge and first step
  std::vector<Series> values_;
  Json answer_;
};

}  // namespace

std::unique_ptr<Query> gauge_query(const StudyInfo& study_info, const Call& call) {
  return std::make_unique<GaugeQuery>(study_info, call);
}

}  // namespace quorra::api
