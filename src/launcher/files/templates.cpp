#include "launcher/files/templates.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <regex>

#include "launcher/files/command_inputs.h"
#include "launcher/files/result_lists.h"
#include "platform/base/text.h"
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

constexpr size_t kLongestNamingText = 1 << 20;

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
    if (fs::file_size(path, error) <= kLargestUnfilled && !is_litter(path) &&
        !may_be_a_log(path, false) && !is_document(path))
      files.push_back(path);
  };
  for (const std::string& name : names) {
    if (std::ranges::count(study.runs.links, name) == 0 &&
        (name.find_first_not_of("./") == name.npos || name.starts_with('/')))
      continue;
    add(study.home / name);
    for (fs::recursive_directory_iterator entry(study.home / name, error), end;
         entry != end && ++seen < kMostUnfilled; entry.increment(error)) {
      if (is_litter(*entry) || is_environment(*entry) || belongs_to_a_study(*entry)) {
        entry.disable_recursion_pending();
      } else {
        add(*entry);
      }
    }
  }
  return files;
}

}  // namespace

Templates::Templates(study::Study study, fs::path study_dir)
    : study_(std::move(study)),
      study_dir_(std::move(study_dir)),
      results_(std::make_shared<ResultLists>(study_, study_dir_, Credentials())) {}

