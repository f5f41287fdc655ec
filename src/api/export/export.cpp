#include "api/export/export.h"

#include <fmt/format.h>

#include <future>
#include <set>

#include "api/client/access.h"
#include "api/client/definition.h"
#include "api/export/archive/plan.h"
#include "api/export/blocks.h"
#include "api/export/draft.h"
#include "api/export/file_seal.h"
#include "api/export/flat_maps.h"
#include "api/export/gauges.h"
#include "api/export/hdf5.h"
#include "api/export/questions/answer.h"
#include "api/export/questions/run_survey.h"
#include "api/service/basis.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/config/revision.h"
#include "study/directory/spare.h"
#include "study/mesh/measuring.h"
#include "study/mesh/study_fingerprint.h"

namespace quorra::api {
namespace {

namespace fs = std::filesystem;

// Raise it whenever the same study would be exported with other values, variables or labels. Every
// older maps.nc is then out of date.
constexpr std::string_view kContentsVersion = "v5-";
constexpr uint64_t kBestDeflation = 200;  // of maps that are dry everywhere

// HDF5 locks each file that it opens, and fails if anyone who can read it has done so first. No
// lock is needed, since a file never changes once it has its name. NetCDF offers no other switch.
// And NetCDF would read settings from the current folder, where a stranger may have left a pipe.
void guard_against_strangers() {
  ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 1);
  ::setenv("NCRCENV_IGNORE", "1", 1);
}

// It differs once the file has been replaced.
fs::file_time_type version_of(const fs::path& file) {
  std::error_code absent;
  return fs::last_write_time(reach(file), absent);
}

struct Format {
  decltype(&create_netcdf) create;
  bool flat = true;  // see flat_maps.h

  bool has_maps() const { return create != create_csv; }
  bool is_xdmf() const { return create == create_xdmf_arrays; }
  bool has_one_place() const { return flat && create != create_html; }
  fs::path arrays_of(fs::path file) const {
    return is_xdmf() ? file.replace_extension(".h5") : file;
  }
};

Format format_of(const ExportOptions& options) {
  const fs::path type = options.file.extension();
  if (type == ".nc") return {options.for_gis ? create_gis_netcdf : create_netcdf, options.for_gis};
  if (type == ".tif" || type == ".tiff") return {create_geotiff};
  if (type == ".csv") return {create_csv, false};
  if (type == ".gpkg") return {create_geopackage};
  if (type == ".html") return {create_html};
  if (type == ".xmf" || type == ".xdmf") return {create_xdmf_arrays};
  throw UserError(
      fmt::format("cannot tell which format {} should have.\n  End its name in .nc for NetCDF, "
                  "in .tif for GeoTIFF, in .gpkg for outlines, in .csv for the gauges, in .html "
                  "for a browser, or in .xmf "
                  "for ParaView.",
                  options.file.string()));
}

void cut_down_to_step(study::FieldSpec& field, uint32_t step) {
  if (field.steps == 1) return;
  if (step >= field.steps) {
    throw UserError(fmt::format("the steps of {} are 0 to {}, so nothing was exported.", field.name,
                                field.steps - 1));
  }
  field.steps = 1;
  if (field.time) field.time = {.start = field.time->at(step), .units = field.time->units};
}

std::vector<study::FieldSpec> choose_fields(const study::Study& study,
                                            const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::count(study.fields, name, &study::FieldSpec::name) == 0) {
      throw UserError(fmt::format("the study has no field '{}', so nothing was exported.", name));
    }
  }
  std::vector<study::FieldSpec> fields = study.fields;
  std::erase_if(fields, [&](const study::FieldSpec& field) {
    return !names.empty() && std::ranges::count(names, field.name) == 0;
  });
  return fields;
}

std::vector<double> ascending(const std::vector<double>& values,
                              const std::vector<double>& more = {}) {
  std::set<double> distinct(values.begin(), values.end());
  distinct.insert(more.begin(), more.end());
  return {distinct.begin(), distinct.end()};
}

