#include "launcher/files/hints.h"

#include <algorithm>
#include <array>
#include <regex>

#include "launcher/files/input_files.h"

namespace quorra::launcher {
namespace {

constexpr char kEndsOfPaths[] = " \t\r\n\"'`;:,&|<>()";

// Those that have a letter. They may have these `marks` too.
void add_words(std::string_view text, std::string_view marks, std::set<std::string>& words) {
  const auto is_in_word = [&](unsigned char letter) {
    return std::isalnum(letter) || letter > 127 ||
           marks.find(static_cast<char>(letter)) != SIZE_MAX;
  };
  for (auto end = text.begin(); end != text.end();) {
    const auto start = std::find_if(end, text.end(), is_in_word);
    const std::string_view word(start, end = std::find_if_not(start, text.end(), is_in_word));
    if (word.find_first_not_of("0123456789.+-eE") != word.npos) words.emplace(word);
  }
}

}  // namespace

Hints Hints::of(std::string_view text, bool is_code) {
  Hints hints;
  const bool is_binary = text.find('\0') != text.npos;
  if (is_binary && !is_code) return hints;
  const auto has_any = [&](std::initializer_list<std::string_view> parts) {
    return std::ranges::any_of(parts, [&](auto part) { return text.find(part) != text.npos; });
  };
  // Whatever follows each `start`, up to any of `ends`.
  const auto add_after = [&](std::string_view start, std::string_view ends, std::string_view marks,
                             std::set<std::string>& words) {
    for (size_t at = 0; (at = text.find(start, at)) != text.npos;) {
      const std::string_view rest = text.substr(at += start.size(), 1000);
      add_words(rest.substr(0, rest.find_first_of(ends)), marks, words);
    }
  };
  if (is_binary) {
    add_after({"\0", 1}, {"\0", 1}, "_.+-", hints.words);
    std::erase_if(hints.words, [](const auto& word) { return word.find(".so") == word.npos; });
    add_after("$ORIGIN/../", {"/:\0", 3}, "_.+-", hints.places);
    hints.finds_itself = has_any({"/proc/self/exe"});
    return hints;
  }
  add_words(text, "_.+-", hints.words);
  add_after("../", std::string("/") + kEndsOfPaths, "_.+-", hints.places);
  for (std::string up = "../"; text.find(up) != text.npos; up += "../") ++hints.levels;
  std::set<std::string> others;
  for (size_t end = 0, at = 0; hints.levels > 0 && end != text.npos;) {
    add_words(text.substr(end, (at = text.find("../", end)) - end), "_.+-", others);
    end = text.find_first_of(kEndsOfPaths, at);
  }
  std::ranges::set_difference(hints.words, hints.levels > 0 ? others : hints.words,
                              std::inserter(hints.only_above, hints.only_above.end()));
  if (!is_code) return hints;
  for (const char* start : {"import ", "import_module(", "-m "})
    add_after(start, "\n#;", "_", hints.modules);
  for (size_t at = 0; (at = text.find("from ", at)) != text.npos; ++at) {
    const std::string_view rest = text.substr(at, 1000), line = rest.substr(0, rest.find('\n'));
    if (const size_t end = std::min(line.find(" import"), line.find('\\')); end != line.npos)
      add_words(line.substr(0, end), "_", hints.modules);
  }
  for (const char* start : {" > ", " >", "&> ", "2> ", "2>", "tee "})
    add_after(start, "/> \t\n;&|)", "_.+-", hints.overwritten);
  add_after("import (", ")", "_", hints.modules);
  for (const char* quote : {"\"", "'"}) add_after(quote, "/\"' \n,)", "_.+-", hints.quoted);
  hints.finds_itself =
      has_any({"$0",           "${0",         "BASH_SOURCE", "__file__",  "argv[0]",  "path[0]",
               "__dir",        "__DIR__",     "__FILE__",    "__spec__",  "__path__", "__loader__",
               "inspect.",     "co_filename", "import.meta", "mfilename", "FindBin",  "commandArgs",
               "PROGRAM_FILE", "BASH_ARGV",   "= sys.argv\n"});
  hints.goes_up = has_any({"../", "/..", "\"..\"", "'..'", "cd ..", "pardir", "parent.parent",
                           "parents[", "dirname(os.path.dirname"});
  hints.searches = has_any({"\"find\"", "'find'", "find {", "find .", "find $", "find \"$",
                            "$(find ", " -name ", " -iname ", " -type ", "grep -r"});
  // Only the `find` on a job's PATH looks at a link that it starts from.
  hints.looks_unseen = has_any({"/bin/find", "command -p find"});
  if (hints.looks_unseen) hints.places = hints.words;
  return hints;
}

void Hints::add(const Hints& other) {
  std::erase_if(only_above, [&](const std::string& word) {
    return other.words.contains(word) && !other.only_above.contains(word);
  });
  std::ranges::copy_if(other.only_above, std::inserter(only_above, only_above.end()),
                       [&](const std::string& word) { return !words.contains(word); });
  words.insert(other.words.begin(), other.words.end());
  modules.insert(other.modules.begin(), other.modules.end());
  quoted.insert(other.quoted.begin(), other.quoted.end());
  places.insert(other.places.begin(), other.places.end());
  overwritten.insert(other.overwritten.begin(), other.overwritten.end());
  levels = std::max(levels, other.levels);
  finds_itself |= other.finds_itself;
  goes_up |= other.goes_up;
  searches |= other.searches;
  looks_unseen |= other.looks_unseen;
}

bool Hints::use_a_container() const {
  const auto has = [&](const char* word) { return words.contains(word); };
  return std::ranges::any_of(std::array{"apptainer", "docker", "podman", "singularity", "unshare"},
                             has);
}

bool Hints::make_an_archive() const {
  const auto has = [&](const char* word) { return words.contains(word); };
  return looks_unseen || std::ranges::any_of(std::array{"tar", "bsdtar", "tarfile", "cpio"}, has);
}

bool Hints::feed_from_a_container() const { return words.contains("feed") && use_a_container(); }

bool is_obscure(const std::filesystem::path& file, std::string_view start, uint64_t size) {
  static const std::regex kKnown(R"(^#!.*\b(python|(ba|da)?sh\b)|\.(py|sh|bash)$)");
  const std::string line(start.substr(0, std::min<size_t>(start.find('\n'), 256)));
  return !start.starts_with("\177ELF") &&
         (start.size() < size ||
          !std::regex_search(line + ' ' + file.extension().native(), kKnown));
}

bool Hints::ask_for_the_project() const {
  const auto has = [&](const char* word) { return words.contains(word); };
  return std::ranges::any_of(kSubmitFolders, has) || has("--show-toplevel") || has(".git");
}

bool Hints::mention(const std::filesystem::path& file) const {
  if (words.contains(file.filename())) return true;
  if (words.contains(file.extension()) && words.contains(file.parent_path().filename()) &&
      is_code(file, 0))
    return true;  // as in lib/*.sh
  if (file.extension() == ".m") return words.contains(file.stem());
  const std::string name = file.filename();
  return (name.ends_with(".py") || name.ends_with(".so")) &&
         (modules.contains(name.substr(0, name.find('.'))) ||
          (name.starts_with("__") && modules.contains(file.parent_path().filename())));
}

}  // namespace quorra::launcher
