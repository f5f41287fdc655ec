// The token by which a launcher tells a solver which attempt it was started for. It is the
// attempt's number, hidden under a key from the study's secret, so no other study accepts it.
#pragma once

#include <optional>

#include "platform/os/credentials.h"
#include "study/ids.h"

namespace quorra::study {

// Every token is at least this, and fits a signed integer of 32 bits.
constexpr uint32_t kLeastClaim = 1u << 30;

uint32_t claim_for(const Credentials& credentials, RunId run, uint32_t attempt);

// Nothing for another study's token, but for one in 16,384. That yields the number of an attempt
// which is not open, so the ledger refuses it.
std::optional<uint32_t> attempt_of_claim(const Credentials& credentials, RunId run, uint32_t claim);

}  // namespace quorra::study
