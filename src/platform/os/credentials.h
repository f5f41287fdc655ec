#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>

#include "platform/base/bytes.h"

namespace quorra::inline platform {

// What a process needs to take part in a study. Every key and certificate is derived from it.
struct Credentials {
  std::string study_id;  // no secret; a copy of a study has another
  std::string secret;    // any bytes, with at least 128 bits of entropy
  bool tls = false;      // whether the HTTP API refuses plain HTTP
};

using Digest = std::array<std::byte, 32>;

// HMAC-SHA256.
Digest keyed_digest(ByteView key, ByteView message);
// A key for one purpose in one study. It reveals nothing of the secret or of other such keys.
Digest derive_key(const Credentials& credentials, std::string_view purpose);
// Takes the same time wherever they differ.
bool same_secret(ByteView a, ByteView b);
// Unpredictable bytes, from the kernel.
void fill_random(MutableBytes out);

}  // namespace quorra::inline platform
