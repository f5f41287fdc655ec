#include "launcher/work_dirs.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"
#include "study/directory/claim.h"
#include "study/directory/entries.h"
#include "study/directory/trust.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLogName = "solver.log";
constexpr std::string_view kLateMark = ".attaches-late";
constexpr size_t kMostRemovals = 8;
constexpr size_t kBytesPerQuotedLine = 160;
constexpr uintmax_t kMostCopiedBytes = 1 << 20;
// An interpreter follows a link to such a file, and looks for its modules there.
constexpr std::array<std::string_view, 14> kProgramSuffixes = {
    ".py", ".pyc", ".sh", ".bash", ".js", ".mjs", ".cjs",
    ".jl", ".R",   ".m",  ".pl",   ".rb", ".jar", ".so"};
// The number after these names no folder, though a trial may have left one for that time.
constexpr std::array<std::string_view, 4> kOptionsOfRanks = {"-n", "-np", "--np", "--ntasks"};

// Any word of a command is tried as a path, so one that this user cannot follow is simply no
// path. Throws fs::filesystem_error if that cannot be told.
bool present(const fs::path& path) try { return is_there(path); } catch (const FileError& error) {
  if (!may_pass(error.code())) return false;
  throw fs::filesystem_error("cannot examine", path, {error.code(), std::generic_category()});
}

bool may_be_there(const fs::path& path) try { return is_there(path); } catch (const FileError&) {
  return true;
}

// As in --option=path.
size_t start_of_path_in(const std::string& argument) {
  return argument.starts_with('-') ? argument.find('=') + 1 : 0;
}

// Whatever has the name of a new work directory is not known to be Quorra's, so it is kept.
void set_aside(const fs::path& path) {
  if (!fs::exists(fs::symlink_status(path)) ||
      (fs::is_directory(fs::symlink_status(path)) && fs::is_empty(path)))
    return;
  fs::path aside = path;
  while (fs::exists(fs::symlink_status(aside))) aside += ".earlier";
  fs::rename(path, aside);
  spdlog::warn("{} was there already, and is now called {}", with_ordinary_paths(path),
               with_ordinary_paths(aside));
}

// Whether "case"/*.dat is one word, or gives the folder's name as well.
enum class Wildcards : uint8_t { kJoined, kApart };

