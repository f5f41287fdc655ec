#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <optional>
#include <set>
#include <utility>

#include "api/export/export.h"
#include "api/export/run_order.h"
#include "api/export/window.h"
#include "estimator/questions.h"
#include "estimator/weighting.h"
#include "study/caveats.h"
#include "study/dry_value.h"
#include "study/footprint.h"
#include "study/mesh/mesh.h"
#include "study/sampling/table.h"
#include "study/study.h"

namespace quorra::api {

// One kind of map that a file holds for each field: one map, or one for each value on an axis.
struct Variable {
  const char* suffix;
  estimator::Statistic::Kind kind;
  estimator::Plane plane;
  const char* meaning;                  // with {} for the field's name
  bool of_change = false;               // from the scenario that the field is compared with
  std::optional<estimator::Side> side;  // if only fields whose hazard is there have it
  bool of_saltelli = false;  // only an answer has it, in place of the other shares of the variance

  std::string long_name(const study::FieldSpec& field) const {
    return fmt::format(fmt::runtime(meaning), field.name, field.compare_with);
  }
  // A change from or to dry ground is NaN. These maps, whose threshold is 0, tell its direction.
  bool is_at_zero() const { return of_change && has_threshold(kind); }
  // The name of that axis, or null.
  const char* axis() const { return is_at_zero() ? nullptr : about(kind).argument; }
  std::string units(const study::FieldSpec& field) const {
    const bool in_ranks =
        plane == estimator::Plane::kRankErrorBound && about(kind).needs == estimator::Option::kNone;
    if (kind == estimator::Statistic::Kind::kRate) return "year-1";
    return in_ranks || about(kind).unitless ? "1" : field.units;
  }
};

constexpr Variable kVariables[] = {
    {"", estimator::Statistic::Kind::kPercentile, estimator::Plane::kEstimate,
     "percentile of {} over the runs"},
    {"_lower", estimator::Statistic::Kind::kPercentile, estimator::Plane::kLower,
     "lower bound on the exact percentile of {}"},
    {"_upper", estimator::Statistic::Kind::kPercentile, estimator::Plane::kUpper,
     "upper bound on the exact percentile of {}"},
    {"_rank_error", estimator::Statistic::Kind::kPercentile, estimator::Plane::kRankErrorBound,
     "bound on the rank error of the percentile of {}, as a fraction of the runs"},
    {"_confidence_lower", estimator::Statistic::Kind::kPercentile,
     estimator::Plane::kConfidenceLower,
     "lower end of the 95% confidence interval for the true percentile of {}"},
    {"_confidence_upper", estimator::Statistic::Kind::kPercentile,
     estimator::Plane::kConfidenceUpper,
     "upper end of the 95% confidence interval for the true percentile of {}"},
    {"_min", estimator::Statistic::Kind::kMinimum, estimator::Plane::kEstimate,
     "minimum of {} over the runs"},
    {"_max", estimator::Statistic::Kind::kMaximum, estimator::Plane::kEstimate,
     "maximum of {} over the runs"},
    {"_min_run", estimator::Statistic::Kind::kRunOfMinimum, estimator::Plane::kEstimate,
     "id of the run that has the minimum of {}"},
    {"_max_run", estimator::Statistic::Kind::kRunOfMaximum, estimator::Plane::kEstimate,
     "id of the run that has the maximum of {}"},
    {"_exceedance", estimator::Statistic::Kind::kExceedance, estimator::Plane::kEstimate,
     "share of the runs in which {} is above the threshold"},
    {"_exceedance_lower", estimator::Statistic::Kind::kExceedance, estimator::Plane::kLower,
     "lower bound on the exceedance of {}"},
    {"_exceedance_upper", estimator::Statistic::Kind::kExceedance, estimator::Plane::kUpper,
     "upper bound on the exceedance of {}"},
    {"_mean", estimator::Statistic::Kind::kMean, estimator::Plane::kEstimate,
     "mean of {} over the runs"},
    {"_mean_margin", estimator::Statistic::Kind::kMean, estimator::Plane::kRankErrorBound,
     "bound on the error of the mean of {}"},
    {"_sd", estimator::Statistic::Kind::kDeviation, estimator::Plane::kEstimate,
     "standard deviation of {} over the runs"},
    {"_sd_margin", estimator::Statistic::Kind::kDeviation, estimator::Plane::kRankErrorBound,
     "bound on the error of the standard deviation of {}"},
    {"_skewness", estimator::Statistic::Kind::kSkewness, estimator::Plane::kEstimate,
     "skewness of {} over the runs"},
    {"_skewness_margin", estimator::Statistic::Kind::kSkewness, estimator::Plane::kRankErrorBound,
     "bound on the error of the skewness of {}"},
    {"_kurtosis", estimator::Statistic::Kind::kKurtosis, estimator::Plane::kEstimate,
     "kurtosis of {} over the runs"},
    {"_kurtosis_margin", estimator::Statistic::Kind::kKurtosis, estimator::Plane::kRankErrorBound,
     "bound on the error of the kurtosis of {}"},
    {"_sensitivity", estimator::Statistic::Kind::kSensitivity, estimator::Plane::kEstimate,
     "share of the variance of {} that is due to the input alone"},
    {"_sensitivity_margin", estimator::Statistic::Kind::kSensitivity,
     estimator::Plane::kRankErrorBound,
     "likely bound on the error of the input's share of the variance of {}"},
    {"_total_sensitivity", estimator::Statistic::Kind::kSensitivity, estimator::Plane::kEstimate,
     "share of the variance of {} in which the input has a part: its total Sobol' index", false,
     std::nullopt, true},
    {"_total_sensitivity_margin", estimator::Statistic::Kind::kSensitivity,
     estimator::Plane::kRankErrorBound,
     "bound on the error of the input's total index for {}, at about 95% confidence", false,
     std::nullopt, true},
    {"_unexplained", estimator::Statistic::Kind::kUnexplained, estimator::Plane::kEstimate,
     "share of the variance of {} that no input explains alone"},
    {"_main_input", estimator::Statistic::Kind::kMainInput, estimator::Plane::kEstimate,
     "index of the input with the largest share of the variance of {}"},
    {"_level", estimator::Statistic::Kind::kLevel, estimator::Plane::kEstimate,
     "return level of {}"},
    {"_level_upper", estimator::Statistic::Kind::kLevel, estimator::Plane::kUpper,
     "the most that missing runs could make the return level of {}", false, estimator::Side::kHigh},
    {"_level_lower", estimator::Statistic::Kind::kLevel, estimator::Plane::kLower,
     "the least that missing runs could make the return level of {}", false, estimator::Side::kLow},
    {"_level_confidence_lower", estimator::Statistic::Kind::kLevel,
     estimator::Plane::kConfidenceLower,
     "lower end of the approximate 95% confidence interval for the return level of {}"},
    {"_level_confidence_upper", estimator::Statistic::Kind::kLevel,
     estimator::Plane::kConfidenceUpper,
     "upper end of the approximate 95% confidence interval for the return level of {}"},
    {"_rate", estimator::Statistic::Kind::kRate, estimator::Plane::kEstimate,
     "annual rate at which {} is above the threshold", false, estimator::Side::kHigh},
    {"_rate", estimator::Statistic::Kind::kRate, estimator::Plane::kEstimate,
     "annual rate at which {} is at most the threshold", false, estimator::Side::kLow},
    {"_rate_lower", estimator::Statistic::Kind::kRate, estimator::Plane::kLower,
     "lower bound on the annual rate of {}"},
    {"_rate_upper", estimator::Statistic::Kind::kRate, estimator::Plane::kUpper,
     "upper bound on the annual rate of {}, with the missing runs"},
    {"_change", estimator::Statistic::Kind::kPercentile, estimator::Plane::kEstimate,
     "percentile of the change of {} from {}", true},
    {"_change_level", estimator::Statistic::Kind::kLevel, estimator::Plane::kEstimate,
     "return level of the change of {} from {}", true},
    {"_change_level_upper", estimator::Statistic::Kind::kLevel, estimator::Plane::kUpper,
     "the most that missing draws could make the return level of the change of {} from {}", true,
     estimator::Side::kHigh},
    {"_change_level_lower", estimator::Statistic::Kind::kLevel, estimator::Plane::kLower,
     "the least that missing draws could make the return level of the change of {} from {}", true,
     estimator::Side::kLow},
    {"_change_above_zero", estimator::Statistic::Kind::kExceedance, estimator::Plane::kEstimate,
     "share of the draws in which the change of {} from {} is above 0", true},
    {"_change_rate_at_zero", estimator::Statistic::Kind::kRate, estimator::Plane::kEstimate,
     "annual rate at which the change of {} from {} is above 0", true, estimator::Side::kHigh},
    {"_change_rate_at_zero", estimator::Statistic::Kind::kRate, estimator::Plane::kEstimate,
     "annual rate at which the change of {} from {} is at most 0", true, estimator::Side::kLow},
};

// A file goes without one of these if a field has its name, or if it is made from an archive of
// release 0.6.0, which has none.
constexpr const char* kOptionalSuffixes[] = {"_rate_lower", "_rate_upper", "_change_above_zero",
                                             "_change_rate_at_zero"};

// A dimension of a variable, other than its steps and cells.
struct Axis {
  std::string name;                 // in maps.nc
  std::vector<std::string> labels;  // as the names of flat maps have them, such as "p95"
};

inline size_t places_in(const std::vector<Axis>& axes) {
  size_t places = 1;
  for (const Axis& axis : axes) places *= axis.labels.size();
  return places;
}

// The place along each axis of a variable's map number `index`. The last varies fastest.
inline std::vector<size_t> places_along(const std::vector<Axis>& axes, size_t index) {
  std::vector<size_t> places(axes.size());
  for (size_t axis = axes.size(); axis-- > 0; index /= axes[axis].labels.size())
    places[axis] = index % axes[axis].labels.size();
  QUORRA_CHECK(index == 0);
  return places;
}

// The labels of those places, each after an underscore.
inline std::string labels_at(const std::vector<Axis>& axes, size_t index) {
  std::string text;
  for (size_t axis = 0; const size_t place : places_along(axes, index))
    text += "_" + axes[axis++].labels[place];
  return text;
}

// All that goes into a file, apart from the maps.
struct Contents {
  const study::Study& study;  // as the file shows it, with its grids cut down to their `windows`
  const std::vector<std::optional<Window>>& windows;  // by place
  const study::Study& whole_study;
  const study::Layout& layout;
  const ExportOptions& options;
  std::vector<study::FieldSpec> fields;  // their thresholds include those that were asked for
  std::vector<double> percentiles;
  std::vector<double> thresholds;  // of the fields that have none of their own
  Epoch epoch = 0;
  std::vector<RunId> manifest;       // in the order of counting, as the servers give values
  RunOrder runs;                     // the same, in the order of the file
  bool lacks_parameters = false;     // because this host's table is not that of the runs
  study::ParameterTable parameters;  // with a row for each of those
  uint32_t planned_runs = 0;
  uint32_t uncounted_runs = 0;  // that confidence intervals allow for
  std::vector<uint32_t> uncounted_by_scenario;
  std::vector<RunId> failed;
  study::ParameterTable failed_parameters;         // likewise
  std::vector<std::optional<study::Mesh>> meshes;  // by place, for those that have a file;
                                                   // and in XDMF, for any
  std::vector<uint32_t> seam_nodes;   // in XDMF, from study::close_seam(), if values are on nodes
  std::optional<uint32_t> only_step;  // of the fields that have several, which are cut down to it
  std::map<std::string, std::vector<double>>
      at_gauges;                       // by field: [split][percentile][step][gauge]
  std::vector<std::string> only_maps;  // as in ExportOptions, and those that a page draws them with
  std::set<std::pair<std::string, std::string>> left_out;  // fields, and kOptionalSuffixes
  bool gauge_values = false;                               // whether it has each run's
  // Empty unless the study has weights, or has withdrawn runs. The last two need weights.
  std::vector<Axis> weight_axes;
  std::vector<double> run_weights;                   // [place along those][run's row]
  std::vector<double> counted_rates, missing_rates;  // [place along those]
  Verdict verdict;
  std::string sensitivity_warning;  // of all the fields
  std::string tolerance_verdict;
  std::string model, model_statement;  // from /v1/model; empty if none was recorded
  // These are empty unless the file has all of the study's fields and percentiles.
  std::string study_id;
  MapsIdentity identity;
  std::string basis;  // basis_of(), as JSON
  // These are empty unless the file answers a question (questions/answer.h).
  std::vector<std::pair<std::string, std::string>> question;
  std::string question_warning;
  struct {
    std::vector<std::string> names;
    std::vector<double> on_mesh;
  } features;
  NearRuns nearest;
  // By place, those of the archive that the maps come from, if they do.
  std::vector<std::optional<Window>> saved_windows;
  std::map<std::string, uint32_t>
      saved_steps;  // by field: the study's number for its first step there
  // Whether kept fields have the maps _min_run and _max_run.
  bool names_runs = false;
  bool has_total_indices = false;  // for the fields' inputs, in place of the first-order ones

