#include "launcher/templates.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"
#include "study/directory/spare.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

void copy_file_filled(const fs::path& from, const fs::path& to, const study::Placeholders& values) {
  const std::optional<std::string> text = try_read_file(from);
  if (!text) throw fs::filesystem_error("cannot read", from, {errno, std::generic_category()});
  const bool binary = text->find('\0') != text->npos;
  std::ofstream copy(reach(to));
  copy << (binary ? *text : study::fill(*text, values));
  copy.close();  // where NFS reports a spent quota
  if (!copy) throw fs::filesystem_error("cannot write", to, {errno, std::generic_category()});
  const fs::perms by_others = fs::perms::group_write | fs::perms::others_write;
  fs::permissions(reach(to),
                  (fs::status(reach(from)).permissions() | fs::perms::owner_write) & ~by_others);
}

// `above` has the folders that are being read or written, into which no link may lead back.
void copy_filled(const fs::path& from, const fs::path& to, const study::Placeholders& values,
                 std::set<fs::path> above) {
  if (!fs::is_directory(reach(from))) return copy_file_filled(from, to, values);
  if (!above.insert(fs::canonical(reach(from))).second) return;
  fs::create_directories(reach(to));
  for (const fs::path& found : fs::directory_iterator(reach(from))) {
    const fs::path entry = from / found.filename();
    if (!belongs_to_a_study(entry)) copy_filled(entry, to / entry.filename(), values, above);
  }
}

}  // namespace

Templates::Templates(const study::Study& study, fs::path study_dir)
    : home_(study.home), names_(study.runs.templates), study_dir_(std::move(study_dir)) {}

void Templates::copy_into(const fs::path& work_dir, const study::Placeholders& values) const {
  for (const std::string& name : names_) {
    const fs::path place = work_dir / destination_of(name);
    fs::create_directories(reach(place.parent_path()));
    copy_filled(home_ / name, place, values,
                {fs::canonical(reach(study_dir_ / study::Entry::kRuns))});
  }
}

fs::path destination_of(const fs::path& input) {
  fs::path path = input.lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  return path.is_absolute() || *path.begin() == ".." ? path.filename() : path;
}

bool belongs_to_a_study(const fs::path& path) {
  const auto holds_study = [](const fs::path& folder) {
    const auto has = [&](study::Entry entry) {
      return fs::exists(reach(folder / entry)) || fs::exists(reach(study::spare_of(folder, entry)));
    };
    return fs::is_directory(reach(folder)) && has(study::Entry::kIdentity) &&
           has(study::Entry::kSecret);
  };
  const auto names_it = [&](const study::EntryFacts& facts) {
    const bool input = facts.entry == study::Entry::kStudyFile ||
                       facts.entry == study::Entry::kTable || facts.entry == study::Entry::kMeshes;
    return !input && path.filename() == facts.name;
  };
  return holds_study(path) ||
         (std::ranges::any_of(study::kEntries, names_it) && holds_study(path.parent_path()));
}

}  // namespace quorra::launcher
