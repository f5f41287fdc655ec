#include "study/directory/claim.h"

#include <fmt/core.h>

#include <cstring>

namespace quorra::study {
namespace {

constexpr uint32_t kMostAttempts = 1u << 16;

uint32_t key_of(const Credentials& credentials, RunId run) {
  const Digest digest = derive_key(credentials, fmt::format("claim {}", run));
  uint32_t key = 0;
  std::memcpy(&key, digest.data(), sizeof key);
  return kLeastClaim | key % kLeastClaim;
}

}  // namespace

uint32_t claim_for(const Credentials& credentials, RunId run, uint32_t attempt) {
  return key_of(credentials, run) ^ attempt;
}

std::optional<uint32_t> attempt_of_claim(const Credentials& credentials, RunId run,
                                         uint32_t claim) {
  const uint32_t attempt = key_of(credentials, run) ^ claim;
  return attempt > 0 && attempt <= kMostAttempts ? std::optional(attempt) : std::nullopt;
}

}  // namespace quorra::study
