#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "api/service/routes.h"
#include "estimator/accuracy.h"
#include "estimator/binned/strip_codes.h"
#include "study/binned_spec.h"
#include "study/guarantee.h"
#include "study/statement.h"

namespace quorra::api {
namespace {

constexpr uint64_t kSeriesInPart = 1 << 18;
// Each sampled series of a binned field takes a read of every record in its shard's log. So only
// about so many are measured: for a verdict, and for a glance with a stride.
constexpr double kSeriesForVerdict = 2048, kSeriesForGlance = 256;
constexpr double kMostSlabsExamined = 8192;  // of one field, as in a long series of few cells

Json summary_json(const estimator::AccuracySummary& summary) {
  Json percentiles = Json::array();
  for (const estimator::PercentileAccuracy& one : summary.percentiles) {
    const auto& [percentile, bound, measured, at_resolution, outside, worst, of_allowed,
                 worst_in_units] = one;
    // Where every series is counted apart, 0 would read as a perfect bound.
    const bool none_left = bound.count == 0 && at_resolution > 0;
    percentiles.push_back(
        {{"percentile", percentile},
         {"bound",
          {{"worst", none_left ? Json() : Json(bound.worst)},
           {"mean", none_left ? Json() : Json(bound.mean())}}},
         {"worst_cell", worst.cell},
         {"worst_step", worst.step},
         {"outside", outside},
         {"at_resolution", at_resolution},
         {"measured",
          {{"worst", measured.worst}, {"mean", measured.mean()}, {"series", measured.count}}}});
  }
  return {{"guaranteed", summary.guaranteed},
          {"series", summary.series},
          {"unresolved_series", summary.unresolved_series},
          {"overflowed_series", summary.overflowed_series},
          {"broken_intervals", summary.broken_intervals},
          {"percentiles", percentiles}};
}

// Its ranks are left out, since they can be far off where the runs differ by less than its error.
Json summary_in_units(const estimator::AccuracySummary& summary, estimator::ErrorInUnits error,
                      const std::string& units) {
  Json json = summary_json(summary);
  json.update(
      {{"absolute_error", error.absolute}, {"relative_error", error.relative}, {"units", units}});
  for (size_t i = 0; const estimator::PercentileAccuracy& one : summary.percentiles) {
    json["percentiles"][i++].update(
        {{"bound", {{"worst", nullptr}, {"mean", nullptr}}},
         {"measured", {{"worst", nullptr}, {"mean", nullptr}, {"series", one.of_allowed.count}}},
         {"measured_in_units",
          {{"worst", one.worst_in_units},
           {"worst_share", one.of_allowed.worst},
           {"mean_share", one.of_allowed.mean()}}}});
  }
  return json;
}

void leave_out_ranks(estimator::AccuracySummary& summary) {
  summary.unresolved_series = 0;
  for (estimator::PercentileAccuracy& one : summary.percentiles) {
    one = {.percentile = one.percentile,
           .outside = one.outside,
           .of_allowed = one.of_allowed,
           .worst_in_units = one.worst_in_units};
  }
}

void add_warnings(const std::string& field, const estimator::AccuracySummary& summary,
                  Json& warnings) {
  if (!summary.guaranteed) {
    warnings.push_back(fmt::format(
        "{} uses the compact estimator, which has no guarantee: its bounds are only the extremes.",
        field));
  }
  uint64_t at_resolution = 0;
  for (const estimator::PercentileAccuracy& one : summary.percentiles)
    at_resolution += one.at_resolution;
  if (at_resolution > 0) {
    warnings.push_back(fmt::format(
        "{} of the {} percentiles of {} examined are at float32's resolution. Each is known to "
        "about seven digits, but its rank is not, because several runs were rounded to that same "
        "value. They are left out of the worst and typical bounds. If the runs differ in later "
        "digits that matter, give the field precision = \"float64\" in the next study.",
        at_resolution, summary.series * summary.percentiles.size(), field));
  }
  if (summary.unresolved_series > 0) {
    warnings.push_back(fmt::format(
        "{} varies too little for float32 in {} of the {} series examined. Their bounds and "
        "errors are ranks among the rounded values. To tell the runs apart, give the field "
        "precision = \"float64\" in the next study.",
        field, summary.unresolved_series, summary.series));
  }
  if (summary.broken_intervals > 0) {
    warnings.push_back(fmt::format(
        "{} intervals of {} miss the exact quantile. This is a bug in Quorra: please report it.",
        summary.broken_intervals, field));
  }
}

// The ranks examine a field's estimator, from memory. A kept field's maps have none of its errors.
void leave_out_errors(estimator::AccuracySummary& summary) {
  summary.guaranteed = true;
  for (estimator::PercentileAccuracy& one : summary.percentiles)
    one = {one.percentile, {one.bound.count}, {one.measured.count}, one.at_resolution};
}

class AccuracyQuery final : public Query {
 public:
  AccuracyQuery(const StudyInfo& study_info, const Call& call)
      : study_(study_info.latest()),
        layout_(study_info.layout),
        stride_(call.number("stride", UINT32_MAX).value_or(1)),
        only_step_(call.number("step", UINT32_MAX)),
        summaries_(layout_.fields.size()) {
    if (stride_ == 0) throw http::Error(400, "a stride of 0 examines nothing. Use 1 or more.");
    const uint32_t steps = std::ranges::max(layout_.fields, {}, &study::Field::steps).steps;
    if (only_step_ >= steps) {
      throw http::Error(400, fmt::format("there is no step {}. Choose one from 0 to {}.",
                                         *only_step_, steps - 1));
    }
  }

