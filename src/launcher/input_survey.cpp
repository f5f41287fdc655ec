#include "launcher/input_survey.h"

#include <algorithm>
#include <array>
#include <deque>
#include <set>
#include <sstream>
#include <utility>

#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// Few, since each attempt has a survey of its own.
constexpr size_t kMostExamined = 500;
constexpr size_t kMostListed = 10'000;
constexpr size_t kLongestScript = 256 << 10;
constexpr uint64_t kLikeNoEnds = 0;  // so that nothing looks appended
constexpr char kDigits[] = "0123456789";
constexpr char kBetweenNames[] = " \t\r/=:,;&|<>()[]\"'`";
constexpr std::array<std::string_view, 6> kNoInputs = {"log", "logs",     "lock",
                                                       "pid", "progress", "status"};

bool is_number(const std::string& name) { return name.find_first_not_of(kDigits) == name.npos; }

// A bare number is in a script for too many reasons, so it is known with what follows it: 0/U.
std::string key_of(const std::string& folder, const std::string& name) {
  return !folder.empty() && is_number(folder) ? folder + '/' + name : name;
}

bool is_no_input(const fs::path& name) {
  const auto says_so = [](const std::string& word) { return std::ranges::count(kNoInputs, word); };
  const std::string extension = name.extension();
  return name.string().starts_with('.') || says_so(name.stem()) ||
         (!extension.empty() && says_so(extension.substr(1)));
}

// As with cd "${0%/*}", or through a variable that is set from $0.
bool goes_to_its_own_folder(const fs::path& script) {
  const std::string text = study::peek(script, kLongestScript);
  std::vector<std::string> signs = {"$0", "${0", "BASH_SOURCE", "__file__"};
  std::istringstream lines(text.find('\0') == text.npos ? text : "");
  for (std::string line; std::getline(lines >> std::ws, line);) {
    const auto has = [&](const std::string& sign) { return line.find(sign) != line.npos; };
    if (line.starts_with('#') || std::ranges::none_of(signs, has)) continue;
    for (const char* before :
         {"export ", "readonly ", "local ", "declare ", "typeset ", "-r ", "-x "}) {
      if (line.starts_with(before)) line.erase(0, line.find(' ') + 1);
    }
    const size_t end = line.find_first_of(" =");
    if (end != line.npos && (line[end] == '=' || line.compare(end, 3, " = ") == 0)) {
      for (const char* before : {"$", "${", "("}) signs.push_back(before + line.substr(0, end));
    } else if (has("cd ") || has("pushd ") || has("chdir(")) {
      return true;
    }
  }
  return false;
}

// As mktemp makes a folder, perhaps for a run that another launcher started.
bool is_made_private(const fs::path& folder) {
  const auto is_private = [](const fs::path& path) {
    std::error_code error;
    return (fs::status(reach(path), error).permissions() & fs::perms::all) == fs::perms::owner_all;
  };
  return is_private(folder) && !is_private(folder.parent_path());
}

// Which names are the same in every run.
class Names {
 public:
  Names(const study::Study& study, const InputSurvey::Paths& programs) {
    for (const std::string& word : study.runs.command) add(word);
    for (const std::string& link : study.runs.links) add(link);
    for (const fs::path& program : programs) {
      const std::string text = study::peek(program, kLongestScript);
      if (text.find('\0') == text.npos) add(text);
    }
    for (const std::vector<std::string>& row : study.design.given.rows) {
      for (const std::string& value : row) {
        if (!value.empty() && value.find_first_of(kDigits) == value.npos) values_.insert(value);
      }
    }
  }

  bool is_spelt(const std::string& key) const { return spelt_.contains(key); }

  // Any number may be a run's, or a parameter's value.
  bool is_fixed(const std::string& key) const {
    const auto is_in_it = [&](const std::string& value) { return key.find(value) != key.npos; };
    return is_spelt(key) ||
           (key.find_first_of(kDigits) == key.npos && std::ranges::none_of(values_, is_in_it));
  }

  // Whether a file is taken for an input, though it has no contents yet to tell it from a log.
  bool may_become_input(const std::string& name) const {
    return is_spelt(name) && !(is_number(name) || is_no_input(name) || appended_.contains(name));
  }

  std::vector<std::string> of_new_inputs() const {
    std::vector<std::string> names;
    std::ranges::copy_if(spelt_, std::back_inserter(names),
                         [this](const std::string& name) { return may_become_input(name); });
    return names;
  }

