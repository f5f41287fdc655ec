#include "launcher/files/command_inputs.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <iterator>
#include <regex>
#include <sstream>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Need = TreePlan::Need;

// The number after these names no folder, though a trial may have left one for that time.
constexpr std::array kOptionsOfRanks = {"-n", "-np", "--np", "--ntasks"};
// A container is to see the path after these as it is.
constexpr std::array kOptionsOfMounts = {"-B", "--bind", "-v", "--volume"};

// As in --option=path.
size_t start_of_path_in(const std::string& argument) {
  return argument.starts_with('-') ? argument.find('=') + 1 : 0;
}

bool is_number(std::string_view word) {
  if (word.starts_with('+')) word.remove_prefix(1);
  double number = 0;
  return !word.empty() && std::from_chars(word.begin(), word.end(), number).ptr == word.end();
}

fs::path normal(const fs::path& path) {
  const fs::path result = path.lexically_normal();
  return result.has_filename() ? result : result.parent_path();
}

bool is_outside(const fs::path& path) {
  return path.is_absolute() || (!path.empty() && *normal(path).begin() == "..");
}

// An argument may be one path with spaces, or a shell line. A slash alone is a division or a
// separator, and the feed's FIELD=FILE:=EXPRESSION has no path after its file.
std::vector<std::string> paths_in(const std::string& argument) {
  static const std::regex kExpression(
      R"(((^|['"]|--field=)\w{1,99}=[^\s:$'"]{1,999}):=[^'"]{0,999})");
  std::vector<std::string> words = words_in(std::regex_replace(argument, kExpression, "$1:"));
  const std::string whole = argument.substr(start_of_path_in(argument));
  if (std::ranges::count(words, whole) == 0) words.push_back(whole);
  std::erase_if(words, [](const std::string& word) {
    return normal(word) == "/" || word.find_first_not_of('/') == word.npos;
  });
  return words;
}

bool is_known(const std::string& word, const study::Placeholders& values) {
  return values.contains("run") || word.find('{') == word.npos;
}

Need need_for(const std::string& text, const std::string& word, study::Placeholders values) {
  if (!values.contains("run")) return Need::kNamed;
  const bool had_it = study::fill(text, values).find(word) != text.npos;
  values["run"] = std::to_string(std::stoull(values["run"]) + 1);
  return had_it && study::fill(text, values).find(word) == text.npos ? Need::kForThisRun
                                                                     : Need::kNamed;
}

std::set<std::string> fed_by(const std::vector<std::string>& words) {
  std::set<std::string> patterns;
  for (auto word = std::ranges::find(words, "feed"); words.end() - word > 2 && *word != "--";
       ++word) {
    if (*word == "--field") patterns.insert(normal(word[2].substr(0, word[2].find_first_of(":@"))));
  }
  return patterns;
}

// Where the work directory has it, if it is in a template from outside the study file's folder.
std::optional<fs::path> copy_of(const study::Study& study, const fs::path& path) {
  const fs::path original = normal(study.home / path);
  for (const std::string& input : study.runs.templates) {
    const fs::path folder = normal(study.home / input);
    if (!is_outside(input) || !is_outside(path) || !is_within(original, folder)) continue;
    const fs::path inner = original.lexically_relative(folder);
    const bool is_shell_line = inner.native().find_first_of(" \t\n;&|") != std::string::npos;
    if (std::error_code error; is_shell_line && !fs::exists(reach(original), error)) continue;
    const fs::path copy = normal(destination_of(input) / inner);
    if (!path.has_filename()) return copy / "";  // a last slash means much to rsync
    // A script's bare name would be sought on the PATH.
    return original == folder && fs::is_regular_file(reach(original)) ? "." / copy : copy;
  }
  return std::nullopt;
}

bool is_listed(const study::Study& study, const fs::path& path) {
  const auto covers = [&](const std::string& name) {
    return is_within(normal(study.home / path), normal(study.home / name));
  };
  return std::ranges::any_of(study.runs.templates, covers) ||
         std::ranges::any_of(study.runs.links, covers);
}

std::string with_own_template(const study::Study& study, const std::string& argument,
                              std::string filled) {
  const size_t start = start_of_path_in(filled);
  if (const auto copy = copy_of(study, filled.substr(start)))
    return argument.find("{home}") == argument.npos ? filled.replace(start, filled.npos, *copy)
                                                    : filled;
  for (const std::string& word : words_in(filled)) {
    if (const auto copy = word.starts_with('/') ? copy_of(study, word) : std::nullopt) {
      throw UserError(fmt::format(
          "its command names {}, which is the original of a template, and not the run's own "
          "copy.\n  Write {} instead, which is in the work directory",
          word, copy->string()));
    }
  }
  return filled;
}