  size_t memory(const Snapshot&) const override {
    return size_t{layout_.shards()} * layout_.slabs() * layout_.scenarios.count() *
           sizeof(uint32_t);
  }

  std::vector<wire::Read> plan(const Snapshot& snapshot) override {
    report_ = snapshot.describe(layout_);
    weights_statement_ = weights_statement(*snapshot.weights, layout_.fields);
    std::vector<wire::Read> parts;
    std::vector<double> shares;
    for (uint32_t field = 0; field < layout_.fields.size(); ++field)
      shares.push_back(share_of_slabs(field));
    for (ShardId shard = 0; shard < layout_.shards(); ++shard) {
      for (SlabIndex slab = 0; slab < layout_.slabs(); ++slab) {
        const auto [first_cell, cells, step, layers] = layout_.slab(shard, slab);
        const uint32_t field = layout_.field_of(slab);
        const double scattered = std::fmod(
            (double(shard) * layout_.fields[field].steps + step) * std::numbers::phi, 1.0);
        if (cells == 0 || scattered >= shares[field] || is_passed_over(field, step)) continue;
        const uint64_t series = cells / stride_ + estimator::kTileCells;
        if (parts.empty() || parts.back().shard != shard || parts.back().field != field ||
            parts.back().steps.size() * series >= kSeriesInPart) {
          fields_.push_back(field);
          // Only a field's sample can show its error in units, so its other series are not read.
          const estimator::AccuracyQuestion question = {
              error_in_units(fields_.back()) ? UINT32_MAX : stride_,
              snapshot.rounded_fields.contains(fields_.back())};
          parts.push_back({.shard = shard, .field = fields_.back(), .question = question});
        }
        parts.back().steps.push_back(step);
      }
    }
    for (size_t part = fields_.size(); part < fields_.size() * layout_.scenarios.count(); ++part)
      parts.emplace_back(parts[part % fields_.size()]).scenario = part / fields_.size();
    return parts;
  }

  void take(size_t part, size_t, ByteView answer) override {
    summaries_[fields_[part % fields_.size()]].merge(decode<estimator::AccuracySummary>(answer));
  }

  Buffer finish() override {
    report_.update({{"stride", stride_}, {"warnings", Json::array()}});
    if (report_.contains("warning")) report_["warnings"].push_back(report_["warning"]);
    for (size_t field = 0; field < summaries_.size(); ++field) {
      const std::string& name = layout_.fields[field].name;
      if (layout_.fields[field].keep_values && !error_in_units(field))
        leave_out_errors(summaries_[field]);
      if (const auto error = error_in_units(field)) {
        leave_out_ranks(summaries_[field]);
        report_["fields"][name] =
            summary_in_units(summaries_[field], *error, study_->fields[field].units);
      } else {
        report_["fields"][name] = summary_json(summaries_[field]);
      }
      add_warnings(name, summaries_[field], report_["warnings"]);
    }
    add_verdict();
    return json_body(report_);
  }

 private:
  std::optional<estimator::ErrorInUnits> error_in_units(size_t field) const {
    return study::guarantee_of(layout_, layout_.fields[field]).in_units;
  }

