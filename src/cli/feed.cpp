// Reads the command line and the study, and leaves the rest to bindings/python/quorra/feed.
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/python_job.h"
#include "launcher/files/work_dirs.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "study/config/expression.h"
#include "study/config/study_file.h"
#include "study/directory/directory.h"
#include "study/directory/replay.h"
#include "study/dry_value.h"
#include "study/footprint.h"
#include "study/mesh/globe.h"
#include "study/mesh/solver_file.h"
#include "study/mesh/study_fingerprint.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

using Seconds = std::chrono::duration<double>;

constexpr Seconds kLeastStartTimeout = std::chrono::seconds(30);
// For a process that the solver has left behind, with one of its files open.
constexpr Seconds kMostTimeToClose = std::chrono::seconds(30);

struct FeedOptions {
  std::vector<std::string> sources;
  std::vector<std::string> command;
  std::vector<std::string> outputs;
  std::string ids;
  std::string ended;
  std::string study_file;
  std::string describe_in;
  bool preview = false;
  bool remove = false;
  bool any_mesh = false;
  bool moving_mesh = false;
  bool any_times = false;
  bool own_files = false;
  bool by_name = false;
  std::optional<double> start_timeout;
};

// A solver with one file for all its steps shows nothing until it ends. So it gets as long as a
// linked one could take to attach, to send each step, and to finish.
Seconds usual_start_timeout(const study::Study& study) {
  const uint32_t steps = std::ranges::max(study.sources, {}, &study::Source::steps).steps;
  return std::max(kLeastStartTimeout, (steps + 2.0) * Seconds(study.runs.step_timeout));
}

nlohmann::json describe_source(size_t index, const study::Study& study, const study::Layout& layout,
                               const FeedOptions& options) {
  const study::Source& source = study.sources[index];
  const study::PlaceSpec& place = study.places[source.place];
  nlohmann::json field = {{"cells", place.cells}, {"steps", source.steps}, {"place", place.name}};
  field["moving_mesh"] = options.moving_mesh;
  field["any_times"] = options.any_times;
  const auto kept = std::ranges::find(study.fields, source.name, &study::FieldSpec::name);
  field["units"] = study.source_units[index];
  field["is_single"] =
      kept != study.fields.end() && estimator::value_bytes(kept->precision) == sizeof(float);
  field["may_end_early"] = source.may_end_early();
  field["takes_nan"] = source.missing.has_value();
  if (source.missing.value_or(0) != 0) field["dry_mark"] = *source.missing;
  // A study of an earlier release keeps its rule.
  field["has_dry_side"] = !layout.dry_marks.empty() && layout.dry_marks[index];
  if (source.fill_value) field["fill_value"] = *source.fill_value;
  if (place.mesh) field["in_degrees"] = place.mesh->in_degrees();
  if (place.mesh && place.mesh->is_grid()) field["grid"] = place.mesh->value_shape();
  field["takes_footprints"] = study::takes_footprints(layout, source.place);
  for (size_t axis = 0; place.mesh && axis < place.mesh->shape.size(); ++axis) {
    field["first_centre"].push_back(place.mesh->centre(0, axis));
    field["spacing"].push_back(place.mesh->spacing[axis]);
  }
  if (const std::optional<study::TimeSpec>& time = study.source_times.of_sources[index]) {
    field["time"] = {{"start", time->start},
                     {"step", time->step},
                     {"times", time->times},
                     {"units", time->units}};
  }
  return field;
}

nlohmann::json describe(const study::Formula& formula) {
  nlohmann::json program;
  for (const auto& [operation, operand] : formula.program) program.push_back({operation, operand});
  return {{"names", formula.names}, {"code", encode(formula)}, {"program", program}};
}

// The fields that take their values from others, each after those.
nlohmann::json describe_made_fields(const study::Study& study) {
  auto made = nlohmann::json::array();
  for (size_t index = 0; index < study.sources.size(); ++index) {
    if (const auto& formula = study.sources[index].rule.formula)
      made.push_back({study.sources[index].name, study.source_units[index], describe(*formula)});
  }
  for (const study::FieldSpec& field : study.fields) {
    if (!field.derived || field.derived->is_time()) continue;
    const study::Formula same{.names = {study.sources[field.derived->source].name},
                              .program = {{study::Formula::Operation::kInput}}};
    made.push_back({field.name, field.units, describe(same)});
  }
  return made;
}

