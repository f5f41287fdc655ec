#include "api/export/netcdf_writer.h"

#include "api/export/checked_chunks.h"
#include "study/guarantee.h"

namespace quorra::api {

namespace {

constexpr size_t kValuesPerChunk = 4096, kValuesPerDeflatedChunk = 32 << 10;
constexpr size_t kChunksFilledAtOnce = 32;

// Chunks divide each axis evenly, since the last takes as much room as the others.
size_t chunk_length(size_t axis, size_t most) {
  const size_t pieces = (axis + most - 1) / most;
  return axis == 0 ? 1 : (axis + pieces - 1) / pieces;
}

}  // namespace

// NetCDF crashes if HDF5 fails to close its file, as when NFS reports a spent quota only then. So
// we hold a reference of our own, and close the file ourselves once NetCDF has let go of it.
NetcdfWriter::NetcdfWriter(const std::filesystem::path& path, Storage storage) : storage_(storage) {
  const int status = nc_create(path.c_str(), NC_NETCDF4 | NC_CLOBBER, &id_);
  check(status == EACCES ? NC_EHDFERR : status);  // NetCDF calls any failure of HDF5's that here
  std::vector<hid_t> files(std::max<ssize_t>(0, H5Fget_obj_count(H5F_OBJ_ALL, H5F_OBJ_FILE)));
  H5Fget_obj_ids(H5F_OBJ_ALL, H5F_OBJ_FILE, files.size(), files.data());
  QUORRA_CHECK(!files.empty());
  hdf5_file_ = std::ranges::max(files);  // the newest
  H5Iinc_ref(hdf5_file_);
}

NetcdfWriter::~NetcdfWriter() {
  if (id_ >= 0) nc_close(id_);
  if (hdf5_file_ >= 0) H5Fclose(hdf5_file_);
}

size_t NetcdfWriter::values_per_chunk() const {
  return storage_ == Storage::kDeflated ? kValuesPerDeflatedChunk : kValuesPerChunk;
}

size_t NetcdfWriter::chunk_cells(size_t all_cells) const {
  return storage_ != Storage::kPlain ? chunk_length(all_cells, values_per_chunk()) : 1;
}

void NetcdfWriter::close() {
  QUORRA_CHECK(contents_);
  put_verdict(*contents_);
  check(nc_close(std::exchange(id_, -1)));
  if (H5Fclose(std::exchange(hdf5_file_, -1)) < 0) check(NC_EHDFERR);
}

void NetcdfWriter::check(int status) {
  if (status == NC_NOERR) return;
  throw std::runtime_error(status == NC_EHDFERR && errno ? std::strerror(errno)
                                                         : nc_strerror(status));
}

void NetcdfWriter::define_dimension(const std::string& name, size_t size) {
  check(nc_def_dim(id_, name.c_str(), size, nullptr));
}

void NetcdfWriter::put_text(int variable, const char* name, const std::string& text) {
  if (!text.empty()) check(nc_put_att_text(id_, variable, name, text.size(), text.data()));
}

int NetcdfWriter::define(const std::string& name, nc_type type,
                         const std::vector<std::string>& dimensions, const std::string& meaning,
                         const std::string& units) {
  std::vector<int> ids;
  for (const std::string& dimension : dimensions) {
    check(nc_inq_dimid(id_, dimension.c_str(), &ids.emplace_back()));
  }
  int variable = 0;
  check(nc_def_var(id_, name.c_str(), type, ids.size(), ids.data(), &variable));
  if (storage_ != Storage::kPlain && type != NC_STRING && !ids.empty())
    add_checksums(variable, ids);
  put_text(variable, "long_name", meaning);
  put_text(variable, "units", units);
  return variable;
}

// Each chunk has one. Chunks are small, since all of one is read to get any value in it.
void NetcdfWriter::add_checksums(int variable, const std::vector<int>& dimensions) {
  std::vector<size_t> chunk(dimensions.size());
  size_t room = values_per_chunk();
  for (size_t axis = chunk.size(); axis-- > 0; room /= chunk[axis]) {
    size_t size = 0;
    check(nc_inq_dimlen(id_, dimensions[axis], &size));
    chunk[axis] = chunk_length(size, room);
  }
  check(nc_def_var_chunking(id_, variable, NC_CHUNKED, chunk.data()));
  check(nc_def_var_fletcher32(id_, variable, NC_FLETCHER32));
  if (storage_ == Storage::kDeflated) {
    // Shuffling suits ids and positions. In a map, it would only spread the few wet values out.
    check(nc_def_var_deflate(id_, variable, dimensions.size() == 1, true, kDeflateLevel));
  }
  check(nc_set_var_chunk_cache(id_, variable, 4 * values_per_chunk() * sizeof(double), 31, 1));
}

int NetcdfWriter::define_axis(const std::string& name, size_t size, nc_type type,
                              const std::string& meaning, const std::string& units) {
  define_dimension(name, size);
  return define(name, type, {name}, meaning, units);
}

void NetcdfWriter::put_values(int variable, const std::vector<size_t>& start,
                              const std::vector<size_t>& count, const void* values) {
  if (storage_ != Storage::kPlain) {
    if (const int status = nc_enddef(id_); status != NC_ENOTINDEFINE) check(status);
    std::array<char, NC_MAX_NAME + 1> name = {};
    check(nc_inq_varname(id_, variable, name.data()));
    const Handle dataset = H5Dopen2(hdf5_file_, name.data(), H5P_DEFAULT);
    if (write_checked_chunks(dataset, start, count, static_cast<const std::byte*>(values))) return;
  }
  check(nc_put_vara(id_, variable, start.data(), count.data(), values));
}

void NetcdfWriter::fill(int variable, size_t size, const std::function<double(size_t)>& value_at) {
  nc_type type = NC_NAT;
  check(nc_inq_vartype(id_, variable, &type));
  const size_t at_once = kChunksFilledAtOnce * chunk_length(size, values_per_chunk());
  for (size_t first = 0; first < size; first += at_once) {
    const size_t count = std::min(at_once, size - first);
    std::vector<double> values(count);
    for (size_t i = 0; i < count; ++i) values[i] = value_at(first + i);
    if (type == NC_DOUBLE) {
      put_values(variable, {first}, {count}, values.data());
    } else if (type == NC_INT64) {
      put_values(variable, {first}, {count},
                 std::vector<int64_t>(values.begin(), values.end()).data());
    } else {
      check(nc_put_vara_double(id_, variable, &first, &count, values.data()));
    }
  }
}

void NetcdfWriter::put_provenance(const Contents& contents, const char* conventions) {
  check(nc_set_fill(id_, NC_NOFILL, nullptr));
  contents_ = &contents;
  put_identity(contents);
  put_text(NC_GLOBAL, "Conventions", conventions);
  for (const auto& [name, text] : facts_about_step(contents))
    put_text(NC_GLOBAL, name.c_str(), text);
  for (const auto& [name, text] : contents.question) put_text(NC_GLOBAL, name.c_str(), text);
  const size_t percentiles = contents.percentiles.size();
  fill(define_axis("percentile", percentiles, NC_DOUBLE, "percentile", "percent"), percentiles,
       [&](size_t i) { return contents.percentiles[i]; });
  put_runs("", "run id", "run", contents.runs.ids(), contents.parameters);
  // A study of 0.5.0 may have a field of that name.
  if (std::ranges::count(contents.study.fields, "run_order", &study::Field::name) == 0) {
    fill(define("run_order", NC_INT64, {"run"}, "place of each run in the order of counting"),
         contents.manifest.size(), [&](size_t row) { return contents.runs.places()[row]; });
  }
  if (const auto& [units, near] = contents.nearest; !near.empty()) {
    std::vector<double> by_row(contents.manifest.size(), NAN);
    const std::vector<RunId>& ids = contents.runs.ids();
    for (const auto& [run, distance] : near)
      by_row[std::ranges::lower_bound(ids, run) - ids.begin()] = distance;
    fill(define(
             "run_distance", NC_DOUBLE, {"run"},
             "root mean square of each run's difference from " + contents.options.question.nearest,
             units),
         by_row.size(), [&](size_t row) { return by_row[row]; });
  }
  put_runs("failed_", "id of a run that failed, and is not in the maps", "failed run",
           contents.failed, contents.failed_parameters);
  if (contents.scenarios().count() > 1) put_scenarios(contents);
  if (!contents.study.weights.empty()) put_weights(contents);
}

void NetcdfWriter::put_scenarios(const Contents& contents) {
  std::vector<const char*> names, of_runs;
  for (const std::string& name : contents.scenarios().names) names.push_back(name.c_str());
  for (const RunId run : contents.runs.ids())
    of_runs.push_back(names[contents.scenarios().of(run)]);
  check(nc_put_var_string(id_, define_axis("scenario", names.size(), NC_STRING, "scenario"),
                          names.data()));
  const int variable = define("run_scenario", NC_STRING, {"run"}, "scenario of each run");
  if (!of_runs.empty()) check(nc_put_var_string(id_, variable, of_runs.data()));
}

void NetcdfWriter::put_weights(const Contents& contents) {
  const study::Weights& weights = contents.study.weights;
  for (const auto& [name, text] : facts_about_weights(contents))
    put_text(NC_GLOBAL, name.c_str(), text);
  if (weights.sets.size() > 1) {
    std::vector<const char*> names;
    for (const std::string& name : weights.sets) names.push_back(name.c_str());
    check(nc_put_var_string(id_, define_axis("weights", names.size(), NC_STRING, "set of weights"),
                            names.data()));
  }
  if (const size_t count = weights.return_periods.size()) {
    fill(define_axis("return_period", count, NC_DOUBLE, "return period", "year"), count,
         [&](size_t i) { return weights.return_periods[i]; });
  }
  if (const size_t count = weights.withdrawn.size()) {
    fill(define_axis("withdrawn_run", count, NC_INT64,
                     "id of a run that is withdrawn from the kept fields"),
         count, [&](size_t i) { return weights.withdrawn[i]; });
  }
  std::vector<std::string> dimensions;
  for (const Axis& axis : contents.weight_axes) dimensions.push_back(axis.name);
  const auto put = [&](const char* name, const char* meaning, const std::vector<double>& values) {
    const int variable = define(name, NC_DOUBLE, dimensions, meaning);
    if (!values.empty()) check(nc_put_var_double(id_, variable, values.data()));
  };
  if (!weights.sets.empty()) {
    put("counted_rate", "total weight of the runs in the maps", contents.counted_rates);
    put("missing_rate", "total weight of the runs that failed, are withdrawn or are to come",
        contents.missing_rates);
  }
  dimensions.emplace_back("run");
  put("run_weight", "weight of each run", contents.run_weights);
}

std::string NetcdfWriter::gauge_axis(const Contents& contents, const study::FieldSpec& field) {
  const bool shared = field.place == 0 && field.gauges == contents.study.estimator.gauges &&
                      field.gauge_labels.names == contents.study.gauge_labels.names;
  return shared ? "gauge" : field.name + "_gauges";
}

void NetcdfWriter::put_gauges(const Contents& contents, const study::FieldSpec& field,
                              const std::string& steps) {
  if (field.gauges.empty()) return;
  const std::string axis = gauge_axis(contents, field);
  if (nc_inq_dimid(id_, axis.c_str(), nullptr) != NC_NOERR) {
    define_dimension(axis, field.gauges.size());
    std::vector<const char*> names;
    for (const std::string& name : field.gauge_labels.names) names.push_back(name.c_str());
    if (!names.empty())
      check(nc_put_var_string(id_, define(axis, NC_STRING, {axis}, "gauge"), names.data()));
    fill(define(names.empty() ? axis : axis + "_id", NC_INT64, {axis},
                "id of the gauge's cell or node"),
         field.gauges.size(), [&](size_t i) { return field.gauges[i]; });
  }
  std::vector<std::string> dimensions;
  for (const Axis& one : contents.axes(field, kVariables[0])) dimensions.push_back(one.name);
  dimensions.insert(dimensions.end(), {steps, axis});
  std::erase(dimensions, "");
  const int variable = define(field.name + "_at_gauges", type_of(field), dimensions,
                              "exact percentile of " + field.name + " over the runs", field.units);
  const std::vector<double>& doubles = contents.at_gauges.at(field.name);
  const std::vector<float> floats(doubles.begin(), doubles.end());  // NetCDF won't narrow infinity
  check(type_of(field) == NC_FLOAT ? nc_put_var_float(id_, variable, floats.data())
                                   : nc_put_var_double(id_, variable, doubles.data()));
}

int NetcdfWriter::put_grid_mapping(const std::string& name, const std::string& wkt) {
  const int variable = define(name, NC_INT, {}, "coordinate reference system"), nothing = 0;
  check(nc_put_var_int(id_, variable, &nothing));
  put_text(variable, "crs_wkt", wkt);
  return variable;
}

void NetcdfWriter::put_identity(const Contents& contents) {
  const study::Study& study = contents.study;
  const long long epoch = contents.epoch, planned_runs = contents.planned_runs;
  put_text(NC_GLOBAL, "sensitivity_warning", contents.sensitivity_warning);
  put_text(NC_GLOBAL, "title", study.name);
  put_text(NC_GLOBAL, "source", "Quorra");
  put_text(NC_GLOBAL, "study_id", contents.study_id);
  put_text(NC_GLOBAL, "made_from", contents.identity.made_from);
  put_text(NC_GLOBAL, "bookmark", contents.identity.bookmark);
  put_text(NC_GLOBAL, "basis", contents.basis);
  put_text(NC_GLOBAL, "estimator", study::estimator_name(contents.layout));
  put_text(NC_GLOBAL, "comment",
           !study.weights.sets.empty()
               ? "With weights, the percentile p is the lowest value that "
                 "has p% of the counted weight at or below it."
               : "The exact percentile p of n runs, their ceil(p n / 100)-th smallest value, is "
                 "guaranteed to lie between the lower and upper bounds.");
  check(nc_put_att_longlong(id_, NC_GLOBAL, "epoch", NC_INT64, 1, &epoch));
  check(nc_put_att_longlong(id_, NC_GLOBAL, "planned_runs", NC_INT64, 1, &planned_runs));
  if (std::ranges::any_of(contents.fields, &study::FieldSpec::sampling_error)) {
    const long long uncounted = contents.uncounted_runs;
    check(nc_put_att_longlong(id_, NC_GLOBAL, "uncounted_runs", NC_INT64, 1, &uncounted));
  }
  put_text(NC_GLOBAL, "tolerance_verdict", contents.tolerance_verdict);
  put_text(NC_GLOBAL, "model", contents.model);
  put_text(NC_GLOBAL, "model_statement", contents.model_statement);
}

void NetcdfWriter::put_verdict(const Contents& contents) {
  int earlier = 0;
  const std::string warning = warning_about(contents);
  if (!warning.empty()) check(nc_inq_natts(id_, &earlier));
  put_text(NC_GLOBAL, "warning", warning);
  // It must be seen first, and attributes are listed in the order of their making.
  for (; earlier > 0; --earlier) {
    char name[NC_MAX_NAME + 1];
    nc_type type = NC_NAT;
    size_t length = 0;
    check(nc_inq_attname(id_, NC_GLOBAL, 0, name));
    check(nc_inq_att(id_, NC_GLOBAL, name, &type, &length));
    std::vector<uint64_t> room(length);
    check(nc_get_att(id_, NC_GLOBAL, name, room.data()));
    check(nc_del_att(id_, NC_GLOBAL, name));
    check(nc_put_att(id_, NC_GLOBAL, name, type, length, room.data()));
  }
  put_text(NC_GLOBAL, "stated_error", contents.verdict.statement);
  put_text(NC_GLOBAL, "stated_error_verdict", contents.verdict.text);
  if (const unsigned long long outside = contents.verdict.outside; !contents.verdict.text.empty()) {
    check(
        nc_put_att_ulonglong(id_, NC_GLOBAL, "cells_outside_stated_error", NC_UINT64, 1, &outside));
  }
}

void NetcdfWriter::put_runs(const std::string& prefix, const char* meaning, const char* noun,
                            const std::vector<RunId>& ids, const study::ParameterTable& table) {
  const size_t runs = ids.size();
  fill(define_axis(prefix + "run", runs, NC_INT64, meaning), runs,
       [&](size_t i) { return ids[i]; });
  for (size_t column = 0; column < table.names.size(); ++column) {
    const auto put = [&](nc_type type, const auto& values) {
      const int variable = define(prefix + "parameter_" + table.names[column], type,
                                  {prefix + "run"}, table.names[column] + " of each " + noun);
      if (runs > 0) check(nc_put_var(id_, variable, values.data()));
    };
    constexpr nc_type kTypes[] = {NC_INT64, NC_DOUBLE, NC_STRING};
    const study::ParameterTable::Column typed = table.typed(column);
    std::visit([&](const auto& values) { put(kTypes[typed.index()], values); }, typed);
  }
}

}  // namespace quorra::api