std::vector<std::string> words_in(std::string line, Wildcards wildcards = Wildcards::kJoined) {
  for (size_t at = 0; (at = line.find_first_of("\"'", at)) != line.npos; ++at) {
    const size_t end = line.find_first_of(" \t\n;&|()<>", at);
    const bool stays_apart = wildcards == Wildcards::kApart && line.find_first_of("*?[", at) < end;
    if (line[at + 1] == '/' && !stays_apart) line.erase(at, 1);  // "case"/input is one word
  }
  for (char& letter : line) {
    if (std::string_view("=\"';&|()<").find(letter) != line.npos) letter = ' ';
  }
  for (size_t at = 0; (at = line.find_first_not_of('>', line.find('>', at))) != line.npos;) {
    line.insert(at, " ");
  }
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

std::vector<std::string> words_in(const std::vector<std::string>& command,
                                  Wildcards wildcards = Wildcards::kJoined) {
  return words_in(fmt::to_string(fmt::join(command, " ")), wildcards);
}

// Whether a line for the shell has > or >> before it.
bool is_redirected_to(const fs::path& path, const std::vector<std::string>& command) {
  const std::vector<std::string> words = words_in(command);
  return std::ranges::adjacent_find(words, [&](const std::string& one, const fs::path& next) {
           return one.ends_with('>') && next.lexically_normal() == path.lexically_normal();
         }) != words.end();
}

// One of the simple commands of a line for the shell.
struct Statement {
  fs::path folder;  // after the `cd`s before it
  std::vector<std::string> words;

  // Nothing, unless it is relative, and the same in every run.
  std::optional<fs::path> path_of(const std::string& word) const {
    const fs::path path = (folder / word).lexically_normal();
    const bool is_fixed = path.string().find_first_of("{$`~") == word.npos && path.is_relative();
    return is_fixed ? std::optional(path) : std::nullopt;
  }

  // The words after that program's name, up to any redirection.
  std::vector<std::string> arguments_of(std::string_view program) const {
    auto first = std::ranges::find(words, program);
    if (first == words.end()) return {};
    const auto redirects = [](const std::string& word) { return word.ends_with('>'); };
    return {first + 1, std::find_if(first + 1, words.end(), redirects)};
  }
};

std::vector<Statement> statements_in(const std::vector<std::string>& command) {
  std::vector<Statement> statements;
  for (const std::string& line : command) {
    std::vector<fs::path> folders(1);  // one for each subshell
    std::string text;
    char quote = 0;
    for (const char letter : line + '\n') {
      if ((letter == '"' || letter == '\'') && (!quote || quote == letter)) quote ^= letter;
      if (quote || std::string_view(";&|()\n").find(letter) == text.npos) {
        text += letter;
        continue;
      }
      statements.push_back({folders.back(), words_in(std::exchange(text, {}))});
      for (const std::string& to : statements.back().arguments_of("cd")) {
        folders.back() /= to == "-" ? "$OLDPWD" : to;
      }
      if (letter == '(') folders.push_back(folders.back());
      if (letter == ')' && folders.size() > 1) folders.pop_back();
    }
  }
  return statements;
}

bool has_option(const std::vector<std::string>& arguments, std::string_view letters,
                std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(arguments, [&](const std::string& word) {
    if (word.starts_with("--")) return std::ranges::count(names, word) > 0;
    return word.starts_with('-') && word.find_first_of(letters) != word.npos;
  });
}

// The files in folders that it edits with `sed -i`; and those that it redirects to and then names
// again, or whose folders it does.
std::set<fs::path> inputs_written_by(const std::vector<Statement>& statements) {
  std::set<fs::path> written, inputs;
  for (const Statement& statement : statements) {
    const std::vector<std::string> edit = statement.arguments_of("sed");
    if (has_option(edit, "i", {"--in-place"})) {
      const std::optional<fs::path> file = statement.path_of(edit.back());
      if (file && file->has_parent_path()) inputs.insert(*file);
    }
    const bool collects =
        !statement.arguments_of("cp").empty() || !statement.arguments_of("mv").empty();
    std::string last;
    for (const std::string& word : statement.words) {
      const std::string before = std::exchange(last, word);
      const bool is_target = before.ends_with('>');
      const std::optional<fs::path> path = statement.path_of(word);
      if (!path) continue;
      for (const fs::path& file : written) {
        const bool is_its_folder = file.string().starts_with((*path / "").string());
        const bool is_named =
            file == *path || (is_its_folder && !(collects && &word == &statement.words.back()));
        if (is_named && !is_target) inputs.insert(file);
      }
      if (is_target && !before.starts_with("2>")) written.insert(*path);
    }
  }
  return inputs;
}

// Whether one has > before that name, and none leaves the folder.
bool is_replaced_by(const fs::path& name, const std::vector<Statement>& statements) {
  const auto replaces = [&](const Statement& statement) {
    const auto is_it = [&](const std::string& one, const std::string& next) {
      return one.ends_with('>') && !one.ends_with(">>") &&
             statement.path_of(next) == name.lexically_normal();
    };
    return std::ranges::adjacent_find(statement.words, is_it) != statement.words.end();
  };
  const auto stays = [](const Statement& statement) { return statement.folder.empty(); };
  return std::ranges::any_of(statements, replaces) && std::ranges::all_of(statements, stays);
}

// What it copies in a way that makes a link of a link.
std::set<fs::path> copied_unfollowed_by(const std::vector<Statement>& statements) {
  std::set<fs::path> sources;
  for (const Statement& statement : statements) {
    for (const std::string_view program : {"cp", "rsync"}) {
      std::vector<std::string> words = statement.arguments_of(program);
      const bool keeps_links = has_option(words, "rRa", {"--recursive", "--archive"}) &&
                               !has_option(words, program == "cp" ? "LH" : "Lk",
                                           {"--dereference", "--copy-links", "--copy-dirlinks"});
      if (!keeps_links) continue;
      words.pop_back();
      std::string last;
      for (const std::string& word : words) {
        if (std::exchange(last, word) == "--exclude") continue;
        if (const auto path = statement.path_of(word)) sources.insert(*path);
      }
    }
  }
  return sources;
}

ptrdiff_t calls_in(const std::string& line, std::string_view program) {
  return std::ranges::count_if(statements_in({line}), [&](const Statement& statement) {
    const auto first = std::ranges::find_if(statement.words, [](const std::string& word) {
      return word != "if" && word != "then" && word != "else" && word != "do" && word != "{";
    });
    return first != statement.words.end() && *first == program;
  });
}

// Without comments, and with the values of `variables`, and of those that are set to one word.
std::string expanded(const std::string& script, std::map<std::string, std::string> variables) {
  constexpr char kInNames[] = "0123456789_abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  std::string text;
  std::istringstream lines(script);
  ptrdiff_t depth = 0;
  for (std::string line; std::getline(lines, line);) {
    line.resize(std::min({line.size(), (" " + line).find(" #"), line.find("\t#")}));
    for (size_t at = 0; (at = line.find('$', at)) != line.npos; ++at) {
      const bool braced = line[at + 1] == '{';
      const size_t first = at + 1 + braced;
      const size_t end = std::min(line.find_first_not_of(kInNames, first), line.size());
      const auto found = variables.find(line.substr(first, end - first));
      if (found == variables.end() || (braced && line[end] != '}')) continue;
      line.replace(at, end + braced - at, found->second);
    }
    const std::vector<std::string> words = words_in(line);
    const ptrdiff_t pushes = calls_in(line, "pushd");
    const bool is_elsewhere = depth + pushes > 0;  // where its paths are not known
    depth = std::max<ptrdiff_t>(0, depth + pushes - calls_in(line, "popd"));
    if (calls_in(line, "shift") > 0)
      std::erase_if(variables, [](const auto& one) { return std::isdigit(one.first[0]); });
    if (words.size() >= 2 && line.find(words[0] + "=") != line.npos) {
      variables.erase(words[0]);
      if (words.size() == 2 && words[1].find('$') == line.npos) variables[words[0]] = words[1];
    }
    if (is_elsewhere) continue;
    text += line.ends_with('\\') ? line.substr(0, line.size() - 1) : line + '\n';
  }
  return text;
}

// The texts of the shell scripts that are among its arguments, each with those that follow it.
std::vector<std::string> scripts_in(const std::vector<std::string>& command, const fs::path& home) {
  std::vector<std::string> scripts;
  for (size_t at = 0; at < command.size(); ++at) {
    const fs::path file = home / study::fill(command[at], {{"home", home}});
    std::error_code error;
    const uintmax_t size = fs::file_size(reach(file), error);
    if (size > kMostCopiedBytes) continue;  // as is any but a file's
    const std::string text = study::peek(file, size);
    const bool names_shell = text.starts_with("#!") && text.find("sh") < text.find('\n');
    if (!names_shell && file.extension() != ".sh") continue;
    std::map<std::string, std::string> arguments;
    for (size_t next = at + 1; next < command.size(); ++next) {
      if (command[next].find('$') == text.npos)
        arguments[std::to_string(next - at)] = command[next];
    }
    scripts.push_back(expanded(text, arguments));
  }
  return scripts;
}

// Whether `flock` is given it, so that the runs may take turns.
bool is_lock(const fs::path& name, const std::vector<std::string>& command) {
  return std::ranges::any_of(statements_in(command), [&](const Statement& statement) {
    for (const std::string& word : statement.arguments_of("flock")) {
      if (word.find_first_not_of("0123456789.") != word.npos && !word.starts_with('-'))
        return statement.path_of(word) == name;
    }
    return false;
  });
}

bool is_number(std::string_view word) {
  if (word.starts_with('+')) word.remove_prefix(1);
  double number = 0;
  return !word.empty() && std::from_chars(word.begin(), word.end(), number).ptr == word.end();
}

bool has_program_suffix(const fs::path& file) {
  return std::ranges::count(kProgramSuffixes, file.extension().string()) > 0;
}

// Such a file may be what a trial by hand has left, and be written anew in each run.
bool is_small_input(const fs::path& file) {
  if (fs::file_size(reach(file)) > kMostCopiedBytes || is_executable(file)) return false;
  const std::optional<std::string> text = try_read_file(file);
  return text && !text->starts_with("#!") && !has_program_suffix(file);
}

// With its time, or make would take it for new.
void copy_unfilled(const fs::path& from, const fs::path& to) {
  fs::copy_file(reach(from), reach(to));
  fs::permissions(reach(to), fs::perms::owner_write, fs::perm_options::add);
  fs::permissions(reach(to), fs::perms::group_write | fs::perms::others_write,
                  fs::perm_options::remove);
  fs::last_write_time(reach(to), fs::last_write_time(reach(from)));
}

// Whether `quorra feed` is to read this file in every run, which makes it each run's own output.
bool is_fed(const fs::path& path, const std::vector<std::string>& command) {
  const std::vector<std::string> words = words_in(command);
  for (auto word = std::ranges::find(words, "feed"); words.end() - word > 2 && *word != "--";
       ++word) {
    const fs::path files = word[2].substr(0, word[2].find_first_of(":@"));
    if (*word == "--field" && files.lexically_normal() == path.lexically_normal()) return true;
  }
  return false;
}

std::vector<std::string> last_lines(const fs::path& file, size_t count) {
  std::ifstream input(reach(file), std::ios::ate);
  const std::streamoff budget = count * kBytesPerQuotedLine;
  input.seekg(std::max<std::streamoff>(0, input.tellg() - budget));
  std::string tail(budget, '\0');
  tail.resize(input.read(tail.data(), budget).gcount());
  std::vector<std::string> lines;
  std::istringstream stream(tail);
  for (std::string line; std::getline(stream, line);) {
    std::ranges::replace_if(
        line, [](unsigned char c) { return std::iscntrl(c); }, ' ');
    if (line.find_first_not_of(" -") != line.npos) lines.push_back(line);
  }
  lines.erase(lines.begin(), lines.end() - std::min(count, lines.size()));
  return lines;
}

// Whether a stranger can put another folder in the place of the work directories.
bool may_be_exchanged(const fs::path& study_dir) {
  const study::Trust trust(study_dir);
  return !trust.warning_about_folders_above(study_dir).empty() ||
         !trust.warning_about_folders_above(study_dir / study::Entry::kRuns).empty();
}

// A stranger may have led the shell to another of this user's folders, but only the true one has
// the mark, and a mode that keeps them from planting it.
std::string guard(const fs::path& work_dir, const std::string& claim) {
  const std::string mark = ".attempt-" + claim;
  replace_hint(work_dir / mark, "");
  return fmt::format(
      "cd {0} && [ -O . ] && [ $(command -p stat -c %a .) = {1:o} ] && [ -e {2} ] || "
      "{{ echo {0} is not the work directory that Quorra made. >&2; exit 1; }}",
      shell_line({work_dir}), static_cast<unsigned>(fs::status(reach(work_dir)).permissions()),
      mark);
}

}  // namespace

