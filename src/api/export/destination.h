// An export replaces only an earlier export (journal/bugs/an-export-replaces-the-users-file.md).
#pragma once

#include "api/export/format.h"

namespace quorra::api {

// Throws UserError if writing options.file would replace anything that Quorra did not write. An
// empty file has nothing to lose.
void check_destination(const ExportOptions& options);

// Of a file that check_destination() has let pass: whether it may still hold the user's work, since
// GDAL and xarray hand an export's marks on.
bool may_have_been_edited(const std::filesystem::path& file, const Format& format);

// Throws UserError if it would replace a file that the question or the study reads, even one that
// Quorra wrote.
void spare_inputs(const ExportOptions& options, const study::Study& study);

// The tables of a GeoPackage that are not as create_geopackage() left them.
struct ForeignTables {
  std::vector<std::string> added;
  bool has_added_columns = false;  // in one of its own
};
// Nothing if the file is no database.
std::optional<ForeignTables> foreign_tables(const std::filesystem::path& file);

}  // namespace quorra::api