  // An answer leaves out the places that it is not about.
  bool has_place(uint32_t place) const {
    return options.question.empty() || std::ranges::count(fields, place, &study::Field::place) > 0;
  }
  // The place's window, as one of the study's whole grid.
  std::optional<Window> window_in_study(uint32_t place) const {
    const std::optional<Window> saved = saved_windows.empty() ? std::nullopt : saved_windows[place];
    const std::optional<Window>& own = windows[place];
    if (!saved || !own) return own ? own : saved;
    return Window{{saved->first[0] + own->first[0], saved->first[1] + own->first[1]},
                  own->size,
                  saved->columns};
  }
  double most_missing_rate() const {
    return missing_rates.empty() ? 0 : std::ranges::max(missing_rates);
  }
  const estimator::Scenarios& scenarios() const { return study.design.scenarios; }
  // One for each map of this kind that a field has at each step.
  std::vector<double> arguments(const study::Field& field, estimator::Statistic::Kind kind) const {
    const estimator::Option needs = about(kind).needs;
    if (needs == estimator::Option::kKeptValues) {  // `field` may have been told to write none
      const auto whole = std::ranges::find(study.fields, field.name, &study::Field::name);
      return std::vector<double>(names_runs && whole->keep_values);
    }
    if (needs == estimator::Option::kRates ? !study.weights.give_rates_to(field.name)
                                           : !field.has(needs))
      return {};
    if (kind == estimator::Statistic::Kind::kLevel) return study.weights.return_periods;
    if (kind == estimator::Statistic::Kind::kPercentile) return percentiles;
    if (has_threshold(kind)) return field.thresholds;
    std::vector<double> indices(about(kind).argument ? field.inputs.size() : 1);
    std::iota(indices.begin(), indices.end(), 0);
    return indices;
  }
  // One of those, as the API and the flat maps' names have it.
  std::string argument_text(const study::Field& field, estimator::Statistic::Kind kind,
                            size_t index) const {
    if (kind == estimator::Statistic::Kind::kSensitivity) return field.inputs[index].name;
    return about(kind).argument ? fmt::format("{}", arguments(field, kind)[index]) : "";
  }
  // That of the variable's map with this place along its own axis, as the API names it.
  std::string statistic_name(const study::Field& field, const Variable& variable,
                             size_t index) const {
    return std::string(about(variable.kind).name) +
           (variable.is_at_zero() ? "0" : argument_text(field, variable.kind, index));
  }
  size_t count(const study::Field& field, estimator::Statistic::Kind kind) const {
    return arguments(field, kind).size();
  }
  // The axes along which the field's maps are of different runs or weights, and so come in
  // different answers. Each has the name of the request's parameter.
  std::vector<Axis> splits(const study::Field& field) const {
    const study::Weights& weights = study.weights;
    std::vector<Axis> axes;
    if (scenarios().count() > 1) axes.push_back({"scenario", scenarios().names});
    if (weights.apply_to(field.name) && weights.sets.size() > 1)
      axes.push_back({"weights", weights.sets});
    return axes;
  }
  // What a request adds, for one place along those.
  std::string query(const study::Field& field, size_t split) const {
    const std::vector<Axis> axes = splits(field);
    std::string text = "&weights_digest=" + study.weights.digest;
    for (size_t axis = 0; const size_t place : places_along(axes, split))
      text += fmt::format("&{}={}", axes[axis].name, axes[axis].labels[place]), ++axis;
    return text;
  }
  // The slowest first. Every format lays out, names and chooses its maps by these alone.
  std::vector<Axis> axes(const study::FieldSpec& field, const Variable& variable) const {
    using enum estimator::Statistic::Kind;
    std::vector<Axis> axes = splits(field);
    if (const char* name = variable.axis()) {
      const auto kind = variable.kind;
      const bool own =
          kind == kSensitivity || (has_threshold(kind) && field.thresholds != thresholds);
      axes.push_back({own ? fmt::format("{}_{}s", field.name, name) : name});
      for (size_t i = 0, end = count(field, kind); i < end; ++i)
        axes.back().labels.push_back((kind == kPercentile ? "p"
                                      : kind == kLevel    ? "rp"
                                                          : "") +
                                     argument_text(field, kind, i));
    }
    return axes;
  }
  // Of its maps at each step.
  size_t count(const study::FieldSpec& field, const Variable& variable) const {
    if (is_confidence(variable.plane) && !field.sampling_error) return 0;
    if (about(variable.kind).needs == estimator::Option::kSensitivity &&
        variable.of_saltelli != has_total_indices)
      return 0;
    if (variable.of_change && field.compare_with.empty()) return 0;
    if (variable.side && (variable.side == estimator::Side::kLow) != field.low_is_worse) return 0;
    if (left_out.contains({field.name, variable.suffix})) return 0;
    const bool has_it = variable.is_at_zero()
                            ? study::Absence(layout, field).mark &&
                                  (variable.kind != estimator::Statistic::Kind::kRate ||
                                   study.weights.give_rates_to(field.name))
                            : count(field, variable.kind) > 0;
    return has_it ? places_in(axes(field, variable)) : 0;
  }
  // Whether runs leave most cells dry, so that a file is worth compressing.
  bool has_footprints() const {
    return std::ranges::any_of(fields, [&](const study::Field& field) {
      return study::takes_footprints(layout, field.place);
    });
  }
  // How many of the field's steps in the study come before its first in the file.
  uint32_t steps_skipped(const study::Field& field) const {
    const auto whole = std::ranges::find(study.fields, field.name, &study::Field::name);
    return whole->steps > 1 ? only_step.value_or(0) : 0;
  }
  // The number that its first step in the file has in the study, even by way of an archive.
  uint32_t first_step(const study::Field& field) const {
    return steps_skipped(field) + (saved_steps.empty() ? 0 : saved_steps.at(field.name));
  }
};

// For whoever has only the file. Empty if its maps are all that they seem.
inline std::string warning_about(const Contents& contents) {
  std::vector<std::string> names;
  for (const study::FieldSpec& field : contents.fields) names.push_back(field.name);
  std::vector<std::string> all = {
      contents.verdict.outside > 0 ? contents.verdict.text : "",
      study::caveats(contents.layout, contents.study.weights, names, contents.most_missing_rate()),
      contents.question_warning};
  if (contents.lacks_parameters) {
    all.emplace_back(
        "The runs' parameters are left out, since their design.table could not be found.");
  }
  if (!contents.failed.empty()) {
    all.push_back(fmt::format(
        "{} of the {} planned runs failed: see failed_run. The maps leave them out, which biases "
        "the percentiles if failure depends on the parameters.",
        contents.failed.size(), contents.planned_runs));
  }
  std::erase(all, "");
  return fmt::to_string(fmt::join(all, " "));
}

using Facts = std::vector<std::pair<std::string, std::string>>;

// A file that is cut down to one step has no axis that could say which.
inline Facts facts_about_step(const Contents& contents) {
  if (!contents.only_step) return {};
  Facts facts = {{"only_step", std::to_string(*contents.only_step)}};
  for (const study::FieldSpec& field : contents.fields) {
    const auto whole = std::ranges::find(contents.study.fields, field.name, &study::Field::name);
    if (!field.time || whole->steps == 1) continue;
    facts.emplace_back("time_of_" + field.name,
                       fmt::format("{:.15g} {}", field.time->at(0), field.time->units));
  }
  return facts;
}

inline Facts facts_about_weights(const Contents& contents) {
  const study::Weights& weights = contents.study.weights;
  if (weights.empty()) return {};
  const std::vector<study::Field> fields(contents.study.fields.begin(),
                                         contents.study.fields.end());
  Facts facts = {{"weights_digest", weights.digest},
                 {"weights_statement", weights_statement(weights, fields)}};
  if (std::ranges::any_of(contents.fields, [&](const study::FieldSpec& field) {
        return field.sampling_error && weights.apply_to(field.name);
      }))
    facts.emplace_back("confidence_warning", study::confidence_warning(weights));
  return facts;
}

// For the formats that take only names and texts.
inline Facts facts_about(const Contents& contents) {
  Facts facts = {{"epoch", std::to_string(contents.epoch)},
                 {"runs", std::to_string(contents.manifest.size())},
                 {"planned_runs", std::to_string(contents.planned_runs)},
                 {"warning", warning_about(contents)},
                 {"sensitivity_warning", contents.sensitivity_warning},
                 {"stated_error", contents.verdict.statement},
                 {"stated_error_verdict", contents.verdict.text},
                 {"tolerance_verdict", contents.tolerance_verdict},
                 {"model", contents.model},
                 {"model_statement", contents.model_statement}};
  const estimator::Scenarios& scenarios = contents.scenarios();
  for (uint32_t i = 0; i < scenarios.names.size(); ++i) {
    facts.emplace_back("runs_" + scenarios.names[i],
                       std::to_string(scenarios.runs_of(i, contents.manifest).size()));
  }
  for (const study::FieldSpec& field : contents.fields)
    facts.emplace_back(field.name + "_compare_with", field.compare_with);
  for (const auto& fact : contents.question) facts.push_back(fact);
  for (const auto& fact : facts_about_step(contents)) facts.push_back(fact);
  for (const auto& fact : facts_about_weights(contents)) facts.push_back(fact);
  for (size_t split = 0; split < contents.counted_rates.size(); ++split) {
    const std::string labels = labels_at(contents.weight_axes, split);
    facts.emplace_back("counted_rate" + labels, fmt::to_string(contents.counted_rates[split]));
    facts.emplace_back("missing_rate" + labels, fmt::to_string(contents.missing_rates[split]));
  }
  std::erase_if(facts, [](const auto& fact) { return fact.second.empty(); });
  return facts;
}

// Some steps of some cells of one field. In a window they are whole rows, numbered as in the file.
struct Block {
  study::FieldSpec field;
  size_t first_step = 0;
  size_t steps = 0;
  size_t first_cell = 0;
  size_t cells = 0;
  // If there are any, the block is of these runs' kept values, and not of the maps. They are
  // places in the manifest while it is fetched, and rows of the file when it is written.
  size_t first_run = 0;
  size_t runs = 0;
  size_t split = 0;        // of the maps: see Contents::splits()
  bool of_change = false;  // as in Variable
};

// Everything throws std::runtime_error. One thread at a time may use all such files.
class MapFile {
 public:
  virtual ~MapFile() = default;
  // A block of maps is written fastest if it begins and ends at multiples of this.
  virtual size_t chunk_cells(size_t /*all_cells*/) const { return 1; }
  // `values` are [step][cell]. `index` is as for places_along().
  virtual void write(const Block& block, const Variable& variable, size_t index,
                     const std::byte* values) = 0;
  // `values` are [run][step][cell]. The flat formats have no place for them.
  virtual void write_kept(const Block&, const std::byte* /*values*/) { QUORRA_CHECK(false); }
  // Each run's values at one gauge, whose place in the field's list is the block's `first_cell`.
  // `values` are [run][step]. It is called only if the contents have `gauge_values`.
  virtual void write_gauge(const Block&, const std::byte* /*values*/) { QUORRA_CHECK(false); }
  // The contents' verdict need not be known before this.
  virtual void close() = 0;
};

// Writes a fetched block of the runs' values, by MapFile::write_kept or MapFile::write_gauge.
inline void write_runs(const Contents& contents, const Block& fetched, ByteView values,
                       MapFile& file, decltype(&MapFile::write_kept) write) {
  Block block = fetched;
  contents.runs.write_in_rows(fetched.first_run, fetched.runs, values,
                              [&](size_t first_row, size_t rows, const std::byte* stretch) {
                                block.first_run = first_row;
                                block.runs = rows;
                                (file.*write)(block, stretch);
                              });
}

// The contents outlive the file.
std::unique_ptr<MapFile> create_netcdf(const std::filesystem::path& path, const Contents& contents);
// Empty unless the file can be read, and has all of a study's fields and percentiles.
MapsIdentity netcdf_identity(const std::filesystem::path& path);
// Whether it has more runs, or as many and more that have failed.
bool netcdf_is_later(const std::filesystem::path& path, const Contents& contents);
// A table of the gauges alone.
std::unique_ptr<MapFile> create_csv(const std::filesystem::path& path, const Contents& contents);
// A table of the features and totals of a question.
std::unique_ptr<MapFile> create_table(const std::filesystem::path& path, const Contents& contents);
// The rest need contents as flat_maps.h prepares them. The first three throw UserError if the mesh
// does not suit them.
std::unique_ptr<MapFile> create_geotiff(const std::filesystem::path& path,
                                        const Contents& contents);
std::unique_ptr<MapFile> create_geopackage(const std::filesystem::path& path,
                                           const Contents& contents);
std::unique_ptr<MapFile> create_gis_netcdf(const std::filesystem::path& path,
                                           const Contents& contents);
// One page that shows the maps, which may be on any places.
std::unique_ptr<MapFile> create_html(const std::filesystem::path& path, const Contents& contents);
// The arrays of an XDMF time series; and its text, given their file's name.
std::unique_ptr<MapFile> create_xdmf_arrays(const std::filesystem::path& path,
                                            const Contents& contents);
// Whether create_xdmf_arrays() made this file.
bool holds_xdmf_arrays(const std::filesystem::path& path);
// The cells of a grid, one by one, which is the only way that meshio reads. No mesh makes a row.
study::Mesh mesh_for_xdmf(const study::PlaceSpec& place);
std::string xdmf_text(const Contents& contents, const std::string& arrays_file);

}  // namespace quorra::api