// A file does not say on which side its arrays' dry ground is. Each has the side that would leave
// it on the field's own, or else none. A field's may be below only by default, so that puts no
// array's above. Python gives it the number `dry`, and gets NaN for it.
void add_dry_ground(const study::Formula& formula, study::DryMark own, nlohmann::json& described) {
  // An array may really have a small mark's number, as a bed at -1 does, so that one is never
  // given.
  const double number = -999 < own.number && own.number < 9999 ? -0x1p127 : own.number;
  std::vector<std::optional<study::DryMark>> marks;
  for (size_t input = 0; input < formula.names.size(); ++input) {
    std::vector<int> ways(formula.names.size());
    ways[input] = 1;
    const auto [rises, falls] = formula.trend(ways, study::Formula::Through::kShifts);
    const bool has_side = rises != falls && (rises || own.place > 0);
    marks.push_back({{number, !has_side ? NAN : rises ? own.place : -own.place}});
  }
  Bytes code = encode(formula);
  Encoder(code).put(marks);
  described.update({{"code", code}, {"dry", number}});
}

// Of FIELD=FILES:=EXPRESSION[@STEPS]. Null for any other --field.
nlohmann::json describe_formula(const std::string& source, const study::Layout& layout) try {
  const size_t colon = source.find(":=");
  if (colon == source.npos) return nullptr;
  const std::string rest = source.substr(colon + 2);
  const study::Formula formula = study::parse_expression(rest.substr(0, rest.rfind('@')));
  if (formula.names.empty()) throw UserError("names no array.\n  Name one of the files'.");
  nlohmann::json described = describe(formula);
  const auto mark = study::dry_mark(layout, source.substr(0, source.find('=')));
  if (mark && !layout.dry_marks.empty()) add_dry_ground(formula, *mark, described);
  return described;
} catch (const UserError& mistake) {
  throw UserError(fmt::format("--field {} {}", source, mistake.what()));
}

// A descriptor for Python to inherit, with the x, y and z of each id of a mesh that is in a file.
// After those come its x and its width as they are on the globe, if the mesh is in degrees.
int positions_in(const study::MeshSpec& spec, uint64_t cells) {
  const study::Mesh mesh = study::read_checked_mesh(spec, cells);
  std::vector<std::array<double, 5>> positions(cells);
  for (size_t id = 0; id < cells; ++id) {
    const auto [x, y, z] = mesh.position(id, spec.at_nodes);
    const bool has_width = spec.in_degrees() && !spec.at_nodes;
    positions[id] = {x, y, z, study::position_in(mesh, id, spec)[0],
                     has_width ? study::degrees_across(mesh, id) : 0};
  }
  return file_to_inherit(
      {reinterpret_cast<const char*>(positions.data()), std::span(positions).size_bytes()});
}

// What shows which files are this attempt's own. The command is as the study file has it.
nlohmann::json describe_launch(const fs::path& work_dir, const study::Study& study) {
  const std::vector<std::string>& command = study.runs.command;
  std::vector<std::string> templates;
  for (const std::string& name : study.runs.templates) templates.push_back(study.home / name);
  const bool is_feed =
      command.size() > 1 && fs::path(command[0]).filename() == "quorra" && command[1] == "feed";
  return {{"work_dir", work_dir}, {"command", command},        {"is_feed_alone", is_feed},
          {"home", study.home},   {"links", study.runs.links}, {"templates", templates}};
}

