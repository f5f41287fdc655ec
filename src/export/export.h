// Writes one epoch's maps to a file, as docs/results.md describes.
#pragma once

#include <filesystem>
#include <functional>

#include "http/api_client.h"
#include "study/study.h"

namespace quorra {

struct ExportOptions {
  // NetCDF-4 if it ends in .nc. XDMF, with an .h5 file beside it, if it ends in .xmf or .xdmf.
  std::filesystem::path file;
  std::vector<std::string> fields;  // empty: all
  std::vector<double> percentiles;  // empty: the study's
  // Gets the share that is done, from one thread at a time. May throw, to give the export up.
  std::function<void(double)> progress;
};

struct Exported {
  Epoch epoch = 0;
  size_t runs = 0;
  uint64_t bytes = 0;
};

// Exports the newest epoch, in bounded memory. If it throws UserError, it leaves no new file
// behind, and any old one as it was.
Exported export_maps(const Study& study, const ApiAccess& access, const ExportOptions& options);

}  // namespace quorra
