#include "platform/http/message.h"

#include <fmt/core.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "platform/http/text.h"

namespace quorra::inline platform::http {
namespace {

// A plus stays a plus, because it is far likelier in "1e+5" than as a space.
std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    uint8_t byte = text[i];
    if (byte == '%') {
      const std::string_view digits = text.substr(i + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.begin() + 2) {
        throw Error(400, "the address has a % that is not followed by two hex digits.");
      }
      i += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

}  // namespace

Response Error::response() const {
  if (is_plain) return {status, "text/plain; charset=utf-8", std::string(what()) + "\n"};
  nlohmann::json body = details;
  body["error"] = what();
  return {.status = status, .text = json_text(body) + "\n"};
}

std::string json_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Response json_response(const nlohmann::json& value) { return {.text = json_text(value) + "\n"}; }

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const unsigned char c : text) {
    encoded += std::isalnum(c) || c == '/' ? std::string(1, c) : fmt::format("%{:02x}", c);
  }
  return encoded;
}

void parse_target(std::string_view target, Request& request) {
  constexpr size_t kMostParameters = 64;  // each takes far more memory than its text
  const auto [path, query] = cut(target, '?');
  request.path = percent_decoded(path);
  request.query = query;
  for (const std::string_view pair : split(query, '&')) {
    if (pair.empty()) continue;
    if (request.parameters.size() == kMostParameters)
      throw Error(400, fmt::format("a request may have {} parameters.", kMostParameters));
    const auto [name, value] = cut(pair, '=');
    if (!request.parameters.emplace(percent_decoded(name), percent_decoded(value)).second) {
      throw Error(400, fmt::format("'{}' is given twice. Separate a list with commas.", name));
    }
  }
}

}  // namespace quorra::inline platform::http
