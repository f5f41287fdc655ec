// What both kinds of NetCDF file have: maps.nc, and the one for a GIS.
#pragma once

#include <netcdf.h>

#include "api/export/map_file.h"

namespace quorra::api {

class NetcdfWriter : public MapFile {
 public:
  ~NetcdfWriter() override;
  size_t chunk_cells(size_t all_cells) const override;
  void close() override;
  // Throws std::runtime_error unless it is NC_NOERR.
  static void check(int status);

 protected:
  enum class Storage : uint8_t {
    kPlain,
    kChecked,   // a reader gets an error instead of numbers that have been damaged
    kDeflated,  // and compressed as well
  };
  NetcdfWriter(const std::filesystem::path& path, Storage storage);

  static nc_type type_of(const study::FieldSpec& field) {
    return field.precision == estimator::Precision::kFloat64 ? NC_DOUBLE : NC_FLOAT;
  }
  int id() const { return id_; }

  // Does nothing if the text is empty.
  void put_text(int variable, const char* name, const std::string& text);
  void define_dimension(const std::string& name, size_t size);
  int define(const std::string& name, nc_type type, const std::vector<std::string>& dimensions,
             const std::string& meaning, const std::string& units = {});
  // A dimension, and a variable of the same name.
  int define_axis(const std::string& name, size_t size, nc_type type, const std::string& meaning,
                  const std::string& units = {});
  // As nc_put_vara(), but much faster for whole chunks that have checksums.
  void put_values(int variable, const std::vector<size_t>& start, const std::vector<size_t>& count,
                  const void* values);
  void fill(int variable, size_t size, const std::function<double(size_t)>& value_at);

  // A variable that names a reference system, as CF does.
  int put_grid_mapping(const std::string& name, const std::string& wkt);
  // The global attributes, the percentiles, and the runs with their parameters.
  void put_provenance(const Contents& contents, const char* conventions);
  static std::string gauge_axis(const Contents& contents, const study::FieldSpec& field);
  // `steps` names the field's dimension, or is empty if it has none.
  void put_gauges(const Contents& contents, const study::FieldSpec& field,
                  const std::string& steps);

 private:
  size_t values_per_chunk() const;
  void add_checksums(int variable, const std::vector<int>& dimensions);
  void put_identity(const Contents& contents);
  void put_scenarios(const Contents& contents);
  void put_weights(const Contents& contents);
  void put_verdict(const Contents& contents);
  void put_runs(const std::string& prefix, const char* meaning, const char* noun,
                const std::vector<RunId>& ids, const study::ParameterTable& table);

  const Storage storage_;
  const Contents* contents_ = nullptr;
  int id_ = -1;
  int64_t hdf5_file_ = -1;
};

}  // namespace quorra::api