std::optional<study::Mesh> load_mesh(const study::Study& study, uint32_t place, bool needed) try {
  const auto& [name, cells, mesh] = study.places[place];
  if (!mesh || mesh->is_grid()) return std::nullopt;
  study::Mesh read = study::read_checked_mesh(*mesh, cells);
  if (mesh->in_degrees()) study::unwrap_longitudes(read);
  return read;
} catch (const UserError& error) {
  if (needed) throw;
  fmt::print(stderr, "warning: the maps are written without the cells' positions: {}\n",
             error.what());
  return std::nullopt;
}

study::ParameterTable parameters_of(const std::vector<RunId>& runs, const study::Study& study,
                                    uint32_t planned_runs) {
  const uint32_t count = runs.empty() ? 0 : std::ranges::max(runs) + 1;
  const study::ParameterTable all = study::draw_parameters(study.design, planned_runs, count);
  study::ParameterTable table = {.names = all.names, .types = all.types};
  for (const RunId run : runs) table.rows.push_back(all.rows[run]);
  return table;
}

uint64_t map_bytes(const Contents& contents) {
  uint64_t bytes = 0;
  if (!contents.only_maps.empty()) {
    for (const FlatMap& map : flat_maps(contents))
      bytes += estimator::value_bytes(map.field.precision) * map.field.steps *
               contents.study.place_of(map.field).cells;
    return bytes;
  }
  for (const study::FieldSpec& field : contents.fields) {
    bytes += estimator::value_bytes(field.precision) *
             (field.keep_values ? contents.manifest.size() : 0) *
             contents.study.place_of(field).cells * field.steps;
    bytes += estimator::value_bytes(field.precision) *
             (contents.gauge_values ? contents.manifest.size() : 0) * field.gauges.size() *
             field.steps;
    for (const Variable& variable : kVariables) {
      bytes += estimator::value_bytes(field.precision) * contents.count(field, variable) *
               contents.study.place_of(field).cells * field.steps;
    }
  }
  return bytes;
}

// Whoever exports one map does not see missing_rate beside it.
void warn_of_missing_rate(const Contents& contents) {
  const auto has_rates = [&](const study::FieldSpec& field) {
    return contents.study.weights.give_rates_to(field.name);
  };
  if (std::ranges::none_of(contents.fields, has_rates)) return;
  QUORRA_CHECK(!contents.missing_rates.empty());
  if (const double most = std::ranges::max(contents.missing_rates); most > 0) {
    fmt::print(
        stderr,
        "warning: runs with a rate of up to {:.3g} a year are missing, so return levels and rates "
        "may be too mild. The maps *_level_upper or *_level_lower allow for them.\n",
        most);
  }
}

// For a mesh that has only nodes, since XDMF needs cells.
void add_vertices(study::Mesh& mesh) {
  for (uint32_t node = 0; node < mesh.points.size() / 3; ++node) {
    mesh.types.push_back(study::kVertex);
    mesh.connectivity.push_back(node);
    mesh.offsets.push_back(node + 1);
  }
}

void keep_fields_with_gauges(Contents& contents) {
  const size_t others =
      std::erase_if(contents.fields, [](const auto& field) { return field.gauges.empty(); });
  if (contents.fields.empty() || (others > 0 && !contents.options.fields.empty())) {
    throw UserError(
        "a CSV file holds only fields that have gauges, so nothing was exported.\n  Choose others "
        "with --field. Python reads any cell's percentiles.");
  }
}

// Empty unless the file is sound and whole.
MapsIdentity identity_in_maps_file(const study::StudyDirectory& directory) {
  guard_against_strangers();
  calm_hdf5();
  const fs::path file = maps_file(directory);
  return has_sound_seal(file) ? netcdf_identity(file) : MapsIdentity();
}

// How `made_from` begins: with all of the study that an edit can make untrue in its maps.
std::string meaning_of(const study::Study& study) {
  Bytes meaning = encode(study.source_times);
  Encoder(meaning).put(basis_of(study).dump());
  for (const study::FieldSpec& field : study.fields) Encoder(meaning).put(field.units);
  return fmt::format("{}{:016x}-", kContentsVersion, checksum(meaning));
}

// What the maps come from: a study, a question about one, or an archive.
struct MapSource {
  const study::Study& whole;
  const study::Layout& layout;
  std::function<std::optional<study::Mesh>(uint32_t place, bool needed)> mesh;
  bool is_answer = false, is_for_maps_file = false, names_runs = false, has_total_indices = false;
};