WorkDirs::WorkDirs(study::Study study, fs::path study_dir, Credentials credentials,
                   uint32_t planned_runs)
    : study_(std::move(study)),
      study_dir_(std::move(study_dir)),
      credentials_(std::move(credentials)),
      planned_runs_(planned_runs),
      guarded_(may_be_exchanged(study_dir_)),
      templates_(study_, study_dir_) {
  own_program();  // before an upgrade can replace it
}

JobSpec WorkDirs::prepare(JobId id) try {
  const study::Placeholders values = placeholders_for(id);
  JobSpec spec = {.work_dir = work_dir(id), .log = work_dir(id) / kLogName};
  if (!make_folder(spec.work_dir.parent_path())) {
    throw fs::filesystem_error("cannot create", spec.work_dir, {errno, std::generic_category()});
  }
  if (prepared_.contains(spec.work_dir)) {
    fs::remove_all(reach(spec.work_dir));
  } else {
    set_aside(reach(spec.work_dir));
  }
  prepared_.insert(spec.work_dir);
  fs::create_directory(reach(spec.work_dir));
  place_inputs(spec.work_dir, values);
  for (const std::string& argument : study_.runs.command) {
    std::string filled = study::fill(argument, values);
    const size_t start = start_of_path_in(filled);
    if (const auto copy = copy_of(filled.substr(start));
        copy && argument.find("{home}") == argument.npos)
      filled.replace(start, filled.npos, *copy);
    const bool program_on_path = spec.command.empty() && on_search_path(filled);
    spec.command.push_back(program_on_path ? filled : anchored(filled, spec.work_dir));
  }
  if (std::string& program = spec.command.front(); program == "quorra") {
    program = own_program();  // for `quorra feed`, which must be of the study's version
  } else if (program.find('/') == program.npos && is_executable(spec.work_dir / program)) {
    program.insert(0, "./");
  }
  bring_paths_named_in(spec.command, spec.work_dir);
  check_inputs_are_own(spec.work_dir);
  for (const auto& [name, value] : study_.runs.environment) {
    spec.environment[name] = study::fill(value, values);
  }
  spec.environment["PWD"] = spec.work_dir;
  spec.environment["QUORRA_DIR"] = study_dir_;
  spec.environment["QUORRA_RUN"] = std::to_string(id.run);
  spec.environment["QUORRA_ATTEMPT"] = std::to_string(id.attempt);
  const uint32_t claim = study::claim_for(credentials_, id.run, id.attempt);
  spec.environment["QUORRA_CLAIM"] = std::to_string(claim);
  study::note_shared_inputs(spec.work_dir, claim, survey_shared_inputs(spec, values));
  if (guarded_) spec.guarded_entry = guard(spec.work_dir, spec.environment["QUORRA_CLAIM"]);
  return spec;
} catch (const fs::filesystem_error& error) {
  throw StartRefused(fmt::format("its work directory could not be prepared: {}",
                                 with_ordinary_paths(error.what())),
                     !may_pass(error.code().value()));
} catch (const FileError& error) {
  throw StartRefused(error.what(), !may_pass(error.code()));
} catch (const UserError& error) {
  throw StartRefused(error.what(), true);
}

