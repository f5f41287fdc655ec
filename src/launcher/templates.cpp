#include "launcher/templates.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <regex>

#include "launcher/command_inputs.h"
#include "launcher/result_lists.h"
#include "platform/base/text.h"
#include "platform/base/utf8.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/config/weight_keys.h"
#include "study/directory/entries.h"
#include "study/directory/spare.h"
#include "study/sampling/placeholder_check.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostBytesKept = 256 << 20;
constexpr uintmax_t kLargestUnfilled = 1 << 20;
constexpr size_t kMostUnfilled = 1000;

// What editors, version control and a trial by hand leave in a case's folder.
const std::vector<const char*> kLitter = {
    "*~",  "#*#", ".#*",       ".*.sw?",      ".~lock.*",          ".nfs*", ".git*", ".svn",
    ".hg", "log", ".DS_Store", "__pycache__", ".ipynb_checkpoints"};
const std::vector<const char*> kLogs = {"*.log", "log.*"};
constexpr size_t kLongestNamingText = 1 << 20;
// What batch systems and `quorra export` write beside the study file.
const std::vector<const char*> kJobLogs = {"*.out", "*.err", "*.[oe][0-9]*", "logs", "maps.nc"};

bool is_named_as(const fs::path& path, const std::vector<const char*>& patterns) {
  return std::ranges::any_of(patterns, [name = path.filename()](const char* pattern) {
    return ::fnmatch(pattern, name.c_str(), 0) == 0;
  });
}

// By the keys that every one has, in whichever of TOML's ways they are written.
bool is_study_file(const fs::path& path, std::string_view text) {
  const auto has = [text](const char* key) { return text.find(key) != text.npos; };
  return path.extension() == ".toml" && has("name") && has("steps") && has("fields") &&
         has("runs") && has("count") && has("command");
}

// What `quorra run` prints may have been sent to any name.
bool is_our_output(std::string_view text) {
  return text.substr(0, 4096).find("Watch it at http") != text.npos;
}

std::string read_whole(const fs::path& path) {
  std::optional<std::string> bytes = try_read_file(path);
  if (!bytes) throw fs::filesystem_error("cannot read", path, {errno, std::generic_category()});
  return std::move(*bytes);
}

// In an encoding that has ASCII's bytes. Nothing if the file is binary.
std::optional<std::string> text_in(const std::string& bytes) {
  const char* const wide = wide_encoding_of(bytes);
  if (!wide) return study::is_text(bytes) ? std::optional(bytes) : std::nullopt;
  std::optional<std::string> text = recoded(bytes, wide, "UTF-8");
  return text && study::is_text(*text) ? text : std::nullopt;
}

std::string filled(std::string bytes, const study::Placeholders& values) {
  if (bytes.find('{') == bytes.npos) return bytes;
  const std::optional<std::string> text = text_in(bytes);
  if (!text) return bytes;
  const char* const wide = wide_encoding_of(bytes);
  if (!wide) return study::fill(*text, values);
  if (auto result = recoded(study::fill(*text, values), "UTF-8", wide)) return std::move(*result);
  throw UserError("a template is in UTF-16, in which the name of {home} cannot be written");
}

bool has_parameter(std::string_view text, const study::Study& study) {
  const std::vector<std::string> names = study::draw_parameters(study.design, 0, 0).names;
  return std::ranges::any_of(study::braces_in(text), [&](const study::Braces& braces) {
    return std::ranges::count(names, braces.name) > 0;
  });
}

// Whether the study file names it, or a folder around it that is no template, as {home}/...
bool is_shared(const fs::path& file, const study::Study& study) {
  static const std::regex kRun(R"(\{(run|attempt)(:[^}]*)?\})");
  return std::ranges::any_of(meant_to_be_shared(study), [&](const fs::path& shared) {
    const std::string pattern = std::regex_replace(
        shared.lexically_relative(fs::weakly_canonical(reach(study.home))).string(), kRun,
        "[0-9]*");
    const auto covers = [&](const fs::path& name) {
      return ::fnmatch(pattern.c_str(), name.lexically_normal().c_str(),
                       FNM_PATHNAME | FNM_LEADING_DIR) == 0;
    };
    return covers(file) && std::ranges::none_of(study.runs.templates, covers);
  });
}

// Small files that the command or runs.links names, or that are in folders that they name.
std::vector<fs::path> unfilled_inputs(const study::Study& study) {
  std::vector<std::string> names = study.runs.links;
  for (const std::string& word : study.runs.command) {
    names.push_back(word.substr(word.starts_with('-') ? word.find('=') + 1 : 0));
    std::ranges::remove_copy(words_in(word), std::back_inserter(names), std::string(names.back()));
  }
  std::vector<fs::path> files;
  std::error_code error;
  size_t seen = 0;
  const auto add = [&](const fs::path& path) {
    if (fs::file_size(path, error) <= kLargestUnfilled && !is_named_as(path, kLitter) &&
        !is_named_as(path, kLogs))
      files.push_back(path);
  };
  for (const std::string& name : names) {
    if (name.find_first_not_of("./") == name.npos || name.starts_with('/')) continue;
    add(study.home / name);
    for (fs::recursive_directory_iterator entry(study.home / name, error), end;
         entry != end && ++seen < kMostUnfilled; entry.increment(error))
      add(*entry);
  }
  return files;
}

}  // namespace