// All that does not depend on the epoch.
Contents plan_contents(const MapSource& source, const WindowedStudy& part,
                       const ExportOptions& options, const Format& format) {
  const bool answer = source.is_answer;
  const study::Study& study = part.study;
  Contents contents = {.study = study,
                       .windows = part.windows,
                       .whole_study = source.whole,
                       .layout = source.layout,
                       .options = options,
                       .fields = answer ? study.fields : choose_fields(study, options.fields),
                       .percentiles = options.percentiles.empty() ? study.estimator.percentiles
                                                                  : ascending(options.percentiles),
                       .thresholds = ascending(study.estimator.thresholds, options.thresholds),
                       .only_step = options.step};
  contents.has_total_indices = source.has_total_indices || options.question.saltelli;
  contents.names_runs = source.names_runs || options.question.which_run ||
                        std::ranges::any_of(options.maps, [](const std::string& map) {
                          return map.ends_with("_run");
                        });
  for (study::FieldSpec& field : contents.fields) {
    field.thresholds = ascending(field.thresholds, options.thresholds);
    field.sampling_error |= options.sampling_error;
    // A file has the dry values too, for which no disk was planned. So only a named one has many.
    constexpr double kMostUnaskedBytes = 10e9;
    const double values = double(study.place_of(field).cells) * field.steps * study.runs.count;
    const bool too_many = values * double(value_bytes(field.precision)) > kMostUnaskedBytes &&
                          source.is_for_maps_file;
    field.keep_values &= !format.flat && !options.without_values && !too_many;
  }
  contents.gauge_values =
      format.has_maps() ? !format.flat && !options.without_values : options.each_run;
  contents.gauge_values &= !answer;
  if (!format.has_maps() && !answer) keep_fields_with_gauges(contents);
  if (format.flat) choose_maps(contents, options.maps);
  for (study::FieldSpec& field : contents.fields) {
    if (options.step) cut_down_to_step(field, *options.step);
  }
  if (format.has_one_place())
    keep_fields_that_share_axes(contents, !options.fields.empty() || !options.maps.empty());
  contents.meshes.resize(study.places.size());
  for (uint32_t place = 0;
       place < study.places.size() && format.has_maps() && !options.only_nearest; ++place) {
    const bool has_fields = std::ranges::count(contents.fields, place, &study::Field::place) > 0;
    if (format.flat ? !has_fields : !contents.has_place(place)) continue;
    std::optional<study::Mesh>& mesh = contents.meshes[place];
    mesh = source.mesh(place, format.flat);
    if (format.is_xdmf() && !mesh) mesh = mesh_for_xdmf(study.places[place]);
    if (format.is_xdmf() && mesh->types.empty()) add_vertices(*mesh);
  }
  return contents;
}

std::string fetch_sensitivity_warning(ApiClient& client, const Contents& contents) {
  std::vector<std::string> all;
  for (const study::FieldSpec& field : contents.fields) {
    if (field.inputs.empty()) continue;
    for (size_t split = 0; split < places_in(contents.splits(field)); ++split) {
      const nlohmann::json one_cell = client.get(
          fmt::format("/v1/maps/{}?epoch={}&manifest=false&statistics=unexplained&steps=0&cells=0"
                      "&format=json{}",
                      field.name, contents.epoch, contents.query(field, split)));
      for (const nlohmann::json& warning : one_cell.at("sensitivity_warnings")) {
        if (std::ranges::count(all, warning.get<std::string>()) == 0) all.push_back(warning);
      }
    }
  }
  return fmt::format("{}", fmt::join(all, " "));
}

void fetch_weights(ApiClient& client, Contents& contents) {
  const study::Weights& weights = contents.study.weights;
  if (weights.empty()) return;
  const study::Field weighted{weights.fields.empty() ? "" : weights.fields.front()};
  contents.weight_axes = contents.splits(weighted);
  for (size_t split = 0; split < places_in(contents.weight_axes); ++split) {
    const nlohmann::json answer = client.get(fmt::format(
        "/v1/weights?epoch={}&manifest=false{}", contents.epoch, contents.query(weighted, split)));
    const std::vector<double> of_runs = answer.at("run_weight");
    if (of_runs.size() != contents.manifest.size())
      throw ApiError::bad_answer("/v1/weights", "it lacks runs");
    for (const uint32_t place : contents.runs.places())
      contents.run_weights.push_back(of_runs[place]);
    if (weights.sets.empty()) continue;
    contents.counted_rates.push_back(answer.at("counted_rate"));
    contents.missing_rates.push_back(answer.at("missing_rate"));
  }
}

