#include "study/config/study_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "estimator/kept_series.h"
#include "platform/os/files.h"
#include "study/config/design_keys.h"
#include "study/config/error_keys.h"
#include "study/config/geometry.h"
#include "study/config/toml_table.h"

namespace quorra::study {
namespace {

constexpr int64_t kMostCells = int64_t{1} << 40;
constexpr int64_t kMostSteps = 1'000'000;
constexpr int64_t kMostRuns = 100'000'000;
constexpr int64_t kMostRanks = 4096;
constexpr size_t kMostFields = 1000;
constexpr double kMostSeries = 1e13;
// The maps name their variables after the fields, beside these.
const std::set<std::string> kReservedNames = {"cell",       "cell_x",     "cell_y", "cell_z",
                                              "failed_run", "percentile", "run",    "step",
                                              "threshold",  "time"};
const std::set<std::string> kReservedPrefixes = {"parameter_", "failed_parameter_"};
const std::set<std::string> kReservedSuffixes = {
    "_lower", "_upper",      "_rank_error",       "_min",
    "_max",   "_exceedance", "_exceedance_lower", "_exceedance_upper"};

bool is_field_name(const std::string& name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '_' || c == '.'; };
  return !name.empty() && std::isalpha(static_cast<unsigned char>(name[0])) &&
         std::ranges::all_of(name, allowed);
}

std::vector<FieldSpec> read_fields(TomlTable table) {
  std::vector<FieldSpec> fields;
  const std::vector<std::string> names = table.keys();
  for (const std::string& name : names) {
    const auto names_a_bound_of = [&](const std::string& other) {
      return name.starts_with(other) && kReservedSuffixes.contains(name.substr(other.size()));
    };
    if (!is_field_name(name)) {
      table.refuse(name, "is not a usable name.\n  Use a letter, then letters, digits, _ or .");
    }
    if (kReservedNames.contains(name) || std::ranges::any_of(names, names_a_bound_of)) {
      table.refuse(name, "would clash with another variable in the maps.\n  Rename the field.");
    }
    for (const std::string& prefix : kReservedPrefixes) {
      if (!name.starts_with(prefix)) continue;
      table.refuse(name, fmt::format("could clash with a parameter in the maps, whose names "
                                     "begin with {}.\n  Rename the field.",
                                     prefix));
    }
    TomlTable entry = table.subtable(name);
    FieldSpec& field = fields.emplace_back(FieldSpec{.name = name});
    entry.get("units", field.units);
    entry.get_choice("precision", field.precision, {"float32", "float64"});
    entry.finish();
  }
  return fields;
}

void read_estimator(TomlTable& top, estimator::EstimatorSpec& estimator) {
  read_accuracy_keys(top, estimator);
  top.get("seed", estimator.seed, 0, INT64_MAX);
  top.get("gauges", estimator.gauges);
  const std::set<uint64_t> gauges(estimator.gauges.begin(), estimator.gauges.end());
  estimator.gauges.assign(gauges.begin(), gauges.end());
}

SlurmSpec read_slurm(TomlTable table) {
  SlurmSpec slurm;
  table.get("options", slurm.options);
  table.get("poll_interval", slurm.poll_interval);
  table.get("submit_interval", slurm.submit_interval);
  table.finish();
  return slurm;
}

PackedSpec read_packed(TomlTable table) {
  PackedSpec packed;
  table.get("ranks", packed.ranks, 1, 1'000'000);
  table.get("cores_per_rank", packed.cores_per_rank, 1, 1024);
  table.get("launch", packed.launch);
  table.get("options", packed.options);
  table.get("script", packed.script);
  if (table.has("duration")) table.get("duration", packed.duration.emplace());
  if (table.has("server_cores"))
    table.get("server_cores", packed.server_cores.emplace(), 0, 1'000'000);
  table.finish();
  return packed;
}

RunsSpec read_runs(TomlTable table) {
  RunsSpec runs{.concurrency = std::max(1u, std::thread::hardware_concurrency())};
  table.get("count", runs.count, 1, kMostRuns);
  table.get("concurrency", runs.concurrency, 1, kMostRuns);
  table.get("command", runs.command);
  std::vector<std::string> schedulers;
  for (const SchedulerFacts& facts : kSchedulers) schedulers.emplace_back(facts.name);
  table.get_choice("scheduler", runs.scheduler, schedulers);
  runs.packed = read_packed(table.subtable("packed"));
  runs.slurm = read_slurm(table.subtable("slurm"));
  TomlTable environment = table.subtable("environment");
  for (const std::string& name : environment.keys()) environment.get(name, runs.environment[name]);
  table.get("templates", runs.templates);
  table.get("links", runs.links);
  table.get("overlap", runs.overlap);
  table.get("remove_work_dirs", runs.remove_work_dirs);
  table.get("stop_early", runs.stop_early);
  table.get("exit_timeout", runs.exit_timeout);
  table.get("max_attempts", runs.max_attempts, 1, 1'000'000);
  table.get("silence_timeout", runs.silence_timeout);
  table.get("step_timeout", runs.step_timeout);
  table.get_size("client_memory", runs.client_memory);
  if (table.has("order")) table.get_choice("order", runs.order.emplace(), {"shuffled", "any"});
  table.get("window", runs.window, 1, kMostRuns);
  table.get("extensions", runs.extensions);
  table.finish({"count"});
  if (runs.scheduler == SchedulerKind::kPacked && !table.has("concurrency")) {
    table.refuse(
        "concurrency",
        "is missing.\n  Give the most runs that may go at once, in all allocations together.");
  }
  return runs;
}

ServerSpec read_server(TomlTable table) {
  ServerSpec server;
  table.get("ranks", server.ranks, 1, kMostRanks);
  server.replicas = std::min(server.replicas, server.ranks);
  table.get("replicas", server.replicas, 1, kMostRanks);
  table.get("coordinators", server.coordinators, 1, 9);
  table.get("etcd", server.etcd);
  if (!server.etcd.empty()) server.etcd_members = 0;
  table.get("etcd_members", server.etcd_members, 1, 7);
  table.get("host", server.host);
  table.get("base_port", server.base_port, 1024, 65000);
  table.get("tls", server.tls);
  table.get("threads", server.threads, 1, 1024);
  table.get_size("staging_memory", server.staging_memory);
  table.get_size("handoff_disk", server.handoff_disk);
  table.get_size("overflow_memory", server.overflow_memory);
  table.get("checkpoint_log_ratio", server.checkpoint_log_ratio);
  table.get("rank_timeout", server.rank_timeout);
  table.get("pin_lifetime", server.pin_lifetime);
  table.finish();

  if (server.replicas > server.ranks) {
    table.refuse("replicas", fmt::format("is {}, but there are only {} ranks to hold them.\n"
                                         "  Raise server.ranks, or lower server.replicas.",
                                         server.replicas, server.ranks));
  }
  if (!server.etcd.empty() && server.etcd_members > 0) {
    table.refuse("etcd_members", "asks for a new etcd, but server.etcd names one.\n  Keep one.");
  }
  if (server.checkpoint_log_ratio <= 0) table.refuse("checkpoint_log_ratio", "must be positive.");
  return server;
}

void check_sizes(const TomlTable& top, const Study& study) {
  if (study.fields.empty() || study.fields.size() > kMostFields) {
    top.refuse("fields",
               fmt::format("must hold from 1 to {} tables, such as [fields.depth].", kMostFields));
  }
  const double series = static_cast<double>(study.cells) * study.steps * study.fields.size();
  if (series > kMostSeries) {
    top.refuse("cells", fmt::format("x steps x fields is {:.3g}, more than any cluster could hold."
                                    "\n  Check them, or send fewer steps.",
                                    series));
  }
  const std::vector<uint64_t>& gauges = study.estimator.gauges;
  if (!gauges.empty() && gauges.back() >= study.cells) {
    top.refuse("gauges", fmt::format("names cell {}, but cell ids run from 0 to {}.", gauges.back(),
                                     study.cells - 1));
  }
  if (const uint64_t most = estimator::most_gauges(study.estimator, study.cells);
      gauges.size() > most) {
    top.refuse("gauges", fmt::format("names {} cells, and each keeps all of its values.\n"
                                     "  Name at most {}, to stay within 1% of the state.",
                                     gauges.size(), most));
  }
}

toml::table parse_toml(const std::string& text, const std::string& file) {
  try {
    return toml::parse(text, file);
  } catch (const toml::parse_error& error) {
    throw UserError(fmt::format("{}:{}: this is not valid TOML.\n  {}", file,
                                error.source().begin.line, error.description()));
  }
}

}  // namespace

