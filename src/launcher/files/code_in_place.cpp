#include "launcher/files/code_in_place.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <regex>
#include <sstream>

#include "launcher/files/command_inputs.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLongestText = 4 << 20;
constexpr auto kTimeToAnswer = std::chrono::minutes(1);

// Where Python imports from, but for what is installed. Setuptools gives some projects a finder in
// place of an entry in sys.path. A relative entry leads to the attempt's own copy.
constexpr char kListFolders[] = R"(import os, sys
own = [os.path.abspath(p) for p in os.environ["PYTHONPATH"].split(":") if p[:1] != "/"]
found = [p for p in sys.path if p not in own]
for name, module in list(sys.modules.items()):
    if name.startswith("__editable__"):
        found += map(os.path.dirname, getattr(module, "MAPPING", {}).values())
for p in found:
    is_installed = {"site-packages", "dist-packages"} & set(p.split("/"))
    if not is_installed and not p.startswith(os.path.dirname(os.__file__)):
        print(p)
)";

// The machine's own programs differ from node to node.
bool is_users_program(const fs::path& real) {
  return !is_within(real, "/usr") && !real.filename().native().starts_with("quorra") &&
         !is_environment(real.parent_path().parent_path()) && is_code(real, S_IXUSR);
}

// What a shell in that folder would take the word for.
fs::path file_named(const std::string& word, const fs::path& home) {
  return on_search_path(word) ? find_program(word) : home / word;
}

// Those that the command names, or a script that it names.
std::set<fs::path> pythons_among(std::vector<std::string> words, const fs::path& home) {
  for (const std::string& word : std::vector(words)) {
    const fs::path file = file_named(word, home);
    const auto state = study::FileState::of(file);
    if (state && (file.extension() == ".sh" || start_of(file, 2) == "#!"))
      std::ranges::copy(words_in(start_of(file, std::min(state->size, kLongestText))),
                        std::back_inserter(words));
  }
  static const std::regex kPython(R"((?:#!)?(?:((?:.*/)?python[\d.]*)|(.*/bin/)activate))");
  std::set<fs::path> pythons;
  for (const std::string& word : words) {
    if (std::smatch match; word.size() < PATH_MAX && std::regex_match(word, match, kPython))
      pythons.insert(file_named(match[1].matched ? match.str(1) : match.str(2) + "python", home));
  }
  std::erase_if(pythons, [](const fs::path& python) { return !is_executable(python); });
  return pythons;
}

// Within a Python package, code may also find its data by a wildcard, or list its modules.
bool is_used(const fs::path& file, const fs::path& top, const Hints& hints) {
  if (hints.mention(file) && is_code(file, 0)) return true;
  const auto has = [&](const std::string& word) { return hints.words.contains(word); };
  const bool is_found = file.extension() == ".py"
                            ? hints.modules.contains("pkgutil")
                            : (has(file.filename()) || has(file.extension())) &&
                                  !may_be_a_log(file, false) && !is_document(file.filename()) &&
                                  !is_litter(file.filename());
  return is_found && is_there(top / *file.lexically_relative(top).begin() / "__init__.py");
}

}  // namespace

std::vector<std::string> CodeInPlace::command_words() const {
  std::vector<std::string> words = words_in(fmt::to_string(fmt::join(study_.runs.command, " ")));
  for (std::string& word : words) word = study::fill(word, {{"home", study_.home}});
  return words;
}

const Hints& CodeInPlace::hints_of(const fs::path& file) {
  const study::FileState state = study::FileState::of(file).value_or(study::FileState());
  auto& [known, hints] = hints_[file];
  if (known != state) hints = Hints::of(start_of(file, std::min(state.size, kLongestText)), true);
  known = state;
  return hints;
}

// The code in a folder, or in folders there, that the hints mention; and what that mentions in
// turn. Links to folders are followed only at the top, so that none leads in a circle.
void CodeInPlace::add_modules(const fs::path& top, Hints& hints, Files& found) {
  std::set<fs::path> folders = {top};
  for (size_t known = SIZE_MAX; std::exchange(known, found.size()) != found.size();) {
    for (const fs::path& folder : folders) {
      std::error_code error;
      for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
        const fs::path& path = entry.path();
        if (entry.is_regular_file(error) && is_used(path, top, hints)) {
          if (found.emplace(path.lexically_relative(top), path).second && is_code(path, 0))
            hints.add(hints_of(path));
        } else if ((hints.mention(path) || hints.modules.contains(path.filename())) &&
                   path.filename() != "quorra" && (folder == top || !entry.is_symlink(error)) &&
                   entry.is_directory(error) && !is_environment(path) &&
                   !is_same_file(path, study_dir_)) {
          folders.insert(path);
        }
      }
    }
  }
}

CodeInPlace::Files CodeInPlace::programs() {
  Files found;
  for (const std::string& word : command_words()) {
    const fs::path path = file_named(word, "");
    if (!path.is_absolute() || !study::FileState::of(path)) continue;
    const fs::path real = fs::canonical(reach(path));
    if (!is_users_program(real) || !found.emplace(path.filename(), path).second ||
        start_of(real, 4) == "\177ELF")
      continue;
    Hints hints = hints_of(real);
    add_modules(real.parent_path(), hints, found);
  }
  return found;
}

const std::vector<fs::path>& CodeInPlace::python_folders(const TreePlan& plan) {
  if (python_folders_) return *python_folders_;
  Environment environment = own_environment();
  std::istringstream list(std::exchange(environment["PYTHONPATH"], ""));
  for (std::string folder; std::getline(list, folder, ':');) {
    if (!plan.copy_of(folder)) environment["PYTHONPATH"] += folder + ':';
  }
  for (const auto& [name, value] : study_.runs.environment)
    environment[name] = study::fill(value, {{"home", study_.home}});
  std::vector<fs::path> folders;
  for (const fs::path& python : pythons_among(command_words(), study_.home)) {
    std::istringstream lines(
        run_tool({python, "-Bc", kListFolders}, environment, kTimeToAnswer).output);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with('/')) folders.emplace_back(line);
    }
  }
  return python_folders_.emplace(std::move(folders));
}

bool CodeInPlace::computes_names(const Files& modules) {
  return std::ranges::any_of(modules, [&](const auto& one) {
    if (one.second.extension() != ".py") return false;
    const std::set<std::string>& words = hints_of(one.second).words;
    return words.contains("importlib") || words.contains("__import__");
  });
}

CodeInPlace::Files CodeInPlace::packages(const TreePlan& plan) {
  Hints hints = plan.hints();
  for (const auto& [name, path] : programs()) hints.add(hints_of(path));
  for (const std::string& word : command_words()) {  // such as a script that pip has made
    const fs::path file = file_named(word, study_.home);
    if (study::FileState::of(file) && start_of(file, 2) == "#!") hints.add(hints_of(file));
  }
  Files found;
  if (hints.modules.empty()) return found;
  for (size_t known = SIZE_MAX; std::exchange(known, found.size()) != found.size();) {
    for (const fs::path& folder : python_folders(plan)) add_modules(folder, hints, found);
  }
  return found;
}

}  // namespace quorra::launcher