Templates::Templates(study::Study study, fs::path study_dir)
    : study_(std::move(study)), study_dir_(std::move(study_dir)) {}

const std::vector<Templates::File>& Templates::files() const {
  if (files_) return *files_;
  std::vector<File> files;
  bytes_kept_ = 0;
  for (const std::string& name : study_.runs.templates) {
    read({fs::path(name).lexically_normal(), destination_of(name)},
         {fs::weakly_canonical(reach(study_dir_ / study::Entry::kRuns))}, files);
  }
  judge_logs(files);
  return files_.emplace(std::move(files));
}

// A name that output is sent to does not count as a mention.
void Templates::judge_logs(std::vector<File>& files) const {
  if (std::ranges::none_of(files, &File::may_be_a_log)) return;
  std::set<std::string> named;
  const auto add_names_in = [&](const std::string& text) {
    constexpr char kBetween[] = " \t\r\n\"'=,:;&|()<>[]";
    bool is_output = false;
    for (size_t at = 0, end = 0; (at = text.find_first_not_of(kBetween, end)) != text.npos;) {
      const std::string_view gap = std::string_view(text).substr(end, at - end);
      is_output |= gap.find('>') != gap.npos;
      end = text.find_first_of(kBetween, at);
      if (end != text.npos && text.compare(end, 2, "</") == 0) is_output = false;  // XML
      const std::string word = text.substr(at, end - at);
      if (!is_output) named.insert(word.substr(word.find_last_of("/\\") + 1));
      is_output = word == "tee" || (is_output && word == "-a");
    }
  };
  add_names_in(fmt::format("{} {}", fmt::join(study_.runs.command, " "),
                           fmt::join(study_.runs.templates, " ")));
  for (const File& file : files) {
    if (!file.is_incidental && !file.may_be_a_log && file.bytes &&
        file.bytes->size() <= kLongestNamingText)
      add_names_in(text_in(*file.bytes).value_or(""));
  }
  for (File& file : files)
    file.is_incidental |= file.may_be_a_log && !named.contains(file.name.filename());
}

// `above` has the folders that are being read or written, into which no link may lead back.
void Templates::read(File file, std::set<fs::path> above, std::vector<File>& files) const {
  const fs::path path = study_.home / file.name;
  const fs::file_status status = fs::status(reach(path));
  file.is_folder = fs::is_directory(status);
  if (!file.is_folder) {
    std::string bytes = read_whole(path);
    file.modified = fs::last_write_time(reach(path));
    file.mode = status.permissions();
    file.checksum = checksum(platform::bytes_of(bytes));
    const std::optional<std::string> text = text_in(bytes);
    file.digest = text ? checksum(platform::bytes_of(as_plain_text(*text))) : file.checksum;
    file.is_incidental |= is_study_file(path, bytes) || is_our_output(bytes) ||
                          (!study_.design.file.empty() && is_same_file(path, study_.design.file));
    // Our own output, beside the study file, is empty at first.
    file.is_incidental |= bytes.empty() && is_same_file(path.parent_path(), study_.home) &&
                          std::ranges::count(study_.runs.templates, file.name.string()) == 0;
    file.may_be_a_log = bytes.empty() || is_named_as(path, kLogs);
    // The runs gather their results there.
    file.is_incidental |= is_shared(file.name, study_) && !has_parameter(text.value_or(""), study_);
    if (bytes_kept_ + bytes.size() <= kMostBytesKept) {
      bytes_kept_ += bytes.size();
      file.bytes = std::move(bytes);
    }
    files.push_back(std::move(file));
    return;
  }
  if (!above.insert(fs::canonical(reach(path))).second) return;
  files.push_back(file);
  std::set<fs::path> names;
  for (const fs::path& found : fs::directory_iterator(reach(path))) names.insert(found.filename());
  const bool is_home = is_same_file(path, study_.home);
  for (const fs::path& name : names) {
    if (belongs_to_a_study(path / name) || name == kResultLists) continue;
    read({.name = (file.name / name).lexically_normal(),
          .place = (file.place / name).lexically_normal(),
          .is_incidental = file.is_incidental || is_named_as(name, kLitter) ||
                           (is_home && is_named_as(name, kJobLogs))},
         above, files);
  }
}

