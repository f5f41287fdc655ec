#include <fmt/core.h>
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
    put_positions(contents);
    put_runs("", "run id, in commit order", "run", contents.manifest, contents.parameters);
    put_runs("failed_", "id of a run that failed, and is not in the maps", "failed run",
             contents.failed, contents.failed_parameters);
    for (const study::FieldSpec& field : contents.fields) define_maps(field, contents);
  }

  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) override {
    const size_t start[] = {index, block.first_step, block.first_cell};
    const size_t count[] = {1, block.steps, block.cells};
    const size_t skipped = variable.axis() ? 0 : 1;
    check(nc_put_vara(id_, maps_.at(block.field.name + variable.suffix), start + skipped,
                      count + skipped, values));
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
    if (study.mesh && study.mesh->is_grid()) {
      const std::vector<long long> shape(study.mesh->shape.begin(), study.mesh->shape.end());
      check(
          nc_put_att_longlong(id_, NC_GLOBAL, "grid_shape", NC_INT64, shape.size(), shape.data()));
    }
  }

  void put_axes(const Contents& contents) {
    const study::Study& study = contents.study;
    const auto index = [](size_t i) { return i; };
    const size_t percentiles = contents.percentiles.size();
    fill(define_axis("percentile", percentiles, NC_DOUBLE, "percentile", "percent"), percentiles,
         [&](size_t i) { return contents.percentiles[i]; });
    if (const size_t count = contents.thresholds.size()) {
      fill(define_axis("threshold", count, NC_DOUBLE, "threshold, in the field's units"), count,
           [&](size_t i) { return contents.thresholds[i]; });
    }
    fill(define_axis("step", study.steps, NC_INT64, "timestep"), study.steps, index);
    fill(define_axis("cell", study.cells, NC_INT64, "global cell id"), study.cells, index);
    if (study.time) {
      fill(define("time", NC_DOUBLE, {"step"}, "simulated time", study.time->units), study.steps,
           [&](size_t step) { return study.time->at(step); });
      coordinates_ = "time";
    }
  }

  void put_positions(const Contents& contents) {
    const std::optional<study::MeshSpec>& spec = contents.study.mesh;
    const size_t axes = contents.mesh ? 3 : spec ? spec->shape.size() : 0;
    for (size_t axis = 0; axis < axes; ++axis) {
      const std::string name = fmt::format("cell_{}", "xyz"[axis]);
      const std::string meaning = fmt::format("{} of the cell's centre", "xyz"[axis]);
      fill(define(name, NC_DOUBLE, {"cell"}, meaning, spec->units), contents.study.cells,
           [&](size_t cell) {
             return contents.mesh ? contents.mesh->centre(cell)[axis] : spec->centre(cell, axis);
           });
      coordinates_ += (coordinates_.empty() ? "" : " ") + name;
    }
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

  void define_maps(const study::FieldSpec& field, const Contents& contents) {
    const nc_type type = field.precision == estimator::Precision::kFloat64 ? NC_DOUBLE : NC_FLOAT;
    for (const Variable& variable : kVariables) {
      if (contents.count(variable.kind) == 0) continue;
      std::vector<std::string> dimensions = {"step", "cell"};
      if (variable.axis()) dimensions.insert(dimensions.begin(), variable.axis());
      const std::string name = field.name + variable.suffix;
      maps_[name] =
          define(name, type, dimensions, fmt::format(fmt::runtime(variable.meaning), field.name),
                 variable.units(field));
      check(nc_def_var_chunking(id_, maps_[name], NC_CONTIGUOUS, nullptr));
      put_text(maps_[name], "coordinates", coordinates_);
    }
    put_text(maps_[field.name], "ancillary_variables",
             fmt::format("{0}_lower {0}_upper {0}_rank_error", field.name));
  }

  int id_ = -1;
  std::string coordinates_;
  std::map<std::string, int> maps_;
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