// The checks read a study's directory. This stands in for that of a study which has not begun.
fs::path scratch_directory_for(const study::Study& study) {
  study::MeshFingerprints meshes(study.places.size());
  for (size_t place = 0; place < meshes.size(); ++place) {
    const auto& [name, cells, mesh] = study.places[place];
    if (mesh) meshes[place] = study::fingerprint_of(*mesh, cells);
  }
  std::string path = fs::temp_directory_path() / "quorra-preview-XXXXXX";
  if (!::mkdtemp(path.data()))
    throw UserError(fmt::format("cannot make {}: {}.\n  Check TMPDIR.", path, error_text()));
  const mode_t users_mask = ::umask(S_IRWXG | S_IRWXO);
  study::StudyDirectory::create(path, study)
      .store(study::Cache{{study.text, study.table_text, meshes, study.source_times}});
  ::umask(users_mask);
  return path;
}

// A replayed script may name the study itself, which is to hear nothing of it.
fs::path replays_or(const std::string& path) {
  const char* const launchers = std::getenv("QUORRA_DIR");
  std::error_code is_closed;
  const bool is_replay = launchers && fs::exists(study::mark_of_replay(launchers), is_closed);
  return is_replay ? fs::path(launchers) : fs::path(path);
}

int feed(const std::string& path, const FeedOptions& options) {
  const bool has_file = !options.study_file.empty();
  if (path.empty() && !has_file)
    throw UserError("--dir is required.\n  Or, with --preview, give the study file with --study.");
  std::vector<std::string> command;
  if (options.describe_in.empty())
    command = study::feed_command("main", study::packages_to_read(options.sources));
  const study::StudyDirectory directory(
      has_file ? scratch_directory_for(study::read_study(fs::path(options.study_file)))
               : replays_or(path));
  const study::Study study = study::read_study(directory);
  nlohmann::json formulas;
  for (const std::string& source : options.sources)
    formulas.push_back(describe_formula(source, directory.layout()));
  nlohmann::json job = {
      {"dir", directory.path()},
      {"sources", options.sources},
      {"formulas", formulas},
      {"made_fields", describe_made_fields(study)},
      {"ended", options.ended},
      {"command", options.command},
      {"ids", options.ids},
      {"delete", options.remove && !study::is_a_replay(directory.path())},
      {"outputs", options.outputs},
      {"own_files", options.own_files},
      {"preview", options.preview},
      {"dir_is_scratch", has_file},
      {"by_name", options.by_name},
      {"check_mesh", !options.any_mesh},
      {"own_place", {{"name", study.places[0].name}, {"cells", study.places[0].cells}}}};
  job["start_timeout"] = options.start_timeout.value_or(usual_start_timeout(study).count());
  job["step_timeout"] = Seconds(study.runs.step_timeout).count();
  job["close_timeout"] = std::min<Seconds>(kMostTimeToClose, study.runs.step_timeout).count();
  for (size_t index = 0; index < study.sources.size(); ++index) {
    if (study.sources[index].is_sent())
      job["fields"][study.sources[index].name] =
          describe_source(index, study, directory.layout(), options);
  }
  // A raster of another size still follows the mesh's order, which no fingerprint can then tell.
  // Nor can a fingerprint tell that two longitudes are a whole turn apart.
  for (size_t place = 0; place < study.places.size(); ++place) {
    const auto& [name, cells, mesh] = study.places[place];
    if (mesh && !mesh->is_grid() && (options.any_mesh || mesh->in_degrees()))
      job["positions"][name] = positions_in(directory.recorded_mesh(*mesh, place), cells);
  }
  if (const auto work_dir = launcher::announce_late_attach(directory.path()))
    job["launch"] = describe_launch(*work_dir, study);
  if (options.describe_in.empty()) become_python(command, bytewise(job).dump());
  if (job.contains("positions")) {
    for (const auto& [place, file] : job["positions"].items()) {
      const fs::path copy = fs::path(options.describe_in) / place;
      fs::copy_file(fmt::format("/proc/self/fd/{}", file.get<int>()), copy);
      file = copy;
    }
  }
  fmt::print("{}\n", bytewise(job).dump(-1, ' ', true));
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto directory = add_directory_option(app);
  app.get_option("--dir")->required(false);
  const auto options = std::make_shared<FeedOptions>();
  app.add_option("--field", options->sources,
                 "Where a field's values are, such as 'depth=out-*.vtu:H'. FILES may have {run}. "
                 "ARRAY may be U[0], |U|, |U,V| or =EXPRESSION. STEPS may be FIRST:STOP:STRIDE, "
                 "last, or times, to send all at their own times")
      ->type_name("FIELD=FILES[:ARRAY][@STEPS]")
      ->allow_extra_args(false)
      ->required();
  // Keeps only about two steps of each run on disk. Off because the files are the user's, and
  // cannot be had back. Turn it on if the runs' output would fill the disk. See journal/feed.md and
  // journal/bugs/feed-delete-deletes-solvers-inputs.md.
  CLI::Option* const remove =
      app.add_flag("--delete", options->remove, "Delete each file once it has been sent");
  app.add_option("--outputs", options->outputs,
                 "For --delete, if the feed did not see the solver run: files that it wrote")
      ->type_name("PATTERN")
      ->allow_extra_args(false)
      ->needs(remove);
  // Shows a wrong order, time or mesh before any run counts, in about the time of a feed. Off
  // because it sends nothing. Turn it on for one run's files before a study begins. See
  // journal/feed.md.
  CLI::Option* const preview =
      app.add_flag("--preview", options->preview,
                   "Show what would be sent, and what each check finds. Sends and deletes nothing");
  app.add_option("--study", options->study_file, "For --preview: a study file, in place of --dir")
      ->needs(preview);
  // Lets a short run count; there is no gain to measure. Off because only the user knows what shows
  // a good end, and exit code 0 does not. Give it if runs differ in length. See
  // journal/runs-of-any-length.md.
  app.add_option("--ended", options->ended,
                 "A file, or a text in it, that shows a good end. Without it, no run may end early")
      ->type_name("FILE[:TEXT]");
  app.add_option("--ids", options->ids, "The array of a VTK or XDMF file that has the cells' ids");
  // Spares the time that it takes to read and compare each file's mesh. Off because misplaced
  // values would count unnoticed. Turn it on only if the check refuses files that you know to be in
  // the study's order. See journal/bugs/only-one-fields-files-are-checked-for-mesh.md.
  app.add_flag("--any-mesh", options->any_mesh, "Do not check the files' mesh against the study's");
  // Lifts a refusal, and has no gain to measure. Off because the maps show each cell where it
  // began. Turn it on if a map of each cell is what you want, as on a structure that bends. See
  // journal/bugs/a-mesh-that-moves-was-mapped-where-it-began.md.
  app.add_flag("--moving-mesh", options->moving_mesh,
               "The mesh may move. The maps show each cell's values where that cell began");
  // Lifts a refusal, and has no gain to measure. Off because steps could count at the wrong times.
  // Turn it on if the files' times are wrong or unreadable, and you know that their steps are the
  // study's. See journal/feed.md.
  app.add_flag("--any-times", options->any_times, "Do not check the files' times");
  // Lifts a refusal, and has no gain to measure. Off because dated names would put steps out of
  // order. Turn it on for files that were copied or converted in another order than their numbers'.
  // See journal/feed-order.md.
  app.add_flag(
      "--by-name", options->by_name,
      "Order the files by the numbers in their names, even if they were written out of order");
  // Lifts a refusal, and has no gain to measure. Off because a run could count with another's
  // values. Turn it on if no two runs can write the same path at once, as in a loop by hand. See
  // journal/feed-ownership.md.
  app.add_flag("--own-files", options->own_files,
               "Take the files for this run's output, even if another run could have written them");
  app.add_option("--start-timeout", options->start_timeout,
                 "Give up if no step is whole after this many seconds (default: runs.step_timeout "
                 "for each step, and two more; 0: never)");
  // For `quorra import`: prints the job, and leaves the files that it names in this folder.
  app.add_option("--describe-in", options->describe_in)->group("");
  app.add_option("command", options->command,
                 "The solver, after --. Without it, the files that are there are sent");
  app.positionals_at_end();
  return [=] { return feed(*directory, *options); };
}

const Command kFeed("feed", "Run a solver that only writes files, and send their values as one run",
                    define);

}  // namespace
}  // namespace quorra::cli
