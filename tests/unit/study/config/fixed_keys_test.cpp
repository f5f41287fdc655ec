// Every key of the study file is classed as fixed or as editable, and behaves so.
#include <gmock/gmock.h>

#include <regex>
#include <sstream>

#include "study/config/reliance.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/config/toml_table.h"
#include "study/directory/cell_measure.h"
#include "study/mesh/study_fingerprint.h"
#include "study/step_times.h"

namespace quorra::study {
namespace {

using Names = std::vector<std::string>;

constexpr char kStudy[] = R"(
name = 'a'
cells = 6
steps = 2
percentiles = [50]
thresholds = [1]
error = 2
mesh.shape = [3, 2]
time.step = 1
places.wall.cells = 2
fields.depth.tolerance = 1
fields.speed = {missing = 0, time.times = [1, 2]}
fields.spare = {}
fields.binned = {absolute_error = 1, units = 'm/s'}
fields.twice.expression = '2 * depth'
fields.volume.total = 'cell_area * depth'
fields.arrival = {derive = 'arrival_time', from = 'twice', above = 1}
fields.then = {derive = 'at_peak', from = 'depth', peak_of = 'twice'}
parameters.inflow = {distribution = 'normal', mean = 0, sd = 1}
runs.count = 400
)";

// The command and what it is given are the model's, which has a check of its own.
const Names kEditable = {"runs.count = 800",
                         "low_percentiles = true",
                         "runs.concurrency = 1",
                         "runs.max_attempts = 1",
                         "runs.scheduler = 'slurm'",
                         "runs.command = ['a']",
                         "runs.environment.A = 'a'",
                         "runs.templates = ['a']",
                         "runs.links = ['a']",
                         "runs.packed.ranks = 2",
                         "runs.slurm.options = ['a']",
                         "runs.overlap = false",
                         "runs.remove_work_dirs = true",
                         "runs.stop_early = false",
                         "runs.exit_timeout = 1",
                         "runs.continue_codes = [75]",
                         "runs.max_continuations = 1",
                         "runs.continued_inputs = 'kept'",
                         "runs.footprint_share = 0.5",
                         "runs.gpus_per_run = 1",
                         "runs.gpus_per_node = 1",
                         "runs.silence_timeout = 9",
                         "runs.step_timeout = 9",
                         "runs.client_memory = '9 MB'",
                         "design.not_placeholders = ['{a}']",
                         "server.ranks = 3",
                         "server.replicas = 1",
                         "server.coordinators = 1",
                         "server.etcd = ['http://a']",
                         "server.etcd_members = 3",
                         "server.host = 'a'",
                         "server.base_port = 2000",
                         "server.relay_port = 3000",
                         "server.relay_address = 'a:3000'",
                         "server.threads = 1",
                         "server.staging_memory = '9 MB'",
                         "server.handoff_disk = '9 MB'",
                         "server.kept_disk = '9 MB'",
                         "server.overflow_memory = '9 MB'",
                         "server.checkpoint_log_ratio = 1",
                         "server.rank_timeout = 9",
                         "server.pin_lifetime = 9",
                         "fields.depth.units = 'ft'",
                         "fields.depth.sampling_error = true",
                         "fields.depth.wet_share = 0.5",
                         "fields.depth.tolerance = 2",
                         "fields.binned.expected_range = [0, 9]",
                         "fields.binned.confirm_relative_error = true",
                         "fields.depth.weighted = false",
                         "fields.depth.low_is_worse = true",
                         "mesh.units = 'ft'",
                         "places.wall.mesh.shape = [2]",
                         "mesh.crs = 'EPSG:27700'",
                         "time.units = 'seconds since 2020-01-01'"};

const Names kFixed = {"name = 'b'",
                      "percentiles = [40]",
                      "error = 3",
                      "thresholds = [2]",
                      "gauges = [1]",
                      "seed = 1",
                      "scenarios = {a.x = 1, b.x = 2}",
                      "places.wall.cells = 3",
                      "server.tls = true",
                      "runs.count = 200",
                      "runs.order = 'any'",
                      "runs.window = 9",
                      "runs.extensions = [800]",
                      "runs.stop_at = [200]",
                      "design.sampling = 'sobol'",
                      "parameters.inflow.mean = 1",
                      "parameters.inflow.sd = 2",
                      "parameters.inflow.min = 0",
                      "parameters.inflow.max = 0",
                      "fields.more = {}",
                      "fields.depth.precision = 'float64'",
                      "fields.depth.gauges = [1]",
                      "fields.depth.thresholds = [3]",
                      "fields.depth.keep_values = true",
                      "fields.depth.moments = true",
                      "fields.depth.sensitivity = true",
                      "fields.spare.tolerance = 1",
                      "fields.binned.absolute_error = 2",
                      "fields.binned.relative_error = 0.1",
                      "fields.spare.place = 'wall'",
                      "fields.spare.steps = 3",
                      "fields.speed.missing = 1",
                      "fields.speed.fill_value = 9",
                      "fields.speed.outside = 0",
                      "fields.spare.after_end = 0",
                      "fields.twice.keep = false",
                      "fields.twice.expression = '3 * depth'",
                      "fields.volume.total = 'depth'",
                      "fields.arrival.derive = 'time_above'",
                      "fields.arrival.from = 'depth'",
                      "fields.arrival.above = 2",
                      "fields.then.peak_of = 'spare'",
                      "time.step = 2",
                      "time.start = 1"};

const Names kFixedOnceReliedOn = {"fields.speed.time.times = [1, 3]",
                                  "fields.speed.time.units = 'h'",
                                  "fields.spare.time.step = 2",
                                  "time.units = 'h'",
                                  "mesh.shape = [2, 3]",
                                  "mesh.origin = [9, 9]",
                                  "mesh.spacing = [5, 5]"};

// No line alone can change these in that study. Other tests do, such as those of revisions.
const Names kTestedElsewhere = {"cells",        "nodes",           "steps",
                                "estimator",    "places.nodes",    "parameters.distribution",
                                "design.table", "design.scenario",  // fixed
                                "weights",      "return_periods",  "fields.compare_with",
                                "mesh.file",    "time.times",      "vector"};

void overlay(toml::table& table, const toml::table& edit) {
  for (const auto& [key, value] : edit) {
    if (table[key].is_table()) {
      overlay(*table[key].as_table(), *value.as_table());
    } else {
      table.insert_or_assign(key, value);
    }
  }
}

Study edited(const std::string& line) {
  toml::table table = toml::parse(kStudy);
  overlay(table, toml::parse(line));
  return parse_study((std::ostringstream() << table).str(), "study.toml", "/");
}

bool is_refused(const std::string& line,
                const std::map<std::string, MeshFingerprint>& of_runs = {}) {
  const Study before = edited(""), after = edited(line);
  const auto meshes = [](const Study& study) {
    return MeshFingerprints{fingerprint_of(*study.places[0].mesh, 6)};
  };
  try {
    check_revision(before, after, before.fresh_layout(), 400, "/d");
    check_what_runs_relied_on(of_runs, before, after, meshes(before), meshes(after));
    return false;
  } catch (const UserError&) {
    return true;
  }
}

TEST(FixedKeys, EachBehavesAsItIsClassed) {
  const std::map<std::string, MeshFingerprint> of_runs = {
      {"", fingerprint_of(*edited("").places[0].mesh, 6)},
      {"times of speed", fingerprint_of_times(std::array{1.0, 2.0})},
      {"times of spare", fingerprint_of_times(std::array{0.0, 1.0})}};
  for (const std::string& line : kEditable) EXPECT_FALSE(is_refused(line, of_runs)) << line;
  for (const std::string& line : kFixed) EXPECT_TRUE(is_refused(line)) << line;
  for (const std::string& line : kFixedOnceReliedOn) {
    EXPECT_FALSE(is_refused(line)) << line;
    EXPECT_TRUE(is_refused(line, of_runs)) << line;
  }
}

TEST(FixedKeys, AGridMayMoveIfRunsUsedOnlyItsAreas) {
  const std::map<std::string, MeshFingerprint> of_runs = {
      {order_of_measure("mesh", "cell_area"), {}}};
  EXPECT_FALSE(is_refused("mesh.origin = [9, 9]", of_runs));
  EXPECT_TRUE(is_refused("mesh.spacing = [1, 2]", of_runs));
}

TEST(FixedKeys, NoKeyIsLeftOut) {
  const auto without_name = [](const std::string& key) {
    return std::regex_replace(key, std::regex(R"(^(fields|places|parameters)\.\w+\.)"), "$1.");
  };
  std::string classed;
  for (const Names& lines : {kEditable, kFixed, kFixedOnceReliedOn, kTestedElsewhere}) {
    for (const std::string& line : lines)
      classed += ' ' + without_name(line.substr(0, line.find(' '))) + '.';
  }
  for (const std::string table :
       {"", "runs.", "server.", "design.", "mesh.", "time.", "places.wall.", "parameters.inflow.",
        "fields.depth.", "fields.twice.", "fields.arrival.", "fields.then."}) {
    std::string advice;
    try {
      edited(table + "zzzzzzzzzzzzzzzzzzzzzzzzzzzzzz = 1");
    } catch (const UserError& error) {
      advice = error.what();
    }
    ASSERT_THAT(advice, testing::HasSubstr("Use one of:"));
    std::istringstream known(advice.substr(advice.rfind(':') + 1));
    for (std::string key; known >> key;) {
      key.back() = '.';
      EXPECT_TRUE(classed.find(' ' + without_name(table + key)) != classed.npos) << table << key;
    }
  }
}

}  // namespace
}  // namespace quorra::study