void replace_word(std::string& line, const std::string& word, const std::string& other) {
  const auto is_between = [&](size_t at) {
    return at >= line.size() || std::strchr(" \t\n=\"';&|()<>", line[at]);
  };
  for (size_t at = 0; (at = line.find(word, at)) != line.npos; ++at) {
    if (is_between(at - 1) && is_between(at + word.size())) line.replace(at, word.size(), other);
  }
}

void plan_shared(const study::Study& study, const study::Placeholders& values,
                 const std::vector<std::string>& words, TreePlan& plan) {
  // The runs take turns by the file that flock is given.
  for (auto word = words.begin(); (word = std::find(word, words.end(), "flock")) != words.end();) {
    word = std::find_if(word + 1, words.end(),
                        [](const auto& one) { return !one.starts_with('-') && !is_number(one); });
    if (word != words.end() && !word->starts_with('/') && is_there(plan.home() / *word))
      plan.share(plan.home() / *word);
  }
  for (const std::string& link : study.runs.links) {
    const std::string path = study::fill(link, values);
    if (link.starts_with("{home}/") && is_known(path, values)) plan.share(normal(path));
  }
  for (const fs::path& path : meant_to_be_shared(study)) {
    const std::string fixed = path.native().substr(0, path.native().find('{'));
    // In the work directory, `cp -r {home}/case .` would meet the link, and then write through it.
    if (fixed == path && !is_within(path, plan.home()) && is_there(path)) plan.share(path);
    plan.put_off(fixed == path ? path : fs::path(fixed).parent_path());
  }
}

// The study file itself, which a study does not keep the name of, and its table.
void plan_own_files(const study::Study& study, TreePlan& plan) {
  std::vector<fs::path> files = {study.design.file};
  for (const fs::path& file : list_folder(plan.home())) {
    std::error_code error;
    if (file.extension() == ".toml" && fs::file_size(reach(file), error) == study.text.size())
      files.push_back(file);
  }
  for (const fs::path& file : files) {
    if (is_within(normal(file), study.home) || is_within(normal(file), plan.home()))
      plan.add_whole(file, Need::kOffered);
  }
}

struct Outsider {
  fs::path real;
  fs::path way;  // from the work directory, if the study file gives it so
  bool is_template = false;
};

// Programs such as find, tar and gunzip pass over a link. So the path that works by hand is the
// true one, unless the scripts have its last name and nothing that leads up to it. If they have
// both, and such a program, both are true. A template's path in the command has been replaced.
void give_both_names(const fs::path& name, const Outsider& one, const std::string& line,
                     TreePlan& plan) {
  const Hints& hints = plan.hints();
  const auto down = std::ranges::find_if(one.way, [](const auto& part) { return part != ".."; });
  const bool has_a_path = down != one.way.end();
  const bool has_its_path = has_a_path && hints.places.contains(*down);
  const bool has_its_name = hints.words.contains(name) && !hints.only_above.contains(name);
  const bool stays = has_a_path && !one.is_template && (has_its_path || !has_its_name);
  const bool needs_both =
      has_its_path && (one.is_template ? line.find(one.way) == line.npos : has_its_name);
  plan.put_under_name(one.real, name, stays, needs_both && hints.make_an_archive());
}

// Returns those that the work directory is to have under their last names.
std::map<fs::path, Outsider> plan_links(const study::Study& study,
                                        const study::Placeholders& values, TreePlan& plan) {
  const fs::path& home = plan.home();
  std::map<fs::path, Outsider> places;
  for (const std::string& link : study.runs.links) {
    const fs::path path = study::fill(link, values);
    if (!is_known(path, values)) continue;
    if (!fs::exists(reach(home / path))) {
      throw UserError(fmt::format(
          "runs.links names {}, which does not exist.\n  List each file or folder by its path from "
          "{}, without wildcards",
          path.string(), home.string()));
    }
    const fs::path real = fs::canonical(reach(home / path));
    if (!link.starts_with("{home}/")) plan.add_whole(home / path, need_for(link, path, values));
    if (is_outside(path) && normal(home / path) != home / destination_of(path))
      places[destination_of(path)] = {real, path.is_absolute() ? "" : normal(path)};
  }
  return places;
}

}  // namespace

