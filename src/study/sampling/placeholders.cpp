#include "study/sampling/placeholders.h"

#include "study/sampling/table.h"

namespace quorra::study {
namespace {

// The name within the first placeholder at or after `from`, as a view into `text`; or empty.
std::string_view next_name(std::string_view text, size_t from) {
  for (size_t open = text.find('{', from); open != text.npos; open = text.find('{', open + 1)) {
    const size_t close = text.find_first_of("{}", open + 1);
    if (close == text.npos || text[close] != '}' || (open > 0 && text[open - 1] == '$')) continue;
    const std::string_view name = text.substr(open + 1, close - open - 1);
    if (is_identifier(name)) return name;
  }
  return {};
}

}  // namespace

std::string fill(std::string_view text, const Placeholders& values) {
  std::string filled;
  size_t copied = 0;
  for (auto name = next_name(text, 0); !name.empty();
       name = next_name(text, name.data() - text.data())) {
    const auto found = values.find(name);
    if (found == values.end()) continue;
    const size_t open = name.data() - text.data() - 1;
    filled.append(text.substr(copied, open - copied)).append(found->second);
    copied = open + name.size() + 2;
  }
  return filled.append(text.substr(copied));
}

std::vector<std::string> placeholders_in(std::string_view text) {
  std::vector<std::string> names;
  for (auto name = next_name(text, 0); !name.empty();
       name = next_name(text, name.data() - text.data())) {
    names.emplace_back(name);
  }
  return names;
}

}  // namespace quorra::study