bool WorkDirs::was_prepared(JobId id) const { return may_be_there(work_dir(id)); }

bool WorkDirs::attaches_late(JobId id) const { return may_be_there(work_dir(id) / kLateMark); }

std::optional<fs::path> announce_late_attach(const fs::path& study_dir) {
  const char* const run = std::getenv("QUORRA_RUN");
  const char* const attempt = std::getenv("QUORRA_ATTEMPT");
  if (!run || !attempt) return std::nullopt;
  const fs::path work_dir = study_dir / study::Entry::kRuns / run / attempt;
  std::ofstream(reach(work_dir / kLateMark)).close();
  return present(work_dir) ? std::optional(work_dir) : std::nullopt;
}

// On other threads, since a case of many files can take seconds. Links are not followed.
void WorkDirs::release(JobId id) {
  prepared_.erase(work_dir(id));
  if (!study_.runs.remove_work_dirs) return;
  if (removals_.size() == kMostRemovals) removals_.pop_front();  // waits for it
  removals_.push_back(std::async(std::launch::async, [folder = work_dir(id)] {
    std::error_code error;
    fs::remove_all(reach(folder), error);
    if (error) spdlog::warn("cannot remove {}: {}", folder.string(), error.message());
    fs::remove(reach(folder.parent_path()), error);  // unless it has the logs of lost attempts
  }));
}

