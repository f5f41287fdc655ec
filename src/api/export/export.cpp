#include "api/export/export.h"

#include <fmt/format.h>

#include <future>

#include "api/client/access.h"
#include "api/client/definition.h"
#include "api/export/archive/plan.h"
#include "api/export/blocks.h"
#include "api/export/destination.h"
#include "api/export/draft.h"
#include "api/export/file_seal.h"
#include "api/export/flat_maps.h"
#include "api/export/gauges.h"
#include "api/export/hdf5.h"
#include "api/export/planning.h"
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

// It differs once the file has been replaced.
fs::file_time_type version_of(const fs::path& file) {
  std::error_code absent;
  return fs::last_write_time(reach(file), absent);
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

void seal_and_sync(const Draft& draft, const Format& format) {
  if (format.create == create_netcdf) draft.seal(Seal::kArchive);
  if (format.create == create_gis_netcdf || format.create == create_geotiff)
    draft.seal(Seal::kForGis);
  draft.sync();
}

// `draft` has the whole of the format's arrays.
void put_in_place(const Draft& draft, const Format& format, const Contents& contents,
                  bool may_be_the_users) {
  const ExportOptions& options = contents.options;
  const fs::path arrays = format.arrays_of(options.file);
  SetAside earlier;
  if (may_be_the_users && may_have_been_edited(options.file, format)) earlier.keep(options.file);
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
  Contents contents =
      plan_contents({archive.study(), archive.layout(), mesh, false, false, archive.names_runs(),
                     archive.has_total_indices(), std::bind_front(&Archive::lacks, &archive), true},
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
  const fs::file_time_type replaces = version_of(options.file);
  const bool may_be_the_users = !options.only_nearest && !is_maps_file(options.file, directory);
  if (may_be_the_users) spare_inputs(options, study), check_destination(options);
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
  if (!options.only_report) make_room(arrays, least_file_bytes(contents));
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
  const auto conclude = [&] {
    const nlohmann::json accuracy = judged.get();
    if (!answer)
      contents.verdict = {accuracy.at("statement"), accuracy.at("verdict"), accuracy.at("outside")};
    return Exported{identity,
                    published,
                    study.runs.count,
                    contents.epoch,
                    contents.manifest.size(),
                    contents.identity == identity &&
                        contents.manifest.size() + contents.failed.size() >= contents.planned_runs,
                    0,
                    warning_about(contents),
                    contents.verdict,
                    contents.tolerance_verdict,
                    accuracy,
                    surveyed.get(),
                    notable.get(),
                    contents.nearest};
  };
  if (options.only_report) return conclude();
  const Draft draft(arrays,
                    is_maps_file(arrays, directory) ? study::mode_within(directory.path()) : 0644);
  const auto file =
      (answer && !format.has_maps() ? create_table : format.create)(draft.path(), contents);
  if (contents.gauge_values) fetch_gauge_values(client, contents, *file);
  if (answer) answer->write(contents, *file);
  if (format.has_maps() && !answer) fetch_maps(directory, contents, *file, options.progress, hurry);
  Exported done = conclude();
  file->close();
  seal_and_sync(draft, format);
  if (format.create == create_netcdf && version_of(options.file) != replaces && !answer &&
      has_sound_seal(options.file) && netcdf_is_later(options.file, contents)) {
    throw UserError(fmt::format("{} has been written with later maps meanwhile, and is left so.",
                                options.file.string()));
  }
  if (has_been_edited(client, published)) return std::nullopt;
  if (may_be_the_users && version_of(options.file) != replaces) check_destination(options);
  put_in_place(draft, format, contents, may_be_the_users);
  done.bytes = fs::file_size(reach(arrays));
  return done;
} catch (const ApiError& error) {
  // The servers refuse to go on with weights that they no longer have.
  if (error.temporary() || !has_been_edited(client, published)) throw;
  return std::nullopt;
}

}  // namespace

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

ArchivePlan::ArchivePlan(const fs::path& file, const ExportOptions& options) try
    : archive(with_guards(file)),
      part(cut_down_to_window(archive.study(), choose_fields(archive.study(), options.fields),
                              options.window)),
      contents(plan_from(archive, part, options)) {
} catch (const UserError&) {
  throw;
} catch (const std::exception& fault) {
  throw UserError(fmt::format("{} cannot be read: {}.\n  Ask for the file as Quorra wrote it.",
                              file.string(), fault.what()));
}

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
  check_destination(options);
  const ArchivePlan plan(archive, options);
  const Contents& contents = plan.contents;
  make_room(arrays, least_file_bytes(contents));
  const Draft draft(arrays);
  const auto file =
      (is_table_of_totals(contents) ? create_table : format.create)(draft.path(), contents);
  plan.archive.write(contents, *file);
  file->close();
  seal_and_sync(draft, format);
  put_in_place(draft, format, contents, /*may_be_the_users=*/true);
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

}  // namespace quorra::api