std::string Templates::bytes_of(const File& file) const {
  if (file.bytes) return *file.bytes;
  std::string bytes = read_whole(study_.home / file.name);
  if (file.is_incidental || checksum(platform::bytes_of(bytes)) == file.checksum) return bytes;
  throw UserError(fmt::format(
      "the template {} was changed while the study ran, so the maps would mix two models.\n  Undo "
      "the change, and give the same command again",
      file.name.string()));
}

void Templates::copy_into(const fs::path& work_dir, const study::Placeholders& values) const {
  for (const File& file : files()) {
    const fs::path to = work_dir / file.place;
    fs::create_directories(reach(file.is_folder ? to : to.parent_path()));
    if (file.is_folder) continue;
    const std::string original = bytes_of(file), bytes = filled(original, values);
    std::ofstream copy(reach(to));
    copy << bytes;
    copy.close();  // where NFS reports a spent quota
    if (!copy) throw fs::filesystem_error("cannot write", to, {errno, std::generic_category()});
    const fs::perms by_others = fs::perms::group_write | fs::perms::others_write;
    fs::permissions(reach(to), (file.mode | fs::perms::owner_write) & ~by_others);
    // Or make would take it for new, and `quorra feed` for this attempt's output.
    if (bytes == original) fs::last_write_time(reach(to), file.modified);
  }
}

void Templates::check_placeholders() const {
  const study::RunsSpec& runs = study_.runs;
  study::PlaceholderCheck check(study_.design, runs.count);
  for (const std::string& argument : runs.command) check.add_value("runs.command", argument);
  for (const std::string& link : runs.links) check.add_value("runs.links", link);
  for (const auto& [name, value] : runs.environment)
    check.add_value("runs.environment." + name, value);
  const std::set<fs::path> shared = meant_to_be_shared(study_);
  for (const File& file : files()) {
    if (file.is_folder || file.is_incidental) continue;
    const std::string bytes = bytes_of(file);
    if (const std::optional<std::string> text = text_in(bytes)) {
      check.add_template(file.name, *text);
      if (shared.contains(fs::weakly_canonical(reach(study_.home)) / file.name) &&
          has_parameter(*text, study_)) {
        throw UserError(fmt::format(
            "{{home}}/{} is the original of a template, so the solver would get it unfilled. "
            "Nothing was started.\n  Write {} instead, which is the run's own copy.",
            file.name.string(), file.place.string()));
      }
    } else {
      check.add_unfilled(
          file.name, bytes,
          "It has bytes of zero, so it is taken for binary. Save it as text, in UTF-8.");
    }
  }
  for (const fs::path& path :
       check.unused().empty() ? std::vector<fs::path>() : unfilled_inputs(study_)) {
    const std::optional<std::string> text = text_in(try_read_file(path).value_or(""));
    if (text && !is_study_file(path, *text))
      check.add_unfilled(path.lexically_relative(study_.home), *text, "List it in runs.templates.");
  }
  for (const std::string& name : study::columns_of_weights_alone(study_)) {
    if (std::ranges::count(check.unused(), name) > 0) continue;
    throw UserError(fmt::format(
        "a template uses {{{}}}, but weights may change and a run's inputs may not. Nothing was "
        "started.\n  Copy design.table, and name the copy as weights.table.",
        name));
  }
  check.finish();
}

protocol::Model Templates::model() const {
  const auto portable = [home = (study_.home / "").string()](std::string text) {
    for (size_t at = 0; home != "/" && (at = text.find(home)) != text.npos;)
      text.replace(at, home.size(), "{home}/");
    return encode(text);
  };
  std::map<std::string, uint64_t> parts;
  for (const std::string& argument : study_.runs.command)
    parts["runs.command"] = checksum(portable(argument), parts["runs.command"]);
  const auto add = [&](std::string name, uint64_t digest) {
    const size_t room = protocol::kLongestPartName;
    const bool fits = name.size() <= room && utf8_prefix(name) == name.size();
    if (!fits || parts.size() + 1 >= protocol::kMostModelParts) {
      digest = checksum(platform::bytes_of(name), digest);
      name = "another of the templates";
    }
    parts[name] += digest;
  };
  for (const auto& [name, value] : study_.runs.environment) {
    if (has_parameter(value, study_)) add("runs.environment." + name, checksum(portable(value)));
  }
  std::map<fs::path, uint64_t> digests;  // a later template replaces an earlier one
  for (const File& file : files()) {
    if (!file.is_folder && !file.is_incidental) digests[file.place] = file.digest;
  }
  for (const auto& [place, digest] : digests) add(place, digest);
  protocol::Model model;
  for (const auto& [name, digest] : parts) model.push_back({name, digest});
  return model;
}

void check_placeholders(const study::Study& study, const fs::path& study_dir) try {
  Templates(study, study_dir).check_placeholders();
} catch (const fs::filesystem_error&) {
  // The study may have no run left to start.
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
