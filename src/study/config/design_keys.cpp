#include "study/config/design_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "platform/os/files.h"
#include "study/config/weight_keys.h"
#include "study/sampling/placeholder_check.h"
#include "study/sampling/saved_table.h"

namespace quorra::study {
namespace {

using Kind = Distribution::Kind;

constexpr double kLeastMass = 1e-9;

// Probabilities are often written with few digits, as 0.33 is.
constexpr double kSlackInSum = 0.0101;

void read_discrete(TomlTable& table, Distribution& law) {
  law.values = table.plain_values("values");
  std::vector<double> shares(law.values.size(), 1.0 / double(law.values.size()));
  table.get("probabilities", shares);
  table.finish({"values"});
  const std::set<std::string> distinct(law.values.begin(), law.values.end());
  if (distinct.empty() || distinct.size() < law.values.size() || distinct.contains(""))
    table.refuse("values", "must list each value once, as in [\"piping\", \"overtopping\"].");
  if (shares.size() != law.values.size()) {
    table.refuse("probabilities", fmt::format("has {} numbers, but there are {} values.",
                                              shares.size(), law.values.size()));
  }
  std::partial_sum(shares.begin(), shares.end(), std::back_inserter(law.cumulative));
  const double sum = law.cumulative.back();
  if (!(std::abs(sum - 1) <= kSlackInSum) || std::ranges::min(shares) < 0) {
    table.refuse(
        "probabilities",
        fmt::format("must add up to 1, and none may be negative. Their sum is {:g}.", sum));
  }
  for (double& share : law.cumulative) share /= sum;
}

void read_beta(TomlTable& table, Distribution& law) {
  table.get("alpha", law.shape);
  table.get("beta", law.second_shape);
  table.finish({"alpha", "beta", "min", "max"});
  for (const auto& [key, shape] : {std::pair("alpha", law.shape), {"beta", law.second_shape}}) {
    if (!(shape >= 0.01 && shape <= 1e4)) table.refuse(key, "must be from 0.01 to 10,000.");
  }
}

Distribution read_distribution(TomlTable table) {
  Distribution law;
  const std::vector<std::string> names = {"uniform",       "normal",     "lognormal",
                                          "extreme-value", "triangular", "log-pearson-3",
                                          "beta",          "discrete"};
  if (!table.has("distribution")) {
    table.refuse("distribution",
                 fmt::format("is missing.\n  It is one of {}.", fmt::join(names, ", ")));
  }
  table.get_choice("distribution", law.kind, names);
  if (law.kind == Kind::kDiscrete) return read_discrete(table, law), law;
  table.get("min", law.min);
  table.get("max", law.max);
  if (law.kind == Kind::kUniform) {
    table.finish({"min", "max"});
  } else if (law.kind == Kind::kBeta) {
    read_beta(table, law);
  } else if (law.kind == Kind::kTriangular) {
    table.get("mode", law.location);
    table.finish({"min", "mode", "max"});
    if (law.location < law.min || law.location > law.max)
      table.refuse("mode", "must be from min to max.");
  } else {
    static const std::map<Kind, std::pair<std::string, std::string>> kKeys = {
        {Kind::kNormal, {"mean", "sd"}},
        {Kind::kLognormal, {"median", "sigma"}},
        {Kind::kExtremeValue, {"location", "scale"}},
        {Kind::kLogPearson3, {"log10_mean", "log10_sd"}}};
    const auto& [location, scale] = kKeys.at(law.kind);
    table.get(location, law.location);
    table.get(scale, law.scale);
    if (law.kind == Kind::kExtremeValue) table.get("shape", law.shape);
    if (law.kind == Kind::kLogPearson3) table.get("log10_skew", law.shape);
    table.finish({location, scale});
    if (law.kind == Kind::kLogPearson3 &&
        (std::abs(law.location) > 30 || law.scale > 3 || std::abs(law.shape) > 9)) {
      table.refuse(location,
                   "with log10_sd and log10_skew describes no real quantity.\n  They are those of "
                   "the logarithm: floods of about 1,000 have log10_mean = 3.");
    }
    if (law.scale <= 0) table.refuse(scale, "must be positive.");
    if (law.kind == Kind::kLognormal && law.location <= 0) {
      table.refuse(location, "must be positive.");
    }
  }
  if (!(law.min < law.max)) table.refuse("max", "must be above min.");
  if (!(law.mass() > kLeastMass)) {
    table.refuse("min", "and max leave almost nothing of the distribution.\n  Widen them.");
  }
  return law;
}

bool contains(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

void read_table(TomlTable& design, const std::optional<TableText>& table_text, Study& study) {
  std::string name;
  design.get("table", name);
  const std::filesystem::path file = study.design.file = study.home / name;
  const std::optional<std::string> text = table_text ? std::nullopt : try_read_file(file);
  if (!table_text && !text) {
    design.refuse("table", fmt::format("names {}, which cannot be read: {}.", file.string(),
                                       std::strerror(errno)));
  }
  // Lifts a refusal, and has no gain to measure. Off because a solver could misread a gap or
  // `1,200` among numbers. List a column that is meant as text. See journal/placeholders.md.
  design.get("text", study.design.text_columns);
  if (!table_text) {
    study.table_text = plain_csv(*text, file.string(), study.design.text_columns);
  } else {
    const std::string_view own = table_text->of_design();
    study.table_text = own.size() == table_text->view().size() ? *table_text : std::string(own);
  }
  const ParameterTable& table = study.design.given =
      parse_csv(study.table_text.view(), file.string());
  for (const std::string& column : table.names) {
    if (!contains(kBuiltInPlaceholders, column)) continue;
    design.refuse("table", fmt::format("has a column called {0}, but {{{0}}} is Quorra's own "
                                       "placeholder.\n  Rename the column.",
                                       column));
  }
}

}  // namespace

void read_design(TomlTable design, TomlTable parameters, const std::optional<TableText>& table_text,
                 Study& study) {
  study.design.seed = study.estimator.seed;
  design.get_choice("sampling", study.design.sampling, {"monte-carlo", "latin-hypercube", "sobol"});
  if (design.has("table")) read_table(design, table_text, study);
  design.get("scenario", study.design.scenario_column);
  // Lifts a refusal, and has no gain to measure. Off because a misspelt placeholder would reach
  // every run unfilled. List text whose braces are the solver's own. See journal/placeholders.md.
  design.get("not_placeholders", study.design.not_placeholders);
  design.finish();
  for (const std::string& name : parameters.keys()) {
    if (!is_identifier(name)) {
      parameters.refuse(name, "is not a usable name.\n  Use a letter, then letters, digits or _.");
    }
    if (contains(kBuiltInPlaceholders, name) || contains(study.design.given.names, name)) {
      parameters.refuse(name, "is the name of another placeholder.\n  Rename the parameter.");
    }
    study.design.parameters.push_back({name, read_distribution(parameters.subtable(name))});
  }
}

void check_placeholders(const TomlTable& runs, const Study& study) {
  std::vector<std::string> known = parameter_names(study.design);
  known.insert(known.end(), study.design.built_ins.begin(), study.design.built_ins.end());
  const auto check = [&](const std::string& key, const std::string& text) {
    if (text.find_first_of(" \n") != text.npos) return;  // a script, with braces of its own
    for (const Braces& braces : braces_in(text)) {
      const std::string name(braces.name);
      if (braces.form != Braces::Form::kPlain || contains(known, name) ||
          contains(study.design.not_placeholders, std::string(braces.whole)))
        continue;
      runs.refuse(key, fmt::format("uses {{{0}}}, but there is no such parameter.\n  Add "
                                   "[parameters.{0}], or use one of: {1}.",
                                   name, fmt::join(known, ", ")));
    }
  };
  for (const std::string& argument : study.runs.command) check("command", argument);
  for (const std::string& link : study.runs.links) check("links", link);
  for (const auto& [name, value] : study.runs.environment) check("environment", value);
}

void check_parameters_unchanged(const Study& before, const Study& after, uint32_t planned_runs,
                                uint32_t runs) {
  const auto [old_design, new_design] = designs_without_weights(before, after);
  const ParameterTable old_table = draw_parameters(old_design, planned_runs, runs);
  const ParameterTable new_table = draw_parameters(new_design, planned_runs, runs);
  const bool are_same = old_table.names == new_table.names && old_table.rows == new_table.rows;
  for (uint32_t run = 0; run < runs && !are_same; ++run) {
    if (old_table.describe(run) == new_table.describe(run)) continue;
    throw UserError(fmt::format(
        "the study file changes the parameters of run {}.\n  They were: {}\n  They would be: {}\n"
        "  The maps would mix two different studies, so nothing was started. Undo the change, or "
        "use a new directory.",
        run, old_table.describe(run), new_table.describe(run)));
  }
  // A hypercube of one run is a Monte Carlo draw, but the runs of an extension would differ.
  if (!after.design.parameters.empty() && before.design.sampling != after.design.sampling) {
    throw UserError(
        "the study file changes design.sampling, which is fixed when a study begins, so nothing "
        "was started.\n  Undo the change, or use a new directory.");
  }
}

}  // namespace quorra::study