const std::vector<Templates::File>& Templates::files() const {
  const std::scoped_lock lock(reading_);
  if (are_read_) return readings_.back();
  std::vector<File> files;
  bytes_kept_ = 0;
  tables_ = tables_of(study_);
  shared_ = meant_to_be_shared(study_);
  for (const std::string& name : study_.runs.templates) {
    read({.name = fs::path(name).lexically_normal(),
          .place = destination_of(name),
          .is_listed = true},
         {fs::weakly_canonical(reach(study_dir_ / study::Entry::kRuns))}, files);
  }
  judge_logs(files);
  readings_.push_back(std::move(files));
  are_read_ = true;
  return readings_.back();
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
  if (const fs::path bare = path.has_filename() ? path : path.parent_path();
      fs::is_symlink(reach_name(bare))) {
    File link = file;
    link.real = fs::canonical(reach(bare.parent_path())) / bare.filename();
    link.link = fs::read_symlink(reach_name(bare));
    files.push_back(std::move(link));
    const auto leads_back = [&](const fs::path& folder) {
      return is_within(folder, fs::canonical(reach(path)));
    };
    if (!file.is_listed && (!fs::exists(status) || std::ranges::any_of(above, leads_back))) return;
  }
  file.real = fs::canonical(reach(path));
  file.is_folder = fs::is_directory(status);
  file.is_pipe = fs::is_fifo(status);
  if (file.is_pipe) return files.push_back(std::move(file));
  if (fs::is_other(status)) return;
  if (!file.is_folder) {
    std::string bytes = read_whole(path);
    file.modified = fs::last_write_time(reach(path));
    file.mode = status.permissions();
    file.checksum = checksum(platform::bytes_of(bytes));
    const std::optional<std::string> text = text_in(bytes);
    file.digest = digest_of_text(bytes);
    file.is_incidental |= (!file.is_listed && is_study_file(path, bytes)) || is_our_output(bytes) ||
                          tables_.contains(file.real);
    // Our own output, beside the study file, is empty at first.
    file.is_incidental |= bytes.empty() && is_same_file(path.parent_path(), study_.home) &&
                          std::ranges::count(study_.runs.templates, file.name.string()) == 0;
    file.may_be_a_log |= bytes.empty() || may_be_a_log(path, false);
    // The runs gather their results there.
    file.is_incidental |=
        gathers_results(file.name, shared_, study_) && !has_parameter(text.value_or(""), study_);
    if (bytes_kept_ + bytes.size() <= kMostBytesKept) {
      bytes_kept_ += bytes.size();
      file.bytes = std::move(bytes);
    }
    files.push_back(std::move(file));
    return;
  }
  if (!above.insert(fs::canonical(reach(path))).second) return;
  files.push_back(file);
  std::vector<std::string> names;
  for (const fs::path& found : fs::directory_iterator(reach(path)))
    names.push_back(found.filename());
  std::ranges::sort(names);
  if (fs::path one = results_->drop_results(file.real, names); !one.empty())
    files.back().earlier_result = std::move(one);
  const bool is_home = is_same_file(path, study_.home);
  for (const fs::path name : names) {
    if (belongs_to_a_study(path / name)) continue;
    read({.name = (file.name / name).lexically_normal(),
          .place = (file.place / name).lexically_normal(),
          .is_incidental = file.is_incidental || is_litter(name) ||
                           (is_home && (name == "logs" || name == "maps.nc")),
          .may_be_a_log = may_be_a_log(name, is_home)},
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

void Templates::write(const File& file, const fs::path& to,
                      const study::Placeholders& values) const {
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

void Templates::check_placeholders() const {
  const study::RunsSpec& runs = study_.runs;
  study::PlaceholderCheck check(study_.design, runs.count);
  for (const std::string& argument : runs.command) check.add_value("runs.command", argument);
  for (const std::string& link : runs.links) check.add_value("runs.links", link);
  for (const auto& [name, value] : runs.environment)
    check.add_value("runs.environment." + name, value);
  for (const File& file : files()) {
    if (!file.has_bytes() || file.is_incidental) continue;
    const std::string bytes = bytes_of(file);
    if (const std::optional<std::string> text = text_in(bytes)) {
      check.add_template(file.name, *text);
      if (shared_.contains(fs::weakly_canonical(reach(study_.home)) / file.name) &&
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
  std::set<fs::path> are_filled;
  for (const File& file : files()) are_filled.insert(file.real);
  for (const fs::path& path : unfilled_inputs(study_)) {
    if (are_filled.contains(fs::weakly_canonical(reach(path)))) continue;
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

void check_placeholders(const study::Study& study, const fs::path& study_dir) try {
  Templates(study, study_dir).check_placeholders();
} catch (const fs::filesystem_error&) {
  // The study may have no run left to start.
}

uint64_t digest_of_text(const std::string& bytes) {
  const std::optional<std::string> text = text_in(bytes);
  return checksum(bytes_of(text ? as_plain_text(*text) : bytes));
}

bool has_parameter(std::string_view text, const study::Study& study) {
  const std::vector<std::string> names = study::parameter_names(study.design);
  return std::ranges::any_of(study::braces_in(text), [&](const study::Braces& braces) {
    return std::ranges::count(names, braces.name) > 0;
  });
}

// By the keys that every one has, in whichever of TOML's ways they are written.
bool is_study_file(const fs::path& path, std::string_view text) {
  const auto has = [&](const char* key) {
    const std::regex as_key(fmt::format(R"((^|[\s[{{,."']){}["']?\s*[\]=.])", key));
    return std::regex_search(text.begin(), text.end(), as_key);
  };
  return path.extension() == ".toml" &&
         std::ranges::all_of(std::array{"fields", "runs", "count", "command"}, has);
}

std::set<fs::path> tables_of(const study::Study& study) {
  static const std::regex kKey(R"(\btable["']?\s*=\s*["']([^"'\n]+))");
  std::set<fs::path> tables;
  if (!study.design.file.empty()) tables.insert(fs::weakly_canonical(reach(study.design.file)));
  for (std::sregex_iterator key(study.text.begin(), study.text.end(), kKey), end; key != end; ++key)
    tables.insert(fs::weakly_canonical(reach(study.home / key->str(1))));
  return tables;
}

bool gathers_results(const fs::path& file, const std::set<fs::path>& shared,
                     const study::Study& study) {
  static const std::regex kRun(R"(\{(run|attempt)(:[^}]*)?\})");
  const fs::path home = shared.empty() ? "" : fs::weakly_canonical(reach(study.home));
  return std::ranges::any_of(shared, [&](const fs::path& one) {
    const std::string pattern =
        std::regex_replace(one.lexically_relative(home).string(), kRun, "[0-9]*");
    const auto covers = [&](const fs::path& name) {
      return ::fnmatch(pattern.c_str(), name.lexically_normal().c_str(),
                       FNM_PATHNAME | FNM_LEADING_DIR) == 0;
    };
    return covers(file) && std::ranges::none_of(study.runs.templates, covers);
  });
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
