#include "launcher/table_guard.h"

#include <fmt/format.h>

#include "launcher/command_inputs.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"
#include "study/config/weight_keys.h"
#include "study/config/withheld_columns.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kMostSearchedBytes = 16 << 20;

}  // namespace

TableGuard::TableGuard(const study::Study& study, fs::path study_dir)
    : study_(study), study_dir_(std::move(study_dir)) {
  std::error_code error;  // then nothing is withheld
  if (!study::columns_of_weights_alone(study).empty())
    table_ = fs::weakly_canonical(reach(study.design.file), error);
}

void TableGuard::begin() {
  if (stage_ != Stage::kNew || study_.design.file.empty()) return;
  const bool has_unknown_past = !list_folder(study_dir_ / study::Entry::kRuns).empty() &&
                                !study::has_noted_withheld_columns(study_dir_);
  const bool withholds = !table_.empty() && !has_unknown_past;
  study::note_withheld_columns(
      study_dir_, withholds ? study::columns_of_weights_alone(study_) : std::vector<std::string>());
  stage_ = withholds ? Stage::kBegun : Stage::kGiven;
}

// Any path into the study file's folder leads out of the mirror, to where nothing is noticed.
bool TableGuard::shows_the_way(std::string_view text) const {
  const std::array<std::string, 3> ways = {study_.home, table_.parent_path(),
                                           study_.design.file.filename()};
  return std::ranges::any_of(ways, [&](const auto& way) { return text.find(way) != text.npos; });
}

// The programs that run from where they are, and whatever the work directory has.
bool TableGuard::files_show_the_way(const Mirror& mirror, const JobSpec& spec) const {
  std::vector<fs::path> files;
  for (const std::string& word : words_in(fmt::to_string(fmt::join(spec.command, " "))))
    files.push_back(word.starts_with('/') ? fs::path(word) : find_program(word));
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(reach(spec.work_dir))) {
    if (!entry.is_symlink()) files.push_back(entry);  // a link may be a dead end
  }
  for (const Placed& one : mirror.placed()) {
    if (one.kind == Placed::Kind::kLink && one.original.starts_with('/'))
      files.emplace_back(one.original);
  }
  return std::ranges::any_of(files, [&](const fs::path& file) {
    const auto state = study::FileState::of(file);
    return state && shows_the_way(start_of(file, std::min(state->size, kMostSearchedBytes)));
  });
}

void TableGuard::examine(const Mirror& mirror, const JobSpec& spec) {
  if (stage_ == Stage::kNew || stage_ == Stage::kGiven) return;
  const study::RunsSpec& runs = study_.runs;
  std::string text = mirror.code();
  for (const std::string& link : runs.links)
    text += ' ' + study::fill(link, {{"home", study_.home}});
  for (const auto& [name, unfilled] : runs.environment) text += ' ' + spec.environment.at(name);
  const auto is_given = [&](const Placed& one) {
    return one.kind != Placed::Kind::kFolder && !one.original.empty() &&
           is_within(table_, one.original);
  };
  const auto is_template = [&](const std::string& name) {
    return is_within(table_, fs::weakly_canonical(reach(study_.home / name)));
  };
  const bool may_read =
      shows_the_way(text) || std::ranges::any_of(mirror.placed(), is_given) ||
      (stage_ == Stage::kBegun &&
       (std::ranges::any_of(runs.templates, is_template) || files_show_the_way(mirror, spec)));
  if (may_read) study::note_withheld_columns(study_dir_, {});
  stage_ = may_read ? Stage::kGiven : Stage::kWithheld;
}

}  // namespace quorra::launcher
