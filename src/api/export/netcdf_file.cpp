#include <fmt/format.h>
#include <netcdf.h>

#include <cstring>
#include <map>

#include "api/export/map_file.h"

namespace quorra::api {
namespace {

constexpr size_t kCoordinatesAtOnce = 1 << 20;

void check(int status) {
  if (status == NC_NOERR) return;
  throw std::runtime_error(status == NC_EHDFERR && errno ? std::strerror(errno)
                                                         : nc_strerror(status));
}

class NetcdfFile final : public MapFile {
 public:
  explicit NetcdfFile(const std::filesystem::path& path) {
    check(nc_create(path.c_str(), NC_NETCDF4 | NC_CLOBBER, &id_));
  }
  ~NetcdfFile() override {
    if (id_ >= 0) nc_close(id_);
  }

  void describe(const Contents& contents) {
    check(nc_set_fill(id_, NC_NOFILL, nullptr));
    put_identity(contents);
    put_axes(contents);
    for (uint32_t place = 0; place < contents.meshes.size(); ++place) put_place(contents, place);
    put_runs("", "run id, in commit order", "run", contents.manifest, contents.parameters);
    put_runs("failed_", "id of a run that failed, and is not in the maps", "failed run",
             contents.failed, contents.failed_parameters);
    for (const study::FieldSpec& field : contents.fields) define_maps(field, contents);
  }

  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) override {
    const auto [id, has_steps] = maps_.at(block.field.name + variable.suffix);
    std::vector<size_t> start, count;
    if (variable.axis()) start.push_back(index), count.push_back(1);
    if (has_steps) start.push_back(block.first_step), count.push_back(block.steps);
    start.push_back(block.first_cell), count.push_back(block.cells);
    check(nc_put_vara(id_, id, start.data(), count.data(), values));
  }

  void close() override { check(nc_close(std::exchange(id_, -1))); }

 private:
  void put_text(int variable, const char* name, const std::string& text) {
    if (!text.empty()) check(nc_put_att_text(id_, variable, name, text.size(), text.data()));
  }

  int define(const std::string& name, nc_type type, const std::vector<std::string>& dimensions,
             const std::string& meaning, const std::string& units = {}) {
    std::vector<int> ids;
    for (const std::string& dimension : dimensions) {
      check(nc_inq_dimid(id_, dimension.c_str(), &ids.emplace_back()));
    }
    int variable = 0;
    check(nc_def_var(id_, name.c_str(), type, ids.size(), ids.data(), &variable));
    put_text(variable, "long_name", meaning);
    put_text(variable, "units", units);
    return variable;
  }

  int define_axis(const std::string& name, size_t size, nc_type type, const std::string& meaning,
                  const std::string& units = {}) {
    check(nc_def_dim(id_, name.c_str(), size, nullptr));
    return define(name, type, {name}, meaning, units);
  }

  void fill(int variable, size_t size, const std::function<double(size_t)>& value_at) {
    for (size_t first = 0; first < size; first += kCoordinatesAtOnce) {
      const size_t count = std::min(kCoordinatesAtOnce, size - first);
      std::vector<double> values;
      while (values.size() < count) values.push_back(value_at(first + values.size()));
      check(nc_put_vara_double(id_, variable, &first, &count, values.data()));
    }
  }

