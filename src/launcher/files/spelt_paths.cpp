#include "launcher/files/spelt_paths.h"

#include <sys/stat.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "launcher/files/hints.h"
#include "launcher/files/input_files.h"

namespace quorra::launcher {
namespace {

constexpr size_t kLongestLine = 1000;

enum class Use : uint8_t { kRead, kReplace, kAppend, kNone };

// What a line does with whatever lies between these two parts of it.
Use use_between(const std::string& before, const std::string& after) {
  static const std::regex kAppends(
      R"((>>|\btee -a |\bbasicConfig\(.*filename=|FileHandler\()\s*["']?$)");
  static const std::regex kReplaces(
      R"((>|\btee |\brm( -\w+)* |\b(to_csv|to_netcdf|savetxt|savefig)\()\s*["']?$)");
  static const std::regex kLooks(
      R"(((\[|\btest)( !)? -[efsw] |\b(touch|dirname) |\bflock( -\w+)* |\b(exists|isfile)\()\s*["']?$)");
  static const std::regex kCopies(R"(\b(cp|mv) [^;&|<>]*$)"), kEnd(R"(^["']?\s*($|[;&|#]))");
  static const std::regex kMode(R"(^["']?\)?(,\s*(mode=)?|\.open\()["']([aw])[bt]?["'])");
  if (std::smatch mode; std::regex_search(after, mode, kMode))
    return mode[3] == "a" ? Use::kAppend : Use::kReplace;
  if (std::regex_search(before, kAppends)) return Use::kAppend;
  if (std::regex_search(before, kReplaces) ||
      (std::regex_search(before, kCopies) && std::regex_search(after, kEnd)))
    return Use::kReplace;
  return std::regex_search(before, kLooks) ? Use::kNone : Use::kRead;
}

// As in LOG=/data/times.csv, with `>> $LOG` further on. Nothing, if the line sets no variable.
std::set<Use> uses_of_variable(const std::string& before, const std::string& after,
                               const std::vector<std::string>& lines) {
  static const std::regex kAssignment(R"((\w+)\s*=\s*([\w.]*Path\()?["']?$)");
  std::smatch match;
  if (!std::regex_search(before, match, kAssignment)) return {};
  const std::regex name(R"((\$\{?)?\b)" + match.str(1) + R"(\b\}?)");
  std::set<Use> uses;
  // As with `export` or a keyword argument, more than this script may know the name.
  if (before.find_first_not_of(" \t") < size_t(match.position()))
    uses = {use_between(before, after)};
  for (const std::string& other : lines) {
    if (other.find(match.str(1)) == other.npos) continue;
    for (std::sregex_iterator next(other.begin(), other.end(), name), end; next != end; ++next) {
      const size_t start = next->position();
      if (next->position() == match.position() && other.starts_with(before)) continue;
      uses.insert(use_between(other.substr(0, start), other.substr(start + next->length())));
    }
  }
  return uses;
}

// As in `apptainer exec -B $PWD:/mnt`. What lies there is not the host's.
std::vector<std::filesystem::path> mount_points_in(const std::vector<std::string>& lines) {
  static const std::regex kMount(
      R"((-B|--bind|-v|--volume)[ =]+(["']?(\$PWD|\$\{PWD\}|\$\(pwd\)|\.)["']?):(/[\w./-]+))");
  std::vector<std::filesystem::path> places;
  for (const std::string& line : lines) {
    if (std::smatch match; line.find(":/") != line.npos && std::regex_search(line, match, kMount))
      places.push_back((std::filesystem::path(match.str(4)) / "").parent_path());
  }
  return places;
}

}  // namespace

std::set<std::filesystem::path> paths_read_by(const std::string& script) {
  std::vector<std::string> lines;
  std::istringstream stream(script);
  for (std::string line; std::getline(stream, line);) {
    const size_t start = line.find_first_not_of(" \t");
    if (start != line.npos && line[start] != '#' && line.size() < kLongestLine)
      lines.push_back(line);
  }
  std::map<std::filesystem::path, std::set<Use>> uses;
  for (const std::string& line : lines) {
    for (size_t at = 0; (at = line.find('/', at + 1)) != line.npos;) {
      const char opening = line[at - 1];
      if (std::string_view(" \t=<>\"'").find(opening) == SIZE_MAX) continue;
      const bool is_quoted = opening == '"' || opening == '\'';
      const size_t end =
          std::min(line.size(),
                   is_quoted ? line.find(opening, at) : line.find_first_of(" \t\r;&|)<>\"'", at));
      const std::string path = line.substr(at, end - at), before = line.substr(0, at);
      if (path.find('/', 1) == path.npos || path.find_first_of("{$*?%") != path.npos) continue;
      std::set<Use> found = uses_of_variable(before, line.substr(end), lines);
      if (found.empty()) found = {use_between(before, line.substr(end))};
      uses[std::filesystem::path(path).lexically_normal()].merge(found);
    }
  }
  const std::vector<std::filesystem::path> mounts = mount_points_in(lines);
  std::set<std::filesystem::path> paths;
  for (const auto& [path, how] : uses) {
    const bool is_a_log = how.contains(Use::kAppend) && !how.contains(Use::kReplace);
    const auto holds_it = [&file = path](const auto& mount) { return is_within(file, mount); };
    if (how.contains(Use::kRead) && !is_a_log && std::ranges::none_of(mounts, holds_it))
      paths.insert(path);
  }
  return paths;
}

std::set<std::filesystem::path> code_named_by_variables(
    const std::string& script, const std::map<std::string, std::string>& environment) {
  static const std::regex kPath(R"re(\$\{?(\w{1,99})\}?"?(/[\w./+-]{1,200}))re");
  std::set<std::filesystem::path> paths;
  for (std::sregex_iterator next(script.begin(), script.end(), kPath), end; next != end; ++next) {
    const std::string name = next->str(1);
    const char* const value =
        environment.contains(name) ? environment.at(name).c_str() : std::getenv(name.c_str());
    // A job has values of its own for these.
    if (!value || *value != '/' || name.ends_with("PWD") ||
        std::ranges::count(kSubmitFolders, name) > 0 || script.find(name + '=') != script.npos)
      continue;
    const auto path = std::filesystem::path(value + next->str(2)).lexically_normal();
    if (study::FileState::of(path) && is_code(path, S_IXUSR)) paths.insert(path);
  }
  return paths;
}

}  // namespace quorra::launcher
