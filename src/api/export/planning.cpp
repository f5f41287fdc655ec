#include "api/export/planning.h"

#include <fmt/format.h>

#include <set>

#include "api/export/flat_maps.h"
#include "api/export/saved_page.h"
#include "study/mesh/globe.h"

namespace quorra::api {
namespace {

void cut_down_to_step(study::FieldSpec& field, uint32_t step) {
  if (field.steps == 1) return;
  if (step >= field.steps) {
    throw UserError(fmt::format("the steps of {} are 0 to {}, so nothing was exported.", field.name,
                                field.steps - 1));
  }
  field.steps = 1;
  if (field.time) field.time = {.start = field.time->at(step), .units = field.time->units};
}

std::vector<double> ascending(const std::vector<double>& values,
                              const std::vector<double>& more = {}) {
  std::set<double> distinct(values.begin(), values.end());
  distinct.insert(more.begin(), more.end());
  return {distinct.begin(), distinct.end()};
}

// For a mesh that has only nodes, since XDMF needs cells.
void add_vertices(study::Mesh& mesh) {
  for (uint32_t node = 0; node < mesh.points.size() / 3; ++node) {
    mesh.types.push_back(study::kVertex);
    mesh.connectivity.push_back(node);
    mesh.offsets.push_back(node + 1);
  }
}

bool is_bare_total(const Contents& contents, const study::FieldSpec& field) {
  return contents.study.place_of(field).name == "total" && field.gauges.empty();
}

// Those with gauges. A study's totals are a question, but an archive has their figures.
void keep_fields_for_table(Contents& contents, bool is_archive) {
  const auto totals = std::ranges::count_if(
      contents.fields, [&](const auto& field) { return is_bare_total(contents, field); });
  const bool has_gauges =
      std::ranges::any_of(contents.fields, [](const auto& field) { return !field.gauges.empty(); });
  if (is_archive && totals > 0 && !has_gauges &&
      (contents.options.fields.empty() || totals == std::ssize(contents.fields))) {
    std::erase_if(contents.fields, [&](const auto& one) { return !is_bare_total(contents, one); });
    return;
  }
  const size_t others =
      std::erase_if(contents.fields, [](const auto& field) { return field.gauges.empty(); });
  if (contents.fields.empty() || (others > 0 && !contents.options.fields.empty())) {
    throw UserError(
        "a CSV file holds only fields that have gauges, so nothing was exported.\n  Choose others "
        "with --field. Python reads any cell's percentiles.");
  }
}

// Of all its maps and kept values, uncompressed.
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

}  // namespace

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
    for (const char* suffix : kOptionalSuffixes) {
      const std::string name = field.name + suffix;
      if (source.lacks(name) || std::ranges::count(study.fields, name, &study::Field::name) > 0)
        contents.left_out.emplace(field.name, suffix);
    }
    // A file has the dry values too, for which no disk was planned. So only a named one has many.
    constexpr double kMostUnaskedBytes = 10e9;
    const double values = double(study.place_of(field).cells) * field.steps * study.runs.count;
    const bool too_many = values * double(value_bytes(field.precision)) > kMostUnaskedBytes &&
                          source.is_for_maps_file;
    field.keep_values &= !format.flat && !options.without_values && !too_many;
  }
  contents.gauge_values =
      format.has_maps() ? !format.flat && !options.without_values : options.each_run;
  if (!format.has_maps() && !answer) keep_fields_for_table(contents, source.is_archive);
  contents.gauge_values &= !answer && !is_table_of_totals(contents);
  if (format.flat) choose_maps(contents, options.maps);
  if (format.create == create_html) choose_maps_to_draw_with(contents);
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
    if (const auto& spec = study.places[place].mesh;
        format.is_xdmf() && spec && spec->in_degrees() && !spec->is_grid()) {
      contents.seam_nodes = study::close_seam(*mesh);
      if (!spec->at_nodes) contents.seam_nodes.clear();
    }
  }
  return contents;
}

bool is_table_of_totals(const Contents& contents) {
  return !format_of(contents.options).has_maps() && is_bare_total(contents, contents.fields.at(0));
}

uint64_t least_file_bytes(const Contents& contents) {
  constexpr uint64_t kBestDeflation = 200;  // of maps that are dry everywhere
  const Format format = format_of(contents.options);
  const bool is_deflated = format.create == create_netcdf && contents.has_footprints();
  return format.has_maps() ? map_bytes(contents) / (is_deflated ? kBestDeflation : 1) : 0;
}

uint64_t maps_file_bytes(const study::Study& study, const study::Layout& layout) {
  const ExportOptions options{.file = "maps.nc"};
  const WindowedStudy whole = cut_down_to_window(study, {}, {});
  const auto no_mesh = [](uint32_t, bool) { return std::optional<study::Mesh>(); };
  Contents contents =
      plan_contents({.whole = study, .layout = layout, .mesh = no_mesh, .is_for_maps_file = true},
                    whole, options, format_of(options));
  contents.manifest.resize(study.runs.count);
  return least_file_bytes(contents);
}

}  // namespace quorra::api
