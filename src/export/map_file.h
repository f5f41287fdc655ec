#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "design/table.h"
#include "mesh/mesh.h"
#include "study/study.h"

namespace quorra {

// One kind of map that a file holds for each field.
struct Variable {
  const char* suffix;
  const char* statistic;  // in the API; or null for each of the percentiles
  Plane plane;
  const char* meaning;  // with {} for the field's name
};

constexpr Variable kVariables[] = {
    {"", nullptr, Plane::kEstimate, "percentile of {} over the runs"},
    {"_lower", nullptr, Plane::kLower, "lower bound on the exact percentile of {}"},
    {"_upper", nullptr, Plane::kUpper, "upper bound on the exact percentile of {}"},
    {"_rank_error", nullptr, Plane::kRankErrorBound,
     "bound on the rank error of the percentile of {}, as a fraction of the runs"},
    {"_min", "min", Plane::kEstimate, "minimum of {} over the runs"},
    {"_max", "max", Plane::kEstimate, "maximum of {} over the runs"},
};

inline std::string units_of(const Variable& variable, const FieldSpec& field) {
  return variable.plane == Plane::kRankErrorBound ? "1" : field.units;
}

// All that goes into a file, apart from the maps.
struct Contents {
  const Study& study;
  std::vector<FieldSpec> fields;
  std::vector<double> percentiles;
  Epoch epoch = 0;
  std::vector<RunId> manifest;
  ParameterTable parameters;  // with a row for each run in the manifest, in its order
  std::optional<Mesh> mesh;
  std::string study_id;  // empty unless the file has all of the study's fields and percentiles
};

// Some steps of some cells of one field.
struct Block {
  FieldSpec field;
  size_t first_step = 0;
  size_t steps = 0;
  size_t first_cell = 0;
  size_t cells = 0;
};

// Everything throws std::runtime_error. One thread at a time may use all such files.
class MapFile {
 public:
  virtual ~MapFile() = default;
  // `values` are [step][cell]. `percentile` is an index, and 0 if the variable has none.
  virtual void write(const Block& block, const Variable& variable, size_t percentile,
                     const std::byte* values) = 0;
  virtual void close() = 0;
};

// The contents outlive the file.
std::unique_ptr<MapFile> create_netcdf(const std::filesystem::path& path, const Contents& contents);
// Nothing if the file is missing, or has another study_id.
std::optional<Epoch> netcdf_epoch(const std::filesystem::path& path, const std::string& study_id);
// The arrays of an XDMF time series; and its text, given their file's name.
std::unique_ptr<MapFile> create_xdmf_arrays(const std::filesystem::path& path,
                                            const Contents& contents);
std::string xdmf_text(const Contents& contents, const std::string& arrays_file);

}  // namespace quorra
