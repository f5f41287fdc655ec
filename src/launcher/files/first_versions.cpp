#include "launcher/files/first_versions.h"

#include <fmt/core.h>

#include <algorithm>

#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::launcher {

FirstVersions::FirstVersions(const std::filesystem::path& study_dir)
    : folder_(study_dir / study::Entry::kLauncher / "first-versions"), trust_(study_dir) {}

// A line has a digest, a space and a name.
std::set<std::string> FirstVersions::changed_among(const std::map<std::string, uint64_t>& digests) {
  if (!logs_ || !std::ranges::all_of(read_, is_there)) {
    logs_ = std::make_unique<Logs>();
    digests_.clear();
  }
  for (const std::filesystem::path& log : list_folder(folder_)) {
    for (const std::string& line : logs_->news_in(log, trust_))
      digests_[line.substr(line.find(' ') + 1)].insert(std::strtoull(line.c_str(), nullptr, 10));
  }
  std::set<std::string> changed;
  std::string lines;
  for (const auto& [name, digest] : digests) {
    if (!digests_.contains(name)) {
      lines += fmt::format("{} {}", digest, name) + '\0';
    } else if (digests_[name] != std::set{digest}) {
      changed.insert(name);
    }
  }
  if (!lines.empty()) {
    make_folder(folder_);
    logs_->append(folder_, lines);
  }
  read_ = list_folder(folder_);
  return changed;
}

std::set<std::string> FirstVersions::names() {
  if (!logs_) changed_among({});
  std::set<std::string> names;
  for (const auto& [name, digests] : digests_) names.insert(name);
  return names;
}

void FirstVersions::forget() const {
  for (const std::filesystem::path& log : list_folder(folder_)) remove_file(log);
}

}  // namespace quorra::launcher
