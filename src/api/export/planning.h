// Works out what an export is to hold, from its study and its options.
#pragma once

#include "api/export/format.h"
#include "api/export/window.h"

namespace quorra::api {

// What the maps come from: a study, a question about one, or an archive.
struct MapSource {
  const study::Study& whole;
  const study::Layout& layout;
  std::function<std::optional<study::Mesh>(uint32_t place, bool needed)> mesh;
  bool is_answer = false, is_for_maps_file = false, names_runs = false, has_total_indices = false;
  std::function<bool(const std::string& variable)> lacks = [](const std::string&) { return false; };
  bool is_archive = false;
};

// Those with these names, or all if there are no names. Throws UserError for an unknown one.
std::vector<study::FieldSpec> choose_fields(const study::Study& study,
                                            const std::vector<std::string>& names);

// All that does not depend on the epoch. Throws UserError if the options do not suit the study.
Contents plan_contents(const MapSource& source, const WindowedStudy& part,
                       const ExportOptions& options, const Format& format);

// Whether it is a CSV file of totals, and not of gauges.
bool is_table_of_totals(const Contents& contents);

// The room that its maps and kept values need. Only a file with footprints takes much more.
uint64_t least_file_bytes(const Contents& contents);

}  // namespace quorra::api
