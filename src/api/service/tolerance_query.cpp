#include <fmt/format.h>

#include "api/service/routes.h"
#include "estimator/accuracy.h"
#include "study/statement.h"

namespace quorra::api {
namespace {

constexpr size_t kMostStepsInPart = 1024;

class ToleranceQuery final : public Query {
 public:
  explicit ToleranceQuery(const StudyInfo& study_info)
      : layout_(study_info.layout), percentiles_(layout_.estimator.percentiles) {
    for (const auto now = study_info.latest(); const study::FieldSpec& field : now->fields) {
      if (!field.tolerance) continue;
      judged_.push_back({study_info.field_named(field.name), *field.tolerance, field.units,
                         std::vector<std::vector<double>>(percentiles_.size())});
    }
  }

  std::string premises() const override {
    std::string text;
    for (const Judged& field : judged_) text += fmt::format("{} {},", field.tolerance, field.units);
    return text;
  }

  size_t memory(const Snapshot&) const override {
    return size_t{layout_.shards()} * layout_.slabs() * sizeof(uint32_t);
  }

  std::vector<wire::Read> plan(const Snapshot& snapshot) override {
    answer_ = snapshot.describe(false);
    runs_ = static_cast<uint32_t>(snapshot.manifest.size());
    estimator::ConfidenceQuestion question;
    for (const double percentile : percentiles_) {
      question.ranks.push_back(estimator::confidence_ranks(percentile, runs_, snapshot.uncounted));
    }
    std::vector<wire::Read> parts;
    for (Judged& field : judged_) {
      question.rounded = snapshot.rounded_fields.contains(field.index);
      const study::Place& place = layout_.place_of(field.index);
      for (ShardId shard = 0; runs_ > 0 && shard <= place.shard_of(place.cells - 1); ++shard) {
        for (uint32_t step = 0; step < layout_.fields[field.index].steps; ++step) {
          if (step % kMostStepsInPart == 0) {
            parts.push_back({.shard = shard, .field = field.index, .question = question});
            targets_.push_back(&field);
          }
          parts.back().steps.push_back(step);
        }
      }
    }
    return parts;
  }

  void take(size_t part, size_t, ByteView answer) override {
    Judged& field = *targets_[part];
    const std::optional<study::Never>& never = layout_.fields[field.index].never;
    const auto distance = [&](double from, double to) {
      if (never) from = never->shown(from), to = never->shown(to);
      return from == to ? 0 : std::abs(from - to);
    };
    const auto found = decode<std::vector<estimator::Confidence>>(answer);
    if (found.size() % percentiles_.size() != 0) throw CorruptData("a series lacks percentiles");
    for (size_t i = 0; i < found.size(); ++i) {
      const auto [lower, estimate, upper] = found[i];
      const double error = std::max(distance(lower, estimate), distance(estimate, upper));
      field.errors[i % percentiles_.size()].push_back(std::isinf(upper - lower) ? INFINITY : error);
    }
  }

  Buffer finish() override {
    bool met = !judged_.empty();
    std::vector<std::string> sentences;
    answer_["fields"] = Json::object();
    for (Judged& field : judged_) {
      const std::string& name = layout_.fields[field.index].name;
      std::vector<double> errors;
      for (std::vector<double>& all : field.errors) {
        std::ranges::sort(all);
        errors.push_back(
            all.empty() ? INFINITY : estimator::exact_quantile(all, study::kSeriesWithinTolerance));
      }
      const bool within = std::ranges::max(errors) <= field.tolerance;
      met = met && within;
      answer_["fields"][name] = {{"tolerance", field.tolerance},
                                 {"series", field.errors[0].size()},
                                 {"errors", errors},
                                 {"met", within}};
      sentences.push_back(fmt::format("With {} runs, {} {} its tolerance of {}: {}.", runs_, name,
                                      within ? "meets" : "does not meet",
                                      study::with_units(field.tolerance, field.units),
                                      evidence(field, errors)));
    }
    answer_.update({{"met", met}, {"verdict", fmt::to_string(fmt::join(sentences, " "))}});
    return json_body(answer_);
  }

 private:
  struct Judged {
    uint32_t index;
    double tolerance;
    std::string units;
    std::vector<std::vector<double>> errors;  // [percentile][kept series that varies]
  };

  std::string evidence(const Judged& field, const std::vector<double>& errors) const {
    if (field.errors[0].empty()) return "none of its sampled series has varied";
    const size_t worst = std::ranges::max_element(errors) - errors.begin();
    if (std::isinf(errors[worst])) {
      return fmt::format("the runs set no limit to the true p{:g}", percentiles_[worst]);
    }
    return fmt::format(
        "in {:g}% of {} sampled series, the true percentiles are within {} of the map (at p{:g}, "
        "the least sure), with 95% confidence",
        study::kSeriesWithinTolerance, field.errors[0].size(),
        study::with_units(errors[worst], field.units), percentiles_[worst]);
  }

  const study::Layout& layout_;
  const std::vector<double>& percentiles_;
  std::vector<Judged> judged_;
  std::vector<Judged*> targets_;  // of each part
  uint32_t runs_ = 0;
  Json answer_;
};

}  // namespace

std::unique_ptr<Query> tolerance_query(const StudyInfo& study_info, const Call&) {
  return std::make_unique<ToleranceQuery>(study_info);
}

}  // namespace quorra::api
