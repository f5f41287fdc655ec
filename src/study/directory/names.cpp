#include "study/directory/names.h"

#include <fmt/format.h>

#include "platform/os/files.h"
#include "study/directory/notes.h"
#include "study/directory/origin.h"
#include "study/directory/spare.h"
#include "study/directory/trust.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

fs::path note_of(const fs::path& name) {
  return note_at_home("name", (fs::absolute(name) / "").lexically_normal().native());
}

bool is_exposed(const fs::path& name) {
  return !Trust(name).warning_about_folders_above(name).empty();
}

bool has_been_replaced(const fs::path& name, const fs::path& note) try {
  const std::optional<std::string> noted = try_read_file(note);
  if (!noted || !is_exposed(name)) return false;
  const StudyDirectory found(name);
  if (noted->starts_with(found.id())) return false;
  if (!noted->ends_with("\n" + found.path().string())) return true;
  // The user may have begun it here since, in a job that could not write the note.
  std::error_code lost;
  const Origin origin = examine_origin(found.path());
  const auto begun = fs::last_write_time(reach(found.path() / Entry::kOrigin), lost);
  return origin == Origin::kMoved ||
         (origin == Origin::kInPlace && begun < fs::last_write_time(note, lost));
} catch (const UserError&) {
  return false;  // whatever opens it will say what is wrong
}

}  // namespace

void note_name(const fs::path& name, const StudyDirectory& directory) try {
  if (const fs::path note = note_of(name); !note.empty() && is_exposed(name))
    replace_file(note, directory.id() + "\n" + directory.path().string(), 0600);
} catch (const FileError&) {  // on many clusters, jobs cannot write in the home
}

void check_name(const fs::path& name) {
  if (name.empty() || !has_been_replaced(name, note_of(name))) return;
  throw UserError(fmt::format(
      "{0} is not the study that you last started by that name, and other users could have moved "
      "or linked it there.\n  It was not used. `namei -l {0}` shows who could. If it is the study "
      "that you mean, delete {1}",
      name.string(), note_of(name).string()));
}

void check_linked_runs(const StudyDirectory& directory) try {
  const fs::path runs = directory.path() / Entry::kRuns;
  const fs::path note = spare_of(directory.path(), Entry::kRuns);
  std::error_code error;
  const std::string target = fs::read_symlink(reach_name(runs), error).string() + "\n";
  if (error || !is_exposed(runs) || !is_there(runs)) return;
  const std::string found = target + std::to_string(Folder::at(runs).inode);
  const std::string noted = try_read_file(note).value_or("");
  if (noted == found) return;
  if (!noted.starts_with(target) || fs::is_empty(reach(runs))) return replace_file(note, found);
  throw UserError(fmt::format(
      "{0} no longer leads to the folder that the study has used, and other users could have "
      "exchanged that.\n  It was not used. `namei -l {0}` shows who could. If it is the folder "
      "that you mean, delete {1}",
      runs.string(), note.string()));
} catch (const FileError&) {  // a study must be able to start on a full disk
}

}  // namespace quorra::study