  // A field with an error in units has too few sampled series at one step.
  bool is_passed_over(uint32_t field, uint32_t step) const {
    return only_step_ && step != only_step_ && layout_.fields[field].steps > 1 &&
           !error_in_units(field);
  }

  // Those that are examined.
  double share_of_slabs(uint32_t index) const {
    if (!error_in_units(index)) return 1;
    const study::Field& field = layout_.fields[index];
    const uint64_t period =
        estimator::binned::kept_cells_of(study::binned_spec(layout_, field)).period();
    const double sampled = double(layout_.place_of(index).cells) * field.steps / double(period);
    const double slabs = double(layout_.shards()) * field.steps;
    return std::min((stride_ == 1 ? kSeriesForVerdict : kSeriesForGlance) / sampled,
                    kMostSlabsExamined / slabs);
  }

  // Empty if no such field has a sampled series.
  std::string verdict_in_units() const {
    estimator::ErrorTally all;
    for (const estimator::AccuracySummary& summary : summaries_) {
      for (const estimator::PercentileAccuracy& one : summary.percentiles)
        all.merge(one.of_allowed);
    }
    if (all.count == 0) return "";
    return fmt::format(
        "In the fields with an absolute_error, {} percentiles were compared with the exact ones, "
        "and the worst was off by {:.0f}% of its stated error.",
        all.count, std::ceil(100 * all.worst));
  }

  // Of all fields, for each percentile.
  std::string worst_cells() const {
    std::vector<std::string> each;
    for (size_t i = 0; const double percentile : layout_.estimator.percentiles) {
      double worst = 0;
      std::string place;
      for (size_t field = 0; field < summaries_.size(); ++field) {
        if (i >= summaries_[field].percentiles.size()) continue;
        const estimator::PercentileAccuracy& one = summaries_[field].percentiles[i];
        if (one.bound.worst <= worst) continue;
        worst = one.bound.worst;
        place = fmt::format(" ({}, cell {}, step {})", layout_.fields[field].name, one.worst.cell,
                            one.worst.step);
      }
      each.push_back(
          fmt::format("{:.3g} at p{:g}{}", study::rounded_up(100 * worst, 3), percentile, place));
      ++i;
    }
    return fmt::format(" The worst cells are certified to within, in percentile points: {}.",
                       fmt::join(each, ", "));
  }

  // A sample of the cells can vouch for no others, so it gets no verdict.
  void add_verdict() {
    uint64_t outside = 0;
    for (const estimator::AccuracySummary& summary : summaries_) {
      for (const estimator::PercentileAccuracy& one : summary.percentiles) outside += one.outside;
    }
    const uint32_t runs = report_["runs"].get<uint32_t>() / layout_.scenarios.count();
    std::string statement = study::error_statement(*study_, layout_, runs), verdict;
    if (layout_.scenarios.count() > 1)
      statement += " That holds for each scenario's runs by themselves.";
    if (!weights_statement_.empty()) statement += " " + weights_statement_;
    const std::optional<study::Guarantee> in_rank = study::guarantee_in_rank(layout_);
    const bool is_stated_in_rank = in_rank && in_rank->is_chosen();
    const std::string worst = in_rank && stride_ == 1 && report_["runs"] > 0 ? worst_cells() : "";
    if (!is_stated_in_rank && study::has_rank_errors(layout_)) statement += worst;
    if (outside > 0) {
      verdict = fmt::format(
          "{} percentiles of cells and steps are outside the stated error. This is a bug in "
          "Quorra: please report it.{}",
          outside, is_stated_in_rank ? worst : "");
    } else if (stride_ == 1) {
      verdict = verdict_in_units();
      if (is_stated_in_rank) {
        verdict += verdict.empty() ? "Every cell is within the stated error."
                                   : " Every cell of the other fields is within the stated error.";
        verdict += worst;
      }
    }
    report_.update({{"statement", statement}, {"verdict", verdict}, {"outside", outside}});
  }

  const std::shared_ptr<const study::Study> study_;
  const study::Layout& layout_;
  const uint32_t stride_;
  const std::optional<uint64_t> only_step_;
  std::vector<estimator::AccuracySummary> summaries_;
  std::vector<uint32_t> fields_;  // of each of a scenario's parts
  std::string weights_statement_;
  Json report_;
};

}  // namespace

std::unique_ptr<Query> accuracy_query(const StudyInfo& study_info, const Call& call) {
  return std::make_unique<AccuracyQuery>(study_info, call);
}

}  // namespace quorra::api
