#pragma once

#include "api/export/archive/archive.h"

namespace quorra::api {

// What the options choose of an archive. They outlive it. Throws UserError.
struct ArchivePlan {
  ArchivePlan(const std::filesystem::path& file, const ExportOptions& options);
  ArchivePlan(const ArchivePlan&) = delete;

  const Archive archive;
  const WindowedStudy part;
  Contents contents;
};

}  // namespace quorra::api
