#include "api/export/archive/archive.h"

#include <netcdf.h>

#include "api/export/archive/checks.h"
#include "api/export/archive/description.h"
#include "api/export/file_seal.h"
#include "api/export/planning.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::api {
namespace {

constexpr size_t kValuesInArchiveBlock = 1 << 20;

void check_read(int status) {
  if (status != NC_NOERR) throw std::runtime_error(nc_strerror(status));
}

std::vector<size_t> shape_of(int group, int variable) {
  int count = 0;
  check_read(nc_inq_varndims(group, variable, &count));
  std::vector<int> dimensions(count);
  check_read(nc_inq_vardimid(group, variable, dimensions.data()));
  std::vector<size_t> shape;
  for (const int dimension : dimensions)
    check_read(nc_inq_dimlen(group, dimension, &shape.emplace_back()));
  return shape;
}

[[noreturn]] void refuse_variable(int group, int variable) {
  std::array<char, NC_MAX_NAME + 1> name = {};
  check_read(nc_inq_varname(group, variable, name.data()));
  throw CorruptData(fmt::format("its variable {} has the wrong type or shape", name.data()));
}

// NetCDF fills a buffer by the variable's own type and dimensions, whatever the caller expects.
void read_part(int group, int variable, nc_type type, const std::vector<size_t>& start,
               const std::vector<size_t>& count, void* values) {
  nc_type own = NC_NAT;
  check_read(nc_inq_vartype(group, variable, &own));
  if (own != type || shape_of(group, variable).size() != start.size())
    refuse_variable(group, variable);
  check_read(nc_get_vara(group, variable, start.data(), count.data(), values));
}

nc_type stored_type(const study::Field& field) {
  return field.precision == estimator::Precision::kFloat32 ? NC_FLOAT : NC_DOUBLE;
}

std::vector<std::string> texts_of(int file, int variable, nc_type type, size_t count) {
  if (shape_of(file, variable) != std::vector{count}) refuse_variable(file, variable);
  std::vector<std::string> texts;
  const auto read_as = [&]<class Value>(nc_type as, std::vector<Value> values) {
    read_part(file, variable, as, {0}, {count}, values.data());
    for (const Value& value : values) texts.push_back(fmt::format("{}", value));
    if constexpr (std::is_pointer_v<Value>) nc_free_string(count, values.data());
  };
  if (count == 0) return texts;
  type == NC_STRING  ? read_as(NC_STRING, std::vector<char*>(count))
  : type == NC_INT64 ? read_as(NC_INT64, std::vector<int64_t>(count))
                     : read_as(NC_DOUBLE, std::vector<double>(count));
  return texts;
}

}  // namespace

Archive::File::File(const std::filesystem::path& path) {
  if (!is_there(path)) throw UserError(fmt::format("there is no file {}.", path.string()));
  if (!has_sound_seal(path)) {
    throw UserError(fmt::format(
        "{} is damaged, has been changed, or is not a study's maps.nc.\n  Give that file as Quorra "
        "wrote it, or one from `quorra export NAME.nc` without --gis.",
        path.string()));
  }
  // NetCDF would take a name such as http://... for a link.
  check_read(nc_open(reach(std::filesystem::absolute(path)).c_str(), NC_NOWRITE, &id));
}

Archive::File::~File() { nc_close(id); }

// The group's variables are not compressed, so none is larger than the file.
bool Archive::read_whole(const std::string& name, int type, auto& values) const {
  int variable = 0;
  if (nc_inq_varid(group_, name.c_str(), &variable) != NC_NOERR) return false;
  const std::vector<size_t> shape = shape_of(group_, variable);
  if (shape.size() != 1 || shape[0] > std::filesystem::file_size(reach(path_)))
    refuse_variable(group_, variable);
  values.resize(shape[0]);
  if (!values.empty()) read_part(group_, variable, type, {0}, shape, values.data());
  return true;
}

// So that nothing is sized by the description alone.
void Archive::check_size(const study::FieldSpec& field) const {
  const int variable = variable_named(field.name);
  const std::vector<size_t> shape = shape_of(file_.id, variable);
  if (shape.size() < 2 || shape.back() != study_.place_of(field).cells ||
      (field.steps > 1 && shape[shape.size() - 2] != field.steps))
    refuse_variable(file_.id, variable);
}

Archive::Archive(const std::filesystem::path& file) : path_(file), file_(file) {
  std::string text;
  if (nc_inq_grp_ncid(file_.id, kArchiveGroup, &group_) != NC_NOERR ||
      !read_whole("description", NC_CHAR, text)) {
    throw UserError(fmt::format(
        "{} has no mesh, since an earlier release wrote it, or it is a table of features.\n  "
        "`quorra export` writes a study's maps.nc again. Python reads this one with quorra.open.",
        path_.string()));
  }
  description_ = nlohmann::json::parse(text);
  if (description_.at("format") != 1)
    throw UserError(
        fmt::format("a later release of Quorra wrote {}.\n  Use that release.", path_.string()));
  study_ = described_study(description_);
  windows_ = described_windows(description_);
  check_described(study_, windows_);
  layout_ = described_layout(description_, study_);
  for (const study::FieldSpec& field : study_.fields) check_size(field);
}