void check_xdmf_names(const ExportOptions& options, const fs::path& arrays) {
  if (is_there(arrays) && !holds_xdmf_arrays(arrays)) {
    throw UserError(
        fmt::format("{} needs {} for its arrays, and that is not from an earlier export.\n  No "
                    "file was changed. Move it away, or choose another name.",
                    options.file.string(), arrays.string()));
  }
  const fs::path namesake =
      fs::path(options.file)
          .replace_extension(options.file.extension() == ".xmf" ? ".xdmf" : ".xmf");
  if (is_there(arrays) && is_there(namesake)) {
    throw UserError(
        fmt::format("{} needs {} for its arrays, and that holds those of {}.\n  No file was "
                    "changed. Remove that export, or choose another name.",
                    options.file.string(), arrays.string(), namesake.string()));
  }
}

// `draft` has the whole of the format's arrays.
void put_in_place(const Draft& draft, const Format& format, const Contents& contents) {
  const ExportOptions& options = contents.options;
  const fs::path arrays = format.arrays_of(options.file);
  SetAside earlier;
  if (format.flat) earlier.side_files_of(options.file);
  std::optional<Draft> description;
  if (format.is_xdmf()) {
    description.emplace(options.file).write(xdmf_text(contents, arrays.filename()));
    description->sync();
    earlier.own(options.file);
    earlier.own(arrays);
  }
  draft.move_into_place();
  if (description) description->move_into_place();
  if (format.create != create_netcdf && format.has_maps()) warn_of_missing_rate(contents);
}

Contents plan_from(const Archive& archive, const WindowedStudy& part,
                   const ExportOptions& options) {
  const auto mesh = [&](uint32_t place, bool needed) {
    const std::optional<study::MeshSpec>& spec = archive.study().places[place].mesh;
    std::optional<study::Mesh> found = archive.mesh(place);
    if (found || !needed || !spec || spec->is_grid()) return found;
    throw UserError(
        "the archive lacks its mesh, which could not be read when it was written.\n  Export it "
        "again from its study.");
  };
  Contents contents = plan_contents({archive.study(), archive.layout(), mesh, false, false,
                                     archive.names_runs(), archive.has_total_indices()},
                                    part, options, format_of(options));
  contents.saved_windows = archive.windows();
  archive.complete(contents);
  return contents;
}

const fs::path& with_guards(const fs::path& file) {
  guard_against_strangers();
  calm_hdf5();
  return file;
}