Study parse_study(const std::string& text, const std::string& file,
                  const std::filesystem::path& home, const std::filesystem::path& table_copy) {
  const toml::table table = parse_toml(text, file);
  TomlTable top(table, file);
  Study study{.home = home, .text = text};
  top.get("name", study.name);
  top.get("cells", study.cells, 1, kMostCells);
  top.get("steps", study.steps, 1, kMostSteps);
  read_estimator(top, study.estimator);
  const TomlTable mesh = top.subtable("mesh");
  const TomlTable time = top.subtable("time");
  const TomlTable fields = top.subtable("fields");
  const TomlTable runs = top.subtable("runs");
  const TomlTable design = top.subtable("design");
  const TomlTable parameters = top.subtable("parameters");
  const TomlTable server = top.subtable("server");
  top.finish({"name", "cells", "steps"});

  study.fields = read_fields(fields);
  if (top.has("mesh")) study.mesh = read_mesh_table(mesh, study);
  if (top.has("time")) study.time = read_time_table(time);
  study.runs = read_runs(runs);
  state_assumptions(runs, study.runs, study.estimator);
  read_design(design, parameters, table_copy, study);
  check_placeholders(runs, study);
  study.server = read_server(server);
  study.estimator.planned_runs = study.runs.count;
  check_sizes(top, study);
  return study;
}

std::string warnings_about(const Study& study) {
  const std::vector<double>& percentiles = study.estimator.percentiles;
  if (percentiles.back() >= 1 || percentiles.back() < 0.5) return "";
  return fmt::format(
      "warning: percentiles run from 0 to 100, so [{}] all lie in the lowest hundredth of the "
      "runs.\n"
      "  If you meant fractions, write {:g} for {:g}.\n",
      fmt::join(percentiles, ", "), 100 * percentiles.back(), percentiles.back());
}

Study read_study(const std::filesystem::path& file) {
  const std::optional<std::string> text = read_file(file);
  if (!text) {
    throw UserError(
        fmt::format("cannot read the study file {}: {}.", file.string(), std::strerror(errno)));
  }
  return parse_study(*text, file, std::filesystem::absolute(file).lexically_normal().parent_path());
}

Study read_study(const StudyDirectory& directory) {
  Study study = parse_study(directory.study_text(), directory.study_file(),
                            directory.identity().home, directory.table_file());
  if (study.mesh && !study.mesh->is_grid()) study.mesh = directory.recorded_mesh(*study.mesh);
  return study;
}

}  // namespace quorra::study
