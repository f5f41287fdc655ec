#include "api/client/tokens.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "platform/base/errors.h"

namespace quorra::api {
namespace {

std::string derive(std::string_view secret, const std::string& purpose) {
  constexpr size_t kTokenBytes = 16;
  unsigned char digest[EVP_MAX_MD_SIZE];
  QUORRA_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(), digest,
                    nullptr));
  return fmt::format("{:02x}", fmt::join(digest, digest + kTokenBytes, ""));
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
  return given.size() == expected.size() &&
         CRYPTO_memcmp(given.data(), expected.data(), given.size()) == 0;
}

}  // namespace quorra::api