std::string WorkDirs::describe_parameters(RunId run) {
  const std::string text = table_with(run).describe(run);
  return text.empty() ? text : " (" + text + ")";
}

std::string WorkDirs::quote_log(JobId id, size_t lines) const {
  const fs::path log = work_dir(id) / kLogName;
  const std::vector<std::string> tail = last_lines(log, lines);
  if (tail.empty()) return fmt::format("\n  Its log, {}, is empty.", log.string());
  return fmt::format("\n  The end of {}:\n    {}", log.string(), fmt::join(tail, "\n    "));
}

const study::ParameterTable& WorkDirs::table_with(RunId run) {
  if (run < table_.rows.size()) return table_;
  // Twice as many as are needed, so that an extended study does not draw them all for each run.
  size_t count = std::max<size_t>(study_.runs.count, 2 * size_t{run});
  const study::ParameterTable& given = study_.design.given;
  if (!given.names.empty()) count = std::max<size_t>(given.rows.size(), run + 1);
  return table_ = study::draw_parameters(study_.design, planned_runs_, count);
}

study::Placeholders WorkDirs::placeholders_for(JobId id) {
  study::Placeholders values = {{"run", std::to_string(id.run)},
                                {"attempt", std::to_string(id.attempt)},
                                {"home", study_.home}};
  const study::ParameterTable& table = table_with(id.run);
  for (size_t column = 0; column < table.names.size(); ++column) {
    values[table.names[column]] = table.rows[id.run][column];
  }
  return values;
}

fs::path WorkDirs::work_dir(JobId id) const {
  return study_dir_ / study::Entry::kRuns / std::to_string(id.run) / std::to_string(id.attempt);
}

void WorkDirs::place_inputs(const fs::path& work_dir, const study::Placeholders& values) const {
  templates_.copy_into(work_dir, values);
  const auto place_for = [&](const std::string& input) {
    const fs::path place = work_dir / destination_of(input);
    fs::create_directories(reach(place.parent_path()));
    return place;
  };
  for (const std::string& input : study_.runs.links) {
    const std::string filled = study::fill(input, values);
    fs::create_symlink(fs::canonical(study_.home / filled), reach(place_for(filled)));
  }
}