  void put_identity(const Contents& contents) {
    const study::Study& study = contents.study;
    const long long epoch = contents.epoch, planned_runs = contents.planned_runs;
    put_text(NC_GLOBAL, "warning", warning_about(contents));
    put_text(NC_GLOBAL, "Conventions", "CF-1.9");
    put_text(NC_GLOBAL, "title", study.name);
    put_text(NC_GLOBAL, "source", "Quorra");
    put_text(NC_GLOBAL, "study_id", contents.study_id);
    put_text(NC_GLOBAL, "made_from", contents.made_from);
    put_text(NC_GLOBAL, "bookmark", contents.bookmark);
    put_text(NC_GLOBAL, "estimator", estimator::name_of(study.estimator.kind));
    put_text(NC_GLOBAL, "comment",
             study.estimator.kind == estimator::EstimatorKind::kCompact
                 ? "The compact estimator has no guarantee: its bounds are only the extremes."
                 : "The exact percentile p of n runs, their ceil(p n / 100)-th smallest value, is "
                   "guaranteed to lie between the lower and upper bounds.");
    check(nc_put_att_longlong(id_, NC_GLOBAL, "epoch", NC_INT64, 1, &epoch));
    check(nc_put_att_longlong(id_, NC_GLOBAL, "planned_runs", NC_INT64, 1, &planned_runs));
    put_text(NC_GLOBAL, "stated_error", contents.error_statement);
    put_text(NC_GLOBAL, "stated_error_verdict", contents.verdict.text);
    if (const unsigned long long outside = contents.verdict.outside; contents.verdict.judged) {
      check(nc_put_att_ulonglong(id_, NC_GLOBAL, "cells_outside_stated_error", NC_UINT64, 1,
                                 &outside));
    }
  }

  void put_axes(const Contents& contents) {
    const study::Study& study = contents.study;
    const size_t percentiles = contents.percentiles.size();
    fill(define_axis("percentile", percentiles, NC_DOUBLE, "percentile", "percent"), percentiles,
         [&](size_t i) { return contents.percentiles[i]; });
    put_thresholds("threshold", contents.thresholds);
    put_steps("step", "time", study.steps, study.time);
  }

  void put_thresholds(const std::string& name, const std::vector<double>& thresholds) {
    if (thresholds.empty()) return;
    fill(define_axis(name, thresholds.size(), NC_DOUBLE, "threshold, in the field's units"),
         thresholds.size(), [&](size_t i) { return thresholds[i]; });
  }

  void put_steps(const std::string& name, const std::string& time_name, uint32_t steps,
                 const std::optional<study::TimeSpec>& time) {
    fill(define_axis(name, steps, NC_INT64, "timestep"), steps, std::identity());
    if (!time) return;
    fill(define(time_name, NC_DOUBLE, {name}, "simulated time", time->units), steps,
         [&](size_t step) { return time->at(step); });
  }

  void put_place(const Contents& contents, uint32_t index) {
    const study::PlaceSpec& place = contents.study.places[index];
    const std::optional<study::Mesh>& mesh = contents.meshes[index];
    const study::MeshSpec spec = place.mesh.value_or(study::MeshSpec());
    const std::string prefix = index == 0 ? "" : place.name + "_";
    const std::string cell = prefix + "cell";
    fill(define_axis(cell, place.cells, NC_INT64,
                     spec.at_nodes ? "global node id" : "global cell id"),
         place.cells, std::identity());
    std::vector<std::string>& names = places_.emplace_back(1, cell);
    for (size_t axis = 0; axis < (mesh ? 3 : spec.shape.size()); ++axis) {
      names.push_back(fmt::format("{}_{}", cell, "xyz"[axis]));
      const std::string meaning =
          fmt::format("{} of the {}", "xyz"[axis], spec.at_nodes ? "node" : "cell's centre");
      fill(define(names.back(), NC_DOUBLE, {cell}, meaning, spec.units), place.cells,
           [&](size_t id) {
             return mesh ? mesh->position(id, spec.at_nodes)[axis] : spec.centre(id, axis);
           });
    }
    if (!spec.is_grid()) return;
    const std::vector<uint64_t> counts = spec.value_shape();
    const std::vector<long long> shape(counts.begin(), counts.end());
    check(nc_put_att_longlong(id_, NC_GLOBAL, (prefix + "grid_shape").c_str(), NC_INT64,
                              shape.size(), shape.data()));
  }

