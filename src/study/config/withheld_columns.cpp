#include "study/config/withheld_columns.h"

#include <fmt/format.h>

#include "platform/os/files.h"
#include "study/config/weight_keys.h"
#include "study/directory/entries.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

// Each has a column's name on a line, after an empty one.
fs::path notes_in(const fs::path& study_dir) {
  return study_dir / Entry::kLauncher / "withheld-columns";
}

}  // namespace

std::vector<std::string> edited_columns_of_weights(const Study& before, const Study& after) {
  const ParameterTable &was = before.design.given, &now = after.design.given;
  std::vector<std::string> names = columns_of_weights_alone(before);
  std::erase_if(names, [&](const std::string& name) {
    const size_t column = std::ranges::find(was.names, name) - was.names.begin();
    const auto value = [&](const auto& row) -> const std::string& { return row[column]; };
    if (column >= now.names.size() || now.names[column] != name) return false;
    const auto [old_row, new_row] = std::ranges::mismatch(was.rows, now.rows, {}, value, value);
    return old_row == was.rows.end() || new_row == now.rows.end();
  });
  return names;
}

void refuse_edit_of_column(const std::string& name, std::string_view why) {
  throw UserError(fmt::format(
      "the column {} of design.table has been edited, but {}. The maps might mix two studies, so "
      "nothing was changed.\n  Save the edited table under a new name, give that as weights.table, "
      "and put design.table back as it was. The study's directory has a copy, {}.",
      name, why, (fs::path() / Entry::kTable).string()));
}

void note_withheld_columns(const fs::path& study_dir, const std::vector<std::string>& columns) {
  const std::string note = fmt::format("\n{}\n", fmt::join(columns, "\n"));
  replace_file(notes_in(study_dir) / fmt::format("{:016x}", checksum(bytes_of(note))), note);
}

bool has_noted_withheld_columns(const fs::path& study_dir) { return is_there(notes_in(study_dir)); }

void check_columns_were_withheld(const Study& before, const Study& after,
                                 const fs::path& study_dir) {
  if (before.runs.command.empty()) return;
  for (const std::string& name : edited_columns_of_weights(before, after)) {
    const auto notes = read_folder(notes_in(study_dir));
    if (notes.empty())
      refuse_edit_of_column(name, "no launcher has noted on this host that solvers lacked it");
    for (const auto& [file, note] : notes) {
      if (note.find('\n' + name + '\n') == note.npos)
        refuse_edit_of_column(name, "solvers have had a way to read it");
    }
  }
}

}  // namespace quorra::study