// A word of the command may be meant as a program on the PATH, so a stranger's file must not make
// a path of it.
bool WorkDirs::is_beside_the_study_file(const fs::path& path) const {
  if (path.empty() || !present(study_.home / path)) return false;
  return path.is_absolute() ||
         !study::Trust(study_dir_).may_be_planted(study_.home / *path.lexically_normal().begin());
}

// Where the work directory has it, if it is in a template from outside the study file's folder.
std::optional<fs::path> WorkDirs::copy_of(const fs::path& path) const {
  const auto is_outside = [](const fs::path& one) {
    return one.is_absolute() || one.lexically_normal().string().starts_with("../");
  };
  const auto as_folder = [&](const fs::path& one) {
    return (study_.home / one / "").lexically_normal().string();
  };
  const auto count_breaks = [](const std::string& text) {
    return std::ranges::count_if(text, [](char letter) {
      return std::string_view(" \t\n;&|").find(letter) != std::string_view::npos;
    });
  };
  for (const std::string& input : study_.runs.templates) {
    if (!is_outside(input) || !is_outside(path) || !as_folder(path).starts_with(as_folder(input)))
      continue;
    const bool is_shell_line =
        count_breaks(path) > count_breaks(input) && !present(study_.home / path);
    if (is_shell_line) continue;
    const fs::path copy = destination_of(input) / as_folder(path).substr(as_folder(input).size());
    if (!path.has_filename()) return copy;  // a last slash means much to rsync, or in a prefix
    // A script's bare name would be sought on the PATH.
    const bool is_bare_file =
        as_folder(path) == as_folder(input) && fs::is_regular_file(reach(study_.home / path));
    return is_bare_file ? "." / copy.parent_path() : copy.parent_path();
  }
  return std::nullopt;
}

// An argument that is the path of a file beside the study file becomes absolute, so that a script
// can find its neighbours. So does the value in --option=path. A number may be meant as either, so
// its file comes to the work directory instead.
std::string WorkDirs::anchored(const std::string& argument, const fs::path& work_dir) const {
  const size_t start = start_of_path_in(argument);
  const std::string path = argument.substr(start);
  if (is_number(path)) return argument;
  const bool outside = path.starts_with("../");
  const bool is_written =
      is_fed(path, study_.runs.command) || is_redirected_to(path, study_.runs.command) ||
      (is_beside_the_study_file(path) &&
       is_replaced_by(path, statements_in(scripts_in(study_.runs.command, study_.home))));
  if (!outside && (present(work_dir / path) || is_written)) return argument;
  const fs::path target = study_.home / path;
  if (!is_beside_the_study_file(path) || !(outside || fs::is_regular_file(reach(target))))
    return argument;
  return argument.substr(0, start) + (outside ? target : target.lexically_normal()).string();
}

// Whatever else the command names beside the study file, such as a folder, or a program within a
// line for the shell, gets the same name in the work directory, unless the command begins by
// replacing it.
void WorkDirs::bring_paths_named_in(const std::vector<std::string>& command,
                                    const fs::path& work_dir) const {
  std::set<fs::path> replaced;
  std::string last;
  for (const std::string& word : words_in(command, Wildcards::kApart)) {
    const fs::path path = fs::path(word).lexically_normal();
    const fs::path name = *path.begin();
    const std::string before = std::exchange(last, word);
    if (before.ends_with('>') && !before.ends_with(">>") && path == name) replaced.insert(path);
    if (path.is_absolute() || name == "." || name == ".." || name == kLogName) continue;
    if (before.ends_with('>') && path != name) continue;
    if (is_number(word) && std::ranges::count(kOptionsOfRanks, before) > 0) continue;
    if (replaced.contains(path) || is_fed(word, study_.runs.command)) continue;
    if (!is_beside_the_study_file(path) || present(work_dir / name)) continue;
    const fs::path original = study_.home / name;
    if (fs::is_regular_file(reach(original)) && !is_lock(name, command) &&
        (is_redirected_to(name, command) || is_small_input(original))) {
      copy_unfilled(original, work_dir / name);
    } else {
      fs::create_symlink(original, reach(work_dir / name));
    }
  }
}