std::vector<std::string> words_in(std::string line) {
  for (size_t at = 0; (at = line.find_first_of("\"'", at)) != line.npos; ++at) {
    const bool has_wildcard = line.find_first_of("*?[", at) < line.find_first_of(" \t\n;&|()", at);
    if (line[at + 1] == '/' && !has_wildcard) line.erase(at, 1);  // "case"/input is one word
  }
  // Neither (a + b)/var nor $(pwd)/var has the path /var.
  for (size_t at = 0; (at = line.find(")/", at)) != line.npos;) line.insert(++at, "$");
  std::ranges::replace_if(
      line, [](char letter) { return std::string_view("=\"';&|()<>").find(letter) != SIZE_MAX; },
      ' ');
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

PlannedCommand plan_inputs(const study::Study& study, const Templates& templates,
                           const study::Placeholders& values, const fs::path& way_to_work_dir,
                           PastedPaths& pasted, TreePlan& plan) {
  const std::string line = study::fill(fmt::to_string(fmt::join(study.runs.command, " ")), values);
  for (const std::string& link : study.runs.links)
    plan.list(normal(plan.home() / study::fill(link, values)));
  for (const std::string& name : study.runs.templates) plan.list(normal(plan.home() / name));
  plan.list(study.design.file);
  plan_shared(study, values, words_in(line), plan);
  for (const Templates::File& file : templates.files()) plan.add_template(file);
  const std::set<std::string> fed = fed_by(words_in(line));
  for (const std::string& pattern : fed)
    plan.expect_output(pattern, line.find(" -- ", line.find("feed ")) != line.npos);
  PlannedCommand command;
  bool has_script = false;
  std::string last;
  fs::path entered;  // by the last `cd`
  for (const std::string& argument : study.runs.command) {
    const std::string filled = study::fill(argument, values);
    std::string& given = command.words.emplace_back(with_own_template(study, argument, filled));
    if (given != filled) continue;
    const size_t start = start_of_path_in(filled);
    for (const std::string& word : paths_in(filled)) {
      const auto follows = [before = std::exchange(last, word)](const auto& options) {
        return std::ranges::count(options, before) > 0;
      };
      if (fed.contains(normal(word)) || (command.words.size() == 1 && on_search_path(word)) ||
          !is_known(word, values) || (is_number(word) && follows(kOptionsOfRanks)))
        continue;
      const bool is_absolute = word.starts_with('/'), is_whole = filled.substr(start) == word;
      if (is_absolute) {  // one with a placeholder is shared on purpose, or is the run's own
        if (argument.find(word) == argument.npos || follows(kOptionsOfMounts)) continue;
        if (!pasted.is_copied(word)) continue;
      }
      const auto real = plan.add_word(word, need_for(argument, word, values));
      if (word.starts_with("../") && !entered.empty()) plan.add_word(entered / word, Need::kNamed);
      if (real && follows(std::array{"cd"})) entered = *real;
      if (!real) continue;
      const bool is_file = is_whole && !is_number(word) && !is_listed(study, word) &&
                           fs::is_regular_file(reach(*real));
      const bool is_a_script = is_file && is_code(*real, S_IXUSR);
      command.may_write_beside_itself |=
          is_file && !is_a_script && real->parent_path() == plan.home();
      // Scripts go up from their $0, so the first has its full path. Its arguments stay as typed.
      if (!is_absolute && (!is_a_script || argument != filled || std::exchange(has_script, true)))
        continue;
      fs::path way = word.starts_with("./") ? word.substr(2) : word;
      if (is_absolute)
        way = real->lexically_relative(plan.home()) += word.ends_with('/') ? "/" : "";
      if (is_whole) {
        given = filled.substr(0, start) + (way_to_work_dir / way).native();
      } else {
        const bool is_plain =
            way_to_work_dir.native().find_first_of(" \t\n\"'\\$`;&|()<>*?[#") == SIZE_MAX;
        replace_word(given, word, (is_plain ? way_to_work_dir : ".") / way);
      }
    }
  }
  plan_own_files(study, plan);
  std::map<fs::path, Outsider> places = plan_links(study, values, plan);
  for (const Templates::File& file : templates.files()) {
    if (file.is_listed && is_outside(file.name) && file.link.empty())
      places[file.place] = {file.real, file.name.is_absolute() ? "" : normal(file.name), true};
  }
  plan.complete(line);
  for (const auto& [name, one] : places) give_both_names(name, one, line, plan);
  command.may_write_beside_itself |=
      plan.is_found_by_its_code() || plan.hints().ask_for_the_project();
  return command;
}

std::set<fs::path> meant_to_be_shared(const study::Study& study) {
  std::string text = fmt::to_string(fmt::join(study.runs.command, " "));
  for (const auto& [name, value] : study.runs.environment) text += ' ' + value;
  std::set<fs::path> paths;
  std::error_code error;
  for (const std::string& word : words_in(text)) {
    if (!word.starts_with("{home}/")) continue;
    paths.insert(normal(study::fill(word, {{"home", fs::canonical(reach(study.home), error)}})));
  }
  return paths;
}

}  // namespace quorra::launcher
