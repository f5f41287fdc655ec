#include "api/export/archive/description.h"

#include "api/export/netcdf_writer.h"
#include "platform/http/message.h"
#include "study/dry_value.h"

// A value that is missing is null.
template <class T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& to, const std::optional<T>& from) { to = from ? json(*from) : json(); }
  static void from_json(const json& from, std::optional<T>& to) {
    to = from.is_null() ? std::optional<T>() : from.get<T>();
  }
};

// These names are part of the file's format.
namespace quorra::estimator {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ErrorInUnits, absolute, relative)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Scenarios, names, assigned)
}  // namespace quorra::estimator
namespace quorra::study {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeSpec, start, step, times, units)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MeshSpec, shape, origin, spacing, units, crs, at_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlaceSpec, name, cells, mesh)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Derivation, kind, source, above)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Never, latest, stored)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Input, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Source, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GaugeLabels, names)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FieldSpec, name, precision, place, steps, derived, never, gauges,
                                   thresholds, moments, inputs, keep_values, error, units, time,
                                   gauge_labels, sampling_error, compare_with, low_is_worse)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Weights, sets, fields, return_periods, withdrawn, low_is_worse,
                                   digest)
}  // namespace quorra::study

namespace quorra::api {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Window, first, size, columns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Axis, name, labels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, statement, text, outside)

namespace {

using nlohmann::json;

// Calls `visit` with the name of each member that is stored as it is, and the member.
void for_each_of_epoch(auto& contents, auto visit) {
  visit("epoch", contents.epoch);
  visit("manifest", contents.manifest);
  visit("planned_runs", contents.planned_runs);
  visit("uncounted_runs", contents.uncounted_runs);
  visit("failed", contents.failed);
  visit("weight_axes", contents.weight_axes);
  visit("run_weights", contents.run_weights);
  visit("counted_rates", contents.counted_rates);
  visit("missing_rates", contents.missing_rates);
  visit("verdict", contents.verdict);
  visit("sensitivity_warning", contents.sensitivity_warning);
  visit("tolerance_verdict", contents.tolerance_verdict);
  visit("model", contents.model);
  visit("model_statement", contents.model_statement);
  visit("question", contents.question);
  visit("question_warning", contents.question_warning);
  visit("lacks_parameters", contents.lacks_parameters);
}

json description_of(const Contents& contents) {
  const study::Study& study = contents.study;
  json all = {{"format", 1},
              {"name", study.name},
              {"places", study.places},
              {"windows", contents.windows},
              {"steps", study.steps},
              {"time", study.time},
              {"sources", study.sources},
              {"percentiles", contents.percentiles},
              {"thresholds", contents.thresholds},
              {"gauges", study.estimator.gauges},
              {"gauge_labels", study.gauge_labels},
              {"scenarios", study.design.scenarios},
              {"weights", study.weights},
              {"estimator", contents.layout.estimator.kind},
              {"ranks_dry_marks", contents.layout.ranks_dry_marks()},
              {"strata", study.weights.strata},
              {"vector", study.vector},
              {"has_total_indices", contents.has_total_indices},
              {"names_runs", contents.names_runs}};
  for (study::FieldSpec field : contents.fields) {
    // Whether the study kept them, and not whether the file has them.
    field.keep_values =
        std::ranges::find(study.fields, field.name, &study::Field::name)->keep_values;
    const study::Absence absence(contents.layout, field);
    all["fields"].emplace_back(field).update({{"dry_mark", absence.mark},
                                              {"dry_ranks_as", absence.stored_mark},
                                              {"first_step", contents.first_step(field)}});
  }
  for_each_of_epoch(contents, [&](const char* name, const auto& member) { all[name] = member; });
  for (const auto& fact : facts_about_step(contents)) all["question"].emplace_back(fact);
  // Only the whole layout can tell which fields an earlier release's dry marks have spoilt.
  if (const std::string old = study::caveats(contents.layout, {}); !old.empty())
    all["question_warning"] =
        contents.question_warning.empty() ? old : old + " " + contents.question_warning;
  return all;
}

}  // namespace

void put_archive_group(int file, const Contents& contents) {
  int group = 0;
  NetcdfWriter::check(nc_def_grp(file, kArchiveGroup, &group));
  const auto put = [group](const std::string& name, nc_type type, const auto& values) {
    int dimension = 0, variable = 0;
    NetcdfWriter::check(nc_def_dim(group, (name + "_size").c_str(), values.size(), &dimension));
    NetcdfWriter::check(nc_def_var(group, name.c_str(), type, 1, &dimension, &variable));
    if (!values.empty()) NetcdfWriter::check(nc_put_var(group, variable, values.data()));
  };
  put("description", NC_CHAR, http::json_text(description_of(contents)));
  for (size_t place = 0; place < contents.meshes.size(); ++place) {
    const std::optional<study::Mesh>& mesh = contents.meshes[place];
    if (!mesh) continue;
    const std::string& name = contents.study.places[place].name;
    put(name + "_points", NC_DOUBLE, mesh->points);
    put(name + "_types", NC_UBYTE, mesh->types);
    put(name + "_offsets", NC_UINT, mesh->offsets);
    put(name + "_connectivity", NC_UINT, mesh->connectivity);
  }
}

study::Study described_study(const json& description) {
  study::Study study;
  const auto get = [&](const char* name, auto& member) { description.at(name).get_to(member); };
  get("name", study.name);
  get("places", study.places);
  get("steps", study.steps);
  get("time", study.time);
  get("sources", study.sources);
  get("fields", study.fields);
  get("percentiles", study.estimator.percentiles);
  get("thresholds", study.estimator.thresholds);
  get("gauges", study.estimator.gauges);
  get("gauge_labels", study.gauge_labels);
  get("scenarios", study.design.scenarios);
  get("weights", study.weights);
  study.weights.strata = description.value("strata", study.weights.strata);
  study.vector = description.value("vector", study.vector);
  return study;
}

// Each field is its own source, so that it has its dry mark whatever it was made from.
study::Layout described_layout(const json& description, const study::Study& study) {
  study::Layout layout;
  description.at("estimator").get_to(layout.estimator.kind);
  layout.fields.assign(study.fields.begin(), study.fields.end());
  for (study::Field& field : layout.fields) field.derived.reset();
  for (const json& field : description.at("fields")) {
    const auto mark = field.at("dry_mark").get<std::optional<double>>();
    const double place = field.at("dry_ranks_as").get<std::optional<double>>().value_or(0);
    layout.sources.push_back({.name = field.at("name"), .missing = mark});
    if (description.at("ranks_dry_marks"))
      layout.dry_ends.push_back(int8_t(!mark || mark == place ? 0 : place < 0 ? -1 : 1));
  }
  return layout;
}

void describe_epoch(const json& description, Contents& contents) {
  for_each_of_epoch(contents,
                    [&](const char* name, auto& member) { description.at(name).get_to(member); });
  contents.runs = RunOrder(contents.manifest);
  // Release 0.6.0 noted the step only for the file as a whole.
  const auto noted = std::ranges::find(contents.question, "only_step", &Facts::value_type::first);
  const uint32_t step =
      noted == contents.question.end() ? 0 : study::parse_whole(noted->second).value_or(0);
  for (const json& field : description.at("fields"))
    contents.saved_steps[field.at("name")] =
        field.value("first_step", field.at("derived").is_null() ? step : 0);
}

std::vector<std::optional<Window>> described_windows(const json& description) {
  return description.at("windows");
}

}  // namespace quorra::api