std::optional<study::Mesh> Archive::mesh(uint32_t place) const {
  const auto& [name, cells, spec] = study_.places.at(place);
  study::Mesh mesh;
  if (!spec || spec->is_grid() || !read_whole(name + "_points", NC_DOUBLE, mesh.points) ||
      !read_whole(name + "_types", NC_UBYTE, mesh.types) ||
      !read_whole(name + "_offsets", NC_UINT, mesh.offsets) ||
      !read_whole(name + "_connectivity", NC_UINT, mesh.connectivity))
    return std::nullopt;
  study::check_mesh(mesh, cells, spec->at_nodes);
  return mesh;
}

bool Archive::lacks(const std::string& variable) const {
  int id = 0;
  return nc_inq_varid(file_.id, variable.c_str(), &id) != NC_NOERR;
}

int Archive::variable_named(const std::string& name) const {
  int variable = 0;
  if (nc_inq_varid(file_.id, name.c_str(), &variable) == NC_NOERR) return variable;
  throw UserError(
      fmt::format("{} lacks {}, so nothing was exported.\n  Only the study itself can give that.",
                  path_.string(), name));
}

std::vector<size_t> Archive::place_of(const Contents& contents, const FlatMap& map) const {
  variable_named(map.field.name + map.variable.suffix);
  std::vector<size_t> places = places_along(contents.axes(map.field, map.variable), map.index);
  const auto kind = map.variable.kind;
  if (kind != estimator::Statistic::Kind::kPercentile && !has_threshold(kind)) return places;
  if (map.variable.is_at_zero()) return places;
  const std::vector<double>& saved =
      has_threshold(kind)
          ? std::ranges::find(study_.fields, map.field.name, &study::Field::name)->thresholds
          : study_.estimator.percentiles;
  const double wanted = contents.arguments(map.field, kind)[places.back()];
  places.back() = std::ranges::find(saved, wanted) - saved.begin();
  if (places.back() < saved.size()) return places;
  throw UserError(
      fmt::format("{} lacks {}, so nothing was exported.\n  Its {}s are {}. Only the study itself "
                  "can give others.",
                  path_.string(), map.name, about(kind).argument, fmt::join(saved, ", ")));
}

study::ParameterTable Archive::parameters(const std::string& prefix, size_t runs) const {
  study::ParameterTable table;
  std::vector<std::vector<std::string>> columns;
  int variables = 0;
  check_read(nc_inq_nvars(file_.id, &variables));
  for (int variable = 0; variable < variables; ++variable) {
    std::array<char, NC_MAX_NAME + 1> name = {};
    nc_type type = NC_NAT;
    check_read(nc_inq_var(file_.id, variable, name.data(), &type, nullptr, nullptr, nullptr));
    if (!std::string_view(name.data()).starts_with(prefix)) continue;
    using enum study::ColumnType;
    check_plain_name(table.names.emplace_back(&name[prefix.size()]));
    table.types.push_back(type == NC_STRING ? kText : type == NC_INT64 ? kWhole : kReal);
    columns.push_back(texts_of(file_.id, variable, type, runs));
  }
  for (size_t run = 0; run < runs; ++run) {
    for (const std::vector<std::string>& column : columns) table.rows.add(column[run]);
    table.rows.end_row();
  }
  return table;
}

std::vector<double> Archive::at_gauges(const Contents& contents,
                                       const study::FieldSpec& field) const {
  if (field.gauges.empty()) return {};
  const int variable = variable_named(field.name + "_at_gauges");
  const size_t dimensions = shape_of(file_.id, variable).size();
  std::vector<double> values;
  for (size_t index = 0, end = contents.count(field, kVariables[0]); index < end; ++index) {
    const FlatMap map{
        flat_name(contents, field, kVariables[0], index), "", field, kVariables[0], {}, index};
    std::vector<size_t> start = place_of(contents, map), count(start.size(), 1);
    if (dimensions > start.size() + 1)
      start.push_back(contents.steps_skipped(field)), count.push_back(field.steps);
    start.push_back(0), count.push_back(field.gauges.size());
    const size_t each = field.steps * field.gauges.size();
    Bytes part(each * value_bytes(field.precision));
    read_part(file_.id, variable, stored_type(field), start, count, part.data());
    std::ranges::copy(as_doubles(field, part.data(), each), std::back_inserter(values));
  }
  return values;
}

void Archive::complete(Contents& contents) const {
  describe_epoch(description_, contents);
  check_epoch(contents);
  for (const auto& [name, step] : contents.question) {
    if (name != "only_step" || !contents.only_step) continue;
    if (step != std::to_string(*contents.only_step))
      throw UserError(
          fmt::format("{} has only step {}, so nothing was exported.", path_.string(), step));
    contents.only_step.reset();
  }
  contents.parameters = parameters("parameter_", contents.manifest.size());
  contents.failed_parameters = parameters("failed_parameter_", contents.failed.size());
  for (const FlatMap& map : flat_maps(contents)) place_of(contents, map);
  for (const study::FieldSpec& field : contents.fields)
    contents.at_gauges[field.name] = at_gauges(contents, field);
}

