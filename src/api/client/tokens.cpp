#include "api/client/tokens.h"

#include <fmt/format.h>

#include "platform/os/credentials.h"

namespace quorra::api {
namespace {

std::string derive(std::string_view secret, const std::string& purpose) {
  constexpr size_t kTokenBytes = 16;
  const Digest digest = keyed_digest(bytes_of(secret), bytes_of(purpose));
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(kTokenBytes), ""));
}

}  // namespace

std::string viewer_token(std::string_view secret) { return derive(secret, "quorra viewer"); }

std::string signature(std::string_view credential, std::string_view kind, std::string_view text) {
  return derive(credential, fmt::format("quorra {} {}", kind, text));
}

std::string page_link(std::string_view url, std::string_view secret) {
  return fmt::format("{}/view/{}/", url, viewer_token(secret));
}

bool same_token(std::string_view given, std::string_view expected) {
  return same_secret(bytes_of(given), bytes_of(expected));
}

}  // namespace quorra::api