// A copy of the folder would be no remedy, since the user may be collecting results in it.
void WorkDirs::check_inputs_are_own(const fs::path& work_dir) const {
  const auto is_shared = [&](const fs::path& name) {
    return is_beside_the_study_file(name) && fs::is_symlink(reach_name(work_dir / name)) &&
           is_same_file(work_dir / name, study_.home / name);
  };
  for (const std::string& argument : study_.runs.command) {
    for (const std::string& word : words_in(argument)) {
      const std::optional<fs::path> copy = word.starts_with('/') ? copy_of(word) : std::nullopt;
      if (!copy || copy_of(argument.substr(start_of_path_in(argument)))) continue;
      throw UserError(fmt::format(
          "its command names {}, which is the original of a template, and not the run's own copy.\n"
          "  Write {} instead, which is in the work directory",
          word, copy->string()));
    }
  }
  const std::vector<Statement> statements = statements_in(study_.runs.command);
  for (const fs::path& file : inputs_written_by(statements)) {
    if (const fs::path name = *file.begin(); is_shared(name)) {
      throw UserError(fmt::format(
          "its command writes {} and then uses it, but all the runs share {}, so one could take "
          "another's.\n  List {} in runs.templates, or put {{run}} in the file's name.",
          file.string(), (study_.home / name).string(), name.string()));
    }
  }
  std::set<fs::path> copied = copied_unfollowed_by(statements);
  copied.merge(copied_unfollowed_by(statements_in(scripts_in(study_.runs.command, study_.home))));
  for (const fs::path& name : copied) {
    if (!name.has_parent_path() && is_shared(name) && fs::is_directory(reach(work_dir / name))) {
      throw UserError(fmt::format(
          "its command copies {0}, which is a link in the work directory, so the copy would be the "
          "original too.\n  Write {{home}}/{0} in the command, or list {0} in runs.templates.",
          name.string()));
    }
  }
}

// Whoever writes {home}/ or ../ knows that the path is shared, and one with a placeholder is not.
study::SharedInputs WorkDirs::survey_shared_inputs(const JobSpec& spec,
                                                   const study::Placeholders& values) {
  InputSurvey::Paths linked;
  InputSurvey::Programs programs;
  std::set<fs::path> meant;  // to be shared
  const auto at_home = [&](const std::string& path) {
    const fs::path normal = (study_.home / path).lexically_normal();
    return normal.has_filename() ? normal : normal.parent_path();
  };
  for (const std::string& link : study_.runs.links) {
    if (link == study::fill(link, values)) linked.push_back(at_home(link));
    if (link.starts_with("{home}/")) meant.insert(at_home(study::fill(link, values)));
  }
  for (size_t at = 0; at < spec.command.size(); ++at) {
    const std::string& argument = study_.runs.command[at];
    const std::string path = argument.substr(start_of_path_in(argument));
    if (fs::path(path).is_relative() && spec.command[at].ends_with(at_home(path).string()))
      linked.push_back(at_home(path));
  }
  for (const fs::path& entry : fs::directory_iterator(reach(spec.work_dir))) {
    std::error_code error;
    if (fs::read_symlink(entry, error) == study_.home / entry.filename())
      linked.push_back(at_home(entry.filename()));
  }
  for (const std::string& word : words_in(study_.runs.command)) {
    const std::string path = study::fill(word, values);
    const fs::path file = at_home(path);
    std::error_code error;
    if (!fs::is_regular_file(reach(file), error) ||
        !(has_program_suffix(file) || study::is_program(file)))
      continue;
    programs.all.push_back(file);
    const bool is_common = path == study::fill(word, {{"home", study_.home}});
    if (is_common && std::ranges::count(spec.command, file.string()) > 0)
      programs.originals.push_back(file);
  }
  std::vector<std::string> texts = study_.runs.command;
  for (const auto& [name, value] : study_.runs.environment) texts.push_back(value);
  for (const std::string& word : words_in(texts)) {
    if (word.starts_with("{home}/")) meant.insert(at_home(study::fill(word, values)));
  }
  study::SharedInputs inputs = survey_.take(study_, linked, programs, [&](const fs::path& path) {
    try {
      return meant.contains(path) || belongs_to_a_study(path);
    } catch (const fs::filesystem_error&) {
      return true;  // nor can a run go there
    }
  });
  inputs.old.insert(inputs.old.end(), meant.begin(), meant.end());
  return inputs;
}

}  // namespace quorra::launcher