Bytes Archive::read(const Contents& contents, const FlatMap& map, const Block& block) const {
  const int variable = variable_named(map.field.name + map.variable.suffix);
  std::vector<size_t> start = place_of(contents, map), count(start.size(), 1);
  const bool has_steps = shape_of(file_.id, variable).size() > start.size() + 1;
  const size_t axes = start.size(),
               first_step = contents.steps_skipped(map.field) + block.first_step;
  start.resize(axes + has_steps + 1), count.resize(start.size(), 1);
  // Only a window that was asked for now is part of the file's cells.
  const std::optional<Window>& window = contents.windows[map.field.place];
  const size_t width = value_bytes(map.field.precision);
  Bytes values(block.steps * block.cells * width);
  for (size_t step = 0; step < block.steps; ++step) {
    if (has_steps) start[axes] = first_step + step;
    for (size_t done = 0; done < block.cells; done += count.back()) {
      const size_t cell = block.first_cell + done;
      start.back() = window ? window->id_of(cell) : cell;
      count.back() = std::min(block.cells - done,
                              window ? window->size[0] - cell % window->size[0] : SIZE_MAX);
      read_part(file_.id, variable, stored_type(map.field), start, count,
                &values[(step * block.cells + done) * width]);
    }
  }
  return values;
}

// Its variable has the dimensions `before`, the runs, any steps, and those `after`.
Bytes Archive::of_each_run(const Contents& contents, const study::FieldSpec& field,
                           const char* suffix, std::vector<size_t> before, size_t after) const {
  const int variable = variable_named(field.name + suffix);
  std::vector<size_t> start = std::move(before), count(start.size(), 1);
  start.push_back(0), count.push_back(contents.manifest.size());
  if (shape_of(file_.id, variable).size() > start.size() + after)
    start.push_back(contents.steps_skipped(field)), count.push_back(field.steps);
  start.resize(start.size() + after), count.resize(start.size(), 1);
  Bytes values(contents.manifest.size() * field.steps * value_bytes(field.precision));
  read_part(file_.id, variable, stored_type(field), start, count, values.data());
  return values;
}

void Archive::write_totals(const Contents& contents, MapFile& file) const {
  for (const study::FieldSpec& field : contents.fields) {
    if (!contents.options.each_run) break;
    const Bytes values = of_each_run(contents, field, "_values", {}, 1);
    const size_t width = value_bytes(field.precision);
    for (size_t step = 0; step < field.steps; ++step) {
      for (size_t run = 0; run < contents.manifest.size(); ++run)
        file.write_kept({field, step, 1, 0, 1, run, 1},
                        &values[(run * field.steps + step) * width]);
    }
  }
  for (const FlatMap& map : flat_maps(contents)) {
    const size_t split =
        map.index * places_in(contents.splits(map.field)) / contents.count(map.field, map.variable);
    for (size_t step = 0; step < map.field.steps; ++step) {
      const Block block{
          .field = map.field, .first_step = step, .steps = 1, .cells = 1, .split = split};
      file.write(block, map.variable, map.index, read(contents, map, block).data());
    }
  }
}

void Archive::write_gauges(const Contents& contents, const study::FieldSpec& field,
                           MapFile& file) const {
  const size_t runs = contents.manifest.size();
  for (size_t gauge = 0; gauge < field.gauges.size() && runs > 0; ++gauge) {
    const Bytes values = of_each_run(contents, field, "_values_at_gauges", {gauge}, 0);
    file.write_gauge({field, 0, field.steps, gauge, 1, 0, runs}, values.data());
  }
}

void Archive::write(const Contents& contents, MapFile& file) const {
  if (is_table_of_totals(contents)) return write_totals(contents, file);
  if (contents.options.file.extension() == ".csv") {
    for (const study::FieldSpec& field : contents.fields) {
      if (contents.gauge_values) write_gauges(contents, field, file);
    }
    return;
  }
  const std::vector<FlatMap> maps = flat_maps(contents);
  for (size_t done = 0; const FlatMap& map : maps) {
    const size_t all = contents.study.place_of(map.field).cells, chunk = file.chunk_cells(all);
    const size_t cells = std::min(all, (kValuesInArchiveBlock / chunk + 1) * chunk);
    const size_t steps = std::max<size_t>(kValuesInArchiveBlock / cells, 1);
    for (size_t step = 0; step < map.field.steps; step += steps) {
      for (size_t cell = 0; cell < all; cell += cells) {
        const Block block{map.field, step, std::min(steps, map.field.steps - step), cell,
                          std::min(cells, all - cell)};
        file.write(block, map.variable, map.index, read(contents, map, block).data());
      }
    }
    if (contents.options.progress) contents.options.progress(double(++done) / double(maps.size()));
  }
}

}  // namespace quorra::api
