// Reads the command line, the table and the study file, and leaves the rest to
// bindings/python/quorra/feed/importing.py.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "cli/command.h"
#include "cli/python_job.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/files.h"
#include "study/config/parse_toml.h"
#include "study/config/study_file.h"
#include "study/directory/directory.h"
#include "study/directory/trust.h"
#include "study/mesh/solver_file.h"
#include "study/sampling/saved_table.h"

namespace quorra::cli {
namespace {

struct ImportOptions {
  std::vector<std::string> patterns;
  std::vector<std::string> fields;
  std::vector<std::string> for_the_feed;
  std::string table;
  std::string study_file;
  std::string from;
  std::string ids;
  std::string ended;
  std::optional<double> absolute_error;
  std::optional<double> missing;
  uint32_t jobs = 0;
  bool as_new = false;
};

std::string contents_of(const std::string& file) {
  std::optional<std::string> text = try_read_file(file);
  if (!text) throw UserError(fmt::format("{} cannot be read: {}.", file, error_text()));
  return std::move(*text);
}

toml::table keys_in(const std::string& file) {
  return file.empty() ? toml::table() : study::parse_toml(contents_of(file), file);
}

// The names, and then the rows.
nlohmann::json rows_in(const std::string& file, const toml::table& keys) {
  std::vector<std::string> text_columns;
  if (const toml::array* listed = keys["design"]["text"].as_array()) {
    for (const toml::node& name : *listed) text_columns.push_back(name.value_or(std::string()));
  }
  const std::string bytes = contents_of(file);
  const std::string plain = study::plain_csv(bytes, file, text_columns);
  study::check_points_are_decimal(bytes, file, text_columns);
  study::check_encoding(plain, file);
  const std::vector<study::CsvRow> rows = study::split_rows(plain, ',', file);
  if (rows.size() < 2) throw UserError(fmt::format("{} has no rows below its names.", file));
  study::check_names(rows[0].fields, file);
  auto table = nlohmann::json::array();
  for (const auto& [line, fields] : rows) {
    if (fields.size() != rows[0].fields.size()) {
      throw UserError(fmt::format("{}:{} has {} values, but there are {} names.", file, line,
                                  fields.size(), rows[0].fields.size()));
    }
    table.push_back(fields);
  }
  return table;
}

// Its [mesh], as a study file would have it. Null if it has none.
nlohmann::json mesh_of(const study::StudyDirectory& directory) {
  const study::Study study = study::read_study(directory);
  if (!study.places[0].mesh) return nullptr;
  const study::MeshSpec& mesh = *study.places[0].mesh;
  nlohmann::json keys = {{"units", mesh.units}};
  if (!mesh.crs.empty()) keys["crs"] = mesh.crs;
  if (mesh.is_grid()) {
    keys.update({{"shape", mesh.shape}, {"origin", mesh.origin}, {"spacing", mesh.spacing}});
  } else {
    keys["file"] = directory.recorded_mesh(mesh, 0).file;
  }
  return keys;
}

int import_runs(const std::string& path, const ImportOptions& options) {
  if (options.patterns.empty() && options.from.empty())
    throw UserError("name the runs' files, as in: quorra import 'runs/*.nc' --dir study");
  const toml::table keys = keys_in(options.study_file);
  std::ostringstream keys_as_json;
  keys_as_json << toml::json_formatter(keys, toml::format_flags::none);
  nlohmann::json job = {{"dir", std::filesystem::absolute(path)},
                        {"patterns", options.patterns},
                        {"from", options.from},
                        {"fields", options.fields},
                        {"for_the_feed", options.for_the_feed},
                        {"ids", options.ids},
                        {"ended", options.ended},
                        {"table_file", options.table},
                        {"study_file", options.study_file},
                        {"keys", keys_as_json.str()},
                        {"of_new_fields", nlohmann::json::object()},
                        {"jobs", options.jobs},
                        {"as_new", options.as_new},
                        {"has_begun", study::StudyDirectory::holds_study(path)}};
  if (!options.table.empty()) job["table"] = rows_in(options.table, keys);
  if (!options.from.empty()) {
    const study::StudyDirectory source(options.from);
    study::Trust(source.path()).check_entry(source.path() / "import", 1);
    job["mesh"] = mesh_of(source);
  }
  if (options.absolute_error) job["of_new_fields"]["absolute_error"] = *options.absolute_error;
  if (options.missing) job["of_new_fields"]["missing"] = *options.missing;
  if (study::StudyDirectory::holds_study(path)) {
    const study::Study stored = study::read_study(study::StudyDirectory(path));
    job["has_command"] = !stored.runs.command.empty();
    for (const auto& source : stored.sources) {
      job["stored_fields"][source.name]["cells"] = stored.places[source.place].cells;
      if (source.missing) job["stored_fields"][source.name]["missing"] = *source.missing;
      if (source.fill_value) job["stored_fields"][source.name]["fill_value"] = *source.fill_value;
    }
  } else {
    job["has_command"] = bool(keys["runs"]["command"]);
  }
  std::vector<std::string> names = options.fields;
  for (const std::string& pattern : options.patterns) {
    names.push_back(pattern);
    if (!std::filesystem::is_directory(pattern)) continue;
    for (const std::filesystem::path& file : list_folder(pattern)) names.push_back(file.filename());
  }
  become_python(study::feed_command("importing", study::packages_to_read(names)),
                std::to_string(file_to_inherit(bytewise(job).dump())));
}

Command::Action define_import(CLI::App& app) {
  const auto directory = add_directory_option(app);
  const auto options = std::make_shared<ImportOptions>();
  CLI::Option* const files = app.add_option(
      "files", options->patterns,
      "A file or a folder for each run, as in 'runs/*.nc'. {NAME} matches that column of --table");
  app.add_option("--from", options->from,
                 "Import the runs of another study, from its fields with keep_values")
      ->excludes(files);
  app.add_option("--table", options->table,
                 "The runs' inputs, as a CSV file with a column that names each run's file")
      ->excludes("--from");
  app.add_option(
         "--field", options->fields,
         "A field and its array, as in depth=H. If each run is a folder, name its files too, as in "
         "'depth=out-*.vtu:H'")
      ->type_name("FIELD[=ARRAY][@STEPS]")
      ->allow_extra_args(false);
  app.add_option("--study", options->study_file, "A study file, for what the files do not say");
  app.add_option("--absolute-error", options->absolute_error,
                 "For a new study: keep every percentile within this, in the fields' units");
  app.add_option("--missing", options->missing,
                 "For a new study: the value that NaN and masked cells stand for");
  // Lifts a refusal, and has no gain to measure. Off because a copied or an edited file would count
  // twice. Turn it on if such files really are further runs. See journal/import.md.
  app.add_flag("--as-new", options->as_new,
               "Count files as further runs, even if they have an earlier run's name or values");
  app.add_option(
         "--jobs", options->jobs,
         "How many runs to read at once (default: chosen from the cores and the runs' size)")
      ->check(CLI::Range(1, 1024));
  app.add_option("--ids", options->ids, "The array of a VTK or XDMF file that has the cells' ids");
  app.add_option("--ended", options->ended,
                 "As for `quorra feed`, with the file inside each run's folder");
  for (const char* flag : {"--any-mesh", "--moving-mesh", "--any-times", "--by-name"}) {
    app.add_flag_callback(
        flag, [options, flag] { options->for_the_feed.emplace_back(flag); },
        "As for `quorra feed`");
  }
  return [=] { return import_runs(*directory, *options); };
}

const Command kImport("import", "Count runs that have already finished, from their files",
                      define_import);

}  // namespace
}  // namespace quorra::cli