// Nothing if the ledger's definition has ceased to be the `published` one.
std::optional<Exported> write_files(const study::StudyDirectory& directory, ApiClient& client,
                                    const std::optional<study::Cache>& published,
                                    const ExportOptions& options, const Hurry& hurry) try {
  const study::Study study =
      study::study_of(published ? published->definition : directory.definition(), directory);
  const Format format = format_of(options);
  const auto answer =
      is_a_question(study, options) ? std::make_unique<Answer>(directory, study, options) : nullptr;
  WindowedStudy part =
      answer ? cut_down_to_window(answer->study(), answer->study().fields, options.window)
             : cut_down_to_window(study, choose_fields(study, options.fields), options.window);
  Contents contents = plan_contents(
      {answer ? answer->study() : study, answer ? answer->layout() : directory.layout(),
       std::bind_front(load_mesh, std::cref(part.study)), bool(answer),
       is_maps_file(options.file, directory)},
      part, options, format);
  const study::Layout& layout = directory.layout();
  const fs::file_time_type replaces = version_of(options.file);
  const nlohmann::json snapshot = client.get("/v1/snapshot");
  const std::jthread pin = keep_pinned(directory, snapshot);
  if (has_been_edited(client, published)) return std::nullopt;
  contents.lacks_parameters =
      !published && snapshot.value("definition", "") != study::digest_of(study);
  // The maps need no table. But maps.nc may have the last record of the runs' parameters.
  if (contents.lacks_parameters && is_maps_file(options.file, directory)) {
    throw UserError(
        "the ledger has yet to be given the table of the runs' parameters, so maps.nc was left as "
        "it is.\n  Give `quorra up` the right table, or start a host that has it. If it is lost, "
        "`quorra export NAME.nc` still writes the maps.");
  }
  snapshot.at("epoch").get_to(contents.epoch);
  snapshot.at("manifest").get_to(contents.manifest);
  contents.runs = RunOrder(contents.manifest);
  snapshot.at("planned_runs").get_to(contents.planned_runs);
  snapshot.at("uncounted_runs").get_to(contents.uncounted_runs);
  snapshot.at("uncounted_by_scenario").get_to(contents.uncounted_by_scenario);
  snapshot.at("failed").get_to(contents.failed);
  answer ? answer->prepare(contents, part.study.weights, client, hurry)
         : fetch_weights(client, contents);
  if (options.only_nearest) {
    if (has_been_edited(client, published)) return std::nullopt;
    return Exported{.epoch = contents.epoch,
                    .runs = contents.manifest.size(),
                    .warning = warning_about(contents),
                    .nearest = contents.nearest};
  }
  const fs::path arrays = format.arrays_of(options.file);
  const bool is_deflated = format.create == create_netcdf && contents.has_footprints();
  make_room(arrays,
            format.has_maps() ? map_bytes(contents) / (is_deflated ? kBestDeflation : 1) : 0);
  if (!contents.lacks_parameters) {
    const uint32_t planned = layout.estimator.planned_runs;
    contents.parameters = parameters_of(contents.runs.ids(), study, planned);
    contents.failed_parameters = parameters_of(contents.failed, study, planned);
  }
  for (const study::FieldSpec& field : contents.fields) {
    contents.at_gauges[field.name] = fetch_gauges(client, contents, field);
    if (!field.tolerance || !contents.tolerance_verdict.empty()) continue;
    contents.tolerance_verdict =
        client.get(fmt::format("/v1/tolerances?epoch={}", contents.epoch)).at("verdict");
  }
  const nlohmann::json model = client.get(fmt::format("/v1/model?epoch={}", contents.epoch));
  if (model.at("digest").is_string()) contents.model = model["digest"];
  contents.model_statement = model.at("statement");
  if (!answer) contents.sensitivity_warning = fetch_sensitivity_warning(client, contents);
  const MapsIdentity identity = identity_of_maps(
      directory, study, {contents.planned_runs, contents.failed, contents.uncounted_by_scenario},
      snapshot.value("epoch_bookmark", ""));
  if (!answer && options.fields.empty() && options.percentiles.empty() && !options.step &&
      options.window.empty() && format.create == create_netcdf && !options.without_values &&
      !contents.lacks_parameters) {
    contents.study_id = directory.id();
    contents.identity = identity;
    contents.basis = basis_of(study).dump();
  }

  guard_against_strangers();
  calm_hdf5();
  if (format.is_xdmf()) check_xdmf_names(options, arrays);
  // The ranks work this out while the file is being laid out.
  auto judged = std::async(std::launch::async, [&] {
    return answer ? Json() : fetch_accuracy(directory, contents, hurry);
  });
  auto surveyed = std::async(std::launch::async, [&] {
    return options.with_errors ? fetch_errors(directory, contents, hurry)
                               : std::vector<MapErrors>();
  });
  auto notable = std::async(std::launch::async, [&] {
    return options.with_errors ? survey_runs(directory, contents, hurry)
                               : std::vector<NotableRuns>();
  });
  const Draft draft(arrays,
                    is_maps_file(arrays, directory) ? study::mode_within(directory.path()) : 0644);
  const auto file =
      (answer && !format.has_maps() ? create_table : format.create)(draft.path(), contents);
  if (contents.gauge_values) fetch_gauge_values(client, contents, *file);
  if (answer) answer->write(contents, *file);
  if (format.has_maps() && !answer) fetch_maps(directory, contents, *file, options.progress, hurry);
  const nlohmann::json accuracy = judged.get();
  std::vector<MapErrors> errors = surveyed.get();
  std::vector<NotableRuns> notable_runs = notable.get();
  if (!answer)
    contents.verdict = {accuracy.at("statement"), accuracy.at("verdict"), accuracy.at("outside")};
  file->close();
  if (format.create == create_netcdf) draft.seal();
  draft.sync();
  if (format.create == create_netcdf && version_of(options.file) != replaces && !answer &&
      has_sound_seal(options.file) && netcdf_is_later(options.file, contents)) {
    throw UserError(fmt::format("{} has been written with later maps meanwhile, and is left so.",
                                options.file.string()));
  }
  if (has_been_edited(client, published)) return std::nullopt;
  put_in_place(draft, format, contents);
  return Exported{identity,
                  published,
                  study.runs.count,
                  contents.epoch,
                  contents.manifest.size(),
                  contents.identity == identity &&
                      contents.manifest.size() + contents.failed.size() >= contents.planned_runs,
                  fs::file_size(reach(arrays)),
                  warning_about(contents),
                  contents.verdict,
                  contents.tolerance_verdict,
                  accuracy,
                  std::move(errors),
                  std::move(notable_runs),
                  contents.nearest};
} catch (const ApiError& error) {
  // The servers refuse to go on with weights that they no longer have.
  if (error.temporary() || !has_been_edited(client, published)) throw;
  return std::nullopt;
}

}  // namespace

