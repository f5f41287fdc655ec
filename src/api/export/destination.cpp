#include "api/export/destination.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netcdf.h>

#include "api/export/file_seal.h"
#include "api/export/hdf5.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::api {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse_to_replace(const fs::path& file, std::string_view fact) {
  throw UserError(
      fmt::format("{} {}, and the export would replace it.\n  No file was changed. Choose another "
                  "name, or move that file away.",
                  file.string(), fact));
}

// Enough to hold the marks by which Quorra's files are known.
std::string part_of(const fs::path& file, uint64_t offset = 0) {
  const Descriptor opened(open_file(file.c_str(), O_RDONLY | O_NONBLOCK));
  if (!opened) throw FileError("read", file, errno);
  std::string part(1 << 20, ' ');
  part.resize(std::max<ssize_t>(::pread(opened.get(), part.data(), part.size(), offset), 0));
  return part;
}

// Its facts follow its directory, to which the header points.
bool is_our_geotiff(const fs::path& file) {
  const std::string head = part_of(file);
  const size_t width = head.starts_with("II+") ? 8 : 4;
  uint64_t directory = 0;
  if (head.size() < 2 * width) return false;
  std::memcpy(&directory, &head[width], width);
  return part_of(file, directory).find("<Item name=\"planned_runs\">") != std::string::npos;
}

enum class NetcdfMarks : uint8_t { kNone, kPlain, kForGis };

NetcdfMarks marks_of_netcdf(const fs::path& file) {
  int id = 0;
  if (nc_open(reach(file).c_str(), NC_NOWRITE, &id) != NC_NOERR) return NetcdfMarks::kNone;
  size_t length = 0;
  nc_inq_attlen(id, NC_GLOBAL, "source", &length);
  std::string source(length, ' ');
  nc_get_att_text(id, NC_GLOBAL, "source", source.data());
  const auto has = [id](const char* dimension) {
    int index = 0;
    return nc_inq_dimid(id, dimension, &index) == NC_NOERR;
  };
  const bool is_for_gis = has("face") || has("x");
  nc_close(id);
  if (source != "Quorra") return NetcdfMarks::kNone;
  return is_for_gis ? NetcdfMarks::kForGis : NetcdfMarks::kPlain;
}

// xarray hands `source` on to whatever is made from the maps, but not the seal. Release 0.6.0 did
// not seal a file for a GIS.
bool is_our_netcdf(const fs::path& file) {
  const NetcdfMarks marks = marks_of_netcdf(file);
  return marks == NetcdfMarks::kForGis || (marks == NetcdfMarks::kPlain && has_sound_seal(file));
}

bool is_ours(const fs::path& file, const Format& format) {
  if (file.extension() == ".nc") return is_our_netcdf(file);
  if (format.create == create_geotiff) return is_our_geotiff(file);
  if (format.create == create_geopackage) {
    const auto tables = foreign_tables(file);
    if (!tables || tables->added.empty()) return tables.has_value();
    refuse_to_replace(file, fmt::format("has layers that Quorra did not write ({})",
                                        fmt::join(tables->added, ", ")));
  }
  const std::string head = part_of(file);
  if (format.create == create_html) return head.find("<title>Quorra</title>") != head.npos;
  if (format.is_xdmf()) return head.find("planned_runs") != head.npos;
  const auto names = std::string_view(head).substr(head.starts_with("\xEF\xBB\xBF") ? 3 : 0);
  return names.starts_with("field,units,gauge,id,step,") ||
         names.starts_with("field,units,feature,on_mesh,step,");
}

void check_xdmf_names(const fs::path& file, const fs::path& arrays) {
  if (is_there(arrays) && !holds_xdmf_arrays(arrays)) {
    throw UserError(
        fmt::format("{} needs {} for its arrays, and that is not from an earlier export.\n  No "
                    "file was changed. Move it away, or choose another name.",
                    file.string(), arrays.string()));
  }
  const fs::path namesake =
      fs::path(file).replace_extension(file.extension() == ".xmf" ? ".xdmf" : ".xmf");
  if (is_there(arrays) && is_there(namesake)) {
    throw UserError(
        fmt::format("{} needs {} for its arrays, and that holds those of {}.\n  No file was "
                    "changed. Remove that export, or choose another name.",
                    file.string(), arrays.string(), namesake.string()));
  }
}

}  // namespace

void check_destination(const ExportOptions& options) {
  guard_against_strangers();
  calm_hdf5();
  const Format format = format_of(options);
  const fs::path& file = options.file;
  if (format.is_xdmf()) check_xdmf_names(file, format.arrays_of(file));
  if (!is_there(file)) return;
  if (!fs::is_regular_file(reach(file)))
    refuse_to_replace(file, fs::is_directory(reach(file)) ? "is a folder" : "is no plain file");
  if (fs::file_size(reach(file)) > 0 && !is_ours(file, format))
    refuse_to_replace(file, "is not as an earlier export left it");
}

bool may_have_been_edited(const fs::path& file, const Format& format) {
  if (format.create == create_geopackage)
    return foreign_tables(file).value_or(ForeignTables()).has_added_columns;
  if (!is_there(file)) return false;
  const bool is_for_gis = file.extension() == ".nc"
                              ? marks_of_netcdf(file) == NetcdfMarks::kForGis
                              : format.create == create_geotiff && is_our_geotiff(file);
  return is_for_gis && !has_sound_seal(file, Seal::kForGis);
}

void spare_inputs(const ExportOptions& options, const study::Study& study) {
  std::vector<fs::path> inputs = {options.question.at, study.design.file};
  for (const std::string& data : options.question.data) {
    std::string source = data.substr(data.find('=') + 1);
    source.erase(0, source.find_first_not_of(' '));
    inputs.insert(inputs.end(), {source, source.substr(0, source.rfind(':'))});
  }
  for (const study::PlaceSpec& place : study.places) {
    if (place.mesh) inputs.push_back(place.mesh->file);
  }
  for (const std::string& link : study.runs.links) inputs.push_back(study.home / link);
  for (const fs::path& input : inputs) {
    std::error_code unseen;  // a study's reader may have no access to its inputs
    if (fs::equivalent(reach(input), reach(options.file), unseen))
      refuse_to_replace(options.file, "is an input of this export or its study");
  }
}

}  // namespace quorra::api
