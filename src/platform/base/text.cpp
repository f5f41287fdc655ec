#include "platform/base/text.h"

#include <iconv.h>

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace quorra::inline platform {

size_t edit_distance(std::string_view one, std::string_view other) {
  std::vector<size_t> row(other.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : one) {
    size_t diagonal = row[0]++;
    for (size_t j = 1; j <= other.size(); ++j) {
      const size_t replaced = diagonal + (letter != other[j - 1]);
      diagonal = std::exchange(row[j], std::min({replaced, row[j] + 1, row[j - 1] + 1}));
    }
  }
  return row.back();
}

const char* wide_encoding_of(std::string_view bytes) {
  if (bytes.starts_with("\xFF\xFE")) return "UTF-16LE";
  return bytes.starts_with("\xFE\xFF") ? "UTF-16BE" : nullptr;
}

std::optional<std::string> recoded(std::string_view text, const char* from, const char* to) {
  iconv_t converter = ::iconv_open(to, from);
  if (reinterpret_cast<intptr_t>(converter) == -1) return std::nullopt;
  std::string result(2 * text.size(), '\0');
  char* in = const_cast<char*>(text.data());
  char* out = result.data();
  size_t in_left = text.size(), out_left = result.size();
  ::iconv(converter, &in, &in_left, &out, &out_left);
  ::iconv_close(converter);
  result.resize(result.size() - out_left);
  return in_left == 0 ? std::optional(std::move(result)) : std::nullopt;
}

std::string as_plain_text(std::string_view bytes) {
  const char* const wide = wide_encoding_of(bytes);
  const std::optional<std::string> narrow = wide ? recoded(bytes, wide, "UTF-8") : std::nullopt;
  if (narrow) bytes = *narrow;
  if (bytes.starts_with("\xEF\xBB\xBF")) bytes.remove_prefix(3);
  std::string text;
  text.reserve(bytes.size());
  for (size_t end = 0; (end = bytes.find('\r')) != bytes.npos; bytes.remove_prefix(end + 1)) {
    text += bytes.substr(0, end);
    if (!bytes.substr(end + 1).starts_with('\n')) text += '\n';
  }
  return text.append(bytes);
}

}  // namespace quorra::inline platform