void check_options(const ExportOptions& options) {
  const Format format = format_of(options);
  const auto refuse_if = [](bool is_wrong, const char* why) {
    if (is_wrong) throw UserError(why);
  };
  refuse_if(!format.flat && !options.maps.empty(),
            "--map needs a file in which each map has its own name.\n  Add --gis, or choose with "
            "--field and --percentile.");
  refuse_if(options.resolution && format.create != create_geotiff,
            "--resolution is for a GeoTIFF.\n  End the file's name in .tif.");
  refuse_if(format.is_xdmf() && options.file.filename().string().find(':') != std::string::npos,
            "XDMF's readers cut a file's name at a colon.\n  Choose a name without one.");
  const Question& question = options.question;
  refuse_if(
      format.flat && question.has_features(),
      "--at and --gauge make a table.\n  End the file's name in .csv, or in .nc without --gis.");
  refuse_if(!question.data.empty() && question.expressions.empty() && question.totals.empty(),
            "--data is for an expression.\n  Use its name in --expression or --total.");
  refuse_if(options.each_run && options.without_values,
            "--each-run and --without-values contradict each other.");
  refuse_if(options.each_run && (question.empty() ? format.has_maps() : format.flat),
            "--each-run is for the gauges.\n  End the file's name in .csv.");
  const std::vector<double>& window = options.window;
  refuse_if(
      !window.empty() && !(window.size() == 4 && window[0] <= window[2] && window[1] <= window[3]),
      "--window takes four numbers: the least x and y, and then the greatest.\n  An example "
      "is --window 3000,500,4000,1500.");
  refuse_if(!window.empty() && (question.has_features() || !question.totals.empty()),
            "--window is for maps.\n  For a total over part of the mesh, give --at a polygon.");
  refuse_if(!window.empty() && !format.has_maps(),
            "--window is for maps, and a CSV file has only the gauges.\n  Leave it out.");
  const double resolution = options.resolution.value_or(1);
  refuse_if(!(resolution > 0 && std::isfinite(resolution)),
            "--resolution must be a positive number: the width of a pixel.");
  const bool are_outlines = format.create == create_geopackage;
  refuse_if(!are_outlines && !options.levels.empty(),
            "--above is for outlines.\n  End the file's name in .gpkg, or use --exceed.");
  refuse_if(are_outlines && (options.levels.empty() || options.maps.empty()),
            "outlines need a map and a level.\n  Give both, as in --map peak_p95 --above 0.3.");
  refuse_if(std::ranges::any_of(options.levels, [](double level) { return !std::isfinite(level); }),
            "--above takes only finite numbers.");
}

