#include "study/sampling/placeholders.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <regex>

#include "platform/base/errors.h"
#include "study/sampling/table.h"

namespace quorra::study {
namespace {

using Form = Braces::Form;

constexpr size_t kLongest = 200;  // of what stands between the braces

// One that only gives a width could as well be an object's member, as in {level:3}.
bool is_format(std::string_view text) {
  static const std::regex kFormat(
      R"([<>^]?\+?0?([1-9]\d?)?((\.\d\d?)?[eEfFgG]|d)|[<>^]?([1-9]\d?)?s|[<>^][1-9]\d?)");
  return std::regex_match(text.begin(), text.end(), kFormat);
}

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

std::optional<Braces> braces_at(std::string_view text, size_t open) {
  const std::string_view after = text.substr(open + 1, kLongest);
  const size_t length = after.find_first_of("{}\n");
  if (length == after.npos || after[length] != '}' || text.substr(0, open).ends_with('$'))
    return std::nullopt;
  const std::string_view inside = after.substr(0, length), words = trimmed(inside);
  const std::string_view name(words.begin(), std::ranges::find_if_not(words, is_in_names));
  if (!is_identifier(name)) return std::nullopt;
  const std::string_view whole = text.substr(open, length + 2), rest = words.substr(name.size());
  if (inside == name) return Braces{whole, name};
  if (inside == words && rest.starts_with(':') && is_format(rest.substr(1)))
    return Braces{whole, name, rest.substr(1), Form::kFormatted};
  if (text.substr(0, open).ends_with('{') && after.substr(length).starts_with("}}")) {
    if (text.substr(0, open).ends_with("${")) return std::nullopt;
    return Braces{
        text.substr(open - 1, length + 4), name, {}, rest.empty() ? Form::kJinja : Form::kOther};
  }
  // Not so { level 3; } or {level: 3}, which are dictionaries.
  const bool is_formula = trimmed(rest).find_first_of("*/+-!|") == 0 &&
                          rest.find_first_of("=;") == rest.npos && !rest.ends_with("++");
  const bool is_like_format =
      rest.starts_with(':') && (!rest.starts_with(": ") || is_format(trimmed(rest.substr(1))));
  if (!rest.empty() && !is_formula && !is_like_format) return std::nullopt;
  return Braces{whole, name, {}, Form::kOther};
}

}  // namespace

bool has_format_strings(std::string_view text) {
  for (const std::string_view opening : {"f\"", "f'"}) {
    for (size_t at = 0; (at = text.find(opening, at + 1)) != text.npos;) {
      const std::string_view line = text.substr(at, text.find('\n', at) - at);
      const bool is_long = line.starts_with("f\"\"\"") || line.starts_with("f'''");
      const bool has_field = line.find('{') < line.rfind(opening[1]);
      if (std::string_view(" \t\n(=,[+").find(text[at - 1]) != text.npos && (is_long || has_field))
        return true;
    }
  }
  return text.find(".format(") != text.npos;
}

std::vector<Braces> all_braces_in(std::string_view text) {
  std::vector<Braces> found;
  for (size_t open = text.find('{'); open != text.npos; open = text.find('{', open + 1)) {
    if (const std::optional<Braces> braces = braces_at(text, open)) found.push_back(*braces);
  }
  return found;
}

std::vector<Braces> braces_in(std::string_view text) {
  std::vector<Braces> found = all_braces_in(text);
  const auto is_not_plain = [](const Braces& braces) { return braces.form != Form::kPlain; };
  if (std::ranges::any_of(found, is_not_plain) && has_format_strings(text))
    std::erase_if(found, is_not_plain);
  return found;
}

std::string formatted(const Braces& braces, const std::string& value) {
  if (braces.format.empty()) return value;
  const std::string format = fmt::format("{{:{}}}", braces.format);
  const char type = braces.format.back();
  if (type == 's' || std::isdigit(type)) return fmt::format(fmt::runtime(format), value);
  const std::optional<int64_t> whole = parse_whole(value);
  const std::optional<double> real = parse_number(value);
  if (type == 'd' && whole) return fmt::format(fmt::runtime(format), *whole);
  if (type != 'd' && real) return fmt::format(fmt::runtime(format), *real);
  throw UserError(fmt::format("{} needs a {}number, but {} can be \"{}\".\n  Write {{{}{}}}.",
                              braces.whole, type == 'd' ? "whole " : "", braces.name, value,
                              braces.name, real ? ":.0f" : ""));
}

std::string fill(std::string_view text, const Placeholders& values) {
  std::string filled;
  const char* copied = text.data();
  for (const Braces& braces : braces_in(text)) {
    const auto found = values.find(braces.name);
    if (found == values.end() || braces.form == Form::kOther) continue;
    filled.append(copied, braces.whole.data()).append(formatted(braces, found->second));
    copied = braces.whole.data() + braces.whole.size();
  }
  return filled.append(copied, text.data() + text.size());
}

}  // namespace quorra::study
