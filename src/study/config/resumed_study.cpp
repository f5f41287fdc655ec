#include "study/config/resumed_study.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

#include "platform/os/files.h"
#include "study/config/parse_toml.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/config/weight_keys.h"
#include "study/sampling/saved_table.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

bool has_rows_that_would_go(const Study& stored) try {
  const std::string plain =
      plain_csv(stored.table_text.of_design(), "", stored.design.text_columns);
  return !plain.empty() &&
         parse_csv(plain, "").rows != parse_csv(stored.table_text.view(), "").rows;
} catch (const UserError&) {
  return true;
}

// With the number of runs that it had. Whatever is wrong with the directory or the files is for the
// usual reading and start to report.
std::optional<std::pair<Study, uint32_t>> read_as_it_began(const fs::path& file,
                                                           const fs::path& directory,
                                                           const Locator& locate) try {
  const Study stored = read_study(StudyDirectory(directory));
  if (!has_rows_that_would_go(stored)) return std::nullopt;
  const fs::path home = fs::absolute(file).lexically_normal().parent_path();
  const std::string text = read_file(file).value_or("");
  const fs::path table = home / parse_toml(text, file)["design"]["table"].value_or("");
  Study study = parse_study(text, file, home, read_file(table).value_or(""), locate);
  const auto& rows = stored.design.given.rows;
  if (rows.size() < stored.runs.count ||
      rows.first(stored.runs.count) != study.design.given.rows.first(stored.runs.count))
    return std::nullopt;
  return std::pair(std::move(study), stored.runs.count);
} catch (const UserError&) {
  return std::nullopt;
}

size_t events_left_out_of(const StudyDirectory& begun) try {
  return events_left_out(read_study(begun));
} catch (const UserError&) {
  return 0;
}

}  // namespace

Study read_study_to_start(const fs::path& study_file, const fs::path& directory) {
  if (!StudyDirectory::holds_study(directory)) return read_new_study(study_file);
  const Locator locate = locate_as_recorded_and_check(directory);
  const auto old = read_as_it_began(study_file, directory, locate);
  const StudyDirectory begun(directory);
  Study study =
      with_first_inputs(old ? old->first : read_study(study_file, locate), begun.layout());
  check_fixed_keys(study, begun);
  // A study that has already begun without some events is not asked about those.
  if (events_left_out(study) > 0 && events_left_out(study) > events_left_out_of(begun))
    check_no_event_is_left_out(study);
  if (!old) return study;
  for (uint32_t run = old->second; run < study.runs.count; ++run) {
    if (!std::ranges::all_of(study.design.given.rows[run], &std::string_view::empty)) continue;
    throw UserError(
        fmt::format("{} has an empty row for run {}.\n  Delete the empty rows from there on.",
                    study.design.file.string(), run));
  }
  return study;
}

}  // namespace quorra::study
