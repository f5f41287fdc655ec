#include "cluster/supervisor/last_words.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <vector>

#include "platform/os/held_folder.h"

namespace quorra::cluster {
namespace {

constexpr size_t kMostBytes = 8192;
constexpr size_t kLongestGist = 400;

// The letter for the level, in a line such as "2026-03-01 12:00:00.000 I rank-0 starts". Or 0.
char level_of(const std::string& line) {
  const bool is_logged =
      line.size() > 26 && line[4] == '-' && line[13] == ':' && line[23] == ' ' && line[25] == ' ';
  return is_logged ? line[24] : '\0';
}

// etcd's lines are JSON, with a time and a stack trace.
std::string message_in(const std::string& line) {
  const auto entry = nlohmann::json::parse(line, nullptr, false);
  if (!entry.is_object()) return line;
  std::vector<std::string> parts;
  for (const char* key : {"msg", "error"}) {
    if (entry.contains(key) && entry[key].is_string()) parts.push_back(entry[key]);
  }
  return fmt::format("{}", fmt::join(parts, ": "));
}

// The first paragraph, since a stack trace may follow.
std::string gist_of(const std::string& complaints) {
  std::istringstream lines(complaints);
  std::string gist;
  for (std::string line; std::getline(lines, line) && (gist.empty() || !line.empty());) {
    std::istringstream words(message_in(line));
    for (std::string word; words >> word && gist.size() + word.size() < kLongestGist;)
      gist += (gist.empty() ? "" : " ") + word;
    if (line.starts_with('{') || gist.size() > kLongestGist / 2) break;
  }
  return gist;
}

// A thread that gets no room for its stack is refused as "temporarily unavailable".
bool tells_of_memory(const std::string& problem) {
  return std::ranges::any_of(
      std::array{"memory", "bad_alloc", "temporarily unavailable", "failed to map"},
      [&](const char* words) { return problem.find(words) != std::string::npos; });
}

std::string advice_on_limit(int resource, std::string_view subject, char option) {
  rlimit limit{};
  if (::getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return "";
  return fmt::format(" Its {} is limited to {} MiB: raise `ulimit -{}`.", subject,
                     limit.rlim_cur >> 20, option);
}

}  // namespace

uintmax_t end_of_log(const std::filesystem::path& log) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(reach(log), error);
  return error ? 0 : size;
}

std::string complaints_in(const std::filesystem::path& log, uintmax_t from) {
  if (end_of_log(log) <= from) return "";
  std::ifstream file(reach(log));
  file.seekg(static_cast<std::streamoff>(from));
  std::string complaints;
  for (std::string line; complaints.size() < kMostBytes && std::getline(file, line);) {
    const char level = level_of(line);
    if (level != 'I' && level != 'W') complaints += line.substr(level ? 26 : 0, kMostBytes) + '\n';
  }
  return complaints;
}

std::string with_limits(std::string problem) {
  const std::string advice =
      advice_on_limit(RLIMIT_AS, "address space", 'v') + advice_on_limit(RLIMIT_DATA, "data", 'd');
  if (advice.empty() || !tells_of_memory(problem)) return problem;
  return problem + (problem.ends_with('.') ? "" : ".") + advice;
}

std::string explain_ending(const std::string& ending, const std::string& complaints) {
  std::string gist = gist_of(complaints);
  if (gist.ends_with('.')) gist.pop_back();
  return with_limits(gist.empty() ? ending + "." : fmt::format("{}: {}.", ending, gist));
}

}  // namespace quorra::cluster
