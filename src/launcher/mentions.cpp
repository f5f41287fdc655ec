#include "launcher/mentions.h"

#include <algorithm>

#include "study/sampling/table.h"

namespace quorra::launcher {
namespace {

constexpr std::hash<std::string_view> kHash;

// Or else one sign.
std::string_view take_word(std::string_view& text) {
  const size_t letters = std::ranges::find_if_not(text, study::is_in_names) - text.begin();
  const std::string_view word = text.substr(0, std::max<size_t>(letters, 1));
  text.remove_prefix(word.size());
  return word;
}

// The rest of a string. Only one in triple quotes goes beyond its line.
std::string_view take_until(std::string_view& text, std::string_view end) {
  size_t at = 0;
  while (at < text.size() && !text.substr(at).starts_with(end) &&
         (end.size() > 1 || text[at] != '\n'))
    at += text[at] == '\\' ? 2 : 1;
  const std::string_view part = text.substr(0, at + end.size());
  text.remove_prefix(part.size());
  return part;
}

}  // namespace

void Mentions::add(std::string_view text) {
  (text_ += text) += '\n';
  while (!text.empty()) words_.insert(kHash(take_word(text)));
}

bool Mentions::has(std::string_view name) const {
  for (std::string_view rest = name; !rest.empty();) {
    if (!words_.contains(kHash(take_word(rest)))) return false;
  }
  const auto is_letter = [&](size_t at) {
    return at < text_.size() && study::is_in_names(text_[at]);
  };
  for (size_t at = 0; (at = text_.find(name, at)) != text_.npos; ++at) {
    if (!is_letter(at - 1) && !is_letter(at + name.size())) return true;
  }
  return false;
}

std::string naming_parts_of_python(std::string_view code) {
  std::string parts;
  while (!code.empty()) {
    std::string word(take_word(code));
    if (word == "#") {
      code.remove_prefix(std::min(code.find('\n'), code.size()));
    } else if (word == "import" || word == "from") {
      parts += code.substr(0, code.find('\n'));
      parts += '\n';
    } else if (word == "'" || word == "\"") {
      if (code.starts_with(word + word)) {
        word.append(2, word[0]);
        code.remove_prefix(2);
      }
      (parts += word) += take_until(code, word);
    } else if (code.starts_with('"') || code.starts_with('\'')) {
      parts += word;  // it may be a string within an f-string
    }
  }
  return parts;
}

}  // namespace quorra::launcher