 private:
  void add(const std::string& text) {
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      const auto has = [&](const char* sign) { return line.find(sign) != line.npos; };
      const bool appends = has("\"a\"") || has("'a'") || has("tee -a");
      std::string folder;
      bool is_target = false;  // of >>
      for (size_t at = 0, end = 0; at < line.size(); at = end + 1) {
        end = std::min(line.find_first_of(kBetweenNames, at), line.size());
        const std::string name = line.substr(at, end - at);
        const bool is_folder = line[end] == '/';
        if (name.find_first_of("${}") == name.npos && !name.empty()) {
          if (is_folder || !is_number(name)) spelt_.insert(key_of(folder, name));
          if (appends || is_target) appended_.insert(name);
        }
        if (std::string_view(";&|").find(line[end]) != line.npos) is_target = false;
        if (line.compare(end, 2, ">>") == 0) is_target = true;
        folder = is_folder ? name : "";
      }
    }
  }

  std::set<std::string> spelt_, appended_;
  std::set<std::string> values_;  // those of the table that have no digit
};

}  // namespace

study::SharedInputs InputSurvey::take(const study::Study& study, const Paths& linked,
                                      const Programs& programs,
                                      const std::function<bool(const fs::path&)>& is_left_out) {
  const Names names(study, programs.all);
  study::SharedInputs inputs = {.names = names.of_new_inputs()};
  std::deque<fs::path> spelt, others;
  const bool is_first = !std::exchange(has_been_taken_, true);
  const auto meet = [&](const fs::path& path, const std::string& key) {
    if (names.is_spelt(path.filename())) inputs.old.push_back(path);
    if (is_no_input(path.filename()) || !names.is_fixed(key)) return;
    if (names.is_spelt(key)) return spelt.push_back(path);
    // A name that has appeared since may be one that mktemp gave to some run.
    if (is_first) first_met_.insert(path);
    if (first_met_.contains(path)) others.push_back(path);
  };
  for (const fs::path& path : std::set(linked.begin(), linked.end())) meet(path, path.filename());
  size_t listed = 0;
  const auto list = [&](const fs::path& folder, bool only_spelt) {
    std::error_code error;
    for (fs::directory_iterator entry(reach(folder), error);
         !error && entry != end(entry) && ++listed <= kMostListed; entry.increment(error)) {
      const fs::path name = entry->path().filename();
      const std::string key = only_spelt ? name.string() : key_of(folder.filename(), name);
      if (!only_spelt || names.is_spelt(key)) meet(folder / name, key);
    }
    return !error && listed <= kMostListed;
  };
  // Its owner keeps all manner of other files there.
  for (const fs::path& program : programs.originals) {
    if (goes_to_its_own_folder(program) && list(program.parent_path(), true))
      inputs.folders.push_back(program.parent_path());
  }
  for (size_t count = 0; count < kMostExamined && !(spelt.empty() && others.empty()); ++count) {
    const bool is_spelt = !spelt.empty();
    std::deque<fs::path>& queue = is_spelt ? spelt : others;
    const fs::path path = queue.front();
    queue.pop_front();
    std::error_code error;
    // A link that nothing names may lead anywhere, as to a file system that hangs.
    if ((!is_spelt && fs::is_symlink(reach_name(path), error)) || is_left_out(path)) continue;
    if (std::optional<study::SharedFile> file = study::SharedFile::examine(path)) {
      if (file->size == 0 && names.may_become_input(path.filename())) file->ends = kLikeNoEnds;
      if (!study::is_program(path) && !std::ranges::count(programs.all, path))
        inputs.files.push_back(with_fullest_contents(*file));
    } else if (fs::is_directory(reach(path), error)) {
      if (!is_spelt && is_made_private(path)) continue;
      if (list(path, false) && is_spelt && !is_number(path.filename()))
        inputs.folders.push_back(path);
    }
  }
  return inputs;
}

// Another run may be half way through writing it, and the rest would then look appended.
study::SharedFile InputSurvey::with_fullest_contents(study::SharedFile file) {
  study::SharedFile& fullest = fullest_[file.path];
  if (file.size >= fullest.size) return fullest = file;
  file.size = fullest.size;
  file.ends = fullest.ends;
  return file;
}

}  // namespace quorra::launcher