Exported export_maps(const study::StudyDirectory& directory, const ExportOptions& options) try {
  if (!options.window.empty() && is_maps_file(options.file, directory))
    throw UserError("the study's own maps.nc holds every cell.\n  Give --window another file.");
  if (!options.question.empty() && is_maps_file(options.file, directory))
    throw UserError("maps.nc holds the study's own maps.\n  Give the answer's file another name.");
  const Hurry hurry = [&options] { return !options.why_give_up().empty(); };
  ApiClient client(api_access(directory), kExportTimeout, hurry);
  while (true) {
    const auto published = fetch_definition(client, study::read_cache(directory.path()));
    if (auto done = write_files(directory, client, published, options, hurry))
      return std::move(*done);
  }
} catch (const UserError&) {
  throw;
} catch (const std::runtime_error& error) {
  const std::string why = options.why_give_up();
  throw UserError(
      fmt::format("cannot write {}: {}\n  No file was changed, and the study's results "
                  "are safe. Run `quorra export` to try again.",
                  options.file.string(), why.empty() ? error.what() : why));
}

ArchivePlan::ArchivePlan(const fs::path& file, const ExportOptions& options)
    : archive(with_guards(file)),
      part(cut_down_to_window(archive.study(), choose_fields(archive.study(), options.fields),
                              options.window)),
      contents(plan_from(archive, part, options)) {}

Exported export_archive(const fs::path& archive, const ExportOptions& options) try {
  const Format format = format_of(options);
  if (!options.question.empty())
    throw UserError(
        "a question needs the study itself, and not its archive.\n  Give --dir in place of "
        "--from.");
  if (format.create == create_netcdf)
    throw UserError(
        "the archive is such a file already.\n  Add --gis, or choose another format. Python can "
        "save any part of it.");
  const fs::path arrays = format.arrays_of(options.file);
  if (is_same_file(archive, options.file) || is_same_file(archive, arrays))
    throw UserError("that would replace the archive.\n  Give the export another name.");
  const ArchivePlan plan(archive, options);
  const Contents& contents = plan.contents;
  make_room(arrays, format.has_maps() ? map_bytes(contents) : 0);
  if (format.is_xdmf()) check_xdmf_names(options, arrays);
  const Draft draft(arrays);
  const auto file = format.create(draft.path(), contents);
  plan.archive.write(contents, *file);
  file->close();
  draft.sync();
  put_in_place(draft, format, contents);
  return {.epoch = contents.epoch,
          .runs = contents.manifest.size(),
          .bytes = fs::file_size(reach(arrays)),
          .warning = warning_about(contents),
          .verdict = contents.verdict};
} catch (const UserError&) {
  throw;
} catch (const std::runtime_error& error) {
  throw UserError(fmt::format("cannot write {} from {}: {}\n  No file was changed.",
                              options.file.string(), archive.string(), error.what()));
}

bool is_maps_file(const fs::path& file, const study::StudyDirectory& directory) {
  return fs::weakly_canonical(file) == fs::weakly_canonical(maps_file(directory));
}

MapsIdentity identity_of_maps(const study::StudyDirectory& directory, const study::Study& study,
                              const RunSummary& summary, const std::string& bookmark) {
  Bytes sources = encode(summary);
  for (const std::string& text : {directory.id(), study::digest_of(study)})
    Encoder(sources).put(text);
  for (const study::PlaceSpec& place : study.places) {  // a damaged copy gives no positions
    if (place.mesh && !place.mesh->is_grid())
      Encoder(sources).put(checksum(bytes_of(try_read_file(place.mesh->file).value_or(""))));
  }
  return {bookmark, fmt::format("{}{:016x}", meaning_of(study), checksum(sources))};
}

bool maps_file_is(const study::StudyDirectory& directory, const MapsIdentity& identity) {
  return identity_in_maps_file(directory) == identity;
}

bool maps_file_predates(const study::StudyDirectory& directory, const study::Study& study) {
  const std::string made_from = identity_in_maps_file(directory).made_from;
  return made_from.starts_with(kContentsVersion) && !made_from.starts_with(meaning_of(study));
}

bool maps_file_is_of_another_release(const study::StudyDirectory& directory) {
  const std::string made_from = identity_in_maps_file(directory).made_from;
  return !made_from.empty() && !made_from.starts_with(kContentsVersion);
}

}  // namespace quorra::api
