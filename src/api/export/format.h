// Which kind of file an export's options ask for.
#pragma once

#include "api/export/map_file.h"

namespace quorra::api {

struct Format {
  decltype(&create_netcdf) create;
  bool flat = true;  // see flat_maps.h

  bool has_maps() const { return create != create_csv; }
  bool is_xdmf() const { return create == create_xdmf_arrays; }
  bool has_one_place() const { return flat && create != create_html; }
  std::filesystem::path arrays_of(std::filesystem::path file) const {
    return is_xdmf() ? file.replace_extension(".h5") : file;
  }
};

// Throws UserError if the file's name has no known ending.
Format format_of(const ExportOptions& options);

}  // namespace quorra::api