  void put_runs(const std::string& prefix, const char* meaning, const char* noun,
                const std::vector<RunId>& ids, const study::ParameterTable& table) {
    const size_t runs = ids.size();
    fill(define_axis(prefix + "run", runs, NC_INT64, meaning), runs,
         [&](size_t i) { return ids[i]; });
    for (size_t column = 0; column < table.names.size(); ++column) {
      const auto numbers = table.numbers(column);
      const int variable =
          define(prefix + "parameter_" + table.names[column], numbers ? NC_DOUBLE : NC_STRING,
                 {prefix + "run"}, table.names[column] + " of each " + noun);
      if (numbers) {
        fill(variable, runs, [&](size_t i) { return (*numbers)[i]; });
      } else {
        std::vector<const char*> texts;
        for (const auto& row : table.rows) texts.push_back(row[column].c_str());
        check(nc_put_var_string(id_, variable, texts.data()));
      }
    }
  }

  // A field shares the study's axes where it can. One step of its own needs no axis.
  void define_maps(const study::FieldSpec& field, const Contents& contents) {
    const bool own_steps = contents.study.has_own_steps(field);
    const bool has_steps = !own_steps || field.steps > 1;
    const std::string step = own_steps ? field.name + "_steps" : "step";
    const std::string time = own_steps ? field.name + "_times" : "time";
    if (own_steps && has_steps) put_steps(step, time, field.steps, field.time);
    const bool own_thresholds = field.thresholds != contents.thresholds;
    if (own_thresholds) put_thresholds(field.name + "_thresholds", field.thresholds);
    const std::vector<std::string>& place = places_[field.place];
    std::vector<std::string> coordinates(place.begin() + 1, place.end());
    if (has_steps && field.time) coordinates.insert(coordinates.begin(), time);

    const nc_type type = field.precision == estimator::Precision::kFloat64 ? NC_DOUBLE : NC_FLOAT;
    for (const Variable& variable : kVariables) {
      if (contents.count(field, variable.kind) == 0) continue;
      const bool by_threshold = variable.kind == estimator::Statistic::Kind::kExceedance;
      std::vector<std::string> dimensions;
      if (variable.axis())
        dimensions.push_back(by_threshold && own_thresholds ? field.name + "_thresholds"
                                                            : variable.axis());
      if (has_steps) dimensions.push_back(step);
      dimensions.push_back(place[0]);
      const std::string name = field.name + variable.suffix;
      const int id =
          define(name, type, dimensions, fmt::format(fmt::runtime(variable.meaning), field.name),
                 variable.units(field));
      maps_[name] = {id, has_steps};
      check(nc_def_var_chunking(id_, id, NC_CONTIGUOUS, nullptr));
      put_text(id, "coordinates", fmt::to_string(fmt::join(coordinates, " ")));
    }
    const int estimate = maps_[field.name].id;
    put_text(estimate, "ancillary_variables",
             fmt::format("{0}_lower {0}_upper {0}_rank_error", field.name));
    if (field.never) put_text(estimate, "comment", "Infinity stands for never.");
  }

  struct Map {
    int id = 0;
    bool has_steps = true;
  };

  int id_ = -1;
  std::vector<std::vector<std::string>> places_;  // each one's dimension, and then its coordinates
  std::map<std::string, Map> maps_;
};

}  // namespace

std::unique_ptr<MapFile> create_netcdf(const std::filesystem::path& path,
                                       const Contents& contents) {
  auto file = std::make_unique<NetcdfFile>(path);
  file->describe(contents);
  return file;
}

std::string netcdf_bookmark(const std::filesystem::path& path, const std::string& made_from) {
  int file = 0;
  if (nc_open(path.c_str(), NC_NOWRITE, &file) != NC_NOERR) return "";
  const auto attribute = [file](const char* name) {
    size_t length = 0;
    nc_inq_attlen(file, NC_GLOBAL, name, &length);
    std::string text(length, ' ');
    return nc_get_att_text(file, NC_GLOBAL, name, text.data()) == NC_NOERR ? text : "";
  };
  const std::string bookmark = attribute("made_from") == made_from ? attribute("bookmark") : "";
  nc_close(file);
  return bookmark;
}

}  // namespace quorra::api
