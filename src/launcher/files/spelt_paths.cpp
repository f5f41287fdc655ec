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

bool has_match(const std::string& text, const std::string& pattern) {
  return std::regex_search(text, std::regex(pattern));
}

// Whether the line writes to whatever lies between these two parts of it.
bool is_written(const std::string& before, const std::string& after) {
  static const std::regex kShell(R"((>|\btee( -a)? )\s*["']?$)");
  static const std::regex kPython(R"(^["']?\)?(,\s*(mode=)?|\.open\()["'][aw][bt]?["'])");
  return std::regex_search(before, kShell) || std::regex_search(after, kPython);
}

// As in LOG=/data/times.csv, with `>> $LOG` further on.
bool names_a_log(const std::string& before, const std::vector<std::string>& lines) {
  static const std::regex kAssignment(R"((\w+)\s*=\s*([\w.]*Path\()?["']?$)");
  std::smatch match;
  if (!std::regex_search(before, match, kAssignment)) return false;
  const std::string name = match[1];
  return std::ranges::any_of(lines, [&](const std::string& line) {
    return line.find(name) != line.npos &&
           has_match(line, R"((>>|tee -a )\s*"?\$\{?)" + name + R"(\b|\b)" + name +
                               R"((,\s*(mode=)?|\.open\()["']a)");
  });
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
  std::set<std::filesystem::path> paths;
  for (const std::string& line : lines) {
    for (size_t at = 0; (at = line.find('/', at + 1)) != line.npos;) {
      const char opening = line[at - 1];
      if (std::string_view(" \t=<>\"'").find(opening) == SIZE_MAX) continue;
      const bool is_quoted = opening == '"' || opening == '\'';
      const size_t end =
          std::min(line.size(),
                   is_quoted ? line.find(opening, at) : line.find_first_of(" \t\r;&|)<>\"'", at));
      const std::string path = line.substr(at, end - at), before = line.substr(0, at);
      if (path.find('/', 1) == path.npos || path.find_first_of("{$*?%") != path.npos ||
          is_written(before, line.substr(end)) || names_a_log(before, lines))
        continue;
      paths.insert(std::filesystem::path(path).lexically_normal());
    }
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
